#include "group/merge_deferral.hpp"

#include "routing/permit_table.hpp"

namespace vento {

void MergeDeferral::add_neighbor(NeighborId neighbor) {
  if (own_summary_.network.node_count < kSmallNetworkSize ||
      links_.get_neighbor(neighbor).round_trip_time < kSlowRoundTrip)
    return;
  borders_[neighbor] = {context_.now + kMergeDrainTime};
  groups_.get_global_routes().set_gateway_need(neighbor, false);
}

void MergeDeferral::remove_neighbor(NeighborId neighbor) {
  borders_.erase(neighbor);
  waiting_neighbors_.erase(neighbor);
}

void MergeDeferral::handle_summary(NeighborId neighbor, NetworkId network, bool has_gateways) {
  const auto border = borders_.find(neighbor);
  if (border == borders_.end() || std::exchange(border->second.has_summary, true)) return;
  if (!has_gateways || network == own_summary_.network.id) border->second.end_time = {};
}

void MergeDeferral::poll() {
  for (const auto& [neighbor, border] : NeighborMap<Border>(borders_)) {
    if (!context_.has_reached(border.end_time)) continue;
    borders_.erase(neighbor);
    groups_.get_global_routes().set_gateway_need(neighbor, true);
  }
  const auto mover = std::ranges::find_if(groups_.get_memberships(), [](const auto& entry) {
    const Binding* announced = entry.second.view.holder.find_binding(BindingState::kAnnounced);
    return announced != nullptr && announced->reason == MoveReason::kMerge;
  });
  const GroupId id = mover != groups_.get_memberships().end() ? mover->first : 0;
  // After kFailureDelay without routes, the members would take the destination for failed.
  if (std::exchange(mover_, id) != id) end_time_ = context_.now + kRetryInterval;
  const bool was_deferring = std::exchange(is_deferring_, mover_ != 0 && !context_.has_reached(end_time_));
  if (!was_deferring || is_deferring_) return;
  for (const NeighborId neighbor : waiting_neighbors_) links_.request_transmission(neighbor);
}

bool MergeDeferral::defer_routes(NeighborId neighbor, const Membership& group) {
  const Membership* mover = is_deferring_ ? groups_.find_group(mover_) : nullptr;
  // Version 0.3.0 answers the announcement only once it has the routes.
  if (mover == nullptr || group.level <= mover->level || !mover->routes.has_exchange(neighbor) ||
      group.routes.is_synchronized(neighbor) || groups_.get_permits().is_legacy(neighbor))
    return false;
  waiting_neighbors_.insert(neighbor);
  return true;
}

bool MergeDeferral::has_deferred_gateways(NeighborId neighbor) const {
  return borders_.contains(neighbor) &&
         !groups_.get_global_routes().list_routes(DestinationKind::kGateway).empty();
}

}  // namespace vento

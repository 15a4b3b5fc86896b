#include "group/join_backlog.hpp"

namespace vento {

void JoinBacklog::update_neighbor(NeighborId neighbor, const NodeSummary& summary) {
  if (!summaries_.contains(neighbor)) arriving_neighbors_.insert(neighbor);
  if (arriving_neighbors_.contains(neighbor)) update_arrival(neighbor, summary);
  if (!summary.is_unplaced_leaf()) {
    unplaced_leaves_.erase(neighbor);
    offers_.erase(neighbor);
  } else if (!offers_.contains(neighbor)) {
    unplaced_leaves_.insert(neighbor);
  }
}

void JoinBacklog::update_arrival(NeighborId neighbor, const NodeSummary& summary) {
  const bool has_arrived = network_id_ != 0 && summary.network.id == network_id_;
  if (has_arrived) arriving_neighbors_.erase(neighbor);
  if (has_arrived || !summary.is_leaf) {
    arriving_leaves_.erase(neighbor);
  } else {
    arriving_leaves_.insert(neighbor);
  }
}

void JoinBacklog::remove_neighbor(NeighborId neighbor) {
  for (NeighborSet* neighbors : {&arriving_neighbors_, &arriving_leaves_, &unplaced_leaves_})
    neighbors->erase(neighbor);
  offers_.erase(neighbor);
}

void JoinBacklog::poll(std::size_t neighbor_count, NetworkId network_id, bool has_binding) {
  if (std::exchange(network_id_, network_id) != network_id) {
    for (const NeighborId neighbor : NeighborSet(arriving_neighbors_))
      update_arrival(neighbor, summaries_.at(neighbor));
  }
  const std::size_t waiting_count =
      arriving_leaves_.size() + neighbor_count - std::min(neighbor_count, summaries_.size());
  const std::size_t previous_count = std::exchange(waiting_count_, waiting_count);
  if (std::max(waiting_count, previous_count) >= kMinSize) large_time_ = context_.now;
  // A hub without a binding has its own timeouts, after which its leaves join the network that it founds.
  const bool had_binding = std::exchange(has_binding_, has_binding);
  if (waiting_count < previous_count || previous_count < kMinSize || !had_binding)
    progress_time_ = context_.now;
  const Instant start_time = std::min(progress_time_, large_time_);
  const bool is_booting = !has_binding && waiting_count >= kMinSize;
  context_.has_join_backlog =
      is_booting ||
      (waiting_count > 0 && !context_.has_reached(start_time + kMaxJoinTime) &&
       !context_.has_reached(std::max(start_time, context_.late_poll_time) + kPublicationDelay));
  if (!is_active()) end_offers();
}

void JoinBacklog::add_offer(NeighborId neighbor, GroupId group) {
  unplaced_leaves_.erase(neighbor);
  offers_[neighbor] = group;
  changed_offers_.insert(neighbor);
  progress_time_ = context_.now;
}

void JoinBacklog::end_offers() {
  if (!std::exchange(makes_offers_, false)) return;
  for (const auto& [neighbor, group] : std::exchange(offers_, {})) unplaced_leaves_.insert(neighbor);
  changed_offers_ = unplaced_leaves_;
}

std::optional<GroupId> JoinBacklog::find_offer(NeighborId neighbor) const {
  if (const auto offer = offers_.find(neighbor); offer != offers_.end()) return offer->second;
  return makes_offers_ && unplaced_leaves_.contains(neighbor) ? std::optional<GroupId>(0) : std::nullopt;
}

}  // namespace vento

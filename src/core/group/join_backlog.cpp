#include "group/join_backlog.hpp"

namespace vento {

void JoinBacklog::update_neighbor(NeighborId neighbor, const NodeSummary& summary) {
  if (!summaries_.contains(neighbor)) arriving_neighbors_.insert(neighbor);
  if (arriving_neighbors_.contains(neighbor)) update_arrival(neighbor, summary);
  const bool needs_offer = summary.is_unplaced_leaf() || !summary.boot.demand.is_empty();
  if (needs_offer && offers_.contains(neighbor)) return;
  const auto offer = find_offer(neighbor);
  unplaced_leaves_.erase(neighbor);
  demanding_neighbors_.erase(neighbor);
  if (offers_.erase(neighbor) > 0) offer_time_ = context_.now;
  if (needs_offer) add_waiting_neighbor(neighbor, summary);
  // The neighbor has missed all summaries while it waited.
  if (!needs_offer && offer == 0) changed_offers_.insert(neighbor);
}

void JoinBacklog::add_waiting_neighbor(NeighborId neighbor, const NodeSummary& summary) {
  (summary.boot.demand.is_empty() ? unplaced_leaves_ : demanding_neighbors_).insert(neighbor);
}

void JoinBacklog::update_arrival(NeighborId neighbor, const NodeSummary& summary) {
  const bool has_arrived = network_id_ != 0 && summary.network.id == network_id_;
  if (has_arrived) arriving_neighbors_.erase(neighbor);
  if (has_arrived || !summary.is_leaf) {
    arriving_leaves_.erase(neighbor);
    admitted_leaves_.erase(neighbor);
  } else {
    arriving_leaves_.insert(neighbor);
  }
}

void JoinBacklog::remove_neighbor(NeighborId neighbor) {
  for (NeighborSet* neighbors :
       {&arriving_neighbors_, &arriving_leaves_, &admitted_leaves_, &unplaced_leaves_, &demanding_neighbors_})
    neighbors->erase(neighbor);
  offers_.erase(neighbor);
}

void JoinBacklog::poll(std::size_t neighbor_count, NetworkId network_id, bool has_binding, bool is_stalled) {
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
  if (waiting_count < previous_count || previous_count < kMinSize || (!had_binding && !is_stalled))
    progress_time_ = context_.now;
  const Instant start_time = std::min(progress_time_, large_time_);
  const bool is_booting = !has_binding && !is_stalled && waiting_count >= kMinSize;
  context_.has_join_backlog =
      is_booting ||
      (waiting_count > 0 && !context_.has_reached(start_time + kMaxJoinTime) &&
       !context_.has_reached(std::max(start_time, context_.late_poll_time) + kPublicationDelay));
  if (!had_binding) offer_time_ = context_.now;
  const bool has_open_offers = !offers_.empty() || has_waiting_neighbors();
  if (makes_offers_ && has_binding && !is_active() &&
      (!has_open_offers || context_.has_reached(offer_time_ + kPublicationDelay)))
    end_offers();
}

void JoinBacklog::begin_offers() {
  makes_offers_ = true;
  offer_time_ = context_.now;
  if (std::exchange(covers_tree_, false)) plan_end_ = context_.now + kMaxJoinTime;
}

SlotDemand JoinBacklog::get_demand() const {
  SlotDemand demand = SlotDemand::from_node_count(unplaced_leaves_.size());
  for (const NeighborId neighbor : demanding_neighbors_)
    demand.add_demand(summaries_.at(neighbor).boot.demand);
  return demand;
}

std::pair<NeighborId, SlotDemand> JoinBacklog::take_largest_demand() {
  std::pair<NeighborId, SlotDemand> largest;
  for (const NeighborId neighbor : demanding_neighbors_) {
    const SlotDemand& demand = summaries_.at(neighbor).boot.demand;
    if (largest.first == 0 || demand.get_node_count() > largest.second.get_node_count())
      largest = {neighbor, demand};
  }
  if (largest.first == 0) largest = {*unplaced_leaves_.begin(), SlotDemand::from_node_count(1)};
  unplaced_leaves_.erase(largest.first);
  demanding_neighbors_.erase(largest.first);
  offers_[largest.first] = 0;
  return largest;
}

void JoinBacklog::add_offer(NeighborId neighbor, GroupId group) {
  const auto offer = offers_.find(neighbor);
  if (offer == offers_.end()) return;
  offer->second = group;
  if (arriving_leaves_.contains(neighbor)) admitted_leaves_.insert(neighbor);
  changed_offers_.insert(neighbor);
  progress_time_ = offer_time_ = context_.now;
}

void JoinBacklog::end_offers() {
  if (!std::exchange(makes_offers_, false)) return;
  admitted_leaves_.clear();
  for (const auto& [neighbor, group] : std::exchange(offers_, {}))
    add_waiting_neighbor(neighbor, summaries_.at(neighbor));
  for (const NeighborSet* neighbors : {&unplaced_leaves_, &demanding_neighbors_}) {
    for (const NeighborId neighbor : *neighbors) changed_offers_.insert(neighbor);
  }
}

std::optional<GroupId> JoinBacklog::find_offer(NeighborId neighbor) const {
  if (!makes_offers_) return std::nullopt;
  if (const auto offer = offers_.find(neighbor); offer != offers_.end()) return offer->second;
  const bool is_waiting = unplaced_leaves_.contains(neighbor) || demanding_neighbors_.contains(neighbor);
  return is_waiting ? std::optional<GroupId>(0) : std::nullopt;
}

}  // namespace vento

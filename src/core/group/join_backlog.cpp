#include "group/join_backlog.hpp"

namespace vento {

void JoinBacklog::update_neighbor(NeighborId neighbor, const NodeSummary& summary) {
  if (!summary.is_unplaced_leaf()) {
    remove_neighbor(neighbor);
  } else if (!offers_.contains(neighbor)) {
    unplaced_leaves_.insert(neighbor);
  }
}

void JoinBacklog::remove_neighbor(NeighborId neighbor) {
  unplaced_leaves_.erase(neighbor);
  offers_.erase(neighbor);
}

void JoinBacklog::poll(std::size_t waiting_count, bool has_binding) {
  const std::size_t previous_count = std::exchange(waiting_count_, waiting_count);
  const bool was_waiting =
      std::exchange(has_waiting_leaves_, waiting_count >= (has_waiting_leaves_ ? 1 : kMinSize));
  // A hub without a binding has its own timeouts, after which its leaves join the network that it founds.
  if (!was_waiting || waiting_count < previous_count || !has_binding) progress_time_ = context_.now;
  is_active_ = has_waiting_leaves_ &&
               (!has_binding ||
                !context_.has_reached(std::max(progress_time_, context_.late_poll_time) + kPublicationDelay));
  if (!is_active_) end_offers();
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

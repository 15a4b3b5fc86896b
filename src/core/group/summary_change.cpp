#include "group/summary_change.hpp"

namespace vento {

SummaryChange::SummaryChange(const NodeSummary& previous, const NodeSummary& current)
    : current_(current),
      has_new_network_(previous.network.id != current.network.id),
      has_new_boot_state_(previous.boot.founder_rank != current.boot.founder_rank ||
                          previous.boot.silence_proximity != current.boot.silence_proximity),
      has_new_distance_(previous.boot.distance != current.boot.distance),
      has_changed_memberships_(previous.memberships != current.memberships) {
  NodeSummary remainder = previous;
  remainder.memberships = current.memberships;
  remainder.network = current.network;
  remainder.boot = current.boot;
  remainder.is_planned = current.is_planned;
  has_common_change_ = remainder != current;

  const auto compare_groups = [&](const NodeSummary& first, const NodeSummary& second) {
    for (MembershipSummary group : first.memberships) {
      const auto other = std::ranges::lower_bound(second.memberships, group.id, {}, &MembershipSummary::id);
      const bool is_in_both = other != second.memberships.end() && other->id == group.id;
      if (is_in_both) group.free_slot_count = other->free_slot_count;
      if (is_in_both && group == *other) continue;
      if (!contains(changed_groups_, group.id)) changed_groups_.push_back(group.id);
      if (!is_in_both && &first == &current) added_groups_.push_back(group.id);
      has_changed_joinable_group_ |= group.is_joinable;
      has_new_upper_group_ |= !is_in_both && &first == &current && group.level > 1;
    }
  };
  compare_groups(previous, current);
  compare_groups(current, previous);
}

Urgency SummaryChange::get_urgency(const NodeSummary& neighbor, std::optional<GroupId> offer) const {
  const auto is_shared = [&](GroupId id) { return neighbor.find_membership(id) != nullptr; };
  // An offer brings the current summary.
  if (offer) return *offer != 0 && has_new_network_ ? Urgency::kImmediate : Urgency::kNone;
  // A leaf that is in a group of a hub with a backlog acts only on the routes, which bring the summary.
  if (!has_common_change_ && !has_new_network_ && current_.has_join_backlog && neighbor.is_leaf &&
      !neighbor.is_unplaced_leaf() && std::ranges::none_of(added_groups_, is_shared) &&
      std::ranges::any_of(neighbor.memberships, [&](const MembershipSummary& group) {
        return current_.find_membership(group.id) != nullptr;
      }))
    return Urgency::kDeferred;
  if (has_common_change_ || std::ranges::any_of(changed_groups_, is_shared)) return Urgency::kImmediate;
  // The leaves of a hub with a backlog have left the election to it.
  const bool has_left_election =
      (neighbor.is_leaf && current_.has_join_backlog) || (current_.is_leaf && neighbor.has_join_backlog);
  if (has_new_boot_state_ && !has_left_election) return Urgency::kImmediate;
  if (has_new_distance_ && !neighbor.is_leaf && !current_.is_leaf) return Urgency::kImmediate;
  // No other change of a starting node concerns this neighbor.
  if (current_.memberships.empty() && !has_changed_memberships_ && !has_new_boot_state_)
    return Urgency::kNone;
  // A member of a root attaches to a new root above it once a neighbor has.
  const bool is_stub =
      neighbor.export_filter == ExportFilter::kNone && neighbor.network.id == current_.network.id;
  if (has_new_network_ || (has_new_upper_group_ && !current_.is_leaf && !is_stub)) return Urgency::kImmediate;
  if (neighbor.network.id == 0 || neighbor.network.id != current_.network.id) {
    const bool awaits_offer = current_.is_planned && neighbor.boot.distance != 0;
    const bool can_wait = current_.is_leaf
                              ? neighbor.has_join_backlog
                              : (neighbor.is_leaf || awaits_offer) && !has_changed_joinable_group_;
    return can_wait ? Urgency::kDeferred : Urgency::kImmediate;
  }
  // The neighbor has the node count from the view of the root.
  if (!has_changed_memberships_) return Urgency::kNone;
  return current_.is_leaf || neighbor.is_leaf ? Urgency::kDeferred : Urgency::kImmediate;
}

}  // namespace vento

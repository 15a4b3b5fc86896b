// Decides how soon a neighbor needs a changed summary.
//
// A hub is a member of the groups of all its leaves, and each leaf is in few of them. If every change went to
// every leaf at once, the hub's messages would grow with the square of its leaves.
#pragma once

#include "group/group_view.hpp"

namespace vento {

enum class Urgency : std::uint8_t {
  kNone,      ///< The change waits for another message.
  kDeferred,  ///< See LinkLayer::request_deferred_transmission.
  kImmediate,
};

class SummaryChange {
 public:
  /// The memberships of both are sorted by ID.
  SummaryChange(const NodeSummary& previous, const NodeSummary& current);

  /// `offer` is the result of JoinBacklog::find_offer for `neighbor`.
  [[nodiscard]] Urgency get_urgency(const NodeSummary& neighbor, std::optional<GroupId> offer) const;

 private:
  const NodeSummary& current_;
  /// The groups that were added or removed, or have changed in more than their free slots.
  std::vector<GroupId> changed_groups_;
  std::vector<GroupId> added_groups_;
  /// A field has changed that no other member covers.
  bool has_common_change_ = false;
  bool has_new_network_ = false;
  bool has_new_boot_state_ = false;
  bool has_new_distance_ = false;
  bool has_new_upper_group_ = false;
  bool has_changed_memberships_;
  bool has_changed_joinable_group_ = false;
};

}  // namespace vento

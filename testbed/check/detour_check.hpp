// The part of `group_connectivity` that follows a detour: it makes a split group routable, but the smaller
// parts must still be renumbered in time. Any identity that enters a split group is on a detour, unless its
// node returns from a failure.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "check/check_context.hpp"
#include "check/group_membership.hpp"

namespace vento {

class DetourCheck {
 public:
  DetourCheck(const CheckContext& context, const GroupMembership& membership)
      : context_(context), membership_(membership) {}

  void add_event(const EventEntry& entry);
  /// These two must precede GroupMembership::apply_changes.
  void add_identities(const IdentitiesEntry& entry);
  void record_node_operation(NodeIndex node);
  /// Records the identities of a daemon that is shutting down.
  void add_final_identities(const IdentitiesEntry& entry);
  /// A holder that has moved out is renumbered, even if it joins the group again before the next check, or
  /// before its old locators are removed.
  void record_preferred_locator(NodeIndex node);
  void record_locator_removal(NodeIndex node);
  void check_deadlines();

  [[nodiscard]] std::set<NodeIndex> list_detour_nodes(GroupId group_id) const;

 private:
  struct Detours {
    std::set<NodeIndex> nodes;
    /// The members of the group before the first of `nodes` entered it.
    std::set<NodeIndex> initial_members;
    /// The part of each holder when the first detour was built.
    std::map<NodeIndex, PartLabel> holders;
    /// The locators that each holder had in the group when it preferred one outside the group.
    std::map<NodeIndex, std::vector<PrefixKey>> draining_locators;
    /// For how long only holders that could not renumber were left to do so.
    Duration suspended_time{};
  };

  /// A node that gets a locator in the group is no longer on a detour, even if it moves away later.
  [[nodiscard]] bool is_holder(NodeIndex node, GroupId group_id) const;
  void add_detour_node(GroupId group_id, const GroupMembership::Group& group, NodeIndex node);
  /// Returns whether the split still has to be followed.
  bool check_detours(Duration split_time, GroupId group_id, Detours& detours);
  /// Two parts of a split are one from when members that are on no detour connect them. Later moves may need
  /// the detours again.
  void unite_healed_parts(Detours& detours, const std::function<bool(NodeIndex)>& is_member) const;
  /// Returns holders of two parts of the split that only `detours` connect.
  [[nodiscard]] static std::optional<std::pair<NodeIndex, NodeIndex>> find_dependent_pair(
      const GroupMembership::Group& group, const Detours& detours);

  CheckContext context_;
  const GroupMembership& membership_;
  /// The nodes that left a group while it was disconnected. Their return heals the split.
  std::map<GroupId, std::set<NodeIndex>> former_members_;
  /// The nodes that were members of a group when they failed.
  std::map<GroupId, std::set<NodeIndex>> failed_members_;
  Duration next_check_{};
  /// By the time of the group's last operation before its first detour, and by group.
  std::map<std::pair<Duration, GroupId>, Detours> detours_;
};

}  // namespace vento

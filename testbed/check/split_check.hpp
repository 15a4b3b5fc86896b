// The membership half of `group_connectivity`: no voluntary action disconnects a group, and a
// group that a fault splits is renumbered in time. At the end it finds the redundant identities.
#pragma once

#include <deque>
#include <set>

#include "check/check_context.hpp"
#include "check/detour_check.hpp"
#include "check/group_membership.hpp"

namespace vento {

class SplitCheck {
 public:
  SplitCheck(const CheckContext& context, GroupMembership& membership, const DetourCheck& detours);

  void finish_step();
  void check_deadlines();
  /// Returns when a split last affected the routes to the locator of `node`.
  [[nodiscard]] Duration get_last_split_time(NodeIndex node) const { return split_times_[node]; }
  /// True while such a split is unrepaired, and either node has a locator in the split group.
  [[nodiscard]] bool is_in_unrepaired_split(NodeIndex first, NodeIndex second) const;
  /// The same for a split that an operation has just healed.
  [[nodiscard]] bool is_in_healed_split(NodeIndex first, NodeIndex second) const;
  void finish_run(Report& report);

  /// Returns whether a walk to `target` ends at a member of one of its groups that a fault has separated from
  /// it, so recently that the member may not know.
  [[nodiscard]] bool ends_at_separated_member(NodeIndex source, NodeIndex target) const;

 private:
  using Group = GroupMembership::Group;
  using HolderParts = std::vector<std::pair<NodeIndex, PartLabel>>;

  /// A group whose holders are in several parts now.
  struct Disconnection {
    Duration start{};
    /// It is a violation if it lasts beyond this time. No value once reported.
    std::optional<Duration> deadline;
    std::size_t part_count = 0;
    /// Empty if a fault caused it.
    std::string voluntary_cause;
    Duration first_split_time{};
    Duration last_split_time{};
    /// Since when each holder outside the largest part has been separated from it.
    std::map<NodeIndex, Duration> separation_times;
    HolderParts holder_parts;
  };

  /// The holders in the strictly largest part of a split, kept until the repair is due.
  struct LargerPart {
    Duration split_time{};
    GroupId group_id = 0;
    std::vector<NodeIndex> holders;
    /// The holders of the other parts that must still renumber.
    std::vector<NodeIndex> smaller_part_holders;
    /// The holders of other parts that were reconnected to `holders`. The group continues in them.
    std::vector<NodeIndex> rejoined_holders;
    /// The prefixes under which this part was the largest. A group keeps its ID when it moves to another.
    std::set<PrefixKey> prefixes;
    /// The nodes that have been on a detour since the split. They reconnect no parts.
    std::set<NodeIndex> detour_nodes;
    /// The `holders` that switched to another group too soon to have known of the split.
    std::optional<std::size_t> early_mover_count;
  };

  /// A split that an operation ended. Its nodes may give the prefix up before they learn of that.
  struct HealedSplit {
    Duration first_split_time{};
    Duration heal_time{};
    /// As of just before `heal_time`.
    HolderParts holder_parts;
  };

  template <typename Split>
  [[nodiscard]] bool is_in_split(NodeIndex node, const std::map<GroupId, Split>& splits) const;
  void update_group(GroupId group_id);
  /// A split affects its largest part from when an operation connects that to another part outside the group.
  void record_new_outside_paths();
  /// Returns whether `group` separates two holders that shared a part in `previous`.
  static bool has_divided_part(const HolderParts& previous, const Group& group);
  Disconnection classify_disconnection(GroupId group_id, const Group& group);
  Disconnection record_split(GroupId group_id, const Group& group, Disconnection previous);
  void record_larger_part(GroupId group_id, const Group& group, const Disconnection& previous);
  /// Sets `start` and `deadline` from the holder that has been separated for the longest time.
  void update_deadline(Disconnection& disconnection, const Group& group) const;
  /// Returns the parts that the members of `group` form without `part.detour_nodes`.
  [[nodiscard]] ConnectedParts find_parts_without_detours(const Group& group, const LargerPart& part) const;
  /// Removes the smaller parts' holders that have left, are reconnected, or are no longer in a smaller part.
  void update_smaller_parts(LargerPart& part) const;
  void check_smaller_parts(LargerPart& part);
  void evaluate_larger_part(const LargerPart& part);
  /// Appends one holder of each described part to `nodes`.
  std::string describe_group(GroupId group_id, std::vector<NodeIndex>& nodes) const;
  std::size_t check_redundant_identities();

  CheckContext context_;
  GroupMembership& membership_;
  const DetourCheck& detours_;
  std::map<GroupId, Disconnection> disconnections_;
  std::map<GroupId, HealedSplit> healed_splits_;
  Duration next_deadline_ = Duration::max();
  std::deque<LargerPart> larger_parts_;
  Duration next_detour_update_{};
  std::vector<Duration> split_times_;

  std::size_t split_count_ = 0;
  std::size_t larger_part_renumbered_count_ = 0;
  std::size_t repair_count_ = 0;
  Duration max_repair_time_{};
  std::vector<Duration> repair_time_samples_;
};

}  // namespace vento

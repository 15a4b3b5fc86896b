// Counts the reachable and the recently lost nodes of a group. A coordinator that has the quorum but has lost
// more nodes than it reaches is in the smaller part of a split, and gives up the prefix.
#pragma once

#include "placement/slot_allocator.hpp"

namespace vento {

/// From a holder whose parent has failed, to a group above that parent which the holder still reaches.
struct PresenceReport {
  static constexpr MessageType kType = MessageType::kPresenceReport;

  GroupId group = 0;
  HolderId holder = 0;
  std::uint32_t node_count = 0;
  /// The child of `group` that the holder is below.
  GroupId child = 0;
  /// The holder founds a network, so no other child will count its nodes.
  bool is_final = false;

  [[nodiscard]] std::uint64_t get_subject() const { return holder; }
  VENTO_FIELDS(group, holder, node_count, child, is_final)
};

class SplitDetector {
 public:
  SplitDetector(Context& context, const Membership& group, SlotTable& table, const SlotAllocator& allocator)
      : context_(context), group_(group), table_(table), allocator_(allocator) {}

  void handle_report(const PresenceReport& report);
  /// `evicted_count` nodes were reached over a detour and have moved out since. They are in no unseen part.
  void poll(std::uint64_t evicted_count);

  [[nodiscard]] NodeCounts get_counts() const { return counts_; }
  [[nodiscard]] std::size_t count_reachable_children() const { return reachable_child_count_; }
  [[nodiscard]] bool is_minority() const { return is_minority_; }

 private:
  struct Presence {
    Instant first_report_time{};
    Instant last_report_time{};
    PresenceReport report;
  };

  /// Corrects counts_ for the nodes that a failed group below has lost, but that are in this part.
  /// Returns how many of them have founded a network. `lost_counts` has the lost nodes of each child.
  std::uint64_t apply_reports(std::map<HolderId, std::uint32_t> lost_counts);

  Context& context_;
  const Membership& group_;
  SlotTable& table_;
  const SlotAllocator& allocator_;
  /// When each unreachable holder that still counts was first missed.
  std::map<GrantId, Instant> loss_times_;
  std::map<HolderId, Presence> presences_;
  NodeCounts counts_;
  /// The sum of both counts when the lost nodes began to outnumber the reachable ones.
  std::optional<std::uint64_t> total_at_split_;
  std::size_t reachable_child_count_ = 0;
  ConditionTimer direct_timer_;
  ConditionTimer indirect_timer_;
  bool is_minority_ = false;
};

}  // namespace vento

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

  [[nodiscard]] std::uint64_t get_subject() const { return holder; }
  VENTO_FIELDS(group, holder, node_count)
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
    std::uint32_t node_count = 0;
  };

  /// Corrects counts_ for the nodes that a failed group below has lost, but that are in this part.
  void apply_reports();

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

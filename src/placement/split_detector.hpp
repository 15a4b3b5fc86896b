// Counts the reachable and the recently lost nodes of a group. A coordinator that has the quorum but has lost
// more nodes than it reaches is in the smaller part of a split, and gives up the prefix.
#pragma once

#include "placement/slot_allocator.hpp"

namespace vento {

class SplitDetector {
 public:
  SplitDetector(Context& context, const Membership& group, SlotTable& table, const SlotAllocator& allocator)
      : context_(context), group_(group), table_(table), allocator_(allocator) {}

  /// `evicted_count` nodes were reached over a detour and have moved out since. They are in no unseen part.
  void poll(std::uint64_t evicted_count);

  [[nodiscard]] NodeCounts get_counts() const { return counts_; }
  [[nodiscard]] std::size_t count_reachable_children() const { return reachable_child_count_; }
  [[nodiscard]] bool is_minority() const { return is_minority_; }

 private:
  Context& context_;
  const Membership& group_;
  SlotTable& table_;
  const SlotAllocator& allocator_;
  /// When each unreachable holder that still counts was first missed.
  std::map<GrantId, Instant> loss_times_;
  NodeCounts counts_;
  /// The sum of both counts when the lost nodes began to outnumber the reachable ones.
  std::optional<std::uint64_t> total_at_split_;
  std::size_t reachable_child_count_ = 0;
  ConditionTimer direct_timer_;
  ConditionTimer indirect_timer_;
  bool is_minority_ = false;
};

}  // namespace vento

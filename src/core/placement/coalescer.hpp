// Empties a group that is at most a quarter full into a fuller adjacent group, so that churn does not
// fragment the address space. An attempt needs a recent change of a node count, so a stable mesh never
// renumbers.
#pragma once

#include "placement/slot_allocator.hpp"

namespace vento {

class Coalescer {
 public:
  Coalescer(const Services& services, const Membership& group, const SlotTable& table,
            SlotAllocator& allocator)
      : services_(services),
        context_(services.context),
        group_(group),
        table_(table),
        allocator_(allocator) {}

  void poll();
  [[nodiscard]] bool is_surveying() const { return survey_ != 0; }

 private:
  void order_moves(const std::vector<Contact>& contacts);

  Services services_;
  Context& context_;
  const Membership& group_;
  const SlotTable& table_;
  SlotAllocator& allocator_;
  std::size_t slot_count_ = 0;
  /// The sum of this node's neighbor count and the node counts of the group and its ancestors.
  std::uint64_t count_sum_ = 0;
  /// From this time, a change of count_sum_ sets attempt_time_.
  Instant earliest_attempt_ = kNever;
  Instant attempt_time_ = kNever;
  /// The survey in progress, or 0.
  WaveId survey_ = 0;
};

}  // namespace vento

// Empties a group that is at most a quarter full into a fuller adjacent group, so that churn does not
// fragment the address space.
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

 private:
  void order_moves(const std::vector<Contact>& contacts);

  Services services_;
  Context& context_;
  const Membership& group_;
  const SlotTable& table_;
  SlotAllocator& allocator_;
  std::size_t slot_count_ = 0;
  Instant next_attempt_ = kNever;
  /// The survey in progress, or 0.
  WaveId survey_ = 0;
};

}  // namespace vento

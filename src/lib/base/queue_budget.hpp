// Limits on a set of queues, such as one per neighbor, whose total must not grow with the limit of each.
#pragma once

#include <cstddef>

namespace vento {

/// All sizes are in bytes.
struct QueueBudget {
  /// A queue may always grow to this size, so that the other queues cannot starve it.
  std::size_t reserved_size = 0;
  std::size_t max_queue_size = 0;
  std::size_t max_total_size = 0;

  [[nodiscard]] constexpr bool can_add(std::size_t size, std::size_t queue_size,
                                       std::size_t total_size) const {
    return queue_size + size <= reserved_size ||
           (queue_size + size <= max_queue_size && total_size + size <= max_total_size);
  }
};

}  // namespace vento

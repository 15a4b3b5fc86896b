// Keeps a backlog of a higher priority from starving a lower one.
#pragma once

#include <algorithm>

#include "link/link_types.hpp"

namespace vento::link_detail {

/// A waiting priority accumulates credit for the bytes that higher ones send, and gets the next packet once
/// it has earned one. Three backlogged priorities share the bytes about 4:3:1.
class PriorityCredits {
 public:
  /// Records that a higher priority sent `size` bytes while `priority` had data to send.
  void add_credit(Priority priority, std::size_t size) {
    std::size_t& credit = credits_[static_cast<std::size_t>(priority)];
    credit =
        std::min(credit + (priority == Priority::kRouting ? size * 3 / 4 : size / 7), 2 * kMaxPacketSize);
  }

  /// Records that `priority` sent `size` bytes.
  void spend_credit(Priority priority, std::size_t size) {
    std::size_t& credit = credits_[static_cast<std::size_t>(priority)];
    credit -= std::min(credit, size);
  }

  [[nodiscard]] bool is_starved(Priority priority) const {
    return credits_[static_cast<std::size_t>(priority)] >= kMaxPacketSize;
  }

 private:
  std::array<std::size_t, kPriorityCount> credits_{};
};

}  // namespace vento::link_detail

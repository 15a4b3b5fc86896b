// Which of the latest 64 packets of one direction arrived: the replay filter and the acknowledgment in one.
#pragma once

#include <algorithm>
#include <bit>

#include "link/packet.hpp"

namespace vento::link_detail {

struct WindowChange {
  /// The increase of the largest packet number.
  std::uint64_t sent_count = 0;
  /// Packets newly known to have arrived. Reordering makes it exceed `sent_count`.
  int arrived_count = 0;

  [[nodiscard]] std::uint64_t get_lost_count() const {
    return sent_count - std::min<std::uint64_t>(sent_count, arrived_count);
  }
};

struct PacketWindow {
  static constexpr PacketNumber kSize = 64;

  PacketNumber largest = 0;
  /// Bit i is set if packet `largest` - i arrived. Numbers below 1 count as arrived.
  std::uint64_t arrived_mask = ~std::uint64_t{0};

  [[nodiscard]] bool contains(PacketNumber number) const {
    return number <= largest && largest - number < kSize && (arrived_mask >> (largest - number) & 1U) != 0;
  }

  /// Returns false for a duplicate, and for a number below the window.
  [[nodiscard]] bool is_fresh(PacketNumber number) const {
    return number > largest || (largest - number < kSize && !contains(number));
  }

  WindowChange merge(const PacketWindow& other) {
    const PacketNumber new_largest = std::max(largest, other.largest);
    const std::uint64_t own_mask = align_mask(new_largest);
    const std::uint64_t other_mask = other.align_mask(new_largest);
    const WindowChange change{new_largest - largest, std::popcount(other_mask & ~own_mask)};
    *this = {new_largest, own_mask | other_mask};
    return change;
  }

  WindowChange insert(PacketNumber number) { return merge({number, 1}); }

 private:
  [[nodiscard]] std::uint64_t align_mask(PacketNumber new_largest) const {
    return new_largest - largest < kSize ? arrived_mask << (new_largest - largest) : 0;
  }
};

}  // namespace vento::link_detail

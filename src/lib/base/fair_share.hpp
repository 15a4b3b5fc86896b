// The admission rule of a bounded table that several clients share.
#pragma once

#include <cstddef>

namespace vento {

/// Returns whether a client with `client_count` of the table's `total_count` entries may add one. Its limit
/// is four times the free space. One client can thus use 80% of `capacity`, busy clients converge to equal
/// shares, and space remains for an idle client without the eviction of an entry.
constexpr bool is_within_fair_share(std::size_t client_count, std::size_t total_count, std::size_t capacity) {
  return total_count < capacity && client_count < 4 * (capacity - total_count);
}

}  // namespace vento

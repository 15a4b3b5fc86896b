// Hierarchical addresses. Level 0 is a node, level 1 a group of nodes, and level 6 the whole network:
//
//   | fd76 | 64-bit network ID | six 8-bit positions, top level first |
#pragma once

#include "address/ipv6.hpp"
#include "base/types.hpp"

namespace vento {

inline constexpr int kTopLevel = 6;
using Position = std::uint8_t;

/// Element i is the child capacity of a level i + 1 group, from 1 to 256. Unused upper levels have size 1.
using GroupSizes = std::array<std::uint16_t, kTopLevel>;
inline constexpr GroupSizes kDefaultGroupSizes{64, 32, 32, 32, 32, 32};

/// Element i is the ID of the enclosing level i + 1 group. The last element is the network ID.
using GroupIds = std::array<GroupId, kTopLevel>;

/// The address of a node (a locator, level 0) or of a group.
struct Prefix {
  NetworkId network_id = 0;
  /// Top level first. Positions below `level` are zero.
  std::array<Position, kTopLevel> positions{};
  std::uint8_t level = kTopLevel;

  /// Returns the position of the enclosing `child_level` group (or node) inside its parent.
  [[nodiscard]] Position get_position(int child_level) const {
    return positions[kTopLevel - 1 - child_level];
  }
  [[nodiscard]] Prefix get_child(Position position) const;
  [[nodiscard]] Prefix get_ancestor(int ancestor_level) const;
  [[nodiscard]] bool contains(const Prefix& other) const;
  [[nodiscard]] Ipv6Prefix to_ipv6() const;
  /// Returns no value unless `prefix` is in the locator space and ends at a level boundary.
  static std::optional<Prefix> from_ipv6(const Ipv6Prefix& prefix);

  auto operator<=>(const Prefix&) const = default;
};

}  // namespace vento

#include "address/prefix.hpp"

#include <algorithm>

namespace vento {
namespace {

constexpr int kNetworkOffset = 2;
constexpr int kPositionOffset = 10;

}  // namespace

Prefix Prefix::get_child(Position position) const {
  Prefix child = *this;
  child.positions[kTopLevel - level] = position;
  --child.level;
  return child;
}

Prefix Prefix::get_ancestor(int ancestor_level) const {
  Prefix ancestor = *this;
  ancestor.level = static_cast<std::uint8_t>(ancestor_level);
  std::fill(ancestor.positions.end() - ancestor_level, ancestor.positions.end(), 0);
  return ancestor;
}

bool Prefix::contains(const Prefix& other) const {
  return other.level <= level && other.get_ancestor(level) == *this;
}

Ipv6Prefix Prefix::to_ipv6() const {
  Ipv6Prefix result{kLocatorSpace.address, static_cast<std::uint8_t>(128 - 8 * level)};
  for (int index = 0; index < 8; ++index) {
    result.address[kNetworkOffset + index] = static_cast<std::uint8_t>(network_id >> (56 - 8 * index));
  }
  std::ranges::copy(positions, result.address.begin() + kPositionOffset);
  return result;
}

std::optional<Prefix> Prefix::from_ipv6(const Ipv6Prefix& prefix) {
  if (!kLocatorSpace.contains(prefix) || prefix.length % 8 != 0 || prefix.length < 8 * kPositionOffset ||
      prefix.length > 128) {
    return std::nullopt;
  }
  Prefix locator{.level = 0};
  for (int index = 0; index < 8; ++index) {
    locator.network_id = locator.network_id << 8 | prefix.address[kNetworkOffset + index];
  }
  std::copy(prefix.address.begin() + kPositionOffset, prefix.address.end(), locator.positions.begin());
  return locator.get_ancestor((128 - prefix.length) / 8);
}

}  // namespace vento

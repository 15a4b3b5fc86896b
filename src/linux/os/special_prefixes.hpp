// Prefixes with a fixed meaning, and the rule for what a gateway may announce.
#pragma once

#include "address/ipv4.hpp"

namespace vento {

inline constexpr Ipv6Address kLoopbackAddress{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1};
inline constexpr Ipv6Prefix kDefaultPrefix{};
inline constexpr Ipv6Prefix kLinkLocalSpace{{0xfe, 0x80}, 10};
inline constexpr Ipv6Prefix kMulticastSpace{{0xff}, 8};
inline constexpr Ipv6Prefix kGlobalSpace{{0x20}, 3};
inline constexpr std::array kMeshSpaces{kStableSpace, kLocatorSpace};
/// fc00::/7 encloses the locator space and the stable space.
inline constexpr Ipv6Prefix kUniqueLocalSpace{{0xfc}, 7};

/// Returns the address of the node that owns `stable_prefix`.
inline Ipv6Prefix get_router_address(Ipv6Prefix stable_prefix) {
  stable_prefix.address.back() = 1;
  return {stable_prefix.address, 128};
}

/// Like Ipv6Prefix::contains, except that no IPv6 prefix covers an IPv4 prefix.
inline bool covers_prefix(const Ipv6Prefix& outer, const Ipv6Prefix& inner) {
  return outer.contains(inner) && is_ipv4_prefix(outer) == is_ipv4_prefix(inner);
}

/// A prefix that encloses the locator or stable space is external: the routes to those spaces are longer.
inline bool is_external_prefix(const Ipv6Prefix& prefix) {
  return !kLocatorSpace.contains(prefix) && !kStableSpace.contains(prefix) &&
         !kLinkLocalSpace.contains(prefix) && !kMulticastSpace.contains(prefix);
}

}  // namespace vento

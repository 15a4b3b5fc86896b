// Prefixes with a fixed meaning, and the rule for what a gateway may announce.
#pragma once

#include "address/ipv6.hpp"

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

/// IPv4 addresses and prefixes are represented inside ::ffff:0:0/96.
constexpr Ipv6Prefix make_ipv4_prefix(std::array<std::uint8_t, 4> bytes, int length) {
  return {{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff, bytes[0], bytes[1], bytes[2], bytes[3]},
          static_cast<std::uint8_t>(96 + length)};
}
inline constexpr Ipv6Prefix kIpv4Space = make_ipv4_prefix({}, 0);
inline bool is_ipv4_prefix(const Ipv6Prefix& prefix) { return kIpv4Space.contains(prefix); }

inline std::string format_ip_address(const Ipv6Address& address) {
  const std::string text = format_address(address);
  return is_ipv4_prefix({address, 128}) ? text.substr(text.rfind(':') + 1) : text;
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

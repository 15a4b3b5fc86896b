// Prefixes with a fixed meaning, and the rule for what a gateway may announce.
#pragma once

#include "address/ipv6.hpp"

namespace vento {

inline constexpr Ipv6Prefix kDefaultPrefix{};
inline constexpr Ipv6Prefix kLinkLocalSpace{{0xfe, 0x80}, 10};
inline constexpr Ipv6Prefix kMulticastSpace{{0xff}, 8};

/// A prefix that encloses the locator or stable space is external: the routes to those spaces are longer.
inline bool is_external_prefix(const Ipv6Prefix& prefix) {
  return !kLocatorSpace.contains(prefix) && !kStableSpace.contains(prefix) &&
         !kLinkLocalSpace.contains(prefix) && !kMulticastSpace.contains(prefix);
}

}  // namespace vento

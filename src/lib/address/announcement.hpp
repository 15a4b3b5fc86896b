// The size limit of announced prefixes, which applies in the configuration and on receipt.
#pragma once

#include "address/ipv6.hpp"

namespace vento {

/// The usual allocation of a provider.
inline constexpr int kMinAnnouncedLength = 32;

/// A fixed prefix overrides every default route, so a short one would take the Internet traffic of nodes
/// that have their own uplink. The default prefix and unique local prefixes cannot.
inline bool is_too_short_to_announce(const Ipv6Prefix& prefix) {
  return prefix.length != 0 && prefix.length < kMinAnnouncedLength && !Ipv6Prefix{{0xfc}, 7}.contains(prefix);
}

}  // namespace vento

// IPv4 addresses and prefixes, which are represented inside ::ffff:0:0/96.
#pragma once

#include "address/ipv6.hpp"

namespace vento {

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

}  // namespace vento

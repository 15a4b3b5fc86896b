// The checksum of RFC 1071, for the fixed-size IPv4 and ICMP headers of probes.
#pragma once

#include <array>
#include <bit>
#include <cstdint>

namespace vento {

/// The checksum field of `header` must be 0. The result is in network byte order.
template <typename Header>
std::uint16_t compute_internet_checksum(const Header& header) {
  std::uint32_t sum = 0;
  for (const std::uint16_t word : std::bit_cast<std::array<std::uint16_t, sizeof(header) / 2>>(header))
    sum += word;
  while (sum >> 16 != 0) sum = (sum & 0xffff) + (sum >> 16);
  return static_cast<std::uint16_t>(~sum);
}

}  // namespace vento

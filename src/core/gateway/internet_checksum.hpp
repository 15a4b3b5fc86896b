// The checksum of RFC 1071.
#pragma once

#include <array>
#include <bit>
#include <boost/endian/conversion.hpp>

#include "base/types.hpp"

namespace vento {

/// The checksum field in `bytes` must be 0. The result is in network byte order.
inline std::uint16_t compute_internet_checksum(ByteSpan bytes) {
  std::uint32_t sum = 0;
  for (std::size_t index = 0; index < bytes.size(); ++index) sum += bytes[index] << (index % 2 == 0 ? 8 : 0);
  while (sum >> 16 != 0) sum = (sum & 0xffff) + (sum >> 16);
  return boost::endian::native_to_big(static_cast<std::uint16_t>(~sum));
}

template <typename Header>
std::uint16_t compute_internet_checksum(const Header& header) {
  const auto bytes = std::bit_cast<std::array<std::uint8_t, sizeof(header)>>(header);
  return compute_internet_checksum(ByteSpan(bytes));
}

}  // namespace vento

#include "address/ipv6.hpp"

#include <arpa/inet.h>

#include <algorithm>

namespace vento {

bool Ipv6Prefix::contains(const Ipv6Prefix& other) const {
  const int byte_count = length / 8;
  const int bit_count = length % 8;
  return length <= other.length &&
         std::equal(address.begin(), address.begin() + byte_count, other.address.begin()) &&
         (bit_count == 0 || (address[byte_count] ^ other.address[byte_count]) >> (8 - bit_count) == 0);
}

std::string format_address(const Ipv6Address& address) {
  std::array<char, INET6_ADDRSTRLEN> text{};
  return inet_ntop(AF_INET6, address.data(), text.data(), text.size());
}

std::string format_prefix(const Ipv6Prefix& prefix) {
  return format_address(prefix.address) + "/" + std::to_string(prefix.length);
}

std::optional<Ipv6Address> parse_address(const std::string& text) {
  Ipv6Address address{};
  if (inet_pton(AF_INET6, text.c_str(), address.data()) != 1) return std::nullopt;
  return address;
}

}  // namespace vento

// IPv6 addresses and prefixes as the kernel sees them.
#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <optional>
#include <string>

namespace vento {

using Ipv6Address = std::array<std::uint8_t, 16>;

struct Ipv6Prefix {
  Ipv6Address address{};
  std::uint8_t length = 0;

  [[nodiscard]] bool contains(const Ipv6Prefix& other) const;
  auto operator<=>(const Ipv6Prefix&) const = default;
};

/// All locators: fd76::/16.
inline constexpr Ipv6Prefix kLocatorSpace{{0xfd, 0x76}, 16};
/// All stable addresses: fc00::/8.
inline constexpr Ipv6Prefix kStableSpace{{0xfc}, 8};

std::string format_address(const Ipv6Address& address);
std::string format_prefix(const Ipv6Prefix& prefix);
std::optional<Ipv6Address> parse_address(const std::string& text);

}  // namespace vento

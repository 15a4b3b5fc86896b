#include "check/prefix_key.hpp"

namespace vento {
namespace {

constexpr std::size_t kFirstByte = kLocatorSpace.length / 8;

}  // namespace

std::optional<PrefixKey> PrefixKey::from_ipv6(const Ipv6Prefix& prefix) {
  if (prefix == kLocatorSpace) return PrefixKey();
  const auto parsed = Prefix::from_ipv6(prefix);
  if (!parsed) return std::nullopt;
  Bits bits = 0;
  for (const std::uint8_t byte : std::span(prefix.address).subspan(kFirstByte)) bits = (bits | byte) << 8;
  return PrefixKey(bits).get_ancestor(parsed->level);
}

Ipv6Prefix PrefixKey::to_ipv6() const {
  Ipv6Prefix prefix = kLocatorSpace;
  if (get_level() < kRootLevel) prefix.length = static_cast<std::uint8_t>(128 - 8 * get_level());
  for (std::size_t index = kFirstByte; index < prefix.address.size(); ++index) {
    prefix.address[index] = static_cast<std::uint8_t>(bits_ >> 8 * (prefix.address.size() - index));
  }
  return prefix;
}

std::string PrefixKey::to_string() const {
  return get_level() == 0 ? format_address(to_ipv6().address) : format_prefix(to_ipv6());
}

}  // namespace vento

// A prefix of the locator space as one integer. A prefix sorts directly before its descendants, so a
// subtree is a contiguous range of any ordered container.
#pragma once

#include "address/prefix.hpp"

namespace vento {

class PrefixKey {
 public:
  /// The level of the whole locator space, whose children are the networks.
  static constexpr int kRootLevel = kTopLevel + 1;

  /// The whole locator space.
  PrefixKey() = default;

  /// Returns no value unless `prefix` is in the locator space and ends at a level boundary.
  static std::optional<PrefixKey> from_ipv6(const Ipv6Prefix& prefix);
  static std::optional<PrefixKey> from_address(const Ipv6Address& address) {
    return from_ipv6({address, 128});
  }
  [[nodiscard]] Ipv6Prefix to_ipv6() const;
  [[nodiscard]] std::string to_string() const;

  [[nodiscard]] int get_level() const { return kRootLevel - static_cast<int>(bits_ & 0xff); }
  [[nodiscard]] PrefixKey get_ancestor(int level) const {
    if (level >= kRootLevel) return {};
    const int shift = 8 * (level + 1);
    return PrefixKey(bits_ >> shift << shift | static_cast<Bits>(kRootLevel - level));
  }
  [[nodiscard]] PrefixKey get_parent() const { return get_ancestor(get_level() + 1); }
  [[nodiscard]] PrefixKey get_network() const { return get_ancestor(kTopLevel); }
  [[nodiscard]] bool contains(PrefixKey other) const {
    return other.get_level() <= get_level() && other.get_ancestor(get_level()) == *this;
  }
  [[nodiscard]] PrefixKey get_common_ancestor(PrefixKey other) const {
    PrefixKey ancestor = *this;
    while (!ancestor.contains(other)) ancestor = ancestor.get_parent();
    return ancestor;
  }
  /// Returns a search bound: above every descendant, and below every other key that is above this one.
  [[nodiscard]] PrefixKey get_subtree_end() const {
    return PrefixKey(bits_ | ((Bits{1} << 8 * (get_level() + 1)) - 1));
  }
  /// Returns the positions inside the enclosing group of `level`, which a move of that group preserves.
  [[nodiscard]] std::uint64_t get_positions_below(int level) const {
    return static_cast<std::uint64_t>((bits_ ^ get_ancestor(level).bits_) >> 8);
  }

  auto operator<=>(const PrefixKey&) const = default;

 private:
  using Bits = __uint128_t;
  explicit PrefixKey(Bits bits) : bits_(bits) {}

  /// The 14 address bytes after fd76, then one byte with the distance from the root.
  Bits bits_ = 0;
};

}  // namespace vento

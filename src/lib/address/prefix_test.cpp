#include "address/prefix.hpp"

#include <gtest/gtest.h>

#include "base/random.hpp"

namespace vento {
namespace {

/// Draws from few values, so that two results are often related.
Prefix draw_prefix(Random& random) {
  Prefix prefix{0xfedcba9876543210 + random.draw_below(2)};
  for (auto depth = random.draw_below(kTopLevel + 1); depth > 0; --depth) {
    prefix = prefix.get_child(255 * random.draw_below(2));
  }
  return prefix;
}

TEST(Prefix, EncodesNetworkIdAndPositionsInNetworkByteOrder) {
  const Prefix locator{0x1122334455667788, {1, 2, 3, 4, 5, 6}, 0};
  EXPECT_EQ(format_prefix(locator.to_ipv6()), "fd76:1122:3344:5566:7788:102:304:506/128");
  EXPECT_EQ(format_prefix(locator.get_ancestor(1).to_ipv6()), "fd76:1122:3344:5566:7788:102:304:500/120");
  EXPECT_EQ(format_prefix(locator.get_ancestor(kTopLevel).to_ipv6()), "fd76:1122:3344:5566:7788::/80");
  EXPECT_EQ(locator.get_position(0), 6);
  EXPECT_EQ(locator.get_ancestor(2).get_child(5).get_child(6), locator);
}

TEST(Prefix, AgreesWithItsIpv6Form) {
  Random random(1);
  for (int count = 0; count < 5000; ++count) {
    const Prefix first = draw_prefix(random);
    const Prefix second = draw_prefix(random);
    ASSERT_EQ(Prefix::from_ipv6(first.to_ipv6()), first);
    ASSERT_EQ(first.contains(second), first.to_ipv6().contains(second.to_ipv6()));
  }
}

TEST(Prefix, AcceptsOnlyLevelBoundariesInTheLocatorSpace) {
  for (int bit_count = 0; bit_count < 256; ++bit_count) {
    const auto length = static_cast<std::uint8_t>(bit_count);
    const bool is_boundary = length >= 80 && length <= 128 && length % 8 == 0;
    EXPECT_EQ(Prefix::from_ipv6({kLocatorSpace.address, length}).has_value(), is_boundary) << bit_count;
    EXPECT_FALSE(Prefix::from_ipv6({kStableSpace.address, length}));
  }
}

}  // namespace
}  // namespace vento

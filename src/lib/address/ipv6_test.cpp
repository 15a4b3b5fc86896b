#include "address/ipv6.hpp"

#include <gtest/gtest.h>

#include "base/random.hpp"

namespace vento {
namespace {

TEST(Ipv6, FormatsParsedTextCanonically) {
  EXPECT_EQ(format_address(parse_address("FD76:0:0:0::01").value()), "fd76::1");
  EXPECT_EQ(format_prefix(kLocatorSpace), "fd76::/16");
}

TEST(Ipv6, RejectsMalformedText) {
  for (const char* text : {"", "fd76", "fd76::1::2", "fd76::/16", "192.0.2.1", "fd76::g"}) {
    EXPECT_FALSE(parse_address(text)) << text;
  }
}

TEST(Ipv6, ContainmentDependsOnExactlyThePrefixBits) {
  Random random(1);
  for (std::uint8_t length = 0; length <= 128; ++length) {
    Ipv6Prefix prefix{.length = length};
    for (std::uint8_t& byte : prefix.address) byte = random.draw_below(256);
    for (int bit = 0; bit < 128; ++bit) {
      Ipv6Prefix host{prefix.address, 128};
      host.address[bit / 8] ^= 0x80 >> bit % 8;
      ASSERT_EQ(prefix.contains(host), bit >= length) << format_prefix(prefix) << ", bit " << bit;
      ASSERT_FALSE(host.contains(prefix));
    }
  }
}

}  // namespace
}  // namespace vento

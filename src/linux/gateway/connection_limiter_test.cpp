#include "gateway/connection_limiter.hpp"

#include <gtest/gtest.h>

#include "address/ipv4.hpp"

namespace vento {
namespace {

TEST(ConnectionLimiterTest, LimitsOnlyClientsAboveTheirShare) {
  const auto make_client = [](std::uint8_t index) { return make_ipv4_prefix({100, 64, 0, index}, 32); };
  std::vector<std::optional<Ipv6Prefix>> sample(100);
  sample.insert(sample.end(), 300, make_client(0));
  for (std::uint8_t index = 1; index <= 100; ++index) sample.emplace_back(make_client(index));
  EXPECT_TRUE(select_limited_clients(sample, 6'000, 10'000).empty());
  for (const std::size_t entry_count : {7'000, 10'000})
    EXPECT_EQ(select_limited_clients(sample, entry_count, 10'000), std::set{make_client(0)});
}

}  // namespace
}  // namespace vento

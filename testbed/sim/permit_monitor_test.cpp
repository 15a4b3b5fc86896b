#include "sim/permit_monitor.hpp"

#include <gmock/gmock.h>

namespace vento::sim {
namespace {

TEST(PermitMonitor, TheNextHopNeedsTheSamePrefixWithALowerRank) {
  const Ipv6Prefix group = Prefix{7}.get_ancestor(1).to_ipv6();
  const auto check_next_hop = [&](const PermittedHop& hop) {
    return find_permit_violation({{10, {0, {{group, 11, 256}}, {11}}}, {11, {1, {hop}, {10}}}});
  };
  EXPECT_EQ(check_next_hop({group, 0, 255}), "");
  EXPECT_EQ(check_next_hop({group, 0, kInfiniteRank, true}), "");
  EXPECT_THAT(check_next_hop({group, 0, 256}), testing::EndsWith("to node 1, which has rank 256"));
  EXPECT_THAT(check_next_hop({Prefix{7}.to_ipv6(), 0, 0}), testing::EndsWith("no route for that prefix"));
}

}  // namespace
}  // namespace vento::sim

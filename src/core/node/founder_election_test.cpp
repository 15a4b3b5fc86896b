#include "node/founder_election.hpp"

#include <gtest/gtest.h>

#include "group/test_layers.hpp"

namespace vento {
namespace {

/// Longer than the timeout of any node that has not won the election.
constexpr Duration kMaxFoundingDelay = 2 * kFounderTimeout;

class FounderElectionTest : public testing::Test, public TestLayers {
 public:
  /// Returns the time until the node founds a network, or no value if it exceeds kMaxFoundingDelay.
  std::optional<Duration> measure_founding_delay() {
    for (const Instant start = context.now; context.now <= start + kMaxFoundingDelay; context.now += 50ms) {
      if (election.poll_election()) return context.now - start;
    }
    return std::nullopt;
  }

  void observe_boot_state(const BootState& boot) {
    groups.set_summary(neighbor, {.boot = boot});
    election.observe_neighbor(neighbor);
    EXPECT_FALSE(election.poll_election());
  }

  void advertise_network_at(std::size_t hop_count) {
    groups.get_global_routes().apply_update(
        neighbor, {.routes = {{{DestinationKind::kNetwork, 9}, 0, kLargeNetwork, Path(hop_count - 1, 5)}}});
    groups.poll();
  }

  FounderElection election{context, groups, links};
};

TEST_F(FounderElectionTest, FoundsOnlyIfADistantNetworkStopsApproaching) {
  for (const std::size_t hop_count : {160, 80, 40, 20, 10}) {
    advertise_network_at(hop_count);
    ASSERT_FALSE(election.poll_election());
    context.now += 1900ms;
  }
  EXPECT_TRUE(measure_founding_delay());
  advertise_network_at(4);
  EXPECT_FALSE(measure_founding_delay());
}

TEST_F(FounderElectionTest, NodeWithoutNeighborsFoundsAfterTheLongerDelay) {
  EXPECT_EQ(measure_founding_delay(), kLoneFounderDelay);
}

TEST_F(FounderElectionTest, DelayOfTheLowestRankCountsFromTheLatestNeighbor) {
  ASSERT_FALSE(election.poll_election());
  context.now += 1s;
  groups.set_summary(neighbor, {.boot = {UINT64_MAX}});
  EXPECT_EQ(measure_founding_delay(), kFounderDelay);
}

TEST_F(FounderElectionTest, WaitForAReclaimIsNoSlowStart) {
  groups.set_inherited_locators({Prefix{9}});
  ASSERT_FALSE(election.poll_election());
  context.now += 2 * kReclaimTimeout;
  groups.set_summary(neighbor, {.boot = {UINT64_MAX, kSilenceRadius}});
  EXPECT_EQ(measure_founding_delay(), kLoneFounderDelay);
}

TEST_F(FounderElectionTest, WinnerThatHasBecomeALeafStillFounds) {
  groups.set_summary(neighbor, {.boot = {context.self >> 1}});
  EXPECT_EQ(measure_founding_delay(), kFounderDelay);
}

TEST_F(FounderElectionTest, FloodsALowerRankAndFoundsOnlyAfterATimeout) {
  groups.set_summary(neighbor, {.boot = {1}});
  EXPECT_GE(measure_founding_delay().value(), kFounderTimeout / 2);
  EXPECT_EQ(election.get_boot_state().founder_rank, 1U);
}

TEST_F(FounderElectionTest, UpstreamIsTheNeighborWithThePathToTheLowestRank) {
  observe_boot_state({.founder_rank = 1, .distance = 40});
  EXPECT_EQ(election.get_boot_state().upstream, neighbor);
  EXPECT_EQ(election.get_boot_state().distance, 40 + links.get_neighbor(neighbor).cost);
  // The neighbor has entered the election again, and now has its path from this node.
  observe_boot_state({.founder_rank = 1, .distance = election.get_boot_state().distance + 1});
  EXPECT_EQ(election.find_upstream(), nullptr);
}

TEST_F(FounderElectionTest, NeighborWithoutADistanceIsNoUpstream) {
  observe_boot_state({.founder_rank = 1});
  EXPECT_EQ(election.find_upstream(), nullptr);
  EXPECT_EQ(election.get_boot_state().distance, 0U);
}

TEST_F(FounderElectionTest, SilentInterfaceNearbyDefersFounding) {
  groups.set_summary(neighbor, {.boot = {UINT64_MAX, kSilenceRadius}});
  EXPECT_EQ(measure_founding_delay(), kLoneFounderDelay);
  EXPECT_EQ(election.get_boot_state().silence_proximity, kSilenceRadius - 1);
}

TEST(FounderElection, SlowSegmentDefersFounding) {
  TestLayers layers(9);
  layers.network.left.interface.rate_kbit = 256;
  layers.links.set_interface(layers.network.now, layers.network.left.interface);
  layers.network.run_busy_for(2s);
  FounderElection election(layers.context, layers.groups, layers.links);
  layers.groups.set_summary(layers.neighbor, {.boot = {UINT64_MAX}});
  ASSERT_FALSE(election.poll_election());
  layers.context.now += kFounderDelay;
  EXPECT_FALSE(election.poll_election());
  layers.context.now += kLoneFounderDelay;
  EXPECT_TRUE(election.poll_election());
}

TEST_F(FounderElectionTest, SlowFirstInterfaceDefersFoundingByAHundredTimesItsDelay) {
  context.now += 30ms;
  EXPECT_EQ(measure_founding_delay(), kLoneFounderDelay + 3s);
}

TEST_F(FounderElectionTest, DelayForASlowFirstInterfaceIsLimited) {
  context.now += 1s;
  EXPECT_EQ(measure_founding_delay(), kLoneFounderDelay + 2 * kStartupPeriod);
}

TEST_F(FounderElectionTest, LateNeighborExtendsTheWaitForSilentInterfacesByTheUptime) {
  ASSERT_FALSE(election.poll_election());
  context.now += 1s;
  groups.set_summary(neighbor, {.boot = {UINT64_MAX, kSilenceRadius}});
  EXPECT_EQ(measure_founding_delay(), kLoneFounderDelay + 1s);
}

TEST_F(FounderElectionTest, ElectionLongAfterTheStartHasNoDelayForASlowHost) {
  context.now += 1min;
  election.leave_election();
  EXPECT_EQ(measure_founding_delay(), kLoneFounderDelay);
}

TEST_F(FounderElectionTest, DoesNotFoundWhileAWorkingNetworkIsReachable) {
  groups.set_summary(neighbor, {});
  advertise_network(9);
  EXPECT_FALSE(measure_founding_delay());
}

TEST_F(FounderElectionTest, FailedNetworkDefersFoundingUntilTheTimeout) {
  groups.set_summary(neighbor, {});
  advertise_network(9, kFailedGroupCost);
  EXPECT_GE(measure_founding_delay().value(), kFounderTimeout / 2);
}

}  // namespace
}  // namespace vento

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

  FounderElection election{context, groups, links};
};

TEST_F(FounderElectionTest, NodeWithoutNeighborsFoundsAfterTheLongerDelay) {
  EXPECT_EQ(measure_founding_delay(), kLoneFounderDelay);
}

TEST_F(FounderElectionTest, DelayOfTheLowestRankCountsFromTheLatestNeighbor) {
  ASSERT_FALSE(election.poll_election());
  context.now += 1s;
  groups.set_summary(neighbor, {.boot = {UINT64_MAX}});
  EXPECT_EQ(measure_founding_delay(), kFounderDelay);
}

TEST_F(FounderElectionTest, FloodsALowerRankAndFoundsOnlyAfterATimeout) {
  groups.set_summary(neighbor, {.boot = {1}});
  EXPECT_GE(measure_founding_delay().value(), kFounderTimeout / 2);
  EXPECT_EQ(election.get_boot_state().founder_rank, 1U);
}

TEST_F(FounderElectionTest, SilentInterfaceNearbyDefersFounding) {
  groups.set_summary(neighbor, {.boot = {UINT64_MAX, kSilenceRadius}});
  EXPECT_EQ(measure_founding_delay(), kLoneFounderDelay);
  EXPECT_EQ(election.get_boot_state().silence_proximity, kSilenceRadius - 1);
}

TEST_F(FounderElectionTest, ProbesTheKernelLockBeforeFounding) {
  context.lock_contention_time = Instant::min();
  EXPECT_EQ(measure_founding_delay(), kLoneFounderDelay + kLockProbeCount * 50ms);
  EXPECT_TRUE(context.requests_lock_probe);
}

TEST_F(FounderElectionTest, ContendedKernelLockDefersFoundingUntilATimeout) {
  context.lock_contention_time = Instant::min();
  const Instant deadline = context.now + 1min;
  for (; !election.poll_election() && context.now < deadline; context.now += 50ms) {
    if (std::exchange(context.requests_lock_probe, false)) context.lock_contention_time = context.now;
  }
  EXPECT_GE(context.now - context.start_time, 15s);
  EXPECT_LE(context.now - context.start_time, 15s + 50ms);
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

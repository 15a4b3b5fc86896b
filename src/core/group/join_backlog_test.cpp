#include "group/join_backlog.hpp"

#include <gtest/gtest.h>

namespace vento {
namespace {

constexpr NetworkId kNetwork = 5;
constexpr NeighborId kLeafCount = 2 * JoinBacklog::kMinSize;

/// A hub in kNetwork with kLeafCount booting leaves.
class JoinBacklogTest : public testing::Test {
 public:
  JoinBacklogTest() {
    for (NeighborId leaf = 1; leaf <= kLeafCount; ++leaf) set_summary(leaf, {.is_leaf = true});
  }

  void set_summary(NeighborId neighbor, const NodeSummary& summary) {
    backlog.update_neighbor(neighbor, summary);
    summaries[neighbor] = summary;
  }
  void admit_leaf(NeighborId leaf) {
    set_summary(leaf, {.memberships = {{7, 1}}, .network = {2, kNetwork}, .is_leaf = true});
  }
  bool is_active_after(Duration delay, NetworkId network_id = kNetwork) {
    context.now += delay;
    backlog.poll(summaries.size(), network_id, true);
    return backlog.is_active();
  }

  Context context{Instant(1h), kDefaultGroupSizes, 300s, {1}};
  NeighborMap<NodeSummary> summaries;
  JoinBacklog backlog{context, summaries};
};

TEST_F(JoinBacklogTest, LastsWhileLeavesAreAdmitted) {
  ASSERT_TRUE(is_active_after(0s));
  for (NeighborId leaf = 1; leaf <= 10; ++leaf) {
    admit_leaf(leaf);
    EXPECT_TRUE(is_active_after(kPublicationDelay - 1ms));
  }
  EXPECT_FALSE(is_active_after(kPublicationDelay));
}

TEST_F(JoinBacklogTest, AStalledHubReleasesItsLeavesUntilItHasABinding) {
  const auto poll_after = [&](Duration delay, bool has_binding, bool is_stalled) {
    context.now += delay;
    backlog.poll(summaries.size(), 0, has_binding, is_stalled);
    return backlog.is_active();
  };
  ASSERT_TRUE(poll_after(0s, false, false));
  EXPECT_TRUE(poll_after(2 * kPublicationDelay, false, false));
  EXPECT_TRUE(poll_after(kPublicationDelay - 1ms, false, true));
  EXPECT_FALSE(poll_after(1ms, false, true));
  EXPECT_TRUE(poll_after(1s, true, false));
}

TEST_F(JoinBacklogTest, LatenessPostponesTheTimeoutUpToTheJoinLimit) {
  ASSERT_TRUE(is_active_after(0s));
  for (Duration elapsed = 1s; elapsed <= kMaxJoinTime; elapsed += 1s) {
    context.late_poll_time = context.now + 1s;
    EXPECT_EQ(is_active_after(1s), elapsed < kMaxJoinTime);
  }
}

TEST_F(JoinBacklogTest, TheTimeoutCountsFromTheEndOfAPostponement) {
  ASSERT_TRUE(is_active_after(0s));
  backlog.postpone_timeout(context.now + 1h);
  ASSERT_TRUE(is_active_after(kPublicationDelay));
  backlog.end_postponement();
  EXPECT_TRUE(is_active_after(kPublicationDelay - 1ms));
  backlog.end_postponement();
  EXPECT_FALSE(is_active_after(1ms));
}

TEST_F(JoinBacklogTest, LeavesThatFollowAMoveAreNoBacklog) {
  ASSERT_TRUE(is_active_after(0s));
  for (NeighborId leaf = 1; leaf <= kLeafCount; ++leaf) admit_leaf(leaf);
  EXPECT_FALSE(is_active_after(1ms));
  EXPECT_FALSE(is_active_after(1ms, kNetwork + 1));
}

TEST_F(JoinBacklogTest, TimeoutEndsAllOffers) {
  ASSERT_TRUE(is_active_after(0s));
  backlog.begin_offers();
  const NeighborId leaf = backlog.take_largest_demand().first;
  backlog.add_offer(leaf, 7);
  EXPECT_EQ(backlog.find_offer(leaf), 7U);
  EXPECT_EQ(backlog.find_offer(2), 0U);
  EXPECT_EQ(backlog.take_changed_offers(), NeighborSet{leaf});
  EXPECT_FALSE(is_active_after(kPublicationDelay));
  EXPECT_FALSE(backlog.find_offer(leaf));
  EXPECT_FALSE(backlog.find_offer(2));
  EXPECT_EQ(backlog.take_changed_offers().size(), kLeafCount);
}

TEST_F(JoinBacklogTest, SubtreesGoBeforeLeaves) {
  set_summary(100, {.boot = {.demand = SlotDemand::from_node_count(3)}});
  set_summary(101, {.boot = {.demand = SlotDemand::from_node_count(9)}});
  EXPECT_EQ(backlog.get_demand().get_node_count(), kLeafCount + 12);
  backlog.begin_offers();
  EXPECT_EQ(backlog.take_largest_demand().first, 101U);
  EXPECT_EQ(backlog.take_largest_demand().first, 100U);
  EXPECT_EQ(backlog.take_largest_demand().second.get_node_count(), 1U);
}

TEST_F(JoinBacklogTest, NeighborThatSelectsAnotherUpstreamGetsASummary) {
  set_summary(100, {.boot = {.demand = SlotDemand::from_node_count(3)}});
  backlog.begin_offers();
  EXPECT_EQ(backlog.find_offer(100), 0U);
  set_summary(100, {});
  EXPECT_FALSE(backlog.find_offer(100));
  EXPECT_EQ(backlog.take_changed_offers(), NeighborSet{100});
}

}  // namespace
}  // namespace vento

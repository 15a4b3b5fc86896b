#include "consensus/rebalance_timer.hpp"

#include <gtest/gtest.h>

namespace vento {
namespace {

class RebalanceTimerTest : public testing::Test {
 public:
  /// The routes of the group change ten times a second.
  int count_rebalances(std::int64_t node_count, Duration duration) {
    int rebalance_count = 0;
    for (const Instant end = context.now + duration; context.now < end; context.now += 100ms) {
      timer.record_change(context.now);
      rebalance_count += timer.take_rebalance(context, node_count) ? 1 : 0;
    }
    return rebalance_count;
  }

  Context context{Instant(1h), {4, 4, 4, 4, 4, 4}, 300s, {1}};
  RebalanceTimer timer;
};

TEST_F(RebalanceTimerTest, LargeGroupIsRebalancedLessOften) {
  EXPECT_EQ(count_rebalances(1000, 60s), 2);
  EXPECT_GE(count_rebalances(64, 60s), 19);
}

TEST_F(RebalanceTimerTest, GrowthByAQuarterEndsTheInterval) {
  EXPECT_EQ(count_rebalances(1000, 5s), 1);
  EXPECT_EQ(count_rebalances(1249, 5s), 0);
  EXPECT_EQ(count_rebalances(1250, 5s), 1);
}

TEST_F(RebalanceTimerTest, PostponedRebalanceHappensOnce) {
  EXPECT_EQ(count_rebalances(1000, 10s), 1);
  context.now += kMaxRebalanceInterval;
  EXPECT_TRUE(timer.take_rebalance(context, 1000));
  context.now += kMaxRebalanceInterval;
  EXPECT_FALSE(timer.take_rebalance(context, 1000));
}

}  // namespace
}  // namespace vento

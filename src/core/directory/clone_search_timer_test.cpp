#include "directory/clone_search_timer.hpp"

#include <gtest/gtest.h>

namespace vento {
namespace {

/// Returns the search times, up to `duration`, of `merged_count` nodes that change their network ID at time
/// 0.
std::vector<Duration> list_search_times(int merged_count, int node_count, Duration duration) {
  Context context(Instant(), kDefaultGroupSizes, 300s, {1});
  std::vector<Duration> times;
  for (int index = 0; index < merged_count; ++index) {
    context.now = Instant();
    CloneSearchTimer timer(context);
    timer.set_network_id(1);
    timer.set_network_id(2);
    while (timer.get_next_deadline() <= Instant(duration)) {
      context.now = timer.get_next_deadline();
      if (timer.handle_timeout(node_count)) times.push_back(context.now - Instant());
    }
  }
  return times;
}

TEST(CloneSearchTimerTest, FirstNetworkIdStartsNoSearch) {
  Context context(Instant(), kDefaultGroupSizes, 300s, {1});
  CloneSearchTimer timer(context);
  timer.set_network_id(1);
  timer.set_network_id(1);
  EXPECT_EQ(timer.get_next_deadline(), kNever);
}

TEST(CloneSearchTimerTest, SmallNetworkSearchesSoonAfterAMerge) {
  EXPECT_EQ(list_search_times(5, 19, 30s).size(), 5U);
}

TEST(CloneSearchTimerTest, UnknownNodeCountPostponesTheSearch) {
  EXPECT_TRUE(list_search_times(5, 0, 1h).empty());
}

TEST(CloneSearchTimerTest, LargeMergeCausesLessThanOneSearchPerSecond) {
  const std::vector<Duration> times = list_search_times(1200, 3700, 2h);
  EXPECT_GE(times.size(), 1200U);
  std::map<std::int64_t, int> counts_by_minute;
  for (const Duration time : times) ASSERT_LT(++counts_by_minute[time / 1min], 60);
}

TEST(CloneSearchTimerTest, IdleNetworkSearchesAboutTwiceAMinute) {
  const auto search_count =
      std::ranges::count_if(list_search_times(300, 300, 48h), [](Duration time) { return time > 24h; });
  EXPECT_GT(search_count, 24h / 60s);
  EXPECT_LT(search_count, 24h / 30s);
}

}  // namespace
}  // namespace vento

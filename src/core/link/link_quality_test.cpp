#include "link/link_quality.hpp"

#include <gtest/gtest.h>

namespace vento::link_detail {
namespace {

/// Returns when the cost of a link with `round_trip_time` first changes.
Duration measure_cost_delay(Duration round_trip_time, bool are_routes_changing) {
  const Instant start(1h);
  LinkQuality quality(start, round_trip_time);
  Instant now = start;
  while (quality.get_cost() == kBaseCost && now < start + 10min) {
    now += 1s;
    quality.record_round_trip(now, round_trip_time);
    quality.update_cost(now, are_routes_changing ? now : start);
  }
  return now - start;
}

TEST(LinkQuality, OnlyASmallCostChangeWaitsForStableRoutesAndAtMostAMinute) {
  EXPECT_EQ(measure_cost_delay(60ms, false), 10s);
  EXPECT_EQ(measure_cost_delay(60ms, true), 70s);
  EXPECT_EQ(measure_cost_delay(200ms, true), 10s);
}

TEST(LinkQuality, ALinkIsMarginalAfterFourLossesAndRecovers) {
  LinkQuality quality(Instant(1h), 5ms);
  const auto receive_packet = [&](std::uint64_t lost_count) {
    quality.record_inbound({lost_count + 1, 1});
    quality.update_cost(Instant(1h), {});
    return quality.is_marginal();
  };
  EXPECT_FALSE(receive_packet(3));
  EXPECT_TRUE(receive_packet(2));
  EXPECT_EQ(quality.get_cost(), kMarginalCost);
  EXPECT_TRUE(receive_packet(0));
  EXPECT_FALSE(receive_packet(0));
}

}  // namespace
}  // namespace vento::link_detail

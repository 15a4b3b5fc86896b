// All times are simulated.
#include "link/link_cost.hpp"

#include <gtest/gtest.h>

#include "link/rate_filter.hpp"
#include "link/test_network.hpp"

namespace vento::link_test {
namespace {

using link_detail::kBaseCost;
using link_detail::LinkCost;
using link_detail::LinkQuality;

/// Returns when the cost of a link with `round_trip_time` first changes.
Duration measure_cost_delay(Duration round_trip_time, bool are_routes_changing) {
  const Instant start(1h);
  LinkQuality quality(start, round_trip_time);
  LinkCost cost(start, quality);
  cost.set_rate(link_detail::kReferenceRate, false);
  Instant now = start;
  while (cost.get_fine_cost() == kBaseCost * kCostScale && now < start + 10min) {
    now += 1s;
    quality.record_round_trip(now, round_trip_time);
    cost.update_cost(now, are_routes_changing ? now : start);
  }
  return now - start;
}

TEST(LinkCost, OnlyASmallChangeWaitsForStableRoutesAndAtMostAMinute) {
  EXPECT_EQ(measure_cost_delay(60ms, false), 10s);
  EXPECT_EQ(measure_cost_delay(60ms, true), 70s);
  EXPECT_EQ(measure_cost_delay(200ms, true), 10s);
}

TEST(LinkCost, ALinkIsMarginalAfterFourLossesAndRecovers) {
  const LinkQuality quality(Instant(1h), 5ms);
  LinkCost cost(Instant(1h), quality);
  const auto receive_packet = [&](std::uint64_t lost_count) {
    cost.record_inbound({lost_count + 1, 1});
    cost.update_cost(Instant(1h), {});
    return cost.is_marginal();
  };
  EXPECT_FALSE(receive_packet(3));
  EXPECT_TRUE(receive_packet(2));
  EXPECT_EQ(cost.get_fine_cost(), link_detail::kMarginalCost * kCostScale);
  EXPECT_TRUE(receive_packet(0));
  EXPECT_FALSE(receive_packet(0));
}

TEST(LinkCost, ANewLinkIsProvenBySixPacketsOrMoreAfterALoss) {
  for (const auto& [lost_count, expected_count] : {std::pair{0U, 6}, {1U, 8}}) {
    const LinkQuality quality(Instant(1h), 5ms);
    LinkCost cost(Instant(1h), quality);
    cost.record_inbound({lost_count, 0});
    int arrived_count = 0;
    for (; cost.is_unproven() && arrived_count < 20; ++arrived_count) {
      cost.record_inbound({1, 1});
      cost.update_cost(Instant(1h), {});
    }
    EXPECT_EQ(arrived_count, expected_count);
  }
}

double get_cost(const NeighborStatus& neighbor) {
  return static_cast<double>(neighbor.info.get_fine_cost()) / kCostScale;
}
double get_cost(const Network& network) { return get_cost(network.left.link->get_neighbors().at(0)); }

void report_station_rate(Network& network, std::int64_t rate_kbit) {
  network.left.link->report_station_rate(network.now, kInterface, network.right.interface.mac_address,
                                         rate_kbit * 1000 / 8);
}

TEST(LinkCost, AConfiguredRateOutranksAReportedOneAndThatAMeasuredOne) {
  Network network(1, {.delay = 1ms, .rate_kbit = 100'000});
  network.run_for(1s);
  EXPECT_NEAR(get_cost(network), 1.6, 0.2);
  const auto get_cost_with_report = [&](std::int64_t rate_kbit) {
    for (int count = 0; count < 10; ++count, network.run_for(2s)) report_station_rate(network, rate_kbit);
    return get_cost(network);
  };
  report_station_rate(network, 4000);
  EXPECT_EQ(get_cost(network), 32);
  EXPECT_NEAR(get_cost_with_report(0), 1.6, 0.2);
  network.left.interface.rate_kbit = 2000;
  network.left.link->set_interface(network.now, network.left.interface);
  EXPECT_EQ(get_cost_with_report(4000), 64);
}

TEST(LinkCost, ThePortSpeedIsOnlyAnUpperBound) {
  for (const auto& [rate_kbit, expected_cost] : {std::pair{0, 1.5}, {20'000, 7.0}}) {
    Network network(1, {.rate_kbit = rate_kbit});
    network.left.interface.port_rate_kbit = 100'000;
    network.restart_host(network.left);
    network.run_for(1s);
    EXPECT_NEAR(get_cost(network), expected_cost, expected_cost / 8);
  }
}

TEST(LinkCost, AnUnmeasuredNeighborOfASegmentInheritsTheRate) {
  Network network(1, {.delay = 1ms, .rate_kbit = 100'000}, 8);
  network.run_for(1s);
  for (const Host& host : network.hosts) {
    const std::vector<NeighborStatus> neighbors = host.link->get_neighbors();
    ASSERT_EQ(neighbors.size(), 7U);
    for (const NeighborStatus& neighbor : neighbors) EXPECT_NEAR(get_cost(neighbor), 1.6, 0.3);
  }
}

TEST(LinkCost, TheNeighborsOfALongSlowSegmentHaveEqualCosts) {
  Network network(1, {.delay = 25ms, .rate_kbit = 1000}, 8);
  network.run_for(3s);
  for (const NeighborStatus& neighbor : network.left.link->get_neighbors())
    EXPECT_NEAR(get_cost(neighbor), 136, 16);
}

TEST(LinkCost, ANewStationGetsAHelloAtOnce) {
  Network network(1);
  network.can_hear = [](const Host&, const Host&) { return false; };
  network.run_for(5min);
  network.can_hear = nullptr;
  network.left.link->report_new_station(network.now, kInterface);
  EXPECT_TRUE(network.wait_for_adjacency(5ms));
}

TEST(RateFilter, ReplacesAFirstOutlierAndIgnoresLaterOnes) {
  link_detail::RateFilter filter;
  Instant now(1h);
  for (const std::int64_t sample : {100'000'000, 3'000'000, 3'000'000})
    filter.record_sample(now += 10s, sample);
  EXPECT_EQ(filter.get_rate(), 3'000'000);
  for (const std::int64_t sample : {100'000'000, 3'000'000, 1'000'000, 3'000'000}) {
    filter.record_sample(now += 15min, sample);
    EXPECT_TRUE(link_detail::is_similar_rate(filter.get_rate(), 3'000'000));
  }
}

class LinkCostTest : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Seeds, LinkCostTest, testing::Range(0, 10));

TEST_P(LinkCostTest, FollowsTheRate) {
  for (const auto& [rate_kbit, expected_cost] : {std::pair{256, 500}, {2000, 64}, {12'000, 16}}) {
    for (const std::int64_t burst_size : {0, 1600, 4096}) {
      Network network(GetParam(), {.delay = 1ms + 3ms * GetParam(),
                                   .loss_percent = 1,
                                   .rate_kbit = rate_kbit,
                                   .shaper_burst_size = burst_size});
      network.run_for(30s);
      EXPECT_NEAR(get_cost(network), expected_cost, expected_cost * 0.5 + 8)
          << rate_kbit << " " << burst_size;
    }
  }
}

TEST_P(LinkCostTest, ASlowBridgeHasItsCostFromTheStart) {
  Network network(GetParam(), {.delay = 25ms, .rate_kbit = 256});
  ASSERT_TRUE(network.wait_for_adjacency());
  EXPECT_EQ(get_cost(network), 500);
  network.run_for(1min);
  EXPECT_EQ(network.take_cost_change_count(), 0);
}

TEST_P(LinkCostTest, TheLoadOfALongLinkShowsThatItIsNoSlowBridge) {
  Network network(GetParam(), {.delay = 25ms, .rate_kbit = 100'000});
  network.left.link->report_load(kInterface, 1'000'000);
  network.run_busy_for(10s);
  EXPECT_LT(get_cost(network), 2 * kBaseCost);
}

TEST_P(LinkCostTest, FollowsTheRateUpToOneGigabit) {
  for (const std::int64_t rate_kbit : {10'000, 50'000, 300'000, 1'000'000}) {
    Network network(GetParam(), {.delay = 500us * GetParam(),
                                 .loss_percent = 1,
                                 .rate_kbit = rate_kbit,
                                 .shaper_burst_size = GetParam() % 2 == 0 ? 0 : 4096});
    network.run_for(30s);
    const double expected_cost = 128'000.0 / static_cast<double>(rate_kbit) + 0.25;
    EXPECT_NEAR(get_cost(network), expected_cost, expected_cost / 6) << rate_kbit;
  }
}

TEST_P(LinkCostTest, IgnoresAReportedRateThatWandersAndFollowsALastingChange) {
  Network network(GetParam(), {.delay = 1ms, .rate_kbit = 100'000});
  network.run_for(1s);
  for (int count = 0; count < 900; ++count, network.run_for(2s)) {
    if (count == 60) network.take_cost_change_count();
    constexpr std::array kRatesKbit{6000,    50'000,  65'000,  80'000, 100'000,
                                    100'000, 110'000, 130'000, 200'000};
    report_station_rate(network, kRatesKbit.at(network.random.draw_below(kRatesKbit.size())));
  }
  EXPECT_LE(network.take_cost_change_count(), 2);
  for (int count = 0; count < 10; ++count, network.run_for(2s)) report_station_rate(network, 10'000);
  EXPECT_GT(get_cost(network), 13 / 1.5);
}

TEST_P(LinkCostTest, IgnoresTrainsThatOtherFlowsStretch) {
  Network network(GetParam(), {.delay = 1ms, .rate_kbit = 100'000});
  network.run_busy_for(30s);
  network.take_cost_change_count();
  for (Host& host : network.hosts) {
    // A fair queue gives the link packets the share of one flow.
    host.conditions.rate_kbit = GetParam() % 2 == 0 ? 20'000 : 4000;
    host.link->report_load(kInterface, 100'000'000 / 8);
  }
  network.run_busy_for(5min);
  EXPECT_EQ(network.take_cost_change_count(), 0);
  for (Host& host : network.hosts) host.link->report_load(kInterface, 0);
  network.run_busy_for(2min);
  EXPECT_GT(get_cost(network), 4);
}

TEST_P(LinkCostTest, RisesAndReturnsWhenABusyLinkDegrades) {
  constexpr Conditions kClean{.delay = 3ms, .rate_kbit = 20'000};
  for (const Conditions& degraded :
       {Conditions{.delay = 3ms, .loss_percent = 30, .rate_kbit = 20'000},
        Conditions{.delay = 3ms, .multicast_loss_percent = 80, .rate_kbit = 20'000},
        Conditions{.delay = 3ms, .multicast_loss_percent = 100, .rate_kbit = 20'000},
        Conditions{.delay = 3ms, .rate_kbit = 1000}}) {
    Network network(GetParam(), kClean);
    network.run_busy_for(2min);
    const double clean_cost = get_cost(network);
    network.left.conditions = network.right.conditions = degraded;
    network.run_busy_for(28s);
    EXPECT_GT(get_cost(network), clean_cost + 2 * kBaseCost)
        << degraded.loss_percent << " " << degraded.multicast_loss_percent;
    // The traffic has left the link, and must not return.
    for (int minute = 0; minute < 30; ++minute) {
      network.run_for(1min);
      EXPECT_GT(get_cost(network), clean_cost + 2 * kBaseCost) << minute;
    }
    network.left.conditions = network.right.conditions = kClean;
    network.run_for(30min);
    EXPECT_NEAR(get_cost(network), clean_cost, 1)
        << degraded.loss_percent << " " << degraded.multicast_loss_percent;
  }
}

TEST_P(LinkCostTest, StandbyMakesAMarginalLinkCheapOnABusyInterface) {
  Network network(GetParam(), {.delay = 3ms, .loss_percent = 70});
  network.run_for(1min);
  for (Host& host : network.hosts) {
    ASSERT_TRUE(host.link->get_neighbors().at(0).info.is_marginal);
    host.link->set_standby(host.neighbor, true);
    host.sent_packets.clear();
  }
  network.run_busy_for(10min);
  const auto is_unicast = [](const auto& sent) { return sent.second.destination != kLinkMulticastGroup; };
  EXPECT_LT(std::ranges::count_if(network.left.sent_packets, is_unicast), 600);
  EXPECT_LT(network.left.sent_packets.size(), 900U);
}

TEST_P(LinkCostTest, ReturnsWithinTwoMinutesOfTheEndOfTheLoss) {
  for (const unsigned loss_percent : {30U, 60U}) {
    Network network(GetParam(), {.delay = 3ms});
    network.run_busy_for(10s);
    network.set_loss(30);
    network.run_busy_for(5s);
    network.set_loss(loss_percent);
    network.run_busy_for(30s);
    ASSERT_GT(get_cost(network), 3 * kBaseCost);
    for (Host& host : network.hosts)
      host.link->set_standby(host.neighbor, host.link->get_neighbor(host.neighbor).is_marginal);
    network.set_loss(0);
    EXPECT_TRUE(network.run_until(2min, [&] { return get_cost(network) < 1; })) << loss_percent;
    network.run_for(30s);
    EXPECT_LT(network.left.link->get_neighbors().at(0).loss_percent, 10U) << loss_percent;
  }
}

TEST_P(LinkCostTest, IgnoresAStandingQueueThatOutlastsTheMinimumRoundTrip) {
  Network network(GetParam(), {.delay = 3ms, .rate_kbit = 12'000, .max_queue_delay = 300ms});
  network.run_for(10s);
  for (int second = 0; second < 150; ++second) {
    // The second adjacency never has a round trip without the queue, and cannot measure its rate.
    if (second == 80) {
      network.left.interface.rate_kbit = 12'000;
      network.restart_host(network.left);
    }
    for (Host& host : network.hosts) host.link->report_load(kInterface, 1'500'000);
    for (const Instant end = network.now + 1s; network.now < end;) {
      network.left.enqueue_frame(network.now, 1500);
      network.run_busy_for(network.draw_duration(1333us));
    }
    if (second == 79 || second == 149) {
      EXPECT_NEAR(get_cost(network), 11.5, 1) << second;
    }
  }
}

TEST_P(LinkCostTest, IgnoresAStandingQueueOfSmallPackets) {
  Network network(GetParam(), {.delay = 1ms, .rate_kbit = 4000, .max_queue_delay = 300ms});
  network.run_for(10s);
  const double idle_cost = get_cost(network);
  // Each frame of 222 bytes takes the airtime of 800.
  for (Host& host : network.hosts) host.link->report_load(kInterface, 625L * 222, 625);
  for (const Instant end = network.now + 150s; network.now < end;) {
    network.left.enqueue_frame(network.now, 800);
    network.run_busy_for(network.draw_duration(2666us));
  }
  EXPECT_EQ(get_cost(network), idle_cost);
}

TEST_P(LinkCostTest, CountsLossAfterTheDelayRisesUnderPartialLoad) {
  Network network(GetParam(), {.rate_kbit = 50'000});
  network.run_for(10s);
  for (Host& host : network.hosts) host.link->report_load(kInterface, 400'000);
  network.run_busy_for(15s);
  for (Host& host : network.hosts) host.conditions = {.delay = 15ms, .loss_percent = 20, .rate_kbit = 50'000};
  network.run_busy_for(90s);
  EXPECT_GT(get_cost(network), 3 * kBaseCost);
}

TEST_P(LinkCostTest, IgnoresAnOverloadedQueue) {
  Network network(GetParam(),
                  {.delay = 3ms, .rate_kbit = 12'000, .max_queue_delay = GetParam() % 2 == 0 ? 11ms : 300ms});
  network.run_for(10s);
  network.take_cost_change_count();
  // The link is offered 150% of its rate.
  for (const Instant end = network.now + 40s; network.now < end;) {
    network.left.enqueue_frame(network.now, 1500);
    network.run_busy_for(network.draw_duration(1333us));
  }
  EXPECT_EQ(network.take_cost_change_count(), 0);
}

}  // namespace
}  // namespace vento::link_test

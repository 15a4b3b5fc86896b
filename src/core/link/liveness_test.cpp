// Failure detection, idle traffic and cost. All times are simulated.
#include <gtest/gtest.h>

#include "link/test_network.hpp"

namespace vento::link_test {
namespace {

class LivenessTest : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Seeds, LivenessTest, testing::Range(0, 20));

INSTANTIATE_TEST_SUITE_P(RegressionSeeds, LivenessTest, testing::Values(343, 855));

std::uint64_t count_sent_bytes(Network& network, Duration duration) {
  const std::uint64_t initial_count = network.left.link->get_counters().sent_byte_count;
  network.run_for(duration);
  return network.left.link->get_counters().sent_byte_count - initial_count;
}

TEST_P(LivenessTest, SilentCutOfABusyLinkIsSuspectAtOnceAndDownAfterTheLongestStall) {
  Network network(GetParam(), {.delay = GetParam() % 2 == 0 ? 100us : 25ms});
  for (Host& host : network.hosts) {
    host.config.max_stall_time = 9500ms;
    network.restart_host(host);
  }
  network.run_busy_for(5s + network.draw_duration(5s));
  network.set_loss(100);
  network.run_busy_for(700ms);
  for (const Host& host : network.hosts) EXPECT_TRUE(host.link->is_suspect(host.neighbor));
  network.run_busy_for(8500ms);
  EXPECT_EQ(network.get_down_count(), 0);
  EXPECT_TRUE(network.wait_for_failure(1s));
}

TEST_P(LivenessTest, LinkThatHoldsAllPacketsForEightSecondsKeepsItsAdjacencyAndItsMessages) {
  Network network(GetParam(), {.rate_kbit = 8000, .max_queue_delay = 1min});
  for (Host& host : network.hosts) {
    host.config.max_stall_time = 9500ms;
    network.restart_host(host);
  }
  network.run_busy_for(5s + network.draw_duration(5s));
  for (Host& host : network.hosts) host.queue_empty_at = network.now + 8s;
  network.left.send_messages(Priority::kControl, 3, 100);
  network.run_busy_for(15s);
  EXPECT_EQ(network.get_down_count(), 0);
  EXPECT_EQ(network.right.messages[Priority::kControl].size(), 3U);
}

TEST_P(LivenessTest, DetectsASilentOrOneWayCutOfAnIdleLink) {
  Network network(GetParam());
  network.run_for(1s + network.draw_duration(60s));
  network.left.conditions.loss_percent = 100;
  network.right.conditions.loss_percent = GetParam() % 2 == 0 ? 100 : 0;
  EXPECT_TRUE(network.wait_for_failure(6s));
}

/// Stops the right host, whose kernel answers for `answer_time`. Returns when the left host drops it.
Duration measure_stall_timeout(int seed, Duration answer_time) {
  Network network(seed);
  network.left.config.max_stall_time = 9s;
  network.restart_host(network.left);
  network.run_busy_for(10s);
  const Instant start = network.now;
  network.right.stalled_until = start + 1min;
  network.run_until(1min, [&] {
    for (const PeerAddress& address : network.left.link->take_silent_neighbors()) {
      if (network.now < start + answer_time) network.left.link->report_stall(network.now, address, true);
    }
    return network.left.down_count > 0;
  });
  return network.now - start;
}

TEST_P(LivenessTest, StalledNeighborIsDownAtTheSameTimeWhetherOrNotItsKernelAnswers) {
  for (const Duration answer_time : {0s, 3s, 60s})
    EXPECT_LT(std::chrono::abs(measure_stall_timeout(GetParam(), answer_time) - 9250ms), 350ms);
}

TEST_P(LivenessTest, IdleTrafficIsUnder75BytesPerSecond) {
  for (const Conditions& conditions :
       {Conditions{}, kBridge, Conditions{.multicast_loss_percent = 89}, Conditions{.loss_percent = 100}}) {
    Network network(GetParam(), conditions);
    network.run_for(2min);
    EXPECT_LT(count_sent_bytes(network, 100s), 75U * 100);
  }
}

TEST_P(LivenessTest, LossyLinkStaysUpWithAHigherStableCost) {
  Network network(GetParam(), {.delay = 1ms, .loss_percent = 30});
  network.run_busy_for(10min);
  EXPECT_GE(network.left.link->get_neighbors().at(0).info.cost, 24U);
  network.run_for(30min);
  EXPECT_EQ(network.get_down_count(), 0);
  // One change is the first rate.
  EXPECT_LE(network.left.cost_change_count, 1 + 4);
  network.set_loss(0);
  network.run_for(10min);
  // The loss may have broken every full train so far.
  const NeighborStatus neighbor = network.left.link->get_neighbors().at(0);
  EXPECT_EQ(neighbor.info.cost, neighbor.cost_rate <= 1'000'000 ? 16U : 1U);
}

TEST_P(LivenessTest, SlowLinkStaysUpWhileUserTrafficOverflowsItsQueue) {
  Network network(GetParam(), {.delay = 25ms,
                               .loss_percent = 10,
                               .rate_kbit = 64,
                               .max_queue_delay = GetParam() % 2 == 0 ? 200ms : 3s});
  ASSERT_TRUE(network.wait_for_adjacency());
  network.left.send_messages(Priority::kRouting, 20, 200);
  // Each direction is offered 150% of its rate.
  for (const Instant end = network.now + 2min; network.now < end;) {
    network.hosts[network.random.draw_below(2)].enqueue_frame(network.now, 162);
    network.run_busy_for(network.draw_duration(13500us));
  }
  EXPECT_EQ(network.get_down_count(), 0);
  EXPECT_EQ(network.right.messages[Priority::kRouting].size(), 20U);
}

TEST_P(LivenessTest, ProcessStallsChangeNeitherAdjacencyNorCost) {
  Network network(GetParam());
  network.run_for(1s);
  EXPECT_EQ(network.take_cost_change_count(), 2);
  for (int stall_count = 0; stall_count < 200; ++stall_count) {
    network.hosts[network.random.draw_below(2)].stalled_until = network.now + network.draw_duration(900ms);
    network.run_busy_for(1s);
  }
  network.left.stalled_until = network.right.stalled_until = network.now + 1min;
  network.run_busy_for(2min);
  EXPECT_EQ(network.get_down_count(), 0);
  EXPECT_EQ(network.take_cost_change_count(), 0);
}

TEST(LivenessScenarioTest, RestartOnALongLinkNeedsNoMulticastAndLeavesItUnsaturated) {
  Network network(1, {.delay = 300ms});
  network.run_busy_for(30s);
  for (auto& host : network.hosts) host.conditions.multicast_loss_percent = 100;
  network.restart_host(network.right);
  EXPECT_TRUE(network.wait_for_adjacency(8s));
  network.run_busy_for(2min);
  EXPECT_FALSE(network.left.link->is_saturated(network.left.neighbor));
}

TEST(LivenessScenarioTest, OwnStallDoesNotDelayTheNextFailureDetection) {
  Network network(1, {.delay = 1ms});
  network.run_for(10s);
  network.left.send_messages(Priority::kControl, 1, 60);
  network.run_for(100us);
  network.left.stalled_until = network.now + 28s;
  network.run_for(100ms);
  network.right.stalled_until = network.now + 10min;
  network.run_for(28s);
  EXPECT_TRUE(network.run_until(8s, [&] { return network.left.neighbor == 0; }));
}

TEST(LivenessScenarioTest, CostFollowsDelayUnlessConfigured) {
  Network network(1, {.delay = 100ms});
  network.run_for(2min);
  EXPECT_EQ(network.left.link->get_neighbor(network.left.neighbor).cost, 1U + 45);
  network.left.interface.cost = 500;
  network.left.link->set_interface(network.now, network.left.interface);
  EXPECT_EQ(network.left.link->get_neighbor(network.left.neighbor).cost, 500U);
  EXPECT_EQ(network.left.cost_change_count, 3);
}

TEST(LivenessScenarioTest, OwnPacketsDoNotMakeALinkBusy) {
  Network network(1);
  LinkLayer& link = *network.left.link;
  for (int report_count = 0; report_count < 10; ++report_count) {
    network.left.send_messages(Priority::kControl, 10, 1000);
    network.run_for(1s);
    link.report_transmit_counter(network.now, kInterface, 1000 + link.get_counters().sent_packet_count);
    ASSERT_FALSE(link.get_neighbors().at(0).is_busy);
  }
  link.report_transmit_counter(network.now, kInterface, 1010 + link.get_counters().sent_packet_count);
  EXPECT_TRUE(link.get_neighbors().at(0).is_busy);
}

TEST(LivenessScenarioTest, IdleIntervalScaleStretchesOnlyIdleTraffic) {
  Network network(1);
  for (Host& host : network.hosts) {
    host.config.idle_interval_scale = 10'000;
    network.restart_host(host);
  }
  ASSERT_TRUE(network.wait_for_adjacency(1ms));
  // Both ends measure the rate first.
  network.run_for(10ms);
  EXPECT_LT(count_sent_bytes(network, 24h), 3000U);
  network.set_loss(100);
  network.run_busy_for(3s);
  EXPECT_EQ(network.get_down_count(), 2);
  network.run_for(1h);
  network.set_loss(0);
  network.left.link->remove_interface(network.now, kInterface);
  network.left.link->set_interface(network.now, network.left.interface);
  EXPECT_TRUE(network.wait_for_adjacency(1ms));
}

}  // namespace
}  // namespace vento::link_test

// A silent failure ends the adjacency within 12 s. All times are simulated.
#include <gtest/gtest.h>

#include "link/test_network.hpp"

namespace vento::link_test {
namespace {

constexpr Duration kDetectionLimit = 12s;

class DetectionLimitTest : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Seeds, DetectionLimitTest, testing::Range(0, 5));

TEST_P(DetectionLimitTest, HoldsOnAnIdleSegmentOf40Nodes) {
  Network network(GetParam(), {.rate_kbit = 100'000}, 40);
  network.run_for(30s + network.draw_duration(10s));
  network.left.conditions.loss_percent = 100;
  network.left.stalled_until = network.now + 1h;
  network.run_for(kDetectionLimit);
  EXPECT_EQ(std::ranges::count(network.hosts, 1, &Host::down_count), 39);
}

TEST_P(DetectionLimitTest, HoldsOnAnIdleLossyLink) {
  Network network(GetParam(), {.delay = 3ms, .loss_percent = 30});
  network.run_busy_for(1min);
  network.run_for(10s + network.draw_duration(10s));
  network.set_loss(100);
  EXPECT_TRUE(network.wait_for_failure(kDetectionLimit));
}

TEST_P(DetectionLimitTest, HoldsBehindAQueueOfTwoSeconds) {
  constexpr Duration kQueueDelay = 2s;
  Network network(GetParam(), {.delay = 25ms, .rate_kbit = 256, .max_queue_delay = kQueueDelay});
  for (Host& host : network.hosts) {
    host.config.max_stall_time = 9500ms;
    network.restart_host(host);
  }
  network.run_for(20s);
  for (Host& host : network.hosts) host.link->report_load(kInterface, 32'000);
  // Each direction is offered 125% of its rate.
  for (const Instant end = network.now + 1min; network.now < end;) {
    network.hosts[network.random.draw_below(2)].enqueue_frame(network.now, 1000);
    network.run_busy_for(network.draw_duration(25ms));
    for (Host& host : network.hosts) {
      for (const NeighborInfo& neighbor : host.link->list_unresponsive_neighbors(network.now))
        host.link->report_inbound_traffic(network.now, {kInterface, neighbor.address}, TrafficKind::kMesh);
    }
  }
  ASSERT_EQ(network.get_down_count(), 0);
  // The queued packets still arrive.
  network.set_loss(100);
  EXPECT_TRUE(network.wait_for_failure(kQueueDelay + kDetectionLimit));
}

}  // namespace
}  // namespace vento::link_test

// Queues and stalls that outlast the failure timeout. All times are simulated.
#include <gtest/gtest.h>

#include "link/test_network.hpp"

namespace vento::link_test {
namespace {

/// The user traffic flows from the left host to the right one.
class QueueToleranceTest : public testing::TestWithParam<int> {
 public:
  QueueToleranceTest() {
    for (Host& host : network.hosts) {
      host.config.max_stall_time = 9500ms;
      network.restart_host(host);
    }
    network.run_for(2min + network.draw_duration(4s));
    network.right.link->report_stall(network.now, left_address, true);
  }

  /// Calls `report_events` every 100 ms. Returns when an adjacency first ends, or `duration`.
  Duration measure_failure_time(Duration duration, const std::function<void()>& report_events) {
    const Instant start = network.now;
    for (; network.now < start + duration && network.get_down_count() == 0; network.run_for(100ms))
      report_events();
    return network.now - start;
  }

  void report_traffic(TrafficKind kind) {
    network.left.link->report_user_traffic(network.now, kInterface);
    if (!network.right.link->list_unresponsive_neighbors(network.now).empty())
      network.right.link->report_inbound_traffic(network.now, left_address, kind);
  }

  void answer_kernel_probes() {
    for (const PeerAddress& address : network.right.link->take_silent_neighbors())
      network.right.link->report_stall(network.now, address, true);
  }

  Network network{static_cast<std::uint64_t>(GetParam()), {.rate_kbit = 512, .max_queue_delay = 1min}};
  PeerAddress left_address{kInterface, network.left.interface.link_local_address};
};
INSTANTIATE_TEST_SUITE_P(Seeds, QueueToleranceTest, testing::Range(0, 20));

TEST_P(QueueToleranceTest, AdjacencySurvivesASuddenQueueOf23Seconds) {
  if (GetParam() % 2 == 0) network.run_busy_for(5s);
  network.left.enqueue_frame(network.now, 1'500'000);
  EXPECT_EQ(measure_failure_time(24s, [&] { report_traffic(TrafficKind::kMesh); }), 24s);
  EXPECT_EQ(measure_failure_time(1min, [] {}), 1min);
}

TEST_P(QueueToleranceTest, CutBehindASuddenQueueIsDetected) {
  network.left.enqueue_frame(network.now, 1'500'000);
  ASSERT_EQ(measure_failure_time(10s, [&] { report_traffic(TrafficKind::kMesh); }), 10s);
  EXPECT_TRUE(network.wait_for_failure(9s));
}

TEST_P(QueueToleranceTest, TrafficDoesNotProlongAStall) {
  network.left.stalled_until = network.now + 10min;
  const auto report_events = [&] {
    report_traffic(TrafficKind::kMesh);
    answer_kernel_probes();
  };
  EXPECT_LT(measure_failure_time(1min, report_events), 13500ms);
}

TEST_P(QueueToleranceTest, OtherTrafficIsToleratedOnlyAsLongAsAStall) {
  network.left.stalled_until = network.now + 10min;
  EXPECT_LT(measure_failure_time(1min, [&] { report_traffic(TrafficKind::kOther); }), 13500ms);
}

TEST_P(QueueToleranceTest, TrafficDoesNotKeepAnExitedNeighbor) {
  network.left.stalled_until = network.now + 10min;
  network.run_for(100ms);
  network.right.link->report_stall(network.now, left_address, false);
  EXPECT_LT(measure_failure_time(1min, [&] { report_traffic(TrafficKind::kMesh); }), 6s);
}

TEST_P(QueueToleranceTest, TrafficOfARebootedNeighborDoesNotKeepItsFormerAdjacency) {
  ++network.left.interface.link_local_address.back();
  network.restart_host(network.left);
  EXPECT_LT(measure_failure_time(1min, [&] { report_traffic(TrafficKind::kMesh); }), 6s);
}

TEST_P(QueueToleranceTest, IdleAdjacencySurvivesTheLongestStallAfterAnEarlierExit) {
  network.right.link->report_stall(network.now, left_address, false);
  network.run_for(5s);
  network.left.stalled_until = network.now + 9490ms;
  EXPECT_EQ(measure_failure_time(20s, [&] { answer_kernel_probes(); }), 20s);
}

TEST_P(QueueToleranceTest, StationSurvivesABurstToAnotherStation) {
  Network segment(GetParam(), {.rate_kbit = 512, .max_queue_delay = 1min}, 3);
  Host& access_point = segment.left;
  // The stations do not hear each other.
  segment.should_drop = [&](const Packet& packet) {
    return packet.destination != access_point.interface.link_local_address &&
           (access_point.sent_packets.empty() ||
            access_point.sent_packets.back().second.payload != packet.payload) &&
           packet.destination != kLinkMulticastGroup;
  };
  for (Host& host : segment.hosts) {
    host.config.max_stall_time = 9500ms;
    segment.restart_host(host);
  }
  segment.run_for(1min + segment.draw_duration(4s));
  if (GetParam() % 2 == 0) segment.run_busy_for(5s);
  access_point.enqueue_frame(segment.now, 500'000);
  segment.run_busy_for(30s);
  EXPECT_EQ(segment.get_down_count(), 0);
}

TEST_P(QueueToleranceTest, CutOnASegmentIsSuspectLongBeforeItIsDown) {
  Network segment(GetParam(), {.rate_kbit = 10'000}, 3);
  for (Host& host : segment.hosts) {
    host.config.max_stall_time = 9500ms;
    host.interface.rate_kbit = 10'000;
    segment.restart_host(host);
  }
  segment.run_busy_for(20s);
  segment.set_loss(100);
  segment.run_busy_for(1s);
  EXPECT_EQ(segment.left.link->get_counters().suspicion_count, 2U);
  segment.run_busy_for(9s);
  EXPECT_EQ(segment.left.down_count, 2);
}

}  // namespace
}  // namespace vento::link_test

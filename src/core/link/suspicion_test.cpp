// When a link becomes suspect. All times are simulated.
#include "link/suspicion.hpp"

#include <gtest/gtest.h>

#include "link/liveness.hpp"
#include "link/test_network.hpp"

namespace vento::link_test {
namespace {

class SuspicionTest : public testing::TestWithParam<int> {
 protected:
  SuspicionTest() {
    for (Host& host : network.hosts) {
      host.interface.rate_kbit = kRateKbit;
      host.config.max_stall_time = 9s;
      network.restart_host(host);
    }
    network.run_for(1min);
  }

  /// Only the left host sends user traffic.
  void run_one_way_flow(Duration duration) {
    for (const Instant end = network.now + duration; network.now < end;) {
      network.left.link->report_user_traffic(network.now, kInterface);
      network.run_for(std::min<Duration>(1s, end - network.now));
    }
  }

  bool wait_for_suspicion(Duration timeout) {
    return network.run_until(timeout,
                             [&] { return is_suspicious(network.left) && is_suspicious(network.right); });
  }

  static bool is_suspicious(const Host& host) { return host.link->is_suspect(host.neighbor); }
  static std::uint64_t get_suspicion_count(const Host& host) {
    return host.link->get_counters().suspicion_count;
  }

  static constexpr std::uint32_t kRateKbit = 1000;
  Network network{static_cast<std::uint64_t>(GetParam()), {.delay = 3ms, .rate_kbit = kRateKbit}};
};
INSTANTIATE_TEST_SUITE_P(Seeds, SuspicionTest, testing::Range(0, 6));

TEST(SuspicionProbeCount, GrowsWithTheLoss) {
  const auto get_count = [](float loss) {
    return link_detail::get_suspicion_probe_count(1 - (1 - loss) * (1 - loss));
  };
  EXPECT_EQ(get_count(0), 3U);
  EXPECT_EQ(get_count(0.05F), 5U);
  EXPECT_EQ(get_count(0.3F), 16U);
  EXPECT_EQ(get_count(1), 64U);
}

TEST_P(SuspicionTest, BothEndsOfAOneWayFlowSuspectACutOfEitherDirection) {
  run_one_way_flow(5s + network.draw_duration(1s));
  network.left.conditions.loss_percent = GetParam() % 3 != 0 ? 100 : 0;
  network.right.conditions.loss_percent = GetParam() % 3 != 1 ? 100 : 0;
  EXPECT_TRUE(wait_for_suspicion(450ms));
  EXPECT_EQ(network.get_down_count(), 0);
}

TEST_P(SuspicionTest, AShortCutEndsNoAdjacencyAndItsSuspicionEnds) {
  run_one_way_flow(5s);
  network.set_loss(100);
  ASSERT_TRUE(wait_for_suspicion(500ms));
  network.set_loss(0);
  network.run_for(link_detail::kMinSuspicionTime / 2);
  EXPECT_FALSE(is_suspicious(network.left) || is_suspicious(network.right));
  EXPECT_EQ(network.get_down_count(), 0);
}

TEST_P(SuspicionTest, APostponedSuspicionNeedsASilenceOfOneSecond) {
  run_one_way_flow(5s);
  network.left.link->postpone_suspicions(network.now + 5s);
  network.left.conditions.loss_percent = 100;
  EXPECT_FALSE(wait_for_suspicion(900ms));
  EXPECT_TRUE(wait_for_suspicion(400ms));
}

TEST_P(SuspicionTest, AnInterruptionOf150MillisecondsIsNotSuspect) {
  run_one_way_flow(5s + network.draw_duration(1s));
  network.set_loss(100);
  network.run_for(150ms);
  network.set_loss(0);
  run_one_way_flow(1s);
  EXPECT_EQ(get_suspicion_count(network.left) + get_suspicion_count(network.right), 0U);
}

TEST_P(SuspicionTest, AStalledNeighborIsSuspectOnlyOnceItsKernelStopsAnswering) {
  run_one_way_flow(5s);
  LinkLayer& link = *network.left.link;
  network.right.stalled_until = network.now + 1min;
  network.run_until(3s, [&] {
    for (const PeerAddress& address : link.take_silent_neighbors())
      link.report_stall(network.now, address, true);
    return false;
  });
  EXPECT_EQ(get_suspicion_count(network.left), 0U);
  EXPECT_TRUE(network.run_until(1s, [&] { return is_suspicious(network.left); }));
}

TEST_P(SuspicionTest, RepeatedStallsAreNoFlaps) {
  LinkLayer& link = *network.left.link;
  // Exceeds max_stall_time after the first unanswered probe.
  constexpr Duration kStallTime = 12500ms;
  for (int stall_count = 0; stall_count < 10; ++stall_count) {
    network.right.stalled_until = network.now + kStallTime;
    network.run_until(kStallTime, [&] {
      for (const PeerAddress& address : link.take_silent_neighbors())
        link.report_stall(network.now, address, true);
      return false;
    });
    ASSERT_TRUE(network.wait_for_adjacency(10s));
    network.run_for(100ms);
  }
  EXPECT_GE(link.get_counters().neighbor_down_count, 10U);
  EXPECT_EQ(link.get_counters().damped_flap_count, 0U);
}

TEST_P(SuspicionTest, VerificationFindsTheCutOfAnIdleLink) {
  network.run_for(network.draw_duration(3s));
  network.set_loss(100);
  std::vector<Packet> lost_packets;
  network.left.link->poll(network.now, lost_packets);
  network.left.link->verify_neighbor(network.left.neighbor);
  EXPECT_TRUE(network.run_until(100ms, [&] { return is_suspicious(network.left); }));
}

TEST_P(SuspicionTest, LossDoesNotDelayTheSuspicionOfAnExitedNeighborAfterAHint) {
  network.set_loss(60);
  network.run_busy_for(2min);
  ASSERT_TRUE(network.run_until(1min, [&] { return !is_suspicious(network.left); }));
  network.right.stalled_until = network.now + 1min;
  network.left.send_messages(Priority::kControl, 1, 60);
  network.run_for(500ms);
  network.left.link->report_stall(network.now, {kInterface, network.right.interface.link_local_address},
                                  false);
  network.run_for(2s);
  EXPECT_FALSE(is_suspicious(network.left));
  network.left.link->verify_neighbor(network.left.neighbor);
  EXPECT_TRUE(network.run_until(500ms, [&] { return is_suspicious(network.left); }));
}

TEST_P(SuspicionTest, RandomLossIsRarelySuspect) {
  network.set_loss(GetParam() % 2 == 0 ? 5 : 30);
  run_one_way_flow(1min);
  const std::uint64_t initial_count = get_suspicion_count(network.left);
  run_one_way_flow(10min);
  EXPECT_LE(get_suspicion_count(network.left) - initial_count, 2U);
}

TEST_P(SuspicionTest, AQueueThatFillsRepeatedlyIsSuspectOnlyAtFirst) {
  for (int burst_count = 0; burst_count < 30; ++burst_count) {
    network.left.enqueue_frame(network.now, 25'000);
    run_one_way_flow(1s + network.draw_duration(1s));
  }
  EXPECT_LE(get_suspicion_count(network.left), 3U);
}

/// Advances `now` by `duration` of unanswered probes on a busy link. Returns whether that is suspect.
bool record_silence(link_detail::Suspicion& suspicion, Instant& now, Duration duration) {
  for (const Instant end = now + duration; now < end; now += 20ms)
    suspicion.record_timeout(now + 20ms, now, link_detail::ProbeReason::kTraffic);
  return suspicion.is_suspect();
}

TEST(SuspicionHistory, AFalseSuspicionDelaysTheNextForAWhile) {
  Instant now{1h};
  const link_detail::LinkQuality quality(now, 1ms);
  link_detail::Suspicion suspicion(quality);
  const auto is_silence_suspect = [&] {
    const bool is_suspect = record_silence(suspicion, now, 300ms);
    suspicion.record_answer(now);
    suspicion.record_answer(now += 2s);
    return is_suspect;
  };
  EXPECT_TRUE(is_silence_suspect());
  EXPECT_FALSE(is_silence_suspect());
  now += 30s;
  EXPECT_TRUE(is_silence_suspect());
}

TEST(SuspicionHistory, OnlyARepeatedSuspicionOutlastsItsAnswer) {
  Instant now{1h};
  const link_detail::LinkQuality quality(now, 1ms);
  link_detail::Suspicion suspicion(quality);
  for (const bool is_repeated : {false, true}) {
    ASSERT_TRUE(record_silence(suspicion, now, is_repeated ? 300ms : 1s));
    suspicion.record_answer(now);
    EXPECT_EQ(suspicion.is_suspect(), is_repeated);
  }
  suspicion.record_answer(now + link_detail::kMinSuspicionTime / 2);
  EXPECT_TRUE(suspicion.is_suspect());
  suspicion.record_answer(now + link_detail::kMinSuspicionTime);
  EXPECT_FALSE(suspicion.is_suspect());
}

TEST_P(SuspicionTest, RapidProbesTakeUnderOnePercentOfTheRate) {
  const std::uint64_t initial_count = network.left.link->get_counters().sent_byte_count;
  run_one_way_flow(100s);
  EXPECT_LT((network.left.link->get_counters().sent_byte_count - initial_count) / 100,
            kRateKbit * 1000 / 8 / 100);
}

TEST_P(SuspicionTest, ALeafLinkGetsNoRapidProbes) {
  for (const Host& host : network.hosts) host.link->set_leaf_link(host.neighbor, true);
  const std::uint64_t initial_count = network.right.link->get_counters().sent_packet_count;
  run_one_way_flow(100s);
  EXPECT_LT(network.right.link->get_counters().sent_packet_count - initial_count, 600U);
}

/// A link of the radio profile between two routers that have other links.
class LatenessTest : public testing::TestWithParam<int> {
 protected:
  LatenessTest() {
    for (Host& host : network.hosts) {
      host.config.max_stall_time = 9s;
      network.restart_host(host);
    }
    network.run_for(1s);
    for (const Host& host : network.hosts) host.link->set_leaf_link(host.neighbor, false);
    network.run_busy_for(20s + network.draw_duration(1s));
  }

  static bool is_late(const Host& host) { return host.link->get_neighbor(host.neighbor).is_late; }
  static std::uint32_t get_cost(const Host& host) { return host.link->get_neighbor(host.neighbor).cost; }
  [[nodiscard]] std::uint64_t get_late_count() const {
    return network.left.link->get_counters().late_link_count +
           network.right.link->get_counters().late_link_count;
  }
  /// Returns the bytes per second that the left host sends during 10 s of user traffic.
  std::uint64_t measure_byte_rate() {
    const std::uint64_t initial_count = network.left.link->get_counters().sent_byte_count;
    network.run_busy_for(10s);
    return (network.left.link->get_counters().sent_byte_count - initial_count) / 10;
  }

  Network network{
      static_cast<std::uint64_t>(GetParam()),
      {.delay = 1ms + 1ms * GetParam(), .loss_percent = GetParam() % 2 == 0 ? 0U : 3U, .rate_kbit = 12'000}};
};
INSTANTIATE_TEST_SUITE_P(Seeds, LatenessTest, testing::Range(0, 6));

TEST_P(LatenessTest, ACutIsLateAtBothEndsLongBeforeItIsSuspect) {
  network.set_loss(100);
  ASSERT_TRUE(network.run_until(90ms, [&] { return is_late(network.left) && is_late(network.right); }));
  network.run_for(100ms);
  EXPECT_TRUE(is_late(network.left));
  network.run_for(200ms);
  EXPECT_TRUE(network.left.link->is_suspect(network.left.neighbor));
  EXPECT_FALSE(is_late(network.left));
}

TEST_P(LatenessTest, RepeatedStallsAreLateOnlyAtFirst) {
  const std::uint32_t initial_cost = get_cost(network.left);
  for (int count = 0; count < 10; ++count) {
    for (Host& host : network.hosts) host.queue_empty_at = network.now + 100ms;
    network.run_busy_for(600ms);
    EXPECT_FALSE(is_late(network.left) || is_late(network.right));
  }
  EXPECT_GE(get_late_count(), 2U);
  EXPECT_LE(get_late_count(), 4U);
  EXPECT_LT(get_cost(network.left), initial_cost + 256);
}

TEST_P(LatenessTest, RepeatedCutsAreEachLateAndRaiseTheCostUntilTheyEnd) {
  for (int count = 0; count < 5; ++count) {
    network.set_loss(100);
    network.run_for(150ms);
    EXPECT_TRUE(is_late(network.left) && is_late(network.right)) << count;
    network.set_loss(0);
    network.run_busy_for(850ms);
    for (const Host& host : network.hosts) EXPECT_EQ(get_cost(host) > 256, count > 0) << count;
  }
  network.run_busy_for(5s);
  for (const Host& host : network.hosts) EXPECT_LT(get_cost(host), 256U);
}

TEST_P(LatenessTest, AFlappingCarrierRaisesTheCostUntilItIsStable) {
  for (int count = 0; count < 3; ++count) {
    for (const Host& host : network.hosts) host.link->remove_interface(network.now, kInterface);
    network.run_for(350ms);
    for (const Host& host : network.hosts) host.link->set_interface(network.now, host.interface);
    ASSERT_TRUE(network.wait_for_adjacency());
    for (const Host& host : network.hosts) {
      EXPECT_EQ(get_cost(host) > 256, count > 0) << count;
      host.link->set_leaf_link(host.neighbor, false);
    }
    network.run_busy_for(350ms);
  }
  network.run_busy_for(5s);
  for (const Host& host : network.hosts) EXPECT_LT(get_cost(host), 256U);
}

TEST_P(LatenessTest, AnOutageDoesNotDelayTheDetectionOfTheNext) {
  for (int count = 0; count < 3; ++count) {
    network.set_loss(100);
    EXPECT_TRUE(network.run_until(100ms, [&] { return is_late(network.left); })) << count;
    network.run_busy_for(2s);
    network.set_loss(0);
    network.run_busy_for(8s);
  }
}

TEST_P(LatenessTest, ASuspectCutDoesNotDelayTheDetourAtTheNext) {
  for (int count = 0; count < 3; ++count) {
    network.set_loss(100);
    EXPECT_TRUE(network.run_until(100ms, [&] { return is_late(network.left); })) << count;
    network.run_busy_for(500ms);
    network.set_loss(0);
    network.run_busy_for(3s);
  }
}

TEST(RepeatedCuts, DoNotCountAsLossOnALinkWithALongRoundTrip) {
  Network network(1, {.delay = 27ms, .rate_kbit = 12'000});
  for (Host& host : network.hosts) {
    host.config.max_stall_time = 9s;
    network.restart_host(host);
  }
  network.run_busy_for(20s);
  for (int count = 0; count < 6; ++count) {
    network.set_loss(100);
    EXPECT_TRUE(network.run_until(650ms, [&] {
      return network.left.link->is_suspect(network.left.neighbor);
    })) << count;
    network.run_busy_for(1500ms);
    network.set_loss(0);
    network.run_busy_for(8s);
  }
}

TEST_P(LatenessTest, AStalledNeighborWhoseKernelAnswersIsNotLate) {
  LinkLayer& link = *network.left.link;
  network.right.stalled_until = network.now + 2s;
  network.run_until(3s, [&] {
    for (const PeerAddress& address : link.take_silent_neighbors())
      link.report_stall(network.now, address, true);
    return false;
  });
  EXPECT_EQ(get_late_count(), 0U);
}

TEST_P(LatenessTest, LossAndJitterAreRarelyLate) {
  network.set_loss(10);
  for (Host& host : network.hosts) host.conditions.jitter = GetParam() < 3 ? 0ms : 50ms;
  network.run_busy_for(20s);
  const std::uint64_t initial_count = get_late_count();
  network.run_busy_for(5min);
  EXPECT_LE(get_late_count() - initial_count, 1U);
}

TEST_P(LatenessTest, RapidProbesTakeFewerBytesThanBfdAndSpareLeafLinks) {
  // BFD at 20 ms sends 5,169 bytes a second. The echo requests of the bursts are missing here.
  EXPECT_LT(measure_byte_rate(), 4600U);
  for (const Host& host : network.hosts) host.link->set_leaf_link(host.neighbor, true);
  EXPECT_LT(measure_byte_rate(), 1200U);
}

}  // namespace
}  // namespace vento::link_test

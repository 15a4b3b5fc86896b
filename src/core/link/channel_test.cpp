// Reliable delivery, priorities and pacing. All times are simulated.
#include <gtest/gtest.h>

#include "link/capacity_estimator.hpp"
#include "link/message_stream.hpp"
#include "link/test_network.hpp"

namespace vento::link_test {
namespace {

class ChannelTest : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Seeds, ChannelTest, testing::Range(0, 20));

std::ptrdiff_t count_full_packets(const Host& host) {
  return std::ranges::count_if(
      host.sent_packets, [](const auto& sent) { return sent.second.payload.size() > kMaxPacketSize - 8; });
}

TEST_P(ChannelTest, DeliversEveryMessageOnceAndInOrder) {
  Network network(GetParam(), {.delay = 2ms, .jitter = 20ms, .loss_percent = 25, .duplicate_percent = 20});
  ASSERT_TRUE(network.wait_for_adjacency());
  network.right.echoes_messages = true;
  std::map<Priority, std::vector<Bytes>> expected;
  for (int index = 0; index < 300; ++index) {
    Bytes message(index == 100 ? kMaxMessageSize : network.random.draw_below(index % 10 == 0 ? 4000 : 100));
    std::generate(message.begin(), message.end(), [&] { return network.random.draw_below(256); });
    const auto priority = static_cast<Priority>(network.random.draw_below(kPriorityCount));
    expected[priority].push_back(message);
    ASSERT_TRUE(network.left.link->send_message(network.left.neighbor, priority, message));
    network.run_for(network.draw_duration(10ms));
  }
  network.run_for(10min);
  EXPECT_TRUE(network.right.messages == expected);
  EXPECT_TRUE(network.left.messages == expected);
  EXPECT_EQ(network.left.link->get_neighbors().at(0).queued_byte_count, 0U);
}

TEST_P(ChannelTest, StaysUnderAFifthOfTheRateInAnyFiveSeconds) {
  const std::vector<std::pair<Conditions, bool>> cases{
      {kBridge, false},
      {{.rate_kbit = 256, .shaper_burst_size = 4096}, false},
      {{.delay = 25ms, .jitter = 10ms, .rate_kbit = 256, .shaper_burst_size = 1600}, false},
      {{.delay = 25ms, .loss_percent = 10, .rate_kbit = 64}, true},
      {{.rate_kbit = 1000}, true}};
  for (const auto& [conditions, is_configured] : cases) {
    Network network(GetParam(), conditions);
    network.left.interface.rate_kbit = is_configured ? conditions.rate_kbit : 0;
    network.restart_host(network.left);
    ASSERT_TRUE(network.wait_for_adjacency());
    const auto budget = static_cast<std::size_t>(conditions.rate_kbit * 1000 / 8);
    const int batch_size = GetParam() % 2 == 0 ? 1 : 100;
    for (int index = 0; index < 800; index += batch_size) {
      network.left.send_messages(static_cast<Priority>(GetParam() % kPriorityCount), batch_size,
                                 budget / 100);
      network.run_busy_for(25ms * batch_size);
    }
    EXPECT_LE(network.left.get_peak_byte_count(), budget) << conditions.shaper_burst_size;
    EXPECT_GE(network.left.get_peak_byte_count(), budget / 2);
  }
}

TEST_P(ChannelTest, SpeedsUpForABacklogOnAFastLink) {
  Network network(GetParam(), {.delay = 100us + GetParam() % 20 * 500us, .rate_kbit = 100'000});
  ASSERT_TRUE(network.wait_for_adjacency());
  const auto priority = static_cast<Priority>(GetParam() % kPriorityCount);
  network.left.send_messages(priority, 1000, 200);
  EXPECT_TRUE(network.wait_for_messages(network.right, priority, 1000, 1s));
}

TEST_P(ChannelTest, SpeedsUpForSequentialRequestsOnAFastLink) {
  const Duration delay = 100us + GetParam() % 20 * 500us;
  Network network(GetParam(), {.delay = delay, .rate_kbit = 100'000});
  ASSERT_TRUE(network.wait_for_adjacency());
  network.right.echoes_messages = true;
  for (std::size_t count = 1; count <= 1000; ++count) {
    network.left.send_messages(Priority::kControl, 1, 60);
    ASSERT_TRUE(network.wait_for_messages(network.left, Priority::kControl, count, 2 * delay + 2ms)) << count;
  }
}

TEST_P(ChannelTest, BurstsOnAFastLinkNeverWaitForTheDefaultRate) {
  Random random(GetParam());
  for (int index = 0; index < 100; ++index) {
    Network network(random.draw_id());
    ASSERT_TRUE(network.wait_for_adjacency());
    std::size_t message_count = 0;
    while (message_count < 40) {
      const std::size_t burst_count = 1 + random.draw_below(4);
      network.left.send_messages(Priority::kRouting, burst_count, 100 + random.draw_below(1000));
      message_count += burst_count;
      network.run_for(network.draw_duration(300us));
    }
    ASSERT_TRUE(network.wait_for_messages(network.right, Priority::kRouting, message_count, 50ms)) << index;
  }
}

TEST(ChannelScenarioTest, QueueDelayOfAShortLinkCountsOnceItWasFoundSlow) {
  Network network(1, {.rate_kbit = 256, .shaper_burst_size = 4096});
  ASSERT_TRUE(network.wait_for_adjacency());
  network.left.send_messages(Priority::kControl, 300, 100);
  EXPECT_EQ(network.left.link->get_queue_delay(network.left.neighbor, Priority::kControl), 0s);
  network.run_for(500ms);
  EXPECT_GT(network.left.link->get_queue_delay(network.left.neighbor, Priority::kControl), 3s);
}

TEST_P(ChannelTest, SpeedsUpOnAnOverloadedHost) {
  Network network(GetParam());
  ASSERT_TRUE(network.wait_for_adjacency());
  for (int index = 0; index < 200; ++index) {
    network.hosts[index % 2].send_delay = 50ms + network.draw_duration(100ms);
    network.left.send_messages(Priority::kRouting, 1, 100);
    network.run_for(10ms);
  }
  EXPECT_GT(network.left.link->get_neighbors().at(0).pacing_rate_kbit, 1000U);
}

TEST_P(ChannelTest, SlowsDownWhenTheRateFalls) {
  Network network(GetParam(), {.delay = 1ms, .rate_kbit = 100'000});
  ASSERT_TRUE(network.wait_for_adjacency());
  network.left.send_messages(Priority::kRouting, 1000, 1000);
  ASSERT_TRUE(network.wait_for_messages(network.right, Priority::kRouting, 100, 1s));
  network.left.conditions.rate_kbit = 256;
  network.run_for(10s);
  network.left.sent_packets.clear();
  network.run_for(20s);
  EXPECT_LE(network.left.get_peak_byte_count(), 32'000U);
}

TEST_P(ChannelTest, BulkTransferDoesNotHoldBackControlMessages) {
  Network network(GetParam(), {.delay = 25ms, .rate_kbit = 256});
  ASSERT_TRUE(network.wait_for_adjacency());
  network.left.send_messages(Priority::kDirectory, 1200, 150);
  for (std::size_t count = 1; count <= 50; ++count) {
    network.run_for(network.draw_duration(200ms));
    network.left.send_messages(Priority::kControl, 1, 60);
    ASSERT_TRUE(network.wait_for_messages(network.right, Priority::kControl, count, 130ms)) << count;
  }
}

TEST(ChannelScenarioTest, AcknowledgmentsForAFasterNeighborDoNotStopMessages) {
  for (const Priority priority : {Priority::kControl, Priority::kRouting, Priority::kDirectory}) {
    Network network(1, {.delay = 25ms});
    network.left.interface.rate_kbit = 256;
    network.restart_host(network.left);
    ASSERT_TRUE(network.wait_for_adjacency());
    for (int index = 0; index < 3000; ++index) {
      if (index == 2000) network.left.send_messages(priority, 10, 1000);
      network.right.send_messages(Priority::kRouting, 1, 100);
      network.run_for(10ms);
    }
    EXPECT_EQ(network.right.messages[priority].size(), 10U);
  }
}

TEST(ChannelScenarioTest, RepeatsALostTailAfterAboutOneRoundTrip) {
  Network network(1, {.delay = 25ms});
  network.run_for(1s);
  network.should_drop = [count = 0](const Packet&) mutable { return count++ == 0; };
  network.left.send_messages(Priority::kControl, 1, 60);
  EXPECT_TRUE(network.wait_for_messages(network.right, Priority::kControl, 1, 95ms));
}

TEST(ChannelScenarioTest, BatchesRequestsOnlyWhileTheChannelIsBusy) {
  Network network(1);
  network.run_for(1s);
  network.left.sent_packets.clear();
  for (std::size_t count = 1; count <= 100; ++count) {
    network.left.messages_to_produce.emplace_back(10);
    network.left.link->request_batched_transmission(network.left.neighbor);
    network.run_for(1ms);
    if (count <= 2) {
      EXPECT_EQ(network.right.messages[Priority::kRouting].size(), count);
    }
  }
  EXPECT_TRUE(network.wait_for_messages(network.right, Priority::kRouting, 100, 11ms));
  EXPECT_LE(network.left.sent_packets.size(), 15U);
}

TEST(ChannelScenarioTest, NeighborsOfOneInterfaceShareItsBudget) {
  Network network(1, {.rate_kbit = 256, .shaper_burst_size = 4096}, 10);
  network.run_for(5s);
  for (const NeighborStatus& neighbor : network.left.link->get_neighbors()) {
    ASSERT_TRUE(network.left.link->send_message(neighbor.id, Priority::kRouting, Bytes(20'000)));
  }
  EXPECT_TRUE(network.wait_for_messages(network.right, Priority::kRouting, 1, 2min));
  EXPECT_LE(network.left.get_peak_byte_count(), 2 * 32'000U);
}

TEST(ChannelScenarioTest, NeighborsOfAFastInterfaceShareOneMeasurementAndItsBudget) {
  Network network(1, {.delay = 2ms, .rate_kbit = 12'000}, 10);
  network.run_for(30s);
  EXPECT_LE(count_full_packets(network.left), 20);
  for (const NeighborStatus& status : network.left.link->get_neighbors())
    EXPECT_GT(status.pacing_rate_kbit, 100U);
  network.left.sent_packets.clear();
  network.left.send_messages(Priority::kControl, 900, 1000);
  network.run_for(3s);
  EXPECT_GT(network.left.get_peak_byte_count(), 600'000U);
  network.run_for(10s);
  EXPECT_LT(network.left.get_peak_byte_count(), 1'500'000U);
}

TEST(ChannelScenarioTest, BacklogRepeatsNoTrialAfterAnUndisturbedOne) {
  Network network(1, {.delay = 3ms, .rate_kbit = 1000});
  network.run_for(3s);
  network.left.sent_packets.clear();
  for (int index = 0; index < 500; ++index) {
    network.left.send_messages(Priority::kControl, 1, 400);
    network.run_for(10ms);
  }
  EXPECT_EQ(count_full_packets(network.left), 0);
  EXPECT_TRUE(network.wait_for_messages(network.right, Priority::kControl, 500, 100ms));
}

TEST(ChannelScenarioTest, BorrowsTheBudgetOfIdleNeighbors) {
  Network network(1, {.rate_kbit = 256}, 20);
  network.run_for(20s);
  network.left.send_messages(Priority::kControl, 10, 1000);
  EXPECT_TRUE(network.run_until(4s, [&] {
    return std::ranges::any_of(network.hosts,
                               [](auto& host) { return host.messages[Priority::kControl].size() == 10; });
  }));
}

TEST(ChannelScenarioTest, BackloggedPrioritiesShareTheRate) {
  Network network(1, kBridge);
  ASSERT_TRUE(network.wait_for_adjacency());
  network.left.send_messages(Priority::kControl, 5000, 100);
  network.left.messages_to_produce.assign(5000, Bytes(100));
  network.left.link->request_transmission(network.left.neighbor);
  network.left.send_messages(Priority::kDirectory, 5000, 100);
  ASSERT_TRUE(network.wait_for_messages(network.right, Priority::kControl, 4000, 10min));
  EXPECT_NEAR(network.right.messages[Priority::kRouting].size(), 3000, 200);
  EXPECT_NEAR(network.right.messages[Priority::kDirectory].size(), 1000, 200);
}

TEST(ChannelScenarioTest, ReplacesOnlyWhollyUnsentMessages) {
  Network network(1, kBridge);
  ASSERT_TRUE(network.wait_for_adjacency());
  const auto send_message = [&](std::size_t size, std::uint64_t key) {
    network.left.link->send_message(network.left.neighbor, Priority::kControl, Bytes(size), key);
  };
  send_message(30'000, 1);
  network.run_for(1ms);
  send_message(10, 1);
  send_message(20, 2);
  send_message(30, 1);
  network.run_for(1min);
  EXPECT_TRUE(network.right.messages[Priority::kControl] ==
              (std::vector{Bytes(30'000), Bytes(30), Bytes(20)}));
  EXPECT_EQ(network.left.link->get_neighbors().at(0).queued_byte_count, 0U);
}

TEST(ChannelScenarioTest, CoalescesQueuedAndProducedMessages) {
  Network network(1);
  network.run_for(500ms);
  network.left.sent_packets.clear();
  network.left.send_messages(Priority::kControl, 10, 20);
  network.left.messages_to_produce.assign(10, Bytes(20));
  network.left.link->request_transmission(network.left.neighbor);
  EXPECT_TRUE(network.wait_for_messages(network.right, Priority::kRouting, 10, 100us));
  EXPECT_EQ(network.left.sent_packets.size(), 1U);
}

TEST(ChannelScenarioTest, ProducesMessagesOnlyWhenTheyCanBeSent) {
  Network network(1, {.rate_kbit = 256});
  ASSERT_TRUE(network.wait_for_adjacency());
  network.left.messages_to_produce.assign(100, Bytes(1000));
  network.left.link->request_transmission(network.left.neighbor);
  ASSERT_TRUE(network.wait_for_messages(network.right, Priority::kRouting, 50, 1min));
  EXPECT_GE(network.left.messages_to_produce.size(), 48U);
  EXPECT_TRUE(network.wait_for_messages(network.right, Priority::kRouting, 100, 1min));
}

TEST(ChannelScenarioTest, CountsRefusedAndMalformedMessages) {
  Network network(1);
  ASSERT_TRUE(network.wait_for_adjacency());
  EXPECT_FALSE(network.left.link->send_message(network.left.neighbor + 1, Priority::kControl, Bytes(1)));
  network.left.send_messages(Priority::kControl, 1, kMaxMessageSize + 1);
  network.left.send_messages(Priority::kDirectory, 17, kMaxMessageSize);
  network.left.send_messages(Priority::kControl, link_detail::kMaxQueuedMessageCount + 1, 0);
  EXPECT_EQ(network.left.link->get_counters().refused_message_count, 3U);
  network.run_for(10s);
  EXPECT_EQ(network.right.link->get_counters().malformed_message_count, link_detail::kMaxQueuedMessageCount);
}

TEST(CapacityEstimatorTest, TellsRepeatedPreemptionFromAShaper) {
  const auto estimate_capacity = [](std::initializer_list<Duration> gaps, Duration round_trip) {
    link_detail::TrainMeter meter;
    Instant now{1h};
    meter.record_packet(now, 100, false);
    for (const Duration gap : gaps) {
      meter.record_packet(now += gap, link_detail::kFullPacketSize, true);
    }
    link_detail::TrialSchedule schedule;
    link_detail::CapacityEstimator estimator(schedule);
    estimator.record_train(now, meter.take_report(), round_trip);
    return estimator.get_capacity();
  };
  EXPECT_EQ(estimate_capacity({60ms, 50ms, 70ms, 1ms, 90ms}, 100us), 8 * link_detail::kDefaultCapacity);
  EXPECT_EQ(estimate_capacity({60ms, 50ms, 70ms, 1ms, 90ms}, 50ms), link_detail::kDefaultCapacity);
  EXPECT_EQ(estimate_capacity({10us, 10us, 10us, 37ms, 40ms}, 100us), link_detail::kDefaultCapacity);
}

TEST(CapacityEstimatorTest, TrialDuringAStallIsRepeatedOnceTheRoundTripIsShort) {
  for (const Duration gap : {1ms, 40ms}) {
    link_detail::TrialSchedule schedule;
    link_detail::CapacityEstimator estimator(schedule);
    const Instant now{1h};
    estimator.record_train(now, {5 * link_detail::kFullPacketSize, 5 * gap, gap}, 4s);
    ASSERT_EQ(estimator.get_capacity(), link_detail::kDefaultCapacity);
    estimator.record_train(now, {}, 4s);
    EXPECT_EQ(estimator.start_trial(now, 1s), 0);
    estimator.record_train(now, {}, 50ms);
    EXPECT_EQ(estimator.start_trial(now, 1s) > 0, gap == 1ms);
  }
}

TEST(CapacityEstimatorTest, ResultStandsForOtherNeighborsOfASegmentWithASimilarRoundTrip) {
  link_detail::TrialSchedule schedule;
  const Instant now{1h};
  link_detail::CapacityEstimator measured(schedule);
  measured.record_train(now, {5 * link_detail::kFullPacketSize, 5ms, 1ms}, 40ms, true);
  ASSERT_GT(measured.get_capacity(), link_detail::kDefaultCapacity);
  const auto estimate_capacity = [&](Duration round_trip, bool is_shared) {
    link_detail::CapacityEstimator estimator(schedule);
    estimator.record_train(now, {}, round_trip, is_shared);
    return estimator.get_capacity();
  };
  EXPECT_EQ(estimate_capacity(45ms, true), measured.get_capacity());
  EXPECT_EQ(estimate_capacity(55ms, true), link_detail::kDefaultCapacity);
  EXPECT_EQ(estimate_capacity(45ms, false), link_detail::kDefaultCapacity);
}

TEST_P(ChannelTest, SlowStationDoesNotKeepTheCapacityOfAFastSegment) {
  Network network(GetParam(), {.delay = 30ms, .rate_kbit = 20'000}, 3);
  network.hosts.back().stalled_until = network.now + 10s;
  network.run_for(20s);
  Host& sender = network.left;
  const auto get_pacing_rate = [&](int index) {
    return sender.link->get_neighbors().at(index).pacing_rate_kbit;
  };
  const auto fast_rate_kbit = get_pacing_rate(0);
  ASSERT_GT(fast_rate_kbit, 300U);
  ASSERT_EQ(get_pacing_rate(1), fast_rate_kbit);
  // The messages go only to the last host, and are spaced so that they form no train.
  sender.conditions.rate_kbit = 300;
  sender.sent_packets.clear();
  for (int index = 0; index < 100; ++index) {
    sender.send_messages(Priority::kRouting, 1, 1000);
    network.run_for(50ms);
  }
  EXPECT_LT(sender.get_peak_byte_count(), 300'000U / 8);
  EXPECT_EQ(get_pacing_rate(0), fast_rate_kbit);
}

TEST(CapacityEstimatorTest, DelayOfLargePacketsLimitsTheInheritedCapacity) {
  link_detail::TrialSchedule schedule{.capacity = 600'000, .round_trip = 60ms};
  link_detail::CapacityEstimator estimator(schedule);
  const auto record_packet = [&](std::int64_t size, Duration round_trip, Duration min_round_trip) {
    estimator.record_packet(size, round_trip, min_round_trip);
    estimator.record_train(Instant{1h}, {}, min_round_trip, true);
    return estimator.get_capacity();
  };
  // The first packet sets the minimum round trip, which must not count as an infinite rate later.
  record_packet(400, 74ms, 74ms);
  EXPECT_EQ(record_packet(100, 64ms, 64ms), 600'000);
  EXPECT_EQ(record_packet(1000, 90ms, 64ms), 600'000);
  EXPECT_EQ(record_packet(1000, 90ms, 64ms), link_detail::kDefaultCapacity);
  EXPECT_EQ(record_packet(1000, 74ms, 64ms), 100'000);
  EXPECT_EQ(record_packet(1000, 65ms, 64ms), 600'000);
  EXPECT_EQ(record_packet(1000, 150ms, 64ms), 600'000);
}

TEST(CapacityEstimatorTest, DelayThatSmallPacketsShareDoesNotLimitTheInheritedCapacity) {
  const auto estimate_capacity = [](int small_packet_count, Duration small_round_trip) {
    link_detail::TrialSchedule schedule{.capacity = 600'000, .round_trip = 60ms};
    link_detail::CapacityEstimator estimator(schedule);
    for (int round = 0; round < 3; ++round) {
      for (int index = 0; index < small_packet_count; ++index)
        estimator.record_packet(120, small_round_trip, 60ms);
      estimator.record_packet(500, 90ms, 60ms);
    }
    estimator.record_train(Instant{1h}, {}, 60ms, true);
    return estimator.get_capacity();
  };
  EXPECT_EQ(estimate_capacity(2, 78ms), 600'000);
  EXPECT_EQ(estimate_capacity(2, 61ms), link_detail::kDefaultCapacity);
  // On a slow link, a single small packet waits for the large one before it.
  EXPECT_EQ(estimate_capacity(1, 78ms), link_detail::kDefaultCapacity);
}

TEST(CapacityEstimatorTest, LimitOfOneNeighborDoesNotLowerTheCapacityOfTheSegment) {
  link_detail::TrialSchedule schedule{.capacity = 600'000, .round_trip = 60ms};
  link_detail::CapacityEstimator estimator(schedule);
  for (int index = 0; index < 3; ++index) estimator.record_packet(500, 90ms, 60ms);
  estimator.record_train(Instant{1h}, {.size = 4600, .duration = 4ms, .longest_gap = 1ms}, 60ms, true);
  ASSERT_GT(estimator.get_capacity(), link_detail::kDefaultCapacity);
  ASSERT_LT(estimator.get_capacity(), 600'000);
  EXPECT_EQ(schedule.capacity, 600'000);
}

TEST(StreamReceiverTest, RejectsSegmentsBeyondItsLimits) {
  const auto fail_test = [](Priority, ByteSpan) { FAIL() << "no message is complete"; };
  const Bytes data(kMaxMessageSize / 2 + 1);
  link_detail::StreamReceiver receiver;
  EXPECT_FALSE(receiver.receive_segment({.sequence = link_detail::kSegmentWindowSize}, fail_test));
  EXPECT_TRUE(receiver.receive_segment({.sequence = 0, .data = data}, fail_test));
  EXPECT_FALSE(receiver.receive_segment({.sequence = 1, .ends_message = true, .data = data}, fail_test));
}

TEST(ChannelScenarioTest, LookupPassesABacklogOfRoutesOnASharedSegment) {
  Network network(1, {.delay = 25ms, .rate_kbit = 1000}, 12);
  network.run_for(20s);
  Host& receiver = network.right;
  network.left.neighbor =
      network.left.link->find_neighbor_status({kInterface, receiver.interface.link_local_address})
          .value_or(NeighborStatus{})
          .id;
  network.left.send_messages(Priority::kRouting, 400, 1000);
  network.run_for(5s);
  network.left.link->send_message(network.left.neighbor, Priority::kDirectory, Bytes(200, 1), 0, true);
  EXPECT_TRUE(network.wait_for_messages(receiver, Priority::kDirectory, 1, 150ms));
  EXPECT_LT(receiver.messages[Priority::kRouting].size(), 400U);
}

TEST(ChannelScenarioTest, RefusedProducedMessageEndsTheAdjacencyBeforeAnyLaterMessage) {
  Network network(1);
  ASSERT_TRUE(network.wait_for_adjacency());
  network.run_for(1s);
  network.left.messages_to_produce = {Bytes(kMaxMessageSize + 1), Bytes(1)};
  network.left.link->request_transmission(network.left.neighbor);
  network.run_for(1ms);
  EXPECT_EQ(network.left.down_count, 1);
  network.run_for(10s);
  EXPECT_EQ(network.right.down_count, 1);
  EXPECT_TRUE(network.right.messages[Priority::kRouting].empty());
  EXPECT_TRUE(network.wait_for_adjacency());
}

}  // namespace
}  // namespace vento::link_test

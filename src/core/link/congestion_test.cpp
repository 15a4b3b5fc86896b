// The channel on a slow link that user traffic saturates. All times are simulated.
#include <gtest/gtest.h>

#include "link/message_stream.hpp"
#include "link/test_network.hpp"

namespace vento::link_test {
namespace {

using link_detail::kFragmentSize;
using link_detail::Segment;

constexpr Conditions kSlowBridge{
    .delay = 25ms, .loss_percent = 10, .rate_kbit = 64, .max_queue_delay = 2s, .has_byte_limit = true};
constexpr std::size_t kUserFrameSize = 162;

/// Offers `rate_pps` user frames per second in each direction, and returns the share that the queues drop.
double run_user_traffic(Network& network, int rate_pps, int second_count) {
  const int frame_count = rate_pps * second_count;
  int dropped_count = 0;
  for (int frame = 0; frame < frame_count; ++frame) {
    for (Host& host : network.hosts) {
      dropped_count += host.enqueue_frame(network.now, kUserFrameSize) ? 0 : 1;
    }
    network.run_busy_for(Duration(1s) / rate_pps);
  }
  return dropped_count / (2.0 * frame_count);
}

std::size_t count_sent_bytes(const Host& host) {
  std::size_t byte_count = 0;
  for (const auto& [time, packet] : host.sent_packets) {
    byte_count += packet.payload.size() + kPacketOverhead;
  }
  return byte_count;
}

class CongestionTest : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Seeds, CongestionTest, testing::Range(0, 20));

TEST_P(CongestionTest, ProbesLeaveRoomForTrafficThatFillsTheLink) {
  Network network(GetParam(), kSlowBridge);
  ASSERT_TRUE(network.wait_for_adjacency());
  EXPECT_LT(run_user_traffic(network, 49, 300), 0.01);
  EXPECT_EQ(network.get_down_count(), 0);
}

TEST_P(CongestionTest, DirectoryBacklogYieldsToUserTrafficAndToUrgentMessages) {
  Network network(GetParam(), kSlowBridge);
  ASSERT_TRUE(network.wait_for_adjacency());
  run_user_traffic(network, 49, 5);
  network.left.send_messages(Priority::kDirectory, 1000, 150);
  EXPECT_LT(run_user_traffic(network, 49, 600), 0.005);
  const Bytes urgent_message = draw_message(network.random, 70);
  network.left.link->send_message(network.left.neighbor, Priority::kDirectory, urgent_message, 0, true);
  run_user_traffic(network, 49, 60);
  EXPECT_EQ(std::ranges::count(network.right.messages[Priority::kDirectory], urgent_message), 1);
  EXPECT_TRUE(network.wait_for_messages(network.right, Priority::kDirectory, 1001, 180s));
  EXPECT_EQ(network.get_down_count(), 0);
}

TEST_P(CongestionTest, SteadyControlFitsBesideTrafficThatFillsTheLink) {
  Network network(GetParam(), kSlowBridge);
  ASSERT_TRUE(network.wait_for_adjacency());
  for (Host& host : network.hosts) {
    host.send_messages(Priority::kRouting, 10, 400);
  }
  run_user_traffic(network, 49, 10);
  network.left.send_messages(Priority::kDirectory, 1000, 150);
  network.left.sent_packets.clear();
  EXPECT_EQ(run_user_traffic(network, 49, 600), 0);
  EXPECT_LT(count_sent_bytes(network.left) / 600, 75U);
}

TEST_P(CongestionTest, SimilarMessagesCostLittleMoreThanTheirHeaders) {
  Network network(GetParam(), kSlowBridge);
  ASSERT_TRUE(network.wait_for_adjacency());
  run_user_traffic(network, 49, 20);
  network.left.sent_packets.clear();
  std::vector expected(50, draw_message(network.random, 400));
  for (Bytes& message : expected) {
    ++message[network.random.draw_below(message.size())];
    network.left.link->send_message(network.left.neighbor, Priority::kControl, message);
    EXPECT_EQ(run_user_traffic(network, 49, 1), 0);
  }
  run_user_traffic(network, 49, 10);
  EXPECT_TRUE(network.right.messages[Priority::kControl] == expected);
  EXPECT_LT(count_sent_bytes(network.left), 50U * 180);
}

TEST_P(CongestionTest, RouteChangesSharePacketsOnASaturatedLink) {
  Network network(GetParam(), kSlowBridge);
  ASSERT_TRUE(network.wait_for_adjacency());
  run_user_traffic(network, 50, 40);
  network.left.sent_packets.clear();
  for (int index = 0; index < 50; ++index) {
    network.left.messages_to_produce.emplace_back(1);
    network.left.link->request_batched_transmission(network.left.neighbor);
    for (Host& host : network.hosts) host.enqueue_frame(network.now, 1590);
    network.run_busy_for(200ms);
  }
  EXPECT_LT(network.left.sent_packets.size(), 20U);
  EXPECT_TRUE(network.wait_for_messages(network.right, Priority::kRouting, 50, 10s));
}

TEST_P(CongestionTest, SilentCutAndHandshakeDoNotOverflowTheQueue) {
  Network network(GetParam(), kSlowBridge);
  ASSERT_TRUE(network.wait_for_adjacency());
  run_user_traffic(network, 50, 60);
  network.set_loss(100);
  for (int second = 0; second < 40 && network.get_down_count() == 0; ++second) {
    EXPECT_EQ(run_user_traffic(network, 49, 1), 0);
  }
  ASSERT_GT(network.get_down_count(), 0);
  network.set_loss(10);
  EXPECT_EQ(run_user_traffic(network, 49, 20), 0);
  EXPECT_TRUE(network.wait_for_adjacency(0s));
  EXPECT_EQ(network.get_down_count(), 2);
}

TEST(CongestionScenarioTest, BacklogOnASlowSegmentIsCompressed) {
  Network network(1, {.rate_kbit = 256}, 12);
  network.run_for(30s);
  std::vector expected(40, draw_message(network.random, 500));
  for (Bytes& message : expected) {
    ++message[network.random.draw_below(message.size())];
    network.left.link->send_message(network.left.link->get_neighbors().at(0).id, Priority::kRouting, message);
  }
  network.left.sent_packets.clear();
  EXPECT_TRUE(network.run_until(1min, [&] {
    return std::ranges::any_of(network.hosts,
                               [&](Host& host) { return host.messages[Priority::kRouting] == expected; });
  }));
  EXPECT_LT(count_sent_bytes(network.left), 40U * 500 / 2);
}

TEST(CongestionScenarioTest, RejectsCompactPacketsOfAnEarlierSession) {
  Network network(1, {.delay = 100ms});
  network.run_for(5s);
  network.left.sent_packets.clear();
  network.set_loss(100);
  network.left.send_messages(Priority::kControl, 1, 10);
  ASSERT_TRUE(network.wait_for_failure(30s));
  auto packets = network.left.sent_packets;
  std::erase_if(packets, [](const auto& sent) {
    return link_detail::decode_packet(sent.second.payload).value_or(link_detail::PacketFields{}).type !=
           link_detail::PacketType::kCompact;
  });
  ASSERT_FALSE(packets.empty());
  network.set_loss(0);
  network.run_for(20s);
  const std::uint64_t initial_count = network.right.link->get_counters().replayed_packet_count;
  for (const auto& [time, packet] : packets) {
    network.right.link->receive_packet(network.now, kInterface, network.left.interface.link_local_address,
                                       packet.payload);
  }
  EXPECT_EQ(network.right.link->get_counters().replayed_packet_count - initial_count, packets.size());
  EXPECT_TRUE(network.right.messages[Priority::kControl].empty());
}

TEST(CongestionScenarioTest, StopsChallengingTheOldAddressOfARebootedNeighbor) {
  Network network(1, {.delay = 100ms});
  network.run_for(5s);
  const Ipv6Address old_address = network.right.interface.link_local_address;
  ++network.right.interface.link_local_address.back();
  network.restart_host(network.right);
  network.run_for(20s);
  network.left.sent_packets.clear();
  network.run_for(20s);
  EXPECT_EQ(network.left.link->get_neighbors().size(), 1U);
  for (const auto& [time, packet] : network.left.sent_packets) EXPECT_NE(packet.destination, old_address);
}

TEST(CongestionScenarioTest, BackgroundMessagesWaitOnANewSlowLink) {
  Network network(1, {.delay = 25ms, .rate_kbit = 64});
  ASSERT_TRUE(network.wait_for_adjacency());
  network.left.send_messages(Priority::kDirectory, 20, 150);
  network.left.link->send_message(network.left.neighbor, Priority::kDirectory, Bytes(70), 0, true);
  network.run_for(3s);
  EXPECT_EQ(network.right.messages[Priority::kDirectory].size(), 1U);
  EXPECT_TRUE(network.wait_for_messages(network.right, Priority::kDirectory, 21, 3s));
}

TEST_P(CongestionTest, DeliversLargeMessagesThroughAnOverloadedQueue) {
  Network network(GetParam(), kSlowBridge);
  ASSERT_TRUE(network.wait_for_adjacency());
  run_user_traffic(network, 74, GetParam());
  const std::vector expected{draw_message(network.random, 1500), draw_message(network.random, 100)};
  for (const Bytes& message : expected) {
    network.left.link->send_message(network.left.neighbor, Priority::kRouting, message);
  }
  run_user_traffic(network, 74, 120);
  EXPECT_TRUE(network.right.messages[Priority::kRouting] == expected);
  EXPECT_EQ(network.get_down_count(), 0);

  // Small packets would need over 10 s for this transfer.
  network.run_for(60s);
  network.left.send_messages(Priority::kControl, 1, 10'000);
  EXPECT_TRUE(network.wait_for_messages(network.right, Priority::kControl, 1, 10s));
}

TEST_P(CongestionTest, DeliversLargeMessagesThroughAShortOverloadedQueue) {
  Network network(GetParam(),
                  {.delay = 3ms, .rate_kbit = 1600, .max_queue_delay = 80ms, .has_byte_limit = true});
  ASSERT_TRUE(network.wait_for_adjacency());
  const auto overload_link = [&](Duration duration) {
    for (const Instant end = network.now + duration; network.now < end; network.run_busy_for(625us))
      network.left.enqueue_frame(network.now, kUserFrameSize);
  };
  network.run_busy_for(5s);
  overload_link(1s);
  network.left.send_messages(Priority::kControl, 10, 1000);
  overload_link(20s);
  EXPECT_EQ(network.right.messages[Priority::kControl].size(), 10U);
  EXPECT_EQ(network.get_down_count(), 0);
}

TEST_P(CongestionTest, SmallPacketsCoverTheRoundTripOfAFullQueue) {
  Network network(GetParam(), kSlowBridge);
  ASSERT_TRUE(network.wait_for_adjacency());
  run_user_traffic(network, 52, 45);
  network.left.send_messages(Priority::kControl, 400, 200);
  run_user_traffic(network, 49, 40);
  const auto& messages = network.right.messages[Priority::kControl];
  const std::size_t initial_count = messages.size();
  run_user_traffic(network, 49, 60);
  // With 48 packets per round trip, about 60 messages would arrive.
  EXPECT_GT(messages.size() - initial_count, 90U);
  // An estimate from the pacer's rate would be a fifth of the time that the remaining messages need.
  const Duration queue_delay = network.left.link->get_queue_delay(network.left.neighbor, Priority::kControl);
  const std::size_t queued_count = network.left.link->get_neighbors().at(0).queued_byte_count / 200;
  ASSERT_GT(queued_count, 0U);
  EXPECT_GT(queue_delay, Duration(60s) * queued_count / (messages.size() - initial_count) / 2);
}

/// Loads a lossy 2 Mbit/s link for `min_duration`, and then until its pacing rate exceeds the default.
/// Returns false if it does not after 75 s.
bool wait_for_higher_rate(int seed, Duration min_duration) {
  Network network(seed, {.delay = 25ms, .loss_percent = 20, .rate_kbit = 2000});
  EXPECT_TRUE(network.wait_for_adjacency());
  const auto get_rate = [&] { return network.left.link->get_neighbors().at(0).pacing_rate_kbit; };
  const std::uint32_t default_rate = get_rate();
  for (Duration elapsed = 20ms; elapsed <= 75s; elapsed += 20ms) {
    network.left.send_messages(Priority::kRouting, 1, 80);
    network.run_for(20ms);
    if (elapsed >= min_duration && get_rate() > default_rate) return true;
  }
  return false;
}

// Each trial succeeds only by chance, so a small sample could fail this test by sampling error.
TEST(CongestionScenarioTest, MostLossyFastLinksLeaveTheDefaultRate) {
  constexpr int kSeedCount = 4000;
  int success_count = 0;
  for (int seed = 0; seed < kSeedCount; ++seed) success_count += wait_for_higher_rate(seed, 0s) ? 1 : 0;
  EXPECT_GE(success_count, kSeedCount * 90 / 100);
}

TEST(CongestionScenarioTest, RepeatsTrialsThatLossHasBroken) {
  for (int seed = 0; seed < 200; ++seed) {
    Network network(seed, {.loss_percent = 20});
    ASSERT_TRUE(network.wait_for_adjacency());
    const std::uint32_t default_rate = network.left.link->get_neighbors().at(0).pacing_rate_kbit;
    for (int index = 0; index < 500; ++index) {
      network.left.send_messages(Priority::kRouting, 1, 200);
      network.run_for(20ms);
    }
    EXPECT_GT(network.left.link->get_neighbors().at(0).pacing_rate_kbit, default_rate) << "seed " << seed;
  }
}

TEST(CongestionScenarioTest, LossyFastLinksDoNotReturnToTheDefaultRate) {
  for (int seed = 0; seed < 100; ++seed)
    EXPECT_EQ(wait_for_higher_rate(seed, 75s), wait_for_higher_rate(seed, 0s)) << "seed " << seed;
}

TEST_P(CongestionTest, DetectsASilentCutOfAnOverloadedLink) {
  Network network(GetParam(), kSlowBridge);
  ASSERT_TRUE(network.wait_for_adjacency());
  run_user_traffic(network, 74, 60);
  network.set_loss(100);
  EXPECT_TRUE(network.wait_for_failure(40s));
}

TEST(CongestionScenarioTest, OwnPauseIsNotCongestion) {
  Network network(1);
  network.run_busy_for(10s);
  network.left.send_messages(Priority::kControl, 6, 1000);
  network.run_for(10us);
  network.right.send_messages(Priority::kControl, 1, 10);
  network.left.send_messages(Priority::kControl, 1, 10);
  network.run_for(10us);
  network.left.stalled_until = network.now + 300s;
  network.run_for(1s);
  network.set_loss(100);
  EXPECT_TRUE(network.wait_for_failure(299s + 10s));
}

TEST(CongestionScenarioTest, HellosSlowDownAfterASlowHandshake) {
  Network network(1, {.delay = 200ms});
  ASSERT_TRUE(network.wait_for_adjacency());
  network.left.sent_packets.clear();
  network.run_for(1s);
  const auto is_hello = [](const auto& sent) { return sent.second.destination == kLinkMulticastGroup; };
  EXPECT_LE(std::ranges::count_if(network.left.sent_packets, is_hello), 2);
}

TEST(CongestionScenarioTest, CoalescesSmallMessages) {
  Network network(1, {.delay = 500ms});
  network.run_for(30s);
  network.left.sent_packets.clear();
  for (int count = 0; count < 10; ++count) {
    network.left.send_messages(Priority::kControl, 1, 20);
    network.run_for(10ms);
  }
  EXPECT_TRUE(network.wait_for_messages(network.right, Priority::kControl, 10, 700ms));
  EXPECT_LE(network.left.sent_packets.size(), 4U);
}

TEST(CongestionScenarioTest, HoldsBackRetriesUntilTheFirstCopyIsAcknowledged) {
  Network network(1, {.delay = 500ms});
  network.run_for(30s);
  for (std::size_t size = 1; size <= 5; ++size) {
    network.left.link->send_message(network.left.neighbor, Priority::kControl, Bytes(size), 1);
    network.run_for(100ms);
  }
  network.run_for(5s);
  EXPECT_TRUE(network.right.messages[Priority::kControl] == (std::vector{Bytes(1), Bytes(5)}));
  EXPECT_EQ(network.left.link->get_neighbors().at(0).queued_byte_count, 0U);
}

TEST_P(CongestionTest, ReassemblesAnyMixOfFragmentsAndWholeSegments) {
  Random random(GetParam());
  std::vector<Bytes> expected(10);
  std::vector<Segment> segments;
  for (std::size_t sequence = 0; sequence < expected.size(); ++sequence) {
    const ByteSpan data = expected[sequence] = draw_message(random, 1 + random.draw_below(kMaxPacketSize));
    const auto count = static_cast<std::uint8_t>((data.size() + kFragmentSize - 1) / kFragmentSize);
    for (std::uint8_t index = 0; index < count; ++index) {
      const ByteSpan rest = data.subspan(index * kFragmentSize);
      segments.insert(segments.end(), 1 + random.draw_below(2),
                      {Priority::kControl, sequence, true, rest.first(std::min(rest.size(), kFragmentSize)),
                       index, count});
    }
    segments.insert(segments.end(), random.draw_below(2), {Priority::kControl, sequence, true, data});
  }
  link_detail::StreamReceiver receiver;
  std::vector<Bytes> messages;
  for (; !segments.empty(); segments.pop_back()) {
    std::swap(segments.back(), segments[random.draw_below(segments.size())]);
    ASSERT_TRUE(receiver.receive_segment(segments.back(), [&](Priority, ByteSpan message) {
      messages.emplace_back(message.begin(), message.end());
    }));
  }
  EXPECT_TRUE(messages == expected);
}

TEST(CongestionScenarioTest, RejectsFragmentsWithDifferentCounts) {
  const auto fail_test = [](Priority, ByteSpan) { FAIL() << "no message is complete"; };
  const Bytes data(kFragmentSize);
  link_detail::StreamReceiver receiver;
  EXPECT_TRUE(receiver.receive_segment({.data = data, .fragment_index = 0, .fragment_count = 3}, fail_test));
  EXPECT_FALSE(receiver.receive_segment({.data = data, .fragment_index = 1, .fragment_count = 2}, fail_test));
}

}  // namespace
}  // namespace vento::link_test

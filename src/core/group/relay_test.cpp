#include "group/relay.hpp"

#include <gtest/gtest.h>

#include "group/test_layers.hpp"

namespace vento {
namespace {

constexpr GroupId kGroup = 7;

struct TestMessage {
  static constexpr MessageType kType = MessageType::kSlotRequest;
  std::uint64_t subject = 0;
  Bytes content;

  [[nodiscard]] std::uint64_t get_subject() const { return subject; }
  VENTO_FIELDS(subject, content)
};

struct RetriedMessage {
  static constexpr MessageType kType = MessageType::kMoveOrder;
  std::uint64_t attempt_id = 0;

  [[nodiscard]] RequestAttempt get_attempt() const { return {1, attempt_id}; }
  VENTO_FIELDS(attempt_id)
};

class RelayTest : public testing::Test, public TestLayers {
 public:
  RelayTest() {
    relay.add_neighbor(neighbor);
    relay.set_handler<TestMessage>(
        [this](const TestMessage&, const Path& path) { return_paths.push_back(path); });
  }

  void receive_envelope(const Path& return_path, const RelayOptions& options = {}) {
    const Envelope envelope{TestMessage::kType, encode_message(TestMessage{1}), {}, return_path, options};
    ASSERT_TRUE(relay.handle_message(neighbor, encode_message(envelope)));
    relay.poll();
  }

  void fill_link() {
    network.left.conditions.delay = 500ms;
    network.run_busy_for(20s);
  }

  /// Runs the link until its queue is empty, and returns what the neighbor received.
  std::vector<Envelope> transmit_envelopes() {
    relay.poll();
    network.run_for(60s);
    std::vector<Envelope> envelopes;
    for (const Bytes& bytes : network.right.messages[Priority::kControl])
      envelopes.push_back(decode_message<Envelope>(bytes).value());
    return envelopes;
  }

  const Incarnation peer = links.get_neighbor(neighbor).incarnation;
  /// One for each delivered message.
  std::vector<Path> return_paths;
};

TEST_F(RelayTest, ReturnPathStartsAtTheNeighborAndHasNoCycle) {
  receive_envelope({41, peer, 42});
  EXPECT_EQ(return_paths.at(0), (Path{peer, 42}));
}

TEST_F(RelayTest, ForwardsTheRestOfThePathAndDropsAnUnknownNextHop) {
  relay.send_message({peer, 42}, TestMessage{1});
  relay.send_message({42, peer}, TestMessage{2});
  const auto envelopes = transmit_envelopes();
  ASSERT_EQ(envelopes.size(), 1U);
  EXPECT_EQ(envelopes[0].forward_path, Path{42});
  EXPECT_TRUE(return_paths.empty());
}

TEST_F(RelayTest, RetryReplacesTheQueuedMessageOfTheSameSubject) {
  const TestMessage retry{1, {2}};
  for (const TestMessage& message : {TestMessage{1}, TestMessage{2}, retry})
    relay.send_message({peer}, message);
  const auto envelopes = transmit_envelopes();
  ASSERT_EQ(envelopes.size(), 2U);
  EXPECT_EQ(envelopes[0].payload, encode_message(retry));
}

TEST_F(RelayTest, DropsADeferrableMessageOnlyAtACongestedLink) {
  relay.send_message({peer}, TestMessage{1}, {.is_deferrable = true});
  std::uint64_t queued_count = 1;
  while (links.get_queue_delay(neighbor, Priority::kControl) < 500ms && queued_count < 500)
    relay.send_message({peer}, TestMessage{++queued_count, Bytes(500)});
  relay.send_message({peer}, TestMessage{1000}, {.is_deferrable = true});
  EXPECT_EQ(transmit_envelopes().size(), queued_count);
}

TEST_F(RelayTest, FullQueueDropsARequestButSendsAnUrgentOneFirst) {
  for (std::uint64_t subject = 1; subject <= 500; ++subject)
    relay.send_message({peer}, TestMessage{subject, Bytes(500)});
  relay.send_message({peer}, TestMessage{1000}, {.is_urgent = true});
  const auto envelopes = transmit_envelopes();
  EXPECT_LT(envelopes.size(), 500U);
  EXPECT_EQ(envelopes.at(0).payload, encode_message(TestMessage{1000}));
}

TEST_F(RelayTest, StaysAttachedLongerForAGrantThatIsQueued) {
  const Membership& group = *groups.found_group(kGroup, 1);
  for (std::uint64_t subject = 1; subject <= 500; ++subject)
    relay.send_message({peer}, TestMessage{subject, Bytes(500)}, {.attach_group = kGroup, .attach_level = 1});
  context.now += 4 * kRequestTimeout;
  relay.poll();
  EXPECT_GT(group.pinned_until, context.now);
}

TEST_F(RelayTest, AttachesToTheGroupOfAGrant) {
  receive_envelope({}, {.attach_group = kGroup, .attach_level = 2});
  ASSERT_NE(groups.find_group(kGroup), nullptr);
  EXPECT_EQ(groups.find_group(kGroup)->pinned_until, context.now + kGrantPinTime);
}

TEST_F(RelayTest, KeepsAMessageForAMissingCoordinatorUntilTheTimeout) {
  groups.found_group(kGroup, 1);
  receive_envelope({41}, {.coordinator_of = kGroup});
  context.now += kRelayQueueTimeout;
  receive_envelope({42}, {.coordinator_of = kGroup});
  EXPECT_TRUE(return_paths.empty());
  add_working_group(kGroup, 1, {.network_id = 5, .grant = 1});
  relay.poll();
  EXPECT_EQ(return_paths, (std::vector<Path>{{peer, 42}}));
}

TEST_F(RelayTest, RedirectsToARemoteCoordinator) {
  RouteScope& routes = groups.found_group(kGroup, 1)->routes;
  routes.set_peer(neighbor, 1);
  routes.apply_update(neighbor,
                      {.routes = {{{DestinationKind::kVoter, 42}, 0, VoterState{1}.to_value(), {42}}}});
  relay.send_message({}, TestMessage{1}, {.coordinator_of = kGroup});
  EXPECT_EQ(transmit_envelopes().at(0).forward_path, Path{42});
  EXPECT_TRUE(return_paths.empty());
}

TEST_F(RelayTest, SaturatedLinkAdmitsOneDeferrableMessagePerMinute) {
  fill_link();
  std::uint64_t subject = 0;
  for (const Duration elapsed : {0s, 59s, 1s, 1s}) {
    context.now += elapsed;
    relay.send_message({peer}, TestMessage{++subject}, {.is_deferrable = true});
  }
  const auto envelopes = transmit_envelopes();
  ASSERT_EQ(envelopes.size(), 1U);
  EXPECT_EQ(envelopes[0].payload, encode_message(TestMessage{3}));
  relay.send_message({peer}, TestMessage{5}, {.is_deferrable = true});
  EXPECT_EQ(transmit_envelopes().size(), 2U);
}

TEST_F(RelayTest, DropsAnEarlyRetryOnlyAtASlowLink) {
  relay.set_handler<RetriedMessage>([](const RetriedMessage&, const Path&) {});
  relay.send_message({peer}, RetriedMessage{1});
  relay.send_message({peer}, RetriedMessage{2});
  fill_link();
  relay.send_message({peer}, RetriedMessage{3});
  relay.send_message({peer}, RetriedMessage{4});
  EXPECT_EQ(transmit_envelopes().size(), 3U);
}

TEST_F(RelayTest, SaturatedLinkDropsARepeatedMessageForTwoRoundTrips) {
  fill_link();
  for (const auto& [elapsed, expected_count] : {std::pair(0s, 1U), std::pair(2s, 1U), std::pair(2s, 2U)}) {
    context.now += elapsed;
    relay.send_message({peer}, TestMessage{1});
    network.run_busy_for(5s);
    EXPECT_EQ(network.right.messages[Priority::kControl].size(), expected_count);
  }
}

TEST_F(RelayTest, SaturatedLinkReportsItsRoundTripToTheSenderOfASlotRequest) {
  const auto measure_round_trip = [&] {
    relay.send_message({peer}, TestMessage{1});
    relay.poll();
    return relay.get_saturated_round_trip();
  };
  EXPECT_EQ(measure_round_trip(), 0s);
  fill_slow_link();
  EXPECT_GT(measure_round_trip(), 500ms);
  context.now += kMoveTimeout;
  EXPECT_EQ(relay.get_saturated_round_trip(), 0s);
}

TEST_F(RelayTest, RejectsAMalformedEnvelope) { EXPECT_FALSE(relay.handle_message(neighbor, Bytes{0xff})); }

}  // namespace
}  // namespace vento

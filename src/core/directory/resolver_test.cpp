#include "directory/resolver.hpp"

#include <gtest/gtest.h>

#include <deque>
#include <functional>

#include "directory/correspondent_recovery.hpp"
#include "directory/test_node.hpp"
#include "directory/user_packet.hpp"

namespace vento {
namespace {

using State = Resolution::State;

struct ResolverTest : testing::Test {
  TestNode client{1, 1};
  TestNode server{2, 2};
};

TEST_F(ResolverTest, BufferedPacketsFollowTheRouteInOrder) {
  const LocatorRecord answer = client.request_answer(server);
  client.resolver.handle_user_packet(make_packet(server.id, 200));
  client.resolver.handle_answer(answer);
  const DirectoryOutput output = client.poll();
  EXPECT_EQ(output.routes.at(get_stable_prefix(server.id)), make_locator(2));
  EXPECT_EQ(output.packets, (std::vector{make_packet(server.id), make_packet(server.id, 200)}));
}

TEST_F(ResolverTest, RepeatedUpdateAndItsAcknowledgmentHaveRelayedCopies) {
  server.resolver.handle_answer(server.request_answer(client));
  client.resolver.handle_answer(client.request_answer(server));
  const LocatorRecord update = server.move_to(4);
  server.poll();
  EXPECT_TRUE(server.endpoint.relayed_copies.empty());
  server.count_datagrams(1s);
  EXPECT_EQ(server.endpoint.relayed_copies.at(0).message.update, update);
  client.resolver.handle_update(update);
  EXPECT_TRUE(client.endpoint.relayed_copies.empty());
  client.resolver.handle_update(update, Transport::kBoth);
  EXPECT_TRUE(client.endpoint.relayed_copies.at(0).message.acknowledgment);
}

TEST_F(ResolverTest, FlowThatOverflowsTheBufferResumesWithoutAGap) {
  const LocatorRecord answer = client.request_answer(server);
  for (std::size_t size = 101; size <= 240; ++size) {
    client.poll(20ms);
    client.resolver.handle_user_packet(make_packet(server.id, size));
  }
  client.resolver.handle_answer(answer);
  const std::vector<Bytes> packets = client.poll().packets;
  ASSERT_EQ(packets.size(), kMaxBufferedPacketsPerLookup);
  EXPECT_EQ(packets.back().size(), 240U);
}

TEST_F(ResolverTest, AnswerThatIsReadAfterAStallReleasesNoOldPacket) {
  const LocatorRecord answer = client.request_answer(server);
  client.context.now += kLookupTimeout + 1ms;
  client.resolver.handle_answer(answer);
  const DirectoryOutput output = client.poll();
  EXPECT_EQ(output.routes.at(get_stable_prefix(server.id)), make_locator(2));
  EXPECT_TRUE(output.packets.empty());
}

TEST_F(ResolverTest, AnswerWithAnyChangedByteIsRefused) {
  const Bytes encoded = encode_message(client.request_answer(server));
  for (std::size_t index = 0; index < encoded.size(); ++index) {
    Bytes changed = encoded;
    changed[index] ^= 1;
    if (const auto answer = decode_message<LocatorRecord>(changed)) client.resolver.handle_answer(*answer);
  }
  EXPECT_EQ(client.resolver.resolve_id(server.id).state, State::kPending);
  EXPECT_GE(client.endpoint.counters.refused_message_count, 64U);
}

TEST_F(ResolverTest, AnswerSignedByAnotherKeyIsRefused) {
  const LocatorRecord genuine = client.request_answer(server);
  LocatorRecord answer = TestNode(3, 3).endpoint.signer.sign_answer(client.context.now, genuine.nonce);
  client.resolver.handle_answer(answer);
  answer.public_key = genuine.public_key;
  client.resolver.handle_answer(answer);
  EXPECT_EQ(client.resolver.resolve_id(server.id).state, State::kPending);
}

TEST_F(ResolverTest, ReplayedRecordsChangeNothing) {
  TestNode previous_server(2, 7);
  const LocatorRecord old_answer = TestNode(3, 3).request_answer(previous_server);
  const LocatorRecord answer = client.request_answer(server);
  client.resolver.handle_answer(old_answer);
  EXPECT_EQ(client.resolver.resolve_id(server.id).state, State::kPending);

  client.resolver.handle_answer(answer);
  const LocatorRecord old_update = server.move_to(4);
  client.resolver.handle_update(server.move_to(5));
  client.resolver.handle_update(old_update);
  for (int count = 0; count < 5; ++count) client.resolver.handle_update(previous_server.move_to(8));
  EXPECT_EQ(client.poll().routes.at(get_stable_prefix(server.id)), make_locator(5));
}

TEST_F(ResolverTest, UnknownDestinationGetsAnErrorThatFitsTheMinimumMtu) {
  client.resolver.handle_user_packet(make_packet(9, 1444));
  EXPECT_TRUE(client.poll().packets.empty());
  const std::vector<Bytes> errors = client.poll(kLookupTimeout).packets;
  ASSERT_EQ(errors.size(), 1U);
  EXPECT_EQ(errors[0].size(), 1280U);
  EXPECT_TRUE(make_unreachable_error({}, errors[0]).empty());
  EXPECT_EQ(client.resolver.resolve_id(9).state, State::kUnknown);
}

TEST_F(ResolverTest, ScanIsBoundedAndDisplacesNoCorrespondent) {
  client.resolver.handle_answer(client.request_answer(server));
  const std::size_t scan_size = kMaxCorrespondents + 100;
  for (StableId id = 1; id <= scan_size; ++id) client.resolver.handle_user_packet(make_packet(id, 1024));
  client.poll();
  EXPECT_LE(client.endpoint.searches.size(), 256U);
  EXPECT_GE(client.endpoint.counters.dropped_packet_count, scan_size - kMaxBufferedBytes / 1024);
  client.poll(kLookupTimeout);
  EXPECT_EQ(client.endpoint.counters.failed_lookup_count, kMaxUnresolvedAddresses);
  EXPECT_EQ(client.resolver.resolve_id(server.id).state, State::kResolved);
}

TEST_F(ResolverTest, ScanOfOneHostTakesNothingFromAnother) {
  const auto send_packet = [&](std::uint8_t host, StableId destination) {
    Bytes packet = make_packet(destination, 1280);
    packet[8] = host;
    client.resolver.handle_user_packet(packet);
  };
  StableId scanned_id = 1000;
  // Returns the packets for the kernel that are, or quote, one of the second host.
  const auto scan_for = [&](Duration duration) {
    std::ptrdiff_t packet_count = 0;
    for (; duration > 0s; duration -= 2ms) {
      send_packet(0xfc, ++scanned_id);
      packet_count += std::ranges::count_if(client.poll(2ms).packets, [](const Bytes& packet) {
        return packet[8] == 0xfd || packet[56] == 0xfd;
      });
    }
    return packet_count;
  };
  scan_for(10s);
  send_packet(0xfd, server.id);
  send_packet(0xfd, 7);
  scan_for(100ms);
  const auto search = std::ranges::find(client.endpoint.searches, server.id, &Query::target);
  ASSERT_NE(search, client.endpoint.searches.end());
  const LocatorRecord answer = server.endpoint.signer.sign_answer(server.context.now, search->nonce);
  scan_for(2s);
  client.resolver.handle_answer(answer);
  EXPECT_EQ(scan_for(10ms), 1);
  // The error for the absent address.
  EXPECT_EQ(scan_for(1s), 1);

  const std::vector<std::string> overloads = client.endpoint.overloads.describe_overloads(client.context.now);
  EXPECT_EQ(overloads.size(), 3U);
  for (const std::string& overload : overloads)
    EXPECT_NE(overload.find("mostly for fc60:"), std::string::npos);
  EXPECT_TRUE(client.endpoint.overloads.describe_overloads(client.context.now + 1min).empty());
}

struct ConfirmationTest : ResolverTest {
  void SetUp() override {
    ASSERT_TRUE(client.endpoint.keys.add_key(server.id, server.endpoint.signer.get_record().public_key));
    ASSERT_TRUE(server.endpoint.keys.add_key(client.id, client.endpoint.signer.get_record().public_key));
    client.resolver.handle_answer(client.request_answer(server));
  }

  Query make_confirmation(std::uint64_t nonce, std::uint8_t interval_factor = 0) {
    server.context.now = client.context.now;
    Query query = server.endpoint.make_query(client.id, nonce, 0);
    query.is_confirmation = query.has_pairwise_key = true;
    query.interval_factor = interval_factor;
    query.tag = server.endpoint.keys.tag_query(client.id, query.timestamp, interval_factor);
    return query;
  }
};

TEST_F(ConfirmationTest, ThoseOfTheOtherEndReplaceTheOwn) {
  for (std::uint64_t nonce = 1; nonce <= 3; ++nonce) {
    client.resolver.handle_query(make_confirmation(nonce));
    // Only the answer.
    EXPECT_EQ(client.count_datagrams(kConfirmInterval), 1U);
  }
  EXPECT_GT(client.count_datagrams(kConfirmInterval - 1s), 0U);
}

TEST_F(ConfirmationTest, ForgedAndReplayedOnesKeepNoRoute) {
  const Query recorded = make_confirmation(1);
  for (std::uint64_t nonce = 1; nonce <= 20; ++nonce) {
    Query query = recorded;
    query.nonce = nonce;
    if (nonce % 2 == 0) query.timestamp = make_confirmation(nonce).timestamp;
    client.resolver.handle_query(query);
    client.resolver.route_id(server.id, std::nullopt);
    client.count_datagrams(10s);
  }
  EXPECT_NE(client.resolver.resolve_id(server.id).state, State::kResolved);
}

TEST_F(ConfirmationTest, IntervalFactorCountsOnlyUnderTheTag) {
  Query query = make_confirmation(1);
  query.interval_factor = kMaxIntervalFactor;
  client.resolver.handle_query(query);
  TaggedRecord answer = decode_message<DirectMessage>(client.poll().datagrams.at(0).payload)
                            .value_or(DirectMessage{})
                            .tagged_answer.value_or(TaggedRecord{});
  EXPECT_EQ(answer.interval_factor, 0);
  EXPECT_TRUE(server.endpoint.keys.open_record(client.id, answer));
  answer.interval_factor = kMaxIntervalFactor;
  EXPECT_FALSE(server.endpoint.keys.open_record(client.id, answer));
}

TEST_F(ConfirmationTest, BusyRequesterIsKeptForItsIntervals) {
  client.resolver.handle_query(make_confirmation(1, kMaxIntervalFactor));
  const auto answer = decode_message<DirectMessage>(client.poll().datagrams.at(0).payload);
  EXPECT_EQ(answer.value_or(DirectMessage{}).tagged_answer.value_or(TaggedRecord{}).interval_factor,
            kMaxIntervalFactor);
  EXPECT_EQ(client.count_datagrams(kMaxIntervalFactor * kCorrespondentLifetime - 1s), 0U);
  EXPECT_TRUE(client.resolver.find_locator(server.id));
}

TEST_F(ConfirmationTest, ModeratelyBusyRequesterIsKeptNoLongerThanAnIdleOne) {
  client.resolver.handle_query(make_confirmation(1, 2));
  client.count_datagrams(kCorrespondentLifetime - 1s);
  EXPECT_TRUE(client.resolver.find_locator(server.id));
  // The last confirmation has to time out.
  client.count_datagrams(kConfirmInterval);
  EXPECT_FALSE(client.resolver.find_locator(server.id));
}

TEST_F(ResolverTest, RebootNoticeCausesOneQueryAndNoRoute) {
  client.resolver.handle_answer(client.request_answer(server));
  client.poll();
  client.resolver.handle_reboot({server.id, server.context.self, make_locator(9), 1000});
  EXPECT_EQ(client.count_datagrams(1s), 0U);
  client.resolver.handle_reboot({server.id, 1, make_locator(9), 1000});
  std::vector<Ipv6Address> locators;
  while (locators.empty() && client.context.now < client.context.start_time + 1s + 1001 * kRecoverySpacing) {
    for (const DirectDatagram& datagram : client.poll(100us).datagrams) locators.push_back(datagram.locator);
  }
  EXPECT_EQ(locators, (std::vector{make_locator(2), make_locator(9)}));
  EXPECT_EQ(client.resolver.resolve_id(server.id).locator, make_locator(2));
}

TEST_F(ResolverTest, PacketsThatHaveWaitedSinceBeforeTheRouteDoNotInstallItAgain) {
  client.resolver.handle_answer(client.request_answer(server));
  client.poll(10ms);
  client.resolver.handle_user_packet(make_packet(server.id), 20ms);
  const DirectoryOutput output = client.poll();
  EXPECT_EQ(output.packets.size(), 1U);
  EXPECT_TRUE(output.routes.empty());
  client.resolver.handle_user_packet(make_packet(server.id), 5ms);
  EXPECT_EQ(client.poll().routes.size(), 1U);
}

TEST_F(ResolverTest, HintReplacesAllButTheLastSearchAndCreatesNoRoute) {
  EXPECT_EQ(client.resolver.route_id(server.id, make_locator(9)).state, State::kPending);
  const DirectoryOutput output = client.poll();
  EXPECT_EQ(output.datagrams.at(0).locator, make_locator(9));
  EXPECT_TRUE(output.routes.empty());
  client.count_datagrams(2s);
  EXPECT_TRUE(client.endpoint.searches.empty());
  client.count_datagrams(1s);
  EXPECT_EQ(client.endpoint.searches.size(), 1U);
}

TEST_F(ResolverTest, FirstContactsTakeTurnsAndTheirRepetitionsCostNothing) {
  for (std::uint8_t attempt = 0; attempt < 5; ++attempt) {
    for (std::uint8_t index = 10; index < 14; ++index) {
      const TestNode requester(index, index);
      Query query = requester.endpoint.make_query(server.id, index, attempt);
      query.requester_key = requester.endpoint.signer.get_record().public_key;
      if (index != 10 || attempt == 0) server.resolver.handle_query(query);
    }
  }
  EXPECT_EQ(std::exchange(server.endpoint.output, {}).datagrams.size(), 1U);
  for (std::uint8_t index = 11; index < 14; ++index) {
    EXPECT_EQ(server.resolver.get_next_deadline(), server.context.now);
    const DirectoryOutput output = server.poll();
    ASSERT_EQ(output.datagrams.size(), 1U);
    EXPECT_EQ(output.datagrams[0].locator, make_locator(index));
  }
  EXPECT_TRUE(server.poll().datagrams.empty());
}

TEST_F(ResolverTest, BurstOfRepliesFromTheInternetWaitsForTheQueriesOfItsReceivers) {
  server.resolver.set_gateway(true);
  for (StableId id = 1; id <= 20; ++id) server.resolver.handle_user_packet(make_packet(id));
  server.count_datagrams(100ms);
  EXPECT_EQ(server.endpoint.searches.size(), kMaxEagerReplyLookupCount);
  server.count_datagrams(1s);
  std::set<StableId> targets;
  for (const Query& query : server.endpoint.searches) targets.insert(query.target);
  EXPECT_EQ(targets.size(), 20U);
}

TEST_F(ResolverTest, IdleEntryExpiresAlthoughItsOwnerAnswers) {
  client.resolver.handle_answer(client.request_answer(server));
  bool has_route = false;
  for (Duration elapsed{}; elapsed <= 2 * kCorrespondentLifetime; elapsed += 1s) {
    const DirectoryOutput output = client.poll(1s);
    for (const auto& [prefix, locator] : output.routes) has_route = locator.has_value();
    ASSERT_EQ(has_route, elapsed + 1s < kCorrespondentLifetime);
    for (const DirectDatagram& datagram : output.datagrams) {
      const auto message = decode_message<DirectMessage>(datagram.payload).value_or(DirectMessage{});
      client.resolver.handle_answer(
          server.endpoint.signer.sign_answer(server.context.now, message.query.value_or(Query{}).nonce));
    }
  }
  EXPECT_TRUE(client.resolver.list_correspondents().empty());
  EXPECT_EQ(client.resolver.get_next_deadline(), kNever);
}

TEST_F(ResolverTest, DrainIsHeldUntilTheCurrentRecordIsAcknowledged) {
  server.resolver.handle_query(client.endpoint.make_query(server.id, 1, 0));
  server.poll();
  const LocatorRecord update = server.move_to(4);
  EXPECT_EQ(server.poll().datagrams.size(), 1U);
  EXPECT_EQ(server.poll(kUpdateRetryInterval).datagrams.size(), 1U);
  server.notifier.handle_acknowledgment({client.id, update.incarnation, update.sequence - 1});
  EXPECT_EQ(server.notifier.get_drain_extension_end(), server.context.start_time + kMaxTotalDrainExtension);
  server.notifier.handle_acknowledgment({client.id, update.incarnation, update.sequence});
  EXPECT_LE(server.notifier.get_drain_extension_end(), server.context.now);
}

TEST_F(ResolverTest, DrainIsHeldThroughManyLostUpdatesButOnlyOnceForADeadCorrespondent) {
  client.resolver.handle_answer(client.request_answer(server));
  client.move_to(4);
  EXPECT_GE(client.count_datagrams(7s), 35U);
  EXPECT_GT(client.notifier.get_drain_extension_end(), client.context.now);
  client.count_datagrams(1s);
  EXPECT_LE(client.notifier.get_drain_extension_end(), client.context.now);
  client.move_to(5);
  client.count_datagrams(1500ms);
  EXPECT_LE(client.notifier.get_drain_extension_end(), client.context.now);
}

TEST_F(ResolverTest, RequesterBehindALossyPathHoldsTheDrainAlthoughItsLookupFailed) {
  server.resolver.handle_query(client.endpoint.make_query(server.id, 1, 0));
  server.resolver.confirm_locator(client.id);
  server.count_datagrams(4s);
  server.move_to(4);
  server.count_datagrams(3s);
  EXPECT_GT(server.notifier.get_drain_extension_end(), server.context.now);
}

TEST_F(ResolverTest, CorrespondentWithoutARouteDelaysTheDrainOnlyAfterARecentQuery) {
  const auto delays_drain = [&](std::uint8_t position) {
    server.move_to(position);
    server.resolver.handle_unreachable_locator(client.id);
    server.count_datagrams(kMinDrainExtension + 1s);
    return server.notifier.get_drain_extension_end() > server.context.now;
  };
  server.resolver.handle_answer(server.request_answer(client));
  EXPECT_FALSE(delays_drain(4));
  server.resolver.handle_query(client.endpoint.make_query(server.id, 1, 0));
  EXPECT_TRUE(delays_drain(5));
}

TEST_F(ResolverTest, StallOfTheMoverDoesNotEndTheHold) {
  client.resolver.handle_answer(client.request_answer(server));
  client.move_to(4);
  client.poll();
  client.poll(9s);
  EXPECT_GT(client.notifier.get_drain_extension_end(), client.context.now);
}

TEST_F(ResolverTest, OneQueryFromANewLocatorResumesTheUpdatesThere) {
  client.resolver.handle_answer(client.request_answer(server));
  client.move_to(4);
  client.count_datagrams(30s);
  server.move_to(5);
  client.resolver.handle_query(server.endpoint.make_query(client.id, 1, 0));
  std::ptrdiff_t update_count = 0;
  for (Duration time{}; time < 2s; time += 10ms) {
    update_count += std::ranges::count_if(client.poll(10ms).datagrams, [](const DirectDatagram& datagram) {
      return datagram.locator == make_locator(5) &&
             decode_message<DirectMessage>(datagram.payload).value_or(DirectMessage{}).update;
    });
  }
  EXPECT_GE(update_count, 9);
}

TEST_F(ResolverTest, FewSlowRepetitionsOfAnUpdateAlsoResumeAtANewLocator) {
  client.poll(1s);
  const LocatorRecord answer = client.request_answer(server);
  client.poll(1s);
  client.resolver.handle_answer(answer, 1s);
  client.move_to(4);
  ASSERT_EQ(client.count_datagrams(1500ms), 2U);
  client.resolver.handle_update(server.move_to(5));
  // The acknowledgment and the update.
  EXPECT_EQ(client.poll().datagrams.size(), 2U);
}

TEST_F(ResolverTest, SearchesOfManyNetworksAreRepeatedLessOften) {
  client.resolver.set_network_count(20);
  client.resolver.handle_user_packet(make_packet(server.id));
  for (int step = 0; step < 25; ++step) {
    client.resolver.restart_lookups();
    client.poll(100ms);
  }
  EXPECT_EQ(client.endpoint.searches.size(), 3U);
}

TEST_F(ResolverTest, RepeatedUpdateReplacesALostAnswer) {
  const std::uint64_t nonce = client.request_answer(server).nonce;
  server.resolver.handle_query(client.endpoint.make_query(server.id, nonce, 1));
  server.poll();
  server.move_to(5);
  for (Duration time{}; time < 1s; time += 10ms) {
    for (const DirectDatagram& datagram : server.poll(10ms).datagrams) {
      const auto message = decode_message<DirectMessage>(datagram.payload).value_or(DirectMessage{});
      if (message.answer) client.resolver.handle_answer(*message.answer);
    }
  }
  EXPECT_EQ(client.resolver.resolve_id(server.id).locator, make_locator(5));
}

TEST_F(ResolverTest, CloneThatQueriesGetsNoUpdate) {
  client.resolver.handle_answer(client.request_answer(server));
  client.resolver.handle_query(TestNode(2, 5).endpoint.make_query(client.id, 1, 0));
  EXPECT_EQ(client.resolver.find_unproven_locator(server.id), std::nullopt);
}

TEST_F(ResolverTest, LateAnswerOfTheProvenIncarnationProvesItsMove) {
  const LocatorRecord first_answer = client.request_answer(server);
  client.resolver.handle_answer(first_answer);
  client.resolver.confirm_locator(server.id);
  server.move_to(5);
  client.resolver.handle_answer(server.endpoint.signer.sign_answer(server.context.now, first_answer.nonce));
  client.resolver.handle_answer(first_answer);
  EXPECT_EQ(client.resolver.find_locator(server.id), make_locator(5));
}

TEST_F(ResolverTest, UpdateThatPrecedesTheProofIsAcknowledgedWithIt) {
  const std::uint64_t nonce = client.request_answer(server).nonce;
  const LocatorRecord update = server.move_to(5);
  client.resolver.handle_update(update);
  client.poll();
  client.resolver.handle_answer(server.endpoint.signer.sign_answer(server.context.now, nonce));
  const auto message = decode_message<DirectMessage>(client.poll().datagrams.at(0).payload);
  EXPECT_EQ(message.value_or(DirectMessage{}).acknowledgment.value_or(UpdateAcknowledgment{}).sequence,
            update.sequence);
}

TEST_F(ResolverTest, SenderOfAnUpdateBecomesACorrespondent) {
  server.resolver.handle_update(client.move_to(4));
  EXPECT_EQ(server.resolver.find_locator(client.id), make_locator(4));
}

TEST_F(ResolverTest, RouteIsConfirmedRepeatedlyBeforeItsEntryExpires) {
  client.resolver.handle_answer(client.request_answer(server));
  client.count_datagrams(kCorrespondentLifetime - 30s);
  EXPECT_GE(client.count_datagrams(30s), 100U);
}

/// The updates share one FIFO queue, which delivers one in each `interval`.
TEST_F(ResolverTest, UpdatesKeepTheQueueOfASlowLinkShort) {
  for (const Duration interval : {1ms, 25ms}) {
    constexpr StableId kCorrespondentCount = 300;
    TestNode mover(1, 1);
    for (StableId id = 1; id <= kCorrespondentCount; ++id) mover.resolver.adopt_route(id, make_locator(2));
    const LocatorRecord update = mover.move_to(4);
    std::deque<StableId> queue;
    StableId sent_count = 0;
    for (StableId step = 0; step < kCorrespondentCount; ++step) {
      mover.notifier.poll();
      for (std::size_t count = std::exchange(mover.endpoint.output, {}).datagrams.size(); count > 0; --count)
        queue.push_back(++sent_count);
      ASSERT_LE(std::ssize(queue) * interval, 500ms);
      ASSERT_FALSE(queue.empty());
      mover.context.now += interval;
      mover.notifier.handle_acknowledgment({queue.front(), update.incarnation, update.sequence});
      queue.pop_front();
    }
    EXPECT_EQ(mover.notifier.get_next_deadline(), kNever);
  }
}

TEST_F(ResolverTest, NodesThatMoveTogetherDoNotOverflowASlowLink) {
  // 64 kbit/s, with a queue of 16 kB.
  constexpr Duration kServiceTime = 36ms;
  constexpr std::size_t kQueueLength = 56;
  constexpr std::uint8_t kCount = 10;
  std::deque<TestNode> movers;
  for (std::uint8_t index = 1; index <= kCount; ++index) {
    TestNode& mover = movers.emplace_back(index, index);
    for (std::uint8_t id = 1; id <= kCount; ++id) mover.resolver.adopt_correspondent(id, make_locator(id));
    mover.endpoint.signer.set_locator(make_locator(100));
    mover.notifier.start_updates(true, 2 * kCount);
  }
  std::deque<std::pair<TestNode*, StableId>> queue;
  for (Duration time{}; time < kMaxMergeDrainExtension; time += kServiceTime) {
    for (TestNode& mover : movers) {
      for (const DirectDatagram& datagram : mover.poll(kServiceTime).datagrams) {
        if (decode_message<DirectMessage>(datagram.payload).value_or(DirectMessage{}).update)
          queue.emplace_back(&mover, datagram.locator[2]);
      }
    }
    ASSERT_LE(queue.size(), kQueueLength);
    if (queue.empty()) continue;
    const auto [mover, id] = queue.front();
    queue.pop_front();
    const LocatorRecord& record = mover->endpoint.signer.get_record();
    mover->notifier.handle_acknowledgment({id, record.incarnation, record.sequence});
  }
  for (const TestNode& mover : movers) EXPECT_EQ(mover.notifier.get_next_deadline(), kNever);
}

/// Moves a node with three others, and returns the time until its 20 correspondents have acknowledged.
/// Correspondent n has the round trip `get_round_trip(n)`. The old locator expires after `locator_lifetime`.
Duration measure_update_round(const std::function<Duration(int)>& get_round_trip, Duration locator_lifetime) {
  TestNode mover(1, 1);
  for (std::uint8_t id = 1; id <= 20; ++id) mover.resolver.adopt_correspondent(id, make_locator(id));
  mover.endpoint.signer.set_locator(make_locator(100));
  mover.notifier.start_updates(false, 4);
  const Instant move_time = mover.context.now;
  const LocatorRecord& record = mover.endpoint.signer.get_record();
  std::multimap<Instant, StableId> arrivals;
  while (mover.notifier.get_next_deadline() != kNever &&
         mover.context.now < move_time + kMaxTotalDrainExtension) {
    mover.notifier.observe_locator_deadline(move_time + locator_lifetime);
    for (const DirectDatagram& datagram : mover.poll(10ms).datagrams) {
      if (decode_message<DirectMessage>(datagram.payload).value_or(DirectMessage{}).update)
        arrivals.emplace(mover.context.now + get_round_trip(datagram.locator[2]), datagram.locator[2]);
    }
    for (; !arrivals.empty() && arrivals.begin()->first <= mover.context.now;
         arrivals.erase(arrivals.begin()))
      mover.notifier.handle_acknowledgment({arrivals.begin()->second, record.incarnation, record.sequence});
  }
  return mover.context.now - move_time;
}

TEST_F(ResolverTest, IdleDetourDoesNotCountAsAQueue) {
  EXPECT_LT(measure_update_round([](int) { return 200ms; }, 300s), 3s);
  EXPECT_LT(measure_update_round([](int id) { return id == 1 ? 10ms : 200ms; }, 300s), 3s);
}

TEST_F(ResolverTest, LostUpdateIsRepeatedBeforeTheOldLocatorExpires) {
  client.poll(1s);
  const LocatorRecord answer = client.request_answer(server);
  client.poll(500ms);
  client.resolver.handle_answer(answer, 1s);
  client.endpoint.signer.set_locator(make_locator(4));
  client.notifier.start_updates(true);
  client.notifier.observe_locator_deadline(client.context.now + 1s);
  EXPECT_GE(client.count_datagrams(600ms), 2U);
}

TEST_F(ResolverTest, AnswerThatOutlastsItsLookupReplacesAnInheritedLocator) {
  client.resolver.adopt_route(server.id, make_locator(9));
  client.count_datagrams(1s);
  const std::uint64_t nonce = client.endpoint.searches.at(0).nonce;
  client.count_datagrams(kLookupTimeout);
  client.resolver.confirm_locator(server.id);
  client.resolver.handle_answer(server.endpoint.signer.sign_answer(server.context.now, nonce));
  EXPECT_EQ(client.resolver.find_locator(server.id), make_locator(2));
}

TEST_F(ResolverTest, SpacedUpdatesPrecedeTheExpiryOfTheOldLocator) {
  const auto get_round_trip = [](int id) { return id == 1 ? 150ms : 300ms; };
  EXPECT_GT(measure_update_round(get_round_trip, 300s), 6s);
  EXPECT_LT(measure_update_round(get_round_trip, 6s), 6s);
}

TEST_F(ResolverTest, CorrespondentThatKeepsQueryingExtendsTheHold) {
  client.resolver.handle_answer(client.request_answer(server));
  client.move_to(4);
  client.count_datagrams(7s);
  client.resolver.handle_query(server.endpoint.make_query(client.id, 1, 0));
  client.count_datagrams(7s);
  EXPECT_GT(client.notifier.get_drain_extension_end(), client.context.now);
  client.count_datagrams(2s);
  EXPECT_LE(client.notifier.get_drain_extension_end(), client.context.now);
}

TEST_F(ResolverTest, LookupsOfAbsentOwnersDoNotStarveANewOne) {
  constexpr StableId kAbsentCount = 800;
  for (StableId index = 0; index < 10 * kAbsentCount; ++index) {
    client.resolver.handle_user_packet(make_packet(1 + index % kAbsentCount));
    client.poll(1250us);
  }
  for (StableId id = 1000; id < 1005; ++id) client.resolver.handle_user_packet(make_packet(id));
  client.count_datagrams(120ms);
  EXPECT_EQ(std::ranges::count_if(client.endpoint.searches,
                                  [](const Query& query) { return query.target >= 1000; }),
            5);
}

TEST_F(ResolverTest, AnswerEchoesTheTimestampOfItsQuery) {
  client.poll(7s);
  server.resolver.handle_query(client.endpoint.make_query(server.id, 1, 0));
  const auto message = decode_message<DirectMessage>(server.poll().datagrams.at(0).payload);
  EXPECT_EQ(message.value_or(DirectMessage{}).echoed_timestamp, 7s);
}

TEST_F(ResolverTest, UpdatesFollowTheRoundTrip) {
  for (const auto& [round_trip, expected_count] : {std::pair(1ms, 16U), std::pair(2000ms, 2U)}) {
    TestNode mover(1, 1);
    mover.poll(1s);
    const LocatorRecord answer = mover.request_answer(server);
    mover.poll(round_trip);
    mover.resolver.handle_answer(answer, 1s);
    mover.move_to(4);
    mover.endpoint.searches.clear();
    const auto is_update = [](const DirectDatagram& datagram) {
      return decode_message<DirectMessage>(datagram.payload).value_or(DirectMessage{}).update.has_value();
    };
    std::size_t update_count = std::ranges::count_if(mover.poll().datagrams, is_update);
    for (Duration elapsed{}; elapsed < 3s; elapsed += 10ms)
      update_count += std::ranges::count_if(mover.poll(10ms).datagrams, is_update);
    EXPECT_EQ(update_count, expected_count);
    EXPECT_EQ(mover.endpoint.searches.empty(), round_trip > kLookupRetryInterval);
  }
}

TEST_F(ResolverTest, OwnerAnswersOneLookupOncePerRoundTrip) {
  server.poll(1s);
  const LocatorRecord answer = server.request_answer(client);
  server.poll(2s);
  server.resolver.handle_answer(answer, 1s);
  const auto count_answers = [&](std::uint64_t nonce, std::uint8_t attempt) {
    server.resolver.handle_query(client.endpoint.make_query(server.id, nonce, attempt));
    return server.poll(1s).datagrams.size();
  };
  EXPECT_EQ(count_answers(10, 0), 1U);
  EXPECT_EQ(count_answers(10, 1), 0U);
  EXPECT_EQ(count_answers(10, 2), 1U);
  EXPECT_EQ(count_answers(20, 0), 1U);
}

TEST_F(ResolverTest, ReverseLookupRetriesSlowlyUntilAPacketWaits) {
  server.resolver.handle_query(client.endpoint.make_query(server.id, 1, 0));
  const std::vector<DirectDatagram> datagrams = server.poll().datagrams;
  ASSERT_EQ(datagrams.size(), 1U);
  const DirectMessage message = decode_message<DirectMessage>(datagrams[0].payload).value_or(DirectMessage{});
  EXPECT_TRUE(message.answer.has_value());
  EXPECT_EQ(message.query.value_or(Query{}).target, client.id);
  EXPECT_EQ(server.count_datagrams(1s), 0U);
  EXPECT_TRUE(server.endpoint.searches.empty());
  server.resolver.handle_user_packet(make_packet(client.id));
  EXPECT_EQ(server.count_datagrams(1s), 3U);
  EXPECT_EQ(server.poll(kLookupTimeout - 1s).packets.size(), 1U);
}

TEST_F(ResolverTest, ReverseLookupStartsNoSearch) {
  server.resolver.handle_query(client.endpoint.make_query(server.id, 1, 0));
  EXPECT_EQ(server.count_datagrams(5 * kReverseRetryInterval), 3U);
  EXPECT_TRUE(server.endpoint.searches.empty());
}

TEST_F(ResolverTest, AttemptsThatArriveTogetherOrOutOfOrderShareOneAnswer) {
  for (const std::uint8_t attempt : {1, 2, 1, 2})
    server.resolver.handle_query(client.endpoint.make_query(server.id, 1, attempt));
  EXPECT_EQ(server.count_datagrams(1s), 1U);
  server.resolver.handle_query(client.endpoint.make_query(server.id, 1, 0));
  EXPECT_EQ(server.count_datagrams(0s), 0U);
}

TEST_F(ResolverTest, UpdateAfterAMergeWaitsForAQueueThatHasGrown) {
  client.poll(1s);
  const LocatorRecord answer = client.request_answer(server);
  client.poll(400ms);
  client.resolver.handle_answer(answer, 1s);
  client.endpoint.signer.set_locator(make_locator(4));
  client.notifier.start_updates(true);
  EXPECT_EQ(client.count_datagrams(1900ms), 1U);
  EXPECT_EQ(client.count_datagrams(300ms), 1U);
}

TEST_F(ResolverTest, LateAnswerCountsWithinTheNonceLifetime) {
  const LocatorRecord expired_answer = client.request_answer(server);
  client.poll(kNonceLifetime);
  client.poll(kLookupRetryInterval);
  const LocatorRecord late_answer = client.request_answer(server);
  client.poll(kLookupTimeout);
  client.poll(kLookupRetryInterval);
  client.resolver.handle_answer(expired_answer);
  EXPECT_EQ(client.resolver.resolve_id(server.id).state, State::kPending);
  client.resolver.handle_answer(late_answer);
  EXPECT_EQ(client.resolver.resolve_id(server.id).state, State::kResolved);
}

TEST_F(ResolverTest, RebootedNodeIsQueriedAgainSoonIfItsAnswerIsLost) {
  client.poll(1s);
  const LocatorRecord answer = client.request_answer(server);
  client.poll(1s);
  client.resolver.handle_answer(answer, 1s);
  client.resolver.confirm_locator(server.id);
  client.count_datagrams(10s);
  const TestNode rebooted(2, 9);
  client.resolver.handle_query(rebooted.endpoint.make_query(client.id, 1, 0));
  client.poll();
  EXPECT_EQ(client.poll(kLookupRetryInterval).datagrams.at(1).locator, make_locator(9));
}

TEST_F(ResolverTest, RecoveryQueriesEachCorrespondentOnceAndOnlyAfterAStart) {
  CorrespondentRecovery recovery(server.context, server.resolver, server.notifier, server.clone_detector);
  const std::vector<Correspondent> correspondents{{client.id, make_locator(1)}};
  recovery.handle_correspondents(correspondents);
  EXPECT_EQ(server.count_datagrams(0s), 0U);
  recovery.start_searches();
  recovery.handle_correspondents(correspondents);
  recovery.handle_correspondents(correspondents);
  EXPECT_EQ(server.count_datagrams(100ms), 1U);
  server.poll(kRecoveryPeriod);
  recovery.handle_correspondents({{7, make_locator(7)}});
  EXPECT_EQ(server.count_datagrams(0s), 0U);
}

TEST_F(ResolverTest, RecoveryAcceptsNoCorrespondentBeyondTheLimit) {
  CorrespondentRecovery recovery(server.context, server.resolver, server.notifier, server.clone_detector);
  recovery.start_searches();
  for (StableId id = 1; id <= kMaxCorrespondents + 1; ++id)
    recovery.handle_correspondents({{id, make_locator(7)}});
  EXPECT_TRUE(server.resolver.find_locator(kMaxCorrespondents));
  EXPECT_FALSE(server.resolver.find_locator(kMaxCorrespondents + 1));
}

TEST_F(ResolverTest, WaitingLookupIsRepeatedOnceMoreNodesAreReachable) {
  client.request_answer(server);
  client.resolver.restart_lookups();
  client.poll();
  EXPECT_EQ(client.endpoint.searches.size(), 2U);
}

TEST_F(ResolverTest, OnlyAnOwnerThatDidNotAnswerIsSearchedAgain) {
  client.resolver.handle_answer(client.request_answer(server));
  EXPECT_FALSE(client.resolver.restart_lookups());
  client.resolver.confirm_locator(server.id);
  client.count_datagrams(kLookupTimeout);
  client.endpoint.searches.clear();
  EXPECT_TRUE(client.resolver.restart_lookups());
  client.poll();
  EXPECT_EQ(client.endpoint.searches.size(), 1U);
}

TEST_F(ResolverTest, NewCorrespondentIsConfirmedEarlyOnce) {
  client.resolver.handle_answer(client.request_answer(server));
  const auto query =
      decode_message<DirectMessage>(client.poll(2 * kFirstConfirmInterval).datagrams.at(0).payload)
          .value_or(DirectMessage{})
          .query;
  client.resolver.handle_answer(
      server.endpoint.signer.sign_answer(server.context.now, query.value_or(Query{}).nonce));
  EXPECT_EQ(client.count_datagrams(kConfirmInterval / 2), 0U);
}

TEST_F(ResolverTest, OwnerThatAnswersAQueryFromBeforeAMoveIsUpdated) {
  client.poll(1s);
  const LocatorRecord answer = client.request_answer(server);
  client.poll(10ms);
  client.move_to(4);
  client.resolver.handle_answer(answer);
  client.notifier.handle_answer(server.id, 1010ms);
  EXPECT_EQ(client.count_datagrams(0s), 0U);
  client.notifier.handle_answer(server.id, 1s);
  EXPECT_EQ(client.count_datagrams(0s), 1U);
}

TEST_F(ResolverTest, OverdueUpdateIsRepeatedBeforeTheDrainEnds) {
  client.poll(1s);
  const LocatorRecord answer = client.request_answer(server);
  client.poll(450ms);
  client.resolver.handle_answer(answer, 1s);
  client.move_to(4);
  EXPECT_EQ(client.count_datagrams(900ms), 1U);
  EXPECT_EQ(client.count_datagrams(1200ms), 7U);
}

TEST_F(ResolverTest, LostReverseQueryDoesNotSlowTheUpdates) {
  server.resolver.handle_query(client.endpoint.make_query(server.id, 1, 0));
  server.count_datagrams(10s);
  server.move_to(4);
  EXPECT_GE(server.count_datagrams(2s), 6U);
}

TEST_F(ResolverTest, UnprovenRequesterStaysACorrespondentUntilItConfirmsItsRoute) {
  server.resolver.handle_query(client.endpoint.make_query(server.id, 1, 0));
  server.move_to(4);
  server.count_datagrams(kMaxConfirmInterval - 1s);
  EXPECT_EQ(server.resolver.find_locator(client.id), make_locator(1));
  server.count_datagrams(kCorrespondentLifetime);
  EXPECT_EQ(std::min(server.resolver.get_next_deadline(), server.notifier.get_next_deadline()), kNever);
}

/// The client has a route to the server, and is confirming it.
struct SuccessionTest : ResolverTest {
  SuccessionTest() {
    server.poll(10s);
    client.resolver.handle_answer(client.request_answer(server));
    client.resolver.handle_update(later_incarnation.endpoint.signer.get_record());
    for (const DirectDatagram& datagram : client.poll().datagrams) {
      const auto message = decode_message<DirectMessage>(datagram.payload).value_or(DirectMessage{});
      nonces[datagram.locator] = message.query.value_or(Query{}).nonce;
    }
  }

  void answer_query(const TestNode& owner) {
    const RecordSigner& signer = owner.endpoint.signer;
    client.resolver.handle_answer(
        signer.sign_answer(owner.context.now, nonces.at(signer.get_record().locator)));
  }

  TestNode later_incarnation{2, 9};
  std::map<Ipv6Address, std::uint64_t> nonces;
};

TEST_F(SuccessionTest, CloneThatAnswersFirstGetsNoRoute) {
  answer_query(later_incarnation);
  answer_query(server);
  EXPECT_TRUE(client.poll(1s).routes.empty());
}

TEST_F(SuccessionTest, CloneThatHasYieldedDoesNotReplaceAnOriginalWhoseAnswerIsLost) {
  answer_query(later_incarnation);
  client.resolver.handle_update(server.endpoint.signer.get_record());
  EXPECT_TRUE(client.poll(1s).routes.empty());
}

TEST_F(SuccessionTest, QueryUnderANewKeyShowsThatACloneHasYielded) {
  answer_query(later_incarnation);
  later_incarnation.endpoint.signer.set_key({3});
  client.resolver.handle_query(later_incarnation.endpoint.make_query(client.id, 1, 0));
  EXPECT_TRUE(client.poll(1s).routes.empty());
}

TEST_F(ResolverTest, SenderThatKnowsOnlyTheCloneSearchesAfterItsQueryUnderANewKey) {
  client.resolver.handle_answer(client.request_answer(server));
  client.endpoint.searches.clear();
  server.endpoint.former_id = server.id;
  server.endpoint.signer.set_key({3});
  server.request_answer(client);
  client.resolver.handle_query(server.endpoint.searches.back());
  client.count_datagrams(2 * kLookupRetryInterval);
  EXPECT_GT(std::ranges::count(client.endpoint.searches, server.id, &Query::target), 0);
}

TEST_F(ResolverTest, MoveReachesARequesterWhoseCloneHasTheEntry) {
  const TestNode clone(1, 9);
  server.resolver.handle_query(clone.endpoint.make_query(server.id, 1, 0));
  server.resolver.handle_query(client.endpoint.make_query(server.id, 2, 0));
  server.poll();
  const LocatorRecord record = server.move_to(4);
  const std::vector<DirectDatagram> datagrams = server.poll().datagrams;
  const auto datagram = std::ranges::find(datagrams, make_locator(9), &DirectDatagram::locator);
  ASSERT_NE(datagram, datagrams.end());
  EXPECT_EQ(decode_message<DirectMessage>(datagram->payload).value_or(DirectMessage{}).answer, record);
}

TEST_F(SuccessionTest, IncarnationThatStillHasARouteGetsTimeForRetries) {
  const RecordSigner& signer = later_incarnation.endpoint.signer;
  client.resolver.handle_answer(signer.sign_answer(later_incarnation.context.now, nonces.at(make_locator(9))),
                                {}, true, true);
  EXPECT_TRUE(client.poll(kMaxOrdinaryRoundTrip).routes.empty());
  EXPECT_EQ(client.poll(kLookupTimeout).routes.at(get_stable_prefix(server.id)), make_locator(9));
}

TEST_F(SuccessionTest, SilentIncarnationIsReplacedUntilItAnswers) {
  answer_query(later_incarnation);
  EXPECT_EQ(client.poll(kSuccessionMargin).routes.at(get_stable_prefix(server.id)), make_locator(9));
  answer_query(server);
  EXPECT_EQ(client.poll().routes.at(get_stable_prefix(server.id)), make_locator(2));
}

/// The server has answered since the later incarnation started, and the client is querying both.
struct ProvenCloneTest : SuccessionTest {
  ProvenCloneTest() {
    answer_query(server);
    for (TestNode* node : {&client, &server, &later_incarnation}) node->poll(1s);
    confirm_locator();
    const Duration timestamp = client.endpoint.signer.get_uptime(client.context.now);
    client.resolver.handle_answer(
        server.endpoint.signer.sign_answer(server.context.now, nonces.at(make_locator(2))), timestamp);
    confirm_locator();
  }

  void confirm_locator() {
    client.resolver.confirm_locator(server.id);
    const Bytes payload = client.poll().datagrams.at(0).payload;
    nonces[make_locator(2)] = nonces[make_locator(9)] =
        decode_message<DirectMessage>(payload).value_or(DirectMessage{}).query.value_or(Query{}).nonce;
  }

  /// The server yields the key, and sends the answer that the later incarnation gave to its probe.
  void report_yield() {
    client.resolver.handle_update(
        later_incarnation.endpoint.signer.sign_answer(later_incarnation.context.now, 1));
  }
};

TEST_F(ProvenCloneTest, OneLostAnswerGivesNoRouteToTheClone) {
  answer_query(later_incarnation);
  EXPECT_TRUE(client.poll(kMaxOrdinaryRoundTrip).routes.empty());
  EXPECT_EQ(client.poll(kLookupTimeout).routes.at(get_stable_prefix(server.id)), make_locator(9));
}

TEST_F(ProvenCloneTest, IncarnationThatHasYieldedGetsNoExtraTime) {
  report_yield();
  answer_query(later_incarnation);
  EXPECT_EQ(client.poll(kMaxOrdinaryRoundTrip).routes.at(get_stable_prefix(server.id)), make_locator(9));
}

TEST_F(ProvenCloneTest, YieldEndsTheExtraTimeOfAWaitingSuccessor) {
  answer_query(later_incarnation);
  report_yield();
  EXPECT_EQ(client.poll(kMaxOrdinaryRoundTrip).routes.at(get_stable_prefix(server.id)), make_locator(9));
}

TEST_F(SuccessionTest, DelayedAnswerDoesNotMakeASuccessorAClone) {
  const Duration timestamp = 1ms;
  client.poll(1ms);
  client.context.now += 200ms;
  // The later incarnation has started while the last answer of the server was in flight.
  later_incarnation.context.now += 100ms;
  client.resolver.handle_answer(
      server.endpoint.signer.sign_answer(server.context.now, nonces.at(make_locator(2))), timestamp);
  client.resolver.confirm_locator(server.id);
  const Bytes payload = client.poll().datagrams.at(0).payload;
  nonces[make_locator(9)] =
      decode_message<DirectMessage>(payload).value_or(DirectMessage{}).query.value_or(Query{}).nonce;
  answer_query(later_incarnation);
  EXPECT_EQ(client.poll(400ms).routes.at(get_stable_prefix(server.id)), make_locator(9));
}

TEST_F(ResolverTest, OnlyTheCloneThatStartedLaterYields) {
  TestNode clone(2, 9);
  server.context.now += 10s;
  const auto probe_node = [](TestNode& prober, const TestNode& other) {
    prober.clone_detector.start_search();
    return prober.clone_detector.handle_answer(
        other.endpoint.signer.sign_answer(other.context.now, prober.endpoint.searches.back().nonce));
  };
  EXPECT_FALSE(probe_node(server, server));
  EXPECT_FALSE(probe_node(server, clone));
  EXPECT_TRUE(probe_node(clone, server));
}

/// Returns whether `prober` yields after a probe and an answer with the given delays.
bool run_clone_probe(TestNode& prober, TestNode& other, Duration probe_delay, Duration answer_delay) {
  prober.clone_detector.start_search();
  const LocatorRecord answer = other.endpoint.signer.sign_answer(other.context.now + probe_delay,
                                                                 prober.endpoint.searches.back().nonce);
  for (TestNode* node : {&prober, &other}) node->context.now += probe_delay + answer_delay;
  return prober.clone_detector.handle_answer(answer);
}

TEST_F(ResolverTest, OriginalDoesNotYieldToACloneThatAnswersLate) {
  TestNode clone(2, 9);
  server.context.now += 700ms;
  EXPECT_FALSE(run_clone_probe(server, clone, 6s, 1ms));
  EXPECT_TRUE(run_clone_probe(clone, server, 1ms, 1ms));
}

TEST_F(ResolverTest, LaterCloneYieldsIfTheDelayHidesTheOrderOfTheStarts) {
  for (std::uint8_t position = 3; position < 10; ++position) {
    TestNode original(2, 2);
    TestNode clone(2, position);
    original.context.now += 100ms;
    bool has_yielded = false;
    for (int count = 0; count < 8 && !has_yielded; ++count) {
      EXPECT_FALSE(run_clone_probe(original, clone, 500ms, 500ms));
      has_yielded = run_clone_probe(clone, original, 500ms, 500ms);
    }
    EXPECT_TRUE(has_yielded);
  }
}

TEST_F(ResolverTest, CloneThatLoadedTheKeyLaterYieldsAlthoughItStartedFirst) {
  TestNode clone(2, 9);
  server.context.now += 10s;
  clone.context.now += 1h;
  clone.endpoint.signer.set_key_time(clone.context.now);
  EXPECT_FALSE(run_clone_probe(server, clone, 1ms, 1ms));
  EXPECT_TRUE(run_clone_probe(clone, server, 1ms, 1ms));
}

TEST_F(ResolverTest, HintsOfSeveralReplicasShareOneProbe) {
  for (int count = 0; count < 6; ++count) server.clone_detector.handle_hint({make_locator(9)});
  EXPECT_EQ(server.count_datagrams(1s), 1U);
  server.clone_detector.handle_hint({make_locator(9)});
  EXPECT_EQ(server.count_datagrams(0s), 1U);
}

TEST_F(ResolverTest, RecoveryQueriesARequesterThatMayHaveLostTheAnswer) {
  CorrespondentRecovery recovery(server.context, server.resolver, server.notifier, server.clone_detector);
  recovery.start_searches();
  server.resolver.handle_query(client.endpoint.make_query(server.id, 1, 0));
  server.count_datagrams(1s);
  recovery.handle_correspondents({{client.id, make_locator(1)}});
  EXPECT_EQ(server.count_datagrams(900ms), 2U);
}

TEST_F(ResolverTest, OneOfTwoClonesThatStartedTogetherYields) {
  TestNode clone(2, 9);
  int yield_count = 0;
  for (int count = 0; count < 20 && yield_count == 0; ++count) {
    if (run_clone_probe(server, clone, 10ms, 20ms)) ++yield_count;
    if (run_clone_probe(clone, server, 10ms, 20ms)) ++yield_count;
  }
  EXPECT_EQ(yield_count, 1);
}

TEST_F(ResolverTest, EachBufferedPacketExpiresByItsOwnAge) {
  client.resolver.handle_user_packet(make_packet(server.id, 200), 2s);
  const LocatorRecord answer = client.request_answer(server);
  client.poll(2s);
  client.resolver.handle_answer(answer);
  EXPECT_EQ(client.poll().packets, std::vector<Bytes>{make_packet(server.id)});
}

}  // namespace
}  // namespace vento

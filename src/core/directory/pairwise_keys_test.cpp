#include "directory/pairwise_keys.hpp"

#include <gtest/gtest.h>
#include <sodium.h>

#include "directory/test_node.hpp"

namespace vento {
namespace {

/// Delivers the datagrams of both nodes to each other until there are none, and returns them.
std::vector<DirectMessage> exchange_datagrams(TestNode& first, TestNode& second) {
  std::vector<DirectMessage> messages;
  for (std::size_t previous_count = 1; std::exchange(previous_count, messages.size()) != messages.size();) {
    for (const auto& [sender, receiver] : {std::pair{&first, &second}, {&second, &first}}) {
      for (const DirectDatagram& datagram : sender->poll().datagrams) {
        if (datagram.locator != receiver->endpoint.signer.get_record().locator) continue;
        auto message = decode_message<DirectMessage>(datagram.payload).value_or(DirectMessage{});
        messages.push_back(message);
        receiver->resolver.expand_tagged_fields(message, Transport::kDatagram);
        if (message.answer) receiver->resolver.handle_answer(*message.answer);
        if (message.query) receiver->resolver.handle_query(*message.query);
        if (message.update) receiver->resolver.handle_update(*message.update);
      }
    }
  }
  return messages;
}

std::ptrdiff_t count_signatures(const std::vector<DirectMessage>& messages) {
  return std::ranges::count_if(messages,
                               [](const DirectMessage& message) { return message.answer || message.update; });
}

struct PairwiseKeysTest : testing::Test {
  /// Passes the search of the client to the server.
  Query deliver_search() {
    client.resolver.handle_user_packet(make_packet(server.id));
    client.poll();
    server.resolver.handle_query(client.endpoint.searches.back());
    return client.endpoint.searches.back();
  }

  /// Returns whether the client accepts `message` as an answer.
  bool is_accepted(DirectMessage message) {
    client.resolver.expand_tagged_fields(message, Transport::kDatagram);
    return message.answer.has_value();
  }

  DirectMessage take_answer() {
    return decode_message<DirectMessage>(server.poll().datagrams.at(0).payload).value_or(DirectMessage{});
  }

  /// Gives the server so many keys that it issues tickets.
  void add_other_clients() {
    for (std::uint8_t key = 100; key < 100 + PairwiseKeys::kMaxKeyCountWithoutTickets; ++key) {
      const TestNode other(key, key);
      ASSERT_TRUE(server.endpoint.keys.add_key(other.id, other.endpoint.signer.get_record().public_key));
    }
  }

  TestNode client{1, 1};
  TestNode server{2, 2};
};

TEST_F(PairwiseKeysTest, ContactConfirmationAndMoveNeedOneAgreementAndNoSignature) {
  deliver_search();
  EXPECT_EQ(count_signatures(exchange_datagrams(server, client)), 0);
  EXPECT_EQ(client.resolver.resolve_id(server.id).locator, make_locator(2));
  EXPECT_EQ(server.resolver.resolve_id(client.id).locator, make_locator(1));

  client.context.now += 2 * kFirstConfirmInterval;
  const std::vector<DirectMessage> confirmation = exchange_datagrams(client, server);
  EXPECT_EQ(confirmation.size(), 2U);
  EXPECT_EQ(count_signatures(confirmation), 0);
  EXPECT_EQ(client.count_datagrams(kConfirmInterval / 2), 0U);

  server.move_to(4);
  EXPECT_EQ(count_signatures(exchange_datagrams(server, client)), 0);
  EXPECT_EQ(client.resolver.find_locator(server.id), make_locator(4));
  for (const TestNode* node : {&client, &server}) EXPECT_EQ(node->endpoint.keys.get_agreement_count(), 1U);
}

TEST_F(PairwiseKeysTest, ContactAfterTheEntriesHaveExpiredNeedsNoAgreement) {
  for (int count = 0; count < 2; ++count) {
    deliver_search();
    exchange_datagrams(server, client);
    EXPECT_EQ(client.resolver.resolve_id(server.id).state, Resolution::State::kResolved);
    for (TestNode* node : {&client, &server}) {
      node->count_datagrams(3 * kCorrespondentLifetime);
      ASSERT_TRUE(node->resolver.is_empty());
      EXPECT_EQ(node->endpoint.keys.get_agreement_count(), 1U);
    }
  }
}

TEST_F(PairwiseKeysTest, AnswerWithAnyChangedByteIsRefused) {
  deliver_search();
  const DirectMessage answer = take_answer();
  const TaggedRecord genuine = answer.tagged_answer.value_or(TaggedRecord{});
  const Bytes encoded = encode_message(genuine);
  for (std::size_t index = 0; index < encoded.size(); ++index) {
    Bytes changed = encoded;
    changed[index] ^= 1;
    const auto tagged = decode_message<TaggedRecord>(changed);
    if (tagged && encode_message(*tagged) != encoded) {
      EXPECT_FALSE(is_accepted({.tagged_answer = tagged})) << index;
    }
  }
  EXPECT_TRUE(is_accepted(answer));
}

TEST_F(PairwiseKeysTest, NeitherAnotherCorrespondentNorAReflectionPassesForTheOwner) {
  const std::uint64_t nonce = deliver_search().nonce;
  ASSERT_TRUE(is_accepted(take_answer()));
  TestNode other(3, 3);
  ASSERT_TRUE(other.endpoint.keys.add_key(client.id, client.endpoint.signer.get_record().public_key));
  const LocatorRecord claimed = server.endpoint.signer.make_answer(server.context.now, nonce);
  EXPECT_FALSE(is_accepted({.tagged_answer = other.endpoint.keys.tag_record(client.id, claimed, true)}));

  TaggedRecord reflected = client.endpoint.keys.tag_record(
      server.id, client.endpoint.signer.make_answer(client.context.now, nonce), false);
  reflected.owner = server.id;
  EXPECT_FALSE(is_accepted({.tagged_answer = reflected}));
}

TEST_F(PairwiseKeysTest, KeyOfAnotherAddressOrOfSmallOrderIsRefused) {
  EXPECT_FALSE(server.endpoint.keys.add_key(7, client.endpoint.signer.get_record().public_key));
  PublicKey minus_one{};
  minus_one.fill(0xff);
  minus_one.front() = 0xec;
  // The points of order 1, 2 and 4.
  for (const PublicKey& key : {PublicKey{1}, minus_one, PublicKey{}})
    EXPECT_FALSE(server.endpoint.keys.add_key(derive_stable_id(key), key));
}

TEST_F(PairwiseKeysTest, ConversionOfAKeyEqualsThatOfLibsodium) {
  for (unsigned index = 0; index < 1000; ++index) {
    const NodeKey seed{static_cast<std::uint8_t>(index), static_cast<std::uint8_t>(index >> 8U)};
    const PublicKey key = RecordSigner(seed, 1, {}).get_record().public_key;
    PublicKey expected{};
    ASSERT_EQ(crypto_sign_ed25519_pk_to_curve25519(expected.data(), key.data()), 0);
    ASSERT_EQ(convert_public_key(key), expected) << index;
  }
}

TEST_F(PairwiseKeysTest, RestartedServerNeedsNoAgreementWhicheverEndAsksFirst) {
  add_other_clients();
  deliver_search();
  exchange_datagrams(server, client);
  TestNode restarted(2, 8);
  restarted.resolver.adopt_route(client.id, make_locator(1));
  EXPECT_EQ(count_signatures(exchange_datagrams(restarted, client)), 0);
  EXPECT_EQ(restarted.resolver.resolve_id(client.id).state, Resolution::State::kResolved);

  TestNode rebooted(2, 9);
  client.resolver.handle_update(rebooted.endpoint.signer.get_record());
  EXPECT_EQ(count_signatures(exchange_datagrams(client, rebooted)), 0);
  EXPECT_EQ(rebooted.resolver.resolve_id(client.id).state, Resolution::State::kResolved);
  for (const TestNode* node : {&restarted, &rebooted})
    EXPECT_EQ(node->endpoint.keys.get_agreement_count(), 0U);
}

TEST_F(PairwiseKeysTest, StoredTicketSavesTheAgreementAfterBothEndsHaveRebooted) {
  add_other_clients();
  deliver_search();
  exchange_datagrams(server, client);
  EXPECT_TRUE(client.endpoint.keys.persist_ticket(server.id));
  EXPECT_FALSE(client.endpoint.keys.persist_ticket(server.id));
  TestNode rebooted_client(1, 7);
  TestNode rebooted_server(2, 8);
  rebooted_client.endpoint.keys.restore_tickets(client.endpoint.keys.get_persistent_tickets());
  rebooted_client.resolver.route_id(server.id, make_locator(8));
  exchange_datagrams(rebooted_client, rebooted_server);
  EXPECT_EQ(rebooted_server.resolver.resolve_id(client.id).locator, make_locator(7));
  EXPECT_EQ(rebooted_server.endpoint.keys.get_agreement_count(), 0U);
}

TEST_F(PairwiseKeysTest, RepeatedUpdateCountsByItsTagOrByItsSignature) {
  deliver_search();
  exchange_datagrams(server, client);
  server.move_to(4);
  server.poll();
  const auto repetition =
      decode_message<DirectMessage>(server.poll(2 * kUpdateRetryInterval).datagrams.at(0).payload);
  TestNode restarted(1, 7);
  for (TestNode* receiver : {&client, &restarted}) {
    DirectMessage message = repetition.value_or(DirectMessage{});
    receiver->resolver.expand_tagged_fields(message, Transport::kDatagram);
    const LocatorRecord update = message.update.value_or(LocatorRecord{});
    EXPECT_EQ(update.locator, make_locator(4));
    EXPECT_EQ(update.tagged_owner, receiver == &client ? server.id : 0);
    EXPECT_TRUE(receiver->endpoint.verify_record(update));
  }
}

TEST_F(PairwiseKeysTest, TicketOpensOnlyForItsHolder) {
  add_other_clients();
  deliver_search();
  const std::optional<Ticket> ticket = take_answer().issued_ticket;
  ASSERT_TRUE(ticket);
  TestNode restarted(2, 8);
  const TestNode other(3, 3);
  EXPECT_TRUE(
      restarted.endpoint.keys.add_key(other.id, other.endpoint.signer.get_record().public_key, ticket));
  EXPECT_EQ(restarted.endpoint.keys.get_agreement_count(), 1U);
}

TEST_F(PairwiseKeysTest, SecondCopyOfASearchReplacesALostAnswer) {
  const Query query = deliver_search();
  server.poll();
  for (int count = 0; count < 3; ++count) server.resolver.handle_query(query);
  EXPECT_EQ(exchange_datagrams(server, client).size(), 2U);
  EXPECT_EQ(client.resolver.resolve_id(server.id).state, Resolution::State::kResolved);
  EXPECT_EQ(server.resolver.resolve_id(client.id).state, Resolution::State::kResolved);
}

TEST_F(PairwiseKeysTest, OnlyAFewRepeatedAnswersAreSigned) {
  std::vector<DirectMessage> answers;
  for (std::uint8_t key = 100; key < 150; ++key) {
    const TestNode requester(key, key);
    Query query = requester.endpoint.make_query(server.id, key, 0);
    query.requester_key = requester.endpoint.signer.get_record().public_key;
    // Without a poll, the next key agreement would wait.
    server.resolver.poll();
    for (; query.attempt <= kMaxTaggedAnswerCount; ++query.attempt) {
      server.context.now = server.context.start_time + query.attempt * kLookupRetryInterval;
      server.resolver.handle_query(query);
    }
    const Bytes& payload = server.endpoint.output.datagrams.back().payload;
    answers.push_back(decode_message<DirectMessage>(payload).value_or(DirectMessage{}));
  }
  EXPECT_EQ(count_signatures(answers), 8);
}

TEST_F(PairwiseKeysTest, QueryOfAnEarlierVersionGetsASignatureAlthoughAKeyExists) {
  deliver_search();
  exchange_datagrams(server, client);
  server.resolver.handle_query(client.endpoint.make_query(server.id, 5, 0));
  EXPECT_TRUE(take_answer().answer.value_or(LocatorRecord{}).has_valid_signature());
}

}  // namespace
}  // namespace vento

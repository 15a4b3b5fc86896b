#include "directory/replica_store.hpp"

#include <gtest/gtest.h>

#include "group/test_layers.hpp"

namespace vento {
namespace {

constexpr GroupId kGroup = 7;

struct ReplicaStoreTest : testing::Test, TestLayers {
  Publication make_publication(Position position) {
    owner.set_locator(make_locator(1, position));
    return {owner.get_record(), kGroup, kGroup};
  }

  static Ipv6Address make_locator(NetworkId network_id, Position position) {
    return Prefix{network_id}.get_ancestor(1).get_child(position).to_ipv6().address;
  }

  std::vector<Correspondent> take_sent_correspondents() {
    std::vector<Correspondent> correspondents;
    for (const DirectDatagram& datagram : std::exchange(endpoint.output.datagrams, {})) {
      EXPECT_LE(datagram.payload.size(), 1232U);
      const auto message = decode_message<DirectMessage>(datagram.payload).value_or(DirectMessage{});
      std::ranges::copy(message.correspondents, std::back_inserter(correspondents));
    }
    return correspondents;
  }

  Membership& group = *groups.found_group(kGroup, 1);
  DirectoryEndpoint endpoint{context, {{1}, context.self, context.now}};
  ReplicaStore store{endpoint, groups, relay};
  RecordSigner owner{{2}, 2, context.now};
};

TEST_F(ReplicaStoreTest, RecordWithoutTheOwnersSignatureIsRefused) {
  Publication publication = make_publication(1);
  publication.record.locator = make_locator(1, 2);
  store.handle_publication(publication);
  EXPECT_EQ(store.get_record_count(), 0U);
  EXPECT_EQ(endpoint.counters.refused_message_count, 1U);
}

TEST_F(ReplicaStoreTest, OlderRecordDoesNotReplaceANewerOne) {
  const Publication older = make_publication(1);
  store.handle_publication(make_publication(2));
  store.handle_publication(older);
  EXPECT_EQ(store.find_locators(owner.get_id()), std::vector{make_locator(1, 2)});
}

TEST_F(ReplicaStoreTest, EachAttemptIsForwardedOnceAndNotToItsSender) {
  store.handle_publication(make_publication(1));
  store.handle_query({owner.get_id(), 1, 0, owner.get_id(), 2, make_locator(1, 1)});
  EXPECT_TRUE(endpoint.output.datagrams.empty());
  for (const std::uint8_t attempt : {0, 1, 0, 1})
    store.handle_query({owner.get_id(), 2, attempt, 9, 9, make_locator(1, 9)});
  EXPECT_EQ(endpoint.output.datagrams.size(), 2U);
}

TEST_F(ReplicaStoreTest, NextIncarnationGetsEveryPublishedCorrespondent) {
  Publication publication = make_publication(1);
  publication.correspondents = {{10, make_locator(1, 10)}, {11, make_locator(1, 11)}};
  store.handle_publication(publication);
  publication.is_incremental = true;
  publication.correspondents = {{11, make_locator(1, 21)}, {12, make_locator(1, 12)}};
  store.handle_publication(publication);
  store.send_correspondents(owner.get_id(), publication.record.incarnation, make_locator(1, 1));
  EXPECT_TRUE(take_sent_correspondents().empty());

  owner = {{2}, 3, context.now};
  store.handle_publication(make_publication(2));
  EXPECT_EQ(take_sent_correspondents(),
            (std::vector<Correspondent>{
                {11, make_locator(1, 21)}, {12, make_locator(1, 12)}, {10, make_locator(1, 10)}}));
}

TEST_F(ReplicaStoreTest, OwnerGetsTheLatestRequestersThatSearchedForItRepeatedly) {
  const auto record_query = [&](StableId requester, std::uint8_t attempt) {
    store.handle_query({owner.get_id(), 1, attempt, requester, 1, make_locator(1, 2)});
  };
  for (StableId requester = 1; requester <= kMaxCachedRequesters + 1; ++requester) record_query(requester, 1);
  record_query(5, 2);
  record_query(5000, 0);
  store.handle_publication(make_publication(1));
  const std::vector<Correspondent> requesters = take_sent_correspondents();
  ASSERT_EQ(requesters.size(), kMaxCachedRequesters);
  EXPECT_EQ(requesters.front().id, 2U);
  EXPECT_EQ(requesters.back().id, 5U);
  context.now += kMaxConfirmInterval;
  store.handle_publication(make_publication(2));
  EXPECT_TRUE(take_sent_correspondents().empty());
}

TEST_F(ReplicaStoreTest, HandedOverRecordGetsNoCorrespondents) {
  Publication earlier = make_publication(1);
  earlier.age = 1s;
  owner = {{2}, 3, context.now};
  Publication current = make_publication(2);
  current.correspondents = {{10, make_locator(1, 10)}};
  store.handle_publication(current);
  store.handle_publication(earlier);
  EXPECT_TRUE(take_sent_correspondents().empty());
}

TEST_F(ReplicaStoreTest, CorrespondentsAreLimitedPerRecordAndInTotal) {
  std::size_t total_count = 0;
  for (std::uint8_t key = 2; key < 22; ++key) {
    owner = {{key}, 2, context.now};
    Publication publication = make_publication(1);
    publication.is_incremental = true;
    for (StableId id = 1; id <= 2 * kMaxPublishedCorrespondents; ++id) {
      publication.correspondents.push_back({id, make_locator(1, 2)});
      if (id % kMaxPublishedCorrespondents != 0) continue;
      store.handle_publication(publication);
      publication.correspondents.clear();
    }
    context.now += 1s;
    store.send_correspondents(owner.get_id(), 3, make_locator(1, 1));
    const std::size_t count = take_sent_correspondents().size();
    EXPECT_LE(count, kMaxPublishedCorrespondents);
    total_count += count;
  }
  EXPECT_EQ(total_count, kMaxStoredCorrespondents);
}

TEST_F(ReplicaStoreTest, RecordFollowsItsScopeIntoAnotherNetwork) {
  store.handle_publication(make_publication(5));
  group.addresses = {{.prefix = Prefix{9}.get_ancestor(1)}};
  EXPECT_EQ(store.find_locators(owner.get_id()), std::vector{make_locator(9, 5)});
}

TEST_F(ReplicaStoreTest, RecordForAnEmptyGroupWaitsUntilItExpires) {
  store.handle_publication(make_publication(1));
  EXPECT_FALSE(store.hand_over_records());
  EXPECT_EQ(store.get_record_count(), 1U);
  context.now += kRecordLifetime;
  EXPECT_TRUE(store.hand_over_records());
  EXPECT_EQ(store.get_record_count(), 0U);
}

}  // namespace
}  // namespace vento

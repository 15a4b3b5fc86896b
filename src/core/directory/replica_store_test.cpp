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

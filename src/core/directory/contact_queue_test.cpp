#include "directory/contact_queue.hpp"

#include <gtest/gtest.h>

#include "directory/test_node.hpp"

namespace vento {
namespace {

TEST(ContactQueueTest, EstimateFollowsTheServiceTime) {
  ContactQueue queue;
  for (StableId id = 1; id <= 500; ++id) queue.push_query({.nonce = 1, .requester = id});
  Instant now{};
  for (int count = 0; count < 100; ++count) EXPECT_EQ(queue.take_queries(now += 20ms).size(), 1U);
  EXPECT_EQ(queue.push_query({.nonce = 1, .requester = 500}), 0s);
  EXPECT_NEAR(queue.push_query({.nonce = 1, .attempt = 1, .requester = 500}) / 1ms, 8000, 100);
}

TEST(ContactQueueTest, ManyContactsWithATicketShareAPoll) {
  ContactQueue queue;
  for (StableId id = 1; id <= 20; ++id) queue.push_query({.nonce = 1, .requester = id, .ticket = Ticket{}});
  EXPECT_FALSE(queue.try_admit_query({.ticket = Ticket{}}));
  EXPECT_EQ(queue.take_queries({}).size(), 20U);
  EXPECT_TRUE(queue.try_admit_query({}));
  EXPECT_FALSE(queue.try_admit_query({}));
}

TEST(ContactQueueTest, RequesterRepeatsNothingWhileItsQueryWaits) {
  TestNode client(1, 1);
  client.resolver.route_id(7, make_locator(2));
  const Query query = decode_message<DirectMessage>(client.poll().datagrams.at(0).payload)
                          .value_or(DirectMessage{})
                          .query.value_or(Query{});
  client.resolver.handle_queue_notice({7, query.nonce + 1, 8s});
  EXPECT_EQ(client.count_datagrams(kLookupRetryInterval), 1U);
  client.resolver.handle_queue_notice({7, query.nonce, 8s});
  EXPECT_EQ(client.count_datagrams(10s), 0U);
  EXPECT_EQ(client.count_datagrams(400ms), 1U);
  client.resolver.handle_queue_notice({7, query.nonce, 1h});
  EXPECT_EQ(client.count_datagrams(client.context.start_time + kNonceLifetime - client.context.now), 1U);
  client.resolver.handle_queue_notice({7, query.nonce, 8s});
  EXPECT_EQ(client.count_datagrams(100ms), 0U);
}

TEST(ContactQueueTest, RepetitionsOfALateNodeDoNotGrowWithItsLookups) {
  TestNode server(1, 1);
  for (StableId id = 1; id <= 2000; ++id) server.resolver.route_id(id, make_locator(2));
  EXPECT_EQ(server.poll().datagrams.size(), 2000U);
  EXPECT_LT(server.count_datagrams(2s), 500U);
}

}  // namespace
}  // namespace vento

#include "directory/lookup_forwarder.hpp"

#include <gtest/gtest.h>

#include "directory/test_forwarder.hpp"

namespace vento {
namespace {

constexpr NetworkId kNetwork = 101;

Search make_search(StableId requester, std::uint64_t nonce, std::uint8_t attempt = 1) {
  return {{.target = 7,
           .nonce = nonce,
           .attempt = attempt,
           .requester = requester,
           .requester_locator = {0xfd, 0x76}},
          9,
          kHomeLevel};
}

class LookupForwarderTest : public testing::Test, public TestForwarder {
 protected:
  explicit LookupForwarderTest(std::size_t neighbor_count = 1) : TestForwarder(neighbor_count) {
    for (const NeighborStatus& status : links.get_neighbors())
      groups.set_summary(status.id, {.accepts_lookup_batches = true});
  }

  void set_low_rate() {
    network.left.conditions = network.right.conditions = {.delay = 25ms, .rate_kbit = 256};
    network.left.interface.rate_kbit = 256;
    links.set_interface(links.get_current_time(), network.left.interface);
    network.run_for(10s);
    ASSERT_TRUE(links.has_low_rate(neighbor));
  }

  /// Returns an answer for a locator behind the neighbor.
  RelayedDatagram make_answer(std::uint64_t nonce) {
    advertise_network(kNetwork);
    std::vector<KernelRoute> replaced_routes;
    std::vector<Ipv6Prefix> removed_routes;
    kernel_table.collect_changes(replaced_routes, removed_routes);
    const Ipv6Address locator = Prefix{kNetwork}.to_ipv6().address;
    return {.locator = locator,
            .message = {.answer = LocatorRecord{.incarnation = 1, .locator = locator, .nonce = nonce}},
            .is_only_copy = true};
  }

  template <typename Message>
  void receive_message(const Message& message, const Path& path = {}) {
    ASSERT_TRUE(relay.handle_message(
        neighbor, encode_message(Envelope{Message::kType, encode_message(message), path})));
  }

  const Incarnation peer = links.get_neighbor(neighbor).incarnation;
};

TEST_F(LookupForwarderTest, CopiesAndLookupsShareAMessage) {
  for (const Incarnation receiver : {5, 6, 5}) forwarder.send_search({peer, receiver}, make_search(1, 1));
  forwarder.send_search({peer}, make_search(2, 2));
  const std::vector<Envelope> envelopes = take_envelopes(1s);
  ASSERT_EQ(envelopes.size(), 1U);
  const auto batch = decode_message<LookupBatch>(envelopes[0].payload).value_or(LookupBatch{});
  ASSERT_EQ(batch.searches.size(), 2U);
  ASSERT_EQ(batch.searches[0].branches.size(), 2U);
  EXPECT_EQ(batch.searches[0].branches[1].path, Path{6});
}

TEST_F(LookupForwarderTest, EarlierVersionGetsASearchForEachBranch) {
  groups.set_summary(neighbor, {});
  for (const Incarnation receiver : {5, 6}) receive_message(make_search(1, 1), {peer, receiver});
  std::set<Path> paths;
  for (const Envelope& envelope : take_envelopes(1s)) {
    EXPECT_EQ(envelope.type, MessageType::kDirectorySearch);
    paths.insert(envelope.forward_path);
  }
  EXPECT_EQ(paths, (std::set<Path>{{5}, {6}}));
}

TEST_F(LookupForwarderTest, KernelForwardsAnAnswerToAnEarlierVersion) {
  groups.set_summary(neighbor, {});
  forwarder.send_datagram(make_answer(1));
  EXPECT_TRUE(take_envelopes(1s).empty());
  EXPECT_EQ(endpoint.output.datagrams.size(), 1U);
}

TEST_F(LookupForwarderTest, LaterAttemptReplacesTheOneThatWaits) {
  for (const std::uint8_t attempt : {1, 3, 2}) forwarder.send_search({peer}, make_search(1, 1, attempt));
  const std::vector<Search> searches = take_searches(1s);
  ASSERT_EQ(searches.size(), 1U);
  EXPECT_EQ(searches[0].query.attempt, 3);
}

TEST_F(LookupForwarderTest, AnswerEndsTheSearchThatWaits) {
  forwarder.send_search({peer}, make_search(1, 1));
  receive_message(LookupBatch{.datagrams = {make_answer(1)}});
  EXPECT_TRUE(take_searches(1s).empty());
  EXPECT_EQ(forwarder.take_datagrams().size(), 1U);
}

TEST_F(LookupForwarderTest, FloodOfOneRequesterDelaysNeitherAnotherNorAnAnswer) {
  set_low_rate();
  for (std::uint64_t nonce = 10; nonce < 5000; ++nonce) forwarder.send_search({peer}, make_search(1, nonce));
  take_envelopes(500ms);
  forwarder.send_search({peer}, make_search(2, 1));
  forwarder.send_datagram(make_answer(2));
  std::ptrdiff_t item_count = 0;
  for (const Envelope& envelope : take_envelopes(300ms)) {
    const auto batch = decode_message<LookupBatch>(envelope.payload).value_or(LookupBatch{});
    item_count +=
        std::ssize(batch.datagrams) +
        std::ranges::count(batch.searches, 2U, [](const auto& search) { return search.query.requester; });
  }
  EXPECT_EQ(item_count, 2);
  EXPECT_LE(take_searches(15s).size(), 1024U);
}

TEST_F(LookupForwarderTest, LookupsUseIdleCapacityAndLeaveTheBudgetToControlMessages) {
  set_low_rate();
  for (std::uint64_t nonce = 1; nonce <= 1000; ++nonce)
    forwarder.send_search({peer}, make_search(nonce, nonce));
  // The budget of control traffic would allow about 200.
  EXPECT_GE(take_searches(1500ms).size(), 500U);
  network.left.send_messages(Priority::kControl, 4, 1000);
  take_envelopes(350ms);
  EXPECT_EQ(network.right.messages[Priority::kControl].size(), 4U);
}

TEST_F(LookupForwarderTest, SlowLinkCarriesFewFirstAttemptsButEveryRetry) {
  set_low_rate();
  for (const auto& [attempt, expected_count] : {std::pair{0, 16U}, {1, 100U}}) {
    for (std::uint64_t nonce = 1; nonce <= 100; ++nonce)
      forwarder.send_search({peer}, make_search(1, nonce, attempt));
    const std::vector<Search> searches = take_searches(900ms);
    ASSERT_EQ(searches.size(), expected_count);
    EXPECT_TRUE(searches[0].query.has_crossed_slow_link);
  }
}

TEST_F(LookupForwarderTest, SearchOfAMergingNetworkDoesNotReturnOverTheSlowLink) {
  set_low_rate();
  receive_message(LookupBatch{.searches = {{make_search(1, 1).query, {{.level = Search::kWholeNetwork}}}}});
  ASSERT_TRUE(forwarder.take_search());
  for (const std::uint64_t nonce : {1, 2}) forwarder.send_search({peer}, make_search(1, nonce));
  const std::vector<Search> searches = take_searches(1s);
  ASSERT_EQ(searches.size(), 1U);
  EXPECT_EQ(searches[0].query.nonce, 2U);
}

TEST_F(LookupForwarderTest, LeafRelaysAnAnswerWithoutARoute) {
  RelayedDatagram answer = make_answer(1);
  answer.locator = Prefix{kNetwork + 1}.to_ipv6().address;
  forwarder.send_datagram(answer);
  EXPECT_EQ(take_envelopes(1s).size(), 1U);
}

struct RelayForwarderTest : LookupForwarderTest {
  RelayForwarderTest() : LookupForwarderTest(2) {}
};

TEST_F(RelayForwarderTest, AnswerWaitsForTheRouteToItsRequester) {
  RelayedDatagram answer = make_answer(1);
  answer.locator = Prefix{kNetwork + 1}.to_ipv6().address;
  forwarder.send_datagram(answer);
  EXPECT_TRUE(take_envelopes(1s).empty());
  advertise_network(kNetwork + 1);
  make_answer(1);
  EXPECT_EQ(take_envelopes(1s).size(), 1U);
}

TEST_F(LookupForwarderTest, EarlyAttemptCrossesASlowLinkForAFurtherNetwork) {
  set_low_rate();
  Search search{.query = make_search(1, 1).query, .networks = {101}};
  for (const auto& [network, expected_count] : {std::pair{102, 1U}, {103, 1U}, {102, 0U}}) {
    search.networks = {101, static_cast<NetworkId>(network)};
    ++search.query.attempt;
    forwarder.send_search({peer}, search);
    EXPECT_EQ(take_searches(100ms).size(), expected_count);
  }
}

TEST_F(LookupForwarderTest, CopyOfAQueryCountsAfterALinkWithLittleLoss) {
  network.left.conditions.loss_percent = network.right.conditions.loss_percent = 7;
  network.run_busy_for(120s);
  RelayedDatagram answer = make_answer(1);
  answer.is_only_copy = false;
  forwarder.send_datagram(answer);
  forwarder.send_datagram({answer.locator, {.query = make_search(1, 2).query}});
  const auto batch = decode_message<LookupBatch>(take_envelopes(1s).at(0).payload).value_or(LookupBatch{});
  EXPECT_FALSE(batch.datagrams.at(0).has_crossed_lossy_link);
  EXPECT_TRUE(batch.datagrams.at(1).has_crossed_lossy_link);
}

TEST_F(LookupForwarderTest, SlowLinkCarriesOneAttemptPerAnswerTime) {
  set_low_rate();
  for (const auto& [attempt, expected_count] : {std::pair{1, 1U}, {2, 0U}, {3, 1U}}) {
    forwarder.send_search({peer}, make_search(1, 1, attempt));
    EXPECT_EQ(take_searches(250ms).size(), expected_count);
  }
}

}  // namespace
}  // namespace vento

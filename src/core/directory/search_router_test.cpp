#include "directory/search_router.hpp"

#include <gtest/gtest.h>

#include "directory/test_forwarder.hpp"
#include "group/export_route.hpp"

namespace vento {
namespace {

TEST(SearchRouter, RepeatedSearchReachesTheOriginOfAnExport) {
  TestForwarder node;
  node.groups.get_global_routes().apply_update(
      node.neighbor, {.exports = {make_export_route({100, {0, 0, 0, 0, 3, 4}, 0}, kGlobalLevel)}});
  node.groups.poll();
  SearchRouter router(node.context.self, node.links, node.groups, node.forwarder);
  for (const std::uint8_t attempt : {1, 2}) {
    router.forward_search({{.target = 7, .nonce = 1, .attempt = attempt}, 9, 1});
    EXPECT_EQ(std::ssize(node.take_searches(1s)), attempt - 1);
  }
}

TEST(SearchRouter, RepeatedSearchReachesAnExporterInsideAGroup) {
  TestForwarder node;
  Membership& root = node.add_working_group(9, 3, {.network_id = 200, .state = BindingState::kActive});
  node.groups.set_summary(node.neighbor, {.memberships = {{9, 3, 1, true}}});
  root.routes.apply_update(
      node.neighbor, {.is_complete = true, .exports = {make_export_route({200, {0, 0, 0, 1, 3, 0}, 1}, 3)}});
  node.groups.poll();
  SearchRouter router(node.context.self, node.links, node.groups, node.forwarder);
  router.forward_search({{.target = 7, .nonce = 1, .attempt = 2, .requester_locator = {0xfd, 0x76}}, 9, 3});
  const std::vector<Search> searches = node.take_searches(1s);
  ASSERT_EQ(searches.size(), 1U);
  EXPECT_TRUE(searches.front().is_for_exporter);
}

class NetworkSearchTest : public testing::Test {
 protected:
  NetworkSearchTest() {
    for (const NetworkId id : networks) node.advertise_network(id);
  }

  std::vector<Search> take_searches() { return node.take_searches(5s); }

  const std::vector<NetworkId> networks{101, 102, 103};
  const Query query{.target = 7, .nonce = 1, .requester_locator = {0xfd, 0x76}};
  TestForwarder node;
  SearchRouter router{node.context.self, node.links, node.groups, node.forwarder};
};

TEST_F(NetworkSearchTest, NetworksBehindOneNeighborShareAMessage) {
  node.groups.set_summary(node.neighbor, {.is_leaf = true, .accepts_network_lists = true});
  router.start_search(query);
  const std::vector<Search> searches = take_searches();
  ASSERT_EQ(searches.size(), 1U);
  EXPECT_EQ(searches.front().networks, networks);
}

TEST_F(NetworkSearchTest, SearchOfOtherNetworksPrecedesThatOfANeighbor) {
  node.groups.set_summary(node.neighbor, {.accepts_network_lists = true});
  // A search for clones is not urgent, so the link keeps the order of its copies.
  router.start_search({.target = 7, .nonce = 1, .requester = 7, .requester_locator = {0xfd, 0x76}});
  const std::vector<Search> searches = take_searches();
  ASSERT_EQ(searches.size(), 2U);
  EXPECT_EQ(searches.front().networks, networks);
}

TEST_F(NetworkSearchTest, SearchForClonesContinuesBeyondANeighborWithTheSameNodeId) {
  node.groups.set_summary(node.neighbor, {.is_leaf = true, .accepts_network_lists = true});
  Query probe = query;
  probe.target = probe.requester = to_stable_id(node.links.get_neighbor(node.neighbor).node_id);
  router.start_search(probe);
  const std::vector<Search> searches = take_searches();
  ASSERT_EQ(searches.size(), 2U);
  EXPECT_EQ(searches.front().level, Search::kOwner);
  EXPECT_EQ(searches.back().networks, networks);

  // The first attempt of another requester goes only to that neighbor.
  ++probe.requester;
  router.start_search(probe);
  EXPECT_EQ(take_searches().size(), 1U);
}

TEST_F(NetworkSearchTest, ListEndsAtItsHopLimit) {
  node.groups.set_summary(node.neighbor, {.is_leaf = true, .accepts_network_lists = true});
  router.forward_search({.query = query, .networks = {101, 103, 104}, .hop_limit = 1});
  const Search search = take_searches().at(0);
  EXPECT_EQ(search.networks, (std::vector<NetworkId>{101, 103}));
  router.forward_search(search);
  // Both routes end at the neighbor, so their copies are equal.
  const std::vector<Search> searches = take_searches();
  ASSERT_EQ(searches.size(), 1U);
  EXPECT_EQ(searches.front().level, Search::kWholeNetwork);
  EXPECT_TRUE(searches.front().networks.empty());
}

TEST_F(NetworkSearchTest, MemberWithoutALocatorInALevelOneRootSearchesIt) {
  Membership& root = node.add_working_group(9, 1, {.network_id = 200, .state = BindingState::kActive});
  node.groups.set_summary(node.neighbor, {.memberships = {{9, 1, 1, true}}});
  root.routes.apply_update(node.neighbor,
                           {.routes = {{{DestinationKind::kChild, 1}, 0, 5}}, .is_complete = true});
  node.groups.poll();
  router.forward_search({query, 0, Search::kWholeNetwork});
  EXPECT_EQ(take_searches().size(), 1U);
}

TEST_F(NetworkSearchTest, ExporterPassesASearchOnToAReplicaInItsGroupOnce) {
  const Prefix locator{200, {}, 0};
  node.groups.get_global_routes().apply_update(node.neighbor,
                                               {.exports = {make_export_route(locator, kGlobalLevel)}});
  Membership& root = node.add_working_group(9, 1, {.network_id = 200, .state = BindingState::kActive});
  node.groups.set_summary(node.neighbor, {.memberships = {{9, 1, 1, true}}});
  root.routes.apply_update(node.neighbor,
                           {.routes = {{{DestinationKind::kChild, 1}, 0, 5}}, .is_complete = true});
  node.groups.set_inherited_locators({locator});
  node.groups.poll();
  // The node plays each role in turn: the sender to the exporter, the exporter, and the replica.
  Search search{query, 10, 1};
  search.query.attempt = 2;
  for (const std::uint8_t expected_level : {Search::kOwner, std::uint8_t{0}}) {
    router.forward_search(search);
    const std::vector<Search> searches = take_searches();
    ASSERT_EQ(searches.size(), 1U);
    search = searches.front();
    EXPECT_EQ(search.level, expected_level);
  }
  router.forward_search(search);
  router.forward_search({search.query, 0, Search::kOwner});
  EXPECT_TRUE(take_searches().empty());
}

}  // namespace
}  // namespace vento

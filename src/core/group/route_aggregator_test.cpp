#include "group/route_aggregator.hpp"

#include <gtest/gtest.h>

#include "group/test_layers.hpp"

namespace vento {
namespace {

/// A member of the level-2 root of network 100, whose coordinator is behind the neighbor.
class RouteAggregatorTest : public testing::Test, public TestLayers {
 public:
  RouteAggregatorTest() {
    scope.set_peer(neighbor, 1);
    groups.accept_view({1, {1, 1}, {{{.network_id = 100, .grant = 1, .deadline = Instant(100h)}}}}, 0);
    scope.apply_update(neighbor, {.routes = {{{DestinationKind::kVoter, 5}}}});
    groups.poll();
  }

  void apply_entries(const std::vector<ForwardingEntry>& entries) {
    std::vector<KernelRoute> replaced_routes;
    std::vector<Ipv6Prefix> removed_routes;
    aggregator.update_default_hops(groups.get_permits());
    std::vector<KernelRoute> routes;
    for (const SelectedRoute& selected : aggregator.select_routes(entries)) routes.push_back(selected.route);
    aggregator.collect_changes(routes, replaced_routes, removed_routes);
    for (const KernelRoute& route : replaced_routes) kernel_routes[route.prefix] = route;
    for (const Ipv6Prefix& prefix : removed_routes) EXPECT_EQ(kernel_routes.erase(prefix), 1U);
  }

  [[nodiscard]] InterfaceIndex find_interface(const Ipv6Prefix& destination) const {
    InterfaceIndex index = 0;
    for (const auto& [prefix, route] : kernel_routes) {
      if (prefix.contains(destination)) index = route.interface_index;
    }
    return index;
  }

  [[nodiscard]] ForwardingEntry make_neighbor_entry(const Prefix& prefix) const {
    return {make_kernel_route(links, prefix.to_ipv6(), neighbor)};
  }

  const Prefix root = Prefix{100}.get_ancestor(2);
  const ForwardingEntry own_network{{Prefix{100}.to_ipv6()}};
  RouteScope& scope = groups.found_group(1, 2)->routes;
  RouteAggregator aggregator{context, links, groups, {}};
  std::map<Ipv6Prefix, KernelRoute> kernel_routes;
};

TEST(DefaultHop, EndsAtTheHubOfALeafThatCoordinatesUnlessEitherHasVersion030) {
  for (const bool is_upgraded : {false, true}) {
    TestLayers leaf;
    const Membership& own_group = leaf.add_working_group(7, 1, {.network_id = 5, .grant = 1});
    leaf.groups.set_summary(leaf.neighbor,
                            {.memberships = {{7, 1, 1}}, .accepts_lookup_batches = is_upgraded});
    EXPECT_EQ(select_default_hop(leaf.links, leaf.groups, own_group), is_upgraded ? leaf.neighbor : 0);

    TestLayers hub(2);
    Membership& group = *hub.groups.found_group(7, 1);
    for (const NeighborStatus& peer : hub.links.get_neighbors()) {
      hub.groups.set_summary(
          peer.id, {.memberships = {{7, 1, 1}}, .is_leaf = true, .accepts_lookup_batches = is_upgraded});
    }
    group.routes.apply_update(hub.neighbor, {.routes = {{{DestinationKind::kVoter, 5}}}});
    EXPECT_EQ(select_default_hop(hub.links, hub.groups, group), is_upgraded ? 0 : hub.neighbor);
  }
}

TEST_F(RouteAggregatorTest, ALeafHasOneRoute) {
  apply_entries(
      {own_network, make_neighbor_entry(root.get_child(1)), make_neighbor_entry(root.get_child(2))});
  ASSERT_EQ(kernel_routes.size(), 1U);
  EXPECT_EQ(kernel_routes.begin()->second, make_neighbor_entry(Prefix{100}).route);
}

TEST_F(RouteAggregatorTest, OnlyAssignedAddressesCrossASaturatedLink) {
  fill_slow_link();
  apply_entries({own_network, make_neighbor_entry(root.get_child(1))});
  EXPECT_NE(find_interface(root.get_child(1).to_ipv6()), 0U);
  EXPECT_EQ(find_interface(root.get_child(2).to_ipv6()), 0U);
}

TEST_F(RouteAggregatorTest, TheCoordinatorDropsUnassignedAddresses) {
  const std::vector entries{own_network, make_neighbor_entry(root.get_child(1))};
  apply_entries(entries);
  scope.set_origin({{DestinationKind::kVoter, context.self}, 0, VoterState{1}.to_value()}, true);
  apply_entries(entries);
  context.now += 1s;
  apply_entries(entries);
  EXPECT_NE(find_interface(root.get_child(1).to_ipv6()), 0U);
  EXPECT_EQ(find_interface(root.get_child(2).to_ipv6()), 0U);
}

TEST_F(RouteAggregatorTest, AnIdentityWithTheQuorumDoesNotReturnPacketsToTheHolders) {
  scope.set_origin({{DestinationKind::kVoter, context.self}, 0, VoterState{1, false, true}.to_value()}, true);
  groups.poll();
  apply_entries({make_neighbor_entry(root)});
  EXPECT_EQ(find_interface(root.get_child(2).to_ipv6()), 0U);
}

TEST_F(RouteAggregatorTest, ASuspectChildYieldsOnlyToAnOwnerOutsideThePart) {
  ForwardingEntry owner = make_neighbor_entry(root);
  const ForwardingEntry child{.route = {root.get_child(1).to_ipv6(), 7}, .is_last_resort = true};
  apply_entries({owner, child});
  EXPECT_EQ(find_interface(child.route.prefix), owner.route.interface_index);
  owner.origin = neighbor;
  apply_entries({owner, child});
  EXPECT_EQ(find_interface(child.route.prefix), 7U);
}

TEST_F(RouteAggregatorTest, ADefaultHopThatMayForwardBackEndsAtOnce) {
  apply_entries({own_network});
  scope.set_origin({{DestinationKind::kVoter, context.self}, 0, VoterState{1}.to_value()}, true);
  apply_entries({own_network});
  EXPECT_EQ(find_interface(root.get_child(2).to_ipv6()), 0U);
}

TEST_F(RouteAggregatorTest, OnlyAPartWithoutQuorumPrefersTheCoveringRouteToAStaleOrSuspectOne) {
  std::vector entries{make_neighbor_entry(Prefix{100}), make_neighbor_entry(root.get_child(1)),
                      make_neighbor_entry(root.get_child(2))};
  entries[1].expiry = context.now + 1s;
  entries[2].is_last_resort = true;
  for (ForwardingEntry& entry : std::span(entries).subspan(1)) ++entry.route.interface_index;
  apply_entries(entries);
  EXPECT_EQ(kernel_routes.size(), 1U);

  scope.set_origin({{DestinationKind::kVoter, context.self}, 0, VoterState{1, false, true}.to_value()}, true);
  groups.poll();
  apply_entries(entries);
  EXPECT_EQ(kernel_routes.size(), 3U);
}

TEST_F(RouteAggregatorTest, ADefaultRouteCoversNoLocator) {
  apply_entries({{make_kernel_route(links, {}, neighbor)}, make_neighbor_entry(Prefix{101})});
  EXPECT_EQ(kernel_routes.size(), 2U);
}

TEST_F(RouteAggregatorTest, EveryEntryKeepsItsNextHop) {
  Random random(1);
  for (int step = 0; step < 200; ++step) {
    std::vector entries{own_network};
    const auto add_entry = [&](const Prefix& prefix) {
      if (random.draw_below(4) == 0) return;
      entries.emplace_back(make_neighbor_entry(prefix)).route.interface_index += random.draw_below(2);
    };
    for (Position group = 0; group < 4; ++group) {
      add_entry(root.get_child(group));
      for (Position node = 0; node < 4; ++node) add_entry(root.get_child(group).get_child(node));
    }
    apply_entries(entries);
    for (const ForwardingEntry& entry : std::span(entries).subspan(1))
      ASSERT_EQ(find_interface(entry.route.prefix), entry.route.interface_index) << "step " << step;
  }
}

}  // namespace
}  // namespace vento

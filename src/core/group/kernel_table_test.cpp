#include "group/kernel_table.hpp"

#include "group/gateway_routes.hpp"

#include <gtest/gtest.h>

#include "group/export_route.hpp"
#include "group/test_layers.hpp"

namespace vento {
namespace {

using RouteMap = std::map<Ipv6Prefix, KernelRoute>;

/// A member of three groups, of which the first two have the same prefix.
struct Forwarder : TestLayers {
  static constexpr GroupId kGroupCount = 3;

  Forwarder() {
    for (GroupId id = 1; id <= kGroupCount; ++id) {
      groups.found_group(id, 2)->routes.set_peer(neighbor, 1);
      const Binding root{.network_id = 100 + id / kGroupCount, .grant = id, .deadline = Instant(100h)};
      groups.accept_view({id, {1, 1}, {{root}}}, 0);
    }
    groups.poll();
    // These tests concern the routes to children.
    groups.get_global_routes().set_origins(DestinationKind::kNetwork, {});
  }

  void apply_changes() {
    std::vector<KernelRoute> replaced_routes;
    std::vector<Ipv6Prefix> removed_routes;
    table.collect_changes(replaced_routes, removed_routes);
    for (const KernelRoute& route : replaced_routes) kernel_routes[route.prefix] = route;
    for (const Ipv6Prefix& prefix : removed_routes) EXPECT_EQ(kernel_routes.erase(prefix), 1U);
  }

  KernelTable table{context, daemon, links, groups, {}};
  RouteMap kernel_routes;
};

TEST(KernelTable, TheOriginOfADrainingLocatorDropsItsPacketsOnceTheLocatorIsRemoved) {
  Forwarder node;
  const Prefix locator = Prefix{100}.get_ancestor(0);
  RouteScope& scope = node.groups.get_global_routes();
  scope.set_export_filter(node.neighbor, ExportFilter::kAll);
  const auto has_route_after_withdrawal = [&] {
    for (const bool is_present : {true, false})
      scope.set_origin(make_export_route(locator, kTopLevel + 1), is_present);
    node.apply_changes();
    const auto route = node.kernel_routes.find(locator.to_ipv6());
    return route != node.kernel_routes.end() && route->second.interface_index == 0;
  };
  node.groups.set_inherited_locators({locator});
  EXPECT_FALSE(has_route_after_withdrawal());
  node.groups.set_inherited_locators({});
  EXPECT_TRUE(has_route_after_withdrawal());
}

TEST(KernelTable, RestartPostponesAnUnreachableRoute) {
  Forwarder node;
  const KernelRoute inherited{Prefix{100}.get_ancestor(1).to_ipv6(), 7};
  KernelTable table(node.context, node.daemon, node.links, node.groups, {inherited});
  node.groups.find_group(1)->routes.set_origin({{DestinationKind::kChild, 0}}, true);
  std::vector<KernelRoute> replaced_routes;
  std::vector<Ipv6Prefix> removed_routes;
  table.collect_changes(replaced_routes, removed_routes);
  EXPECT_TRUE(replaced_routes.empty());

  node.context.now += kStaleRouteLifetime;
  table.collect_changes(replaced_routes, removed_routes);
  EXPECT_EQ(replaced_routes, std::vector{KernelRoute{inherited.prefix}});
  EXPECT_TRUE(removed_routes.empty());
}

TEST(KernelTable, AFallbackRouteToAnOwnGroupEndsNoInheritedRouteInsideIt) {
  TestLayers node;
  const Prefix group = Prefix{100}.get_ancestor(2).get_child(3);
  RouteScope& scope = node.add_working_group(1, 2, {.network_id = 100}).routes;
  node.add_working_group(2, 1, {.parent = 1, .position = 3});
  scope.set_peer(node.neighbor, 1);
  node.groups.poll();
  scope.set_origins(DestinationKind::kChild, {});
  scope.apply_update(node.neighbor, {.routes = {{{DestinationKind::kChild, 3}, kFallbackCost, 2}}});
  KernelTable table(node.context, node.daemon, node.links, node.groups, {{group.get_child(1).to_ipv6(), 7}});
  std::vector<KernelRoute> replaced_routes;
  std::vector<Ipv6Prefix> removed_routes;
  table.collect_changes(replaced_routes, removed_routes);
  ASSERT_NE(scope.find_route({DestinationKind::kChild, 3}), nullptr);
  EXPECT_TRUE(removed_routes.empty());
}

/// Returns whether a route of `cost` to a level-1 group, which the node is no member of, ends an inherited
/// route inside it.
bool is_inherited_route_removed(std::uint32_t cost, bool has_inherited_locator) {
  TestLayers node;
  const Prefix group = Prefix{100}.get_ancestor(2).get_child(3);
  RouteScope& scope = node.add_working_group(1, 2, {.network_id = 100}).routes;
  scope.set_peer(node.neighbor, 1);
  node.groups.poll();
  if (has_inherited_locator) node.groups.set_inherited_locators({group.get_child(0)});
  scope.apply_update(node.neighbor, {.routes = {{{DestinationKind::kChild, 3}, cost, 2}}});
  KernelTable table(node.context, node.daemon, node.links, node.groups, {{group.get_child(1).to_ipv6(), 7}});
  std::vector<KernelRoute> replaced_routes;
  std::vector<Ipv6Prefix> removed_routes;
  table.collect_changes(replaced_routes, removed_routes);
  return !removed_routes.empty();
}

TEST(KernelTable, OnlyAWorkingRouteToAnotherGroupEndsTheInheritedRoutesInsideIt) {
  EXPECT_TRUE(is_inherited_route_removed(0, false));
  EXPECT_FALSE(is_inherited_route_removed(0, true));
  EXPECT_FALSE(is_inherited_route_removed(2 * kFailedGroupCost, false));
}

TEST(KernelTable, IgnoresAGatewayToAMeshSpaceOrAShortPrefix) {
  Forwarder node;
  const Ipv6Prefix external_prefix{{0x20, 0x01, 0x0d, 0xb8}, 32};
  for (const Ipv6Prefix& prefix :
       {external_prefix, Ipv6Prefix{{0x20}, 3}, kLocatorSpace, kStableSpace, Prefix{7}.to_ipv6()})
    node.groups.get_global_routes().apply_update(node.neighbor, {.routes = {make_gateway_route(prefix, 1)}});
  node.apply_changes();
  EXPECT_EQ(node.kernel_routes.size(), 1U);
  EXPECT_TRUE(node.kernel_routes.contains(external_prefix));
}

TEST(KernelTable, PrefersAnExportToAChildOnlyIfTheChildIsSuspect) {
  for (const bool is_suspect : {false, true}) {
    Forwarder node;
    ScopeUpdate update{.routes = {{{DestinationKind::kChild, 3}}},
                       .exports = {make_export_route({100, {0, 0, 0, 0, 3, 0}, 1}, 2)}};
    update.routes[0].is_suspect = update.exports[0].is_suspect = is_suspect;
    node.groups.find_group(1)->routes.apply_update(node.neighbor, update);
    node.groups.find_group(1)->routes.admit_exports([](const Route&) { return true; });
    EXPECT_EQ(node.table.compute_routes().at(0).is_export, is_suspect);
  }
}

TEST(KernelTable, PrefersASuspectExportToAFallbackChild) {
  Forwarder node;
  ScopeUpdate update{.routes = {{{DestinationKind::kChild, 3}, kFallbackCost}},
                     .exports = {make_export_route({100, {0, 0, 0, 0, 3, 0}, 1}, 2)}};
  update.exports[0].is_suspect = true;
  node.groups.find_group(1)->routes.apply_update(node.neighbor, update);
  node.groups.find_group(1)->routes.admit_exports([](const Route&) { return true; });
  EXPECT_TRUE(node.table.compute_routes().at(0).is_export);
}

/// Forwards by an export through its first neighbor, and advertises it to `dependent`.
struct ExportDrainTest : testing::Test, TestLayers {
  ExportDrainTest() : TestLayers(2) {
    for (const NeighborStatus& status : links.get_neighbors()) {
      if (status.id != neighbor) dependent = status.id;
    }
    groups.set_summary(dependent, {});
    EXPECT_FALSE(is_removed_after(neighbor, {.exports = {route}}));
  }

  bool is_removed_after(NeighborId sender, ScopeUpdate update) {
    groups.get_global_routes().apply_update(sender, std::move(update));
    groups.poll();
    std::vector<KernelRoute> replaced_routes;
    std::vector<Ipv6Prefix> removed_routes;
    table.collect_changes(replaced_routes, removed_routes);
    return !removed_routes.empty();
  }

  bool take_acknowledgment() {
    std::vector<ScopeUpdate> updates;
    std::size_t size = 0;
    groups.get_global_routes().collect_updates(neighbor, updates, size);
    return !updates.empty() && contains(updates.back().drained_exports, route.destination.id);
  }

  NeighborId dependent = 0;
  Route route = make_export_route({100, {0, 0, 0, 0, 3, 4}, 0}, kGlobalLevel);
  KernelTable table{context, daemon, links, groups, {}};
};

TEST_F(ExportDrainTest, AWithdrawnExportStaysUntilEveryPeerHasAcknowledged) {
  route.is_withdrawn = true;
  EXPECT_FALSE(is_removed_after(neighbor, {.exports = {route}}));
  context.now += 500ms;
  EXPECT_FALSE(is_removed_after(dependent, {}));
  EXPECT_FALSE(take_acknowledgment());
  EXPECT_TRUE(is_removed_after(dependent, {.drained_exports = {route.destination.id}}));
  EXPECT_TRUE(take_acknowledgment());
}

// A report may ask for the routes before the next pass, when the link layer has forgotten the neighbor.
TEST_F(ExportDrainTest, ADrainHasNoRouteThroughALostNeighbor) {
  groups.remove_neighbor(neighbor);
  EXPECT_EQ(std::ranges::count(table.compute_routes(), true, &KernelTable::Entry::is_export), 0);
}

TEST_F(ExportDrainTest, ASuspectOverlappingExportDrainsUntilTheTimeout) {
  route.is_suspect = route.is_overlapping = true;
  EXPECT_FALSE(is_removed_after(neighbor, {.exports = {route}}));
  context.now += 2s;
  EXPECT_TRUE(is_removed_after(dependent, {}));
}

TEST(KernelTable, ForwardsToALostLocatorButNotToAReleasedOne) {
  for (const bool is_released : {false, true}) {
    TestLayers node;
    RouteScope& scope = node.add_working_group(1, 1, {.network_id = 100}).routes;
    scope.set_peer(node.neighbor, 1);
    node.groups.poll();
    KernelTable table(node.context, node.daemon, node.links, node.groups, {});
    std::vector<KernelRoute> replaced_routes;
    std::vector<Ipv6Prefix> removed_routes;
    Route route{.destination = {DestinationKind::kChild, 5}, .path = {77}, .origination = 7};
    scope.apply_update(node.neighbor, {.routes = {route}});
    table.collect_changes(replaced_routes, removed_routes);
    route.is_withdrawn = true;
    scope.apply_update(node.neighbor, {.routes = {route}, .ended_originations = {is_released ? 7U : 8U}});
    table.collect_changes(replaced_routes, removed_routes);
    EXPECT_EQ(replaced_routes.back().prefix, Prefix{100}.get_ancestor(1).get_child(5).to_ipv6());
    EXPECT_NE(replaced_routes.back().interface_index, 0U);
    // This node is the coordinator, so the enclosing route is `unreachable`.
    EXPECT_EQ(removed_routes.size(), is_released ? 1 : 0);
  }
}

/// Has two neighbors, of which the first has advertised a network for 5 s with the path `GetParam()`.
struct LostRouteTest : testing::TestWithParam<Path>, TestLayers {
  LostRouteTest() : TestLayers(2) {
    advertise_route(0, {.cost = 1000, .path = GetParam()});
    context.now += 5s;
  }

  void advertise_route(std::size_t index, Route route) {
    route.destination = {DestinationKind::kNetwork, 100};
    route.value = kLargeNetwork;
    groups.set_summary(neighbors[index].id, {});
    groups.get_global_routes().apply_update(neighbors[index].id, {.routes = {route}});
    groups.poll();
    table.collect_changes(replaced_routes, removed_routes);
  }

  std::vector<NeighborStatus> neighbors = links.get_neighbors();
  KernelTable table{context, daemon, links, groups, {}};
  std::vector<KernelRoute> replaced_routes;
  std::vector<Ipv6Prefix> removed_routes;
};
INSTANTIATE_TEST_SUITE_P(Paths, LostRouteTest, testing::Values(Path{}, Path{77}));

TEST_P(LostRouteTest, ReturnsToItsSettledNextHopUnlessThatWasTheOrigin) {
  advertise_route(1, {.path = {78}});
  advertise_route(0, {.is_withdrawn = true});
  advertise_route(1, {.is_withdrawn = true});
  EXPECT_EQ(replaced_routes.back().gateway, neighbors[1].info.address);
  context.now += 2 * kRouteHoldTime;
  table.collect_changes(replaced_routes, removed_routes);
  EXPECT_EQ(replaced_routes.back().gateway == neighbors[0].info.address, !GetParam().empty());
  EXPECT_EQ(removed_routes.size(), GetParam().empty() ? 1 : 0);
}

TEST_P(LostRouteTest, EndsIfItNeverHadASettledNextHop) {
  advertise_route(0, {.is_withdrawn = true});
  context.now += 2 * kStaleRouteLifetime;
  advertise_route(0, {.is_withdrawn = true});
  context.now += 2 * kStaleRouteLifetime;
  advertise_route(1, {.path = {78}});
  advertise_route(1, {.is_withdrawn = true});
  ASSERT_TRUE(table.has_stale_routes());
  context.now += 2 * kRouteHoldTime;
  table.collect_changes(replaced_routes, removed_routes);
  EXPECT_FALSE(table.has_stale_routes());
}

/// A member of a group whose only voter and child 3 are behind `border`. `exit` is another member, and
/// `outsider` is not in the group. The group is the level-2 root of network 100.
struct SplitGroupTest : testing::Test, TestLayers {
  SplitGroupTest() : TestLayers(3) {
    groups.accept_view({1, {1, 1}, {{{.network_id = 100, .grant = 1, .deadline = Instant(100h)}}}}, 0);
    groups.set_summary(outsider, {});
    for (const NeighborId peer : {border, exit}) {
      groups.set_summary(peer, {.memberships = {{1, 2, 1, true}}});
      scope.apply_update(peer, {.is_complete = true, .unused_children = UnusedChildren{}});
    }
    advertise_routes(false);
    context.now += 5s;
  }

  void apply_update(RouteScope& target, NeighborId sender, ScopeUpdate update) {
    target.apply_update(sender, std::move(update));
    for (int pass = 0; pass < 3; ++pass) {
      groups.poll();
      std::vector<KernelRoute> replaced_routes;
      std::vector<Ipv6Prefix> removed_routes;
      table.collect_changes(replaced_routes, removed_routes);
      for (const KernelRoute& route : replaced_routes) kernel_routes[route.prefix] = route;
      for (const Ipv6Prefix& prefix : removed_routes) kernel_routes.erase(prefix);
    }
  }

  void advertise_routes(bool is_suspect) {
    ScopeUpdate update{
        .routes = {{{DestinationKind::kVoter, 5}, 0, VoterState{1, false, true}.to_value(), {77}},
                   {{DestinationKind::kChild, 3}, 0, 9, {77}}}};
    for (Route& route : update.routes) route.is_suspect = is_suspect;
    apply_update(scope, border, update);
  }

  /// Makes the route to the voter suspect, and selects a route to the owner through `outsider`.
  void yield_to_owner() {
    advertise_routes(true);
    context.now += kRouteHoldTime;
    apply_update(groups.get_global_routes(), outsider,
                 {.routes = {{{DestinationKind::kNetwork, 100}, 0, kLargeNetwork, {78}}}, .answer = 100});
  }

  /// Returns 0 if the kernel drops the packets to `destination`.
  [[nodiscard]] NeighborId find_next_hop(const Prefix& destination) const {
    Ipv6Address gateway{};
    for (const auto& [prefix, route] : kernel_routes) {
      if (prefix.contains(destination.to_ipv6())) gateway = route.gateway;
    }
    for (const NeighborStatus& status : neighbors) {
      if (status.info.address == gateway) return status.id;
    }
    return 0;
  }

  Bytes take_unused_children(NeighborId peer) {
    std::vector<ScopeUpdate> updates;
    std::size_t size = 0;
    scope.collect_updates(peer, updates, size);
    return updates.empty() ? Bytes() : updates.back().unused_children.value_or(UnusedChildren{}).positions;
  }

  const std::vector<NeighborStatus> neighbors = links.get_neighbors();
  const NeighborId border = neighbors[0].id;
  const NeighborId exit = neighbors[1].id;
  const NeighborId outsider = neighbors[2].id;
  const Prefix child = Prefix{100}.get_ancestor(2).get_child(3);
  const ScopeUpdate unused_report{.unused_children = UnusedChildren{{3}}};
  RouteScope& scope = groups.found_group(1, 2)->routes;
  KernelTable table{context, daemon, links, groups, {}};
  RouteMap kernel_routes;
};

TEST_F(SplitGroupTest, ASuspectChildYieldsOnlyAfterThePeersThatForwardByIt) {
  yield_to_owner();
  context.now += 1h;
  apply_update(scope, exit, {});
  EXPECT_EQ(find_next_hop(child), border);
  EXPECT_EQ(take_unused_children(border), Bytes());
  apply_update(scope, exit, unused_report);
  EXPECT_EQ(find_next_hop(child), outsider);
  EXPECT_EQ(take_unused_children(border), Bytes{3});
}

TEST_F(SplitGroupTest, AFallbackChildYieldsOnceThePeerTowardsTheOwnerHas) {
  const Prefix fallback = Prefix{100}.get_ancestor(2).get_child(4);
  apply_update(scope, border, {.routes = {{{DestinationKind::kChild, 4}, kFallbackCost, 8}}});
  advertise_routes(true);
  context.now += kRouteHoldTime;
  apply_update(groups.get_global_routes(), exit,
               {.routes = {{{DestinationKind::kNetwork, 100}, 0, kLargeNetwork, {78}}}, .answer = 100});
  EXPECT_EQ(find_next_hop(fallback), border);
  apply_update(scope, exit, {.unused_children = UnusedChildren{{4}}});
  EXPECT_EQ(find_next_hop(fallback), exit);
}

TEST_F(SplitGroupTest, AReportDoesNotCountForTheNextSuspicion) {
  advertise_routes(true);
  apply_update(scope, exit, unused_report);
  ASSERT_FALSE(scope.is_dependent(exit, 3));
  advertise_routes(false);
  take_unused_children(exit);
  advertise_routes(true);
  EXPECT_TRUE(scope.is_dependent(exit, 3));
}

TEST_F(SplitGroupTest, RepeatsItsReportAfterARecoveryThatEndsWithinOnePass) {
  yield_to_owner();
  apply_update(scope, exit, unused_report);
  ASSERT_EQ(take_unused_children(border), Bytes{3});
  scope.apply_update(border, {.routes = {{{DestinationKind::kChild, 3}, 0, 9, {77}}}});
  advertise_routes(true);
  EXPECT_EQ(take_unused_children(border), Bytes{3});
}

TEST_F(SplitGroupTest, ASuspectChildDoesNotWaitForAPeerThatSendsNoReports) {
  scope.set_peer(exit, 2);
  scope.apply_update(exit, {.is_complete = true});
  yield_to_owner();
  EXPECT_EQ(find_next_hop(child), outsider);
}

TEST_F(SplitGroupTest, AnExportReplacesASuspectChildOnlyAfterItsNextHopHasSwitched) {
  advertise_routes(true);
  apply_update(groups.get_global_routes(), exit, {.exports = {make_export_route(child, kGlobalLevel)}});
  EXPECT_EQ(find_next_hop(child), border);
  apply_update(scope, exit, unused_report);
  EXPECT_EQ(find_next_hop(child), exit);
}

TEST_F(SplitGroupTest, ASuspectExportDoesNotHideTheOwner) {
  Route route = make_export_route(child.get_child(1), 2);
  route.is_suspect = true;
  apply_update(scope, border, {.exports = {route}});
  yield_to_owner();
  EXPECT_EQ(find_next_hop(child.get_child(1)), border);
  ScopeUpdate update = unused_report;
  update.drained_exports = {route.destination.id};
  apply_update(scope, exit, update);
  EXPECT_EQ(find_next_hop(child.get_child(1)), outsider);
}

TEST_F(SplitGroupTest, AChildThatIsAlsoExportedOutlastsItsAdjacency) {
  advertise_routes(true);
  apply_update(groups.get_global_routes(), border, {.exports = {make_export_route(child, kGlobalLevel)}});
  groups.remove_neighbor(border);
  apply_update(scope, exit, {});
  EXPECT_TRUE(table.has_stale_routes());
}

TEST_F(SplitGroupTest, AStaleRouteEndsWhenItsNextHopLeavesTheGroup) {
  apply_update(scope, exit, {.routes = {{{DestinationKind::kChild, 4}, 0, 8, {78}}}});
  context.now += 5s;
  apply_update(scope, exit,
               {.routes = {{.destination = {DestinationKind::kChild, 4}, .is_withdrawn = true}}});
  ASSERT_TRUE(table.has_stale_routes());
  groups.set_summary(exit, {});
  apply_update(scope, border, {});
  EXPECT_FALSE(table.has_stale_routes());
}

TEST_F(SplitGroupTest, AStaleRouteEndsWhenItsOriginReturnsWithoutIt) {
  apply_update(scope, exit, {.routes = {{{DestinationKind::kChild, 4}, 0, 8}}});
  context.now += 5s;
  groups.remove_neighbor(exit);
  apply_update(scope, border, {});
  context.now += 1s;
  apply_update(scope, border, {});
  groups.set_summary(exit, {.memberships = {{1, 2, 1, true}}});
  apply_update(scope, exit, {});
  ASSERT_TRUE(table.has_stale_routes());
  apply_update(scope, exit, {.is_complete = true});
  EXPECT_FALSE(table.has_stale_routes());
}

TEST_F(SplitGroupTest, AStaleRouteLastsUntilItsReturnedOriginHasSentItsRoutes) {
  apply_update(scope, exit, {.routes = {{{DestinationKind::kChild, 4}, 0, 8}}});
  context.now += 5s;
  groups.remove_neighbor(exit);
  apply_update(scope, border, {});
  gossip.add_neighbor(exit);
  for (int count = 0; count < 6; ++count) {
    context.now += 1s;
    apply_update(scope, border, {});
  }
  EXPECT_TRUE(table.has_stale_routes());
  context.now += 1s;
  apply_update(groups.get_global_routes(), exit, {.is_complete = true});
  EXPECT_FALSE(table.has_stale_routes());
}

TEST_F(SplitGroupTest, TheDefaultHopIsNoMemberThatYieldsTheGroup) {
  const Prefix unassigned = Prefix{100}.get_ancestor(2).get_child(2);
  Route network{{DestinationKind::kNetwork, 100}, 0, kLargeNetwork};
  apply_update(groups.get_global_routes(), border, {.routes = {network}, .is_complete = true});
  EXPECT_EQ(find_next_hop(unassigned), border);
  network.is_withdrawn = true;
  apply_update(groups.get_global_routes(), border, {.routes = {network}});
  EXPECT_EQ(find_next_hop(unassigned), 0U);
  EXPECT_EQ(find_next_hop(child), border);
}

TEST(KernelTable, DropsThePacketsForAnOwnLocatorUnderARemovedPrefix) {
  TestLayers node;
  Membership& group = node.add_working_group(1, 1, {.network_id = 100, .state = BindingState::kRemoving});
  node.groups.poll();
  group.routes.set_origin({{DestinationKind::kChild, 5}}, true);
  const auto entries = KernelTable(node.context, node.daemon, node.links, node.groups, {}).compute_routes();
  ASSERT_FALSE(entries.empty());
  EXPECT_EQ(entries.back().route, KernelRoute{Prefix{100}.get_ancestor(1).get_child(5).to_ipv6()});
}

TEST(KernelTable, IncrementalChangesAddUpToTheFullTable) {
  Forwarder node;
  Random random(1);
  for (int step = 1; step <= 2000; ++step) {
    SCOPED_TRACE(step);
    RouteScope& scope = node.groups.find_group(1 + random.draw_below(Forwarder::kGroupCount))->routes;
    Route route{{DestinationKind::kChild, random.draw_below(8)}};
    if (random.draw_below(4) == 0) {
      scope.set_origin(route, true);
    } else {
      route.is_withdrawn = random.draw_below(2) == 0;
      scope.apply_update(node.neighbor, {.routes = {route}});
    }
    node.apply_changes();

    const auto expected = node.table.compute_routes();
    for (const auto& entry : expected) ASSERT_EQ(node.kernel_routes[entry.route.prefix], entry.route);
    if (step % 50 != 0) continue;
    node.context.now += 2 * kStaleRouteLifetime;
    node.apply_changes();
    ASSERT_EQ(node.kernel_routes.size(), expected.size());
  }
}

}  // namespace
}  // namespace vento

#include "group/kernel_table.hpp"

#include "group/gateway_routes.hpp"

#include <gtest/gtest.h>

#include "group/export_route.hpp"
#include "group/test_layers.hpp"
#include "routing/permit_table.hpp"

namespace vento {
namespace {

using RouteMap = std::map<Ipv6Prefix, KernelRoute>;

/// The neighbors give no permits, as with version 0.3.0, so each selected route is installed at once.
struct LegacyLayers : TestLayers {
  explicit LegacyLayers(std::size_t neighbor_count = 1) : TestLayers(neighbor_count) {
    for (const NeighborStatus& status : links.get_neighbors())
      groups.get_permits().handle_batch(status.id, std::nullopt);
  }
};

/// A member of three groups, of which the first two have the same prefix.
struct Forwarder : LegacyLayers {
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

TEST(KernelTable, ALateJoinerHasARouteToItsLocatorBeforeItInstallsIt) {
  LegacyLayers node;
  Membership& group = node.add_working_group(1, 1, {.network_id = 100});
  group.routes.set_origins(DestinationKind::kVoter, {});
  group.routes.set_peer(node.neighbor, 1);
  node.groups.set_summary(node.neighbor, {{{1, 1, 1, true}}});
  node.groups.get_own_state().add_binding(
      {.parent = 1, .position = 3, .grant = 2, .state = BindingState::kAnnounced, .deadline = Instant(100h)});
  node.groups.poll();
  ASSERT_TRUE(node.groups.get_own_addresses().empty());
  KernelTable table(node.context, node.daemon, node.links, node.groups, {});
  std::vector<KernelRoute> replaced_routes;
  std::vector<Ipv6Prefix> removed_routes;
  table.collect_changes(replaced_routes, removed_routes);
  const KernelRoute expected_route{Prefix{100}.get_ancestor(1).get_child(3).to_ipv6()};
  EXPECT_TRUE(contains(node.groups.get_permits().list_routes(), expected_route));
}

TEST(KernelTable, AFallbackRouteToAnOwnGroupEndsNoInheritedRouteInsideIt) {
  LegacyLayers node;
  const Prefix group = Prefix{100}.get_ancestor(2).get_child(3);
  RouteScope& scope = node.add_working_group(1, 2, {.network_id = 100}).routes;
  node.add_working_group(2, 1, {.parent = 1, .position = 3});
  scope.set_peer(node.neighbor, 1);
  node.groups.poll();
  scope.set_origins(DestinationKind::kChild, {});
  scope.apply_update(node.neighbor, {.routes = {{{DestinationKind::kChild, 3}, kFallbackCost, 2}}});
  // A member that has just stopped originating the child selects no other path during the hold time.
  node.context.now += kSelectionDelay;
  scope.poll();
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
  LegacyLayers node;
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

TEST(KernelTable, ForwardsToALostLocatorButNotToAReleasedOne) {
  for (const bool is_released : {false, true}) {
    LegacyLayers node;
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
    node.context.now += PermitTable::kDrainTime;
    table.collect_changes(replaced_routes, removed_routes);
    EXPECT_EQ(replaced_routes.back().prefix, Prefix{100}.get_ancestor(1).get_child(5).to_ipv6());
    EXPECT_NE(replaced_routes.back().interface_index, 0U);
    // This node is the coordinator, so the enclosing route is `unreachable`.
    EXPECT_EQ(removed_routes.size(), is_released ? 1 : 0);
  }
}

/// A member of a group whose only voter and child 3 are behind `border`. `exit` is another member, and
/// `outsider` is not in the group. The group is the level-2 root of network 100.
struct SplitGroupTest : testing::Test, LegacyLayers {
  SplitGroupTest() : LegacyLayers(3) {
    groups.accept_view({1, {1, 1}, {{{.network_id = 100, .grant = 1, .deadline = Instant(100h)}}}}, 0);
    groups.set_summary(outsider, {});
    for (const NeighborId peer : {border, exit}) {
      groups.set_summary(peer, {.memberships = {{1, 2, 1, true}}});
      scope.apply_update(peer, {.is_complete = true});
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
    context.now += kSelectionDelay;
    apply_update(groups.get_global_routes(), outsider,
                 {.routes = {{{DestinationKind::kNetwork, 100}, 0, kLargeNetwork, {78}}}});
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

  const std::vector<NeighborStatus> neighbors = links.get_neighbors();
  const NeighborId border = neighbors[0].id;
  const NeighborId exit = neighbors[1].id;
  const NeighborId outsider = neighbors[2].id;
  const Prefix child = Prefix{100}.get_ancestor(2).get_child(3);
  RouteScope& scope = groups.found_group(1, 2)->routes;
  KernelTable table{context, daemon, links, groups, {}};
  RouteMap kernel_routes;
};

TEST_F(SplitGroupTest, SuspectAndFallbackRoutesDoNotHideTheOwner) {
  const Prefix fallback = Prefix{100}.get_ancestor(2).get_child(4);
  Route route = make_export_route(child.get_child(1), 2);
  route.is_suspect = true;
  apply_update(scope, border,
               {.routes = {{{DestinationKind::kChild, 4}, kFallbackCost, 8}}, .exports = {route}});
  yield_to_owner();
  context.now += PermitTable::kDrainTime;
  apply_update(scope, exit, {});
  for (const Prefix& prefix : {child, fallback, child.get_child(1)})
    EXPECT_EQ(find_next_hop(prefix), outsider);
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

TEST(KernelTable, IncrementalChangesAddUpToTheFullTable) {
  Forwarder node;
  node.groups.get_global_routes().apply_update(node.neighbor, {.is_complete = true});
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
    for (const Duration delay : {2 * kStaleRouteLifetime, PermitTable::kDrainTime}) {
      node.context.now += delay;
      node.apply_changes();
    }
    ASSERT_EQ(node.kernel_routes.size(), expected.size());
  }
}

}  // namespace
}  // namespace vento

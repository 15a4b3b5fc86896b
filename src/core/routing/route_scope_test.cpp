#include "routing/route_scope.hpp"

#include <gtest/gtest.h>

#include <set>

#include "link/test_network.hpp"

namespace vento {
namespace {

constexpr Destination kDestination{DestinationKind::kChild, 5};
constexpr Incarnation kOrigin = 99;

/// A scope with two synchronized peers.
class RouteScopeTest : public testing::Test {
 protected:
  explicit RouteScopeTest(std::size_t peer_count = 2) : network(1, {}, peer_count + 1) {
    network.run_for(1s);
    scope.enable_advertising();
    peers = network.left.link->get_neighbors();
    for (const NeighborStatus& peer : peers) {
      scope.set_peer(peer.id, 1);
      scope.apply_update(peer.id, {.is_complete = true});
    }
  }

  void advertise_path(std::size_t peer_index, const Path& path) {
    const auto cost = static_cast<std::uint32_t>(16 * path.size());
    scope.apply_update(peers.at(peer_index).id, {.routes = {{kDestination, cost, kOrigin, path}}});
  }

  void withdraw_path(std::size_t peer_index) {
    scope.apply_update(peers.at(peer_index).id,
                       {.routes = {{.destination = kDestination, .is_withdrawn = true}}});
  }

  std::vector<ScopeUpdate> take_updates(std::size_t peer_index) {
    std::vector<ScopeUpdate> updates;
    std::size_t size = 0;
    scope.collect_updates(peers.at(peer_index).id, updates, size);
    return updates;
  }

  /// Returns 0 if there is no route.
  NeighborId get_next_hop_after_hold_time() {
    context.now += kSelectionDelay;
    scope.poll();
    const Route* route = scope.find_route(kDestination);
    return route != nullptr ? route->next_hop : 0;
  }

  link_test::Network network;
  Context context{Instant(1h), kDefaultGroupSizes, 300s, {1}};
  RouteScope scope{context, *network.left.link};
  std::vector<NeighborStatus> peers;
};

TEST_F(RouteScopeTest, SelectsByTheFractionOfACostAndAdvertisesOnlyAChangeThatMatters) {
  const auto advertise_cost = [&](std::size_t peer_index, std::uint64_t fine_cost) {
    Route route{.destination = kDestination, .value = kOrigin, .path = {kOrigin}};
    std::tie(route.cost, route.cost_discount) = split_fine_cost(fine_cost);
    scope.apply_update(peers.at(peer_index).id, {.routes = {route}});
  };
  advertise_cost(0, 1270);
  advertise_cost(1, 1260);
  EXPECT_EQ(scope.find_route(kDestination)->next_hop, peers[1].id);
  EXPECT_EQ(take_updates(0).at(0).routes.at(0).get_fine_cost(), 1260 + peers[1].info.get_fine_cost());
  advertise_cost(1, 1210);
  EXPECT_TRUE(take_updates(0).empty());
  advertise_cost(1, 1160);
  EXPECT_EQ(take_updates(0).at(0).routes.at(0).get_fine_cost(), 1160 + peers[1].info.get_fine_cost());
}

TEST_F(RouteScopeTest, IgnoresThePathsToAReleasedChild) {
  Route route{kDestination, 16, kOrigin, {kOrigin}};
  route.origination = 7;
  for (const NeighborStatus& peer : peers) scope.apply_update(peer.id, {.routes = {route}});
  route.is_withdrawn = true;
  scope.apply_update(peers[0].id, {.routes = {route}, .ended_originations = {7}});
  EXPECT_TRUE(scope.is_released(kDestination));
  EXPECT_EQ(get_next_hop_after_hold_time(), 0);
}

TEST_F(RouteScopeTest, AnnouncesTheReleaseOfAChild) {
  scope.set_origin({kDestination}, true);
  const std::uint32_t origination = scope.find_route(kDestination)->origination;
  scope.set_origin({kDestination}, false);
  std::vector<ScopeUpdate> updates;
  std::size_t size = 0;
  scope.collect_updates(peers[0].id, updates, size);
  EXPECT_EQ(updates.at(0).ended_originations, std::vector{origination});
}

TEST_F(RouteScopeTest, ReportsAnOverflowOfExportsAndStillAcceptsChildren) {
  ScopeUpdate update;
  for (std::uint64_t key = 1; key <= kMaxDestinationsPerScope; ++key)
    update.exports.push_back({{DestinationKind::kExport, key}});
  EXPECT_FALSE(scope.has_export_overflow());
  scope.apply_update(peers[0].id, update);
  scope.admit_exports([](const Route&) { return true; });
  EXPECT_TRUE(scope.has_export_overflow());
  advertise_path(0, {kOrigin});
  EXPECT_NE(scope.find_route(kDestination), nullptr);
}

TEST_F(RouteScopeTest, AnswersTheQueriesAndWithdrawalsOfVersion030) {
  const Route route{.destination = {DestinationKind::kExport, 1}, .is_withdrawn = true};
  scope.apply_update(peers[0].id, {.query = 7, .exports = {route}, .unused_children = UnusedChildren{}});
  scope.apply_update(peers[1].id, {.exports = {route}});
  const ScopeUpdate answer = take_updates(0).at(0);
  EXPECT_EQ(answer.answer, 7U);
  EXPECT_TRUE(answer.drained_exports.empty());
  context.now += kSelectionDelay;
  scope.poll();
  EXPECT_EQ(take_updates(0).at(0).drained_exports, std::vector{route.destination.id});
  EXPECT_TRUE(take_updates(1).at(0).drained_exports.empty());
}

TEST_F(RouteScopeTest, AFixedPrefixKeepsItsGatewayThroughASmallRiseOfTheCost) {
  const Destination destination{DestinationKind::kGateway, 1000};
  const auto select_after = [&](std::uint64_t gateway, std::uint32_t cost) {
    Route route{.destination = destination, .cost = cost, .value = gateway, .detail = Bytes(17, 48)};
    scope.apply_update(peers.at(gateway - 1).id, {.routes = {route}});
    context.now += kMaxSelectionDelay;
    scope.poll();
    return scope.find_route(destination)->value;
  };
  EXPECT_EQ(select_after(1, 4), 1U);
  EXPECT_EQ(select_after(2, 3), 2U);
  EXPECT_EQ(select_after(2, 35), 2U);
  EXPECT_EQ(select_after(1, 2), 1U);
  EXPECT_EQ(select_after(2, 3), 1U);
  EXPECT_EQ(select_after(1, 35), 2U);
}

TEST_F(RouteScopeTest, AnExportChangesItsNextHopOnlyForHalfTheCost) {
  const Destination destination{DestinationKind::kExport, 1};
  scope.apply_update(peers[0].id, {.exports = {{destination, 100000}}});
  scope.admit_exports([](const Route&) { return true; });
  scope.apply_update(peers[1].id, {.exports = {{destination, 60000}}});
  EXPECT_EQ(scope.find_route(destination)->next_hop, peers[0].id);
  scope.apply_update(peers[1].id, {.exports = {{destination, 30000}}});
  EXPECT_EQ(scope.find_route(destination)->next_hop, peers[1].id);
}

TEST_F(RouteScopeTest, SendsManyEndedOriginationsInValidUpdates) {
  for (std::size_t index = 0; index < 3 * kMaxEndedOriginations; ++index) {
    scope.set_origin({kDestination}, true);
    scope.set_origin({kDestination}, false);
  }
  std::vector<ScopeUpdate> updates;
  std::size_t size = 0;
  scope.collect_updates(peers[0].id, updates, size);
  EXPECT_EQ(updates.size(), 3);
  for (const ScopeUpdate& update : updates)
    EXPECT_EQ(update.ended_originations.size(), kMaxEndedOriginations);
}

TEST_F(RouteScopeTest, RepeatedLossesLengthenTheHoldTimeOfLongerPaths) {
  const auto is_longer_path_accepted = [&] {
    advertise_path(0, {kOrigin});
    EXPECT_NE(scope.find_route(kDestination), nullptr);
    withdraw_path(0);
    advertise_path(1, {41, 42, kOrigin});
    const bool is_accepted = get_next_hop_after_hold_time() != 0;
    advertise_path(0, {kOrigin});
    withdraw_path(1);
    return is_accepted;
  };
  EXPECT_TRUE(is_longer_path_accepted());
  EXPECT_TRUE(is_longer_path_accepted());
  EXPECT_FALSE(is_longer_path_accepted());
  context.now += kRouteLossLifetime;
  EXPECT_TRUE(is_longer_path_accepted());
}

TEST_F(RouteScopeTest, RepeatedLossesDoNotLengthenTheHoldTimeWithOnePeer) {
  scope.remove_peer(peers[1].id);
  Path path{kOrigin};
  advertise_path(0, path);
  for (Incarnation relay = 41; relay < 47; ++relay) {
    withdraw_path(0);
    path.insert(path.begin(), relay);
    advertise_path(0, path);
    EXPECT_EQ(scope.find_route(kDestination), nullptr);
    ASSERT_EQ(get_next_hop_after_hold_time(), peers[0].id) << relay;
  }
}

TEST_F(RouteScopeTest, FailsOverToAnIndependentPath) {
  advertise_path(0, {kOrigin});
  advertise_path(1, {kOrigin + 1, kOrigin});
  withdraw_path(0);
  EXPECT_EQ(scope.find_route(kDestination), nullptr);
  EXPECT_EQ(get_next_hop_after_hold_time(), peers[1].id);
}

TEST_F(RouteScopeTest, SuspectRouteIsAdvertisedAndUsedUntilThereIsAnother) {
  advertise_path(0, {kOrigin});
  scope.take_changes();
  scope.apply_update(peers[0].id, {.routes = {{.destination = kDestination,
                                               .cost = 16,
                                               .value = kOrigin,
                                               .path = {kOrigin},
                                               .is_suspect = true}}});
  EXPECT_EQ(scope.take_changes().at(0).first, kDestination);
  std::vector<ScopeUpdate> updates;
  std::size_t size = 0;
  scope.collect_updates(peers[1].id, updates, size);
  EXPECT_TRUE(updates.at(0).routes.at(0).is_suspect);
  EXPECT_EQ(get_next_hop_after_hold_time(), peers[0].id);

  scope.apply_update(peers[1].id, {.routes = {{kDestination, kFailedGroupCost, kOrigin, {1, 2, kOrigin}}}});
  EXPECT_EQ(get_next_hop_after_hold_time(), peers[1].id);
  EXPECT_FALSE(scope.find_route(kDestination)->is_suspect);
}

TEST_F(RouteScopeTest, APathOverAFailedLinkWaitsForTheHoldTimeAlthoughItWasCloser) {
  advertise_path(0, {7, kOrigin});
  advertise_path(1, {7, kOrigin});
  EXPECT_FALSE(scope.record_failure({7, 8}));
  EXPECT_TRUE(scope.record_failure({7, kOrigin}));
  withdraw_path(0);
  EXPECT_EQ(scope.find_route(kDestination), nullptr);
  EXPECT_EQ(get_next_hop_after_hold_time(), peers[1].id);
}

TEST_F(RouteScopeTest, APathOverASharedLinkWaitsForTheHoldTimeAlthoughItAvoidsTheFailure) {
  advertise_path(0, {7, kOrigin});
  advertise_path(1, {1, 2, 3, kOrigin});
  scope.record_failure({7, kOrigin});
  withdraw_path(0);
  EXPECT_EQ(scope.find_route(kDestination), nullptr);
  EXPECT_EQ(get_next_hop_after_hold_time(), peers[1].id);
}

TEST_F(RouteScopeTest, ARouteThatOnlyCostsMoreYieldsToAFartherNeighborAfterALongerHold) {
  advertise_path(0, {kOrigin});
  advertise_path(1, {5, 6, kOrigin});
  scope.apply_update(peers[0].id, {.routes = {{kDestination, 200, kOrigin, {kOrigin}}}});
  EXPECT_EQ(get_next_hop_after_hold_time(), peers[0].id);
  context.now += kMaxSelectionDelay / 2;
  EXPECT_EQ(get_next_hop_after_hold_time(), peers[1].id);
}

class PointToPointScopeTest : public RouteScopeTest {
 protected:
  PointToPointScopeTest() : RouteScopeTest(1) {}

  /// Loses a path over the link from 7 to kOrigin, and returns whether a longer one is selected at once.
  bool is_hold_skipped(const FailedLink& reported_link) {
    advertise_path(0, {6, 7, kOrigin});
    EXPECT_TRUE(scope.record_failure(reported_link));
    withdraw_path(0);
    advertise_path(0, {1, 2, 3, 4, 5, kOrigin});
    return scope.find_route(kDestination) != nullptr;
  }
};

TEST_F(PointToPointScopeTest, SwitchesAtOnceAfterAFailureOnThePath) {
  EXPECT_TRUE(is_hold_skipped({7, kOrigin}));
}

TEST_F(PointToPointScopeTest, SwitchesAtOnceIfTheOriginHasYieldedAfterAFailureElsewhere) {
  advertise_path(0, {6, kOrigin});
  ASSERT_TRUE(scope.record_failure({50, 6}));
  scope.apply_update(peers[0].id,
                     {.routes = {{.destination = kDestination, .value = kOrigin, .origination = 9}}});
  scope.apply_update(peers[0].id, {.routes = {{.destination = kDestination, .is_withdrawn = true}},
                                   .ended_originations = {9}});
  advertise_path(0, {1, 2, 3, 4, 5, kOrigin});
  EXPECT_NE(scope.find_route(kDestination), nullptr);
}

TEST_F(PointToPointScopeTest, AFailureElsewhereDoesNotShortenTheHoldTime) {
  EXPECT_FALSE(is_hold_skipped({50, 6}));
}

TEST_F(RouteScopeTest, APeerThatIsAddedAfterTheLossOfAChildIsUsedAtOnce) {
  scope.remove_peer(peers[1].id);
  advertise_path(0, {kOrigin});
  withdraw_path(0);
  scope.set_peer(peers[1].id, 1);
  advertise_path(1, {kOrigin + 1, kOrigin + 2});
  EXPECT_NE(scope.find_route(kDestination), nullptr);
}

TEST_F(RouteScopeTest, DoesNotSwitchToAPathWhoseOriginationHasEnded) {
  const Destination destination{DestinationKind::kNetwork, 5};
  const auto advertise_network = [&](std::uint32_t origination) {
    scope.apply_update(peers[1].id, {.routes = {{.destination = destination, .origination = origination}}});
    scope.admit_destination(destination);
  };
  scope.apply_update(peers[0].id, {.ended_originations = {7}});
  advertise_network(7);
  EXPECT_EQ(scope.find_route(destination), nullptr);
  advertise_network(8);
  EXPECT_NE(scope.find_route(destination), nullptr);
}

TEST_F(RouteScopeTest, SendsOnlyTheEndsOfOriginationsThatItHasAPathFrom) {
  const auto collect_update = [&] {
    std::vector<ScopeUpdate> updates;
    std::size_t size = 0;
    scope.collect_updates(peers[1].id, updates, size);
    return updates.at(0);
  };
  scope.set_origin({{DestinationKind::kNetwork, 5}}, true);
  const std::uint32_t own_origination = collect_update().routes.at(0).origination;
  scope.set_origin({{DestinationKind::kNetwork, 5}}, false);
  scope.apply_update(peers[0].id,
                     {.routes = {{.destination = {DestinationKind::kNetwork, 6}, .origination = 7}}});
  scope.apply_update(peers[0].id, {.ended_originations = {7, 8}});
  EXPECT_EQ(collect_update().ended_originations, (std::vector<std::uint32_t>{own_origination, 7}));
}

TEST_F(RouteScopeTest, FormerOriginTakesAPathWithoutAHold) {
  scope.set_origin({kDestination, 1, kOrigin}, true);
  advertise_path(0, {kOrigin + 1, kOrigin});
  scope.set_origin({kDestination, 1, kOrigin}, false);
  EXPECT_NE(scope.find_route(kDestination), nullptr);
}

TEST_F(RouteScopeTest, AMemberOfAChildThatGivesUpItsPositionSelectsNoOtherMember) {
  scope.set_origin({kDestination, 0, kOrigin}, true);
  scope.apply_update(peers[0].id, {.routes = {{kDestination, 0, kOrigin}}});
  scope.set_origin({kDestination, 0, kOrigin}, false);
  EXPECT_EQ(scope.find_route(kDestination), nullptr);
  scope.apply_update(peers[0].id, {.routes = {{kDestination, 0, kOrigin + 1}}});
  EXPECT_NE(scope.find_route(kDestination), nullptr);
}

TEST_F(RouteScopeTest, ReroutingOriginWaitsForTheAnswerOfEveryPeer) {
  scope.enable_advertising();
  scope.set_origin({kDestination, 0, kOrigin}, true);
  advertise_path(0, {});
  scope.set_origin({kDestination, kReroutePenalty, kOrigin}, true);
  for (const NeighborStatus& peer : peers) {
    EXPECT_FALSE(scope.confirm_route(kDestination));
    std::vector<ScopeUpdate> updates;
    std::size_t size = 0;
    scope.collect_updates(peer.id, updates, size);
    scope.apply_update(peer.id, {.answer = updates.at(0).query});
  }
  EXPECT_TRUE(scope.confirm_route(kDestination));
}

TEST_F(RouteScopeTest, SlowPeerHasABoundedBacklogAndMissesNoWithdrawal) {
  std::set<Destination> received;
  const auto receive_batch = [&] {
    std::vector<ScopeUpdate> updates;
    std::size_t size = 0;
    const bool is_flushed = scope.collect_updates(peers[1].id, updates, size);
    for (const Route& route : updates.at(0).routes) {
      received.erase(route.destination);
      if (!route.is_withdrawn) received.insert(route.destination);
    }
    return is_flushed;
  };
  for (std::uint64_t id = 0; id < 20'000;) {
    ScopeUpdate update;
    while (update.routes.size() < 100) update.routes.push_back({{DestinationKind::kGateway, ++id}});
    scope.apply_update(peers[0].id, update);
    receive_batch();
    for (Route& route : update.routes) route.is_withdrawn = true;
    scope.apply_update(peers[0].id, update);
    context.now += kRouteLossLifetime;
    scope.poll();
    ASSERT_LE(scope.get_peers().at(peers[1].id).dirty.size(), 2 * kMaxDestinationsPerScope);
  }
  EXPECT_FALSE(received.empty());
  advertise_path(0, {kOrigin});
  while (!receive_batch()) {
  }
  EXPECT_EQ(received, std::set{kDestination});
}

TEST_F(RouteScopeTest, RequestsARefreshOnceARefusedRouteFits) {
  const auto take_refresh_request = [&] {
    context.now += kMaxSelectionDelay;
    scope.poll();
    std::vector<ScopeUpdate> updates;
    for (std::size_t size = 0; !scope.collect_updates(peers[1].id, updates, size);) size = 0;
    return std::ranges::any_of(updates, &ScopeUpdate::requests_refresh);
  };
  ScopeUpdate update;
  for (std::uint64_t id = 0; id < kMaxDestinationsPerScope; ++id)
    update.routes.push_back({{DestinationKind::kGateway, id}});
  scope.apply_update(peers[0].id, update);
  advertise_path(1, {kOrigin});
  EXPECT_EQ(scope.find_route(kDestination), nullptr);
  EXPECT_FALSE(take_refresh_request());

  for (Route& route : update.routes) route.is_withdrawn = true;
  scope.apply_update(peers[0].id, update);
  EXPECT_EQ(scope.get_peers().at(peers[0].id).route_size, 0U);
  EXPECT_TRUE(take_refresh_request());
  EXPECT_FALSE(take_refresh_request());
}

TEST_F(RouteScopeTest, RepeatsItsRoutesForARefresh) {
  advertise_path(0, {kOrigin});
  take_updates(1);
  scope.apply_update(peers[1].id, {.requests_refresh = true});
  std::vector<ScopeUpdate> updates;
  std::size_t size = 0;
  scope.collect_updates(peers[1].id, updates, size);
  EXPECT_EQ(updates.at(0).routes.at(0).destination, kDestination);
}

}  // namespace
}  // namespace vento

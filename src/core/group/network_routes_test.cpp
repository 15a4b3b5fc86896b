#include "group/network_routes.hpp"

#include <gtest/gtest.h>

#include "group/test_layers.hpp"

namespace vento {
namespace {

constexpr NetworkChange kChange{1001, 1002};

class NetworkRoutesTest : public testing::Test, public TestLayers {
 public:
  void advertise_network(NetworkId id, std::uint64_t size_class = kSmallNetwork) {
    scope.apply_update(neighbor, {.routes = {{{DestinationKind::kNetwork, id}, 0, size_class}}});
    groups.poll();
  }

  void advertise_small_networks(NetworkId network_count) {
    for (NetworkId id = 1; id <= network_count; ++id) advertise_network(id);
  }

  std::size_t count_routes_after(Duration delay) {
    for (const Instant end = context.now + delay; context.now < end; groups.poll()) context.now += 100ms;
    return scope.list_routes(DestinationKind::kNetwork).size();
  }

  /// Returns whether the node has answered a wave since the last call.
  bool poll_wave_answer() {
    services.waves.poll();
    groups.poll();
    services.waves.poll();
    return !services.waves.take_batch(neighbor).results.empty();
  }

  void receive_wave(WaveKind kind, NetworkChange change) {
    services.waves.handle_batch(
        neighbor, {.requests = {{.id = context.random.draw_id(), .kind = kind, .change = change}}});
  }

  RouteScope& scope = groups.get_global_routes();
  NetworkRoutes& networks = groups.get_network_routes();
};

TEST_F(NetworkRoutesTest, LimitsTheRateAndNumberOfSmallNetworks) {
  advertise_small_networks(500);
  EXPECT_EQ(count_routes_after(0s), kNetworkAdmissionBurst);
  EXPECT_EQ(count_routes_after(3 * kNetworkAdmissionInterval), kNetworkAdmissionBurst + 3);
  EXPECT_EQ(count_routes_after(60s), kMaxForeignNetworks);
  advertise_network(kChange.new_network, kLargeNetwork);
  EXPECT_TRUE(networks.has_route(kChange.new_network));
}

TEST_F(NetworkRoutesTest, BesideALargeNetworkAdmitsOnlyPublishedSmallOnes) {
  advertise_network(kChange.new_network, kLargeNetwork);
  for (NetworkId id = 1; id <= 200; ++id) advertise_network(id, kMergingNetwork);
  EXPECT_EQ(count_routes_after(60s), 1U);
  advertise_network(200, kSmallNetwork);
  EXPECT_TRUE(networks.has_route(200));
}

TEST_F(NetworkRoutesTest, AdmitsUnpublishedNetworksOnceTheLargeOneHasFailed) {
  advertise_network(kChange.new_network, kLargeNetwork);
  advertise_network(1, kMergingNetwork);
  TestLayers::advertise_network(kChange.new_network, kFailedGroupCost);
  EXPECT_TRUE(networks.has_route(1));
}

TEST_F(NetworkRoutesTest, AnswersAMoveOnlyWithARouteToTheNewNetwork) {
  advertise_network(kChange.old_network);
  advertise_small_networks(100);
  receive_wave(WaveKind::kNetworkChange, kChange);
  EXPECT_FALSE(poll_wave_answer());
  advertise_network(kChange.new_network);
  EXPECT_TRUE(poll_wave_answer());
  EXPECT_TRUE(networks.has_route(kChange.new_network));
}

TEST_F(NetworkRoutesTest, AMoveFromAnUnknownNetworkAddsNoRoute) {
  advertise_small_networks(100);
  advertise_network(kChange.new_network);
  receive_wave(WaveKind::kNetworkChange, kChange);
  EXPECT_TRUE(poll_wave_answer());
  EXPECT_FALSE(networks.has_route(kChange.new_network));
}

TEST_F(NetworkRoutesTest, LateAdmissionOfTheOldNetworkAdmitsTheNewOneAndTellsTheNeighbors) {
  advertise_small_networks(100);
  advertise_network(kChange.new_network);
  receive_wave(WaveKind::kNetworkChange, kChange);
  ASSERT_TRUE(poll_wave_answer());
  networks.require_network(kChange.old_network);
  services.waves.poll();
  EXPECT_TRUE(networks.has_route(kChange.new_network));
  EXPECT_EQ(services.waves.take_batch(neighbor).requests.at(0).kind, WaveKind::kNetworkNotice);
}

TEST_F(NetworkRoutesTest, LossOfTheNewNetworkDiscardsAConfirmation) {
  advertise_network(kChange.old_network);
  advertise_network(kChange.new_network);
  networks.record_change(kChange, NetworkRoutes::ChangeState::kConfirmed);
  scope.apply_update(
      neighbor,
      {.routes = {{.destination = {DestinationKind::kNetwork, kChange.new_network}, .is_withdrawn = true}}});
  groups.poll();
  advertise_network(kChange.new_network);
  EXPECT_FALSE(networks.is_confirmed(kChange));
}

TEST_F(NetworkRoutesTest, AMoveIntoANetworkDiscardsItsConfirmations) {
  advertise_network(kChange.new_network);
  advertise_network(kChange.old_network);
  advertise_network(1);
  receive_wave(WaveKind::kNetworkConfirmed, kChange);
  ASSERT_TRUE(poll_wave_answer());
  EXPECT_TRUE(networks.is_confirmed(kChange));
  receive_wave(WaveKind::kNetworkChange, {1, kChange.old_network});
  ASSERT_TRUE(poll_wave_answer());
  EXPECT_FALSE(networks.is_confirmed(kChange));
}

TEST_F(NetworkRoutesTest, AWaveEndsWhereALargeNewNetworkWasKnownFirst) {
  advertise_network(kChange.new_network, kLargeNetwork);
  context.now += 1s;
  advertise_network(kChange.old_network, kLargeNetwork);
  EXPECT_FALSE(networks.must_notify_neighbors(kChange));
  EXPECT_TRUE(networks.must_notify_neighbors({kChange.new_network, kChange.old_network}));
}

TEST_F(NetworkRoutesTest, AnnouncesItsOwnNetworkOnceTheRootHasAPeer) {
  groups.found_group(7, 1);
  groups.accept_view({7, {1, 1}, {{{.network_id = 9, .grant = 1, .deadline = context.now + 100s}}}}, 0);
  groups.get_own_state().add_binding({.parent = 7, .grant = 2, .deadline = context.now + kLease});
  groups.poll();
  EXPECT_FALSE(networks.has_route(9));
  groups.set_summary(neighbor, {{{7, 1, 1}}});
  groups.poll();
  EXPECT_TRUE(networks.has_route(9));
}

}  // namespace
}  // namespace vento

#include "group/merge_deferral.hpp"

#include <gtest/gtest.h>

#include "group/test_layers.hpp"
#include "routing/permit_table.hpp"

namespace vento {
namespace {

constexpr NetworkId kOwnNetwork = 5;
constexpr NetworkId kOtherNetwork = 6;
constexpr GroupId kMover = 7;
constexpr GroupId kDestination = 9;

class MergeDeferralTest : public testing::Test, protected TestLayers {
 protected:
  /// Starts the exchange over a slow link, at a node that has a route to a gateway.
  void add_border() {
    network.right.conditions.delay = 25ms;
    network.run_busy_for(70s);
    RouteScope& routes = groups.get_global_routes();
    routes.set_origin({{DestinationKind::kGateway, 1}}, true);
    deferral.add_neighbor(neighbor);
  }

  /// Returns whether the next update for the neighbor has the route to the gateway.
  bool sends_gateway() {
    deferral.poll();
    std::vector<ScopeUpdate> updates;
    std::size_t size = 0;
    groups.get_global_routes().collect_updates(neighbor, updates, size);
    return !updates.empty() && !updates.front().routes.empty();
  }

  /// Returns whether the routes of the destination are deferred while the mover has this binding.
  bool defers_routes(BindingState state, MoveReason reason = MoveReason::kMerge) {
    Membership& mover = *groups.found_group(kMover, 1);
    const Membership& destination = *groups.found_group(kDestination, 2);
    groups.set_summary(neighbor, {{{kMover, 1, 1}, {kDestination, 2, 2}}});
    mover.view.holder.bindings = {{.parent = kDestination, .state = state, .reason = reason}};
    deferral.poll();
    EXPECT_FALSE(deferral.defer_routes(neighbor, mover));
    return deferral.defer_routes(neighbor, destination);
  }

  NodeSummary summary{.network = {kSmallNetworkSize, kOwnNetwork}};
  MergeDeferral deferral{context, links, groups, summary};
};

TEST_F(MergeDeferralTest, GatewaysWaitIfTheOtherNetworkHasItsOwn) {
  add_border();
  EXPECT_FALSE(sends_gateway());
  EXPECT_TRUE(deferral.has_deferred_gateways(neighbor));
  deferral.handle_summary(neighbor, kOtherNetwork, true);
  deferral.handle_summary(neighbor, kOwnNetwork, true);
  EXPECT_FALSE(sends_gateway());
  context.now += kMergeDrainTime;
  EXPECT_TRUE(sends_gateway());
}

TEST_F(MergeDeferralTest, ANeighborWithoutGatewaysOrInTheSameNetworkGetsThemAfterItsFirstMessage) {
  for (const bool has_gateways : {false, true}) {
    add_border();
    EXPECT_FALSE(sends_gateway());
    deferral.handle_summary(neighbor, has_gateways ? kOwnNetwork : kOtherNetwork, has_gateways);
    EXPECT_TRUE(sends_gateway());
  }
}

TEST_F(MergeDeferralTest, TheRoutesOfTheDestinationWaitForTheSwitch) {
  EXPECT_FALSE(defers_routes(BindingState::kAnnounced, MoveReason::kDivision));
  EXPECT_TRUE(defers_routes(BindingState::kAnnounced));
  EXPECT_FALSE(defers_routes(BindingState::kActive));
  EXPECT_TRUE(deferral.take_deferred_routes(neighbor));
}

TEST_F(MergeDeferralTest, TheyDoNotWaitForLong) {
  EXPECT_TRUE(defers_routes(BindingState::kAnnounced));
  context.now += kRetryInterval;
  EXPECT_FALSE(defers_routes(BindingState::kAnnounced));
}

TEST_F(MergeDeferralTest, Version030GetsThemAtOnce) {
  groups.get_permits().handle_batch(neighbor, std::nullopt);
  EXPECT_FALSE(defers_routes(BindingState::kAnnounced));
}

}  // namespace
}  // namespace vento

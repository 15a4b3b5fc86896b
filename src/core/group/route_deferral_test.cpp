#include "group/route_deferral.hpp"

#include <gtest/gtest.h>

#include "group/test_layers.hpp"

namespace vento {
namespace {

constexpr GroupId kMover = 7;
constexpr GroupId kParent = 8;
constexpr NetworkId kNewNetwork = 6;

class RouteDeferralTest : public testing::Test, protected TestLayers {
 protected:
  /// This node coordinates both groups, and the neighbor has another path to it.
  RouteDeferralTest() {
    advertise_network(kNewNetwork, 10);
    add_working_group(kMover, 1, {.network_id = 5, .grant = 1}).routes.set_origin({kAnchorDestination}, true);
    publish_mover(kSmallNetworkSize, false);
    add_working_group(kParent, 2, {.network_id = kNewNetwork, .grant = 3});
    groups.set_summary(neighbor, {.memberships = {{kMover, 1, 1, true}, {kParent, 2, 2}}});
    advertise_anchor(true);
  }

  void publish_mover(std::uint32_t node_count, bool has_switched) {
    GroupView view = groups.find_group(kMover)->view;
    ++view.version.second;
    view.node_count = node_count;
    if (view.holder.bindings.size() == 1) {
      view.holder.add_binding({.parent = kParent,
                               .position = 1,
                               .grant = 2,
                               .state = BindingState::kAnnounced,
                               .reason = MoveReason::kMerge,
                               .deadline = context.now + kLease});
    }
    if (has_switched) view.holder.prefer_announced_binding();
    groups.accept_view(view, 0);
  }

  void advertise_anchor(bool is_present) {
    groups.find_group(kMover)->routes.apply_update(
        neighbor, {.routes = {{.destination = kAnchorDestination, .cost = 9, .is_withdrawn = !is_present}}});
  }

  /// Returns whether the neighbor has got the routes of the parent after the next message.
  bool sends_routes() {
    groups.poll();
    gossip.produce_message(neighbor);
    return groups.find_group(kParent)->routes.get_peers().at(neighbor).is_complete;
  }

  NeighborId get_network_next_hop() {
    return groups.get_global_routes().find_route({DestinationKind::kNetwork, kNewNetwork})->next_hop;
  }
};

TEST_F(RouteDeferralTest, ALinkOutsideTheTreeAndTheNetworkRouteWaitForTheEndOfTheMerge) {
  EXPECT_FALSE(sends_routes());
  EXPECT_EQ(get_network_next_hop(), neighbor);
  context.now += kMergeDrainTime;
  EXPECT_TRUE(sends_routes());
  EXPECT_EQ(get_network_next_hop(), 0U);
}

TEST_F(RouteDeferralTest, ANeighborThatLosesItsOtherPathGetsTheRoutes) {
  EXPECT_FALSE(sends_routes());
  advertise_anchor(false);
  EXPECT_TRUE(sends_routes());
}

TEST_F(RouteDeferralTest, TheSwitchBringsTheRoutesToANeighborThatHasNone) {
  EXPECT_FALSE(sends_routes());
  publish_mover(kSmallNetworkSize, true);
  EXPECT_TRUE(sends_routes());
}

TEST_F(RouteDeferralTest, ASmallGroupDefersNothing) {
  publish_mover(kSmallNetworkSize - 1, false);
  EXPECT_TRUE(sends_routes());
}

}  // namespace
}  // namespace vento

#include "group/gateway_deferral.hpp"

#include <gtest/gtest.h>

#include "group/test_layers.hpp"

namespace vento {
namespace {

constexpr NetworkId kOwnNetwork = 5;
constexpr NetworkId kOtherNetwork = 6;

class GatewayDeferralTest : public testing::Test, protected TestLayers {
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

  NodeSummary summary{.network = {kSmallNetworkSize, kOwnNetwork}};
  GatewayDeferral deferral{context, links, groups, summary};
};

TEST_F(GatewayDeferralTest, GatewaysWaitIfTheOtherNetworkHasItsOwn) {
  add_border();
  EXPECT_FALSE(sends_gateway());
  EXPECT_TRUE(deferral.has_deferred_gateways(neighbor));
  deferral.handle_summary(neighbor, kOtherNetwork, true);
  deferral.handle_summary(neighbor, kOwnNetwork, true);
  EXPECT_FALSE(sends_gateway());
  context.now += kMergeDrainTime;
  EXPECT_TRUE(sends_gateway());
}

TEST_F(GatewayDeferralTest, ANeighborWithoutGatewaysOrInTheSameNetworkGetsThemAfterItsFirstMessage) {
  for (const bool has_gateways : {false, true}) {
    add_border();
    EXPECT_FALSE(sends_gateway());
    deferral.handle_summary(neighbor, has_gateways ? kOwnNetwork : kOtherNetwork, has_gateways);
    EXPECT_TRUE(sends_gateway());
  }
}

}  // namespace
}  // namespace vento

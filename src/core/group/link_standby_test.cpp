#include "group/link_standby.hpp"

#include <gtest/gtest.h>

#include "group/test_layers.hpp"

namespace vento {
namespace {

/// The only node of its network. Its link to a neighbor in kOtherNetwork is marginal.
class LinkStandbyTest : public testing::Test, public TestLayers {
 public:
  static constexpr GroupId kGroup = 7;
  static constexpr NetworkId kOtherNetwork = 50;

  LinkStandbyTest() {
    network.set_loss(60);
    for (int count = 0; count < 100 && !links.get_neighbor(neighbor).is_marginal; ++count)
      network.run_busy_for(1s);
    add_working_group(kGroup, 1, {.network_id = 9, .grant = 1});
    groups.get_own_state().add_binding({.parent = kGroup, .grant = 2, .deadline = context.now + kLease});
    advance_time(0s);
  }

  void advance_time(Duration duration) {
    context.now += duration;
    groups.poll();
    standby.poll();
  }

  void lose_route() {
    advertise_network(kOtherNetwork);
    groups.get_global_routes().remove_peer(neighbor);
    advance_time(kNetworkAdmissionInterval);
  }

  void change_network() {
    const Binding binding{.network_id = 10, .grant = 3, .deadline = context.now + kLease};
    groups.accept_view({.id = kGroup, .version = {1, 2}, .holder = {{binding}}, .node_count = 1}, 0);
    advance_time(0s);
  }

  /// Returns whether this node reactivates the link at once after the neighbor has put it on standby.
  bool is_reactivated() {
    standby.handle_report(neighbor, {.epoch = 1, .stable_network = kOtherNetwork});
    advance_time(0s);
    return standby.is_active(neighbor);
  }

  LinkStandby standby{context, links, groups};
};

TEST_F(LinkStandbyTest, AStaleRouteToTheNetworkOfTheNeighborNeedsTheLinkAfterAChangeOfNetwork) {
  advance_time(kGrowthTimeout);
  lose_route();
  change_network();
  EXPECT_TRUE(is_reactivated());
}

TEST_F(LinkStandbyTest, AnExpiredRouteDoesNotNeedTheLinkUntilTheNetworkHasStoppedGrowing) {
  advance_time(kGrowthTimeout);
  lose_route();
  advance_time(kStaleRouteLifetime);
  change_network();
  EXPECT_FALSE(is_reactivated());
  advance_time(kGrowthTimeout);
  EXPECT_TRUE(standby.is_active(neighbor));
}

TEST_F(LinkStandbyTest, AStaleRouteDoesNotNeedTheLinkInAColdStart) {
  lose_route();
  EXPECT_FALSE(is_reactivated());
}

}  // namespace
}  // namespace vento

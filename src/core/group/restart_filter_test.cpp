#include "group/restart_filter.hpp"

#include <gtest/gtest.h>

#include "group/test_layers.hpp"

namespace vento {
namespace {

constexpr GroupId kGroup = 7;

/// The kernel has inherited routes through the neighbor: to a network, and to a child of kGroup in it.
class RestartFilterTest : public testing::Test, public TestLayers {
 public:
  [[nodiscard]] KernelRoute make_route(const Prefix& prefix) const {
    const NeighborInfo& info = links.get_neighbor(neighbor);
    return {.prefix = prefix.to_ipv6(), .interface_index = info.interface_index, .gateway = info.address};
  }

  const Prefix network_prefix{9};
  const Prefix group_prefix = network_prefix.get_child(1);
  RestartFilter filter{
      context, links, groups, {make_route(network_prefix), make_route(group_prefix.get_child(2))}};
};

TEST_F(RestartFilterTest, PostponesAnUnreachableRouteUntilTheInheritedRouteIsStale) {
  const KernelRoute unreachable{.prefix = group_prefix.to_ipv6()};
  filter.poll();
  EXPECT_TRUE(filter.is_postponed(unreachable, 0));
  EXPECT_FALSE(filter.is_postponed({.prefix = Prefix{10}.to_ipv6()}, 0));
  context.now += kStaleRouteLifetime;
  EXPECT_TRUE(filter.poll());
  EXPECT_FALSE(filter.is_postponed(unreachable, 0));
}

TEST_F(RestartFilterTest, DoesNotPostponeTheRouteOfASiblingThatThisDaemonHasFounded) {
  add_working_group(kGroup + 1, kTopLevel, {.network_id = 9, .grant = 1});
  Membership& sibling =
      add_working_group(kGroup, kTopLevel - 1, {.parent = kGroup + 1, .position = 1, .grant = 2});
  groups.poll();
  filter.poll();
  const KernelRoute unreachable{.prefix = group_prefix.to_ipv6()};
  EXPECT_FALSE(filter.is_postponed(unreachable, 0));
  EXPECT_TRUE(filter.is_postponed({.prefix = network_prefix.to_ipv6()}, 0));
  sibling.is_founded_here = false;
  EXPECT_TRUE(filter.is_postponed(unreachable, 0));
}

TEST_F(RestartFilterTest, DoesNotPostponeThePrefixToWhichAGroupHasMovedDuringTheRestart) {
  add_working_group(kGroup + 1, kTopLevel, {.network_id = 9, .grant = 1});
  Membership& group =
      add_working_group(kGroup, kTopLevel - 1, {.parent = kGroup + 1, .position = 1, .grant = 2});
  group.is_founded_here = false;
  GroupView view = group.view;
  ++view.version.second;
  view.holder.add_binding({.parent = kGroup + 1,
                           .position = 3,
                           .grant = 3,
                           .state = BindingState::kAnnounced,
                           .deadline = context.now + 100s});
  groups.accept_view(view, 0);
  groups.poll();
  filter.poll();
  EXPECT_TRUE(filter.is_postponed({.prefix = group_prefix.to_ipv6()}, 0));
  EXPECT_FALSE(filter.is_postponed({.prefix = network_prefix.get_child(3).to_ipv6()}, 0));
}

TEST_F(RestartFilterTest, PostponesTheRouteOfAPeerUntilTheirGroupIsReady) {
  groups.attach_group(kGroup, kTopLevel - 1);
  groups.set_summary(neighbor, {{{kGroup, kTopLevel - 1, 1}}});
  EXPECT_TRUE(filter.poll());
  EXPECT_TRUE(filter.is_postponed(make_route(group_prefix), neighbor));
  EXPECT_FALSE(filter.is_postponed(make_route(network_prefix.get_child(3)), neighbor));
  groups.found_group(kGroup, kTopLevel - 1);
  EXPECT_TRUE(filter.poll());
  EXPECT_FALSE(filter.is_postponed(make_route(group_prefix), neighbor));
}

TEST_F(RestartFilterTest, HasRejoinedOnceEveryNextHopHasReturned) {
  filter.poll();
  EXPECT_TRUE(filter.is_rejoining());
  groups.set_summary(neighbor, {});
  filter.poll();
  EXPECT_FALSE(filter.is_rejoining());
}

TEST_F(RestartFilterTest, StopsWaitingForAMissingNextHop) {
  KernelRoute route = make_route(network_prefix);
  ++route.interface_index;
  RestartFilter waiting_filter(context, links, groups, {route});
  groups.set_summary(neighbor, {});
  waiting_filter.poll();
  EXPECT_TRUE(waiting_filter.is_rejoining());
  context.now += kStaleRouteLifetime / 2;
  waiting_filter.poll();
  EXPECT_FALSE(waiting_filter.is_rejoining());
}

}  // namespace
}  // namespace vento

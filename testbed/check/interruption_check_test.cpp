#include "check/ring_fixture.hpp"

namespace vento {
namespace {

using InterruptionTest = RingFixture;

TEST_F(InterruptionTest, RouteLostInsideAGroupWithoutAFaultFails) {
  add_entry(5s, RouteEntry{1, get_initial_locator(2).to_ipv6(), false});
  set_route(7s, 1, get_initial_locator(2), kToNext);
  finish_run(10s);
  expect_violation(get_promise("group_connectivity"), "node 1 lost its route to node 2");
}

/// Node 2 joins again, at the locator that node 0 has just released.
class ReusedLocatorTest : public RingFixture {
 protected:
  ReusedLocatorTest() {
    remove_locator(4s, 2, get_initial_locator(2));
    move_node(5s, 0, make_locator(0, 9), kGroupA);
    set_route(5s, 1, get_initial_locator(0), kToNext);
    add_locator(5s, 2, get_initial_locator(0), kGroupA);
  }

  bool has_violation_without_route(Duration start_time, Duration end_time) {
    set_route(start_time, 1, get_initial_locator(0), 0);
    set_route(end_time, 1, get_initial_locator(0), kToNext);
    finish_run(15s);
    return get_promise("group_connectivity").dump().find("node 1 changed its route") != std::string::npos;
  }
};

TEST_F(ReusedLocatorTest, TheRouteToThePredecessorMayBeWithdrawnBeforeTheNewOneArrives) {
  EXPECT_FALSE(has_violation_without_route(5020ms, 10s));
}

TEST_F(ReusedLocatorTest, ARouteThatStaysWithdrawnFails) {
  EXPECT_TRUE(has_violation_without_route(5020ms, 10100ms));
}

TEST_F(ReusedLocatorTest, ALaterWithdrawalFails) { EXPECT_TRUE(has_violation_without_route(7s, 9s)); }

TEST_F(InterruptionTest, ANodeThatMovesToAReusedLocatorIsNoJoiner) {
  move_node(5s, 0, make_locator(0, 9), kGroupA);
  move_node(5100ms, 2, get_initial_locator(0), kGroupA);
  set_route(5200ms, 1, get_initial_locator(0), 0);
  finish_run(7s);
  expect_violation(get_promise("group_connectivity"), "node 1 lost its route to node 2");
}

TEST_F(InterruptionTest, AJoinerDoesNotHideTheLossOfTheRouteToItsGroup) {
  const Prefix group = get_initial_locator(3).get_ancestor(1);
  remove_locator(3s, 4, get_initial_locator(4));
  set_route(4s, 2, group, kToNext);
  add_entry(4s, RouteEntry{2, get_initial_locator(5).to_ipv6(), false});
  // Node 4 takes the lowest locator of group B, to which node 2 still has a host route.
  move_node(5s, 3, make_locator(1, 9), kGroupB);
  set_route(5s, 3, get_initial_locator(3), kToNext);
  add_locator(5s, 4, get_initial_locator(3), kGroupB);
  add_entry(5020ms, RouteEntry{2, group.to_ipv6(), false});
  finish_run(7s);
  EXPECT_PRED_FORMAT2(testing::IsSubstring, "node 2 lost its route to node 5",
                      get_promise("group_connectivity").dump());
}

TEST_F(InterruptionTest, BreakBeforeMakeFails) {
  add_locator(5s, 2, make_locator(1, 9), kGroupB);
  remove_locator(6s, 2, get_initial_locator(2));
  add_routes(8s, 2, make_locator(1, 9));
  finish_run(10s);
  expect_violation(get_promise("group_connectivity"), "when node 2 removed fd76::1:0:0:2");
}

TEST_F(InterruptionTest, FaultOffThePathDoesNotSuspendTheWalkCheck) {
  apply_to_node(4s, OperationKind::kKill, 5);
  add_entry(7s, RouteEntry{1, get_initial_locator(2).to_ipv6(), false});
  finish_run(10s);
  expect_violation(get_promise("group_connectivity"), "node 1 lost its route to node 2");
}

/// Node 3 has an identity in group A, from which link 2 is cut. Node 4 reaches node 1 around the ring.
class CutOffIdentityTest : public RingFixture {
 protected:
  CutOffIdentityTest() {
    apply_to_link(4s, OperationKind::kLinkUp, 5);
    add_entry(4s, IdentitiesEntry{3, {{kGroupA}}});
    for (const NodeIndex node : {5, 4}) set_route(4s, node, get_initial_locator(1), kToNext);
    apply_to_link(5s, OperationKind::kLinkCut, 2);
    set_route(5s, 3, get_initial_locator(1), 0);
  }

  const Report& route_to_identity(Duration time, Duration duration = 2s) {
    set_route(time, 4, get_initial_locator(1), kToPrevious);
    advance_time(time + 2s);
    finish_run(time + duration);
    return get_promise("group_connectivity");
  }
};

TEST_F(CutOffIdentityTest, MayAttractTrafficUntilItHasDetectedTheFault) {
  EXPECT_EQ(route_to_identity(9s)["violation_count"], 0);
}

TEST_F(CutOffIdentityTest, MustNotAttractTrafficLater) {
  expect_violation(route_to_identity(16s), "node 4 lost its route to node 1");
}

TEST_F(CutOffIdentityTest, MustNotKeepTheTrafficThatItAttractedEarly) {
  expect_violation(route_to_identity(9s, 7s), "node 4 lost its route to node 1");
}

TEST_F(CutOffIdentityTest, MustNotAttractTrafficBetweenHoldersOfOnePart) {
  for (const NodeIndex node : {0, 5}) set_route(9s, node, get_initial_locator(1), kToPrevious);
  expect_violation(route_to_identity(9s), "node 0 lost its route to node 1");
}

TEST_F(CutOffIdentityTest, ExcusesAMoverProbeOnlyUntilItHasDetectedTheFault) {
  for (const NodeIndex node : {1, 0}) set_route(5s, node, get_initial_locator(4), kToPrevious);
  add_entry(8s, MoverProbeEntry{4, 1, true});
  set_route(9s, 4, get_initial_locator(1), kToPrevious);
  add_entry(10s, MoverProbeEntry{4, 1, false});
  set_route(16s, 4, get_initial_locator(1), kToNext);
  add_entry(17s, MoverProbeEntry{4, 1, true});
  set_route(18s, 4, get_initial_locator(1), kToPrevious);
  add_entry(19s, MoverProbeEntry{4, 1, false});
  finish_run(25s);
  EXPECT_EQ(report["mover_probe_failure_count"], 1);
}

TEST_F(InterruptionTest, RouteThroughAKilledNodeMayBeWithdrawn) {
  apply_to_link(4s, OperationKind::kLinkUp, 5);
  apply_to_node(4s, OperationKind::kKill, 2);
  add_entry(9s, RouteEntry{1, get_initial_locator(3).to_ipv6(), false});
  finish_run(12s);
  expect_pass();
}

class RestartedTargetTest : public RingFixture {
 protected:
  RestartedTargetTest() {
    apply_to_node(4s, OperationKind::kKill, 5);
    apply_to_node(5s, OperationKind::kStart, 5);
  }
};

TEST_F(RestartedTargetTest, MayDiscardAnInheritedLocator) {
  remove_locator(9s, 5, get_initial_locator(5));
  finish_run(12s);
  expect_pass();
}

TEST_F(RestartedTargetTest, MustKeepAReclaimedLocator) {
  add_locator(6s, 5, get_initial_locator(5), kGroupB);
  remove_locator(9s, 5, get_initial_locator(5));
  finish_run(12s);
  expect_violation(get_promise("group_connectivity"), "node 5 has no locator");
}

TEST_F(InterruptionTest, LocatorMayExpireJustAfterASplitHeals) {
  apply_to_link(5s, OperationKind::kLinkCut, 4);
  apply_to_link(25s, OperationKind::kLinkUp, 4);
  remove_locator(26s, 5, get_initial_locator(5));
  finish_run(30s);
  expect_pass();
}

}  // namespace
}  // namespace vento

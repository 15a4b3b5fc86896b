#include "check/ring_fixture.hpp"

namespace vento {
namespace {

using ConvergenceTest = RingFixture;

TEST_F(ConvergenceTest, ConvergedMeshPassesAndUncheckedPromisesAreUntested) {
  EXPECT_TRUE(checker.get_progress().settled);
  EXPECT_EQ(checker.walk_routes(0, checker.get_locators(5).front()).hops.size(), 5);
  finish_run(200s);
  expect_pass();
  EXPECT_EQ(report["cold_start_s"], 2);
  EXPECT_EQ(report["node_count"], 6);
  EXPECT_EQ(report["network_count"], 1);
  EXPECT_EQ(get_promise("route_convergence")["status"], "held");
  EXPECT_EQ(get_promise("restart_safety")["status"], "untested");
}

TEST_F(ConvergenceTest, LoopFails) {
  set_route(40s, 3, get_initial_locator(5), kToPrevious);
  const Walk walk = checker.walk_routes(0, checker.get_locators(5).front());
  EXPECT_EQ(walk.outcome, WalkOutcome::kLoop);
  EXPECT_EQ(walk.last_node, 2);
  set_route(40001ms, 3, get_initial_locator(5), kToNext);
  finish_run(50s);
  expect_violation(get_promise("route_convergence"), "loops: 3 > 2 > 3");
}

TEST_F(ConvergenceTest, FindsALoopThroughANodeThatEnteredThePrefixByAnUnusedRoute) {
  const Prefix group = make_locator(2, 0).get_ancestor(1);
  add_routes(4s, 5, group);
  add_locator(4s, 5, make_locator(2, 0), 0xc);
  ASSERT_TRUE(checker.get_progress().reachable);
  set_route(5s, 1, make_locator(2, 9), kToNext);
  ASSERT_TRUE(checker.get_progress().reachable);
  set_route(6s, 2, group, kToPrevious);
  EXPECT_FALSE(checker.get_progress().reachable);
}

TEST_F(ConvergenceTest, BlackHoleFailsThirtySecondsAfterTheLastEvent) {
  apply_to_link(10s, OperationKind::kLinkUp, 5);
  set_route(11s, 3, get_initial_locator(5), 0);
  finish_run(50s);
  expect_violation(get_promise("route_convergence"), "has no route: 3");
  EXPECT_EQ(get_promise("route_convergence")["violations"][0]["t"], 40);
  EXPECT_TRUE(report["reachable_s"].is_null());
}

TEST_F(ConvergenceTest, ReachableTimeIsTheLastRecovery) {
  apply_to_link(10s, OperationKind::kLinkUp, 5);
  for (const Duration time : {11s, 14s}) {
    set_route(time, 3, get_initial_locator(5), 0);
    set_route(time + 500ms, 3, get_initial_locator(5), kToNext);
  }
  finish_run(50s);
  expect_pass();
  EXPECT_EQ(report["reachable_s"], 4.5);
  EXPECT_EQ(report["route_interruption_count"], 2);
}

TEST_F(ConvergenceTest, RunningNodeWithoutLocatorFails) {
  apply_to_node(5s, OperationKind::kStart, 6);
  finish_run(35s);
  expect_violation(get_promise("route_convergence"), "node 6 has no locator");
}

TEST_F(ConvergenceTest, MayExhaustAllowsAnUnaddressedNode) {
  scenario.may_exhaust = true;
  apply_to_node(5s, OperationKind::kStart, 6);
  finish_run(50s);
  expect_pass();
  EXPECT_EQ(report["unaddressed_count"], 1);
}

TEST_F(ConvergenceTest, UnansweredProbeFailsOnlyInAStableMesh) {
  add_entry(10s, ProbeEntry{0, 4, false});
  add_entry(40s, ProbeEntry{0, 5, false});
  finish_run(50s);
  expect_violation(get_promise("route_convergence"), "node 5 did not answer");
}

TEST_F(ConvergenceTest, FaultExplainsOnlyProbesInFlightOnItsLink) {
  add_entry(37s, ProbeEntry{1, 5, false});
  add_entry(39990ms, ProbeEntry{0, 5, false});
  add_entry(39990ms, ProbeEntry{0, 2, false});
  apply_to_link(40s, OperationKind::kLinkCut, 2);
  finish_run(50s);
  const Report& violations = get_promise("route_convergence")["violations"];
  ASSERT_EQ(violations.size(), 2);
  EXPECT_EQ(violations[0]["nodes"], Report({1, 5}));
  EXPECT_EQ(violations[1]["nodes"], Report({0, 2}));
}

TEST_F(ConvergenceTest, DaemonWithoutRoutesIsJudgedByProbes) {
  add_entry(3s, RunEntry{.daemon = "yggdrasil"});
  apply_to_link(10s, OperationKind::kLinkUp, 5);
  for (Duration time = 11s; time < 20s; time += 1s) add_entry(time, ProbeEntry{0, 5, time != 15s});
  finish_run(50s);
  EXPECT_EQ(report["reachable_s"], 6);
}

TEST_F(ConvergenceTest, AProbedDaemonIsNotReachableBeforeItsFirstAnswer) {
  add_entry(3s, RunEntry{.daemon = "yggdrasil"});
  apply_to_link(10s, OperationKind::kLinkUp, 5);
  for (Duration time = 14s; time < 20s; time += 1s) add_entry(time, ProbeEntry{0, 5, true});
  finish_run(50s);
  EXPECT_EQ(report["reachable_s"], 4);
}

TEST_F(ConvergenceTest, FirstReachableTimeIgnoresALaterInterruption) {
  apply_to_link(10s, OperationKind::kLinkUp, 5);
  for (const Duration time : {10s, 20s}) {
    set_route(time, 0, get_initial_locator(5), 0);
    set_route(time + 2s, 0, get_initial_locator(5), kToNext);
  }
  finish_run(30s);
  EXPECT_EQ(report["first_reachable_s"], 2);
  EXPECT_EQ(report["reachable_s"], 12);
}

TEST_F(ConvergenceTest, FirstReachableTimeIsNullIfOnlyTheColdStartConverged) {
  apply_to_link(10s, OperationKind::kLinkUp, 5);
  set_route(10s, 0, get_initial_locator(5), 0);
  finish_run(30s);
  EXPECT_TRUE(report["first_reachable_s"].is_null());
}

TEST_F(ConvergenceTest, FirstReachableTimeWithoutRoutesNeedsAnAnswerFromEveryPair) {
  add_entry(3s, RunEntry{.daemon = "yggdrasil"});
  apply_to_link(10s, OperationKind::kLinkUp, 5);
  for (Duration time = 11s; time < 30s; time += 2s) {
    add_entry(time, ProbeEntry{0, 1, true});
    add_entry(time + 1s, ProbeEntry{0, 5, time > 15s && time != 23s});
  }
  finish_run(31s);
  EXPECT_EQ(report["first_reachable_s"], 7);
  EXPECT_EQ(report["reachable_s"], 15);
}

TEST_F(ConvergenceTest, RunThatEndsDuringARouteReplacementOfBabeldIsReachable) {
  add_entry(3s, RunEntry{.daemon = "babeld", .uncertainty = 5ms});
  set_route(10s, 0, get_initial_locator(5), 0);
  finish_run(10005ms);
  EXPECT_EQ(report["reachable_s"], 2);
}

TEST_F(ConvergenceTest, RouteOfBabeldThatIsAbsentBeyondTheUncertaintyIsUnreachable) {
  add_entry(3s, RunEntry{.daemon = "babeld", .uncertainty = 5ms});
  set_route(10s, 0, get_initial_locator(5), 0);
  finish_run(10011ms);
  EXPECT_TRUE(report["reachable_s"].is_null());
}

TEST_F(ConvergenceTest, SecondNetworkIsReachableButNotSettled) {
  move_node(5s, 5, make_locator(0, 0, 2), 0xc);
  finish_run(121s);
  EXPECT_EQ(report["reachable_s"], 2);
  EXPECT_TRUE(report["settled_s"].is_null());
  expect_violation(report["end_conditions"], "two network IDs");
}

TEST_F(ConvergenceTest, OldUnroutedLocatorFails) {
  add_locator(5s, 0, make_locator(0, 9), kGroupA, false);
  finish_run(121s);
  expect_violation(report["end_conditions"], "old locator");
  expect_violation(get_promise("route_convergence"), "not preferred");
}

}  // namespace
}  // namespace vento

#include "check/ring_fixture.hpp"

namespace vento {
namespace {

using RestartTest = RingFixture;

TEST_F(RestartTest, ReclaimingTheLocatorPasses) {
  apply_to_node(5s, OperationKind::kKill, 1);
  apply_to_node(6s, OperationKind::kStart, 1);
  add_locator(6500ms, 1, get_initial_locator(1), kGroupA);
  finish_run(200s);
  expect_pass();
  EXPECT_EQ(get_promise("restart_safety")["check_count"], 1);
  EXPECT_EQ(report["reclaimed_count"], 1);
  EXPECT_EQ(report["restart_latency_max_s"], 0.5);
}

TEST_F(RestartTest, CollisionAfterARestartFails) {
  apply_to_node(5s, OperationKind::kPowerOff, 0);
  apply_to_node(6s, OperationKind::kStart, 0);
  add_locator(7s, 0, get_initial_locator(1), kGroupA);
  finish_run(8s);
  expect_violation(get_promise("restart_safety"), "after node 0 restarted at 6 s");
}

TEST_F(RestartTest, StayingWithoutALocatorFails) {
  apply_to_node(5s, OperationKind::kPowerOff, 5);
  apply_to_node(6s, OperationKind::kStart, 5);
  finish_run(40s);
  expect_violation(get_promise("restart_safety"), "has no locator");
}

TEST_F(RestartTest, DaemonWithoutLocatorsIsNotJudged) {
  add_entry(3s, RunEntry{.daemon = "yggdrasil"});
  apply_to_node(5s, OperationKind::kPowerOff, 5);
  apply_to_node(6s, OperationKind::kStart, 5);
  finish_run(40s);
  EXPECT_EQ(get_promise("restart_safety")["status"], "untested");
}

TEST_F(RestartTest, FirstStartIsAJoin) {
  apply_to_node(5s, OperationKind::kStart, 6);
  add_locator(5250ms, 6, make_locator(0, 0, 2), 0xc);
  finish_run(10s);
  EXPECT_EQ(report["join_latency_p99_s"], 0.25);
  EXPECT_EQ(report["restart_count"], 0);
  EXPECT_EQ(report["renumbered_count"], 0);
}

}  // namespace
}  // namespace vento

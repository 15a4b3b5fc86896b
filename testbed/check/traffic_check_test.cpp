#include "check/ring_fixture.hpp"

namespace vento {
namespace {

using TrafficTest = RingFixture;

TEST_F(TrafficTest, LossIsMeasuredOverTheMigrationAndNotTheWholeRun) {
  add_entry(4s, FlowEntry{0, 100'000, 0});
  move_node(10s, 2, make_locator(1, 9), kGroupB);
  add_entry(10s, FlowEntry{0, 1000, 10});
  finish_run(20s);
  expect_violation(get_promise("traffic_continuity"), "lost 10 of 1000 packets during migrations");
  EXPECT_EQ(report["worst_flow_loss_percent"], 1);
}

TEST_F(TrafficTest, LossUnderOnePercentPasses) {
  add_entry(4s, FlowEntry{0, 500, 0});
  add_entry(5s, FlowEntry{0, 500, 9});
  finish_run(20s);
  expect_pass();
  EXPECT_EQ(report["lost_packet_count"], 9);
}

TEST_F(TrafficTest, StableAddressesAreUntestedWithoutAFlowToOne) {
  add_entry(4s, FlowEntry{0, 500, 0});
  finish_run(20s);
  EXPECT_EQ(report["stable_addresses_tested"], false);
  EXPECT_PRED_FORMAT2(testing::IsSubstring, "no flow was sent", format_summary(report));
}

TEST_F(TrafficTest, StableAddressesAreTestedByAFlowToOne) {
  add_entry(4s, FlowEntry{.sent_count = 500, .is_stable = true});
  finish_run(20s);
  EXPECT_EQ(report["stable_addresses_tested"], true);
  EXPECT_PRED_FORMAT2(testing::IsNotSubstring, "no flow was sent", format_summary(report));
}

TEST_F(TrafficTest, LossInEveryEntryFails) {
  for (Duration time = 4s; time < 10s; time += 1s) add_entry(time, FlowEntry{0, 100, 5});
  finish_run(10s);
  expect_violation(get_promise("traffic_continuity"), "outside migrations");
}

TEST_F(TrafficTest, FlowThatNeverDeliversOverWorkingRoutesFails) {
  add_entry(4s, FlowEntry{0, 100, 100});
  finish_run(10s);
  expect_violation(get_promise("traffic_continuity"), "lost 100 of 100");
}

TEST_F(TrafficTest, LossOnAPathThatAFaultBrokeIsOutage) {
  apply_to_link(4s, OperationKind::kLinkUp, 5);
  add_entry(9s, FlowEntry{0, 1, 0});
  add_entry(9900ms, FlowEntry{0, 1, 1});
  apply_to_link(10s, OperationKind::kLinkCut, 2);
  add_entry(11s, FlowEntry{0, 1, 1});
  set_route(12s, 0, get_initial_locator(5), kToPrevious);
  add_entry(12400ms, FlowEntry{0, 1, 0});
  finish_run(20s);
  expect_pass();
  EXPECT_EQ(report["max_outage_s"], 2.5);
}

TEST_F(TrafficTest, FaultOffThePathDoesNotExcuseLoss) {
  apply_to_link(4s, OperationKind::kLinkUp, 5);
  add_entry(9s, FlowEntry{0, 1, 0});
  apply_to_link(10s, OperationKind::kLinkCut, 5);
  add_entry(11s, FlowEntry{0, 1, 1});
  finish_run(20s);
  expect_violation(get_promise("traffic_continuity"), "lost 1 of 2");
}

TEST_F(TrafficTest, ASplitExcusesLossInItsLargestPartOnlyOnceAnOutsidePathExists) {
  apply_to_link(5s, OperationKind::kLinkDown, 0);
  add_entry(15s, MoverProbeEntry{1, 2, true});
  add_entry(16s, MoverProbeEntry{1, 2, false});
  apply_to_link(21s, OperationKind::kLinkUp, 5);
  add_entry(22s, MoverProbeEntry{1, 2, false});
  finish_run(50s);
  EXPECT_EQ(report["mover_probe_failure_count"], 1);
}

TEST_F(TrafficTest, PacketsBetweenDisconnectedNodesAreNeitherLossNorOutageTime) {
  apply_to_link(4s, OperationKind::kLinkDown, 2);
  for (Duration time = 5s; time < 50s; time += 1s) add_entry(time, FlowEntry{0, 1, 1});
  finish_run(50s);
  expect_pass();
  EXPECT_EQ(report["max_outage_s"], 0);
}

TEST_F(TrafficTest, UnansweredMoverFailsUnlessAFaultPrecedes) {
  add_entry(5s, MoverProbeEntry{0, 2, false});
  apply_to_node(10s, OperationKind::kKill, 5);
  add_entry(11s, MoverProbeEntry{0, 3, false});
  finish_run(20s);
  expect_violation(get_promise("traffic_continuity"), "the migrating node 2 answered node 0 at none");
  EXPECT_EQ(report["mover_probe_failure_count"], 1);
}

TEST_F(TrafficTest, FaultInAnotherComponentDoesNotSuspendMoverProbes) {
  apply_to_node(4s, OperationKind::kStart, 6);
  apply_to_node(5s, OperationKind::kKill, 6);
  add_entry(6s, MoverProbeEntry{0, 2, false});
  finish_run(20s);
  EXPECT_EQ(report["mover_probe_failure_count"], 1);
}

TEST_F(TrafficTest, MoverThatAnsweredAfterAFaultMustKeepAnswering) {
  apply_to_node(5s, OperationKind::kKill, 5);
  add_entry(8s, MoverProbeEntry{0, 2, true});
  add_entry(9s, MoverProbeEntry{0, 2, false});
  finish_run(20s);
  EXPECT_EQ(report["mover_probe_failure_count"], 1);
}

TEST_F(TrafficTest, LossIsMeasuredInEachMigrationWindow) {
  for (Duration time = 10s; time <= 100s; time += 10s) {
    add_entry(time, EventEntry{2, "move_step"});
    add_entry(time, FlowEntry{0, 1000, time == 50s ? 90U : 0U});
  }
  finish_run(110s);
  expect_violation(get_promise("traffic_continuity"), "lost 90 of 1000 packets during migrations");
  EXPECT_EQ(report["worst_flow_loss_percent"], 9);
}

TEST_F(TrafficTest, OutageEndsWhenTheFlowRecovers) {
  apply_to_node(10s, OperationKind::kPause, 1);
  apply_to_node(11s, OperationKind::kResume, 1);
  add_entry(12s, FlowEntry{0, 100, 0});
  add_entry(35s, FlowEntry{0, 100, 100});
  finish_run(40s);
  expect_violation(get_promise("traffic_continuity"), "lost 100 of 200");
}

TEST_F(TrafficTest, DeliveryThroughAKilledNodeIsNoRecovery) {
  apply_to_link(4s, OperationKind::kLinkUp, 5);
  apply_to_node(10s, OperationKind::kKill, 2);
  add_entry(12s, FlowEntry{0, 100, 0});
  add_entry(20s, RouteEntry{1, get_initial_locator(5).to_ipv6(), false});
  add_entry(20s, FlowEntry{0, 100, 100});
  finish_run(25s);
  expect_pass();
}

TEST_F(TrafficTest, LossOfAnInheritedLocatorIsOutage) {
  apply_to_node(4s, OperationKind::kKill, 5);
  add_entry(8s, RouteEntry{0, get_initial_locator(5).to_ipv6(), false});
  apply_to_node(30s, OperationKind::kStart, 5);
  add_routes(31s, 5, get_initial_locator(5));
  add_entry(32s, FlowEntry{0, 100, 0});
  remove_locator(40s, 5, get_initial_locator(5));
  add_entry(40s, FlowEntry{0, 100, 100});
  finish_run(45s);
  expect_pass();
}

TEST_F(TrafficTest, DaemonWithoutRoutesHasAnOutageFromAnyFaultUntilTheFlowRecovers) {
  add_entry(3s, RunEntry{.daemon = "yggdrasil"});
  apply_to_link(4s, OperationKind::kLinkUp, 5);
  apply_to_link(10s, OperationKind::kLinkCut, 5);
  for (Duration time = 10s; time < 60s; time += 1s)
    add_entry(time, FlowEntry{0, 1, time < 45s || time == 55s ? 1U : 0U});
  finish_run(60s);
  EXPECT_EQ(report["max_outage_s"], 35);
  EXPECT_EQ(report["lost_packet_count"], 1);
}

}  // namespace
}  // namespace vento

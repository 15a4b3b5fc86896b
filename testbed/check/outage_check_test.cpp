#include "check/ring_fixture.hpp"

namespace vento {
namespace {

class OutageTest : public RingFixture {
 public:
  /// Loses one packet of the flow every 500 ms from `start` to `end`.
  void lose_packets(Duration start, Duration end) {
    for (Duration time = start; time <= end; time += 500ms) add_entry(time, FlowEntry{0, 1, 1});
  }

  /// Closes the ring, so that the flow keeps a physical path, and breaks its route at 10 s.
  void break_path(OperationKind kind) {
    apply_to_link(4s, OperationKind::kLinkUp, 5);
    add_entry(9s, FlowEntry{0, 1, 0});
    apply_to_link(10s, kind, 2);
  }

  std::size_t count_violations(Duration end) {
    finish_run(end);
    const std::size_t violation_count = report["strict_checks"]["violation_count"];
    EXPECT_TRUE(violation_count == 0 || report["passed"] == false);
    return violation_count;
  }
};

TEST_F(OutageTest, CarrierLossAllowsThreeSeconds) {
  break_path(OperationKind::kLinkDown);
  lose_packets(10s, 13s);
  EXPECT_EQ(count_violations(20s), 0);
  EXPECT_EQ(report["undelivered_packet_count"], 7);
  EXPECT_EQ(report["delivered_percent"], 12.5);
}

TEST_F(OutageTest, LongerOutageAfterCarrierLossFailsOnce) {
  break_path(OperationKind::kLinkDown);
  lose_packets(10s, 15s);
  EXPECT_EQ(count_violations(20s), 1);
  EXPECT_EQ(report["strict_checks"]["violations"][0]["t"], 13);
}

TEST_F(OutageTest, SilentCutAllowsTwelveSeconds) {
  break_path(OperationKind::kLinkCut);
  lose_packets(10s, 23s);
  EXPECT_EQ(count_violations(30s), 1);
  EXPECT_EQ(report["strict_checks"]["violations"][0]["t"], 22);
}

TEST_F(OutageTest, LaterFaultOnThePathRestartsTheLimit) {
  break_path(OperationKind::kLinkDown);
  lose_packets(10s, 12s);
  apply_to_node(12s, OperationKind::kPause, 1);
  lose_packets(12500ms, 25s);
  EXPECT_EQ(count_violations(30s), 1);
  EXPECT_EQ(report["strict_checks"]["violations"][0]["t"], 24);
}

TEST_F(OutageTest, UnrelatedFaultDoesNotRestartTheLimit) {
  break_path(OperationKind::kLinkDown);
  lose_packets(10s, 12s);
  apply_to_node(12s, OperationKind::kStart, 6);
  apply_to_node(12s, OperationKind::kKill, 6);
  lose_packets(12500ms, 14s);
  EXPECT_EQ(count_violations(20s), 1);
}

TEST_F(OutageTest, NeededLossyLinkAllowsThirtySeconds) {
  scenario.links[5].loss_percent = 30;
  break_path(OperationKind::kLinkDown);
  lose_packets(10s, 41s);
  EXPECT_EQ(count_violations(41s), 1);
  EXPECT_EQ(report["strict_checks"]["violations"][0]["t"], 40);
}

TEST_F(OutageTest, NeededLinkThatTheFlowFillsAllowsThirtySeconds) {
  break_path(OperationKind::kLinkDown);
  set_route(10s, 0, get_initial_locator(5), kToPrevious);
  lose_packets(10s, 39s);
  EXPECT_EQ(count_violations(39s), 0);
}

class LinkLoadTest : public OutageTest, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(PacketRates, LinkLoadTest, testing::Values(5, 6, 7));

// The links carry 6.2 packets per second.
TEST_P(LinkLoadTest, LinkIsFilledOnlyAtItsRate) {
  scenario.flows[0].rate_pps = GetParam();
  break_path(OperationKind::kLinkDown);
  set_route(10s, 0, get_initial_locator(5), kToPrevious);
  lose_packets(10s, 39s);
  EXPECT_EQ(count_violations(39s), GetParam() == 7 ? 0 : 1);
}

TEST_F(OutageTest, PacketsBetweenDisconnectedNodesDoNotCount) {
  apply_to_link(4s, OperationKind::kLinkDown, 2);
  lose_packets(4s, 50s);
  EXPECT_EQ(count_violations(50s), 0);
  EXPECT_EQ(report["undelivered_packet_count"], 0);
}

TEST_F(OutageTest, StableAddressHasItsOwnOutageAndTheSameLimit) {
  scenario.flows[0].rate_pps = 1;
  add_entry(3s, FlowEntry{0, 1, 0, 1, true});
  add_entry(4s, FlowEntry{0, 1, 0, 0, true});
  break_path(OperationKind::kLinkDown);
  set_route(10100ms, 0, get_initial_locator(5), kToPrevious);
  for (Duration time = 10100ms; time < 16s; time += 100ms) {
    add_entry(time, FlowEntry{0, 1, 0});
    const bool is_late = time >= 12s && time < 14100ms;
    add_entry(time, FlowEntry{0, 1, time < 12s ? 1U : 0U, is_late ? 1U : 0U, true});
  }
  EXPECT_EQ(count_violations(20s), 1);
  EXPECT_EQ(report["max_outage_s"], 0);
  EXPECT_EQ(report["stable_max_outage_s"], 4);
  EXPECT_EQ(report["undelivered_packet_count"], 0);
}

TEST_F(OutageTest, StableAddressThatFailsInAConvergedMeshViolatesTwoPromises) {
  add_entry(4s, FlowEntry{0, 100, 0, 0, true});
  for (Duration time = 40s; time < 42s; time += 100ms) add_entry(time, FlowEntry{0, 1, 1, 0, true});
  EXPECT_EQ(count_violations(50s), 2);
  EXPECT_EQ(report["stable_lost_packet_count"], 20);
}

TEST_F(OutageTest, FailoverExcludesTheRecoveryOfARebootedTarget) {
  break_path(OperationKind::kLinkCut);
  lose_packets(10s, 11s);
  for (const bool is_stable : {false, true}) add_entry(11500ms, FlowEntry{0, 1, 0, 0, is_stable});
  apply_to_node(12s, OperationKind::kPowerOff, 5);
  apply_to_node(13s, OperationKind::kStart, 5);
  add_locator(14s, 5, get_initial_locator(5), kGroupB);
  lose_packets(14s, 18s);
  for (const bool is_stable : {false, true}) add_entry(19s, FlowEntry{0, 1, 0, 0, is_stable});
  finish_run(20s);
  EXPECT_EQ(report["failover_max_s"], 1.5);
  EXPECT_EQ(report["stable_restart_recovery_max_s"], 5);
}

TEST_F(OutageTest, LoopLastsUntilOneOfItsRoutesChanges) {
  set_route(5s, 3, get_initial_locator(5), kToPrevious);
  set_route(5100ms, 0, get_initial_locator(4), kToNext);
  set_route(5250ms, 3, get_initial_locator(5), kToNext);
  apply_to_node(6s, OperationKind::kPause, 0);
  set_route(7s, 3, get_initial_locator(5), kToPrevious);
  set_route(9s, 3, get_initial_locator(5), kToNext);
  finish_run(20s);
  EXPECT_EQ(report["max_loop_s"], 2);
  EXPECT_EQ(report["max_faultless_loop_s"], 0.25);
}

TEST_F(OutageTest, FaultsElsewhereDoNotExcuseAMissingLocator) {
  apply_to_node(5s, OperationKind::kPowerOff, 5);
  apply_to_node(6s, OperationKind::kStart, 5);
  for (Duration time = 10s; time <= 40s; time += 10s) {
    apply_to_node(time, OperationKind::kPause, 0);
    apply_to_node(time + 1s, OperationKind::kResume, 0);
  }
  EXPECT_EQ(count_violations(45s), 1);
  EXPECT_EQ(report["strict_checks"]["violations"][0]["t"], 36);
}

TEST_F(OutageTest, NodeWithoutAnAddressedPeerMayLackALocator) {
  apply_to_node(5s, OperationKind::kStart, 6);
  advance_time(20s);
  EXPECT_EQ(count_violations(45s), 0);
}

}  // namespace
}  // namespace vento

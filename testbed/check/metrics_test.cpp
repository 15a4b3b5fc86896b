#include "check/ring_fixture.hpp"

namespace vento {
namespace {

using MetricsTest = RingFixture;

TEST_F(MetricsTest, KeptPositionsAreABlockMoveDespiteLaterMoves) {
  for (NodeIndex node = 3; node < 6; ++node) move_node(5s, node, make_locator(7, node % 3, 2), kGroupB);
  add_locator(6s, 5, make_locator(8, 0, 2), 0xc);
  finish_run(6s);
  EXPECT_EQ(report["moved_as_block"], true);
  EXPECT_EQ(report["renumbered_count"], 3);
}

TEST_F(MetricsTest, ChangedPositionsAreNotABlockMove) {
  for (NodeIndex node = 3; node < 6; ++node) move_node(5s, node, make_locator(7, node, 2), kGroupB);
  finish_run(6s);
  EXPECT_EQ(report["moved_as_block"], false);
}

TEST_F(MetricsTest, BridgeBytesRunFromTheLastEventUntilSettled) {
  add_entry(4s, ControlEntry{2, 2, 100});
  apply_to_link(10s, OperationKind::kLinkUp, 5);
  set_route(10s, 3, get_initial_locator(5), 0);
  add_entry(10100ms, ControlEntry{2, 2, 300});
  add_entry(10200ms, ControlEntry{3, 2, 400});
  set_route(10500ms, 3, get_initial_locator(5), kToNext);
  add_entry(12s, ControlEntry{2, 2, 700});
  finish_run(20s);
  EXPECT_EQ(report["settled_s"], 0.5);
  EXPECT_EQ(report["bridge_control_bytes"], 700);
  EXPECT_EQ(report["bridge_peak_control_percent"], 20);
}

TEST_F(MetricsTest, StretchComparesWithTheShortestPath) {
  apply_to_link(10s, OperationKind::kLinkUp, 5);
  add_entry(10s, RouteEntry{0, kLocatorSpace, true, 0});
  finish_run(20s);
  // Of 15 pairs, (0, 5) takes 5 hops instead of 1, and (0, 4) and (1, 5) take 4 instead of 2.
  EXPECT_DOUBLE_EQ(report["stretch_mean"], (12 + 5 + 2 + 2) / 15.0);
  EXPECT_EQ(report["route_count_max"], 5);
  EXPECT_EQ(report["levels_in_use"], 2);
}

TEST_F(MetricsTest, StableReachableTimeEndsWithTheLastPair) {
  apply_to_link(10s, OperationKind::kLinkUp, 5);
  add_entry(11s, StableProbeEntry{0, 5, true});
  add_entry(12s, StableProbeEntry{4, 1, true});
  finish_run(20s);
  EXPECT_EQ(report["stable_reachable_s"], 2);
}

TEST_F(MetricsTest, StableReachableTimeNeedsEveryPair) {
  add_entry(10s, StableProbeEntry{4, 1, false});
  apply_to_link(10s, OperationKind::kLinkUp, 5);
  add_entry(11s, StableProbeEntry{0, 5, true});
  finish_run(20s);
  EXPECT_FALSE(report.contains("stable_reachable_s"));
}

TEST_F(MetricsTest, SumsCountersAndKeepsTheLargestMetric) {
  for (const std::uint64_t value : {3, 2}) {
    add_entry(5s, CounterEntry{"tunnel_drops", value});
    add_entry(5s, MetricEntry{"max_event_delay_s", static_cast<double>(value)});
  }
  finish_run(20s);
  EXPECT_EQ(report["counters"]["tunnel_drops"], 5);
  EXPECT_EQ(report["max_event_delay_s"], 3);
}

TEST_F(MetricsTest, AggregatesEventsAndSamples) {
  add_entry(4s, EventEntry{0, "migration_path", "", 3});
  add_entry(4s, EventEntry{0, "migration_path", "", 2});
  add_entry(4s, EventEntry{0, "migration_conflict"});
  add_entry(5s, IdleControlEntry{6000, 10, 10s});
  add_entry(5s, ResourcesEntry{3000, 99});
  add_entry(6s, ResourcesEntry{4000, 10});
  add_entry(6s, MetricEntry{"message_count", 7});
  add_entry(6s, MetricEntry{"node_count", 0});
  finish_run(20s);
  EXPECT_EQ(report["max_migration_path_length"], 3);
  EXPECT_EQ(report["migration_conflict_count"], 1);
  EXPECT_EQ(report["idle_control_bytes_per_s"], 60);
  EXPECT_EQ(report["rss_max_kib"], 4000);
  EXPECT_EQ(report["host_saturated"], true);
  EXPECT_EQ(report["message_count"], 7);
  EXPECT_EQ(report["node_count"], 6);
}

}  // namespace
}  // namespace vento

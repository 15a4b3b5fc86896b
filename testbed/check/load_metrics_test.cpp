// The report fields of runs under load.
#include "check/ring_fixture.hpp"

namespace vento {
namespace {

using enum OperationKind;

/// Node 0 is a gateway, node 3 has flow 1 to the internet, and link 5 is the only fast one.
Scenario make_loaded_ring() {
  Scenario ring = RingFixture::make_scenario();
  ring.nodes[0].is_gateway = true;
  ring.nodes[2].cpu_mips = ring.nodes[4].cpu_mips = 250;
  ring.links[5].rate_kbit = 16;
  ring.flows.push_back({.source = 3, .target = 3, .is_internet = true});
  return ring;
}

class LoadMetricsTest : public RingFixture {
 public:
  LoadMetricsTest() : RingFixture(make_loaded_ring()) {}

  void add_round_trips(Duration start, Duration end, bool is_lost) {
    for (Duration time = start; time < end; time += 500ms)
      add_entry(time, InternetFlowEntry{1, 1, is_lost ? 1U : 0U});
  }
};

TEST_F(LoadMetricsTest, MainClockIgnoresLaterFaultsAndSmallerComponents) {
  apply_to_link(10s, kLinkCut, 2);
  apply_to_link(20s, kLinkUp, 2);
  apply_to_link(21s, kLinkCut, 3);
  set_route(22s, 4, get_initial_locator(5), 0);
  set_route(23s, 0, get_initial_locator(2), 0);
  set_route(24s, 0, get_initial_locator(2), kToNext);
  apply_to_node(26s, kKill, 3);
  finish_run(30s);
  EXPECT_EQ(report["reachable_s"], nullptr);
  EXPECT_EQ(report["main_reachable_s"], 4);
  EXPECT_EQ(report["main_settled_s"], 4);
}

TEST_F(LoadMetricsTest, PhasesCountFromTheLastLinkUp) {
  const Prefix locator = make_locator(0, 0, 2);
  apply_to_link(10s, kLinkUp, 5);
  add_routes(11s, 5, locator);
  add_locator(12s, 5, locator, 99, false);
  add_locator(13s, 5, locator, 99);
  remove_locator(15s, 5, get_initial_locator(5));
  finish_run(20s);
  const Report& phases = report["phases"];
  EXPECT_EQ(phases["route_to_other_network"]["node_count"], 5);
  EXPECT_EQ(phases["route_to_other_network"]["p50_s"], 1);
  EXPECT_EQ(phases["locator_installed"]["p90_s"], 2);
  EXPECT_EQ(phases["locator_preferred"]["max_s"], 3);
  EXPECT_EQ(phases["old_locator_removed"]["max_s"], 5);
  EXPECT_EQ(phases["old_locator_removed"]["last_nodes"], Report::array({5}));
  EXPECT_FALSE(phases.contains("first_locator"));
  EXPECT_EQ(report["main_reachable_s"], 0);
  EXPECT_EQ(report["main_settled_s"], nullptr);
}

TEST_F(LoadMetricsTest, CpuLoadCoversFiveSecondsBeforeTheFirstEventWithoutStolenTime) {
  add_entry(5s, CpuEntry{4, 5s, 5s});
  add_entry(
      8s, CpuEntry{.node = 2, .duration = 2s, .compute_time = 500ms, .send_time = 500ms, .stolen_time = 1s});
  apply_to_link(10s, kLinkUp, 5);
  add_entry(11s, CpuEntry{2, 2s, 2s});
  add_entry(16s, CpuEntry{4, 5s, 5s});
  finish_run(20s);
  EXPECT_EQ(report["cpu_busy_max_percent"], 40);
  EXPECT_EQ(report["cpu_busiest_node"], 2);
}

TEST_F(LoadMetricsTest, InternetOutageCountsOnlyWhileAGatewayIsConnected) {
  add_round_trips(3s, 6s, true);
  add_round_trips(6s, 10s, false);
  apply_to_link(10s, kLinkCut, 1);
  add_round_trips(10s, 20s, true);
  apply_to_link(20s, kLinkUp, 1);
  add_round_trips(20s, 22s, true);
  add_round_trips(22s, 25s, false);
  finish_run(25s);
  EXPECT_EQ(report["internet_first_reply_max_s"], 3);
  EXPECT_EQ(report["internet_outage_p99_s"], 2);
  EXPECT_EQ(report["internet_recovery_p99_s"], 2);
}

TEST_F(LoadMetricsTest, InternetFlowThatNeverArrivesHasNoRecovery) {
  add_round_trips(3s, 9s, true);
  finish_run(9s);
  EXPECT_NEAR(report["internet_outage_p50_s"], 6, 0.001);
  EXPECT_EQ(report["internet_recovery_p99_s"], nullptr);
}

TEST_F(LoadMetricsTest, AirtimeStretchComparesWithTheFastestPath) {
  apply_to_link(10s, kLinkUp, 5);
  finish_run(11s);
  EXPECT_DOUBLE_EQ(report["gateway_airtime_stretch_mean"], (1 + 2 + 3 + 4 + 5) / (1 + 2 + 2.5 + 1.5 + 0.5));
  EXPECT_GT(report["airtime_stretch_mean"], 1);
}

TEST_F(LoadMetricsTest, FirstContactsExcludePairsThatALaterFaultSeparates) {
  apply_to_link(10s, kLinkUp, 5);
  add_entry(10s, StableProbeEntry{0, 5});
  add_entry(10s, StableProbeEntry{0, 3});
  apply_to_node(11s, kPowerOff, 3);
  add_entry(12s, StableProbeEntry{0, 5, true});
  finish_run(15s);
  EXPECT_EQ(report["stable_reachable_s"], 2);
}

TEST_F(LoadMetricsTest, FirstContactsHaveNoTimeIfAllPairsAreSeparated) {
  apply_to_link(10s, kLinkUp, 5);
  add_entry(10s, StableProbeEntry{0, 3});
  apply_to_node(11s, kPowerOff, 3);
  finish_run(15s);
  EXPECT_FALSE(report.contains("stable_reachable_s"));
}

TEST_F(LoadMetricsTest, StableOutageShowsAGapThatNoFaultExplains) {
  for (Duration time = 4s; time < 60s; time += 500ms)
    add_entry(time, FlowEntry{.lost_count = time >= 40s && time < 53s ? 1U : 0U, .is_stable = true});
  finish_run(60s);
  EXPECT_EQ(report["stable_max_outage_s"], 13);
}

}  // namespace
}  // namespace vento

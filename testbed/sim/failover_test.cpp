// Suspicion in whole meshes. All times are simulated.
#include <gtest/gtest.h>

#include "sim/simulation.hpp"

namespace vento::sim {
namespace {

constexpr NodeIndex kRimSize = 16;
constexpr NodeIndex kHub = kRimSize;

/// A ring whose nodes are all linked to one hub. One flow crosses the hub, whose other links are idle.
RunInput build_wheel(std::uint64_t seed) {
  RunInput input{{.flows = {{0, kRimSize / 2, 100}}, .duration = 15s}, {.seed = seed}};
  for (NodeIndex node = 0; node < kRimSize; ++node) {
    input.scenario.nodes.push_back({node});
    for (const NodeIndex peer : {(node + 1) % kRimSize, kHub})
      input.scenario.links.push_back({.source = node, .target = peer, .rate_kbit = 10'000, .delay_ms = 2});
  }
  input.scenario.nodes.push_back({kHub});
  return input;
}

Report run_fault(RunInput input, const Operation& operation) {
  input.scenario.events.push_back({5s, operation});
  return Simulation(std::move(input)).run_scenario();
}

/// Node 0 is a hub, and each of its `branch_count` branches is a chain of `branch_length` nodes.
RunInput build_star(NodeIndex branch_count, NodeIndex branch_length, std::uint64_t seed) {
  RunInput input{{.nodes = {{0}}, .duration = 15s}, {.seed = seed, .group_sizes = {16, 16, 4, 4, 4, 4}}};
  for (NodeIndex node = 1; node <= branch_count * branch_length; ++node) {
    input.scenario.nodes.push_back({node});
    input.scenario.links.push_back({.source = node,
                                    .target = node > branch_count ? node - branch_count : 0,
                                    .rate_kbit = 10'000,
                                    .delay_ms = 1.0 + node % 5});
  }
  return input;
}

/// Runs `input`, and returns its report and the number of route changes from `start` after time 0.
std::pair<Report, int> count_route_changes(RunInput input, Duration start) {
  Simulation simulation(std::move(input));
  int change_count = 0;
  simulation.get_mesh().get_recorder().add_observer([&](const RecordEntry& entry) {
    const bool is_counted = simulation.get_time_zero() && entry.time >= *simulation.get_time_zero() + start;
    change_count += is_counted && std::holds_alternative<RouteEntry>(entry.body) ? 1 : 0;
  });
  Report report = simulation.run_scenario();
  return {std::move(report), change_count};
}

class Failover : public testing::TestWithParam<std::uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Seeds, Failover, testing::Range<std::uint64_t>(1, 4));

TEST_P(Failover, TrafficDoesNotTryEachIdleLinkOfAFailedHub) {
  const Report report = run_fault(build_wheel(GetParam()), {OperationKind::kPowerOff, {kHub}});
  EXPECT_GT(report["max_outage_s"], 0);
  EXPECT_LE(report["max_outage_s"], 0.2);
}

TEST_P(Failover, TwoLateLinksOfAHubStartTheExportsOfItsSplitGroups) {
  RunInput input = build_wheel(GetParam());
  input.settings.group_sizes = {4, 4, 4, 4, 4, 4};
  input.scenario.flows.clear();
  for (NodeIndex node = 0; node < kRimSize; ++node)
    input.scenario.flows.push_back({node, (node + kRimSize / 2) % kRimSize, 100});
  const Report report = run_fault(input, {OperationKind::kPowerOff, {kHub}});
  EXPECT_GT(report["outage_p50_s"], 0);
  EXPECT_LE(report["outage_p50_s"], 0.15);
}

TEST_P(Failover, RepeatedShortCutsLosePacketsOnlyAtFirst) {
  RunInput input = build_wheel(GetParam());
  input.scenario.duration = 30s;
  for (Duration time = 5s; time < 25s; time += 1s) {
    input.scenario.events.push_back({time, {.kind = OperationKind::kLinkCut, .links = {{1, 0}}}});
    input.scenario.events.push_back({time + 150ms, {.kind = OperationKind::kLinkUp, .links = {{1, 0}}}});
  }
  // Each of the 20 cuts would lose at least 5 packets.
  EXPECT_LE(Simulation(input).run_scenario()["undelivered_packet_count"], 35);
}

TEST_P(Failover, CarrierLossNeedsNoHoldTime) {
  RunInput input = build_wheel(GetParam());
  // Without the links from its ring neighbors to the hub, node 0 has only longer alternatives.
  for (const LinkIndex link : {3U, 2 * kRimSize - 1}) input.scenario.links[link].up = false;
  const Report report = run_fault(input, {.kind = OperationKind::kLinkDown, .links = {{1, 0}}});
  EXPECT_LT(report["undelivered_packet_count"], 5);
}

TEST_P(Failover, FlappingLinkDoesNotLengthenTheHoldOfItsAlternative) {
  RunInput input{{.flows = {{0, 1}, {1, 0}}, .duration = 60s}, {.seed = GetParam()}};
  for (NodeIndex node = 0; node < 6; ++node) {
    input.scenario.nodes.push_back({node});
    input.scenario.links.push_back({.source = node, .target = (node + 2) % 6, .segment = 1 + node % 2});
  }
  for (const NodeIndex node : {0U, 2U}) input.scenario.links.push_back({.source = node, .target = node + 1});
  for (Duration time = 5s; time < 50s; time += 7s) {
    input.scenario.events.push_back({time, {.kind = OperationKind::kLinkDown, .links = {{6, 0}}}});
    input.scenario.events.push_back({time + 4500ms, {.kind = OperationKind::kLinkUp, .links = {{6, 0}}}});
  }
  EXPECT_LT(Simulation(input).run_scenario()["max_outage_s"], 0.5);
}

TEST_P(Failover, AReturningHubDoesNotSendEachLeafToAllOthers) {
  constexpr int kLeafCount = 80;
  RunInput input = build_star(kLeafCount, 1, GetParam());
  input.scenario.events = {{2s, {OperationKind::kPowerOff, {0}}}, {12s, {OperationKind::kStart, {0}}}};
  const auto [report, change_count] = count_route_changes(input, 12s);
  EXPECT_LT(report["reachable_s"].get<double>(), 1);
  EXPECT_LT(change_count, kLeafCount * kLeafCount / 4);
}

TEST_P(Failover, AStalledHubIsNotSuspected) {
  RunInput input = build_wheel(GetParam());
  input.scenario.events = {{5s, {OperationKind::kPause, {kHub}}}, {8s, {OperationKind::kResume, {kHub}}}};
  Simulation simulation(input);
  EXPECT_EQ(simulation.run_scenario()["undelivered_packet_count"], 0);
  for (const Host& host : simulation.get_mesh().get_hosts()) {
    EXPECT_EQ(host.get_node()->get_link_layer().get_counters().suspicion_count, 0U);
    EXPECT_EQ(host.get_node()->get_link_layer().get_counters().neighbor_down_count, 0U);
  }
}

TEST_P(Failover, FalseSuspicionRenumbersNobodyRetiresNoIdentityAndEndsNoAdjacency) {
  RunInput input = build_wheel(GetParam());
  // Each group of a sparse mesh is split by a suspicion.
  for (NodeIndex node = 0; node < kRimSize; ++node) input.scenario.links[2 * node + 1].up = node % 5 == 0;
  input.scenario.duration = 180s;
  input.settings.group_sizes = {4, 4, 4, 4, 4, 4};
  input.settings.false_suspicion_interval = 2s;
  Simulation simulation(input);
  int change_count = 0;
  simulation.get_mesh().get_recorder().add_observer([&](const RecordEntry& entry) {
    // Identities from the cold start may still retire at first.
    const bool is_late = simulation.get_time_zero() && entry.time > *simulation.get_time_zero() + 30s;
    change_count += is_late && std::holds_alternative<IdentitiesEntry>(entry.body) ? 1 : 0;
  });
  const Report report = simulation.run_scenario();
  EXPECT_EQ(report["promises"]["unique_addresses"]["held"], true);
  // Each route change can lose the packets that are in flight.
  EXPECT_GT(report["delivered_percent"], 99);
  EXPECT_EQ(report["renumbered_count"], 0);
  EXPECT_EQ(change_count, 0);
  std::uint64_t suspicion_count = 0;
  for (const Host& host : simulation.get_mesh().get_hosts()) {
    const LinkCounters& counters = host.get_node()->get_link_layer().get_counters();
    suspicion_count += counters.suspicion_count;
    EXPECT_EQ(counters.neighbor_down_count, 0U);
  }
  EXPECT_GT(suspicion_count, 100U);
}

}  // namespace
}  // namespace vento::sim

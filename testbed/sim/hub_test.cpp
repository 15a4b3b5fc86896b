// Hubs with many leaves. All times are simulated.
#include <gtest/gtest.h>

#include "sim/simulation.hpp"

namespace vento::sim {
namespace {

constexpr NodeIndex kLeafCount = 40;

/// A chain of `hub_count` hubs, which are the first nodes, with `leaf_count` leaves each.
RunInput build_hubs(NodeIndex hub_count, std::uint64_t seed, NodeIndex leaf_count = kLeafCount) {
  RunInput input{{.duration = 1s}, {.seed = seed, .group_sizes = {16, 32, 4, 4, 4, 4}}};
  for (NodeIndex node = 0; node < hub_count * (1 + leaf_count); ++node) {
    input.scenario.nodes.push_back({node});
    if (node == 0) continue;
    input.scenario.links.push_back({.source = node,
                                    .target = node < hub_count ? node - 1 : node % hub_count,
                                    .rate_kbit = 10'000,
                                    .delay_ms = 1.0 + node % 5});
  }
  return input;
}

struct EventCounts {
  Report report;
  std::map<std::string, int> counts;
};

/// Runs `input`, and counts the events of each kind from `start` after time 0, or in the whole run.
EventCounts count_events(RunInput input, std::optional<Duration> start = std::nullopt) {
  Simulation simulation(std::move(input));
  EventCounts result;
  simulation.get_mesh().get_recorder().add_observer([&](const RecordEntry& entry) {
    const auto* event = std::get_if<EventEntry>(&entry.body);
    const auto time_zero = simulation.get_time_zero();
    if (event != nullptr && (!start || (time_zero && entry.time >= *time_zero + *start)))
      ++result.counts[event->kind];
  });
  result.report = simulation.run_scenario();
  EXPECT_EQ(result.report["passed"], true);
  return result;
}

class Hub : public testing::TestWithParam<std::uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Seeds, Hub, testing::Range<std::uint64_t>(1, 4));

TEST_P(Hub, ColdStartOfAStarRenumbersNobody) {
  auto [report, counts] = count_events(build_hubs(1, GetParam()));
  EXPECT_EQ(counts["division"], 0);
  EXPECT_EQ(counts["renumbered"], 0);
}

// A wave that waited for the routes which a backlog delays would take kPublicationDelay longer.
TEST_P(Hub, ColdStartOfSeveralHubsWaitsForNoBacklogToTimeOut) {
  auto [report, counts] = count_events(build_hubs(4, GetParam()));
  EXPECT_EQ(counts["network_founded"], 1);
  EXPECT_LT(report["cold_start_s"], 2.7);
}

// The hubs need several groups of level 2, and each passes slots of that level on to the next.
TEST_P(Hub, ColdStartOfATreeRenumbersNobody) {
  RunInput input = build_hubs(6, GetParam());
  input.settings.group_sizes = {16, 16, 8, 4, 4, 4};
  auto [report, counts] = count_events(input);
  EXPECT_EQ(counts["division"], 0);
  EXPECT_EQ(counts["renumbered"], 0);
}

TEST_P(Hub, LeavesThatWereAloneRenumberOnce) {
  RunInput input = build_hubs(1, GetParam());
  input.scenario.events = {{1s, {OperationKind::kPowerOff, {0}}}, {41s, {OperationKind::kStart, {0}}}};
  input.scenario.duration = 50s;
  auto [report, counts] = count_events(input, 41s);
  EXPECT_EQ(counts["renumbered"], kLeafCount);
  EXPECT_EQ(counts["network_founded"], 1);
  EXPECT_LT(report["reachable_s"], 1);
}

// The hub needs longer than its own join timeout, and than the repair hold of its leaves.
TEST_P(Hub, StarvedHubReturnsWithoutRenumberingItsLeaves) {
  RunInput input = build_hubs(1, GetParam(), 60);
  input.settings.group_sizes = kDefaultGroupSizes;
  input.settings.has_unlimited_cold_start = true;
  input.scenario.nodes[0].cpu_mips = 13;
  input.scenario.events = {{1s, {OperationKind::kPowerOff, {0}}}, {11s, {OperationKind::kStart, {0}}}};
  input.scenario.duration = 45s;
  auto [report, counts] = count_events(input, 1s);
  EXPECT_EQ(counts["network_founded"], 0);
  EXPECT_EQ(counts["renumbered"], 0);
}

TEST_P(Hub, AdmitsLeavesInWindowsAndEnlargesItsCommitteesAfterwards) {
  constexpr int kLargeLeafCount = 200;
  RunInput input = build_hubs(1, GetParam(), kLargeLeafCount);
  input.scenario.events = {{1s, {OperationKind::kPowerOff, {0}}}, {41s, {OperationKind::kStart, {0}}}};
  input.scenario.duration = 45s;
  Simulation simulation(input);
  const auto count_large_committees = [&] {
    return std::ranges::count_if(simulation.get_mesh().get_host(0).get_node()->get_status().committees,
                                 [](const auto& committee) { return committee.voter_count > 3; });
  };
  int request_count = 0;
  int arrival_count = 0;
  simulation.get_mesh().get_recorder().add_observer([&](const RecordEntry& entry) {
    const auto* event = std::get_if<EventEntry>(&entry.body);
    const auto time_zero = simulation.get_time_zero();
    if (event == nullptr || event->node == 0 || !time_zero || entry.time < *time_zero + 41s) return;
    request_count += event->kind == "move_step" && event->detail.starts_with("commit") ? 1 : 0;
    EXPECT_LE(request_count - arrival_count, 96);
    if (event->kind == "renumbered" && ++arrival_count == kLargeLeafCount) {
      EXPECT_EQ(count_large_committees(), 0);
    }
  });
  EXPECT_EQ(simulation.run_scenario()["passed"], true);
  EXPECT_EQ(arrival_count, kLargeLeafCount);
  EXPECT_GT(count_large_committees(), 0);
}

/// Returns the time of the `count`-th renumbering from `start` on. Both times count from time 0.
Duration find_renumbering_time(RunInput input, Duration start, int count) {
  Simulation simulation(std::move(input));
  Duration time{};
  simulation.get_mesh().get_recorder().add_observer([&](const RecordEntry& entry) {
    const auto* event = std::get_if<EventEntry>(&entry.body);
    const auto time_zero = simulation.get_time_zero();
    if (event != nullptr && event->kind == "renumbered" && time_zero && entry.time >= *time_zero + start &&
        --count == 0)
      time = entry.time - *time_zero;
  });
  simulation.run_scenario();
  return time;
}

TEST_P(Hub, CrashWhileItAdmitsLeavesEndsNoFilledGroup) {
  constexpr int kLargeLeafCount = 200;
  RunInput input = build_hubs(1, GetParam(), kLargeLeafCount);
  input.scenario.events = {{1s, {OperationKind::kPowerOff, {0}}}, {41s, {OperationKind::kStart, {0}}}};
  input.scenario.duration = 44s;
  input.scenario.nodes[0].cpu_mips = 400;
  const Duration crash_time = find_renumbering_time(input, 41s, kLargeLeafCount / 2);
  ASSERT_GT(crash_time, 41s);
  input.scenario.events.push_back({crash_time, {OperationKind::kKill, {0}}});
  input.scenario.events.push_back({crash_time + 1s, {OperationKind::kStart, {0}}});
  input.scenario.duration = 58s;
  auto [report, counts] = count_events(input, 41s);
  // The first two leaves of each of the 14 groups may not have become its voters yet.
  EXPECT_LE(counts["renumbered"], kLargeLeafCount + 2 * 14);
  EXPECT_LT(report["reachable_s"], 7);
}

// The new groups overflow that of level 2 too. No hub has enough waiting leaves for a plan.
TEST_P(Hub, CrowdThatOverflowsTwoLevelsRenumbersNobody) {
  constexpr NodeIndex kHubCount = 4;
  RunInput input = build_hubs(kHubCount, GetParam());
  input.settings.group_sizes = {16, 16, 8, 4, 4, 4};
  for (NodeIndex index = 0; index < 160; ++index) {
    const auto node = static_cast<NodeIndex>(input.scenario.nodes.size());
    input.scenario.nodes.push_back({.id = node, .up = false});
    input.scenario.links.push_back(
        {.source = node, .target = index % kHubCount, .rate_kbit = 10'000, .delay_ms = 1});
    input.scenario.events.push_back({6s + index / 40 * 500ms, {OperationKind::kStart, {node}}});
  }
  input.scenario.duration = 12s;
  auto [report, counts] = count_events(input, 0s);
  EXPECT_GT(counts["overflow"], 0);
  EXPECT_EQ(report["levels_in_use"], 3);
  EXPECT_EQ(report["renumbered_count"], 0);
  EXPECT_LT(report["join_latency_max_s"], 1);
}

TEST_P(Hub, NextToAFullGroupFoundsItsOwn) {
  RunInput input = build_hubs(2, GetParam());
  input.scenario.nodes[1].up = false;
  // The leaves of the second hub are heard before the first hub's full group can divide.
  input.scenario.links[0].delay_ms = 8;
  // These fill the three groups of the first hub.
  for (int index = 1; index <= 7; ++index) {
    const auto node = static_cast<NodeIndex>(input.scenario.nodes.size());
    input.scenario.nodes.push_back({.id = node, .up = false});
    input.scenario.links.push_back({.source = node, .target = 0, .rate_kbit = 10'000, .delay_ms = 1});
    input.scenario.events.push_back({index * 2s, {OperationKind::kStart, {node}}});
  }
  input.scenario.events.push_back({20s, {OperationKind::kStart, {1}}});
  input.scenario.duration = 25s;
  auto [report, counts] = count_events(input, 0s);
  EXPECT_EQ(counts["division"], 0);
  EXPECT_EQ(counts["renumbered"], kLeafCount);
}

}  // namespace
}  // namespace vento::sim

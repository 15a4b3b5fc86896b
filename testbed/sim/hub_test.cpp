// Hubs with many leaves. All times are simulated.
#include <gtest/gtest.h>

#include "sim/simulation.hpp"

namespace vento::sim {
namespace {

constexpr NodeIndex kLeafCount = 40;

/// A chain of `hub_count` hubs, which are the first nodes, with kLeafCount leaves each.
RunInput build_hubs(NodeIndex hub_count, std::uint64_t seed) {
  RunInput input{{.duration = 1s}, {.seed = seed, .group_sizes = {16, 32, 4, 4, 4, 4}}};
  for (NodeIndex node = 0; node < hub_count * (1 + kLeafCount); ++node) {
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

}  // namespace
}  // namespace vento::sim

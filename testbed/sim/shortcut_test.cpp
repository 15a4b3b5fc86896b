// The routes between homes and gateways in whole meshes. All times are simulated.
#include <gtest/gtest.h>

#include "sim/simulation.hpp"

namespace vento::sim {
namespace {

constexpr double kSlowRateKbit = 5'000;
constexpr NodeIndex kSideLength = 6;
constexpr NodeIndex kGridSize = kSideLength * kSideLength;

/// Adds a square grid whose first node is a gateway. Its rows and its first column are fast, and the other
/// links slow, so each node has one cheapest path to the gateway.
void add_grid(Scenario& scenario, NodeIndex side_length) {
  const auto first = static_cast<NodeIndex>(scenario.nodes.size());
  for (NodeIndex index = 0; index < side_length * side_length; ++index) {
    const NodeIndex node = first + index;
    const bool is_first_column = index % side_length == 0;
    scenario.nodes.push_back({.id = node, .is_gateway = index == 0});
    if (!is_first_column)
      scenario.links.push_back({.source = node - 1, .target = node, .rate_kbit = 100'000, .delay_ms = 1});
    if (index >= side_length)
      scenario.links.push_back({.source = node - side_length,
                                .target = node,
                                .rate_kbit = is_first_column ? 100'000 : kSlowRateKbit,
                                .delay_ms = 1});
  }
}

RunInput build_grid(std::uint64_t seed) {
  RunInput input{{.flows = {{0, kGridSize - 1, 100}, {kGridSize - 1, 0, 100}}, .duration = 12s},
                 {.seed = seed, .group_sizes = {4, 4, 4, 4, 4, 4}, .configures_rates = true}};
  add_grid(input.scenario, kSideLength);
  return input;
}

bool is_member(Simulation& simulation, NodeIndex node, GroupId group) {
  const NodeStatus status = simulation.get_mesh().get_host(node).get_node()->get_status();
  return contains(status.locators.front().group_ids, group) ||
         std::ranges::any_of(status.connectivity_identities, [&](const IdentityStatus& identity) {
           return contains(identity.group_ids, group);
         });
}

/// Returns the number of slow hops from `source` to `target`. With `ends_at_group`, only those before the
/// first member of the target's level-2 group count.
int count_slow_hops(Simulation& simulation, NodeIndex source, NodeIndex target, bool ends_at_group) {
  const Locator locator = simulation.get_mesh().get_host(target).get_node()->get_status().locators.front();
  const Walk walk = simulation.get_checker().walk_routes(source, locator.address);
  EXPECT_EQ(walk.outcome, WalkOutcome::kDelivered);
  int hop_count = 0;
  for (const DirectedLink hop : walk.hops) {
    if (ends_at_group && is_member(simulation, hop.sender, locator.group_ids[1])) break;
    hop_count += simulation.get_mesh().get_scenario().links[hop.link].rate_kbit == kSlowRateKbit ? 1 : 0;
  }
  return hop_count;
}

void expect_fast_paths(Simulation& simulation) {
  for (NodeIndex home = 1; home < kGridSize; ++home) {
    EXPECT_EQ(count_slow_hops(simulation, home, 0, false), 0) << "from node " << home;
    EXPECT_EQ(count_slow_hops(simulation, 0, home, true), 0) << "to node " << home;
  }
}

class Shortcuts : public testing::TestWithParam<std::uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Seeds, Shortcuts, testing::Range<std::uint64_t>(1, 4));

TEST_P(Shortcuts, GatewayTrafficLeavesTheSlowLinksOfTheHierarchy) {
  Simulation simulation(build_grid(GetParam()));
  const Report report = simulation.run_scenario();
  EXPECT_EQ(report["passed"], true) << report["violations"];
  EXPECT_GT(report["airtime_stretch_mean"], 1.5);
  expect_fast_paths(simulation);
}

TEST_P(Shortcuts, TheyFollowAMergeWithoutALostPacket) {
  RunInput input = build_grid(GetParam());
  add_grid(input.scenario, kSideLength + 1);
  const auto bridge = static_cast<LinkIndex>(input.scenario.links.size());
  input.scenario.links.push_back(
      {.source = kSideLength, .target = kGridSize + 1, .up = false, .rate_kbit = 2'000, .delay_ms = 1});
  input.scenario.events = {{5s, {.kind = OperationKind::kLinkUp, .links = {{bridge, kSideLength}}}}};
  Simulation simulation(std::move(input));
  const Report report = simulation.run_scenario();
  EXPECT_EQ(report["passed"], true) << report["violations"];
  EXPECT_GE(report["renumbered_count"], kGridSize);
  EXPECT_EQ(report["lost_packet_count"], 0);
  EXPECT_EQ(report["loop_count"], 0);
  expect_fast_paths(simulation);
}

TEST_P(Shortcuts, TheyNeitherLoopNorDropPacketsWhileLinksStall) {
  RunInput input = build_grid(GetParam());
  input.settings.link_stall_time = 4s;
  input.scenario.duration = 20s;
  const Report report = Simulation(std::move(input)).run_scenario();
  EXPECT_EQ(report["lost_packet_count"], 0);
  EXPECT_EQ(report["loop_count"], 0);
}

TEST_P(Shortcuts, TrafficLeavesAShortcutThatIsCut) {
  RunInput input = build_grid(GetParam());
  const auto cut = std::ranges::find_if(input.scenario.links, [](const ScenarioLink& link) {
    return link.source == 2 * kSideLength && link.target == 3 * kSideLength;
  });
  const auto link = static_cast<LinkIndex>(cut - input.scenario.links.begin());
  input.scenario.events = {{10s, {.kind = OperationKind::kLinkDown, .links = {{link, cut->source}}}}};
  const Report report = Simulation(std::move(input)).run_scenario();
  EXPECT_EQ(report["passed"], true) << report["violations"];
  EXPECT_EQ(report["loop_count"], 0);
  EXPECT_LT(report["max_outage_s"], 0.2);
}

}  // namespace
}  // namespace vento::sim

// The larger of two networks keeps its locators, in a merge and in repeated splits.
#include <gtest/gtest.h>

#include "sim/simulation.hpp"

namespace vento::sim {
namespace {

/// Adds a hub with `node_count` - 1 leaves, and returns the hub.
NodeIndex add_star(Scenario& scenario, NodeIndex node_count) {
  const auto hub = static_cast<NodeIndex>(scenario.nodes.size());
  for (NodeIndex node = hub; node < hub + node_count; ++node) {
    scenario.nodes.push_back({node});
    if (node != hub) scenario.links.push_back({hub, node});
  }
  return hub;
}

/// Returns the preferred locators of the first `node_count` nodes.
std::vector<Ipv6Address> list_locators(Mesh& mesh, NodeIndex node_count) {
  std::vector<Ipv6Address> locators;
  locators.reserve(node_count);
  for (NodeIndex node = 0; node < node_count; ++node)
    locators.push_back(mesh.get_host(node).get_node()->get_status().locators.at(0).address);
  return locators;
}

TEST(LargerPart, KeepsItsLocatorsIfABridgeFailsAgainAfterTheSmallerPartHasReturned) {
  for (const auto& [town_size, village_size] : {std::pair(14U, 7U), {34U, 22U}, {70U, 50U}}) {
    for (const Duration downtime : {13s, 17s}) {
      for (const Duration uptime : {800ms, 2000ms}) {
        RunInput input;
        add_star(input.scenario, town_size);
        const NodeIndex village = add_star(input.scenario, village_size);
        const auto bridge = static_cast<LinkIndex>(input.scenario.links.size());
        // In a common cold start, a division could put nodes of the town into a group of the village.
        const bool fits_one_group = town_size + village_size <= kDefaultGroupSizes.front();
        input.scenario.links.push_back({village, village - 1, fits_one_group});
        Mesh mesh(input);
        mesh.start_hosts();
        mesh.get_scheduler().run_until(10s);
        mesh.apply_operation({.kind = OperationKind::kLinkUp, .links = {{bridge, village}}});
        mesh.get_scheduler().run_until(20s);
        const auto locators = list_locators(mesh, town_size);
        mesh.apply_operation({.kind = OperationKind::kLinkDown, .links = {{bridge, village}}});
        mesh.get_scheduler().run_until(20s + downtime);
        mesh.apply_operation({.kind = OperationKind::kLinkUp, .links = {{bridge, village}}});
        mesh.get_scheduler().run_until(20s + downtime + uptime);
        mesh.apply_operation({.kind = OperationKind::kLinkDown, .links = {{bridge, village}}});
        mesh.get_scheduler().run_until(70s);
        EXPECT_TRUE(list_locators(mesh, town_size) == locators)
            << town_size << " nodes, down " << downtime / 1ms << " ms, up " << uptime / 1ms << " ms";
      }
    }
  }
}

TEST(LargerPart, KeepsItsLocatorsIfTheSmallerPartReturnsWhileItCountsAsLost) {
  constexpr NodeIndex kTownSize = 7;
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    RunInput input{{}, {.seed = seed}};
    add_star(input.scenario, kTownSize);
    const NodeIndex village = add_star(input.scenario, kTownSize - 1);
    const auto bridge = static_cast<LinkIndex>(input.scenario.links.size());
    input.scenario.links.push_back({0, village, false});
    // The route of a returning node must arrive later than its grant.
    for (ScenarioLink& link : input.scenario.links) {
      link.delay_ms = 3;
      link.rate_kbit = 12'000;
    }
    Mesh mesh(input);
    mesh.start_hosts();
    mesh.get_scheduler().run_until(10s);
    mesh.apply_operation({.kind = OperationKind::kLinkUp, .links = {{bridge, 0}}});
    mesh.get_scheduler().run_until(20s);
    const auto locators = list_locators(mesh, kTownSize);
    mesh.apply_operation({.kind = OperationKind::kLinkDown, .links = {{bridge, 0}}});
    mesh.get_scheduler().run_until(36s);
    mesh.apply_operation({.kind = OperationKind::kLinkUp, .links = {{bridge, 0}}});
    mesh.get_scheduler().run_until(70s);
    EXPECT_TRUE(list_locators(mesh, kTownSize) == locators) << "seed " << seed;
  }
}

TEST(LargerPart, KeepsItsLocatorsWhileLeavesRebootRepeatedly) {
  constexpr NodeIndex kNodeCount = 16;
  RunInput input;
  add_star(input.scenario, kNodeCount);
  // Nodes that start late are no voters.
  const std::vector<NodeIndex> leaves{12, 13, 14, 15};
  for (const NodeIndex leaf : leaves) input.scenario.nodes[leaf] = {leaf, false};
  Mesh mesh(input);
  mesh.start_hosts();
  mesh.get_scheduler().run_until(20s);
  const auto locators = list_locators(mesh, leaves.front());
  for (Duration time = 20s; time < 44s; time += 3s) {
    mesh.apply_operation({.kind = OperationKind::kStart, .nodes = leaves});
    mesh.get_scheduler().run_until(time + 2s);
    mesh.apply_operation({.kind = OperationKind::kPowerOff, .nodes = leaves});
    mesh.get_scheduler().run_until(time + 3s);
  }
  mesh.get_scheduler().run_until(80s);
  EXPECT_TRUE(list_locators(mesh, leaves.front()) == locators);
}

TEST(LargerPart, KeepsItsLocatorsInAMergeWithANetworkThatIsOneNodeSmaller) {
  RunInput input{{}, {.group_sizes = {24, 8, 8, 8, 8, 8}}};
  Scenario& scenario = input.scenario;
  add_star(scenario, 17);
  const NodeIndex second_hub = add_star(scenario, 17);
  const NodeIndex smaller_hub = add_star(scenario, 33);
  const auto first_bridge = static_cast<LinkIndex>(scenario.links.size());
  scenario.links.push_back({0, second_hub, false});
  scenario.links.push_back({0, smaller_hub, false});
  const std::vector<NodeIndex> joiners{second_hub - 1, smaller_hub - 1};
  for (const NodeIndex node : joiners) scenario.nodes[node] = {node, false};
  Mesh mesh(input);
  mesh.start_hosts();
  mesh.get_scheduler().run_until(10s);
  mesh.apply_operation({.kind = OperationKind::kLinkUp, .links = {{first_bridge, 0}}});
  mesh.get_scheduler().run_until(20s);
  mesh.apply_operation({.kind = OperationKind::kStart, .nodes = joiners});
  mesh.get_scheduler().run_until(25s);
  const auto locators = list_locators(mesh, smaller_hub);
  mesh.apply_operation({.kind = OperationKind::kLinkUp, .links = {{first_bridge + 1, 0}}});
  mesh.get_scheduler().run_until(40s);
  EXPECT_TRUE(list_locators(mesh, smaller_hub) == locators);
}

// The root adds a level for a merge. The leaf has that group's routes a round trip after its ID, and has a
// network of one node beside it in the meantime.
TEST(LargerPart, KeepsItsLocatorsIfTheRoutesOfANewLevelAreLate) {
  constexpr NodeIndex kLargerSize = 8;
  constexpr NodeIndex kLeaf = kLargerSize - 1;
  for (const Duration delay : {0s, 1s, 2s}) {
    RunInput input;
    Scenario& scenario = input.scenario;
    const NodeIndex hub = add_star(scenario, kLargerSize);
    scenario.links.back().delay_ms = 900;
    const NodeIndex smaller_hub = add_star(scenario, 5);
    const NodeIndex single_node = add_star(scenario, 1);
    const auto bridge = static_cast<LinkIndex>(scenario.links.size());
    // Across a link with this delay, the smaller network moves as a block.
    scenario.links.push_back({.source = hub, .target = smaller_hub, .up = false, .delay_ms = 25});
    scenario.links.push_back({kLeaf, single_node, false});
    Mesh mesh(input);
    mesh.start_hosts();
    mesh.get_scheduler().run_until(50s);
    const auto locators = list_locators(mesh, kLargerSize);
    mesh.apply_operation({.kind = OperationKind::kLinkUp, .links = {{bridge, hub}}});
    mesh.get_scheduler().run_until(50s + delay);
    mesh.apply_operation({.kind = OperationKind::kLinkUp, .links = {{bridge + 1, kLeaf}}});
    mesh.get_scheduler().run_until(90s);
    EXPECT_TRUE(list_locators(mesh, kLargerSize) == locators) << "second link after " << delay / 1s << " s";
  }
}

}  // namespace
}  // namespace vento::sim

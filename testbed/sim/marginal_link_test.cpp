// Meshes with links that lose most packets.
#include <gtest/gtest.h>

#include "generate/scenario_kinds.hpp"
#include "sim/simulation.hpp"

namespace vento::sim {
namespace {

struct Outcome {
  Report report;
  /// The nodes whose marginal link is on standby at the end.
  std::set<NodeIndex> standby_nodes;
};

Outcome run_mesh(Scenario scenario, std::uint64_t seed) {
  Simulation simulation({std::move(scenario), {.seed = seed}});
  Outcome outcome;
  simulation.get_mesh().get_recorder().add_observer([&](const RecordEntry& entry) {
    const auto* event = std::get_if<EventEntry>(&entry.body);
    if (event != nullptr && event->kind == "link_standby") outcome.standby_nodes.insert(event->node);
    if (event != nullptr && event->kind == "link_active") outcome.standby_nodes.erase(event->node);
  });
  outcome.report = simulation.run_scenario();
  return outcome;
}

/// A chain of six nodes, whose ends have a marginal link.
Scenario build_ring() {
  Scenario ring{.flows = {{0, 5, 10}}, .duration = 60s};
  for (NodeIndex node = 0; node < 6; ++node) {
    ring.nodes.push_back({node});
    ring.links.push_back({.source = node, .target = (node + 1) % 6, .delay_ms = 3});
  }
  ring.links.back().loss_percent = 75;
  return ring;
}

class MarginalLink : public testing::TestWithParam<std::uint64_t> {};

TEST_P(MarginalLink, IsOnStandbyBesideAnotherPath) {
  const Outcome outcome = run_mesh(build_ring(), GetParam());
  EXPECT_EQ(outcome.report["passed"], true);
  EXPECT_EQ(outcome.standby_nodes, (std::set<NodeIndex>{0, 5}));
}

TEST_P(MarginalLink, ReplacesAFailedPath) {
  Scenario ring = build_ring();
  ring.events = {{5s, {.kind = OperationKind::kLinkDown, .links = {{2, 2}}}}};
  const Outcome outcome = run_mesh(ring, GetParam());
  EXPECT_EQ(outcome.report["passed"], true);
  EXPECT_EQ(outcome.report["network_count"], 1);
  EXPECT_TRUE(outcome.standby_nodes.empty());
}

TEST_P(MarginalLink, ReturnsToStandbyWhenThePathIsRepaired) {
  Scenario ring = build_ring();
  ring.events = {{5s, {.kind = OperationKind::kLinkDown, .links = {{2, 2}}}},
                 {30s, {.kind = OperationKind::kLinkUp, .links = {{2, 2}}}}};
  const Outcome outcome = run_mesh(ring, GetParam());
  EXPECT_EQ(outcome.report["passed"], true);
  EXPECT_EQ(outcome.standby_nodes, (std::set<NodeIndex>{0, 5}));
}

TEST_P(MarginalLink, UnitesAMeshAsItsOnlyPath) {
  Scenario chain = build_ring();
  chain.links.erase(chain.links.begin() + 2);
  const Outcome outcome = run_mesh(chain, GetParam());
  EXPECT_EQ(outcome.report["passed"], true);
  EXPECT_EQ(outcome.report["network_count"], 1);
}

TEST_P(MarginalLink, DoesNotPreventAColdStart) {
  const Scenario scenario = generate_scenario(
      "cold-start",
      {.seed = GetParam(), .graph = {.node_count = 100}, .marginal_link_count = 20, .duration = 1s});
  EXPECT_EQ(run_mesh(scenario, GetParam()).report["passed"], true);
}

TEST_P(MarginalLink, StaysActiveAsTheOnlyPathFromANodeThatHasJustChangedItsNetwork) {
  // Node 3 joins the chain from 0 to 2, just as node 4 starts between it and node 5.
  Scenario chain = build_ring();
  chain.links.pop_back();
  chain.nodes[4] = {4, false};
  chain.links[2] = {2, 3, false};
  chain.links[3].loss_percent = 70;
  chain.events = {{5s, {.kind = OperationKind::kStart, .nodes = {4}}},
                  {5s, {.kind = OperationKind::kLinkUp, .links = {{2, 2}}}}};
  for (std::uint64_t seed = 100 * GetParam(); seed < 100 * GetParam() + 20; ++seed) {
    const RunInput input{chain, {.seed = seed}};
    Mesh mesh(input);
    bool is_standby = false;
    mesh.get_recorder().add_observer([&](const RecordEntry& entry) {
      const auto* event = std::get_if<EventEntry>(&entry.body);
      if (event != nullptr && event->node == 3)
        is_standby = event->kind == "link_standby" || (is_standby && event->kind != "link_active");
    });
    mesh.start_hosts();
    mesh.run_until(10s);
    for (const ScenarioEvent& event : chain.events) mesh.apply_operation(event.operation);
    mesh.run_until(12s);
    const Ipv6Address target = mesh.get_host(5).get_kernel().get_locators().at(0).address;
    EXPECT_FALSE(is_standby && mesh.get_host(3).get_kernel().find_output_interface(target) != 0)
        << "seed " << seed << " withdrew a working route";
  }
}

TEST_P(MarginalLink, DoesNotKeepAnIdentityWhosePeersAreAllBehindOne) {
  // Node 1 becomes an identity in the group of nodes 3 and 4, which are also adjacent to each other.
  Scenario scenario{.duration = 200s};
  for (NodeIndex node = 0; node < 8; ++node) {
    scenario.nodes.push_back({node, node != 1 && node != 3 && node != 4});
    if (node != 0 && node != 3) scenario.links.push_back({.source = node - 1, .target = node, .delay_ms = 3});
  }
  for (const NodeIndex target : {4, 3})
    scenario.links.push_back({.source = 1, .target = target, .delay_ms = 3, .loss_percent = 78});
  scenario.events = {{5s, {.kind = OperationKind::kStart, .nodes = {1}}},
                     {15s, {.kind = OperationKind::kStart, .nodes = {3}}},
                     {25s, {.kind = OperationKind::kStart, .nodes = {4}}}};
  for (std::uint64_t seed = 4 * GetParam() - 3; seed <= 4 * GetParam(); ++seed) {
    Simulation simulation({scenario, {.seed = seed, .group_sizes = {4, 8, 8, 8, 8, 8}}});
    EXPECT_EQ(simulation.run_scenario()["end_conditions"]["violations"].size(), 0U) << "seed " << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, MarginalLink, testing::Range<std::uint64_t>(1, 4));

}  // namespace
}  // namespace vento::sim

// The collection of the topology in a mesh of many groups on radio links.
#include <gtest/gtest.h>

#include "generate/scenario_kinds.hpp"
#include "sim/mesh.hpp"
#include "topology/topology_collector.hpp"

namespace vento::sim {
namespace {

constexpr NodeIndex kNodeCount = 80;

class CollectedMesh : public testing::Test {
 protected:
  CollectedMesh() {
    mesh.start_hosts();
    mesh.run_until(20s);
  }

  MeshGraph collect_graph() {
    Host& host = mesh.get_host(0);
    host.run_command(
        [&](Node& node) { node.get_topology_collector().start_collection(host.get_local_time()); });
    while (true) {
      mesh.run_until(mesh.get_time() + 100ms);
      const auto progress = host.get_node()->get_topology_collector().read_progress(host.get_local_time());
      if (!progress || progress->is_complete) return progress ? *progress->graph : MeshGraph();
    }
  }

  const RunInput input{generate_scenario("cold-start", {.graph = {.node_count = kNodeCount}}),
                       {.group_sizes = {8, 4, 4, 4, 4, 4}}};
  Mesh mesh{input};
};

TEST_F(CollectedMesh, HasBothDirectionsOfEveryLink) {
  const auto get_id = [&](NodeIndex node) { return mesh.get_host(node).get_node()->get_status().node_id; };
  std::multiset<std::pair<NodeId, NodeId>> expected_links;
  for (const ScenarioLink& link : input.scenario.links) {
    expected_links.emplace(get_id(link.source), get_id(link.target));
    expected_links.emplace(get_id(link.target), get_id(link.source));
  }
  std::multiset<std::pair<NodeId, NodeId>> links;
  const MeshGraph graph = collect_graph();
  for (const NodeReport& report : graph.get_reports()) {
    for (const LinkReport& link : report.links) links.emplace(report.node_id, link.neighbor_id);
  }
  EXPECT_EQ(links, expected_links);
}

TEST_F(CollectedMesh, ListsALeafThatDoesNotReply) {
  NodeIndex leaf = 1;
  while (mesh.get_host(leaf).get_node()->get_link_layer().get_neighbors().size() > 1) ++leaf;
  mesh.apply_operation({OperationKind::kPause, {leaf}});
  const MeshGraph graph = collect_graph();
  EXPECT_EQ(graph.get_vertices().size(), kNodeCount);
  EXPECT_EQ(graph.get_reports().size(), kNodeCount - 1);
}

// The pause delays the request as user traffic on that link does.
TEST(SlowCollection, WaitsForAReportBehindASlowLink) {
  RunInput input{{}, {}};
  for (NodeIndex node = 0; node < 3; ++node) input.scenario.nodes.push_back({node});
  input.scenario.links.push_back({.source = 0, .target = 1, .rate_kbit = 256});
  input.scenario.links.push_back({.source = 1, .target = 2});
  Mesh mesh{input};
  mesh.start_hosts();
  mesh.run_until(30s);
  mesh.apply_operation({OperationKind::kPause, {2}});
  Host& host = mesh.get_host(0);
  host.run_command(
      [&](Node& node) { node.get_topology_collector().start_collection(host.get_local_time()); });
  mesh.run_until(39s);
  mesh.apply_operation({OperationKind::kResume, {2}});
  mesh.run_until(39900ms);
  const auto progress = host.get_node()->get_topology_collector().read_progress(host.get_local_time());
  ASSERT_TRUE(progress);
  EXPECT_EQ(progress->graph->get_reports().size(), 3);
}

// The share of control traffic alone would take over 4 s.
TEST(SlowCollection, UsesTheIdleCapacityOfASlowLink) {
  constexpr NodeIndex kCollector = 150;
  RunInput input{{}, {}};
  for (NodeIndex node = 0; node <= kCollector; ++node) input.scenario.nodes.push_back({node});
  for (NodeIndex node = 1; node < kCollector; ++node)
    input.scenario.links.push_back({.source = node / 10, .target = node});
  input.scenario.links.push_back({.source = 0, .target = kCollector, .rate_kbit = 256, .delay_ms = 25});
  Mesh mesh{input};
  mesh.start_hosts();
  mesh.run_until(30s);
  Host& host = mesh.get_host(kCollector);
  host.run_command(
      [&](Node& node) { node.get_topology_collector().start_collection(host.get_local_time()); });
  mesh.run_until(32500ms);
  const auto progress = host.get_node()->get_topology_collector().read_progress(host.get_local_time());
  ASSERT_TRUE(progress);
  EXPECT_EQ(progress->graph->get_reports().size(), kCollector + 1);
}

TEST(MeshGraphTest, PathsAvoidRelaysThatMayHaveStopped) {
  MeshGraph graph;
  graph.add_report({.incarnation = 1, .links = {{.neighbor = 2, .cost = 1}, {.neighbor = 3, .cost = 50}}});
  graph.add_report({.incarnation = 3, .links = {{.neighbor = 4, .cost = 50}}});
  graph.add_report({.incarnation = 4, .links = {{.neighbor = 2, .cost = 1}, {.neighbor = 5, .cost = 1}}});
  const auto get_last_path = [&] { return graph.get_path(graph.list_unreported_vertices().back()); };
  EXPECT_EQ(get_last_path(), (Path{3, 4, 5}));
  graph.add_report({.incarnation = 2, .links = {{.neighbor = 4, .cost = 1}}});
  ASSERT_EQ(get_last_path(), (Path{2, 4, 5}));
  graph.record_failure(get_last_path());
  EXPECT_EQ(get_last_path(), (Path{3, 4, 5}));
}

TEST_F(CollectedMesh, IsDiscardedWithoutAReader) {
  collect_graph();
  mesh.run_until(mesh.get_time() + 11s);
  Host& host = mesh.get_host(0);
  EXPECT_FALSE(host.get_node()->get_topology_collector().read_progress(host.get_local_time()));
}

}  // namespace
}  // namespace vento::sim

#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "generate/churn.hpp"
#include "generate/scenario_edits.hpp"

namespace vento::sim {
namespace {

AdjacencyLists generate_adjacency(Shape shape, Vertex vertex_count, std::uint64_t seed) {
  Random random(seed);
  return build_adjacency_lists(generate_graph(shape, vertex_count, random));
}

double measure_leaf_percent(const AdjacencyLists& adjacency) {
  return 100.0 * std::ranges::count(adjacency, 1U, &std::vector<Vertex>::size) / adjacency.size();
}

/// Returns the number of nodes that the first running node reaches through running nodes.
std::size_t count_reached_nodes(const Scenario& scenario, const std::set<NodeIndex>& running) {
  Graph graph = extract_graph(scenario);
  std::erase_if(graph.edges,
                [&](Edge edge) { return !running.contains(edge.first) || !running.contains(edge.second); });
  return search_breadth_first(build_adjacency_lists(graph), *running.begin()).order.size();
}

/// Returns the number of running nodes at the end.
std::size_t expect_connected_throughout(const Scenario& scenario) {
  std::set<NodeIndex> running;
  for (NodeIndex node = 0; node < scenario.nodes.size(); ++node) {
    if (scenario.nodes[node].up) running.insert(node);
  }
  for (const auto& [at, operation] : scenario.events) {
    if (operation.kind == OperationKind::kStart) running.insert(operation.nodes.front());
    if (operation.kind == OperationKind::kPowerOff) running.erase(operation.nodes.front());
    EXPECT_EQ(count_reached_nodes(scenario, running), running.size());
  }
  return running.size();
}

TEST(Shapes, AreConnectedAndSimpleAtEverySize) {
  Random random(1);
  for (const Shape shape : {Shape::kHubs, Shape::kLeaves, Shape::kDense, Shape::kRooftops, Shape::kStar}) {
    for (const Vertex vertex_count : {1, 2, 3, 7, 42, 500}) {
      const Graph graph = generate_graph(shape, vertex_count, random);
      EXPECT_EQ(search_breadth_first(build_adjacency_lists(graph), 0).order.size(), vertex_count);
      EXPECT_EQ(std::ranges::adjacent_find(graph.edges), graph.edges.end());
      for (const auto& [first, second] : graph.edges) EXPECT_LT(first, second);
    }
  }
}

TEST(Shapes, HaveTheLeafSharesOfCommunityMeshes) {
  for (std::uint64_t seed = 1; seed <= 5; ++seed) {
    EXPECT_NEAR(measure_leaf_percent(generate_adjacency(Shape::kHubs, 1000, seed)), 54, 8);
    EXPECT_NEAR(measure_leaf_percent(generate_adjacency(Shape::kLeaves, 2800, seed)), 95, 2);
    EXPECT_NEAR(measure_leaf_percent(generate_adjacency(Shape::kDense, 2000, seed)), 19, 8);
  }
}

TEST(Shapes, RooftopsHaveDiameter40) {
  for (const Vertex vertex_count : {41, 100, 600}) {
    const AdjacencyLists adjacency = generate_adjacency(Shape::kRooftops, vertex_count, vertex_count);
    std::uint32_t diameter = 0;
    for (Vertex root = 0; root < vertex_count; ++root) {
      diameter = std::max(diameter, std::ranges::max(search_breadth_first(adjacency, root).distances));
    }
    EXPECT_EQ(diameter, 40U);
  }
}

TEST(ScenarioKinds, AreValidAndDependOnlyOnTheOptions) {
  for (const ScenarioKind& kind : get_scenario_kinds()) {
    SCOPED_TRACE(kind.name);
    GeneratorOptions options{.graph = {.node_count = 90}, .island_sizes = {40, 30, 20}, .crowd_size = 10};
    const std::string text = format_scenario(generate_scenario(kind.name, options));
    EXPECT_EQ(format_scenario(parse_scenario(text)), text);
    EXPECT_EQ(format_scenario(generate_scenario(kind.name, options)), text);
    ++options.seed;
    EXPECT_NE(format_scenario(generate_scenario(kind.name, options)), text);
  }
}

TEST(ScenarioKinds, DefaultMergeIsTheReferenceMerge) {
  const Scenario scenario = generate_scenario("merge", {});
  ASSERT_EQ(scenario.nodes.size(), 3700U);
  const auto joins_islands = [](const auto& pair) { return (pair.source < 2500) != (pair.target < 2500); };
  EXPECT_EQ(std::ranges::count_if(scenario.links, joins_islands), 1);
  EXPECT_EQ(std::ranges::count_if(scenario.flows, joins_islands), 0);
  EXPECT_EQ(scenario.flows.size(), 20U);
  const ScenarioLink& bridge = scenario.links[scenario.events.at(0).operation.links.at(0).link];
  EXPECT_TRUE(joins_islands(bridge));
  EXPECT_EQ(std::tuple(bridge.up, bridge.rate_kbit, bridge.delay_ms, bridge.loss_percent),
            std::tuple(false, 256, 25, 5));
}

TEST(ScenarioKinds, SilentCutLengthensEveryFlowAndDisconnectsNone) {
  const Scenario scenario = generate_scenario("silent-cut", {});
  Graph graph = extract_graph(scenario);
  const AdjacencyLists before = build_adjacency_lists(graph);
  graph.edges.erase(graph.edges.begin() + scenario.events.at(0).operation.links.at(0).link);
  ASSERT_EQ(scenario.flows.size(), 20U);
  for (const ScenarioFlow& flow : scenario.flows) {
    const std::uint32_t distance =
        search_breadth_first(build_adjacency_lists(graph), flow.source).distances[flow.target];
    EXPECT_GT(distance, search_breadth_first(before, flow.source).distances[flow.target]);
    EXPECT_NE(distance, kUnreached);
  }
}

TEST(ScenarioKinds, RadioProfileChangesOnlyLinkAttributes) {
  Scenario scenario = generate_scenario("crowd", {});
  std::vector<double> rates_kbit;
  double lossy_count = 0;
  for (ScenarioLink& link : scenario.links) {
    EXPECT_NEAR(link.delay_ms, 3.5, 2.5);
    rates_kbit.push_back(link.rate_kbit);
    if (link.loss_percent > 0) ++lossy_count;
    link = {link.source, link.target};
  }
  std::ranges::sort(rates_kbit);
  EXPECT_EQ(std::pair(rates_kbit.front(), rates_kbit.back()), std::pair(1000.0, 100'000.0));
  EXPECT_NEAR(rates_kbit[rates_kbit.size() / 2], 12'000, 1000);
  EXPECT_NEAR(lossy_count / rates_kbit.size(), 0.4, 0.04);
  EXPECT_EQ(format_scenario(scenario),
            format_scenario(generate_scenario("crowd", {.link_profile = LinkProfile::kIdeal})));
}

TEST(ScenarioKinds, FastBackboneGivesTheHighRatesToLinksBetweenHubs) {
  const auto compute_backbone_rate_kbit = [](LinkProfile profile) {
    const Scenario scenario =
        generate_scenario("cold-start", {.graph = {.node_count = 6000}, .link_profile = profile});
    const AdjacencyLists adjacency = build_adjacency_lists(extract_graph(scenario));
    std::vector<double> rates_kbit;
    for (const ScenarioLink& link : scenario.links) {
      EXPECT_EQ(link.rate_kbit, std::clamp(link.rate_kbit, 5000.0, 500'000.0));
      if (adjacency[link.source].size() >= 8 && adjacency[link.target].size() >= 8)
        rates_kbit.push_back(link.rate_kbit);
    }
    std::ranges::sort(rates_kbit);
    return rates_kbit.at(rates_kbit.size() / 2);
  };
  EXPECT_NEAR(compute_backbone_rate_kbit(LinkProfile::kRandomRates), 50'000, 25'000);
  EXPECT_GT(compute_backbone_rate_kbit(LinkProfile::kFastBackbone), 250'000);
}

TEST(ScenarioKinds, GatewayCountAddsGatewaysAtHubs) {
  const Scenario scenario = generate_scenario("cold-start", {.gateway_count = 10});
  const AdjacencyLists adjacency = build_adjacency_lists(extract_graph(scenario));
  EXPECT_EQ(list_gateways(scenario).size(), 10);
  for (const NodeIndex gateway : list_gateways(scenario)) EXPECT_GE(adjacency[gateway].size(), 3);
  EXPECT_THROW(generate_scenario("cold-start", {.gateway_count = 1001}), InputError);
}

TEST(ScenarioKinds, MarginalLinksAreAddedInsideTheIslands) {
  Scenario scenario = generate_scenario("merge", {.marginal_link_count = 20, .island_sizes = {90, 50}});
  for (int count = 0; count < 20; ++count) {
    EXPECT_GE(scenario.links.back().loss_percent, 60);
    EXPECT_EQ(scenario.links.back().source < 90, scenario.links.back().target < 90);
    scenario.links.pop_back();
  }
  EXPECT_EQ(format_scenario(scenario),
            format_scenario(generate_scenario("merge", {.island_sizes = {90, 50}})));
}

TEST(ScenarioKinds, FaultsInTurnDisconnectNoFlow) {
  for (const char* const kind : {"hub-reboots", "link-faults"}) {
    const Scenario scenario = generate_scenario(kind, {.graph = {.node_count = 300}});
    ASSERT_EQ(std::pair(scenario.events.size(), scenario.flows.size()), std::pair(8UL, 20UL));
    for (const auto& [at, operation] : scenario.events) {
      Graph graph = extract_graph(scenario);
      for (const DirectedLink link : operation.links) graph.edges.erase(graph.edges.begin() + link.link);
      for (const NodeIndex node : operation.nodes)
        std::erase_if(graph.edges, [&](Edge edge) { return edge.first == node || edge.second == node; });
      const SearchTree tree = search_breadth_first(build_adjacency_lists(graph), scenario.flows[0].source);
      for (const ScenarioFlow& flow : scenario.flows)
        EXPECT_NE(std::max(tree.distances[flow.source], tree.distances[flow.target]), kUnreached) << kind;
    }
  }
}

TEST(ScenarioKinds, ChurnStormRebootsEachNodeOnceInTenMinutes) {
  const Scenario scenario = generate_scenario("radio-churn", {.churn_rate = 1000, .churn_duration = 6850s});
  const auto count_events = [&](OperationKind kind) {
    return std::ranges::count(scenario.events, kind, [](const auto& event) { return event.operation.kind; });
  };
  // A cycle has 605 s of uptime and 80 s of downtime.
  EXPECT_NEAR(count_events(OperationKind::kPowerOff), 10'000, 400);
  EXPECT_EQ(count_events(OperationKind::kPowerOff), count_events(OperationKind::kStart));
  EXPECT_EQ(count_events(OperationKind::kLinkDown) + count_events(OperationKind::kLinkCut),
            count_events(OperationKind::kLinkUp));
}

TEST(ScenarioKinds, RejectImpossibleOptions) {
  EXPECT_THROW(generate_scenario("silent-cut", {.graph = {Shape::kStar, 10}}), InputError);
  EXPECT_THROW(generate_scenario("three-valleys", {.island_sizes = {5, 5}}), InputError);
}

TEST(ScenarioKinds, GrowthStaysConnected) {
  EXPECT_EQ(expect_connected_throughout(generate_scenario("growth", {.graph = {.node_count = 120}})), 120U);
}

TEST(Churn, KeepsTheNodeCountAndIsolatesNoNode) {
  Random random(1);
  const ChurnSchedule schedule =
      generate_churn({.graph = {.node_count = 100}, .day_count = 4, .split_interval_days = 2}, random);
  EXPECT_EQ(expect_connected_throughout(schedule.scenario), 100U);
  EXPECT_EQ(std::ranges::count_if(
                schedule.scenario.events,
                [](const ScenarioEvent& event) { return event.operation.kind == OperationKind::kStart; }),
            160);
  EXPECT_EQ(schedule.day_end_times.size(), 4U);
}

TEST(Churn, SplitLeavesTwoConnectedParts) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    Random random(seed);
    Scenario scenario =
        generate_churn(
            {.graph = {.node_count = 200}, .day_count = 1, .daily_join_count = 0, .split_interval_days = 1},
            random)
            .scenario;
    const LinkList& boundary = scenario.events.at(0).operation.links;
    const ScenarioLink cut_link = scenario.links[boundary.front().link];
    for (const DirectedLink& link : boundary) scenario.links[link.link].up = false;
    std::erase_if(scenario.links, [](const ScenarioLink& link) { return !link.up; });
    const AdjacencyLists adjacency = build_adjacency_lists(extract_graph(scenario));
    EXPECT_EQ(search_breadth_first(adjacency, cut_link.source).order.size() +
                  search_breadth_first(adjacency, cut_link.target).order.size(),
              200U)
        << seed;
  }
}

TEST(GenerateTest, PeakFlowsOfThreeValleysCrossNoBridge) {
  const Scenario scenario = generate_scenario(
      "three-valleys", {.load_profile = LoadProfile::kPeak, .island_sizes = {200, 200, 200}});
  EXPECT_EQ(std::ranges::count(scenario.links, false, &ScenarioLink::up), 2);
  EXPECT_EQ(scenario.events.front().at, 20s);
  EXPECT_EQ(std::ranges::count(scenario.nodes, true, &ScenarioNode::is_gateway), 3);
  // The crowd follows the valleys, and belongs to the first.
  const auto get_valley = [](NodeIndex node) { return node < 600 ? node / 200 : 0; };
  for (const ScenarioFlow& flow : scenario.flows) EXPECT_EQ(get_valley(flow.source), get_valley(flow.target));
}

TEST(GenerateTest, PeakProfileHasItsStatedValues) {
  const Scenario light = generate_scenario("merge", {});
  const Scenario peak = parse_scenario(format_scenario(
      generate_scenario("merge", {.load_profile = LoadProfile::kPeak, .background_percent = 70})));
  ASSERT_EQ(peak.links.size(), light.links.size());
  EXPECT_EQ(peak.events.front().at, 20s);
  EXPECT_EQ(peak.stable_pair_count, 100);
  EXPECT_EQ(std::ranges::count(peak.nodes, true, &ScenarioNode::is_gateway), 6 + 3);
  EXPECT_EQ(std::ranges::count(peak.flows, true, &ScenarioFlow::is_internet), 2220 + 37);
  EXPECT_LE(std::ranges::max(peak.flows, {}, &ScenarioFlow::start).start, 10s);
  EXPECT_EQ(std::ranges::min(peak.nodes, {}, &ScenarioNode::cpu_mips).cpu_mips, 250);
  ASSERT_FALSE(peak.segments.empty());
  for (const ScenarioSegment& segment : peak.segments) {
    EXPECT_LE(std::abs(std::ranges::count(peak.links, segment.id, &ScenarioLink::segment) - 16), 4);
    EXPECT_GE(segment.rate_kbit, 15'000);
    EXPECT_LE(segment.rate_kbit, 150'000);
  }
  const auto medium_count =
      std::ranges::count(peak.links, 0, &ScenarioLink::segment) + std::ssize(peak.segments);
  EXPECT_NEAR(std::ranges::count(peak.links, 70, &ScenarioLink::background_percent) +
                  std::ranges::count(peak.segments, 70, &ScenarioSegment::background_percent),
              medium_count / 10.0, 1);
  EXPECT_EQ(peak.links.back().background_percent, 0);
}

}  // namespace
}  // namespace vento::sim

#include "generate/scenario_edits.hpp"

#include <algorithm>
#include <cmath>

#include "generate/sampling.hpp"

namespace vento::sim {

NodeList list_all_nodes(const Scenario& scenario) {
  NodeList nodes(scenario.nodes.size());
  std::iota(nodes.begin(), nodes.end(), 0);
  return nodes;
}

Graph extract_graph(const Scenario& scenario) {
  Graph graph{static_cast<Vertex>(scenario.nodes.size()), {}};
  for (const ScenarioLink& link : scenario.links) graph.edges.emplace_back(link.source, link.target);
  return graph;
}

NodeList find_peripheral_region(const Scenario& scenario, NodeIndex start, std::size_t node_count) {
  const AdjacencyLists adjacency = build_adjacency_lists(extract_graph(scenario));
  NodeList region =
      search_breadth_first(adjacency, search_breadth_first(adjacency, start).order.back()).order;
  region.resize(std::min(region.size(), node_count));
  return region;
}

std::set<LinkIndex> list_changed_links(const Scenario& scenario) {
  std::set<LinkIndex> changed_links;
  for (const ScenarioEvent& event : scenario.events) {
    for (const DirectedLink link : event.operation.links) changed_links.insert(link.link);
  }
  return changed_links;
}

LinkList find_boundary_links(const Scenario& scenario, const NodeList& region) {
  std::vector<bool> is_inside(scenario.nodes.size());
  for (const NodeIndex node : region) is_inside[node] = true;
  LinkList links;
  for (LinkIndex index = 0; index < scenario.links.size(); ++index) {
    const ScenarioLink& link = scenario.links[index];
    if (is_inside[link.source] != is_inside[link.target])
      links.push_back({index, is_inside[link.source] ? link.source : link.target});
  }
  return links;
}

NodeList add_graph(Scenario& scenario, const Graph& graph) {
  std::int64_t next_id =
      scenario.nodes.empty() ? 0 : std::ranges::max(scenario.nodes, {}, &ScenarioNode::id).id + 1;
  NodeList nodes(graph.vertex_count);
  for (NodeIndex& node : nodes) {
    node = scenario.nodes.size();
    scenario.nodes.push_back({next_id++});
  }
  for (const auto& [first, second] : graph.edges) add_link(scenario, {nodes[first], nodes[second]});
  return nodes;
}

DirectedLink add_link(Scenario& scenario, const ScenarioLink& link) {
  scenario.links.push_back(link);
  return {static_cast<LinkIndex>(scenario.links.size() - 1), link.source};
}

void add_uneven_flows(Scenario& scenario, const NodeList& nodes, std::size_t flow_count, double mean_rate_pps,
                      Random& random) {
  if (nodes.size() < 2) return;
  const std::vector<std::uint32_t> indexes_by_popularity = draw_permutation(random, nodes.size());
  for (std::size_t flow = 0; flow < flow_count; ++flow) {
    const std::size_t target_index = indexes_by_popularity[draw_zipf_rank(random, nodes.size())];
    const std::size_t source_index =
        (target_index + draw_between(random, 1, nodes.size() - 1)) % nodes.size();
    const double rate_percent = std::round(25 + 225 * std::pow(draw_fraction(random), 2));
    scenario.flows.push_back({nodes[source_index], nodes[target_index], mean_rate_pps * rate_percent / 100});
  }
}

void add_event(Scenario& scenario, ScenarioEvent event) {
  if (event.operation.nodes.empty() && event.operation.links.empty()) return;
  const auto position = std::ranges::upper_bound(scenario.events, event.at, {}, &ScenarioEvent::at);
  scenario.events.insert(position, std::move(event));
}

void add_node_event(Scenario& scenario, Duration at, OperationKind kind, NodeList nodes) {
  add_event(scenario, {at, {.kind = kind, .nodes = std::move(nodes)}});
}

void add_link_event(Scenario& scenario, Duration at, OperationKind kind, LinkList links, bool one_way) {
  add_event(scenario, {at, {.kind = kind, .links = std::move(links), .one_way = one_way}});
}

}  // namespace vento::sim

#include "generate/radio_links.hpp"

#include <algorithm>
#include <cmath>
#include <set>

#include "generate/sampling.hpp"
#include "generate/scenario_edits.hpp"

namespace vento::sim {
namespace {

constexpr std::size_t kAttemptsPerLink = 100;

void draw_radio_attributes(ScenarioLink& link, Random& random) {
  constexpr std::array<double, 5> kLossPercents{0, 0, 0, 1, 3};
  link.delay_ms = draw_between(random, 10, 60) / 10.0;
  link.rate_kbit = std::round(std::clamp(12'000 * std::exp(draw_normal(random)), 1000.0, 100'000.0));
  link.loss_percent = std::max(link.loss_percent, draw_element(random, kLossPercents));
}

/// Returns the graph of the links that work throughout the scenario.
Graph extract_constant_graph(const Scenario& scenario) {
  std::set<LinkIndex> changed_links;
  for (const ScenarioEvent& event : scenario.events) {
    for (const DirectedLink link : event.operation.links) changed_links.insert(link.link);
  }
  Graph graph{static_cast<Vertex>(scenario.nodes.size()), {}};
  for (LinkIndex index = 0; index < scenario.links.size(); ++index) {
    const ScenarioLink& link = scenario.links[index];
    if (link.up && !changed_links.contains(index)) graph.edges.emplace_back(link.source, link.target);
  }
  return graph;
}

}  // namespace

void apply_radio_profile(Scenario& scenario, Random& random) {
  for (ScenarioLink& link : scenario.links) {
    if (link.rate_kbit == 0 && link.delay_ms == 0) draw_radio_attributes(link, random);
  }
}

void add_marginal_links(Scenario& scenario, std::size_t link_count, Random& random) {
  const AdjacencyLists adjacency = build_adjacency_lists(extract_constant_graph(scenario));
  std::set<Edge> neighbor_pairs;
  for (const ScenarioLink& link : scenario.links)
    neighbor_pairs.insert(std::minmax(link.source, link.target));
  for (std::size_t attempt_count = kAttemptsPerLink * link_count; link_count > 0 && attempt_count > 0;
       --attempt_count) {
    ScenarioLink link{.source = static_cast<NodeIndex>(random.draw_below(scenario.nodes.size()))};
    link.target = draw_element(random, search_breadth_first(adjacency, link.source).order);
    if (link.source == link.target || !neighbor_pairs.insert(std::minmax(link.source, link.target)).second)
      continue;
    draw_radio_attributes(link, random);
    link.loss_percent = draw_between(random, 60, 85);
    add_link(scenario, link);
    --link_count;
  }
}

}  // namespace vento::sim

#include "generate/radio_links.hpp"

#include <algorithm>
#include <cmath>
#include <map>
#include <set>

#include "generate/sampling.hpp"
#include "generate/scenario_edits.hpp"

namespace vento::sim {
namespace {

constexpr std::size_t kAttemptsPerLink = 100;

double draw_radio_delay_ms(Random& random) { return draw_between(random, 10, 60) / 10.0; }

void draw_radio_attributes(ScenarioLink& link, Random& random) {
  constexpr std::array<double, 5> kLossPercents{0, 0, 0, 1, 3};
  link.delay_ms = draw_radio_delay_ms(random);
  link.rate_kbit = std::round(std::clamp(12'000 * std::exp(draw_normal(random)), 1000.0, 100'000.0));
  link.loss_percent = std::max(link.loss_percent, draw_element(random, kLossPercents));
}

/// Returns the graph of the links that work throughout the scenario.
Graph extract_constant_graph(const Scenario& scenario) {
  const std::set<LinkIndex> changed_links = list_changed_links(scenario);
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

void apply_wide_rate_profile(Scenario& scenario, bool has_fast_backbone, Random& random) {
  constexpr double kRankDeviation = 0.7;
  const AdjacencyLists adjacency = build_adjacency_lists(extract_graph(scenario));
  std::multimap<double, ScenarioLink*> links_by_rank;
  std::multiset<double> rates_kbit;
  for (ScenarioLink& link : scenario.links) {
    if (link.rate_kbit != 0 || link.delay_ms != 0) continue;
    link.delay_ms = draw_radio_delay_ms(random);
    rates_kbit.insert(std::round(5000 * std::pow(100, draw_fraction(random))));
    const std::size_t degree = std::min(adjacency[link.source].size(), adjacency[link.target].size());
    links_by_rank.emplace((has_fast_backbone ? std::log(degree) : 0) + kRankDeviation * draw_normal(random),
                          &link);
  }
  auto rate_kbit = rates_kbit.begin();
  for (const auto& [rank, link] : links_by_rank) link->rate_kbit = *rate_kbit++;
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

void add_segments(Scenario& scenario, std::uint32_t segment_count, std::size_t max_size, Random& random) {
  if (segment_count == 0) return;
  const AdjacencyLists adjacency = build_adjacency_lists(extract_constant_graph(scenario));
  std::map<Edge, LinkIndex> links;
  std::uint32_t segment = 0;
  for (LinkIndex index = 0; index < scenario.links.size(); ++index) {
    const ScenarioLink& link = scenario.links[index];
    links.emplace(std::minmax(link.source, link.target), index);
    segment = std::max(segment, link.segment);
  }
  // Segments share no node, so that no link is in two.
  std::vector<bool> is_used(scenario.nodes.size());
  NodeList centers = list_all_nodes(scenario);
  sort_by_degree(adjacency, centers);
  for (const NodeIndex center : centers) {
    if (segment_count == 0) break;
    std::set<NodeIndex> members{center};
    for (const std::uint32_t index : draw_permutation(random, adjacency[center].size())) {
      if (members.size() < max_size && !is_used[adjacency[center][index]])
        members.insert(adjacency[center][index]);
    }
    if (is_used[center] || members.size() < 3) continue;
    --segment_count;
    ++segment;
    for (const NodeIndex source : members) {
      is_used[source] = true;
      for (auto target = members.upper_bound(source); target != members.end(); ++target) {
        const auto [entry, is_new] = links.try_emplace({source, *target}, scenario.links.size());
        if (is_new) add_link(scenario, {source, *target});
        scenario.links[entry->second].segment = segment;
      }
    }
  }
}

}  // namespace vento::sim

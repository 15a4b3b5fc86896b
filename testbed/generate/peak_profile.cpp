#include "generate/peak_profile.hpp"

#include <algorithm>
#include <map>
#include <set>

#include "generate/sampling.hpp"
#include "generate/scenario_edits.hpp"

namespace vento::sim {
namespace {

constexpr double kRouterMips = 250;
constexpr double kLargeRouterMips = 400;
constexpr std::size_t kLargeRouterDegree = 60;
constexpr std::size_t kMinSectorSize = 12;
constexpr std::size_t kMaxSectorSize = 20;
constexpr double kMinSectorRateKbit = 15'000;
constexpr double kMaxSectorRateKbit = 150'000;
constexpr std::size_t kNodesPerGateway = 400;
constexpr std::size_t kMinGatewayDegree = 3;
constexpr double kLightUserShare = 0.6;
constexpr double kHeavyUserShare = 0.01;
constexpr double kLightRatePps = 2;
constexpr double kHeavyRatePps = 50;
constexpr double kServerClientPercent = 20;
constexpr std::size_t kServerCount = 5;
constexpr Duration kFlowStartInterval = 10s;
constexpr Duration kWarmUpTime = kFlowStartInterval + 10s;
constexpr std::size_t kFirstContactCount = 100;

AdjacencyLists build_initial_adjacency(const Scenario& scenario) {
  Graph graph{static_cast<Vertex>(scenario.nodes.size()), {}};
  for (const ScenarioLink& link : scenario.links) {
    if (link.up) graph.edges.emplace_back(link.source, link.target);
  }
  return build_adjacency_lists(graph);
}

std::vector<NodeList> list_islands(const AdjacencyLists& adjacency) {
  std::vector<NodeList> islands;
  std::vector<bool> is_listed(adjacency.size());
  for (NodeIndex node = 0; node < adjacency.size(); ++node) {
    if (is_listed[node]) continue;
    islands.push_back(search_breadth_first(adjacency, node).order);
    for (const NodeIndex member : islands.back()) is_listed[member] = true;
  }
  return islands;
}

NodeList shuffle_nodes(const NodeList& nodes, Random& random) {
  NodeList shuffled;
  for (const std::uint32_t index : draw_permutation(random, nodes.size())) shuffled.push_back(nodes[index]);
  return shuffled;
}

/// Returns the links to leaves by hub. A segment has no carrier loss, so links that an event changes are
/// omitted.
std::map<NodeIndex, std::vector<LinkIndex>> list_leaf_links(const Scenario& scenario,
                                                            const AdjacencyLists& adjacency) {
  const std::set<LinkIndex> changed_links = list_changed_links(scenario);
  std::map<NodeIndex, std::vector<LinkIndex>> leaf_links;
  for (LinkIndex index = 0; index < scenario.links.size(); ++index) {
    const ScenarioLink& link = scenario.links[index];
    if (link.segment != 0 || changed_links.contains(index)) continue;
    for (const NodeIndex node : {link.source, link.target}) {
      if (adjacency[node].size() == 1) leaf_links[link.get_peer(node)].push_back(index);
    }
  }
  return leaf_links;
}

void add_sectors(Scenario& scenario, const AdjacencyLists& adjacency, Random& random) {
  std::uint32_t last_id = 0;
  for (const ScenarioLink& link : scenario.links) last_id = std::max(last_id, link.segment);
  for (const auto& [hub, links] : list_leaf_links(scenario, adjacency)) {
    const std::size_t max_count = links.size() / kMinSectorSize;
    const std::size_t min_count = std::min(max_count, (links.size() + kMaxSectorSize - 1) / kMaxSectorSize);
    const std::size_t sector_count = draw_between(random, min_count, max_count);
    for (std::size_t sector = 0; sector < sector_count; ++sector) {
      const double rate_kbit = std::round(
          kMinSectorRateKbit * std::pow(kMaxSectorRateKbit / kMinSectorRateKbit, draw_fraction(random)));
      scenario.segments.push_back({++last_id, rate_kbit});
      const std::size_t station_count = std::min(links.size(), sector_count * kMaxSectorSize);
      for (std::size_t index = sector; index < station_count; index += sector_count) {
        scenario.links[links[index]].segment = last_id;
        scenario.links[links[index]].rate_kbit = rate_kbit;
      }
    }
  }
}

void add_gateways(Scenario& scenario, const NodeList& island, const AdjacencyLists& adjacency,
                  Random& random) {
  NodeList candidates = shuffle_nodes(island, random);
  std::ranges::stable_sort(candidates, std::greater{}, [&](NodeIndex node) {
    return std::pair(scenario.nodes[node].up, adjacency[node].size() >= kMinGatewayDegree);
  });
  candidates.resize(std::max<std::size_t>(1, island.size() / kNodesPerGateway));
  for (const NodeIndex node : candidates) scenario.nodes[node].is_gateway = true;
}

void add_peak_flows(Scenario& scenario, const NodeList& island, Random& random) {
  NodeList servers = shuffle_nodes(island, random);
  servers.resize(std::min(servers.size(), kServerCount));
  NodeList users = shuffle_nodes(island, random);
  std::erase_if(users, [&](NodeIndex node) { return scenario.nodes[node].is_gateway; });
  const auto count_share = [&](double share) -> std::size_t {
    return std::llround(share * static_cast<double>(island.size()));
  };
  const std::size_t heavy_count = count_share(kHeavyUserShare);
  users.resize(std::min(users.size(), heavy_count + count_share(kLightUserShare)));
  for (std::size_t index = 0; index < users.size(); ++index) {
    const NodeIndex user = users[index];
    scenario.flows.push_back({user, user, index < heavy_count ? kHeavyRatePps : kLightRatePps,
                              draw_duration(random, 0s, kFlowStartInterval), true});
    const NodeIndex server = servers[draw_zipf_rank(random, servers.size() + 1)];
    if (draw_chance(random, kServerClientPercent) && server != user)
      scenario.flows.push_back({user, server, kLightRatePps, draw_duration(random, 0s, kFlowStartInterval)});
  }
}

/// Returns the packets per second between each pair of neighbors, if every flow takes a shortest path.
std::map<Edge, double> sum_flow_rates(const Scenario& scenario) {
  // A further vertex, next to every gateway, is the target of the internet flows.
  AdjacencyLists adjacency = build_initial_adjacency(scenario);
  const Vertex upstream = adjacency.size();
  adjacency.push_back(list_gateways(scenario));
  std::map<Vertex, std::vector<ScenarioFlow>> flows_by_target;
  for (const ScenarioFlow& flow : scenario.flows)
    flows_by_target[flow.is_internet ? upstream : flow.target].push_back(flow);
  std::map<Edge, double> rates_pps;
  for (const auto& [target, flows] : flows_by_target) {
    const std::vector<Vertex> parents = search_breadth_first(adjacency, target).parents;
    for (const ScenarioFlow& flow : flows) {
      for (Vertex node = flow.source; node != target && parents[node] != kUnreached; node = parents[node])
        rates_pps[std::minmax(node, parents[node])] += flow.rate_pps;
    }
  }
  return rates_pps;
}

}  // namespace

void apply_peak_profile(Scenario& scenario, Random& random) {
  const AdjacencyLists adjacency = build_adjacency_lists(extract_graph(scenario));
  add_sectors(scenario, adjacency, random);
  for (const NodeList& island : list_islands(build_initial_adjacency(scenario))) {
    add_gateways(scenario, island, adjacency, random);
    add_peak_flows(scenario, island, random);
  }
  for (NodeIndex index = 0; index < scenario.nodes.size(); ++index) {
    ScenarioNode& node = scenario.nodes[index];
    const bool is_large = node.is_gateway || adjacency[index].size() >= kLargeRouterDegree;
    node.cpu_mips = is_large ? kLargeRouterMips : kRouterMips;
  }
  scenario.stable_pair_count = kFirstContactCount;
  if (scenario.events.empty()) return;
  const Duration delay = std::max<Duration>(0s, kWarmUpTime - scenario.events.front().at);
  for (ScenarioEvent& event : scenario.events) event.at += delay;
}

void add_hub_gateways(Scenario& scenario, std::size_t gateway_count, Random& random) {
  if (gateway_count == 0) return;
  if (gateway_count > scenario.nodes.size())
    throw InputError("--gateway-count: expected at most the number of nodes");
  NodeList hubs = list_all_nodes(scenario);
  sort_by_degree(build_adjacency_lists(extract_graph(scenario)), hubs);
  hubs.resize(std::max(gateway_count, hubs.size() / 10));
  hubs = shuffle_nodes(hubs, random);
  for (const NodeIndex node : std::span(hubs).first(gateway_count)) scenario.nodes[node].is_gateway = true;
}

void add_background_load(Scenario& scenario, double percent) {
  if (percent == 0) return;
  std::map<Edge, double> rates_pps = sum_flow_rates(scenario);
  struct Medium {
    double* background_percent;
    double rate_pps = 0;
  };
  std::vector<Medium> media;
  std::map<std::uint32_t, std::size_t> segment_indexes;
  for (ScenarioSegment& segment : scenario.segments) {
    segment_indexes[segment.id] = media.size();
    media.push_back({&segment.background_percent});
  }
  for (ScenarioLink& link : scenario.links) {
    const double rate_pps = rates_pps[std::minmax(link.source, link.target)];
    if (const auto index = segment_indexes.find(link.segment); index != segment_indexes.end()) {
      media[index->second].rate_pps += rate_pps;
    } else if (link.up && link.rate_kbit > 0) {
      media.push_back({&link.background_percent, rate_pps});
    }
  }
  std::ranges::stable_sort(media, std::greater{}, &Medium::rate_pps);
  for (const Medium& medium : std::span(media).first((media.size() + 9) / 10))
    *medium.background_percent = percent;
}

}  // namespace vento::sim

#include "generate/failover_kinds.hpp"

#include <algorithm>
#include <cmath>
#include <map>
#include <set>

#include "generate/sampling.hpp"
#include "generate/scenario_edits.hpp"

namespace vento::sim {
namespace {

using enum OperationKind;

constexpr Duration kFirstFaultTime = 10s;
/// A fault starts up to this late, so that it has no fixed phase to the daemons' timers.
constexpr Duration kMaxFaultDelay = 1s;

/// At churn rate 1.
constexpr Duration kMeanNodeUptime = 7 * 24h;
constexpr double kFlappingLinkShare = 0.02;
constexpr Duration kMeanLinkUptime = 180s;

Duration draw_fault_time(const GeneratorOptions& options, std::size_t fault_index, Random& random) {
  return kFirstFaultTime + (options.downtime + options.recovery_time) * static_cast<int>(fault_index) +
         draw_duration(random, 0s, kMaxFaultDelay);
}

void add_reboot(Scenario& scenario, NodeIndex node, Duration start, Duration end) {
  add_node_event(scenario, start, kPowerOff, {node});
  add_node_event(scenario, end, kStart, {node});
}

void add_link_fault(Scenario& scenario, DirectedLink link, LinkFault fault, Duration start, Duration end) {
  add_link_event(scenario, start, fault == LinkFault::kCarrierLoss ? kLinkDown : kLinkCut, {link},
                 fault == LinkFault::kOneWayCut);
  add_link_event(scenario, end, kLinkUp, {link});
}

NodeList list_nodes_by_degree(const Scenario& scenario) {
  NodeList nodes = list_all_nodes(scenario);
  sort_by_degree(build_adjacency_lists(extract_graph(scenario)), nodes);
  return nodes;
}

/// Returns the nodes in ascending order.
NodeList find_largest_component(Graph graph, Vertex excluded) {
  std::erase_if(graph.edges, [&](Edge edge) { return edge.first == excluded || edge.second == excluded; });
  const AdjacencyLists adjacency = build_adjacency_lists(graph);
  std::vector<bool> is_visited(graph.vertex_count);
  NodeList largest;
  for (Vertex root = 0; root < graph.vertex_count; ++root) {
    if (is_visited[root] || adjacency[root].empty()) continue;
    NodeList component = search_breadth_first(adjacency, root).order;
    for (const Vertex vertex : component) is_visited[vertex] = true;
    if (component.size() > largest.size()) largest = std::move(component);
  }
  std::ranges::sort(largest);
  return largest;
}

/// Returns the directions of the links on the flows' shortest paths, the one with the most flows first.
LinkList list_links_by_flow_count(const Scenario& scenario) {
  const AdjacencyLists adjacency = build_adjacency_lists(extract_graph(scenario));
  std::map<Edge, std::size_t> flow_counts;
  for (const ScenarioFlow& flow : scenario.flows) {
    const SearchTree tree = search_breadth_first(adjacency, flow.target);
    if (tree.parents[flow.source] == kUnreached) continue;
    for (Vertex node = flow.source; node != flow.target; node = tree.parents[node])
      ++flow_counts[{node, tree.parents[node]}];
  }
  std::multimap<std::size_t, DirectedLink, std::greater<>> links_by_count;
  for (LinkIndex index = 0; index < scenario.links.size(); ++index) {
    const ScenarioLink& link = scenario.links[index];
    const std::size_t forward_count = flow_counts[{link.source, link.target}];
    const std::size_t backward_count = flow_counts[{link.target, link.source}];
    links_by_count.emplace(std::max(forward_count, backward_count),
                           DirectedLink{index, forward_count >= backward_count ? link.source : link.target});
  }
  LinkList links;
  for (const auto& [count, link] : links_by_count) links.push_back(link);
  return links;
}

bool is_redundant(const Scenario& scenario, LinkIndex index) {
  const ScenarioLink& link = scenario.links[index];
  Graph graph = extract_graph(scenario);
  std::erase_if(graph.edges, [&](Edge edge) {
    return std::minmax(edge.first, edge.second) == std::minmax(link.source, link.target);
  });
  return search_breadth_first(build_adjacency_lists(graph), link.source).parents[link.target] != kUnreached;
}

double draw_log_uniform(Random& random, double minimum, double maximum) {
  return minimum * std::pow(maximum / minimum, draw_fraction(random));
}

/// Returns an exponentially distributed time of at most a year.
Duration draw_uptime(Random& random, std::chrono::duration<double> mean) {
  const std::chrono::duration<double> limit = 365 * 24h;
  return std::chrono::round<std::chrono::milliseconds>(
      std::min(limit, mean * -std::log1p(-draw_fraction(random))));
}

void add_link_flaps(Scenario& scenario, LinkIndex index, Duration end, Random& random) {
  const ScenarioLink link = scenario.links[index];
  for (Duration at = draw_uptime(random, kMeanLinkUptime); at < end;
       at += draw_uptime(random, kMeanLinkUptime)) {
    const std::uint32_t decile = draw_between(random, 1, 10);
    LinkFault fault = decile <= 6 ? LinkFault::kSilentCut : LinkFault::kCarrierLoss;
    if (decile == 10) fault = LinkFault::kOneWayCut;
    const Duration start = at;
    at = std::min(end, at + 1ms * std::lround(draw_log_uniform(random, 1000, 60'000)));
    add_link_fault(scenario, {index, draw_chance(random, 50) ? link.source : link.target}, fault, start, at);
  }
}

/// The links of a mesh with churn vary more than those of the radio profile.
void draw_churn_attributes(ScenarioLink& link, Random& random) {
  link.delay_ms = draw_between(random, 1, 10);
  link.rate_kbit = std::round(draw_log_uniform(random, 2000, 100'000));
  if (draw_chance(random, 15)) link.loss_percent = std::round(10 * draw_log_uniform(random, 1, 15)) / 10;
}

/// Each flow joins a random node and one that is likely to be a large hub, in a random direction.
void add_hub_flows(Scenario& scenario, const GeneratorOptions& options, Random& random) {
  const NodeList nodes = list_nodes_by_degree(scenario);
  while (nodes.size() > 1 && scenario.flows.size() < options.flow_count) {
    ScenarioFlow flow{draw_element(random, nodes), nodes[draw_zipf_rank(random, nodes.size())],
                      options.flow_rate_pps};
    if (draw_chance(random, 50)) std::swap(flow.source, flow.target);
    if (flow.source != flow.target) scenario.flows.push_back(flow);
  }
}

}  // namespace

Scenario build_hub_reboots(const GeneratorOptions& options, Random& random) {
  Scenario scenario = build_topology(options.graph, random);
  NodeList hubs = list_nodes_by_degree(scenario);
  hubs.resize(std::min<std::size_t>(hubs.size(), 2 * std::size_t{options.fault_count}));
  std::vector<std::uint32_t> order = draw_permutation(random, hubs.size());
  order.resize(order.size() / 2);
  NodeList flow_ends = list_all_nodes(scenario);
  for (std::size_t index = 0; index < order.size(); ++index) {
    const NodeIndex hub = hubs[order[index]];
    const NodeList component = find_largest_component(extract_graph(scenario), hub);
    std::erase_if(flow_ends, [&](NodeIndex node) { return !std::ranges::binary_search(component, node); });
    const Duration at = draw_fault_time(options, index, random);
    add_reboot(scenario, hub, at, at + options.downtime);
  }
  if (flow_ends.size() < 2)
    throw InputError("hub-reboots needs two nodes that stay connected without each hub");
  add_uneven_flows(scenario, flow_ends, options.flow_count, options.flow_rate_pps, random);
  return scenario;
}

Scenario build_endpoint_reboots(const GeneratorOptions& options, Random& random) {
  Scenario scenario = build_topology(options.graph, random);
  add_uneven_flows(scenario, list_all_nodes(scenario), options.flow_count, options.flow_rate_pps, random);
  const AdjacencyLists adjacency = build_adjacency_lists(extract_graph(scenario));
  const Duration at = draw_fault_time(options, 0, random);
  std::set<NodeIndex> leaves;
  for (const ScenarioFlow& flow : scenario.flows) {
    if (adjacency[flow.target].size() == 1) leaves.insert(flow.target);
  }
  if (leaves.empty()) throw InputError("endpoint-reboots needs a flow whose target is a leaf");
  // A source that reboots has no established flow.
  std::erase_if(scenario.flows, [&](const ScenarioFlow& flow) { return leaves.contains(flow.source); });
  for (const NodeIndex leaf : leaves) {
    add_reboot(scenario, leaf, at, at + options.downtime + draw_duration(random, 0s, kMaxFaultDelay));
    // The leaf returns at another node, so that it is likely to need a new locator.
    const NodeIndex neighbor = draw_element(random, scenario.links).source;
    if (neighbor == adjacency[leaf].front() || adjacency[neighbor].size() == 1) continue;
    add_link_event(scenario, at + options.downtime / 2, kLinkDown, find_boundary_links(scenario, {leaf}));
    add_link_event(scenario, at + options.downtime / 2, kLinkUp,
                   {add_link(scenario, {leaf, neighbor, false})});
  }
  return scenario;
}

Scenario build_hub_return(const GeneratorOptions& options, Random& random) {
  Scenario scenario = build_topology(options.graph, random);
  const NodeList nodes = list_nodes_by_degree(scenario);
  const Duration at = draw_fault_time(options, 0, random);
  add_reboot(scenario, nodes.front(), at, at + options.downtime);
  add_uneven_flows(scenario, nodes, options.flow_count, options.flow_rate_pps, random);
  return scenario;
}

Scenario build_link_faults(const GeneratorOptions& options, Random& random) {
  Scenario scenario = build_topology(options.graph, random);
  add_uneven_flows(scenario, list_all_nodes(scenario), options.flow_count, options.flow_rate_pps, random);
  std::size_t fault_count = 0;
  for (const DirectedLink link : list_links_by_flow_count(scenario)) {
    if (fault_count == options.fault_count) break;
    if (!is_redundant(scenario, link.link)) continue;
    const Duration at = draw_fault_time(options, fault_count++, random);
    add_link_fault(scenario, link, options.link_fault, at, at + options.downtime);
  }
  if (fault_count == 0) throw InputError("link-faults needs a topology with a cycle");
  return scenario;
}

Scenario build_radio_churn(const GeneratorOptions& options, Random& random) {
  Scenario scenario = build_topology(options.graph, random);
  // Links and flows are drawn first, so that they are the same at every churn rate.
  for (ScenarioLink& link : scenario.links) {
    if (options.link_profile == LinkProfile::kRadio && link.rate_kbit == 0 && link.delay_ms == 0)
      draw_churn_attributes(link, random);
  }
  add_hub_flows(scenario, options, random);
  if (options.churn_rate == 0) return scenario;
  std::vector<std::uint32_t> links = draw_permutation(random, scenario.links.size());
  const double flapping_share = std::min(1.0, kFlappingLinkShare * std::cbrt(options.churn_rate));
  links.resize(std::lround(flapping_share * static_cast<double>(links.size())));
  const Duration end = options.churn_duration;
  for (const LinkIndex link : links) add_link_flaps(scenario, link, end, random);
  const auto mean_uptime = kMeanNodeUptime / options.churn_rate;
  for (NodeIndex node = 0; node < scenario.nodes.size(); ++node) {
    for (Duration at = draw_uptime(random, mean_uptime); at < end; at += draw_uptime(random, mean_uptime)) {
      const Duration start = std::exchange(at, std::min(end, at + draw_duration(random, 40s, 120s)));
      add_reboot(scenario, node, start, at);
    }
  }
  return scenario;
}

}  // namespace vento::sim

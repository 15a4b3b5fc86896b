#include "generate/scenario_kinds.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "generate/failover_kinds.hpp"
#include "generate/peak_profile.hpp"
#include "generate/radio_links.hpp"
#include "generate/sampling.hpp"
#include "generate/scenario_edits.hpp"

namespace vento::sim {
namespace {

using enum OperationKind;

constexpr Duration kFirstEventTime = 5s;
constexpr Duration kCrowdInterval = 2s;
constexpr Duration kMeetingInterval = 200ms;
/// Longer than the 60 s in which the smaller part of a split must be renumbered.
constexpr Duration kOutageDuration = 70s;
constexpr int kFlapCount = 8;

struct Islands {
  Scenario scenario;
  std::vector<NodeList> members;
  /// Bridge i joins islands i and i + 1. With three or more islands a last bridge closes the ring.
  LinkList bridges;
};

NodeList list_other_nodes(const Scenario& scenario, NodeList excluded) {
  std::ranges::sort(excluded);
  NodeList nodes;
  std::ranges::set_difference(list_all_nodes(scenario), excluded, std::back_inserter(nodes));
  return nodes;
}

/// Every bridge starts down.
Islands build_islands(const GeneratorOptions& options, const std::vector<std::uint32_t>& default_sizes,
                      Random& random) {
  const auto& sizes = options.island_sizes.empty() ? default_sizes : options.island_sizes;
  if (sizes.size() < default_sizes.size()) {
    throw InputError(fmt::format("--island-sizes: expected at least {} sizes, got {}", default_sizes.size(),
                                 sizes.size()));
  }
  Islands islands;
  for (const std::uint32_t size : sizes) {
    islands.members.push_back(add_graph(islands.scenario, generate_graph(options.graph.shape, size, random)));
  }
  for (std::size_t index = 0; index < (sizes.size() > 2 ? sizes.size() : 1); ++index) {
    ScenarioLink bridge = options.bridge;
    bridge.source = draw_element(random, islands.members[index]);
    bridge.target = draw_element(random, islands.members[(index + 1) % sizes.size()]);
    bridge.up = false;
    islands.bridges.push_back(add_link(islands.scenario, bridge));
  }
  for (std::size_t index = 0; index < sizes.size(); ++index) {
    add_uneven_flows(islands.scenario, islands.members[index], (options.flow_count + index) / sizes.size(),
                     options.flow_rate_pps, random);
  }
  return islands;
}

/// Adds leaves that attach to hubs among `candidates` and start within kCrowdInterval after `at`.
void add_crowd(Scenario& scenario, NodeList candidates, std::uint32_t crowd_size, std::size_t hub_count,
               Duration at, Random& random) {
  if (hub_count > 0) {
    sort_by_degree(build_adjacency_lists(extract_graph(scenario)), candidates);
    candidates.resize(std::min(candidates.size(), hub_count));
  }
  for (const NodeIndex node : add_graph(scenario, {crowd_size, {}})) {
    scenario.nodes[node].up = false;
    add_link(scenario, {draw_element(random, candidates), node});
    add_node_event(scenario, at + draw_duration(random, 0s, kCrowdInterval), kStart, {node});
  }
}

void add_power_loss(Scenario& scenario, const NodeList& nodes, Duration at) {
  add_node_event(scenario, at, kPowerOff, nodes);
  add_node_event(scenario, at + kOutageDuration, kStart, nodes);
}

void add_partition(Scenario& scenario, const NodeList& region, Duration at) {
  const LinkList boundary = find_boundary_links(scenario, region);
  add_link_event(scenario, at, kLinkCut, boundary);
  add_link_event(scenario, at + kOutageDuration, kLinkUp, boundary);
}

NodeList draw_third_of_nodes(const Scenario& scenario, Random& random) {
  if (scenario.nodes.size() < 3) throw InputError("--nodes: this kind needs at least 3 nodes");
  return find_peripheral_region(scenario, random.draw_below(scenario.nodes.size()),
                                scenario.nodes.size() / 3);
}

Scenario build_cold_start(const GeneratorOptions& options, Random& random) {
  Scenario scenario = build_topology(options.graph, random);
  add_uneven_flows(scenario, list_all_nodes(scenario), options.flow_count, options.flow_rate_pps, random);
  return scenario;
}

Scenario build_growth(const GeneratorOptions& options, Random& random) {
  Scenario scenario = build_topology(options.graph, random);
  NodeList order = draw_connected_order(build_adjacency_lists(extract_graph(scenario)), random);
  for (std::int64_t index = 1; index < std::ssize(order); ++index) {
    scenario.nodes[order[index]].up = false;
    add_node_event(scenario, options.join_interval * index, kStart, {order[index]});
  }
  // Flows between the first nodes observe most of the later joins.
  order.resize(order.size() / 4);
  add_uneven_flows(scenario, order, options.flow_count, options.flow_rate_pps, random);
  return scenario;
}

Scenario build_crowd(const GeneratorOptions& options, Random& random) {
  Scenario scenario = build_cold_start(options, random);
  add_crowd(scenario, list_all_nodes(scenario), options.crowd_size, options.hub_count, kFirstEventTime,
            random);
  return scenario;
}

Scenario build_partition(const GeneratorOptions& options, Random& random) {
  Scenario scenario = build_cold_start(options, random);
  const NodeList region = draw_third_of_nodes(scenario, random);
  const NodeList remainder = list_other_nodes(scenario, region);
  add_partition(scenario, region, kFirstEventTime);
  const Duration crowd_time = kFirstEventTime + 10s;
  add_crowd(scenario, region, options.crowd_size / 2, options.hub_count, crowd_time, random);
  add_crowd(scenario, remainder, (options.crowd_size + 1) / 2, options.hub_count, crowd_time, random);
  return scenario;
}

Scenario build_power_loss(const GeneratorOptions& options, Random& random) {
  Scenario scenario = build_cold_start(options, random);
  add_power_loss(scenario, draw_third_of_nodes(scenario, random), kFirstEventTime);
  return scenario;
}

Scenario build_silent_cut(const GeneratorOptions& options, Random& random) {
  Scenario scenario = build_topology(options.graph, random);
  const Graph graph = extract_graph(scenario);
  const std::optional<std::size_t> link = find_busiest_redundant_edge(graph, random);
  if (!link) throw InputError("silent-cut needs a topology with a cycle");
  for (const auto& [source, target] : draw_pairs_across_edge(graph, *link, options.flow_count, random)) {
    scenario.flows.push_back({source, target, options.flow_rate_pps});
  }
  add_link_event(scenario, kFirstEventTime + draw_duration(random, 0s, 5s), kLinkCut,
                 {{static_cast<LinkIndex>(*link), scenario.links[*link].source}});
  return scenario;
}

Scenario build_merge(const GeneratorOptions& options, Random& random) {
  Islands islands = build_islands(options, {2500, 1200}, random);
  Duration at = kFirstEventTime;
  for (const DirectedLink& bridge : islands.bridges) {
    add_link_event(islands.scenario, at, kLinkUp, {bridge});
    at = kFirstEventTime + draw_duration(random, 0s, kMeetingInterval);
  }
  return islands.scenario;
}

Scenario build_flapping_bridge(const GeneratorOptions& options, Random& random) {
  auto [scenario, members, bridges] = build_islands(options, {680, 320}, random);
  Duration at = kFirstEventTime;
  add_link_event(scenario, at, kLinkUp, bridges);
  // The outages span the detection, split and renumbering timeouts.
  constexpr std::array<Duration, kFlapCount> kOutages{1s, 2s, 5s, 12s, 21s, 30s, 60s, 90s};
  int flap_index = 0;
  for (const std::uint32_t outage_index : draw_permutation(random, kFlapCount)) {
    DirectedLink bridge = draw_element(random, bridges);
    if (draw_chance(random, 50)) bridge.sender = scenario.links[bridge.link].target;
    const int mode = flap_index++ % 3;
    at += draw_duration(random, 1s, 30s);
    add_link_event(scenario, at, mode == 2 ? kLinkDown : kLinkCut, {bridge}, mode == 0);
    at += kOutages[outage_index];
    add_link_event(scenario, at, kLinkUp, {bridge});
  }
  return scenario;
}

Scenario build_three_valleys(const GeneratorOptions& options, Random& random) {
  auto [scenario, members, bridges] = build_islands(options, {2500, 2000, 1200}, random);
  const NodeList outage_region =
      find_peripheral_region(scenario, members[1].front(), scenario.nodes.size() / 10);
  add_link_event(scenario, 0s, kLinkUp, {bridges.front()});
  add_link_event(scenario, kFirstEventTime, kLinkUp, {bridges.begin() + 1, bridges.end()});
  add_crowd(scenario, members.front(), options.crowd_size, options.hub_count, 40s, random);
  add_partition(scenario, members.back(), 80s);
  add_power_loss(scenario, outage_region, 115s + kOutageDuration);
  return scenario;
}

/// Removes a link_up at time 0, and returns its links. They are up from the start, but the profiles treat
/// their two sides as islands, so that no flow is drawn across a bridge that cannot carry it.
LinkList take_initial_bridges(Scenario& scenario) {
  if (scenario.events.empty() || scenario.events.front().at > 0s ||
      scenario.events.front().operation.kind != kLinkUp)
    return {};
  LinkList bridges = std::move(scenario.events.front().operation.links);
  scenario.events.erase(scenario.events.begin());
  return bridges;
}

constexpr std::array<ScenarioKind, 14> kKinds{{
    {"cold-start", "All nodes start at once", false, build_cold_start},
    {"growth", "Nodes start one by one, in a random connected order", false, build_growth},
    {"crowd", "New leaves start within 2 s, at hubs or scattered", false, build_crowd},
    {"silent-cut", "The busiest redundant link is cut under flows that cross it", false, build_silent_cut},
    {"partition", "A third of the mesh is cut off, both sides admit nodes, and the cut heals", false,
     build_partition},
    {"power-loss", "A third of the mesh loses power and returns", false, build_power_loss},
    {"link-faults", "The redundant links that the most flows cross fail in turn", false, build_link_faults},
    {"hub-reboots", "Large hubs lose power in turn, under flows that keep a physical path", false,
     build_hub_reboots},
    {"endpoint-reboots", "Leaves that receive flows lose power, and return at another neighbor", false,
     build_endpoint_reboots},
    {"hub-return", "The largest hub loses power and returns", false, build_hub_return},
    {"radio-churn", "Nodes reboot and links flap at random times", false, build_radio_churn},
    {"merge", "Islands meet within 200 ms; by default the reference merge", true, build_merge},
    {"flapping-bridge", "A bridge has outages of 1 to 90 s, some of them one-way", true,
     build_flapping_bridge},
    {"three-valleys", "A merge, a crowd, a partition and a power loss in one run", true, build_three_valleys},
}};

}  // namespace

Duration get_default_duration(const Scenario& scenario) {
  return (scenario.events.empty() ? 0s : scenario.events.back().at) + kStableTail;
}

std::span<const ScenarioKind> get_scenario_kinds() { return kKinds; }

Scenario build_topology(const GraphOptions& options, Random& random) {
  Scenario scenario;
  if (!options.topology_path) {
    add_graph(scenario, generate_graph(options.shape, options.node_count, random));
    return scenario;
  }
  scenario = load_scenario(*options.topology_path);
  scenario.events.clear();
  scenario.flows.clear();
  for (ScenarioNode& node : scenario.nodes) node.up = true;
  for (ScenarioLink& link : scenario.links) link.up = true;
  return scenario;
}

Scenario generate_scenario(std::string_view kind_name, const GeneratorOptions& options) {
  const auto* kind = std::ranges::find(kKinds, kind_name, &ScenarioKind::name);
  if (kind == kKinds.end()) throw InputError(fmt::format("unknown scenario kind \"{}\"", kind_name));
  Random random(options.seed);
  Scenario scenario = kind->build_scenario(options, random);
  const LinkList initial_bridges = take_initial_bridges(scenario);
  add_segments(scenario, options.segment_count, options.max_segment_size, random);
  if (options.link_profile == LinkProfile::kRadio) apply_radio_profile(scenario, random);
  if (options.link_profile == LinkProfile::kRandomRates || options.link_profile == LinkProfile::kFastBackbone)
    apply_wide_rate_profile(scenario, options.link_profile == LinkProfile::kFastBackbone, random);
  add_marginal_links(scenario, options.marginal_link_count, random);
  if (options.load_profile == LoadProfile::kPeak) apply_peak_profile(scenario, random);
  add_hub_gateways(scenario, options.gateway_count, random);
  add_background_load(scenario, options.background_percent);
  for (const DirectedLink& bridge : initial_bridges) scenario.links[bridge.link].up = true;
  scenario.duration = options.duration.value_or(get_default_duration(scenario));
  std::erase_if(scenario.events, [&](const ScenarioEvent& event) { return event.at > scenario.duration; });
  return scenario;
}

}  // namespace vento::sim

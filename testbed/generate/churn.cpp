#include "generate/churn.hpp"

#include <algorithm>

#include "generate/sampling.hpp"
#include "generate/scenario_edits.hpp"

namespace vento::sim {
namespace {

using enum OperationKind;

/// Both the length of a split and the time left for the merge after it.
constexpr Duration kSplitDuration = 65s;
/// From a graceful stop to the power loss.
constexpr Duration kShutdownDuration = 125ms;
constexpr std::size_t kRunningNodesPerVacantSite = 10;

/// Tracks which sites have a running node, and keeps those connected.
class Occupancy {
 public:
  Occupancy(const Scenario& scenario, Random& random)
      : adjacency_(build_adjacency_lists(extract_graph(scenario))),
        running_adjacency_(adjacency_),
        random_(random) {
    if (adjacency_.size() <= kRunningNodesPerVacantSite ||
        search_breadth_first(adjacency_, 0).order.size() != adjacency_.size()) {
      throw InputError("ageing needs a connected topology of more than 10 nodes");
    }
    while (vacant_sites_.size() < adjacency_.size() / (kRunningNodesPerVacantSite + 1)) draw_departure();
  }

  [[nodiscard]] bool is_running(NodeIndex site) const { return !running_adjacency_[site].empty(); }

  NodeIndex draw_departure() {
    while (true) {
      const NodeIndex site = random_.draw_below(adjacency_.size());
      if (!is_running(site)) continue;
      running_adjacency_[site].clear();
      if (are_connected(list_running_neighbors(site))) return vacant_sites_.emplace_back(site);
      running_adjacency_[site] = adjacency_[site];
    }
  }

  NodeIndex draw_join() {
    while (true) {
      const NodeIndex site = draw_element(random_, vacant_sites_);
      if (list_running_neighbors(site).empty()) continue;
      std::erase(vacant_sites_, site);
      running_adjacency_[site] = adjacency_[site];
      return site;
    }
  }

  /// Returns a connected region of about as many sites as `sites`, whose complement is connected too. It has
  /// the first of `sites` and everything that their removal cuts off.
  [[nodiscard]] NodeList find_separable_region(NodeList sites) const {
    const std::size_t max_size = sites.size();
    std::erase_if(sites, [&](NodeIndex site) { return !is_running(site); });
    while (true) {
      NodeList region = find_largest_part(find_largest_part(sites));
      if (region.size() <= max_size || sites.size() <= 1) return region;
      sites.resize(sites.size() * 9 / 10);
    }
  }

 private:
  /// Returns the running sites of the largest connected part outside `region`.
  [[nodiscard]] NodeList find_largest_part(const NodeList& region) const {
    AdjacencyLists remaining = running_adjacency_;
    for (const NodeIndex site : region) remaining[site].clear();
    NodeList largest_part;
    for (NodeIndex start = 0; start < remaining.size(); ++start) {
      if (remaining[start].empty()) continue;
      NodeList part = search_breadth_first(remaining, start).order;
      std::erase_if(part, [&](NodeIndex site) { return remaining[site].empty(); });
      for (const NodeIndex site : part) remaining[site].clear();
      if (part.size() > largest_part.size()) largest_part = std::move(part);
    }
    return largest_part;
  }

  [[nodiscard]] NodeList list_running_neighbors(NodeIndex site) const {
    NodeList neighbors = adjacency_[site];
    std::erase_if(neighbors, [&](NodeIndex neighbor) { return !is_running(neighbor); });
    return neighbors;
  }

  [[nodiscard]] bool are_connected(const NodeList& sites) const {
    if (sites.size() < 2) return true;
    const SearchTree tree = search_breadth_first(running_adjacency_, sites.front());
    return std::ranges::all_of(sites, [&](NodeIndex site) { return tree.parents[site] != kUnreached; });
  }

  AdjacencyLists adjacency_;
  /// A vacant site has no outgoing edges, so that no search passes through it.
  AdjacencyLists running_adjacency_;
  NodeList vacant_sites_;
  Random& random_;
};

}  // namespace

ChurnSchedule generate_churn(const ChurnOptions& options, Random& random) {
  GraphOptions sites = options.graph;
  sites.node_count += sites.node_count / kRunningNodesPerVacantSite;
  ChurnSchedule schedule{build_topology(sites, random), {}};
  Scenario& scenario = schedule.scenario;
  Occupancy occupancy(scenario, random);
  const auto has_running_ends = [&](const ScenarioLink& link) {
    return occupancy.is_running(link.source) && occupancy.is_running(link.target);
  };
  const auto find_live_boundary = [&](const NodeList& region) {
    LinkList links = find_boundary_links(scenario, region);
    std::erase_if(links,
                  [&](const DirectedLink& link) { return !has_running_ends(scenario.links[link.link]); });
    return links;
  };
  for (NodeIndex site = 0; site < scenario.nodes.size(); ++site)
    scenario.nodes[site].up = occupancy.is_running(site);
  for (ScenarioLink& link : scenario.links) {
    link.up = has_running_ends(link);
    link.delay_ms = std::max(link.delay_ms, options.link_delay_ms);
  }

  // Every change toggles the carrier, so its detection does not depend on the idle keepalive interval.
  Duration at{};
  std::vector<Duration> start_times(scenario.nodes.size());
  for (std::uint32_t day = 1; day <= options.day_count; ++day) {
    at += kShutdownDuration;
    for (std::uint32_t index = 0; index < options.daily_join_count; ++index) {
      const NodeList departing{occupancy.draw_departure()};
      at += options.event_interval;
      if (draw_chance(random, 50))
        add_node_event(scenario, std::max(at - kShutdownDuration, start_times[departing.front()]), kStop,
                       departing);
      add_node_event(scenario, at, kPowerOff, departing);
      add_link_event(scenario, at, kLinkDown, find_boundary_links(scenario, departing));

      const NodeList joining{occupancy.draw_join()};
      at += options.event_interval;
      add_node_event(scenario, at, kWipeState, joining);
      add_link_event(scenario, at, kLinkUp, find_live_boundary(joining));
      add_node_event(scenario, at, kStart, joining);
      start_times[joining.front()] = at;
    }
    if (day % options.split_interval_days == 0) {
      const std::size_t region_size =
          draw_between(random, scenario.nodes.size() / 20, scenario.nodes.size() / 3);
      NodeList region =
          find_peripheral_region(scenario, random.draw_below(scenario.nodes.size()), region_size);
      if (!options.has_fragmenting_splits) region = occupancy.find_separable_region(region);
      const LinkList boundary = find_live_boundary(region);
      add_link_event(scenario, at += options.event_interval, kLinkDown, boundary);
      add_link_event(scenario, at += kSplitDuration, kLinkUp, boundary);
      at += kSplitDuration;
    }
    schedule.day_end_times.push_back(at += options.day_end_delay);
  }
  scenario.duration = at + kStableTail;
  return schedule;
}

}  // namespace vento::sim

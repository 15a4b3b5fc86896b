#include "generate/churn.hpp"

#include <algorithm>

#include "generate/sampling.hpp"
#include "generate/scenario_edits.hpp"

namespace vento::sim {
namespace {

using enum OperationKind;

/// Both the length of a split and the time left for the merge after it.
constexpr Duration kSplitDuration = 65s;
constexpr Duration kDayEndDelay = 5s;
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

 private:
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
  for (ScenarioLink& link : scenario.links) link.up = has_running_ends(link);

  // Every change toggles the carrier, so its detection does not depend on the idle keepalive interval.
  Duration at{};
  for (std::uint32_t day = 1; day <= options.day_count; ++day) {
    for (std::uint32_t index = 0; index < options.daily_join_count; ++index) {
      const NodeList departing{occupancy.draw_departure()};
      at += options.event_interval;
      if (draw_chance(random, 50))
        add_node_event(scenario, at - options.event_interval / 2, kStop, departing);
      add_node_event(scenario, at, kPowerOff, departing);
      add_link_event(scenario, at, kLinkDown, find_boundary_links(scenario, departing));

      const NodeList joining{occupancy.draw_join()};
      at += options.event_interval;
      add_node_event(scenario, at, kWipeState, joining);
      add_link_event(scenario, at, kLinkUp, find_live_boundary(joining));
      add_node_event(scenario, at, kStart, joining);
    }
    if (day % options.split_interval_days == 0) {
      const std::size_t region_size =
          draw_between(random, scenario.nodes.size() / 20, scenario.nodes.size() / 3);
      const LinkList boundary = find_live_boundary(
          find_peripheral_region(scenario, random.draw_below(scenario.nodes.size()), region_size));
      add_link_event(scenario, at += options.event_interval, kLinkDown, boundary);
      add_link_event(scenario, at += kSplitDuration, kLinkUp, boundary);
      at += kSplitDuration;
    }
    schedule.day_end_times.push_back(at += kDayEndDelay);
  }
  scenario.duration = at + kStableTail;
  return schedule;
}

}  // namespace vento::sim

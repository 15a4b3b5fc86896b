#include "check/route_metrics.hpp"

#include <algorithm>
#include <cmath>
#include <limits>
#include <map>
#include <queue>

#include "base/random.hpp"

namespace vento {
namespace {

/// Stretch is sampled from this many sources, each with this many targets.
constexpr std::size_t kStretchSampleSize = 100;

std::vector<NodeIndex> draw_sample(std::vector<NodeIndex> nodes, Random& random) {
  if (nodes.size() <= kStretchSampleSize) return nodes;
  for (std::size_t index = 0; index < kStretchSampleSize; ++index) {
    std::swap(nodes[index], nodes[index + random.draw_below(nodes.size() - index)]);
  }
  nodes.resize(kStretchSampleSize);
  return nodes;
}

/// Returns the component of `source`, and sets `distances` to the least hop count of each of its nodes.
std::vector<NodeIndex> search_component(const MeshState& mesh, NodeIndex source,
                                        std::vector<int>& distances) {
  distances.assign(mesh.get_node_count(), -1);
  distances[source] = 0;
  std::vector<NodeIndex> queue{source};
  for (std::size_t index = 0; index < queue.size(); ++index) {
    for (const auto& [peer, link] : mesh.get_graph().get_edges(queue[index])) {
      if (distances[peer] >= 0 || !mesh.get_graph().is_two_way(link) || !mesh.are_connected(source, peer))
        continue;
      distances[peer] = distances[queue[index]] + 1;
      queue.push_back(peer);
    }
  }
  return queue;
}

Report compute_mean_stretch(const MeshState& mesh, const std::vector<NodeIndex>& nodes) {
  Random random(1);
  std::vector<int> distances;
  double stretch_sum = 0;
  int pair_count = 0;
  for (const NodeIndex source : draw_sample(nodes, random)) {
    for (const NodeIndex target : draw_sample(search_component(mesh, source, distances), random)) {
      const auto address = mesh.get_kernel(target).get_preferred_locator();
      if (target == source || !address) continue;
      const Walk walk = mesh.walk_routes(source, *address);
      if (walk.outcome != WalkOutcome::kDelivered) continue;
      stretch_sum += static_cast<double>(walk.hops.size()) / distances[target];
      ++pair_count;
    }
  }
  return pair_count == 0 ? Report() : Report(stretch_sum / pair_count);
}

/// Sums the airtime, which is 1 / rate, of routed paths and of the best paths between the same nodes.
class AirtimeMeter {
 public:
  struct BestPath {
    double airtime = std::numeric_limits<double>::infinity();
    NodeIndex root = 0;
  };

  explicit AirtimeMeter(const MeshState& mesh) : mesh_(mesh) {
    constexpr double kUnlimitedRateKbit = 1e7;
    std::map<std::uint32_t, double> segment_rates_kbit;
    for (const ScenarioSegment& segment : mesh.get_scenario().segments)
      segment_rates_kbit[segment.id] = segment.rate_kbit;
    for (const ScenarioLink& link : mesh.get_scenario().links) {
      const double max_rate_kbit =
          segment_rates_kbit.try_emplace(link.segment, kUnlimitedRateKbit).first->second;
      link_airtimes_.push_back(1 / get_shared_rate_kbit(link, max_rate_kbit));
    }
  }

  /// Returns for each node the best path to any of `roots`.
  [[nodiscard]] std::vector<BestPath> find_best_paths(const std::vector<NodeIndex>& roots) const {
    std::vector<BestPath> paths(mesh_.get_node_count());
    using Candidate = std::tuple<double, NodeIndex, NodeIndex>;
    std::priority_queue<Candidate, std::vector<Candidate>, std::greater<>> candidates;
    for (const NodeIndex root : roots) candidates.emplace(0, root, root);
    while (!candidates.empty()) {
      const auto [airtime, node, root] = candidates.top();
      candidates.pop();
      if (airtime >= paths[node].airtime || !mesh_.are_connected(node, root)) continue;
      paths[node] = {airtime, root};
      for (const auto& [peer, link] : mesh_.get_graph().get_edges(node)) {
        if (mesh_.get_graph().is_two_way(link))
          candidates.emplace(airtime + link_airtimes_[link], peer, root);
      }
    }
    return paths;
  }

  /// Ignores a pair without a working route.
  void add_pair(NodeIndex source, NodeIndex target, double best_airtime) {
    const auto address = mesh_.get_kernel(target).get_preferred_locator();
    if (!address || std::isinf(best_airtime)) return;
    const Walk walk = mesh_.walk_routes(source, *address);
    if (walk.outcome != WalkOutcome::kDelivered) return;
    best_sum_ += best_airtime;
    for (const DirectedLink hop : walk.hops) routed_sum_ += link_airtimes_[hop.link];
  }

  /// Returns the ratio of the sums, and resets them.
  Report take_stretch() {
    const double routed_sum = std::exchange(routed_sum_, 0);
    return best_sum_ == 0 ? Report() : Report(routed_sum / std::exchange(best_sum_, 0));
  }

 private:
  const MeshState& mesh_;
  std::vector<double> link_airtimes_;
  double routed_sum_ = 0;
  double best_sum_ = 0;
};

}  // namespace

void write_airtime_metrics(const MeshState& mesh, Report& report) {
  std::vector<NodeIndex> nodes;
  for (NodeIndex node = 0; node < mesh.get_node_count(); ++node) {
    if (mesh.is_running(node)) nodes.push_back(node);
  }
  AirtimeMeter meter(mesh);
  Random random(1);
  for (const NodeIndex source : draw_sample(nodes, random)) {
    const auto paths = meter.find_best_paths({source});
    for (const NodeIndex target : draw_sample(nodes, random))
      meter.add_pair(source, target, paths[target].airtime);
  }
  report["airtime_stretch_mean"] = meter.take_stretch();
  const auto paths = meter.find_best_paths(list_gateways(mesh.get_scenario()));
  for (const NodeIndex node : nodes) {
    meter.add_pair(node, paths[node].root, paths[node].airtime);
    meter.add_pair(paths[node].root, node, paths[node].airtime);
  }
  report["gateway_airtime_stretch_mean"] = meter.take_stretch();
}

void write_route_metrics(const MeshState& mesh, Report& report) {
  std::vector<NodeIndex> nodes;
  std::size_t total_route_count = 0;
  std::size_t max_route_count = 0;
  std::map<PrefixKey, PrefixKey> first_locators;
  int level_count = 0;
  for (NodeIndex node = 0; node < mesh.get_node_count(); ++node) {
    const KernelModel& kernel = mesh.get_kernel(node);
    const auto locator = kernel.get_preferred_locator();
    if (!mesh.is_running(node) || !locator) continue;
    nodes.push_back(node);
    total_route_count += kernel.get_route_count();
    max_route_count = std::max(max_route_count, kernel.get_route_count());
    const PrefixKey first_locator =
        first_locators.try_emplace(locator->get_network(), *locator).first->second;
    level_count = std::max({level_count, 1, first_locator.get_common_ancestor(*locator).get_level()});
  }
  report["route_count_mean"] =
      nodes.empty() ? 0 : static_cast<double>(total_route_count) / static_cast<double>(nodes.size());
  report["route_count_max"] = max_route_count;
  report["stretch_mean"] = compute_mean_stretch(mesh, nodes);
  report["levels_in_use"] = level_count;
}

}  // namespace vento

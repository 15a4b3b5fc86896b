#include "check/route_metrics.hpp"

#include <algorithm>
#include <map>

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

}  // namespace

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

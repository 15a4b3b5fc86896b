#include "topology/mesh_graph.hpp"

#include <queue>

namespace vento {
namespace {

/// Each exceeds the cost of any path without it.
constexpr std::uint64_t kRelayFailureCost = std::uint64_t{1} << 32;
constexpr std::uint64_t kUnreportedRelayCost = std::uint64_t{1} << 48;

}  // namespace

std::uint32_t MeshGraph::find_or_add_vertex(Incarnation incarnation) {
  const auto [entry, is_new] = indexes_.try_emplace(incarnation, vertices_.size());
  if (is_new) vertices_.push_back({incarnation});
  return entry->second;
}

void MeshGraph::add_report(NodeReport report) {
  is_truncated_ |= vertices_.size() + report.links.size() >= kMaxNodeCount ||
                   link_count_ + report.links.size() > kMaxLinkCount;
  if (is_truncated_) return;
  const std::uint32_t index = find_or_add_vertex(report.incarnation);
  if (std::exchange(vertices_[index].is_reported, true)) return;
  link_count_ += report.links.size();
  for (const LinkReport& link : report.links) {
    const std::uint32_t neighbor = find_or_add_vertex(link.neighbor);
    vertices_[neighbor].group = link.neighbor_group != 0 ? link.neighbor_group : report.get_group();
    vertices_[index].edges.emplace_back(neighbor, link.cost);
    // A neighbor that sends no report still relays messages.
    if (!vertices_[neighbor].is_reported) vertices_[neighbor].edges.emplace_back(index, link.cost);
  }
  reports_.push_back(std::move(report));
}

void MeshGraph::record_failure(const Path& path) {
  for (std::size_t hop = 0; hop + 1 < path.size(); ++hop) ++vertices_[indexes_.at(path[hop])].failure_count;
}

std::vector<std::uint32_t> MeshGraph::list_unreported_vertices() {
  using Candidate = std::pair<std::uint64_t, std::uint32_t>;
  std::vector<std::uint64_t> costs(vertices_.size(), UINT64_MAX);
  std::priority_queue<Candidate, std::vector<Candidate>, std::greater<>> queue;
  std::vector<std::uint32_t> unreported;
  for (queue.emplace(costs.at(0) = 0, 0); !queue.empty();) {
    const auto [cost, index] = queue.top();
    queue.pop();
    if (cost > costs[index]) continue;
    if (!vertices_[index].is_reported) unreported.push_back(index);
    const std::uint64_t relay_cost = cost + (vertices_[index].is_reported ? 0 : kUnreportedRelayCost) +
                                     vertices_[index].failure_count * kRelayFailureCost;
    for (const auto& [neighbor, link_cost] : vertices_[index].edges) {
      if (relay_cost + link_cost >= costs[neighbor]) continue;
      vertices_[neighbor].parent = index;
      queue.emplace(costs[neighbor] = relay_cost + link_cost, neighbor);
    }
  }
  return unreported;
}

Path MeshGraph::get_path(std::uint32_t index) const {
  Path path;
  for (; index != 0; index = vertices_[index].parent) path.push_back(vertices_[index].incarnation);
  std::ranges::reverse(path);
  return path;
}

std::uint32_t MeshGraph::get_max_link_cost(std::uint32_t index) const {
  std::uint32_t max_cost = 0;
  for (; index != 0; index = vertices_[index].parent) {
    std::uint32_t min_cost = UINT32_MAX;
    for (const auto& [neighbor, cost] : vertices_[vertices_[index].parent].edges) {
      if (neighbor == index) min_cost = std::min(min_cost, cost);
    }
    max_cost = std::max(max_cost, min_cost);
  }
  return max_cost;
}

}  // namespace vento

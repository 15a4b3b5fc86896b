#include "generate/graph.hpp"

#include <algorithm>
#include <numeric>

#include "generate/sampling.hpp"

namespace vento::sim {
namespace {

AdjacencyLists build_adjacency_without_edge(Graph graph, std::size_t edge_index) {
  graph.edges.erase(graph.edges.begin() + edge_index);
  return build_adjacency_lists(graph);
}

}  // namespace

AdjacencyLists build_adjacency_lists(const Graph& graph) {
  AdjacencyLists adjacency(graph.vertex_count);
  for (const auto& [first, second] : graph.edges) {
    adjacency[first].push_back(second);
    adjacency[second].push_back(first);
  }
  return adjacency;
}

SearchTree search_breadth_first(const AdjacencyLists& adjacency, Vertex root) {
  SearchTree tree{
      {root}, std::vector(adjacency.size(), kUnreached), std::vector(adjacency.size(), kUnreached)};
  tree.parents[root] = root;
  tree.distances[root] = 0;
  for (std::size_t index = 0; index < tree.order.size(); ++index) {
    const Vertex vertex = tree.order[index];
    for (const Vertex neighbor : adjacency[vertex]) {
      if (tree.parents[neighbor] != kUnreached) continue;
      tree.parents[neighbor] = vertex;
      tree.distances[neighbor] = tree.distances[vertex] + 1;
      tree.order.push_back(neighbor);
    }
  }
  return tree;
}

std::vector<Vertex> draw_connected_order(const AdjacencyLists& adjacency, Random& random) {
  std::vector<Vertex> order;
  std::vector<bool> discovered(adjacency.size());
  for (const Vertex root : draw_permutation(random, adjacency.size())) {
    if (discovered[root]) continue;
    discovered[root] = true;
    for (std::vector<Vertex> frontier{root}; !frontier.empty();) {
      std::swap(frontier[random.draw_below(frontier.size())], frontier.back());
      order.push_back(frontier.back());
      frontier.pop_back();
      for (const Vertex neighbor : adjacency[order.back()]) {
        if (!discovered[neighbor]) frontier.push_back(neighbor);
        discovered[neighbor] = true;
      }
    }
  }
  return order;
}

void sort_by_degree(const AdjacencyLists& adjacency, std::vector<Vertex>& vertices) {
  std::ranges::sort(vertices, std::greater{},
                    [&](Vertex vertex) { return std::pair(adjacency[vertex].size(), vertex); });
}

std::optional<std::size_t> find_busiest_redundant_edge(const Graph& graph, Random& random) {
  constexpr int kRootCount = 64;
  const AdjacencyLists adjacency = build_adjacency_lists(graph);
  std::vector<std::size_t> path_counts(graph.edges.size());
  for (int sample = 0; sample < kRootCount; ++sample) {
    const SearchTree tree = search_breadth_first(adjacency, random.draw_below(graph.vertex_count));
    std::vector<std::size_t> subtree_sizes(graph.vertex_count, 1);
    for (std::size_t index = tree.order.size() - 1; index > 0; --index) {
      subtree_sizes[tree.parents[tree.order[index]]] += subtree_sizes[tree.order[index]];
    }
    for (std::size_t index = 0; index < graph.edges.size(); ++index) {
      const auto [first, second] = graph.edges[index];
      if (tree.parents[first] == second) path_counts[index] += subtree_sizes[first];
      if (tree.parents[second] == first) path_counts[index] += subtree_sizes[second];
    }
  }
  std::vector<std::uint32_t> indexes(graph.edges.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::ranges::sort(indexes, std::greater{},
                    [&](std::uint32_t index) { return std::pair(path_counts[index], index); });
  for (const std::uint32_t index : indexes) {
    const auto [first, second] = graph.edges[index];
    const std::uint32_t detour_length =
        search_breadth_first(build_adjacency_without_edge(graph, index), first).distances[second];
    // An edge with a parallel edge is on no pair's only shortest path.
    if (detour_length != kUnreached && detour_length > 1) return index;
  }
  return std::nullopt;
}

std::vector<Edge> draw_pairs_across_edge(const Graph& graph, std::size_t edge_index, std::size_t pair_count,
                                         Random& random) {
  const AdjacencyLists adjacency = build_adjacency_lists(graph);
  const AdjacencyLists reduced_adjacency = build_adjacency_without_edge(graph, edge_index);
  std::vector<Edge> pairs;
  while (pairs.size() < pair_count) {
    // An end of the edge always has a target, which bounds the expected number of attempts.
    const Vertex source =
        draw_chance(random, 5) ? graph.edges[edge_index].first : random.draw_below(graph.vertex_count);
    SearchTree tree = search_breadth_first(adjacency, source);
    const SearchTree reduced_tree = search_breadth_first(reduced_adjacency, source);
    std::erase_if(tree.order,
                  [&](Vertex target) { return tree.distances[target] == reduced_tree.distances[target]; });
    if (!tree.order.empty()) pairs.emplace_back(source, draw_element(random, tree.order));
  }
  return pairs;
}

}  // namespace vento::sim

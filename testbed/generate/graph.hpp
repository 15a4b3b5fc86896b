// Undirected graphs and the searches that scenario generation needs.
#pragma once

#include <cstdint>
#include <limits>
#include <optional>
#include <utility>
#include <vector>

#include "base/random.hpp"

namespace vento::sim {

using Vertex = std::uint32_t;
using Edge = std::pair<Vertex, Vertex>;
using AdjacencyLists = std::vector<std::vector<Vertex>>;
inline constexpr std::uint32_t kUnreached = std::numeric_limits<std::uint32_t>::max();

struct Graph {
  Vertex vertex_count = 0;
  std::vector<Edge> edges;
};

struct SearchTree {
  /// The reached vertices, nearest first.
  std::vector<Vertex> order;
  /// Both are kUnreached for a vertex in another component. The root is its own parent.
  std::vector<Vertex> parents;
  std::vector<std::uint32_t> distances;
};

AdjacencyLists build_adjacency_lists(const Graph& graph);
SearchTree search_breadth_first(const AdjacencyLists& adjacency, Vertex root);
/// Returns every vertex in a random order in which each but the first of a component follows a neighbor.
std::vector<Vertex> draw_connected_order(const AdjacencyLists& adjacency, Random& random);
/// Sorts `vertices`, highest degree first.
void sort_by_degree(const AdjacencyLists& adjacency, std::vector<Vertex>& vertices);
/// Returns the index of the edge that lies on a cycle and on the most shortest paths from sampled roots.
std::optional<std::size_t> find_busiest_redundant_edge(const Graph& graph, Random& random);
/// Returns pairs of vertices all of whose shortest paths contain the edge `edge_index`, which must have
/// no parallel edge.
std::vector<Edge> draw_pairs_across_edge(const Graph& graph, std::size_t edge_index, std::size_t pair_count,
                                         Random& random);

}  // namespace vento::sim

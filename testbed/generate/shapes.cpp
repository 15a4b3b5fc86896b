#include "generate/shapes.hpp"

#include <algorithm>
#include <cmath>
#include <set>

#include "generate/sampling.hpp"

namespace vento::sim {
namespace {

using EdgeSet = std::set<Edge>;

/// Hubs form a backbone, and every other vertex is a client in the cluster of one hub.
struct HubModel {
  double hub_percent;
  /// Exponent that concentrates clients on the first hubs; 1 is uniform.
  double skew;
  double redundant_backbone_percent;
  /// Clients with a single link, to their hub. The percentages below are of the other clients.
  double station_percent;
  /// Clients that attach to another client and not to the hub.
  double relayed_percent;
  /// Clients with `mesh_edge_count` further edges inside their cluster.
  double meshed_percent;
  std::uint32_t mesh_edge_count;
  double second_uplink_percent;
};

constexpr HubModel kCityModel{5, 2.0, 50, 36, 50, 28, 2, 10};
constexpr HubModel kRuralModel{4.5, 2.0, 50, 99, 50, 0, 0, 20};
constexpr HubModel kDenseModel{2, 1.5, 50, 18, 60, 80, 3, 10};
/// Clients are in radio range of this many predecessors in their cluster.
constexpr std::size_t kRadioRange = 6;

void add_edge(EdgeSet& edges, Vertex first, Vertex second) {
  if (first != second) edges.insert(std::minmax(first, second));
}

EdgeSet generate_hub_edges(const HubModel& model, Vertex vertex_count, Random& random) {
  const Vertex hub_count = std::max({Vertex{1}, std::min(Vertex{3}, vertex_count / 6),
                                     static_cast<Vertex>(vertex_count * model.hub_percent / 100)});
  const auto draw_hub = [&](Vertex bound) {
    return static_cast<Vertex>(std::pow(draw_fraction(random), model.skew) * bound);
  };
  EdgeSet edges;
  std::vector<std::vector<Vertex>> clusters{{0}};
  for (Vertex hub = 1; hub < hub_count; ++hub) {
    clusters.push_back({hub});
    add_edge(edges, hub, draw_between(random, hub / 3, hub - 1));
    if (draw_chance(random, model.redundant_backbone_percent))
      add_edge(edges, hub, draw_between(random, 0, hub - 1));
  }
  for (Vertex client = hub_count; client < vertex_count; ++client) {
    auto& cluster = clusters[draw_hub(hub_count)];
    if (draw_chance(random, model.station_percent)) {
      add_edge(edges, client, cluster.front());
      continue;
    }
    const auto draw_nearby = [&] {
      return cluster[cluster.size() - 1 - random.draw_below(std::min(cluster.size(), kRadioRange))];
    };
    add_edge(edges, client, draw_chance(random, model.relayed_percent) ? draw_nearby() : cluster.front());
    if (draw_chance(random, model.meshed_percent)) {
      for (std::uint32_t index = 0; index < model.mesh_edge_count; ++index)
        add_edge(edges, client, draw_nearby());
    }
    if (draw_chance(random, model.second_uplink_percent)) add_edge(edges, client, draw_hub(hub_count));
    cluster.push_back(client);
  }
  return edges;
}

/// Vertex i lies in column i % kColumnCount. Edges span at most one column, and every vertex is adjacent to
/// an earlier row of the next column towards the middle, so the outer columns set the diameter.
EdgeSet generate_rooftop_edges(Vertex vertex_count, Random& random) {
  constexpr Vertex kColumnCount = kRooftopDiameter + 1;
  EdgeSet edges;
  for (Vertex vertex = 1; vertex < std::min(vertex_count, kColumnCount); ++vertex)
    add_edge(edges, vertex - 1, vertex);
  for (Vertex vertex = kColumnCount; vertex < vertex_count; ++vertex) {
    const Vertex row = vertex / kColumnCount;
    const Vertex column = vertex % kColumnCount;
    const Vertex inner_column = column < kColumnCount / 2 ? column + 1 : column - 1;
    add_edge(edges, vertex, draw_between(random, 0, row - 1) * kColumnCount + inner_column);
    if (draw_chance(random, 70)) add_edge(edges, vertex, vertex - kColumnCount);
    if (column > 0 && draw_chance(random, 30)) add_edge(edges, vertex, vertex - 1);
  }
  return edges;
}

EdgeSet generate_edges(Shape shape, Vertex vertex_count, Random& random) {
  switch (shape) {
    case Shape::kHubs:
      return generate_hub_edges(kCityModel, vertex_count, random);
    case Shape::kLeaves:
      return generate_hub_edges(kRuralModel, vertex_count, random);
    case Shape::kDense:
      return generate_hub_edges(kDenseModel, vertex_count, random);
    case Shape::kRooftops:
      return generate_rooftop_edges(vertex_count, random);
    case Shape::kStar:
      break;
  }
  EdgeSet edges;
  for (Vertex leaf = 1; leaf < vertex_count; ++leaf) add_edge(edges, 0, leaf);
  return edges;
}

}  // namespace

Graph generate_graph(Shape shape, Vertex vertex_count, Random& random) {
  const EdgeSet edges = generate_edges(shape, vertex_count, random);
  // Shuffled labels keep the start order of a runner independent of the construction order.
  const std::vector<Vertex> labels = draw_permutation(random, vertex_count);
  Graph graph{vertex_count, {}};
  for (const auto& [first, second] : edges)
    graph.edges.emplace_back(std::minmax(labels[first], labels[second]));
  std::ranges::sort(graph.edges);
  return graph;
}

}  // namespace vento::sim

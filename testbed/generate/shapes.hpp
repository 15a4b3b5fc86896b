// Random connected graphs that resemble community meshes.
#pragma once

#include "generate/graph.hpp"

namespace vento::sim {

enum class Shape : std::uint8_t {
  /// A city: hubs on a redundant backbone, relays, and about half of the nodes as leaves.
  kHubs,
  /// A rural network: access points on a sparse backbone, and about 95% leaves.
  kLeaves,
  /// Neighborhood radio meshes with uplinks to hubs: a mean degree of about 5 and few leaves.
  kDense,
  /// A strip of short radio links without hubs. From 41 nodes up its diameter is kRooftopDiameter.
  kRooftops,
  /// One hub with leaves.
  kStar,
};

inline constexpr std::uint32_t kRooftopDiameter = 40;

/// Returns a connected graph without self-loops or parallel edges. `vertex_count` must be positive.
Graph generate_graph(Shape shape, Vertex vertex_count, Random& random);

}  // namespace vento::sim

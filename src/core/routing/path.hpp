// Paths of nodes, as tracer packets record them and as relayed messages follow them.
#pragma once

#include <map>

#include "base/types.hpp"

namespace vento {

/// The nodes after the local one, in order. The empty path leads to the local node.
using Path = std::vector<Incarnation>;

/// Returns the path from `start` along `first` and then `second`, without its cycles.
Path join_paths(Incarnation start, const Path& first, const Path& second);

/// Returns the path back to `start` from the end of `path`.
Path reverse_path(Incarnation start, const Path& path);

/// The tree that a set of weighted paths from one node forms. Vertex 0 is that node.
class PathTree {
 public:
  struct Vertex {
    Incarnation node = 0;
    std::size_t parent = 0;
    std::vector<std::size_t> children;
    /// Sum of the weights of the paths that end at or below this vertex.
    std::uint64_t weight = 0;
  };

  explicit PathTree(Incarnation root) : vertices_{{.node = root}}, indices_{{root, 0}} {}

  /// Returns the index of the last vertex of `path`.
  std::size_t add_path(const Path& path, std::uint64_t weight);
  [[nodiscard]] const std::vector<Vertex>& get_vertices() const { return vertices_; }
  [[nodiscard]] Path get_path(std::size_t index) const;
  /// Descends from the root to the first vertex that has no child heavier than `max_weight`.
  [[nodiscard]] std::size_t find_separator(std::uint64_t max_weight) const;
  /// Returns the neighbor of `center` on the way to `index`, or `center` if they are equal.
  [[nodiscard]] std::size_t find_branch(std::size_t center, std::size_t index) const;

 private:
  std::vector<Vertex> vertices_;
  std::map<Incarnation, std::size_t> indices_;
};

}  // namespace vento

// For tests: random trees of paths.
#pragma once

#include <algorithm>

#include "base/random.hpp"
#include "routing/path.hpp"

namespace vento {

/// Returns the paths from node 1 to the nodes 1 to `node_count`. The shape ranges from a chain to a star.
inline std::vector<Path> draw_tree_paths(Random& random, std::size_t node_count) {
  const std::size_t parent_count = 1 + random.draw_below(node_count);
  const bool is_deep = random.draw_below(2) == 0;
  std::vector<Path> paths(node_count);
  for (std::size_t index = 1; index < node_count; ++index) {
    const std::size_t offset = random.draw_below(std::min(index, parent_count));
    paths[index] = paths[is_deep ? index - 1 - offset : offset];
    paths[index].push_back(index + 1);
  }
  return paths;
}

}  // namespace vento

#include "routing/path.hpp"

#include <algorithm>

namespace vento {

Path join_paths(Incarnation start, const Path& first, const Path& second) {
  Path result;
  for (const Path* part : {&first, &second}) {
    for (const Incarnation node : *part) {
      result.erase(node == start ? result.begin() : std::ranges::find(result, node), result.end());
      if (node != start) result.push_back(node);
    }
  }
  return result;
}

Path reverse_path(Incarnation start, const Path& path) {
  if (path.empty()) return {};
  Path reversed(std::next(path.rbegin()), path.rend());
  reversed.push_back(start);
  return reversed;
}

std::size_t PathTree::add_path(const Path& path, std::uint64_t weight) {
  std::size_t last = 0;
  for (const Incarnation node : path) {
    const auto [entry, is_new] = indices_.try_emplace(node, vertices_.size());
    if (is_new) {
      vertices_[last].children.push_back(entry->second);
      vertices_.push_back({.node = node, .parent = last});
    }
    last = entry->second;
  }
  for (std::size_t index = last; index != 0; index = vertices_[index].parent)
    vertices_[index].weight += weight;
  vertices_[0].weight += weight;
  return last;
}

Path PathTree::get_path(std::size_t index) const {
  Path path;
  for (; index != 0; index = vertices_[index].parent) path.push_back(vertices_[index].node);
  std::ranges::reverse(path);
  return path;
}

std::size_t PathTree::find_separator(std::uint64_t max_weight) const {
  std::size_t index = 0;
  while (true) {
    const auto& children = vertices_[index].children;
    const auto heaviest =
        std::ranges::max_element(children, {}, [&](std::size_t child) { return vertices_[child].weight; });
    if (heaviest == children.end() || vertices_[*heaviest].weight <= max_weight) return index;
    index = *heaviest;
  }
}

std::size_t PathTree::find_branch(std::size_t center, std::size_t index) const {
  if (index == center) return center;
  for (; index != 0; index = vertices_[index].parent) {
    if (vertices_[index].parent == center) return index;
  }
  return vertices_[center].parent;
}

}  // namespace vento

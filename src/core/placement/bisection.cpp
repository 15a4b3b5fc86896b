#include "placement/bisection.hpp"

namespace vento {

std::vector<DivisionItem> select_moving_half(Incarnation coordinator, const std::vector<DivisionItem>& items,
                                             std::size_t capacity) {
  PathTree tree(coordinator);
  std::vector<std::size_t> item_vertices;
  item_vertices.reserve(items.size());
  for (const DivisionItem& item : items) item_vertices.push_back(tree.add_path(item.path, 1));
  const std::size_t max_count = std::clamp<std::size_t>(2 * items.size() / 3, 1, capacity);
  const std::size_t target_count = std::clamp<std::size_t>(items.size() / 2, 1, capacity);
  const std::size_t separator = tree.find_separator(max_count);

  // Each item at the separator itself is a branch of its own.
  struct Branch {
    std::vector<DivisionItem> items;
    std::size_t holder_count = 0;
    bool is_at_separator = false;
  };
  std::vector<Branch> branches;
  std::map<std::size_t, std::size_t> branch_indices;
  for (std::size_t index = 0; index < items.size(); ++index) {
    const std::size_t vertex = tree.find_branch(separator, item_vertices[index]);
    if (separator != 0 && vertex == tree.get_vertices()[separator].parent) continue;
    const std::size_t branch = vertex == separator
                                   ? branches.size()
                                   : branch_indices.try_emplace(vertex, branches.size()).first->second;
    if (branch == branches.size()) branches.push_back({.is_at_separator = vertex == separator});
    branches[branch].items.push_back(items[index]);
    if (!items[index].is_joiner) ++branches[branch].holder_count;
  }
  std::ranges::stable_sort(branches, {}, [](const Branch& branch) {
    return std::tuple(-std::ssize(branch.items), branch.holder_count, branch.is_at_separator);
  });

  std::vector<DivisionItem> selected;
  for (const Branch& branch : branches) {
    const bool is_first = selected.empty();
    if (!is_first && selected.size() + branch.items.size() > target_count) continue;
    selected.insert(selected.end(), branch.items.begin(), branch.items.end());
    // A single branch needs no connectivity identity.
    if (is_first && 3 * selected.size() >= 2 * target_count) break;
  }
  return selected;
}

std::vector<DivisionItem> select_half_with_joiner(std::vector<DivisionItem> items,
                                                  std::vector<DivisionItem> half, std::size_t capacity) {
  if (std::ranges::any_of(half, &DivisionItem::is_joiner) || items.size() - half.size() > capacity)
    return half;
  remove_items(items, half);
  return items;
}

void remove_items(std::vector<DivisionItem>& items, const std::vector<DivisionItem>& half) {
  std::erase_if(items, [&](const DivisionItem& item) {
    return std::ranges::find(half, item.holder, &DivisionItem::holder) != half.end();
  });
}

Path find_center(const std::vector<DivisionItem>& items) {
  Path center = items.front().path;
  for (const DivisionItem& item : items) {
    const bool excludes_end = (item.is_joiner || items.size() == 1) && !item.path.empty();
    const std::span<const Incarnation> path(item.path.data(), item.path.size() - (excludes_end ? 1 : 0));
    center.erase(std::ranges::mismatch(center, path).in1, center.end());
  }
  return center;
}

}  // namespace vento

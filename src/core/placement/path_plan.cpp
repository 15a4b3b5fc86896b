#include "placement/path_plan.hpp"

namespace vento {
namespace {

/// A move costs 2^level - 1, so a node moves to save one identity, a level-1 group to save two, and so on.
constexpr std::size_t kIdentityCost = 2;

struct Plan {
  std::size_t cost = 0;
  std::vector<PathStep> steps;
};

}  // namespace

std::size_t get_distance(const Path& first, const Path& second) {
  const auto [first_rest, second_rest] = std::ranges::mismatch(first, second);
  return static_cast<std::size_t>((first.end() - first_rest) + (second.end() - second_rest));
}

std::vector<PathStep> plan_steps(const std::vector<PathHop>& hops, int level,
                                 const std::set<HolderId>& busy_children) {
  const auto get_entry_cost = [&](std::size_t holder_index, std::size_t group_index) -> std::size_t {
    const std::size_t distance = get_distance(hops[holder_index].child_path, hops[group_index].path);
    return group_index == 0 || distance == 0 ? 0 : kIdentityCost * (distance - 1);
  };
  const std::size_t last_index = hops.size() - 1;
  // After each round, plans[index] places the child of that hop with one more move allowed.
  std::vector<Plan> plans(hops.size());
  for (std::size_t index = 0; index <= last_index; ++index)
    plans[index] = {get_entry_cost(index, last_index), {{index, last_index}}};
  for (std::size_t round = 0; round < kMaxPathMoves; ++round) {
    for (std::size_t index = 0; index < last_index; ++index) {
      for (std::size_t next = index + 1; next <= last_index; ++next) {
        const std::size_t cost = get_entry_cost(index, next - 1) + (1U << level) - 1 +
                                 (hops[next].needs_identity ? kIdentityCost : 0) + plans[next].cost;
        if (cost >= plans[index].cost || hops[next].child == 0 || busy_children.contains(hops[next].child))
          continue;
        plans[index] = {cost, plans[next].steps};
        plans[index].steps.insert(plans[index].steps.begin(), {index, next - 1});
      }
    }
  }
  return plans.front().steps;
}

}  // namespace vento

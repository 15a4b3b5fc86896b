#include "consensus/voter_placement.hpp"

#include <algorithm>
#include <optional>
#include <set>

namespace vento {

std::uint64_t get_largest_component(const PathTree& tree, std::size_t vertex) {
  const auto& vertices = tree.get_vertices();
  std::uint64_t largest = vertices[0].weight - vertices[vertex].weight;
  for (const std::size_t child : vertices[vertex].children)
    largest = std::max(largest, vertices[child].weight);
  return largest;
}

std::vector<std::size_t> select_voters(const PathTree& tree, std::vector<VoterCandidate> candidates,
                                       std::size_t limit) {
  if (candidates.empty()) return {};
  const std::size_t centroid = tree.find_separator(tree.get_vertices()[0].weight / 2);
  std::vector<std::uint64_t> eccentricities(tree.get_vertices().size());
  for (const VoterCandidate& candidate : candidates) {
    eccentricities[candidate.vertex] = get_largest_component(tree, candidate.vertex);
  }
  std::ranges::stable_sort(candidates, {}, [&](const VoterCandidate& candidate) {
    return std::tuple(candidate.vertex != centroid, candidate.tier, eccentricities[candidate.vertex],
                      candidate.cost, !candidate.is_incumbent);
  });

  // If the centroid fails, the heaviest branch regains the quorum by a detour to any branch that has a voter.
  // Within a tier, it therefore comes first, and second voters in the other branches last.
  std::optional<std::size_t> heaviest_branch;
  std::set<std::size_t> used_branches;
  std::vector<int> branch_ranks(tree.get_vertices().size());
  for (const VoterCandidate& candidate : candidates) {
    const std::size_t branch = tree.find_branch(centroid, candidate.vertex);
    if (!heaviest_branch && branch != centroid && candidate.tier >= 0) heaviest_branch = branch;
    if (branch != heaviest_branch)
      branch_ranks[candidate.vertex] = used_branches.insert(branch).second ? 1 : 2;
  }
  std::ranges::stable_sort(candidates, {}, [&](const VoterCandidate& candidate) {
    return std::tuple(candidate.vertex != centroid, candidate.tier, branch_ranks[candidate.vertex]);
  });
  const auto select_balanced = [&](std::size_t voter_count, std::size_t branch_limit) {
    std::vector<std::size_t> selected;
    std::map<std::size_t, std::size_t> branch_counts;
    for (const VoterCandidate& candidate : candidates) {
      if (selected.size() < voter_count &&
          ++branch_counts[tree.find_branch(centroid, candidate.vertex)] <= branch_limit) {
        selected.push_back(candidate.vertex);
      }
    }
    std::ranges::stable_sort(selected, {}, [&](std::size_t vertex) { return eccentricities[vertex]; });
    return selected;
  };
  const std::size_t max_count = (std::min(candidates.size(), limit) - 1) | 1;
  for (std::size_t voter_count = max_count; voter_count > 1; voter_count -= 2) {
    if (auto selected = select_balanced(voter_count, voter_count / 2); selected.size() == voter_count)
      return selected;
  }
  return select_balanced(max_count, max_count);
}

}  // namespace vento

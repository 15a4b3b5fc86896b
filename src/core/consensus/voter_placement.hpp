// Chooses voters so that the largest part of a group keeps the majority after any single failure:
// near the centroid of the group, and fewer than half of them in any one branch of the centroid.
#pragma once

#include "protocol/constants.hpp"
#include "routing/path.hpp"

namespace vento {

struct VoterCandidate {
  /// Index in the PathTree.
  std::size_t vertex = 0;
  /// A lower tier is chosen first, whatever the centrality. Negative for a coordinator that stays.
  int tier = 0;
  /// Of equally central candidates, the one with the lower path cost wins, and then an incumbent.
  bool is_incumbent = false;
  std::uint32_t cost = 0;
};

/// Returns an odd number of vertices, at most `limit`, most central first; none if there is no candidate.
std::vector<std::size_t> select_voters(const PathTree& tree, std::vector<VoterCandidate> candidates,
                                       std::size_t limit = kMaxVoters);

/// Returns the weight of the heaviest component of `tree` without `vertex`.
std::uint64_t get_largest_component(const PathTree& tree, std::size_t vertex);

}  // namespace vento

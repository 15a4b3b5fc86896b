#include "consensus/voter_placement.hpp"

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "protocol/constants.hpp"
#include "routing/test_paths.hpp"

namespace vento {
namespace {

struct Group {
  explicit Group(const std::vector<Path>& paths) {
    for (const Path& path : paths) candidates.push_back({tree.add_path(path, 1)});
  }

  PathTree tree{1};
  std::vector<VoterCandidate> candidates;
};

TEST(VoterPlacement, MostNodesKeepTheQuorumAfterAnySingleFailure) {
  for (std::uint64_t seed = 0; seed < 500; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    const std::size_t node_count = 1 + random.draw_below(40);
    const Group group(draw_tree_paths(random, node_count));
    const auto voters = select_voters(group.tree, group.candidates);
    ASSERT_EQ(voters.size() % 2, 1U);
    ASSERT_GE(voters.size(), node_count < 3 ? 1U : 3U);
    ASSERT_LE(voters.size(), kMaxVoters);
    ASSERT_EQ(std::set(voters.begin(), voters.end()).size(), voters.size());

    // In a tree, each side of a failed link is also a branch of the node at its other end.
    for (std::size_t failed = 0; failed < node_count; ++failed) {
      std::map<std::size_t, std::size_t> node_counts;
      std::map<std::size_t, std::size_t> voter_counts;
      for (std::size_t node = 0; node < node_count; ++node)
        ++node_counts[group.tree.find_branch(failed, node)];
      for (const std::size_t voter : voters) ++voter_counts[group.tree.find_branch(failed, voter)];
      for (const auto& [branch, count] : node_counts) {
        ASSERT_TRUE(2 * count <= node_count || 2 * voter_counts[branch] > voters.size())
            << "vertex " << failed;
      }
    }
  }
}

TEST(VoterPlacement, ChoosesTheCentroidThenLowTiersThenIncumbents) {
  std::vector<Path> paths{{}, {2}};
  for (Incarnation leaf = 3; leaf <= 20; ++leaf) paths.push_back({2, leaf});
  Group group(paths);
  for (VoterCandidate& candidate : group.candidates) {
    candidate.tier = candidate.vertex >= 16 ? 0 : 1;
    candidate.is_incumbent = candidate.vertex == 8 || candidate.vertex == 9;
  }
  EXPECT_EQ(select_voters(group.tree, group.candidates), (std::vector<std::size_t>{1, 16, 17, 18, 19, 8, 9}));
  EXPECT_TRUE(select_voters(group.tree, {}).empty());
}

TEST(VoterPlacement, FillsTheHeaviestBranchAndSpreadsTheOtherVoters) {
  const Group group({{}, {2}, {2, 3}, {2, 4}, {2, 5}, {6}, {6, 7}, {6, 7, 8}, {9}, {10}, {11}});
  const auto voters = select_voters(group.tree, group.candidates);
  EXPECT_EQ(std::set(voters.begin(), voters.end()), (std::set<std::size_t>{0, 1, 2, 3, 5, 8, 9}));
}

}  // namespace
}  // namespace vento

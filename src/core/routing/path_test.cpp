#include "routing/path.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "base/random.hpp"

namespace vento {
namespace {

TEST(JoinPaths, RemovesOnlyCycles) {
  EXPECT_EQ(join_paths(1, {2, 3}, {4}), (Path{2, 3, 4}));
  EXPECT_EQ(join_paths(1, {2, 3}, {2, 4}), (Path{2, 4}));
  EXPECT_EQ(join_paths(1, {2, 3}, {2, 1}), Path{});
}

TEST(JoinPaths, ReturnsASimplePathOverTheSameLinks) {
  constexpr Incarnation kStart = 1;
  Random random(1);
  for (int count = 0; count < 2000; ++count) {
    std::set<std::pair<Incarnation, Incarnation>> links;
    Incarnation end = kStart;
    std::array<Path, 2> parts;
    for (Path& part : parts) {
      part.resize(random.draw_below(8));
      for (Incarnation& node : part) {
        node = 1 + random.draw_below(8);
        links.emplace(end, node);
        end = node;
      }
    }
    std::set<Incarnation> visited{kStart};
    Incarnation previous = kStart;
    for (const Incarnation node : join_paths(kStart, parts[0], parts[1])) {
      ASSERT_TRUE(visited.insert(node).second);
      ASSERT_TRUE(links.contains({previous, node}));
      previous = node;
    }
    ASSERT_EQ(previous, end);
  }
}

TEST(PathTree, KeepsTheFirstPathToANodeAndSumsWeightsAlongIt) {
  PathTree tree(1);
  const std::size_t vertex = tree.add_path({2, 3}, 5);
  EXPECT_EQ(tree.add_path({4, 3}, 2), vertex);
  EXPECT_EQ(tree.get_path(vertex), (Path{2, 3}));
  std::vector<std::uint64_t> weights(tree.get_vertices().size());
  std::ranges::transform(tree.get_vertices(), weights.begin(), &PathTree::Vertex::weight);
  EXPECT_EQ(weights, (std::vector<std::uint64_t>{7, 7, 7, 0}));
}

TEST(PathTree, FindsSeparatorsAndBranches) {
  PathTree tree(1);
  const std::size_t hub = tree.add_path({2}, 1);
  const std::size_t child = tree.add_path({2, 3}, 1);
  const std::size_t grandchild = tree.add_path({2, 3, 4}, 1);
  const std::size_t sibling = tree.add_path({5}, 1);
  EXPECT_EQ(tree.find_separator(3), 0U);
  EXPECT_EQ(tree.find_separator(2), hub);
  EXPECT_EQ(tree.find_branch(hub, grandchild), child);
  EXPECT_EQ(tree.find_branch(hub, hub), hub);
  EXPECT_EQ(tree.find_branch(child, sibling), hub);
}

}  // namespace
}  // namespace vento

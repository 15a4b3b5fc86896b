#include "placement/path_plan.hpp"

#include <gtest/gtest.h>

#include <numeric>

namespace vento {
namespace {

using Steps = std::vector<PathStep>;

/// Returns a line of groups with `width` nodes each. The joiner is a leaf of the first node, and the child
/// of the hop `index` is 100 + `index`.
std::vector<PathHop> make_line(std::size_t group_count, std::size_t width) {
  std::vector<PathHop> hops{{1, {}, 100, {1000}}};
  for (std::size_t index = 1; index < group_count; ++index) {
    Path path(index * width);
    std::iota(path.begin(), path.end(), 1);
    hops.push_back({1 + index, path, 100 + index, {path.begin(), path.end() - 1}});
  }
  return hops;
}

TEST(PathPlanTest, MovesOneBorderChildOfEachGroup) {
  EXPECT_EQ(plan_steps(make_line(4, 3), 1, {}), (Steps{{0, 0}, {1, 1}, {2, 2}, {3, 3}}));
}

TEST(PathPlanTest, BypassesBusyChildren) {
  EXPECT_EQ(plan_steps(make_line(4, 3), 1, {102}), (Steps{{0, 0}, {1, 2}, {3, 3}}));
  EXPECT_EQ(plan_steps(make_line(4, 3), 1, {101, 102, 103}), (Steps{{0, 3}}));
}

TEST(PathPlanTest, CrossesAGroupWithoutABorderChild) {
  auto hops = make_line(3, 3);
  hops[1].child = 0;
  EXPECT_EQ(plan_steps(hops, 1, {}), (Steps{{0, 1}, {2, 2}}));
}

TEST(PathPlanTest, MovesNoChildThatSavesTooFewIdentities) {
  auto hops = make_line(2, 1);
  EXPECT_EQ(plan_steps(hops, 1, {}), (Steps{{0, 0}, {1, 1}}));
  EXPECT_EQ(plan_steps(hops, 2, {}), (Steps{{0, 1}}));
  hops[1].needs_identity = true;
  EXPECT_EQ(plan_steps(hops, 1, {}), (Steps{{0, 1}}));
}

TEST(PathPlanTest, EachHolderTakesTheSlotOfTheNext) {
  Random random(1);
  for (int trial = 0; trial < 200; ++trial) {
    const auto hops = make_line(2 + random.draw_below(kLongPathLength), 1 + random.draw_below(4));
    std::set<HolderId> busy_children;
    for (const PathHop& hop : hops) {
      if (random.draw_below(3) == 0) busy_children.insert(hop.child);
    }
    const Steps steps = plan_steps(hops, 1 + static_cast<int>(random.draw_below(3)), busy_children);
    ASSERT_LE(steps.size(), 1 + kMaxPathMoves);
    EXPECT_EQ(steps.front().holder_index, 0U);
    EXPECT_EQ(steps.back().group_index, hops.size() - 1);
    for (std::size_t index = 1; index < steps.size(); ++index) {
      EXPECT_EQ(steps[index].holder_index, steps[index - 1].group_index + 1);
      EXPECT_GE(steps[index].group_index, steps[index].holder_index);
      EXPECT_FALSE(busy_children.contains(hops[steps[index].holder_index].child));
    }
  }
}

}  // namespace
}  // namespace vento

// The growth of the hierarchy under unusual group sizes. All times are simulated.
#include <gtest/gtest.h>

#include "sim/simulation.hpp"

namespace vento::sim {
namespace {

TEST(Hierarchy, GrowsPastALevelOfSizeOne) {
  for (const GroupSizes& sizes :
       {GroupSizes{4, 1, 8, 1, 1, 1}, GroupSizes{1, 1, 1, 1, 1, 16}, GroupSizes{3, 1, 3, 1, 1, 4}}) {
    RunInput input{{.nodes = {{0}}, .duration = 35s}, {.group_sizes = sizes}};
    for (NodeIndex node = 1; node < 10; ++node) {
      input.scenario.nodes.push_back({node});
      input.scenario.links.push_back({.source = node, .target = 0});
    }
    EXPECT_EQ(Simulation(input).run_scenario()["passed"], true) << testing::PrintToString(sizes);
  }
}

}  // namespace
}  // namespace vento::sim

#include "coordinator/evictor.hpp"

#include <gtest/gtest.h>

namespace vento {
namespace {

using Evictions = std::vector<Eviction>;

/// The coordinator 1 and node 2, a detour through 8 and 9, and nodes 3 and 4 behind it.
Evictions select_in_chain(std::uint64_t last_node_count, bool is_confirmed) {
  return select_evictions(1,
                          {{1, 2, {}}, {2, 2, {2}}, {3, 1, {2, 8, 9, 3}}, {4, last_node_count, {2, 8, 9, 4}}},
                          {{8, {}}, {9, {is_confirmed}}});
}

TEST(Evictor, TheSmallerPartJoinsTheNearestEndOfTheDetour) {
  EXPECT_EQ(select_in_chain(1, true), (Evictions{{2, 9}, {3, 9}}));
  EXPECT_EQ(select_in_chain(4, true), (Evictions{{0, 8}, {1, 8}}));
}

TEST(Evictor, TheCoordinatorsPartWinsATie) {
  EXPECT_EQ(select_in_chain(3, true), (Evictions{{2, 9}, {3, 9}}));
}

TEST(Evictor, IgnoresAPartThatHasNotDetectedTheSplit) {
  EXPECT_TRUE(select_in_chain(1, false).empty());
  EXPECT_TRUE(select_in_chain(4, false).empty());
}

TEST(Evictor, KeepsTheLargestOfThreePartsWithoutAMajority) {
  EXPECT_EQ(select_evictions(1, {{1, 3, {}}, {2, 4, {8, 2}}, {3, 3, {9, 3}}}, {{8, {true}}, {9, {true}}}),
            (Evictions{{0, 8}, {2, 9}}));
}

}  // namespace
}  // namespace vento

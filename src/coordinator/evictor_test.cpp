#include "coordinator/evictor.hpp"

#include <gtest/gtest.h>

namespace vento {
namespace {

constexpr Incarnation kCoordinator = 1;

/// Children 0 and 1 have 4 nodes in the coordinator's part, and children 2 and 3 are behind a detour.
PositionSet select_with_remote_part(std::uint32_t node_count) {
  return select_evictions(kCoordinator,
                          {{{9}, node_count, node_count, {2, 3}}, {{kCoordinator}, 4, 4, {0, 1}}});
}

TEST(Evictor, EvictsTheSmallerPartEvenIfItHasTheCoordinator) {
  EXPECT_EQ(select_with_remote_part(2), 0b1100);
  EXPECT_EQ(select_with_remote_part(5), 0b0011);
}

TEST(Evictor, TheCoordinatorsPartWinsATie) { EXPECT_EQ(select_with_remote_part(4), 0b1100); }

TEST(Evictor, KeepsTheLargestOfThreePartsWithoutAMajority) {
  EXPECT_EQ(select_evictions(kCoordinator, {{{kCoordinator}, 3, 3, {0}}, {{8}, 4, 4, {1}}, {{9}, 3, 3, {2}}}),
            0b101);
}

TEST(Evictor, ComparesTheSizesAtTheTimeOfTheSplit) {
  EXPECT_EQ(select_evictions(kCoordinator, {{{kCoordinator}, 3, 3, {0}}, {{8}, 4, 1, {1}}}), 0b01);
}

TEST(Evictor, KeepsAPartThatJoinedAfterTheSplit) {
  EXPECT_EQ(select_evictions(kCoordinator, {{{kCoordinator}, 3, 3, {0}}, {{8}, 0, 1, {1}}}), 0);
}

TEST(Evictor, KeepsAChildThatHasANodeInTheLargestPart) {
  EXPECT_EQ(select_evictions(kCoordinator, {{{kCoordinator}, 9, 9, {0, 1}}, {{8}, 4, 4, {1, 2}}}), 0b100);
}

}  // namespace
}  // namespace vento

#include "group/slot_demand.hpp"

#include <gtest/gtest.h>

namespace vento {
namespace {

using Counts = std::vector<std::uint32_t>;

class SlotDemandTest : public testing::Test {
 public:
  /// Returns the report of a node with `leaf_count` leaves and `child_count` children that report `child`.
  [[nodiscard]] SlotDemand make_report(std::size_t leaf_count, int child_count = 0,
                                       const SlotDemand& child = {}) const {
    SlotDemand demand = SlotDemand::from_node_count(1 + leaf_count);
    for (int index = 0; index < child_count; ++index) demand.add_demand(child);
    demand.add_groups(context, demand.select_founded_level(context));
    return demand;
  }

  Context context{Instant(1h), kDefaultGroupSizes, 300s, {1}};
};

TEST_F(SlotDemandTest, SubtreeFoundsGroupsOnceItExceedsHalfOfOne) {
  EXPECT_EQ(make_report(31).open_counts, (Counts{32, 0, 0, 0, 0, 0}));
  EXPECT_EQ(make_report(32).open_counts, (Counts{0, 1, 0, 0, 0, 0}));
  EXPECT_EQ(make_report(200).open_counts, (Counts{0, 4, 0, 0, 0, 0}));
  EXPECT_EQ(make_report(200).get_level(), 1);
}

TEST_F(SlotDemandTest, FounderOfAnUpperLevelFoundsTheLevelsBelow) {
  const SlotDemand demand = make_report(0, 5, make_report(200));
  EXPECT_EQ(demand.open_counts, (Counts{0, 0, 1, 0, 0, 0}));
  EXPECT_EQ(demand.total_counts, (Counts{1006, 21, 1, 0, 0, 0}));
}

TEST_F(SlotDemandTest, RootIsNoHigherThanTheGroupsNeed) {
  EXPECT_EQ(make_report(0, 5, make_report(200)).select_root_level(context), 2);
  EXPECT_EQ(make_report(0, 9, make_report(200)).select_root_level(context), 3);
  const Context small_context{Instant(1h), {64, 2, 1, 1, 1, 1}, 300s, {1}};
  EXPECT_EQ(SlotDemand::from_node_count(200).select_root_level(small_context), 0);
}

TEST_F(SlotDemandTest, GroupsGetEqualShares) {
  EXPECT_EQ(SlotDemand::from_node_count(60).get_group_size(context, 1), 34U);
  EXPECT_EQ(SlotDemand::from_node_count(560).get_group_size(context, 1), 60U);
}

TEST_F(SlotDemandTest, CountsOfAPeerDoNotOverflow) {
  const Counts largest(kTopLevel, UINT32_MAX);
  EXPECT_EQ(make_report(0, 1000, {largest, largest}).get_node_count(), 1U << 24);
  EXPECT_FALSE((SlotDemand{largest, {}}).is_valid());
}

}  // namespace
}  // namespace vento

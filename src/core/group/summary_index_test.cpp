#include "group/summary_index.hpp"

#include <gtest/gtest.h>

namespace vento {
namespace {

TEST(SummaryIndexTest, NetworkCountsUntilItsLastNeighborIsRemoved) {
  const NodeSummary own{.network = {50, 1}};
  const NodeSummary foreign{.network = {20, 2}};
  SummaryIndex index;
  for (const NodeSummary& summary : {own, foreign, foreign}) index.add_summary(summary);
  EXPECT_EQ(index.get_greatest_network(), own.network);
  index.remove_summary(foreign);
  EXPECT_EQ(index.get_greatest_network(1), foreign.network);
  EXPECT_TRUE(index.has_foreign_neighbor(1));
  index.remove_summary(foreign);
  EXPECT_EQ(index.get_greatest_network(1), NetworkRank{});
  EXPECT_FALSE(index.has_foreign_neighbor(1));
}

TEST(SummaryIndexTest, BootingNeighborIsForeignAndHasNoNetwork) {
  SummaryIndex index;
  index.add_summary({.boot = {7, 1}});
  index.add_summary({.boot = {9, 3}});
  index.add_summary({});
  EXPECT_TRUE(index.has_foreign_neighbor(1));
  EXPECT_EQ(index.get_greatest_network(), NetworkRank{});
  EXPECT_EQ(index.get_boot_state(), (BootState{7, 3}));
  index.remove_summary({.boot = {7, 1}});
  EXPECT_EQ(index.get_boot_state(), (BootState{9, 3}));
}

}  // namespace
}  // namespace vento

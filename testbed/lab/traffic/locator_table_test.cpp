#include "traffic/locator_table.hpp"

#include <gtest/gtest.h>

namespace vento::lab {
namespace {

constexpr Ipv6Address kOldLocator{0xfd, 0x76, 1};
constexpr Ipv6Address kNewLocator{0xfd, 0x76, 2};
constexpr std::int64_t kNode = 7;

TEST(LocatorTableTest, FollowsAMove) {
  LocatorTable table;
  table.update_address(kNode, kOldLocator, true, true, 0);
  EXPECT_TRUE(table.get_movers(0).empty());

  table.update_address(kNode, kNewLocator, true, false, 10);
  EXPECT_EQ(table.get_preferred_locator(kNode), kOldLocator);
  EXPECT_EQ(table.get_movers(10), std::vector{kNode});

  table.update_address(kNode, kNewLocator, true, true, 11);
  table.update_address(kNode, kOldLocator, true, false, 11);
  EXPECT_EQ(table.get_locators(kNode), (std::vector{kNewLocator, kOldLocator}));

  table.update_address(kNode, kOldLocator, false, false, 12);
  EXPECT_EQ(table.get_movers(12.5), std::vector{kNode});
  EXPECT_TRUE(table.get_movers(12 + LocatorTable::kMoverTailS).empty());
  EXPECT_EQ(table.get_addressed_duration(kNode, 20), 20);
}

TEST(LocatorTableTest, ExpiryLeavesNoLocatorAndNoMover) {
  LocatorTable table;
  table.update_address(kNode, kOldLocator, true, true, 0);
  table.update_address(kNode, kOldLocator, false, true, 5);
  EXPECT_EQ(table.get_preferred_locator(kNode), std::nullopt);
  EXPECT_EQ(table.get_addressed_duration(kNode, 5), 0);
  EXPECT_TRUE(table.get_movers(5).empty());
}

}  // namespace
}  // namespace vento::lab

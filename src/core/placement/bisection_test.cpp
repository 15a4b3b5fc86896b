#include "placement/bisection.hpp"

#include <gtest/gtest.h>

#include <set>

#include "routing/test_paths.hpp"

namespace vento {
namespace {

/// Returns the nodes that lie between members of `half` in the tree and are not members themselves.
std::set<Incarnation> list_identities(const std::vector<Path>& paths, const std::set<HolderId>& half) {
  std::set<Incarnation> identities;
  const Path& first = paths[*half.begin() - 1];
  Path to_root(first.rbegin(), first.rend());
  to_root.push_back(1);
  for (const HolderId member : half) {
    for (const Incarnation node : join_paths(*half.begin(), to_root, paths[member - 1])) {
      if (!half.contains(node)) identities.insert(node);
    }
  }
  return identities;
}

std::vector<DivisionItem> make_items(const std::vector<Path>& paths) {
  std::vector<DivisionItem> items;
  items.reserve(paths.size());
  for (const Path& path : paths) items.push_back({items.size() + 1, path});
  return items;
}

TEST(Bisection, HalvesAreBalancedAndNeedAtMostOneIdentity) {
  for (std::uint64_t seed = 0; seed < 1000; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    const auto paths = draw_tree_paths(random, 2 + random.draw_below(64));
    std::set<HolderId> staying;
    std::set<HolderId> moving;
    for (HolderId holder = 1; holder <= paths.size(); ++holder) staying.insert(holder);
    for (const DivisionItem& item : select_moving_half(1, make_items(paths), 64)) {
      ASSERT_EQ(staying.erase(item.holder), 1U);
      moving.insert(item.holder);
    }
    ASSERT_GE(moving.size(), std::max<std::size_t>(1, paths.size() / 3));
    ASSERT_LE(moving.size(), 2 * paths.size() / 3);
    ASSERT_LE(list_identities(paths, moving).size() + list_identities(paths, staying).size(), 1U);
  }
}

TEST(Bisection, MoversOfAJoinBurstFitInOneGroup) {
  Random random(1);
  for (std::size_t capacity = 1; capacity <= 64; ++capacity) {
    const auto movers = select_moving_half(1, make_items(draw_tree_paths(random, 300)), capacity);
    ASSERT_GE(2 * movers.size(), capacity);
    ASSERT_LE(movers.size(), capacity);
  }
}

TEST(Bisection, PrefersJoiners) {
  const auto movers = select_moving_half(1, {{1, {}}, {2, {2}}, {3, {3}, true}, {4, {4}}, {5, {5}, true}}, 4);
  EXPECT_EQ(movers.size(), 2U);
  EXPECT_TRUE(std::ranges::all_of(movers, &DivisionItem::is_joiner));
}

TEST(Bisection, AJoinerMovesIfItsHalfFits) {
  const std::vector<DivisionItem> items{{1, {}}, {2, {2}}, {3, {3}, true}};
  const auto select_holders = [&](const DivisionItem& half, std::size_t capacity) {
    std::set<HolderId> holders;
    for (const auto& item : select_half_with_joiner(items, {half}, capacity)) holders.insert(item.holder);
    return holders;
  };
  EXPECT_EQ(select_holders(items[1], 2), (std::set<HolderId>{1, 3}));
  EXPECT_EQ(select_holders(items[1], 1), (std::set<HolderId>{2}));
  EXPECT_EQ(select_holders(items[2], 2), (std::set<HolderId>{3}));
}

TEST(FindCenterTest, ReturnsTheLastSharedMember) {
  EXPECT_EQ(find_center({{1, {2, 3}}, {2, {2, 3, 4}}}), (Path{2, 3}));
  EXPECT_EQ(find_center({{1, {2, 3}, true}, {2, {2, 3, 4}, true}}), Path{2});
  EXPECT_EQ(find_center({{1, {2, 3}}}), Path{2});
  EXPECT_EQ(find_center({{1, {2}}, {2, {}, true}}), Path{});
}

}  // namespace
}  // namespace vento

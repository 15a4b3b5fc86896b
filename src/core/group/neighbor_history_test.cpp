#include "group/neighbor_history.hpp"

#include <gmock/gmock.h>

namespace vento {
namespace {

/// Incarnation 1 was lost while it was a member of group 7, and on a detour of group 8.
class NeighborHistoryTest : public testing::Test {
 public:
  static constexpr Instant kLossTime{1h};
  static constexpr Duration kLifetime = 300s;

  NeighborHistoryTest() {
    history.remove_neighbor({.incarnation = 1}, {{{7, 1}, {.id = 8, .level = 1, .is_detour = true}}}, {},
                            kLossTime, kLifetime);
  }

  std::optional<FormerMemberships> add_neighbor(Incarnation incarnation, Duration outage) {
    return history.add_neighbor({.incarnation = incarnation}, kLossTime + outage);
  }

  NeighborHistory history;
};

TEST_F(NeighborHistoryTest, ARestartedDaemonGetsItsGroupsButNoDetour) {
  EXPECT_THAT(add_neighbor(2, 1s).value().groups, testing::ElementsAre(7));
}

TEST_F(NeighborHistoryTest, KeepsTheGroupsAcrossTwoQuickRestarts) {
  add_neighbor(2, 1s);
  history.remove_neighbor({.incarnation = 2}, {}, {}, kLossTime + 2s, kLifetime);
  EXPECT_THAT(add_neighbor(3, 3s).value().groups, testing::ElementsAre(7));
}

TEST_F(NeighborHistoryTest, ForgetsTheGroupsIfOnlyTheLinkHadFailed) {
  EXPECT_FALSE(add_neighbor(1, 1s));
  EXPECT_FALSE(add_neighbor(2, 2s));
}

TEST_F(NeighborHistoryTest, ListsNoGroupAfterALongOutage) {
  EXPECT_THAT(add_neighbor(2, kMaxRepairHoldTime + 1s).value().groups, testing::IsEmpty());
}

TEST_F(NeighborHistoryTest, ListsOnlyTheGroupsForAKnownNodeIdWithAnotherMacAddress) {
  const NeighborInfo rebooted{.incarnation = 2, .mac_address = {2}};
  const FormerMemberships former = history.add_neighbor(rebooted, kLossTime + 1s).value();
  EXPECT_THAT(former.groups, testing::ElementsAre(7));
  EXPECT_EQ(former.incarnation, 0U);
  EXPECT_FALSE(history.add_neighbor(rebooted, kLossTime + kMaxRepairHoldTime + 1s));
  EXPECT_FALSE(history.add_neighbor({.node_id = 5, .incarnation = 2, .mac_address = {2}}, kLossTime + 1s));
}

TEST_F(NeighborHistoryTest, DoesNotKnowAnotherAddress) {
  EXPECT_FALSE(history.add_neighbor({.incarnation = 2, .interface_index = 1}, kLossTime));
}

}  // namespace
}  // namespace vento

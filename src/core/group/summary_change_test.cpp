#include "group/summary_change.hpp"

#include <gtest/gtest.h>

namespace vento {
namespace {

/// A hub in the groups 1 and 2, and a leaf and a router of its network, which are both in group 1.
class SummaryChangeTest : public testing::Test {
 public:
  [[nodiscard]] Urgency get_urgency(const NodeSummary& neighbor) const {
    return SummaryChange(previous, current).get_urgency(neighbor, std::nullopt);
  }

  const NodeSummary previous{.memberships = {{1, 1}, {.id = 2, .level = 1, .is_joinable = true}},
                             .network = {100, 5}};
  NodeSummary current = previous;
  const NodeSummary router{.memberships = {{1, 1}}, .network = previous.network};
  const NodeSummary leaf{.memberships = {{1, 1}}, .network = previous.network, .is_leaf = true};
  const NodeSummary booting_leaf{.is_leaf = true};
};

TEST_F(SummaryChangeTest, OnlyAnotherNetworkNeedsTheNodeCount) {
  ++current.network.node_count;
  EXPECT_EQ(get_urgency(leaf), Urgency::kNone);
  EXPECT_EQ(get_urgency(router), Urgency::kNone);
  EXPECT_EQ(get_urgency({.network = {100, 6}}), Urgency::kImmediate);
}

TEST_F(SummaryChangeTest, LeafNeedsOnlyItsOwnGroupsAtOnce) {
  current.memberships[1].is_failed = true;
  EXPECT_EQ(get_urgency(leaf), Urgency::kDeferred);
  EXPECT_EQ(get_urgency(router), Urgency::kImmediate);
  current.memberships.erase(current.memberships.begin());
  EXPECT_EQ(get_urgency(leaf), Urgency::kImmediate);
}

TEST_F(SummaryChangeTest, BootingLeafNeedsTheJoinableGroupsButNotTheirFreeSlots) {
  ++current.memberships[1].free_slot_count;
  EXPECT_EQ(get_urgency(booting_leaf), Urgency::kDeferred);
  current.memberships[1].is_joinable = false;
  EXPECT_EQ(get_urgency(booting_leaf), Urgency::kImmediate);
}

TEST_F(SummaryChangeTest, EndOfABacklogReachesEveryLeaf) {
  current.has_join_backlog = true;
  EXPECT_EQ(SummaryChange(current, previous).get_urgency(leaf, std::nullopt), Urgency::kImmediate);
}

}  // namespace
}  // namespace vento

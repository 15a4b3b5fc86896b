#include "placement/split_detector.hpp"

#include <gtest/gtest.h>

#include "group/test_layers.hpp"

namespace vento {
namespace {

/// A coordinator that has a route only to holder 1. Its neighbor answers each count.
class SplitDetectorTest : public testing::Test, public TestLayers {
 public:
  SplitDetectorTest() { groups.set_summary(neighbor, {{{7, 1, 1}}}); }

  void add_children(std::uint32_t reachable_count, std::uint32_t lost_count) {
    table.slots = {{0, 1, 1, 300, {reachable_count}}, {1, 2, 2, 300, {lost_count}}};
    set_second_cost(kFailedGroupCost);
  }

  void set_second_cost(std::uint32_t cost) {
    const std::vector<Route> origins{{{DestinationKind::kChild, 0}, 0, 1},
                                     {{DestinationKind::kChild, 1}, cost, 2}};
    group.routes.set_origins(DestinationKind::kChild, origins);
  }

  void advance_time(Duration duration) {
    detector.poll(table);
    context.now += duration;
    detector.poll(table);
    services.waves.poll();
  }

  void answer_count(std::uint32_t holder_count, std::uint32_t former_holder_count,
                    std::uint32_t joiner_count = 0) {
    const WaveId wave = services.waves.take_batch(neighbor).requests.at(0).id;
    services.waves.handle_batch(neighbor, {.results = {{.id = wave,
                                                        .holder_count = holder_count,
                                                        .former_holder_count = former_holder_count,
                                                        .joiner_count = joiner_count}}});
    services.waves.poll();
    detector.poll(table);
  }

  /// Answers the first count and the one at the end of the hold, of a part that the first shows to be
  /// smaller.
  void answer_both_counts(std::uint32_t first_count, std::uint32_t holder_count, std::uint32_t former_count) {
    advance_time(kCountDelay);
    answer_count(first_count, first_count);
    advance_time(kRepairHoldTime - kCountDelay - 1ms);
    EXPECT_FALSE(has_count_request());
    EXPECT_FALSE(table.is_closed);
    advance_time(1ms);
    answer_count(holder_count, former_count);
  }

  /// Grants slots to `node_count` nodes whose routes do not arrive.
  void add_arriving_nodes(std::uint32_t node_count) {
    for (HolderId holder = 100; holder < 100 + node_count; ++holder)
      allocator.handle_request({.group = group.id, .holder = holder, .grant = holder, .lease_duration = 300s},
                               {neighbor});
    ASSERT_EQ(table.slots.back().holder, 100 + node_count - 1);
  }

  void replace_coordinator() {
    std::destroy_at(&detector);
    std::construct_at(&detector, services, group, table, allocator);
  }

  bool has_count_request() { return !services.waves.take_batch(neighbor).requests.empty(); }

  Membership& group = *groups.found_group(7, 1);
  SlotTable table;
  SlotAllocator allocator{services, group, table};
  SplitDetector detector{services, group, table, allocator};
};

TEST_F(SplitDetectorTest, ASmallLossNeedsNoCount) {
  add_children(30, 10);
  advance_time(kRepairHoldTime);
  EXPECT_FALSE(has_count_request());
  EXPECT_EQ(table.baseline, 0U);
}

TEST_F(SplitDetectorTest, ConnectedNodesOfAFailedChildCountForThisPart) {
  add_children(20, 40);
  advance_time(kCountDelay);
  EXPECT_EQ(table.baseline, 60U);
  answer_count(31, 31);
  EXPECT_EQ(detector.get_reported_counts().lost, 40U);
  advance_time(kRepairHoldTime);
  EXPECT_FALSE(has_count_request());
  EXPECT_FALSE(table.is_closed);
}

TEST_F(SplitDetectorTest, HalfOfTheBaselineClosesAtTheEndOfTheHold) {
  add_children(20, 40);
  answer_both_counts(30, 30, 30);
  EXPECT_TRUE(table.is_closed);
}

TEST_F(SplitDetectorTest, NodesThatReturnDuringTheHoldCount) {
  add_children(20, 40);
  answer_both_counts(20, 31, 31);
  EXPECT_FALSE(table.is_closed);
}

TEST_F(SplitDetectorTest, JoiningNodesDoNotReplaceMissingOnes) {
  add_children(20, 40);
  answer_both_counts(20, 39, 20);
  EXPECT_TRUE(table.is_closed);
}

TEST_F(SplitDetectorTest, ALossThatEndsDuringTheHoldClearsTheBaseline) {
  add_children(20, 40);
  advance_time(kCountDelay);
  answer_count(20, 20);
  EXPECT_TRUE(detector.is_undecided());
  set_second_cost(0);
  advance_time(kRepairHoldTime);
  EXPECT_FALSE(detector.is_undecided());
  EXPECT_EQ(table, (SlotTable{table.slots}));
}

TEST_F(SplitDetectorTest, ASuccessorUsesTheCommittedBaseline) {
  add_children(20, 10);
  table.baseline = 60;
  answer_both_counts(25, 25, 25);
  EXPECT_TRUE(table.is_closed);
}

TEST_F(SplitDetectorTest, JoinersMakeNoMajority) {
  add_children(4, 7);
  advance_time(kCountDelay);
  answer_count(4, 4);
  advance_time(kRepairHoldTime);
  answer_count(8, 4, 4);
  EXPECT_TRUE(table.is_closed);
}

TEST_F(SplitDetectorTest, JoinersReplaceNoMissingNodesAtASuccessor) {
  add_children(20, 40);
  advance_time(kCountDelay);
  answer_count(35, 20);
  replace_coordinator();
  answer_both_counts(35, 35, 35);
  EXPECT_TRUE(table.is_closed);
}

TEST_F(SplitDetectorTest, AChildThatReleasesItsSlotOverADetourStaysLost) {
  add_children(20, 40);
  advance_time(kCountDelay);
  answer_count(20, 20);
  advance_time(kMinRepairHoldTime);
  table.slots.pop_back();
  advance_time(kRepairHoldTime);
  answer_count(20, 20);
  EXPECT_TRUE(table.is_closed);
}

TEST_F(SplitDetectorTest, AChildThatMovesAwayIsNotLost) {
  add_children(20, 40);
  advance_time(100ms);
  table.slots.pop_back();
  advance_time({});
  EXPECT_EQ(detector.get_counts().lost, 0U);
}

TEST_F(SplitDetectorTest, ASecondLossAddsToARecentOne) {
  add_children(35, 25);
  advance_time(kCountDelay);
  answer_count(35, 35);
  table.slots.front().counts = {25, 10};
  answer_both_counts(25, 25, 25);
  EXPECT_TRUE(table.is_closed);
}

TEST_F(SplitDetectorTest, TheReportsOfTheChildrenDecideIfNoCountCompletes) {
  add_children(20, 40);
  advance_time(kCountDelay);
  advance_time(kRepairHoldTime + kCountTimeout - kCountDelay - 1ms);
  EXPECT_FALSE(table.is_closed);
  advance_time(1ms);
  EXPECT_TRUE(table.is_closed);
}

TEST_F(SplitDetectorTest, ALostNodeThatIsReachableInAnotherChildIsReportedOnce) {
  add_children(20, 40);
  advance_time(kCountDelay);
  answer_count(50, 50);
  table.slots.front().counts = {50};
  advance_time({});
  EXPECT_EQ(detector.get_reported_counts(), (NodeCounts{50, 10}));
}

TEST_F(SplitDetectorTest, NodesThatReturnUnderAnotherSlotAndAreLostAgainCountOnce) {
  add_children(30, 15);
  advance_time(kCountDelay);
  answer_count(30, 30);
  table.slots.front().counts = {45};
  advance_time(1s);
  table.slots.front().counts = {30, 15};
  advance_time(kCountDelay);
  EXPECT_EQ(table.baseline, 45U);
}

TEST_F(SplitDetectorTest, ASuccessorCountsReturnedNodesOnce) {
  add_children(34, 22);
  advance_time(kCountDelay);
  answer_count(34, 34);
  table.slots.front().counts = {56};
  advance_time(1s);
  replace_coordinator();
  table.slots.front().counts = {34, 22};
  advance_time(kCountDelay);
  answer_count(34, 34);
  EXPECT_FALSE(detector.is_undecided());
}

TEST_F(SplitDetectorTest, JoinersThatAreFirstReportedAsLostRaiseTheBaseline) {
  add_children(20, 5);
  advance_time(1s);
  table.slots.front().counts = {20, 18};
  advance_time(kCountDelay);
  EXPECT_EQ(table.baseline, 43U);
}

TEST_F(SplitDetectorTest, NodesThatAreGrantedASlotBeforeALossArePartOfIt) {
  add_arriving_nodes(3);
  const std::vector<Slot> arriving_slots = table.slots;
  add_children(7, 6);
  table.slots.insert(table.slots.end(), arriving_slots.begin(), arriving_slots.end());
  advance_time(kCountDelay);
  EXPECT_EQ(table.baseline, 16U);
}

TEST_F(SplitDetectorTest, NodesThatAreGrantedASlotAfterALossAreNoFurtherLoss) {
  add_children(7, 6);
  advance_time(kCountDelay);
  answer_count(7, 7);
  add_arriving_nodes(2);
  advance_time(kCountDelay);
  EXPECT_FALSE(has_count_request());
  EXPECT_EQ(detector.get_reported_counts(), (NodeCounts{7, 6}));
}

TEST_F(SplitDetectorTest, NodesThatAreLostAgainBeforeTheirRoutesArriveCountOnce) {
  add_children(7, 6);
  advance_time(kCountDelay);
  answer_count(7, 7);
  table.slots.front().counts = {9};
  add_arriving_nodes(2);
  advance_time(kCountDelay);
  table.slots.front().counts = {7, 2};
  advance_time({});
  answer_count(7, 7);
  EXPECT_FALSE(detector.is_undecided());
  EXPECT_EQ(table.baseline, 13U);
}

TEST_F(SplitDetectorTest, AHolderWithTwoSlotsCountsOnce) {
  table.slots = {{0, 1, 1, 300, {8}}, {1, 2, 2, 300, {4, 1}}, {2, 2, 3, 300, {4, 1}}};
  std::vector<Route> origins{{{DestinationKind::kChild, 0}, 0, 1},
                             {{DestinationKind::kChild, 2}, 0, 2},
                             {{DestinationKind::kChild, 1}, 0, 2}};
  for (const NodeCounts expected_counts : {NodeCounts{12, 1}, NodeCounts{12, 1}, NodeCounts{8, 5}}) {
    group.routes.set_origins(DestinationKind::kChild, origins);
    advance_time({});
    EXPECT_EQ(detector.get_counts(), expected_counts) << origins.size() << " routes";
    origins.pop_back();
  }
}

TEST_F(SplitDetectorTest, AHolderThatReturnsAndMovesAwayIsNotLostAgain) {
  add_children(20, 4);
  advance_time(kRepairHoldTime);
  table.slots.push_back({2, 2, 3, 300, {4}});
  const std::vector<Route> origins{{{DestinationKind::kChild, 0}, 0, 1},
                                   {{DestinationKind::kChild, 2}, 0, 2}};
  group.routes.set_origins(DestinationKind::kChild, origins);
  advance_time(1s);
  table.slots.pop_back();
  advance_time({});
  EXPECT_EQ(detector.get_counts(), NodeCounts{20});
}

TEST_F(SplitDetectorTest, ASuccessorContinuesTheHold) {
  add_children(20, 40);
  advance_time(kCountDelay);
  answer_count(20, 20);
  advance_time(kRepairHoldTime - kCountDelay - 2s);
  replace_coordinator();
  advance_time(kCountDelay);
  answer_count(20, 20);
  advance_time(1s);
  answer_count(20, 20);
  EXPECT_TRUE(table.is_closed);
}

TEST_F(SplitDetectorTest, AMinorityClosesAlthoughItsChildrenHaveForgottenTheirLosses) {
  add_children(20, 0);
  table.slots.front().counts = {20, 40};
  advance_time(kCountDelay);
  answer_count(20, 20);
  advance_time(kRepairHoldTime);
  table.slots.front().counts = {20};
  advance_time(kCountTimeout);
  EXPECT_TRUE(table.is_closed);
}

TEST_F(SplitDetectorTest, ASuccessorKeepsAProvedMajority) {
  add_children(30, 60);
  advance_time(kCountDelay);
  answer_count(50, 50);
  replace_coordinator();
  advance_time(kRepairHoldTime);
  EXPECT_FALSE(has_count_request());
  table.slots.front().counts = {25, 5};
  advance_time(kCountDelay);
  EXPECT_TRUE(has_count_request());
}

TEST_F(SplitDetectorTest, JoinersHideNoUndecidedLossFromTheParent) {
  add_children(3, 7);
  advance_time(100ms);
  table.slots.front().counts = {5};
  advance_time(100ms);
  EXPECT_EQ(detector.get_reported_counts(), (NodeCounts{5, 7}));
}

}  // namespace
}  // namespace vento

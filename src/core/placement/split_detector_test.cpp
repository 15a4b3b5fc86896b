#include "placement/split_detector.hpp"

#include <gtest/gtest.h>

#include "group/test_layers.hpp"

namespace vento {
namespace {

/// A coordinator that has a route only to holder 1. Its neighbor answers each census.
class SplitDetectorTest : public testing::Test, public TestLayers {
 public:
  void add_children(std::uint32_t reachable_count, std::uint32_t lost_count) {
    table.slots = {{0, 1, 1, 300, {reachable_count}}, {1, 2, 2, 300, {lost_count}}};
    set_second_cost(kFailedGroupCost);
  }

  void set_second_cost(std::uint32_t cost) {
    const std::vector<Route> origins{{{DestinationKind::kChild, 0}, 0, 1},
                                     {{DestinationKind::kChild, 1}, cost, 2}};
    group.routes.set_origins(DestinationKind::kChild, origins);
  }

  bool is_minority_after(Duration duration) {
    detector.poll();
    context.now += duration;
    detector.poll();
    return detector.is_minority();
  }

  bool is_minority_after_census(const std::vector<CensusPart>& parts) {
    is_minority_after(kMinorityDelay);
    const WaveId wave = services.waves.take_batch(neighbor).requests.at(0).id;
    services.waves.handle_batch(neighbor, {.results = {{.id = wave, .parts = parts}}});
    services.waves.poll();
    return is_minority_after({});
  }

  Membership& group = *groups.found_group(7, 1);
  SlotTable table;
  SlotAllocator allocator{services, group, table};
  SplitDetector detector{services, group, table, allocator};
};

TEST_F(SplitDetectorTest, ASmallLossNeedsNoCensus) {
  add_children(30, 10);
  EXPECT_FALSE(is_minority_after(kCensusTimeout));
  EXPECT_TRUE(services.waves.take_batch(neighbor).requests.empty());
}

TEST_F(SplitDetectorTest, ConnectedNodesOfAFailedChildCountForThisPart) {
  add_children(20, 40);
  EXPECT_FALSE(is_minority_after_census({{{5}, 30, 30, {0}}}));
}

TEST_F(SplitDetectorTest, AMinorityEndsWhenTheNodesReturnButNotWhenTheyAreForgotten) {
  add_children(20, 40);
  EXPECT_TRUE(is_minority_after_census({{{5}, 29, 29, {0}}}));
  EXPECT_TRUE(is_minority_after(2 * kLostNodeLifetime));
  set_second_cost(0);
  EXPECT_TRUE(is_minority_after({}));
  EXPECT_FALSE(is_minority_after_census({{{5}, 60, 60, {0}}}));
}

TEST_F(SplitDetectorTest, ADetourToAnotherMinorityDoesNotEndAMinority) {
  add_children(8, 9);
  EXPECT_TRUE(is_minority_after_census({{{5}, 8, 8, {0}}}));
  set_second_cost(0);
  EXPECT_TRUE(is_minority_after_census({{{5}, 8, 8, {0}}, {{6}, 8, 8}}));
}

TEST_F(SplitDetectorTest, PartsThatADetourConnectsCountSeparately) {
  add_children(18, 15);
  EXPECT_TRUE(is_minority_after_census({{{5}, 10, 10, {0}}, {{6}, 8, 8}}));
}

TEST_F(SplitDetectorTest, NodesThatHaveMovedOutSinceTheSplitAreNotMissing) {
  add_children(30, 70);
  EXPECT_FALSE(is_minority_after_census({{{5}, 60, 30, {0}}}));
  table.slots[0].counts = {25, 5};
  EXPECT_FALSE(is_minority_after_census({{{5}, 30, 25, {0}}}));
}

TEST_F(SplitDetectorTest, SuccessiveLossesAddUp) {
  add_children(60, 40);
  EXPECT_FALSE(is_minority_after_census({{{5}, 60, 60, {0}}}));
  table.slots[0].counts = {35, 25};
  EXPECT_TRUE(is_minority_after_census({{{5}, 35, 35, {0}}}));
}

TEST_F(SplitDetectorTest, NodesThatJoinedAfterTheFirstLossCountInTheSecond) {
  add_children(5, 3);
  EXPECT_FALSE(is_minority_after_census({{{5}, 5, 5, {0}}}));
  table.slots[0].counts = {2, 3};
  EXPECT_TRUE(is_minority_after_census({{{5}, 2, 2, {0}}, {{kUnknownEntryNode}, 3, 0}}));
}

TEST_F(SplitDetectorTest, NoNodeIsMissingWithoutALinkFailure) {
  add_children(21, 49);
  EXPECT_FALSE(is_minority_after_census({{{5}, 32, 32, {0}, {}, kAllSamples}}));
}

TEST_F(SplitDetectorTest, NoNodeIsMissingIfTheCensusReachesBothEndsOfEachFailedLink) {
  add_children(21, 49);
  EXPECT_FALSE(is_minority_after_census({{{5}, 32, 32, {0}, {}, 0, 2, 0}}));
}

TEST_F(SplitDetectorTest, NodesThatLeftWhileALinkWasDownAreMissing) {
  add_children(2, 5);
  EXPECT_TRUE(is_minority_after_census({{{5}, 2, 2, {0}, {2, 7}, 0, 2, 0}}));
}

TEST_F(SplitDetectorTest, TheGroupFailsIfItsLargestPartHasLeft) {
  add_children(4, 6);
  EXPECT_TRUE(is_minority_after_census({{{5}, 4, 4, {0}}, {{6}, 6, 0}}));
}

TEST_F(SplitDetectorTest, TheGroupFailsIfItsLargestPartLeavesAfterTheCensus) {
  add_children(9, 4);
  EXPECT_FALSE(is_minority_after_census({{{context.self}, 9, 9, {0}}}));
  table.slots.erase(table.slots.begin());
  EXPECT_TRUE(is_minority_after_census({{{context.self}, 9, 0}}));
}

TEST_F(SplitDetectorTest, ASuccessorComparesAMinorityWithTheCountBeforeTheSplit) {
  group.view = {.is_minority = true, .split_node_count = 17};
  add_children(2, 2);
  EXPECT_TRUE(is_minority_after_census({{{5}, 2, 2, {0}}}));
  EXPECT_EQ(detector.get_split_node_count(), 17U);
}

TEST_F(SplitDetectorTest, ANewParentHearsOnlyOfLaterLosses) {
  add_children(60, 40);
  EXPECT_FALSE(is_minority_after_census({{{5}, 60, 60, {0}}}));
  detector.hide_examined_loss();
  table.slots[0].counts = {55, 5};
  detector.poll();
  EXPECT_EQ(detector.get_reported_counts(), (NodeCounts{55, 5}));
}

TEST_F(SplitDetectorTest, TheCountsDecideIfNoCensusCompletes) {
  add_children(20, 21);
  EXPECT_FALSE(is_minority_after(kMinorityDelay));
  EXPECT_TRUE(is_minority_after(kCensusTimeout));
}

TEST_F(SplitDetectorTest, TheLossOfAChildCountsAfterItHasReleasedItsSlot) {
  add_children(20, 0);
  table.slots[0].counts.lost = 5;
  detector.poll();
  table.slots.clear();
  detector.poll();
  EXPECT_EQ(detector.get_counts().lost, 5);
}

TEST_F(SplitDetectorTest, ANodeThatWasCutOffRightAfterItsGrantCountsAsLost) {
  add_children(1, 1);
  allocator.handle_request({SlotRequest::Operation::kJoin, group.id, 3, 0, 3, context.now, kLease, {1}}, {3});
  EXPECT_TRUE(is_minority_after_census({{{5}, 1, 1, {0}}}));
}

}  // namespace
}  // namespace vento

#include "placement/split_detector.hpp"

#include <gtest/gtest.h>

#include "group/test_layers.hpp"

namespace vento {
namespace {

/// A coordinator that has a route only to holder 1.
class SplitDetectorTest : public testing::Test, public TestLayers {
 public:
  void add_parts(std::uint32_t reachable_count, std::uint32_t lost_count) {
    table.slots = {{0, 1, 1, 300, {reachable_count}}, {1, 2, 2, 300, {lost_count}}};
    const std::vector<Route> origins{{{DestinationKind::kChild, 0}, 0, 1},
                                     {{DestinationKind::kChild, 1}, kFailedGroupCost, 2}};
    group.routes.set_origins(DestinationKind::kChild, origins);
  }

  bool is_minority_after(Duration duration, std::uint64_t evicted_count = 0) {
    detector.poll(evicted_count);
    context.now += duration;
    detector.poll(evicted_count);
    return detector.is_minority();
  }

  Membership& group = *groups.found_group(7, 1);
  SlotTable table;
  SlotAllocator allocator{services, group, table};
  SplitDetector detector{context, group, table, allocator};
};

TEST_F(SplitDetectorTest, EvictedNodesStillCountForThisPart) {
  add_parts(20, 25);
  EXPECT_FALSE(is_minority_after(kIndirectMinorityDelay, 5));
  EXPECT_TRUE(is_minority_after(kIndirectMinorityDelay, 4));
}

TEST_F(SplitDetectorTest, ConnectedNodesOfAFailedChildCountForThisPart) {
  add_parts(20, 40);
  for (const std::uint32_t node_count : {10, 9}) {
    bool is_minority = false;
    for (Duration time{}; time < kIndirectMinorityDelay; time += kPresenceInterval) {
      detector.handle_report({group.id, 3, node_count, 2});
      is_minority = is_minority_after(kPresenceInterval);
    }
    EXPECT_EQ(is_minority, node_count < 10);
  }
}

TEST_F(SplitDetectorTest, NodesThatFoundedANetworkStillCountForThisPart) {
  add_parts(20, 40);
  detector.handle_report({group.id, 3, 10, 2, true});
  detector.poll(0);
  context.now += kIndirectMinorityDelay;
  group.routes.set_origin({{DestinationKind::kChild, 0}, 0, 1}, true);
  EXPECT_FALSE(is_minority_after(kIndirectMinorityDelay));
}

TEST_F(SplitDetectorTest, AReportDoesNotOffsetTheLossOfAnotherChild) {
  add_parts(20, 40);
  detector.handle_report({group.id, 3, 10, 1, true});
  EXPECT_TRUE(is_minority_after(kIndirectMinorityDelay));
}

TEST_F(SplitDetectorTest, ANodeThatWasCutOffRightAfterItsGrantCountsAsLost) {
  add_parts(1, 1);
  EXPECT_FALSE(is_minority_after(kIndirectMinorityDelay));
  allocator.handle_request({SlotRequest::Operation::kJoin, group.id, 3, 0, 3, context.now, kLease, {1}}, {3});
  EXPECT_TRUE(is_minority_after(kIndirectMinorityDelay));
}

}  // namespace
}  // namespace vento

#include "placement/division.hpp"

#include <gtest/gtest.h>

#include "group/test_layers.hpp"
#include "placement/sibling_founder.hpp"

namespace vento {
namespace {

using enum SiblingProgress;

constexpr GroupId kGroup = 7;
constexpr GroupId kSibling = 8;

/// The coordinator of kGroup, which is also the founder of its siblings. The test decides their placement.
class DivisionTest : public testing::Test, public TestLayers, public SiblingHost {
 public:
  GroupId found_sibling(int /*level*/) override { return kSibling + sibling_count++; }
  SiblingProgress place_sibling(GroupId /*sibling*/, GroupId /*group*/, GroupPurpose /*purpose*/) override {
    return placement;
  }
  SiblingProgress place_group(const MoveOrder& /*order*/) override { return SiblingProgress::kFailed; }
  SlotAllocator* find_allocator(GroupId /*group*/) override { return &sibling_allocator; }

  /// Exchanges one request and its reply, and returns the progress of `polled_division`.
  SiblingProgress run_exchange(Division& polled_division) {
    polled_division.poll();
    relay.poll();
    founder.poll();
    relay.poll();
    for (const SiblingReply& reply : std::exchange(replies, {})) polled_division.handle_reply(reply);
    return polled_division.poll();
  }

  void SetUp() override {
    collect_messages(replies);
    collect_messages(orders);
  }

  Membership& group = *groups.found_group(kGroup, 1);
  SlotTable table;
  SlotTable sibling_table;
  SlotAllocator allocator{services, group, table};
  SlotAllocator sibling_allocator{services, *groups.found_group(kSibling, 1), sibling_table};
  SiblingFounder founder{services, *this};
  Division division{services, group, {}, 1};
  SiblingProgress placement = kPending;
  std::size_t sibling_count = 0;
  std::vector<SiblingReply> replies;
  std::vector<MoveOrder> orders;
};

TEST_F(DivisionTest, RepeatedRequestFoundsOneSibling) {
  EXPECT_EQ(run_exchange(division), kPending);
  context.now += kRetryInterval;
  placement = kPlaced;
  EXPECT_EQ(run_exchange(division), kPlaced);
  EXPECT_EQ(sibling_count, 1U);
}

TEST_F(DivisionTest, OrdersEachMoverAndReservesItsSlotInTheSibling) {
  placement = kPlaced;
  ASSERT_EQ(run_exchange(division), kPlaced);
  division.order_moves({{11}, {12}}, allocator);
  relay.poll();
  ASSERT_EQ(orders.size(), 2U);
  EXPECT_EQ(sibling_allocator.count_reservations(), 2U);
  for (const MoveOrder& order : orders) {
    EXPECT_EQ(order.destination, kSibling);
    EXPECT_TRUE(allocator.is_reserved(order.holder));
    EXPECT_TRUE(sibling_allocator.is_reserved(order.holder));
  }
}

TEST_F(DivisionTest, FailsAfterTheScaledTimeoutIfTheFounderIsUnreachable) {
  Division unanswered_division(services, group, {42}, 2);
  context.now += kRequestTimeout;
  EXPECT_EQ(run_exchange(unanswered_division), kPending);
  context.now += kRequestTimeout;
  EXPECT_EQ(run_exchange(unanswered_division), kFailed);
}

TEST_F(DivisionTest, RepliesExtendTheTimeoutUpToALimit) {
  for (const Instant limit = context.now + kDivisionTimeout; context.now < limit; context.now += 1s)
    ASSERT_EQ(run_exchange(division), kPending);
  EXPECT_EQ(run_exchange(division), kFailed);
}

TEST_F(DivisionTest, TheFounderAbandonsASiblingThatIsNoLongerRequested) {
  run_exchange(division);
  context.now += kRequestTimeout * kMaxPlacementTimeoutFactor;
  founder.poll();
  Division later_division(services, group, {}, 1);
  run_exchange(later_division);
  EXPECT_EQ(sibling_count, 2U);
}

TEST_F(DivisionTest, FoundsNoFurtherSiblingWhileAPlacementIsSlow) {
  Division concurrent_division(services, group, {}, 1);
  run_exchange(division);
  run_exchange(concurrent_division);
  EXPECT_EQ(sibling_count, 2U);

  context.now += kRequestTimeout;
  Division later_division(services, group, {}, 1);
  EXPECT_EQ(run_exchange(later_division), kPending);
  EXPECT_EQ(sibling_count, 2U);

  placement = kPlaced;
  founder.poll();
  context.now += kRetryInterval;
  EXPECT_EQ(run_exchange(later_division), kPlaced);
}

}  // namespace
}  // namespace vento

#include "placement/planner.hpp"

#include <gtest/gtest.h>

#include "group/test_layers.hpp"

namespace vento {
namespace {

using enum ReservationReply::Result;

constexpr GroupId kGroup = 7;
constexpr GroupId kRoot = 8;
constexpr GroupId kAdjacentGroup = 9;

/// The planner of a full group below a root of the top level. All paths are empty, so the test receives every
/// message and answers for the other nodes.
class PlannerTest : public testing::Test, public TestLayers {
 public:
  PlannerTest() {
    const Instant deadline = context.now + kLease;
    group.view.holder.add_binding({.parent = kRoot, .grant = 1, .deadline = deadline});
    root.view.holder.add_binding({.network_id = 5, .grant = 2, .deadline = deadline});
    for (Position position = 0; position < 4; ++position)
      table.slots.push_back({position, position + 1U, position + 1U, 300});
    collect_messages(surveys);
    collect_messages(reservations);
    collect_messages(sibling_requests);
    collect_messages(orders);
    collect_messages(slot_replies);
  }

  /// The joiners have the IDs from 11.
  void add_joiners(HolderId count) {
    for (HolderId holder = 11; holder < 11 + count; ++holder)
      allocator.handle_request({SlotRequest::Operation::kJoin, kGroup, holder, kTopLevel - 2, holder}, {});
    run_pass();
  }

  void run_pass() {
    planner.poll();
    relay.poll();
  }

  void answer_reservations(ReservationReply::Result result) {
    for (const ReservationRequest& request : std::exchange(reservations, {}))
      planner.handle_reply({request.search, request.group, result, request.plan_index}, {});
    run_pass();
  }

  Membership& group = *groups.found_group(kGroup, kTopLevel - 1);
  Membership& root = *groups.found_group(kRoot, kTopLevel);
  SlotTable table;
  SlotAllocator allocator{services, group, table};
  Planner planner{services, group, table, allocator};
  std::vector<SurveyRequest> surveys;
  std::vector<ReservationRequest> reservations;
  std::vector<SiblingRequest> sibling_requests;
  std::vector<MoveOrder> orders;
  std::vector<SlotReply> slot_replies;
};

TEST_F(PlannerTest, FoundsAllSiblingsOfAJoinBurstAtOnce) {
  add_joiners(13);
  run_pass();
  ASSERT_EQ(sibling_requests.size(), 3U);
  planner.handle_reply(SiblingReply{sibling_requests[1].division, 20, SiblingProgress::kPlaced});
  run_pass();
  ASSERT_EQ(orders.size(), 4U);
  ASSERT_EQ(sibling_requests.size(), 4U);
  for (const MoveOrder& order : orders) {
    EXPECT_EQ(order.destination, 20U);
    EXPECT_TRUE(contains(sibling_requests.back().beneficiaries, order.holder));
  }
}

TEST_F(PlannerTest, OneSurveyServesAJoinBurst) {
  root.view.full_levels = to_level_mask(kTopLevel);
  add_joiners(3);
  ASSERT_EQ(surveys.size(), 1U);
  planner.handle_reply(SurveyReply{surveys[0].search, kGroup, {{kAdjacentGroup, 3}}});
  run_pass();
  EXPECT_EQ(reservations.size(), 3U);
  EXPECT_TRUE(orders.empty());
  answer_reservations(kReserved);
  EXPECT_EQ(orders.size(), 3U);
  EXPECT_EQ(surveys.size(), 1U);
  EXPECT_TRUE(sibling_requests.empty());
}

TEST_F(PlannerTest, TakesAnotherFreeSlotAfterAConflict) {
  root.view.full_levels = to_level_mask(kTopLevel);
  add_joiners(1);
  planner.handle_reply(
      SurveyReply{surveys.at(0).search, kGroup, {{kAdjacentGroup, 3}, {kAdjacentGroup + 1, 3}}});
  run_pass();
  const GroupId contended_group = reservations.at(0).group;
  answer_reservations(kFreeSlotTaken);
  EXPECT_TRUE(orders.empty());
  answer_reservations(kReserved);
  ASSERT_EQ(orders.size(), 1U);
  EXPECT_NE(orders[0].destination, contended_group);
}

TEST_F(PlannerTest, ASplitRepairGetsADivisionInsteadOfAShortPath) {
  Membership& leaf_group = add_working_group(30, 1, {.network_id = 6});
  for (const GroupId source : {GroupId{0}, kAdjacentGroup}) {
    SlotAllocator leaf_allocator(services, leaf_group, table);
    Planner leaf_planner(services, leaf_group, table, leaf_allocator);
    leaf_allocator.handle_request({.group = leaf_group.id, .holder = 11, .grant = 11, .source = source}, {});
    leaf_planner.poll();
    leaf_planner.poll();
    relay.poll();
    EXPECT_EQ(std::exchange(surveys, {}).empty(), source != 0);
    EXPECT_EQ(sibling_requests.empty(), source == 0);
  }
}

TEST_F(PlannerTest, OnlySeveralMergingGroupsGetAnOverflowGroup) {
  constexpr Position kCapacity = 16;
  Context large_context{context.now, {4, kCapacity, 4, 4, 4, 4}, kLease, {2}};
  const Services large_services{large_context, daemon, groups, services.waves, relay, held_locators};
  Membership& full_group = add_working_group(30, 2, {.network_id = 6});
  for (Position position = 4; position < kCapacity; ++position)
    table.slots.push_back({position, position + 1U, position + 1U, 300});
  for (const HolderId joiner_count : {1, 2}) {
    SlotAllocator full_allocator(large_services, full_group, table);
    Planner full_planner(large_services, full_group, table, full_allocator);
    for (HolderId holder = 101; holder <= 100 + joiner_count; ++holder) {
      full_allocator.handle_request(
          {.group = full_group.id, .holder = holder, .holder_level = 1, .grant = holder, .source = 40}, {});
    }
    full_planner.poll();
    full_planner.poll();
    relay.poll();
    ASSERT_FALSE(sibling_requests.empty());
    EXPECT_EQ(std::exchange(sibling_requests, {}).front().purpose,
              joiner_count == 1 ? GroupPurpose::kDivision : GroupPurpose::kRoutedJoiners);
  }
}

TEST_F(PlannerTest, RefusesWithoutASearchIfEveryLevelIsFull) {
  root.view.full_levels = to_level_mask(kTopLevel) | to_level_mask(kTopLevel - 1);
  add_joiners(1);
  ASSERT_EQ(slot_replies.size(), 1U);
  EXPECT_EQ(slot_replies[0].result, SlotReply::Result::kExhausted);
  EXPECT_TRUE(surveys.empty());
}

}  // namespace
}  // namespace vento

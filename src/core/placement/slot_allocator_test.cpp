#include "placement/slot_allocator.hpp"

#include <gtest/gtest.h>

#include "group/test_layers.hpp"

namespace vento {
namespace {

using enum SlotRequest::Operation;
using enum SlotReply::Result;
using ReservationResult = ReservationReply::Result;

/// The allocator of a level-1 group with four slots. Each holder uses its own ID as its grant.
class SlotAllocatorTest : public testing::Test, public TestLayers {
 public:
  SlotAllocatorTest() {
    group.addresses = {{.prefix = Prefix{9}.get_ancestor(1)}};
    replace_coordinator();
    relay.set_handler<SlotReply>([this](const SlotReply& reply, const Path&) { immediate_reply = reply; });
  }

  void replace_coordinator() { allocator.emplace(services, group, table).poll(); }

  SlotRequest make_request(SlotRequest::Operation operation, HolderId holder) {
    return {operation, group.id, holder, 0, holder, context.now, kLease};
  }

  /// Returns the reply, and checks that it waits for a quorum round exactly if it depends on the table.
  SlotReply send_request(const SlotRequest& request) {
    immediate_reply.reset();
    allocator->handle_request(request, {});
    relay.poll();
    const auto deferred = allocator->take_deferred_replies();
    SlotReply reply =
        deferred.empty() ? immediate_reply.value_or(SlotReply{kWaiting}) : deferred.back().reply;
    EXPECT_EQ(!deferred.empty(), contains(std::array{kGranted, kRenewed, kNotHeld}, reply.result));
    return reply;
  }

  SlotReply send_request(SlotRequest::Operation operation, HolderId holder) {
    return send_request(make_request(operation, holder));
  }

  void fill_group() {
    for (HolderId holder = 1; holder <= 4; ++holder) ASSERT_EQ(send_request(kJoin, holder).result, kGranted);
  }

  void advance_time(Duration duration) {
    context.now += duration;
    allocator->poll();
    allocator->take_deferred_replies();
  }

  /// Each beneficiary has a path of its own.
  ReservationResult reserve_slot(HolderId beneficiary, HolderId outgoing) {
    return allocator->handle_reservation({{8, beneficiary}, group.id, beneficiary, outgoing, 0, 1s});
  }

  bool has_slot(HolderId holder) { return table.find_slot(&Slot::holder, holder) != nullptr; }

  Membership& group = *groups.found_group(7, 1);
  SlotTable table;
  std::optional<SlotAllocator> allocator;
  std::optional<SlotReply> immediate_reply;
};

TEST_F(SlotAllocatorTest, APositionIsUnroutedOnlyLongAfterItsRelease) {
  fill_group();
  EXPECT_TRUE(send_request(kJoin, 1).is_position_unrouted);
  send_request(kRelease, 1);
  send_request(kRelease, 2);
  EXPECT_FALSE(send_request(kJoin, 5).is_position_unrouted);
  advance_time(kMoveTimeout + 1s);
  EXPECT_TRUE(send_request(kJoin, 6).is_position_unrouted);
  replace_coordinator();
  EXPECT_FALSE(send_request(kJoin, 6).is_position_unrouted) << "the predecessor may have freed it just now";
}

TEST_F(SlotAllocatorTest, AStoredLocatorAloneDoesNotShowThatTheHolderHasRejoined) {
  const Position position = send_request(kJoin, 1).position;
  SlotRequest request = make_request(kJoin, 2);
  request.previous_locator = group.addresses.front().prefix.get_child(position).to_ipv6().address;
  ASSERT_EQ(send_request(request).result, kGranted);
  EXPECT_FALSE(allocator->has_rejoined(position));
  request.holder = request.grant = 3;
  request.previous_holder = 1;
  ASSERT_EQ(send_request(request).result, kGranted);
  EXPECT_TRUE(allocator->has_rejoined(position));
}

TEST_F(SlotAllocatorTest, RemoteJoinsLimitTheRankOfARootForALimitedTime) {
  table.holder.add_binding({.network_id = 9});
  advertise_network(8, kFailedGroupCost);
  for (HolderId holder = 1; holder <= 4; ++holder) {
    SlotRequest request = make_request(kJoin, holder);
    request.is_remote = holder > 2;
    ASSERT_EQ(send_request(request).result, kGranted);
  }
  advance_time({});
  advance_time(kMaxRepairTime - 1ms);
  EXPECT_EQ(table.rank_limit, 2);
  advance_time(1ms);
  EXPECT_EQ(table.rank_limit, 0);
}

TEST_F(SlotAllocatorTest, TheRankLimitEndsWithoutARouteToAnotherNetwork) {
  table.rank_limit = 1;
  advance_time({});
  EXPECT_EQ(table.rank_limit, 0);
}

TEST_F(SlotAllocatorTest, RenewalRaisesTheLease) {
  send_request(kJoin, 1);
  SlotRequest request = make_request(kRenewNow, 1);
  request.lease_duration = 3 * kLease;
  EXPECT_EQ(send_request(request).lease_duration, 3 * kLease);
  replace_coordinator();
  advance_time(get_reuse_delay(3 * kLease) - 1s);
  EXPECT_TRUE(has_slot(1));
}

TEST_F(SlotAllocatorTest, SlotOutlastsTheLongerLeaseAfterItIsLowered) {
  constexpr Duration kShortLease = 10s;
  for (const int renewal_count : {1, 15, 28, 29, 30, 40}) {
    const Instant long_reuse_time = context.now + get_reuse_delay(kLease);
    send_request(kJoin, 1);
    for (int index = 0; index < renewal_count; ++index) {
      advance_time(kShortLease);
      SlotRequest request = make_request(kRenewNow, 1);
      request.lease_duration = kShortLease;
      ASSERT_EQ(send_request(request).lease_duration, kShortLease);
    }
    replace_coordinator();
    advance_time(std::max<Duration>(long_reuse_time - context.now, get_reuse_delay(kShortLease)) - 1ms);
    EXPECT_TRUE(has_slot(1)) << renewal_count;
    advance_time(1ms);
    EXPECT_EQ(has_slot(1), renewal_count < 30) << renewal_count;
    send_request(kRelease, 1);
  }
}

TEST_F(SlotAllocatorTest, ADismissedJoinerIsToldToAskAgain) {
  fill_group();
  ASSERT_EQ(send_request(kJoin, 5).result, kWaiting);
  allocator->dismiss_joiners();
  relay.poll();
  EXPECT_EQ(immediate_reply.value().result, kUnavailable);
}

TEST_F(SlotAllocatorTest, AwaitsItsFirstHolderUntilTheTimeoutOrAGrant) {
  allocator->await_first_holder(12s);
  advance_time(11s);
  EXPECT_FALSE(allocator->is_idle());
  EXPECT_EQ(allocator->count_free_slots(), 4U);
  advance_time(1s);
  EXPECT_TRUE(allocator->is_idle());
  allocator->await_first_holder(12s);
  send_request(kJoin, 1);
  EXPECT_TRUE(allocator->is_idle());
}

TEST_F(SlotAllocatorTest, HolderIsArrivingWhileItRepeatsItsRequest) {
  for (int attempt = 0; attempt < 2; ++attempt) {
    allocator->handle_request(make_request(kJoin, 1), {41});
    advance_time(9s);
    EXPECT_TRUE(allocator->has_arriving_holder(10s));
  }
  advance_time(1s);
  EXPECT_FALSE(allocator->has_arriving_holder(10s));
}

TEST_F(SlotAllocatorTest, RepeatsAGrantAndReusesAFreedPositionLast) {
  EXPECT_EQ(send_request(kJoin, 1).position, 0);
  EXPECT_EQ(send_request(kJoin, 1).position, 0);
  send_request(kRelease, 1);
  EXPECT_EQ(send_request(kRenewNow, 1).result, kNotHeld);
  for (HolderId holder = 2; holder <= 5; ++holder) {
    EXPECT_EQ(send_request(kJoin, holder).position, (holder - 1) % 4);
  }
}

TEST_F(SlotAllocatorTest, DelayedReleaseOfAnEarlierGrantFreesNothing) {
  SlotRequest request = make_request(kJoin, 1);
  request.grant = 2;
  send_request(request);
  send_request(kRelease, 1);
  EXPECT_TRUE(has_slot(1));
}

TEST_F(SlotAllocatorTest, KeepsTheSlotOfALeavingHolderUntilTheMarginEnds) {
  send_request(kJoin, 1);
  advance_time(60s);
  EXPECT_EQ(send_request(kRenew, 1).result, kRenewed);
  send_request(kLeave, 1);
  advance_time(333s - 1us);
  EXPECT_TRUE(has_slot(1));
  advance_time(1us);
  EXPECT_FALSE(has_slot(1));
}

TEST_F(SlotAllocatorTest, NewCoordinatorRestartsTheLease) {
  send_request(kJoin, 1);
  advance_time(kLease);
  replace_coordinator();
  advance_time(get_reuse_delay(kLease) - 1us);
  EXPECT_TRUE(has_slot(1));
  advance_time(1us);
  EXPECT_FALSE(has_slot(1));
}

TEST_F(SlotAllocatorTest, ReclaimNamesTheCurrentGrantAndAHintReplacesNone) {
  send_request(kJoin, 1);
  SlotRequest reclaim = make_request(kReclaim, 2);
  SlotRequest clone = make_request(kJoin, 3);
  reclaim.previous_locator = clone.previous_locator =
      group.addresses[0].prefix.get_child(0).to_ipv6().address;
  EXPECT_EQ(send_request(clone).position, 1);

  const SlotReply reply = send_request(reclaim);
  ASSERT_EQ(reply.result, kOccupied);
  EXPECT_TRUE(has_slot(1));
  reclaim.replaced_grant = reply.current_grant;
  EXPECT_EQ(send_request(reclaim).result, kGranted);
  EXPECT_EQ(table.find_slot(&Slot::position, Position{0})->holder, 2U);
}

TEST_F(SlotAllocatorTest, FreedSlotGoesToItsBeneficiaryAndThenToTheOldestJoiner) {
  fill_group();
  EXPECT_EQ(send_request(kJoinIfFree, 5).result, kUnavailable);
  for (const HolderId holder : {5, 6, 7}) EXPECT_EQ(send_request(kJoin, holder).result, kWaiting);
  allocator->add_reservation({.beneficiary = 7, .outgoing = 1, .expiry = context.now + 1s});
  send_request(kRelease, 1);
  advance_time(1ms);
  EXPECT_TRUE(has_slot(7));
  send_request(kRelease, 2);
  advance_time(1ms);
  EXPECT_TRUE(has_slot(5));
  EXPECT_FALSE(has_slot(6));
}

TEST_F(SlotAllocatorTest, ReservationExcludesOtherSearchesUntilItExpires) {
  fill_group();
  EXPECT_EQ(reserve_slot(11, 1), ReservationResult::kReserved);
  EXPECT_EQ(reserve_slot(12, 1), ReservationResult::kChildReserved);
  EXPECT_EQ(reserve_slot(12, 9), ReservationResult::kOutdated);
  EXPECT_EQ(reserve_slot(12, 0), ReservationResult::kOutdated);
  advance_time(1s);
  EXPECT_EQ(reserve_slot(12, 1), ReservationResult::kReserved);
}

TEST_F(SlotAllocatorTest, TimeoutsGrowWhileReservationsExpire) {
  for (const int expected_factor : {1, 2, 4, 4}) {
    EXPECT_EQ(allocator->get_timeout_factor(), expected_factor);
    reserve_slot(11, 0);
    reserve_slot(12, 0);
    advance_time(kRequestTimeout);
  }
  advance_time(kLease);
  EXPECT_EQ(allocator->get_timeout_factor(), 1);
}

TEST_F(SlotAllocatorTest, WithdrawalEndsAReservation) {
  reserve_slot(11, 0);
  EXPECT_EQ(allocator->count_free_slots(), 3U);
  allocator->handle_request({kRelease, group.id, 11, 0, 11}, {});
  EXPECT_EQ(allocator->count_free_slots(), 4U);
}

TEST_F(SlotAllocatorTest, GrantTellsWhetherTheGroupIsMoving) {
  EXPECT_FALSE(send_request(kJoin, 1).is_group_moving);
  group.addresses.push_back({.prefix = Prefix{10}.get_ancestor(1)});
  EXPECT_TRUE(send_request(kJoin, 2).is_group_moving);
}

TEST_F(SlotAllocatorTest, HolderIsArrivingUntilItIsReachableOrOverdue) {
  allocator->handle_request(make_request(kJoin, 1), {5, 1});
  Slot& slot = table.slots.at(0);
  advance_time(1s);
  EXPECT_TRUE(allocator->is_arriving(slot, 2s));
  EXPECT_FALSE(allocator->is_arriving(slot, 1s));
  slot.counts = {1};
  EXPECT_FALSE(allocator->is_arriving(slot, 2s));
}

TEST_F(SlotAllocatorTest, DoesNotReserveAnUnreachableChild) {
  fill_group();
  EXPECT_EQ(allocator->answer_reservation({{8, 1}, group.id, 11, 1, 0, 1s}).result,
            ReservationResult::kOutdated);
  EXPECT_EQ(allocator->count_reservations(), 0U);
}

TEST_F(SlotAllocatorTest, RepeatsAnOrderUntilTheChildHasLeft) {
  int order_count = 0;
  relay.set_handler<MoveOrder>([&](const MoveOrder&, const Path&) { ++order_count; });
  send_request(kJoin, 1);
  group.routes.set_origin({{DestinationKind::kChild, 0}, 0, 1}, true);
  allocator->add_reservation(
      {.outgoing = 1, .expiry = kNever, .order = MoveOrder{}, .repeat_time = context.now});
  advance_time(1ms);
  send_request(kRelease, 1);
  advance_time(kMaxRetryInterval);
  relay.poll();
  EXPECT_EQ(order_count, 1);
}

TEST_F(SlotAllocatorTest, JoinerWaitsOnlyBrieflyForAChildThatDoesNotLeave) {
  fill_group();
  allocator->add_reservation({.outgoing = 1, .expiry = kNever});
  advance_time(kReservationTime - 1s);
  send_request(kJoin, 5);
  EXPECT_TRUE(allocator->list_unserved_joiners().empty());
  advance_time(1s);
  EXPECT_EQ(allocator->list_unserved_joiners().size(), 1U);
}

TEST_F(SlotAllocatorTest, LastFreeSlotGoesToOnePath) {
  fill_group();
  send_request(kRelease, 4);
  EXPECT_EQ(reserve_slot(11, 0), ReservationResult::kReserved);
  EXPECT_EQ(reserve_slot(12, 0), ReservationResult::kFreeSlotTaken);
  EXPECT_EQ(send_request(kJoinIfFree, 12).result, kUnavailable);
  EXPECT_EQ(send_request(kJoinIfFree, 11).result, kGranted);
  EXPECT_EQ(reserve_slot(12, 0), ReservationResult::kFreeSlotTaken);
}

TEST_F(SlotAllocatorTest, HolderReturnsWhileItsOldSlotStillDrains) {
  fill_group();
  reserve_slot(11, 1);
  reserve_slot(1, 2);
  SlotRequest request = make_request(kJoinIfFree, 1);
  request.grant = 99;
  EXPECT_EQ(send_request(request).result, kWaiting);
  send_request(kRelease, 1);
  send_request(kRelease, 2);
  advance_time(1ms);
  EXPECT_TRUE(has_slot(1));
  EXPECT_EQ(send_request(kJoinIfFree, 11).result, kGranted);
}

TEST_F(SlotAllocatorTest, LevelIsFullOnlyIfEveryChildReportsIt) {
  group.level = 2;
  EXPECT_EQ(allocator->get_full_levels(), 0);
  fill_group();
  for (Slot& slot : table.slots) {
    EXPECT_EQ(allocator->get_full_levels(), to_level_mask(2));
    slot.counts = {4, 0, to_level_mask(1)};
  }
  EXPECT_EQ(allocator->get_full_levels(), to_level_mask(1) | to_level_mask(2));
  send_request(kRelease, 1);
  EXPECT_EQ(allocator->get_full_levels(), to_level_mask(1));
}

TEST_F(SlotAllocatorTest, RevocationNeedsAConfirmationFromEveryHolder) {
  constexpr GrantId kRevoked = 99;
  fill_group();
  for (HolderId holder = 1; holder <= 4; ++holder) {
    EXPECT_FALSE(allocator->is_confirmed(table, kRevoked));
    SlotRequest request = make_request(kRenewNow, holder);
    request.confirmed_revocations = {kRevoked};
    send_request(request);
  }
  EXPECT_TRUE(allocator->is_confirmed(table, kRevoked));
  EXPECT_FALSE(allocator->is_confirmed(table, kRevoked + 1));
  replace_coordinator();
  EXPECT_FALSE(allocator->is_confirmed(table, kRevoked));
}

TEST_F(SlotAllocatorTest, NeverLeasesOnePositionToTwoHolders) {
  Random random(1);
  std::map<Position, std::pair<HolderId, Instant>> leases;
  int expiry_count = 0;
  for (int step = 0; step < 20000; ++step) {
    advance_time(std::chrono::seconds(random.draw_below(10)));
    if (random.draw_below(50) == 0) replace_coordinator();
    const auto operation = std::array{kJoin, kJoinIfFree, kRenew, kLeave, kRelease}[random.draw_below(5)];
    SlotRequest request = make_request(operation, 1 + random.draw_below(8));
    request.lease_duration = std::chrono::seconds(10 + random.draw_below(60));
    if (operation == kRelease) {
      std::erase_if(leases, [&](const auto& lease) { return lease.second.first == request.holder; });
    }
    const SlotReply reply = send_request(request);
    if (reply.result != kGranted && reply.result != kRenewed) continue;

    ASSERT_LT(reply.position, 4);
    auto& [holder, deadline] = leases[reply.position];
    if (holder != 0 && holder != reply.holder) {
      ASSERT_GE(context.now, deadline + kReuseMargin) << "step " << step;
      ++expiry_count;
    }
    holder = reply.holder;
    deadline = reply.send_time + reply.lease_duration;
  }
  EXPECT_GT(expiry_count, 100);
}

}  // namespace
}  // namespace vento

#include "migration/lease_keeper.hpp"

#include <gtest/gtest.h>

#include "group/export_rule.hpp"
#include "group/test_layers.hpp"

namespace vento {
namespace {

using enum SlotRequest::Operation;
using enum SlotReply::Result;

/// A level-1 group at position 2 of a parent that the same node coordinates.
class LeaseKeeperTest : public testing::Test, public TestLayers {
 public:
  static constexpr GrantId kGrant = 5;

  LeaseKeeperTest() {
    Membership& parent = *groups.found_group(8, 2);
    parent.routes.set_origin({{DestinationKind::kVoter, context.self}, 0, VoterState{1}.to_value()}, true);
    state.add_binding(
        {.parent = parent.id, .position = 2, .grant = kGrant, .deadline = context.now + kLease});
    relay.set_handler<SlotRequest>([this](const SlotRequest& sent, const Path&) { request = sent; });
    advance_time(kLease / kRenewalsPerLease);
  }

  void advance_time(Duration duration) {
    context.now += duration;
    keeper.poll(counts, reaches_all_nodes);
    relay.poll();
  }

  NodeCounts counts;
  HolderState state;
  bool is_confirmed = false;
  bool reaches_all_nodes = false;
  LeaseKeeper keeper{services, {7, 1, state}, [this](GrantId) { return is_confirmed; }};
  SlotRequest request;
};

TEST_F(LeaseKeeperTest, LeaseCountsFromTheRequestAndThenExpires) {
  ASSERT_EQ(request.operation, kRenew);
  const Instant deadline = context.now + kLease;
  context.now += 100s;
  keeper.handle_reply({kRenewed, request.holder, kGrant, request.send_time, kLease, 2});
  EXPECT_EQ(state.bindings.at(0).deadline, deadline);
  advance_time(deadline + kExpiredRouteLifetime - context.now);
  EXPECT_TRUE(state.bindings.empty());
}

TEST_F(LeaseKeeperTest, RepeatsNewCountsOnceAndToANewCoordinator) {
  const auto is_reported_after = [&](Duration duration) {
    advance_time(duration);
    keeper.handle_reply({kRenewed, request.holder, kGrant, request.send_time, kLease, 2});
    return request.send_time == context.now && request.counts == counts;
  };
  counts = {4};
  EXPECT_TRUE(is_reported_after(1s));
  EXPECT_TRUE(is_reported_after(kMaxRetryInterval));
  EXPECT_FALSE(is_reported_after(kMaxRetryInterval));
  groups.find_group(8)->routes.set_origin(
      {{DestinationKind::kVoter, context.self}, 0, VoterState{2}.to_value()}, true);
  EXPECT_TRUE(is_reported_after(1s));
}

TEST_F(LeaseKeeperTest, RenewalOfAnotherPositionEndsTheBinding) {
  keeper.handle_reply({kRenewed, request.holder, kGrant, request.send_time, kLease, 3});
  EXPECT_TRUE(state.bindings.empty());
}

TEST_F(LeaseKeeperTest, ReleasesOnlyAfterEveryMemberConfirmed) {
  state.record_revocation(kGrant);
  state.change_state(BindingState::kActive, BindingState::kDropped);
  advance_time(1ms);
  EXPECT_EQ(request.operation, kLeave);
  is_confirmed = true;
  advance_time(1ms);
  EXPECT_EQ(request.operation, kRelease);
}

TEST_F(LeaseKeeperTest, DoesNotReleaseAGrantWhoseRevocationIsNotRecorded) {
  state.change_state(BindingState::kActive, BindingState::kDropped);
  is_confirmed = true;
  advance_time(1ms);
  EXPECT_EQ(request.operation, kLeave);
}

TEST_F(LeaseKeeperTest, LetsTheSlotExpireIfAMemberIsAbsent) {
  state.change_state(BindingState::kActive, BindingState::kDropped);
  advance_time(1ms);
  advance_time(kReleaseTimeout);
  EXPECT_EQ(request.operation, kLeave);
  EXPECT_TRUE(state.bindings.empty());
}

TEST_F(LeaseKeeperTest, ReleasesTheSlotAfterALateConfirmationOfAReachableMember) {
  reaches_all_nodes = true;
  state.record_revocation(kGrant);
  state.change_state(BindingState::kActive, BindingState::kDropped);
  for (int count = 0; count < 40; ++count) advance_time(1s);
  EXPECT_EQ(request.operation, kLeave);
  is_confirmed = true;
  advance_time(1ms);
  EXPECT_EQ(request.operation, kRelease);
}

TEST_F(LeaseKeeperTest, WaitsForAReachableMemberOnlyUntilTheLeaseEnds) {
  reaches_all_nodes = true;
  state.change_state(BindingState::kActive, BindingState::kDropped);
  advance_time(1ms);
  advance_time(kLease);
  EXPECT_TRUE(state.bindings.empty());
}

TEST_F(LeaseKeeperTest, AGroupThatHasSwitchedCountsOnlyInItsNewParent) {
  counts = {26, 3};
  state.change_state(BindingState::kActive, BindingState::kDraining);
  advance_time(kLazyPublishDelay);
  EXPECT_EQ(request.counts, (NodeCounts{1, 3}));
}

/// A node that has removed an exported locator, and whose neighbor has not acknowledged the withdrawal.
}  // namespace
}  // namespace vento

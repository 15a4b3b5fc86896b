// Drives the holder's state machines through each event order that frees a slot.
#include "migration/slot_request_sender.hpp"

#include <gtest/gtest.h>

#include <numeric>

#include "group/test_layers.hpp"
#include "migration/lease_keeper.hpp"

namespace vento {
namespace {

/// A node that coordinates its level-1 group and the root, and so receives its own requests.
class SlotReleaseTest : public testing::Test, public TestLayers {
 public:
  using Operation = SlotRequest::Operation;
  static constexpr GroupId kGroup = 7;
  static constexpr GroupId kParent = 9;
  static constexpr GrantId kOwnGrant = 4;
  static constexpr GrantId kRevokedGrant = 6;

  SlotReleaseTest() {
    add_working_group(kParent, 2, {.network_id = 5, .grant = 1});
    add_working_group(kGroup, 1, {.parent = kParent, .grant = 2});
    collect_messages(requests);
  }

  static Locator make_locator(Position group_position, Position node_position, GroupIds group_ids = {}) {
    return {Prefix{5}.get_ancestor(2).get_child(group_position).get_child(node_position).to_ipv6().address,
            group_ids};
  }

  static std::vector<GrantId> make_grants(std::size_t count) {
    std::vector<GrantId> grants(count);
    std::iota(grants.begin(), grants.end(), 100);
    return grants;
  }

  void advance_time(Duration duration) {
    requests.clear();
    context.now += duration;
    held_locators.complete_removals();
    for (int pass_count = 0; context.begin_pass(); ++pass_count) {
      ASSERT_LT(pass_count, 100);
      groups.poll();
      mover.poll({1});
      keeper.poll({1});
      relay.poll();
    }
  }

  void add_own_binding(BindingState state) {
    holder.state.add_binding({.parent = kGroup,
                              .position = 3,
                              .grant = kOwnGrant,
                              .state = state,
                              .deadline = context.now + kLease});
  }

  /// Publishes that the group has left position 1 of its parent.
  void revoke_group_grant() {
    GroupView view = groups.find_group(kGroup)->view;
    ++view.version.second;
    view.holder.add_binding(
        {.parent = kParent, .position = 1, .grant = kRevokedGrant, .state = BindingState::kDropped});
    groups.accept_view(view, 0);
  }

  [[nodiscard]] bool was_sent(Operation operation) const {
    return std::ranges::find(requests, operation, &SlotRequest::operation) != requests.end();
  }

  [[nodiscard]] bool was_revocation_confirmed() const {
    return std::ranges::any_of(requests, [](const SlotRequest& request) {
      return contains(request.confirmed_revocations, kRevokedGrant);
    });
  }

  Holder holder{context.self, 0, groups.get_own_state()};
  Mover mover{services, holder};
  LeaseKeeper keeper{services, holder};
  std::vector<SlotRequest> requests;
};

TEST_F(SlotReleaseTest, AbandonedSlotOfAnInheritedLocatorIsReleasedOnlyAfterItsRemoval) {
  held_locators.set_installed({make_locator(0, 3)});
  add_own_binding(BindingState::kDropped);
  advance_time({});
  EXPECT_TRUE(was_sent(Operation::kLeave));
  EXPECT_FALSE(was_sent(Operation::kRelease));
  held_locators.set_installed({});
  EXPECT_TRUE(held_locators.is_grant_in_use(kOwnGrant));
  advance_time({});
  EXPECT_TRUE(was_sent(Operation::kRelease));
}

TEST_F(SlotReleaseTest, FailedRemovalDelaysTheRelease) {
  const Locator locator = make_locator(0, 3, {kGroup, kParent});
  held_locators.set_installed({locator});
  add_own_binding(BindingState::kDropped);
  held_locators.set_installed({});
  held_locators.set_pending_removals({locator.address});
  advance_time({});
  EXPECT_FALSE(was_sent(Operation::kRelease));
  held_locators.set_pending_removals({});
  advance_time({});
  EXPECT_TRUE(was_sent(Operation::kRelease));
}

TEST_F(SlotReleaseTest, LocatorsUnderOtherSlotsDoNotDelayTheRelease) {
  held_locators.set_installed({make_locator(2, 3, {kGroup + 1, kParent}), make_locator(0, 2)});
  add_own_binding(BindingState::kDropped);
  advance_time({});
  EXPECT_TRUE(was_sent(Operation::kRelease));
}

TEST_F(SlotReleaseTest, RevocationAboveAnInheritedLocatorIsConfirmedOnlyAfterItsRemoval) {
  held_locators.set_installed({make_locator(1, 3)});
  add_own_binding(BindingState::kActive);
  revoke_group_grant();
  advance_time({});
  EXPECT_FALSE(was_revocation_confirmed());
  held_locators.set_installed({make_locator(0, 3, {kGroup, kParent})});
  advance_time({});
  EXPECT_TRUE(was_revocation_confirmed());
}

TEST_F(SlotReleaseTest, RevocationWaitsForALocatorThatOnlyTheHostKnows) {
  held_locators.set_pending_removals({make_locator(1, 0).address});
  add_own_binding(BindingState::kActive);
  revoke_group_grant();
  advance_time({});
  EXPECT_FALSE(was_revocation_confirmed());
}

TEST_F(SlotReleaseTest, ReclaimIsWithdrawnOnlyAfterTheRemovalOfItsLocator) {
  const Locator locator = make_locator(0, 3);
  held_locators.set_installed({locator});
  mover.set_previous_locator({locator.address, context.now + kLease});
  mover.handle_order({MoveReason::kJoin, context.self, 0, kGroup}, {});
  advance_time({});
  ASSERT_TRUE(was_sent(Operation::kReclaim));
  const SlotReply late_grant{SlotReply::Result::kGranted, context.self, requests.at(0).grant};
  mover.cancel_request();
  mover.handle_reply(late_grant, {});
  advance_time({});
  EXPECT_FALSE(was_sent(Operation::kRelease));
  held_locators.set_installed({});
  advance_time({});
  mover.handle_reply(late_grant, {});
  advance_time({});
  EXPECT_TRUE(was_sent(Operation::kRelease));
}

TEST_F(SlotReleaseTest, RefusedReclaimIsRepeatedUnderItsGrantUntilItsTimeout) {
  const Locator locator = make_locator(0, 3);
  held_locators.set_installed({locator});
  mover.set_previous_locator({locator.address, context.now + kLease});
  mover.handle_order({MoveReason::kJoin, context.self, 0, kGroup}, {});
  advance_time({});
  const SlotReply refusal{SlotReply::Result::kUnavailable, context.self, requests.at(0).grant};
  mover.handle_reply(refusal, {});
  advance_time(kRetryInterval);
  ASSERT_TRUE(was_sent(Operation::kReclaim));
  EXPECT_EQ(requests.at(0).grant, refusal.grant);
  mover.handle_reply(refusal, {});
  advance_time(kReclaimTimeout);
  EXPECT_TRUE(mover.is_idle());
  EXPECT_FALSE(was_sent(Operation::kRelease));
}

TEST_F(SlotReleaseTest, ReclaimThatNamedAGrantToReplaceDeclinesAnotherPosition) {
  const Locator locator = make_locator(0, 3);
  held_locators.set_installed({locator});
  mover.set_previous_locator({locator.address, context.now + kLease});
  mover.handle_order({MoveReason::kJoin, context.self, 0, kGroup}, {});
  advance_time({});
  const GrantId grant = requests.at(0).grant;
  mover.handle_reply({.result = SlotReply::Result::kOccupied, .grant = grant, .current_grant = kOwnGrant},
                     {});
  mover.handle_reply({SlotReply::Result::kGranted, context.self, grant, context.now, kLease, 2}, {});
  advance_time({});
  EXPECT_TRUE(holder.state.bindings.empty());
  EXPECT_FALSE(was_sent(Operation::kRelease));
}

// A joiner gets the revoked grants with its slot, before any view tells it the longest lease.
TEST_F(SlotReleaseTest, RevocationOutlastsALongerLeaseThatIsLearnedLater) {
  holder.state.revoked_grants = {kRevokedGrant};
  advance_time({});
  GroupView view = groups.find_group(kGroup)->view;
  ++view.version.second;
  view.lease_duration = 10 * kLease;
  groups.accept_view(view, 0);
  advance_time(2 * kLease);
  EXPECT_TRUE(contains(holder.state.revoked_grants, kRevokedGrant));
  advance_time(9 * kLease);
  EXPECT_FALSE(contains(holder.state.revoked_grants, kRevokedGrant));
}

TEST_F(SlotReleaseTest, RevocationThatExceedsTheLimitIsNeitherRecordedNorConfirmed) {
  holder.state.revoked_grants = make_grants(kMaxRecordedRevocations);
  add_own_binding(BindingState::kActive);
  revoke_group_grant();
  advance_time({});
  EXPECT_EQ(holder.state.revoked_grants.size(), kMaxRecordedRevocations);
  EXPECT_FALSE(was_revocation_confirmed());
  holder.state.revoked_grants.pop_back();
  context.request_pass();
  advance_time({});
  EXPECT_TRUE(was_revocation_confirmed());
}

TEST_F(SlotReleaseTest, SlotWhoseRevokedGrantsExceedTheLimitIsDeclined) {
  holder.state.revoked_grants = {kRevokedGrant};
  mover.handle_order({MoveReason::kJoin, context.self, 0, kGroup}, {});
  advance_time({});
  SlotReply reply{SlotReply::Result::kGranted, context.self, requests.at(0).grant, context.now, kLease};
  reply.revoked_grants = make_grants(kMaxRevokedGrants);
  mover.handle_reply(reply, {});
  advance_time({});
  EXPECT_TRUE(holder.state.bindings.empty());
  EXPECT_EQ(holder.state.revoked_grants.size(), 1U);
  EXPECT_TRUE(was_sent(Operation::kRelease));
}

TEST_F(SlotReleaseTest, SenderFreesNoSlotInUseWhateverItsCallerAsks) {
  held_locators.set_installed({make_locator(1, 3)});
  add_own_binding(BindingState::kActive);
  revoke_group_grant();
  SlotRequestSender(services).send_request({}, {.operation = Operation::kRelease,
                                                .group = kGroup,
                                                .holder = context.self,
                                                .grant = kOwnGrant,
                                                .send_time = context.now,
                                                .confirmed_revocations = {kRevokedGrant}});
  advance_time({});
  EXPECT_TRUE(was_sent(Operation::kLeave));
  EXPECT_FALSE(was_sent(Operation::kRelease));
  EXPECT_FALSE(was_revocation_confirmed());
}

}  // namespace
}  // namespace vento

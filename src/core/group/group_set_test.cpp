#include "group/group_set.hpp"

#include <gtest/gtest.h>

#include "group/test_layers.hpp"

namespace vento {
namespace {

constexpr NetworkId kNetwork = 9;
constexpr GroupId kGroup = 7;

/// A node at position 3 of kGroup, which is the root of kNetwork for 100 s.
class GroupSetTest : public testing::Test, public TestLayers {
 public:
  GroupSetTest() {
    groups.found_group(kGroup, 1);
    groups.accept_view(
        {kGroup, {1, 1}, {{{.network_id = kNetwork, .grant = 1, .deadline = context.now + 100s}}}}, 0);
    groups.get_own_state().add_binding(
        {.parent = kGroup, .position = 3, .grant = 2, .deadline = context.now + kLease});
  }

  const std::vector<GroupAddress>& poll_addresses() {
    groups.poll();
    return groups.get_own_addresses();
  }

  Ipv6Address poll_preferred_locator() { return poll_addresses().at(0).prefix.to_ipv6().address; }

  /// Makes kGroup the root of another network, and changes its binding in kNetwork to `old_state`.
  void move_group(BindingState old_state) {
    GroupView view = groups.find_group(kGroup)->view;
    view.version = {1, 2};
    view.holder.change_state(BindingState::kActive, old_state);
    view.holder.add_binding({.network_id = kNetwork + 1, .grant = 5, .deadline = context.now + kLease});
    groups.accept_view(view, 0);
  }
};

TEST_F(GroupSetTest, AMemberThatMissedTheRemovalOfANetworkRoutesItBrieflyWithoutALocator) {
  move_group(BindingState::kDraining);
  ASSERT_EQ(poll_addresses().size(), 2U);
  const Membership& group = *groups.find_group(kGroup);
  GroupView view = group.view;
  view.version = {1, 4};
  view.holder.bindings.pop_back();
  groups.accept_view(view, 0);
  EXPECT_EQ(poll_addresses().size(), 1U);
  ASSERT_EQ(group.addresses.size(), 2U);
  EXPECT_EQ(group.addresses.back().deadline, context.now);
  context.now += kDrainTime;
  groups.poll();
  EXPECT_EQ(group.addresses.size(), 1U);
}

TEST_F(GroupSetTest, AJoinerOfAMovingGroupMayBeADetourInTheOldParent) {
  add_working_group(kGroup, 1, {.network_id = kNetwork, .grant = 1});
  ASSERT_EQ(poll_addresses().size(), 1U);
  const Membership& old_parent = add_working_group(20, 2, {.network_id = 30, .grant = 40});
  const Membership& new_parent = add_working_group(21, 2, {.network_id = 31, .grant = 41});
  GroupView view = add_working_group(8, 1, {.parent = 21, .grant = 42}).view;
  view.version = {1, 2};
  view.holder.add_binding(
      {.parent = 20, .grant = 43, .state = BindingState::kDraining, .deadline = context.now + kLease});
  groups.accept_view(view, 0);
  groups.get_own_state().add_binding(
      {.parent = 8, .grant = 44, .state = BindingState::kAnnounced, .deadline = context.now + kLease});
  ASSERT_EQ(poll_addresses().size(), 2U);
  ASSERT_TRUE(old_parent.is_real());
  EXPECT_TRUE(old_parent.lacks_locator);
  EXPECT_FALSE(new_parent.lacks_locator);
}

TEST_F(GroupSetTest, LocatorEndsWithTheEarliestLeaseOnItsPath) {
  const GroupAddress address = poll_addresses().at(0);
  EXPECT_EQ(address.prefix, Prefix{kNetwork}.get_ancestor(1).get_child(3));
  EXPECT_EQ(address.deadline, context.now + 100s);
  context.now = address.deadline;
  EXPECT_TRUE(poll_addresses().empty());
}

TEST_F(GroupSetTest, ANodeGetsNoNewLocatorFromAGroupThatItIsLeaving) {
  ASSERT_EQ(poll_addresses().size(), 1U);
  add_working_group(kGroup + 1, 1, {.network_id = kNetwork + 2, .grant = 6});
  groups.get_own_state().change_state(BindingState::kActive, BindingState::kDraining);
  groups.get_own_state().add_binding({.parent = kGroup + 1, .grant = 7, .deadline = context.now + kLease});
  groups.set_summary(neighbor, {{{kGroup, 1}}});
  ASSERT_EQ(poll_addresses().size(), 2U);
  move_group(BindingState::kDraining);
  EXPECT_EQ(poll_addresses().size(), 2U);
}

TEST_F(GroupSetTest, ASealedRootBindingGivesNoLocatorOnceTheNewRootHasLeftTheNetwork) {
  const GroupId parent = derive_group_id(kNetwork, 2);
  GroupView view = groups.find_group(kGroup)->view;
  view.version = {1, 2};
  view.holder.bindings.front().is_sealed = true;
  view.holder.change_state(BindingState::kActive, BindingState::kDraining);
  view.holder.add_binding({.parent = parent, .grant = parent, .deadline = context.now + kLease});
  groups.accept_view(view, 0);
  ASSERT_EQ(poll_addresses().at(0).prefix.network_id, kNetwork);
  add_working_group(parent, 2, {.network_id = kNetwork + 1, .grant = 6});
  ASSERT_EQ(poll_addresses().size(), 1U);
  EXPECT_EQ(poll_addresses().front().prefix.network_id, kNetwork + 1);
}

TEST_F(GroupSetTest, SecondLocatorWaitsUntilTheFirstIsActive) {
  groups.get_own_state().add_binding({.parent = kGroup,
                                      .position = 1,
                                      .grant = 3,
                                      .state = BindingState::kAnnounced,
                                      .deadline = context.now + kLease});
  groups.set_active_locators({});
  EXPECT_EQ(poll_addresses().size(), 1U);
  groups.set_active_locators({poll_addresses().at(0).prefix.to_ipv6().address});
  EXPECT_EQ(poll_addresses().size(), 2U);
}

TEST_F(GroupSetTest, MoveDoesNotReplaceAFirstLocatorThatIsBeingActivated) {
  groups.set_active_locators({});
  const Ipv6Address first = poll_preferred_locator();
  move_group(BindingState::kDraining);
  EXPECT_EQ(poll_preferred_locator(), first);
}

TEST_F(GroupSetTest, OldLocatorIsRemovedOnlyAfterTheNewOneIsActive) {
  const Ipv6Address old_locator = poll_preferred_locator();
  groups.set_active_locators({old_locator});
  move_group(BindingState::kRemoving);
  EXPECT_EQ(poll_preferred_locator(), old_locator);
  EXPECT_TRUE(groups.is_activation_pending());

  const Ipv6Address new_locator = poll_addresses().at(1).prefix.to_ipv6().address;
  groups.set_active_locators({old_locator, new_locator});
  EXPECT_EQ(poll_preferred_locator(), new_locator);
  EXPECT_EQ(poll_addresses().size(), 1U);
}

TEST_F(GroupSetTest, PendingActivationDoesNotExtendALease) {
  const Ipv6Address old_locator = poll_preferred_locator();
  groups.set_active_locators({old_locator});
  move_group(BindingState::kRemoving);
  context.now = poll_addresses().at(0).deadline;
  EXPECT_NE(poll_preferred_locator(), old_locator);
  EXPECT_EQ(poll_addresses().size(), 1U);
}

TEST_F(GroupSetTest, RevocationAboveAFormerRootOverridesItsStaleView) {
  ASSERT_EQ(poll_addresses().size(), 1U);
  groups.get_own_state().revoked_grants = {derive_group_id(kNetwork, 3)};
  EXPECT_TRUE(poll_addresses().empty());
}

TEST_F(GroupSetTest, FirstLocatorWaitsForTheRoutesOfEveryLevel) {
  const Instant deadline = context.now + 100s;
  groups.find_group(kGroup)->routes.set_origin(
      {{DestinationKind::kVoter, context.self}, 0, VoterState{1, false, true}.to_value()}, true);
  groups.accept_view({kGroup, {1, 2}, {{{.parent = 8, .grant = 3, .deadline = deadline}}}}, 0);
  groups.accept_view({8, {1, 1}, {{{.network_id = kNetwork, .grant = 4, .deadline = deadline}}}}, 0);
  EXPECT_TRUE(poll_addresses().empty());
  groups.found_group(8, 2);
  EXPECT_EQ(poll_addresses().size(), 1U);
}

TEST_F(GroupSetTest, LeavesAllGroupsAfterAPausePastTheLease) {
  context.now += kLease;
  groups.poll();
  EXPECT_NE(groups.find_group(kGroup), nullptr);
  context.now += kReuseMargin;
  groups.poll();
  EXPECT_TRUE(groups.get_memberships().empty());
}

TEST_F(GroupSetTest, JoinsTheNewRootOfANeighborBeforeItsViewArrives) {
  const GroupId root = derive_group_id(kNetwork, 3);
  groups.poll();
  groups.set_summary(neighbor, {{{root, 3, 1}}});
  EXPECT_EQ(groups.find_group(root), nullptr) << "the root may not have been founded";
  groups.set_summary(neighbor, {{{root, 3, 1, true}, {8, 3, 2, true}}});
  groups.poll();
  ASSERT_NE(groups.find_group(root), nullptr);
  EXPECT_EQ(groups.find_group(root)->role, MemberRole::kReal);
  EXPECT_NE(groups.find_group(root)->routes.find_route({DestinationKind::kChild, 0}), nullptr);
  EXPECT_EQ(groups.find_group(8), nullptr);
}

TEST_F(GroupSetTest, ARootStaysTheRootUntilItsNewParentIsReadyOrHasFailed) {
  GroupView view = add_working_group(kGroup, 1, {}).view;
  ++view.version.second;
  const GroupId root = derive_group_id(kNetwork, 2);
  view.holder.bindings.front().is_sealed = true;
  view.holder.bindings.front().state = BindingState::kDraining;
  view.holder.add_binding(
      {.parent = root, .network_id = kNetwork, .grant = root, .deadline = context.now + kLease});
  groups.accept_view(view, 0);
  groups.poll();
  EXPECT_EQ(groups.get_ancestry(context.self).network.id, kNetwork);
  context.now += kFailureDelay;
  groups.poll();
  EXPECT_EQ(groups.get_ancestry(context.self).failed_group, groups.find_group(root));
}

TEST_F(GroupSetTest, GroupDoesNotFailWhileAWorkingPeerIsSendingItsRoutes) {
  const Membership& group = *groups.attach_group(8, 1);
  for (const bool has_peer_failed : {false, true}) {
    groups.set_summary(neighbor, {{{8, 1, 1, true, has_peer_failed}}});
    groups.poll();
    context.now += 2 * kFailureDelay;
    groups.poll();
    EXPECT_EQ(group.is_failed(), has_peer_failed);
  }
}

TEST_F(GroupSetTest, RefusesInvalidAttachments) {
  EXPECT_EQ(groups.attach_group(0, 1), nullptr);
  EXPECT_EQ(groups.attach_group(context.self, 1), nullptr);
  EXPECT_EQ(groups.attach_group(kGroup, 2), nullptr);
  EXPECT_EQ(groups.attach_group(8, kTopLevel + 1), nullptr);
}

}  // namespace
}  // namespace vento

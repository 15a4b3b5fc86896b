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
};

TEST_F(GroupSetTest, LocatorEndsWithTheEarliestLeaseOnItsPath) {
  const GroupAddress address = poll_addresses().at(0);
  EXPECT_EQ(address.prefix, Prefix{kNetwork}.get_ancestor(1).get_child(3));
  EXPECT_EQ(address.deadline, context.now + 100s);
  context.now = address.deadline;
  EXPECT_TRUE(poll_addresses().empty());
}

TEST_F(GroupSetTest, SecondLocatorWaitsUntilTheFirstIsActive) {
  groups.get_own_state().add_binding({.parent = kGroup,
                                      .position = 1,
                                      .grant = 3,
                                      .state = BindingState::kAnnounced,
                                      .deadline = context.now + kLease});
  context.awaits_first_activation = true;
  EXPECT_EQ(poll_addresses().size(), 1U);
  context.awaits_first_activation = false;
  EXPECT_EQ(poll_addresses().size(), 2U);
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
  groups.set_summary(neighbor, {{{root, 3, 1}, {8, 3, 2}}});
  groups.poll();
  ASSERT_NE(groups.find_group(root), nullptr);
  EXPECT_TRUE(groups.find_group(root)->is_implied);
  EXPECT_NE(groups.find_group(root)->routes.find_route({DestinationKind::kChild, 0}), nullptr);
  EXPECT_EQ(groups.find_group(8), nullptr);
}

TEST_F(GroupSetTest, GroupDoesNotFailWhileAWorkingPeerIsSendingItsRoutes) {
  const Membership& group = *groups.attach_group(8, 1);
  for (const bool has_peer_failed : {false, true}) {
    groups.set_summary(neighbor, {{{8, 1, 1, true, has_peer_failed}}});
    groups.poll();
    context.now += 2 * kFailureDelay;
    groups.poll();
    EXPECT_EQ(group.is_failed, has_peer_failed);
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

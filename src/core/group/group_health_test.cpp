#include "group/group_health.hpp"

#include <gtest/gtest.h>

#include "group/test_layers.hpp"

namespace vento {
namespace {

/// This node coordinates a group at position 1 of a working root, and has no locator in it.
class GroupHealthTest : public testing::Test, public TestLayers {
 public:
  static constexpr Destination kGroupDestination{DestinationKind::kChild, 1};

  GroupHealthTest() { groups.set_summary(neighbor, {{{group.id, 1}, {root.id, 2}}}); }

  void set_quorum(bool has_quorum) {
    group.routes.set_origin(
        {{DestinationKind::kVoter, context.self}, 0, VoterState{1, false, true}.to_value()}, has_quorum);
    groups.poll();
  }

  std::uint32_t get_cost_after(Duration duration) {
    context.now += duration;
    groups.poll();
    return root.routes.find_route(kGroupDestination)->cost;
  }

  void add_holder() {
    group.routes.apply_update(neighbor,
                              {.routes = {{{DestinationKind::kChild, 0}, 0, 5}}, .is_complete = true});
  }

  Membership& root = add_working_group(8, 2, {.network_id = 9});
  Membership& group = add_working_group(7, 1, {.parent = 8, .position = 1});
};

TEST_F(GroupHealthTest, APartWithoutQuorumAndHoldersYieldsAtOnce) {
  EXPECT_EQ(get_cost_after({}), 0);
  set_quorum(false);
  EXPECT_GE(get_cost_after({}), kFailedGroupCost);
}

TEST_F(GroupHealthTest, AFailedPartWithoutHoldersKeepsItsRoutesUntilTheParentHasAnother) {
  set_quorum(false);
  context.now += kFailureDelay;
  groups.poll();
  EXPECT_TRUE(group.is_forwarding());
  root.routes.apply_update(neighbor, {.routes = {{kGroupDestination, 0, group.id}}, .is_complete = true});
  groups.poll();
  EXPECT_FALSE(group.is_forwarding());
}

TEST_F(GroupHealthTest, AReroutingIdentityYieldsToTheOtherMembersOfAFailedPart) {
  add_holder();
  set_quorum(false);
  const std::uint32_t failed_cost = get_cost_after(kFailureDelay);
  group.is_rerouting = true;
  EXPECT_GT(get_cost_after({}), failed_cost + kFailedGroupCost / 2);
}

TEST_F(GroupHealthTest, AMemberWithoutQuorumYieldsAtOnceNextToAFailedPeer) {
  add_holder();
  groups.set_summary(neighbor, {{{.id = group.id, .level = 1, .is_failed = true}, {root.id, 2}}});
  EXPECT_EQ(get_cost_after({}), 0);
  set_quorum(false);
  EXPECT_EQ(get_cost_after({}), kFallbackCost);
  set_quorum(true);
  EXPECT_EQ(get_cost_after({}), kReroutePenalty);
}

TEST_F(GroupHealthTest, AnIdentityYieldsWhileItDoesNotOwnTheParent) {
  EXPECT_EQ(get_cost_after({}), 0);
  root.routes.set_origin({{DestinationKind::kVoter, context.self}}, false);
  EXPECT_EQ(get_cost_after({}), kFallbackCost);
}

TEST_F(GroupHealthTest, AnEarlierFailureOfTheParentEndsTheHoldOfAnIsolatedNode) {
  root.routes.set_origins(DestinationKind::kVoter, {});
  groups.poll();
  context.now += kFailureDelay;
  groups.poll();
  context.now += kRepairHoldTime;
  groups.remove_neighbor(neighbor);
  set_quorum(false);
  context.now += kMaxRepairHoldTime - kMaxDetectionDelay - kRepairHoldTime - 1ms;
  EXPECT_TRUE(groups.is_repair_held(group.id, &group));
  context.now += 1ms;
  EXPECT_FALSE(groups.is_repair_held(group.id, &group));
}

TEST_F(GroupHealthTest, ASuspicionIsNoLossButBackdatesTheNextOne) {
  group.routes.set_origins(DestinationKind::kVoter, {});
  const Instant suspicion_time = context.now;
  for (const bool is_suspect : {true, false}) {
    Route coordinator{{DestinationKind::kVoter, 5}, 0, VoterState{2, false, true}.to_value()};
    coordinator.is_suspect = is_suspect;
    group.routes.apply_update(neighbor, {.routes = {coordinator}, .is_complete = true});
    groups.poll();
    context.now += 2s;
  }
  groups.poll();
  EXPECT_EQ(group.get_loss_time(context.now), std::nullopt);
  groups.remove_neighbor(neighbor);
  groups.poll();
  EXPECT_EQ(group.get_loss_time(context.now), suspicion_time);
}

TEST_F(GroupHealthTest, APartYieldsForASecondAfterItsFailure) {
  add_holder();
  set_quorum(false);
  EXPECT_EQ(get_cost_after({}), kFallbackCost);
  EXPECT_GE(get_cost_after(kFailureDelay), kFailedGroupCost);
  set_quorum(true);
  EXPECT_EQ(get_cost_after(900ms), kReroutePenalty);
  EXPECT_EQ(get_cost_after(100ms), 0);
}

}  // namespace
}  // namespace vento

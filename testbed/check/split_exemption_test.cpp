// Violations that resemble the cases which the split and detour checks exempt.
#include "check/ring_fixture.hpp"

namespace vento {
namespace {

using SplitExemptionTest = RingFixture;

TEST_F(SplitExemptionTest, AHealDoesNotExemptTheDisconnectionOfAnotherPart) {
  move_node(4s, 3, make_locator(0, 3), kGroupA);
  move_node(5s, 1, make_locator(2, 0), 0xc);
  add_entry(5s, IdentitiesEntry{1, {{kGroupA}}});
  apply_to_link(6s, OperationKind::kLinkCut, 2);
  apply_to_link(20s, OperationKind::kLinkUp, 2);
  add_entry(20100ms, IdentitiesEntry{1, {}});
  finish_run(25s);
  expect_violation(get_promise("group_connectivity"), "when node 1 left it");
}

TEST_F(SplitExemptionTest, ANodeThatEntersASplitGroupDuringItsShutdownIsADetour) {
  apply_to_link(4s, OperationKind::kLinkUp, 5);
  for (const NodeIndex node : {3, 4}) add_entry(4s, IdentitiesEntry{node, {{kGroupA}}});
  apply_to_link(5s, OperationKind::kLinkCut, 0);
  apply_to_node(6s, OperationKind::kStop, 5);
  add_entry(6100ms, IdentitiesEntry{5, {{kGroupA}}});
  apply_to_node(7s, OperationKind::kStart, 5);
  add_entry(8s, IdentitiesEntry{5, {{kGroupA}}});
  finish_run(70s);
  EXPECT_PRED_FORMAT2(testing::IsSubstring, "only a detour", get_promise("group_connectivity").dump());
}

TEST_F(SplitExemptionTest, ALargerPartThatARetirementDividesIsStillTheLargerPart) {
  apply_to_link(4s, OperationKind::kLinkUp, 5);
  move_node(4s, 3, make_locator(0, 3), kGroupA);
  move_node(4s, 2, make_locator(2, 0), 0xc);
  add_entry(4s, IdentitiesEntry{2, {{kGroupA}}});
  apply_to_link(5s, OperationKind::kLinkCut, 0);
  add_entry(5100ms, IdentitiesEntry{2, {}});
  move_node(8s, 1, make_locator(2, 1), 0xc);
  add_entry(8s, IdentitiesEntry{1, {{kGroupA}}});
  add_entry(9s, IdentitiesEntry{1, {}});
  add_locator(9s, 3, make_locator(2, 2), 0xc);
  remove_locator(9s, 3, make_locator(0, 3));
  finish_run(66s);
  EXPECT_PRED_FORMAT2(testing::IsSubstring, "a smaller part kept", get_promise("group_connectivity").dump());
}

/// Link 0 splits group A at 5 s. Nodes 1 and 2 then leave, and node 0 keeps the prefix.
class PartSizeTest : public RingFixture {
 protected:
  bool has_smaller_part_violation(Duration first_move_time = 6s) {
    apply_to_link(4s, OperationKind::kLinkUp, 5);
    apply_to_link(5s, OperationKind::kLinkCut, 0);
    move_node(first_move_time, 1, make_locator(2, 1), 0xc);
    move_node(6s, 2, make_locator(2, 2), 0xc);
    remove_locator(6s, 2, make_locator(3, 2));
    finish_run(66s);
    return get_promise("group_connectivity")["violations"].dump().find("a smaller part kept") !=
           std::string::npos;
  }
};

TEST_F(PartSizeTest, IsInconclusiveIfAMoveRacesWithTheSplit) {
  EXPECT_FALSE(has_smaller_part_violation(5001ms));
  EXPECT_EQ(get_promise("group_connectivity")["inconclusive_count"], 1);
}

TEST_F(PartSizeTest, IncludesANodeThatMovesLater) { EXPECT_TRUE(has_smaller_part_violation(5201ms)); }

TEST_F(PartSizeTest, ExcludesANodeThatHasOnlyAnotherPrefixOfTheGroup) {
  move_node(4s, 2, make_locator(3, 2), kGroupA);
  EXPECT_FALSE(has_smaller_part_violation());
}

TEST_F(PartSizeTest, IncludesANodeThatHasBothPrefixes) {
  add_locator(4s, 2, make_locator(3, 2), kGroupA);
  EXPECT_TRUE(has_smaller_part_violation());
}

/// Link 0 splits group A at 6 s. Identities on nodes 3 to 5 connect its parts.
class GroupRestartTest : public RingFixture {
 protected:
  GroupRestartTest() { apply_to_link(4s, OperationKind::kLinkUp, 5); }

  void add_identities(Duration time) {
    for (const NodeIndex node : {3, 4, 5}) add_entry(time, IdentitiesEntry{node, {{kGroupA}}});
  }

  bool has_detour_violation_after_restart(Duration start_time, Duration end_time) {
    for (NodeIndex node = 0; node < kRingSize; ++node) apply_to_node(20s, OperationKind::kKill, node);
    for (NodeIndex node = 0; node < kRingSize; ++node) apply_to_node(start_time, OperationKind::kStart, node);
    add_identities(start_time + 1s);
    finish_run(end_time);
    return get_promise("group_connectivity").dump().find("only a detour") != std::string::npos;
  }
};

TEST_F(GroupRestartTest, IdentitiesFromBeforeTheSplitAreNoDetour) {
  add_identities(5s);
  apply_to_link(6s, OperationKind::kLinkCut, 0);
  EXPECT_FALSE(has_detour_violation_after_restart(21s, 90s));
}

TEST_F(GroupRestartTest, IdentitiesThatReturnAfterTheConvergenceLimitAreADetour) {
  add_identities(5s);
  apply_to_link(6s, OperationKind::kLinkCut, 0);
  EXPECT_TRUE(has_detour_violation_after_restart(55s, 120s));
}

TEST_F(GroupRestartTest, ADetourKeepsItsDeadline) {
  apply_to_link(6s, OperationKind::kLinkCut, 0);
  add_identities(7s);
  EXPECT_TRUE(has_detour_violation_after_restart(21s, 70s));
}

/// Group A has holders 0 and 2. While link 0 is cut, identities on nodes 3 to 5 replace that on node 1.
class ReplacedIdentityTest : public GroupRestartTest {
 protected:
  bool has_detour_violation_after_cut(Duration duration) {
    move_node(4s, 1, make_locator(2, 0), 0xc);
    add_entry(4s, IdentitiesEntry{1, {{kGroupA}}});
    apply_to_link(5s, OperationKind::kLinkCut, 0);
    add_identities(5500ms);
    add_entry(6s, IdentitiesEntry{1, {}});
    apply_to_link(5s + duration, OperationKind::kLinkUp, 0);
    advance_time(5200ms + duration);
    finish_run(70s);
    return get_promise("group_connectivity").dump().find("only a detour") != std::string::npos;
  }
};

TEST_F(ReplacedIdentityTest, IsNoDetourAfterAShortCut) {
  EXPECT_FALSE(has_detour_violation_after_cut(1500ms));
}

TEST_F(ReplacedIdentityTest, IsADetourAfterALongerCut) {
  EXPECT_TRUE(has_detour_violation_after_cut(3100ms));
}

TEST_F(ReplacedIdentityTest, FormerAndLaterMembersDoNotHealASplitTogether) {
  apply_to_node(4s, OperationKind::kStart, kRingSize);
  add_entry(4s, IdentitiesEntry{3, {{kGroupA}}});
  apply_to_link(5s, OperationKind::kLinkCut, 0);
  // The first detour is off the ring, so that nodes 3 to 5 alone decide whether the parts are connected.
  add_entry(5500ms, IdentitiesEntry{kRingSize, {{kGroupA}}});
  add_entry(6s, IdentitiesEntry{3, {}});
  for (const Position node : {4, 5}) move_node(7s, node, make_locator(0, node), kGroupA);
  advance_time(7500ms);
  add_entry(9s, IdentitiesEntry{3, {{kGroupA}}});
  finish_run(70s);
  EXPECT_PRED_FORMAT2(testing::IsSubstring, "only a detour", get_promise("group_connectivity").dump());
}

}  // namespace
}  // namespace vento

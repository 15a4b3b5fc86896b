#include "check/ring_fixture.hpp"

namespace vento {
namespace {

using GroupTest = RingFixture;

TEST_F(GroupTest, CutVertexThatLeavesWithoutAnIdentityFails) {
  move_node(5s, 1, make_locator(2, 0), 0xc);
  finish_run(6s);
  expect_violation(get_promise("group_connectivity"), "when node 1 left it: group 000000000000000a (level 1");
}

TEST_F(GroupTest, IdentityOnACutVertexIsNeeded) {
  move_node(5s, 1, make_locator(2, 0), 0xc);
  add_entry(5s, IdentitiesEntry{1, {{kGroupA}}});
  finish_run(200s);
  expect_pass();
  EXPECT_EQ(report["connectivity_identity_count"], 1);
  EXPECT_EQ(report["redundant_identity_count"], 0);
}

TEST_F(GroupTest, IdentityMayBeReportedLateWithinItsUncertainty) {
  add_entry(3s, RunEntry{.identity_uncertainty = 1s});
  move_node(5s, 1, make_locator(2, 0), 0xc);
  add_entry(5900ms, IdentitiesEntry{1, {{kGroupA}}});
  finish_run(10s);
  expect_pass();
}

class HealedSplitTest : public RingFixture {
 protected:
  const Report& retire_identity(Duration delay) {
    move_node(5s, 1, make_locator(2, 0), 0xc);
    add_entry(5s, IdentitiesEntry{1, {{kGroupA}}});
    apply_to_link(6s, OperationKind::kLinkCut, 0);
    apply_to_link(20s, OperationKind::kLinkUp, 0);
    add_entry(20s + delay, IdentitiesEntry{1, {}});
    finish_run(25s);
    return get_promise("group_connectivity");
  }
};

TEST_F(HealedSplitTest, ADepartureBeforeTheHandshakeIsInconclusive) {
  EXPECT_EQ(retire_identity(1ms)["violation_count"], 0);
}

TEST_F(HealedSplitTest, ALaterDepartureFails) {
  expect_violation(retire_identity(1s), "when node 1 left it");
}

TEST_F(GroupTest, RedundantIdentityFails) {
  add_entry(5s, IdentitiesEntry{3, {{kGroupA}}});
  finish_run(121s);
  expect_violation(report["end_conditions"], "node 3 has a redundant identity");
}

class IdentityRingTest : public RingFixture {
 protected:
  Report count_redundant_identities(double loss_percent) {
    scenario.links[5].loss_percent = loss_percent;
    apply_to_link(4s, OperationKind::kLinkUp, 5);
    move_node(5s, 1, make_locator(2, 0), 0xc);
    for (const NodeIndex node : {1, 3, 4, 5}) add_entry(5s, IdentitiesEntry{node, {{kGroupA}}});
    finish_run(10s);
    return report["redundant_identity_count"];
  }
};

TEST_F(IdentityRingTest, EachIsRedundantBesideAReliableLink) { EXPECT_EQ(count_redundant_identities(29), 4); }

TEST_F(IdentityRingTest, OnlyTheLastIsRedundantBesideAMarginalLink) {
  EXPECT_EQ(count_redundant_identities(30), 1);
}

TEST_F(GroupTest, UnrepairedSplitFails) {
  apply_to_link(5s, OperationKind::kLinkCut, 0);
  finish_run(66s);
  expect_violation(get_promise("group_connectivity"), "a split at 5 s was not repaired within 60 s");
}

TEST_F(GroupTest, RenumberingTheSmallerPartRepairsASplit) {
  apply_to_link(5s, OperationKind::kLinkCut, 0);
  move_node(25s, 0, make_locator(0, 0, 2), 0xc);
  finish_run(200s);
  expect_pass();
  EXPECT_EQ(report["split_count"], kTopLevel);
  EXPECT_EQ(report["split_repair_max_s"], 20);
  EXPECT_EQ(report["larger_part_renumbered_count"], 0);
}

TEST_F(GroupTest, CountsARenumberedLargerPart) {
  apply_to_link(4s, OperationKind::kLinkUp, 5);
  apply_to_link(5s, OperationKind::kLinkCut, 0);
  move_node(8s, 1, make_locator(2, 1), 0xc);
  move_node(8s, 2, make_locator(2, 2), 0xc);
  finish_run(9s);
  EXPECT_EQ(report["split_count"], 1);
  EXPECT_EQ(report["larger_part_renumbered_count"], 1);
}

TEST_F(GroupTest, SecondSplitDoesNotRestartTheDeadlineOfTheFirst) {
  apply_to_link(5s, OperationKind::kLinkCut, 0);
  apply_to_link(60s, OperationKind::kLinkCut, 1);
  finish_run(66s);
  expect_violation(get_promise("group_connectivity"), "a split at 5 s was not repaired within 60 s");
}

TEST_F(GroupTest, SecondSplitHasItsOwnDeadline) {
  apply_to_link(5s, OperationKind::kLinkCut, 0);
  apply_to_link(20s, OperationKind::kLinkCut, 4);
  move_node(25s, 0, make_locator(0, 0, 2), 0xc);
  move_node(75s, 5, make_locator(0, 0, 3), 0xd);
  finish_run(200s);
  expect_pass();
}

TEST_F(GroupTest, ThePartsOfASecondSplitAreComparedWithoutTheSmallerPartOfTheFirst) {
  apply_to_link(5s, OperationKind::kLinkCut, 1);
  apply_to_link(6s, OperationKind::kLinkCut, 4);
  for (const Position node : {0, 1}) move_node(25s, node, make_locator(0, node, 2), 0xc);
  for (const Position node : {2, 3, 4}) move_node(25s, node, make_locator(0, node, 3), 0xd);
  finish_run(67s);
  expect_violation(get_promise("group_connectivity"), "split at 6 s, and the part of size 3 left");
}

class RenumberedLargerPartTest : public RingFixture {
 protected:
  RenumberedLargerPartTest() {
    apply_to_link(5s, OperationKind::kLinkCut, 0);
    for (NodeIndex node = 1; node < kRingSize; ++node) move_node(25s, node, make_locator(0, node, 2), 0xc);
  }
};

TEST_F(RenumberedLargerPartTest, FailsIfTheSmallerPartKeepsThePrefix) {
  finish_run(66s);
  expect_violation(get_promise("group_connectivity"), "a smaller part kept the prefix");
}

TEST_F(RenumberedLargerPartTest, PassesIfTheSmallerPartRenumbersToo) {
  move_node(50s, 0, make_locator(0, 0, 3), 0xd);
  finish_run(66s);
  expect_pass();
}

TEST_F(RenumberedLargerPartTest, PassesIfTheSmallerPartTakesTheGroupToAnotherPrefix) {
  move_node(50s, 0, make_locator(0, 0, 3), kGroupA);
  finish_run(66s);
  expect_pass();
}

/// Group A has nodes 0 to 4. Node 0 is cut off first, and then node 1, from the larger part of nodes 2 to 4.
class ThreePartTest : public RingFixture {
 protected:
  ThreePartTest() {
    for (const Position node : {3, 4}) move_node(4s, node, make_locator(0, node), kGroupA);
    apply_to_link(5s, OperationKind::kLinkCut, 0);
    apply_to_link(6s, OperationKind::kLinkCut, 1);
  }

  void move_larger_part(Duration time) {
    for (const Position node : {4, 3, 2}) {
      add_locator(time, node, make_locator(2, node), 0xc);
      remove_locator(time, node, make_locator(0, node));
    }
  }

  bool has_smaller_part_violation() {
    finish_run(67s);
    return get_promise("group_connectivity").dump().find("split at 6 s, and the part of size 3 left") !=
           std::string::npos;
  }
};

TEST_F(ThreePartTest, PassesIfAPartReturnsToNodesThatHadRejoinedTheLargerPart) {
  apply_to_link(7s, OperationKind::kLinkUp, 1);
  move_larger_part(9s);
  apply_to_link(20s, OperationKind::kLinkUp, 0);
  EXPECT_FALSE(has_smaller_part_violation());
}

TEST_F(ThreePartTest, FailsIfTheSmallerPartsRejoinOnlyEachOther) {
  move_larger_part(9s);
  apply_to_link(10s, OperationKind::kLinkUp, 1);
  apply_to_link(20s, OperationKind::kLinkUp, 0);
  EXPECT_TRUE(has_smaller_part_violation());
}

TEST_F(ThreePartTest, FailsIfTheRejoinedNodesHaveLeftToo) {
  apply_to_link(7s, OperationKind::kLinkUp, 1);
  move_larger_part(9s);
  move_node(10s, 1, make_locator(2, 1), 0xc);
  apply_to_link(20s, OperationKind::kLinkUp, 0);
  EXPECT_TRUE(has_smaller_part_violation());
}

TEST_F(GroupTest, NodesThatSwitchedBeforeTheSplitAreNoLargerPart) {
  for (const Position node : {1, 2}) {
    add_routes(4s, node, make_locator(2, node));
    add_locator(4s, node, make_locator(2, node), 0xc);
  }
  apply_to_link(4s, OperationKind::kLinkUp, 5);
  apply_to_link(5s, OperationKind::kLinkCut, 0);
  for (const NodeIndex node : {1, 2}) remove_locator(6s, node, get_initial_locator(node));
  finish_run(66s);
  EXPECT_EQ(get_promise("group_connectivity")["violation_count"], 0);
}

TEST_F(GroupTest, ANodeThatSwitchedBeforeTheSplitCausesNoTie) {
  move_node(4s, 3, make_locator(0, 3), kGroupA);
  add_routes(4s, 0, make_locator(2, 0));
  add_locator(4s, 0, make_locator(2, 0), 0xc);
  apply_to_link(4s, OperationKind::kLinkUp, 5);
  apply_to_link(5s, OperationKind::kLinkCut, 1);
  remove_locator(6s, 0, get_initial_locator(0));
  move_node(6s, 2, make_locator(3, 0), 0xd);
  add_locator(6s, 3, make_locator(3, 1), 0xd);
  remove_locator(6s, 3, make_locator(0, 3));
  finish_run(66s);
  EXPECT_PRED_FORMAT2(testing::IsSubstring, "a smaller part kept the prefix",
                      get_promise("group_connectivity").dump());
}

class DetourTest : public RingFixture {
 protected:
  DetourTest() {
    apply_to_link(4s, OperationKind::kLinkUp, 5);
    apply_to_link(5s, OperationKind::kLinkCut, 0);
    for (const NodeIndex node : {3, 4, 5}) {
      add_entry(7s, EventEntry{node, "detour", "level 1 group 000000000000000a"});
      add_entry(7s, IdentitiesEntry{node, {{kGroupA}}});
    }
  }

  bool has_detour_violation() {
    finish_run(66s);
    return get_promise("group_connectivity").dump().find("only a detour") != std::string::npos;
  }
};

TEST_F(DetourTest, FailsIfNoPartIsRenumbered) { EXPECT_TRUE(has_detour_violation()); }

TEST_F(DetourTest, PassesIfTheSmallerPartIsRenumbered) {
  move_node(60s, 0, make_locator(1, 3), kGroupB);
  EXPECT_FALSE(has_detour_violation());
}

TEST_F(DetourTest, PassesIfTheSmallerPartIsRenumberedAndReturnsAtOnce) {
  move_node(20s, 0, make_locator(1, 3), kGroupB);
  add_locator(20020ms, 0, make_locator(0, 7), kGroupA);
  EXPECT_FALSE(has_detour_violation());
}

/// Node 0 prefers a locator in group B, while it still has its initial one.
class DetourWithDrainingLocatorTest : public DetourTest {
 protected:
  DetourWithDrainingLocatorTest() {
    add_locator(20s, 0, make_locator(1, 3), kGroupB);
    add_locator(20s, 0, get_initial_locator(0), kGroupA, false);
  }

  void return_to_group(const Prefix& locator) {
    add_locator(21s, 0, locator, kGroupA);
    remove_locator(22s, 0, make_locator(1, 3));
  }
};

TEST_F(DetourWithDrainingLocatorTest, PassesIfTheHolderReturnsUnderANewSlot) {
  return_to_group(make_locator(0, 7));
  remove_locator(30s, 0, get_initial_locator(0));
  EXPECT_FALSE(has_detour_violation());
}

TEST_F(DetourWithDrainingLocatorTest, FailsIfTheOldLocatorStays) {
  return_to_group(make_locator(0, 7));
  EXPECT_TRUE(has_detour_violation());
}

TEST_F(DetourWithDrainingLocatorTest, FailsIfTheHolderPrefersItsOldLocatorAgainAndThenMovesWithinItsPart) {
  return_to_group(get_initial_locator(0));
  move_node(30s, 0, make_locator(0, 7), kGroupA);
  EXPECT_TRUE(has_detour_violation());
}

TEST_F(DetourTest, FailsIfTheSmallerPartMovesWithinTheGroup) {
  add_locator(20s, 0, make_locator(1, 3), kGroupB, false);
  move_node(21s, 0, make_locator(0, 7), kGroupA);
  remove_locator(22s, 0, make_locator(1, 3));
  EXPECT_TRUE(has_detour_violation());
}

TEST_F(DetourTest, FailsIfTheSmallerPartAbandonsItsMove) {
  add_locator(20s, 0, make_locator(1, 3), kGroupB, false);
  remove_locator(21s, 0, make_locator(1, 3));
  EXPECT_TRUE(has_detour_violation());
}

TEST_F(DetourTest, FailsAlthoughTheSmallerPartWasPaused) {
  apply_to_node(20s, OperationKind::kPause, 0);
  apply_to_node(21s, OperationKind::kResume, 0);
  EXPECT_TRUE(has_detour_violation());
}

TEST_F(DetourTest, PassesIfTheLinkReturns) {
  apply_to_link(20s, OperationKind::kLinkUp, 0);
  EXPECT_FALSE(has_detour_violation());
}

TEST_F(DetourTest, PassesIfItsNodesJoinTheGroup) {
  for (const NodeIndex node : {3, 4, 5}) move_node(20s, node, make_locator(0, node), kGroupA);
  for (const NodeIndex node : {3, 4, 5}) {
    add_locator(30s, node, get_initial_locator(node), kGroupB);
    remove_locator(30s, node, make_locator(0, node));
  }
  EXPECT_FALSE(has_detour_violation());
}

class DetourWithRenumberedLargerPartTest : public DetourTest {
 protected:
  void move_larger_part(Duration time) {
    for (const Position node : {1, 2}) move_node(time, node, make_locator(2, node), 0xc);
  }

  bool has_smaller_part_violation() {
    finish_run(66s);
    return get_promise("group_connectivity").dump().find("a smaller part kept") != std::string::npos;
  }
};

TEST_F(DetourWithRenumberedLargerPartTest, FailsIfTheSmallerPartKeepsThePrefix) {
  move_larger_part(9s);
  for (const NodeIndex node : {3, 4, 5}) add_entry(10s, IdentitiesEntry{node, {}});
  EXPECT_TRUE(has_smaller_part_violation());
}

TEST_F(DetourWithRenumberedLargerPartTest, FailsAlthoughTheLargerPartKeepsAnIdentity) {
  move_larger_part(9s);
  add_entry(9s, IdentitiesEntry{2, {{kGroupA}}});
  advance_time(10s);
  EXPECT_TRUE(has_smaller_part_violation());
}

TEST_F(DetourWithRenumberedLargerPartTest, PassesIfTheSmallerPartRenumbersToo) {
  move_larger_part(9s);
  move_node(60s, 0, make_locator(1, 3), kGroupB);
  EXPECT_FALSE(has_smaller_part_violation());
}

TEST_F(DetourWithRenumberedLargerPartTest, PassesIfTheLinkReturnedFirst) {
  apply_to_link(8s, OperationKind::kLinkUp, 0);
  move_larger_part(9s);
  EXPECT_FALSE(has_smaller_part_violation());
}

TEST_F(DetourWithRenumberedLargerPartTest, PassesIfNewHoldersConnectedThePartsFirst) {
  for (const Position node : {3, 4, 5}) move_node(8s, node, make_locator(0, node), kGroupA);
  move_larger_part(9s);
  for (const Position node : {3, 4, 5}) {
    add_locator(10s, node, get_initial_locator(node), kGroupB);
    remove_locator(10s, node, make_locator(0, node));
  }
  EXPECT_FALSE(has_smaller_part_violation());
}

/// Link 0 splits group A, and identities on nodes 3 to 5 can reconnect it. No daemon logs a detour.
class UnannouncedDetourTest : public RingFixture {
 protected:
  UnannouncedDetourTest() { apply_to_link(4s, OperationKind::kLinkUp, 5); }

  void add_identities(Duration time) {
    for (const NodeIndex node : {3, 4, 5}) add_entry(time, IdentitiesEntry{node, {{kGroupA}}});
  }

  bool has_detour_violation(Duration end = 70s) {
    finish_run(end);
    return get_promise("group_connectivity").dump().find("only a detour") != std::string::npos;
  }
};

TEST_F(UnannouncedDetourTest, FailsIfNewIdentitiesReplaceTheRenumbering) {
  apply_to_link(5s, OperationKind::kLinkCut, 0);
  add_identities(7s);
  EXPECT_TRUE(has_detour_violation());
}

TEST_F(UnannouncedDetourTest, FailsIfAFormerMemberReturnedFromAFailureLongBefore) {
  add_identities(4s);
  for (const NodeIndex node : {3, 4, 5}) apply_to_node(5s, OperationKind::kKill, node);
  for (const NodeIndex node : {3, 4, 5}) apply_to_node(6s, OperationKind::kStart, node);
  apply_to_link(50s, OperationKind::kLinkCut, 0);
  add_identities(52s);
  EXPECT_TRUE(has_detour_violation(115s));
}

TEST_F(UnannouncedDetourTest, PassesIfAFormerMemberReturnsFromAFailure) {
  add_identities(4s);
  apply_to_node(5s, OperationKind::kKill, 5);
  apply_to_link(6s, OperationKind::kLinkCut, 0);
  apply_to_node(7s, OperationKind::kStart, 5);
  add_identities(8s);
  EXPECT_FALSE(has_detour_violation());
}

TEST_F(UnannouncedDetourTest, PassesIfANodeReturnsThatEnteredTheGroupWhileItShutDown) {
  for (const NodeIndex node : {3, 4}) add_entry(4s, IdentitiesEntry{node, {{kGroupA}}});
  apply_to_node(5s, OperationKind::kStop, 5);
  add_entry(5100ms, IdentitiesEntry{5, {{kGroupA}}});
  apply_to_link(6s, OperationKind::kLinkCut, 0);
  apply_to_node(7s, OperationKind::kStart, 5);
  add_identities(8s);
  EXPECT_FALSE(has_detour_violation());
}

}  // namespace
}  // namespace vento

#include "check/ring_fixture.hpp"

namespace vento {
namespace {

using UniquenessTest = RingFixture;

TEST_F(UniquenessTest, DuplicateLocatorFailsAcrossAPartitionAndOnAPausedNode) {
  apply_to_link(4s, OperationKind::kLinkDown, 0);
  apply_to_node(4s, OperationKind::kPause, 0);
  add_locator(5s, 1, get_initial_locator(0), kGroupA, false);
  remove_locator(5001ms, 1, get_initial_locator(0));
  finish_run(6s);
  expect_violation(get_promise("unique_addresses"), "node 1 took fd76::1:0:0:0 while node 0 held it");
}

TEST_F(UniquenessTest, OnePrefixInTwoGroupsFails) {
  add_locator(5s, 3, make_locator(0, 9), 0xc, false);
  finish_run(6s);
  expect_violation(get_promise("unique_addresses"), "/120 while group 000000000000000a");
}

TEST_F(UniquenessTest, LocatorWhoseRemovalFailedKeepsThePrefixOfItsGroup) {
  const Prefix locator = make_locator(7, 0);
  add_locator(4s, 1, locator, 0xc, false);
  add_entry(4100ms, GroupsEntry{1, locator.to_ipv6().address, {}});
  add_locator(4200ms, 1, make_locator(0, 9), kGroupA, false);
  add_locator(5s, 3, make_locator(7, 1), 0xd, false);
  finish_run(6s);
  expect_violation(get_promise("unique_addresses"), "/120 while group 000000000000000c");
}

TEST_F(UniquenessTest, OverlapWithinTheUncertaintyIsInconclusive) {
  add_entry(3s, RunEntry{.uncertainty = 5ms, .clock_uncertainty = 5ms});
  add_locator(5s, 1, get_initial_locator(0), kGroupA, false);
  remove_locator(5008ms, 1, get_initial_locator(0));
  finish_run(6s);
  expect_pass();
  EXPECT_EQ(get_promise("unique_addresses")["status"], "inconclusive");
}

TEST_F(UniquenessTest, PowerOffFreesTheLocator) {
  apply_to_node(4s, OperationKind::kPowerOff, 0);
  add_locator(5s, 1, get_initial_locator(0), kGroupA, false);
  finish_run(6s);
  EXPECT_EQ(get_promise("unique_addresses")["status"], "held");
}

TEST_F(UniquenessTest, RecorderStallAtAnotherTimeDoesNotHideADuplicate) {
  add_entry(3s, RunEntry{.uncertainty = 2s});
  add_locator(5s, 1, get_initial_locator(0), kGroupA, false);
  remove_locator(5001ms, 1, get_initial_locator(0));
  finish_run(6s);
  expect_violation(get_promise("unique_addresses"), "while node 0 held it");
}

TEST_F(UniquenessTest, OverlapWithinTheDelayOfTheRemovalIsInconclusive) {
  add_entry(3s, RunEntry{.uncertainty = 2s});
  add_locator(5s, 1, get_initial_locator(0), kGroupA, false);
  add_entry(6s, AddressEntry{1, get_initial_locator(0).to_ipv6().address, false, false, 1500ms});
  finish_run(7s);
  EXPECT_EQ(get_promise("unique_addresses")["status"], "inconclusive");
}

/// The recorder stalls from 5 s to 12 s, and then reads the queued notifications in their true order.
class StalledRecorderTest : public RingFixture {
 protected:
  static constexpr GroupId kNewGroup = 0xc;

  StalledRecorderTest() { add_entry(3s, RunEntry{.uncertainty = 8s}); }

  void log_group(Duration time, NodeIndex node, const Prefix& locator, GroupId group_id) {
    add_entry(time, GroupsEntry{node, locator.to_ipv6().address, make_group_ids(group_id)});
  }

  void read_change(NodeIndex node, const Prefix& locator, bool present) {
    read_time_ += 1us;
    add_entry(read_time_,
              AddressEntry{node, locator.to_ipv6().address, present, false, read_time_ - 5s, true});
  }

  void read_removal_of_group_a() {
    for (const NodeIndex node : {0, 1, 2}) read_change(node, get_initial_locator(node), false);
  }

  void expect_status(const std::string& status) {
    finish_run(25s);
    EXPECT_EQ(get_promise("unique_addresses")["status"], status) << get_promise("unique_addresses");
  }

 private:
  Duration read_time_ = 12s;
};

TEST_F(StalledRecorderTest, LocatorThatIsAddedAgainInANewGroupIsInconclusive) {
  log_group(6s, 0, get_initial_locator(0), kNewGroup);
  read_removal_of_group_a();
  read_change(0, get_initial_locator(0), true);
  expect_status("inconclusive");
}

TEST_F(StalledRecorderTest, GroupChangeBeforeTheStallFails) {
  log_group(4999ms, 0, get_initial_locator(0), kNewGroup);
  read_removal_of_group_a();
  expect_status("violated");
}

TEST_F(StalledRecorderTest, OverlapThatOutlastsTheStallFails) {
  log_group(6s, 0, get_initial_locator(0), kNewGroup);
  read_change(1, get_initial_locator(1), false);
  add_entry(12010ms, AddressEntry{2, get_initial_locator(2).to_ipv6().address, false, false, 3ms, true});
  expect_status("violated");
}

TEST_F(StalledRecorderTest, OverlapBetweenTwoGroupChangesFails) {
  log_group(6s, 0, get_initial_locator(0), kNewGroup);
  log_group(6001ms, 0, get_initial_locator(0), kGroupA);
  expect_status("violated");
}

TEST_F(StalledRecorderTest, DelayedRemovalsMayPrecedeTwoGroupChanges) {
  log_group(6s, 0, get_initial_locator(0), kNewGroup);
  log_group(7s, 0, get_initial_locator(0), kGroupA);
  read_removal_of_group_a();
  expect_status("inconclusive");
}

TEST_F(StalledRecorderTest, AdditionAfterTheLastRemovalHolds) {
  log_group(6s, 3, make_locator(0, 9), kNewGroup);
  read_removal_of_group_a();
  read_change(3, make_locator(0, 9), true);
  expect_status("held");
}

TEST_F(StalledRecorderTest, AdditionBeforeTheLastRemovalFails) {
  log_group(6s, 3, make_locator(0, 9), kNewGroup);
  read_change(3, make_locator(0, 9), true);
  read_removal_of_group_a();
  expect_status("violated");
}

TEST_F(StalledRecorderTest, DuplicateLocatorFails) {
  log_group(6s, 1, get_initial_locator(0), kGroupA);
  read_change(1, get_initial_locator(0), true);
  read_change(0, get_initial_locator(0), false);
  expect_status("violated");
}

TEST_F(StalledRecorderTest, InconclusiveOverlapDoesNotHideAProvenOneOfTheSamePrefix) {
  log_group(6s, 0, get_initial_locator(0), kNewGroup);
  log_group(7s, 3, make_locator(0, 9), kNewGroup);
  read_change(3, make_locator(0, 9), true);
  read_change(3, make_locator(0, 9), false);
  read_removal_of_group_a();
  expect_status("violated");
}

TEST_F(StalledRecorderTest, LaterGroupIsNotProvenForAnEarlierAddition) {
  log_group(6s, 3, make_locator(0, 9), kGroupA);
  log_group(7s, 3, make_locator(0, 9), kNewGroup);
  read_change(3, make_locator(0, 9), true);
  read_change(3, make_locator(0, 9), false);
  read_removal_of_group_a();
  read_change(3, make_locator(0, 9), true);
  expect_status("inconclusive");
}

TEST_F(StalledRecorderTest, LaterGroupDoesNotHideTheGroupOfAnEarlierAddition) {
  log_group(6s, 3, make_locator(0, 9), kNewGroup);
  log_group(7s, 3, make_locator(0, 9), kGroupA);
  read_change(3, make_locator(0, 9), true);
  expect_status("inconclusive");
}

TEST_F(StalledRecorderTest, GroupChangeDoesNotHideAnAdditionThatMayPrecedeIt) {
  for (const NodeIndex node : {1, 2}) remove_locator(4s, node, get_initial_locator(node));
  log_group(6s, 3, make_locator(0, 9), kNewGroup);
  log_group(7s, 0, get_initial_locator(0), kNewGroup);
  read_change(3, make_locator(0, 9), true);
  expect_status("inconclusive");
}

TEST_F(StalledRecorderTest, StallAcrossTheEndOfTheRunIsInconclusive) {
  log_group(6s, 0, get_initial_locator(0), kNewGroup);
  add_entry(10s, EndEntry{});
  read_removal_of_group_a();
  expect_status("inconclusive");
}

}  // namespace
}  // namespace vento

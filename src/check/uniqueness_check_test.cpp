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

}  // namespace
}  // namespace vento

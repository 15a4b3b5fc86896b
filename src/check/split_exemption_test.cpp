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

}  // namespace
}  // namespace vento

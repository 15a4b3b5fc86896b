#include "migration/repair_timer.hpp"

#include <gtest/gtest.h>

#include "group/test_layers.hpp"

namespace vento {
namespace {

constexpr GroupId kGroup = 7;
constexpr GroupId kRoot = 8;

/// A node whose level-1 group and root have closed. The neighbor is in the root.
class RepairTimerTest : public testing::Test, public TestLayers {
 public:
  RepairTimerTest() {
    groups.get_own_state().add_binding({.parent = kGroup, .grant = 3, .deadline = context.now + kLease});
    groups.set_summary(neighbor, {{{kRoot, 2, 1, true}}});
    group.view.is_closed = root.view.is_closed = true;
  }

  /// Returns whether the node founds a network within `duration`.
  bool founds_network_within(Duration duration) {
    for (const Instant end = context.now + duration; context.now < end; context.now += 100ms) {
      groups.poll();
      if (timer.poll()) return true;
    }
    return false;
  }

  void advertise_working_sibling() {
    root.routes.apply_update(neighbor, {.routes = {{{DestinationKind::kChild, 1}, 0, kGroup + 10}}});
  }

  Membership& root = add_working_group(kRoot, 2, {.network_id = 5, .grant = 1});
  Membership& group = add_working_group(kGroup, 1, {.parent = kRoot, .grant = 2});
  Holder holder{context.self, 0, groups.get_own_state()};
  Mover mover{services, holder};
  RepairTimer timer{services, holder, mover};
};

TEST_F(RepairTimerTest, ANodeThatNothingCanAbsorbFoundsAfterTheFoundingDelay) {
  EXPECT_FALSE(founds_network_within(kFoundingDelay));
  EXPECT_TRUE(founds_network_within(1s));
}

TEST_F(RepairTimerTest, ANodeWaitsForTheWorkingChildOfAFailedRoot) {
  advertise_working_sibling();
  EXPECT_FALSE(founds_network_within(19s));
  EXPECT_TRUE(founds_network_within(6s));
}

TEST_F(RepairTimerTest, TheWaitRestartsWhenAWorkingNetworkAppears) {
  advertise_working_sibling();
  EXPECT_FALSE(founds_network_within(15s));
  advertise_network(6);
  EXPECT_FALSE(founds_network_within(15s));
  EXPECT_TRUE(founds_network_within(2s));
}

}  // namespace
}  // namespace vento

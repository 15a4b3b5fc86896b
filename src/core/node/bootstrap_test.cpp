#include "node/bootstrap.hpp"

#include <gtest/gtest.h>

#include "group/test_layers.hpp"

namespace vento {
namespace {

constexpr NetworkId kOldNetwork = 9;
constexpr GroupId kOldGroup = 7;

/// A restarted node whose reclaim gets no answer. Its neighbor is a member of kOldNetwork.
class BootstrapTest : public testing::Test, public TestLayers {
 public:
  BootstrapTest() {
    add_working_group(kOldGroup, 1, {.network_id = kOldNetwork, .grant = 1});
    groups.set_summary(neighbor, {.memberships = {{kOldGroup, 1}}, .network = {30, kOldNetwork}});
    advertise_network(kOldNetwork);
    relay.set_handler<SlotReply>(
        [this](const SlotReply& reply, const Path& return_path) { mover.handle_reply(reply, return_path); });
  }

  /// Polls in the order of Node, until `state` is that of the mover or `timeout` has passed.
  void run_until(Mover::State state, Duration timeout) {
    for (const Instant end = context.now + timeout; context.now < end; context.now += 10ms) {
      context.request_pass();
      context.begin_pass();
      groups.poll();
      services.waves.poll();
      committees.poll();
      bootstrap.poll();
      mover.poll({1});
      relay.poll();
      if (mover.get_state() == state) return;
    }
  }

  CommitteeSet committees{services};
  Mover mover{services, {context.self, 0, groups.get_own_state()}};
  Locator locator{.address = Prefix{kOldNetwork}.to_ipv6().address, .deadline = context.now + kLease};
  Bootstrap bootstrap{services, links, committees, mover, std::nullopt, {locator}, {}};
};

TEST_F(BootstrapTest, ReclaimInAWorkingGroupOutlastsABacklog) {
  run_until(Mover::State::kNotify, kMaxJoinTime - 1s);
  EXPECT_EQ(mover.get_destination(), kOldGroup);
  run_until(Mover::State::kNotify, kJoinTimeout + 1s);
  EXPECT_NE(mover.get_destination(), kOldGroup);
}

TEST_F(BootstrapTest, SlowNotificationOfTheOldNetworkFoundsNoFurtherNetwork) {
  run_until(Mover::State::kNotify, 2 * kMaxJoinTime);
  ASSERT_EQ(mover.get_state(), Mover::State::kNotify);
  const GroupId founded_group = mover.get_destination();
  run_until(Mover::State::kSwitch, kMoveTimeout + 1s);
  EXPECT_EQ(mover.get_destination(), founded_group);
  EXPECT_NE(groups.get_own_state().find_binding(BindingState::kActive), nullptr);
}

TEST_F(BootstrapTest, InheritedLocatorWithoutAGroupEndsOnceAnotherNodeOriginatesItsChild) {
  constexpr GroupId kParent = 20;
  constexpr NetworkId kNetwork = kOldNetwork + 1;
  Membership& parent = add_working_group(kParent, 2, {.network_id = kNetwork, .grant = 2});
  groups.set_summary(neighbor, {.memberships = {{kOldGroup, 1}, {kParent, 2}}});
  const Locator orphan{.address = Prefix{kNetwork}.to_ipv6().address, .deadline = locator.deadline};
  Bootstrap restarted{services, links, committees, mover, std::nullopt, {orphan}, {}};
  // The move to the new slot waits for Notify.
  groups.get_own_state().add_binding(
      {.parent = kOldGroup, .grant = 3, .state = BindingState::kAnnounced, .deadline = locator.deadline});
  const auto poll_after = [&](Duration delay) {
    context.now += delay;
    context.request_pass();
    context.begin_pass();
    groups.poll();
    restarted.poll();
    return restarted.get_inherited_locators();
  };
  ASSERT_EQ(poll_after(0s), std::vector{orphan});
  EXPECT_EQ(poll_after(kStaleRouteLifetime), std::vector{orphan});
  parent.routes.apply_update(neighbor,
                             {.routes = {{{DestinationKind::kChild, 0}, 2 * kFailedGroupCost, 77}}});
  EXPECT_TRUE(poll_after(10ms).empty());
}

TEST_F(BootstrapTest, ReclaimOfOneInheritedLocatorLetsThatOfAnotherGroupDrain) {
  add_working_group(kOldGroup + 1, 1, {.network_id = kOldNetwork + 1, .grant = 2});
  const Locator other{.address = Prefix{kOldNetwork + 1}.to_ipv6().address, .deadline = locator.deadline};
  Bootstrap restarted{services, links, committees, mover, std::nullopt, {other, locator}, {}};
  const auto poll_after = [&](Duration delay) {
    context.now += delay;
    context.request_pass();
    context.begin_pass();
    groups.poll();
    restarted.poll();
    return restarted.get_inherited_locators();
  };
  ASSERT_EQ(poll_after(0s).size(), 2U);
  groups.get_own_state().add_binding(
      {.parent = kOldGroup, .grant = 3, .state = BindingState::kActive, .deadline = locator.deadline});
  EXPECT_EQ(poll_after(10ms), std::vector{other});
  EXPECT_EQ(poll_after(kDrainTime), std::vector{other});
  EXPECT_TRUE(poll_after(2 * kDrainTime).empty());
}

}  // namespace
}  // namespace vento

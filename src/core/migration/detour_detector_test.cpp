#include "migration/detour_detector.hpp"

#include <gtest/gtest.h>

#include "group/test_layers.hpp"

namespace vento {
namespace {

constexpr GroupId kGroup = 7;

/// A connectivity identity that attached 5 s ago.
class DetourDetectorTest : public testing::Test, public TestLayers {
 public:
  DetourDetectorTest() { context.now += 5s; }

  bool is_detour_after_notice(Duration age) {
    relay.send_message({}, LossNotice{kGroup, age});
    relay.poll();
    detector.poll();
    return group.is_detour;
  }

  Membership& group = *groups.found_group(kGroup, 1);
  DetourDetector detector{services};
};

TEST_F(DetourDetectorTest, OnlyALossBeforeTheAttachmentMakesADetour) {
  EXPECT_FALSE(is_detour_after_notice(5s));
  context.now += kDetourLifetime;
  detector.poll();
  EXPECT_TRUE(is_detour_after_notice(kDetourLifetime + 5001ms));
}

TEST_F(DetourDetectorTest, ClockDriftDoesNotMoveARepeatedLossBeforeTheAttachment) {
  for (Duration age = 4980ms; age < 15s; age += 1008ms) {
    EXPECT_FALSE(is_detour_after_notice(age));
    context.now += 1s;
  }
  EXPECT_TRUE(is_detour_after_notice(16s));
}

TEST_F(DetourDetectorTest, ADetourEndsWithoutFurtherNotices) {
  ASSERT_TRUE(is_detour_after_notice(6s));
  context.now += kDetourLifetime - 1ms;
  detector.poll();
  EXPECT_TRUE(group.is_detour);
  context.now += 1ms;
  detector.poll();
  EXPECT_FALSE(group.is_detour);
}

TEST_F(DetourDetectorTest, ARestartedMemberIsNoDetour) {
  groups.accept_former_memberships({{kGroup}});
  groups.update_standing(group, false);
  EXPECT_FALSE(is_detour_after_notice(6s));
}

TEST_F(DetourDetectorTest, AMemberBehindADetourFailsAlthoughItReachesTheQuorum) {
  groups.set_summary(neighbor, {{{kGroup, 1}}});
  for (const std::uint32_t cost : {0U, kFailedGroupCost}) {
    const Route coordinator{{DestinationKind::kVoter, 5}, cost, VoterState{1, false, true}.to_value()};
    group.routes.apply_update(neighbor, {.routes = {coordinator}, .is_complete = true});
    context.now += kMaxSelectionDelay;
    groups.poll();
    EXPECT_FALSE(group.is_failed()) << "a route that bypasses the detour may still arrive";
    context.now += kFailureDelay;
    groups.poll();
    EXPECT_TRUE(group.routes.has_quorum());
    EXPECT_EQ(group.is_failed(), cost != 0);
  }
}

}  // namespace
}  // namespace vento

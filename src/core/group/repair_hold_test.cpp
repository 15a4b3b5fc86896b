#include "group/repair_hold.hpp"

#include <gtest/gtest.h>

namespace vento {
namespace {

using enum RepairHold::State;

constexpr Duration kIsolatedHoldTime = kMaxRepairHoldTime - kMaxUnreportedSplitAge;

class RepairHoldTest : public testing::Test {
 public:
  void stay_in_state(RepairHold::State state, Duration duration) {
    hold.set_state(state, now, now - silence);
    now += duration;
  }
  Duration get_hold_time(RepairHold::State state) {
    hold.set_state(state, now, now - silence);
    return hold.get_end_time() - now;
  }

  Instant now{1h};
  Duration silence{};
  RepairHold hold;
};

TEST_F(RepairHoldTest, FailuresAddUpUntilTheConnectionHasLasted) {
  stay_in_state(kFailed, 4s);
  stay_in_state(kConnected, kRepairHoldTime - 1ms);
  EXPECT_EQ(hold.get_end_time(), kNever);
  EXPECT_EQ(get_hold_time(kFailed), kRepairHoldTime - 4s);
  stay_in_state(kConnected, kRepairHoldTime);
  EXPECT_EQ(get_hold_time(kFailed), kRepairHoldTime);
}

TEST_F(RepairHoldTest, CountsFromTheSuspicionButOutlastsTheFailure) {
  hold.set_state(kFailed, now, now, kFailureDelay + 4s);
  EXPECT_EQ(hold.get_end_time() - now, kRepairHoldTime - 4s);
  stay_in_state(kConnected, kRepairHoldTime);
  hold.set_state(kFailed, now, now, kMaxDetectionDelay);
  EXPECT_EQ(hold.get_end_time() - now, kMinRepairHoldTime);
}

TEST_F(RepairHoldTest, TheSilenceBeforeAFailureIsNoConnection) {
  silence = 9s;
  stay_in_state(kFailed, 4s);
  stay_in_state(kConnected, kRepairHoldTime + silence - 1ms);
  EXPECT_EQ(get_hold_time(kFailed), kRepairHoldTime - 4s);
  stay_in_state(kConnected, kRepairHoldTime + silence);
  EXPECT_EQ(get_hold_time(kFailed), kRepairHoldTime);
}

TEST_F(RepairHoldTest, AnIsolatedNodeWaitsLongerAndGivesAReturningNeighborTime) {
  EXPECT_EQ(get_hold_time(kIsolated), kIsolatedHoldTime);
  stay_in_state(kIsolated, 15s);
  EXPECT_EQ(get_hold_time(kFailed), kMinRepairHoldTime);
}

TEST_F(RepairHoldTest, TheHoldOfAnIsolatedNodeCountsFromItsLinkFailure) {
  silence = 16s;
  EXPECT_EQ(get_hold_time(kIsolated), kIsolatedHoldTime - silence);
}

TEST_F(RepairHoldTest, AFailureBeforeTheIsolationDoesNotExtendTheHold) {
  stay_in_state(kFailed, 4s);
  silence = 6s;
  EXPECT_EQ(get_hold_time(kIsolated), kIsolatedHoldTime - silence);
}

TEST_F(RepairHoldTest, AFlappingLinkCannotExtendTheHoldBeyondItsMaximum) {
  for (Duration time{}; time + 2s <= kIsolatedHoldTime; time += 2s) {
    stay_in_state(kIsolated, 1s);
    stay_in_state(kFailed, 1s);
  }
  EXPECT_EQ(get_hold_time(kIsolated), 1s);
  EXPECT_EQ(get_hold_time(kFailed), 1s);
}

}  // namespace
}  // namespace vento

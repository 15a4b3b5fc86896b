#include "check/host_clocks.hpp"

#include <gtest/gtest.h>

namespace vento {
namespace {

class HostClocksTest : public testing::Test {
 public:
  /// Adds one interval of a chain of three hosts, whose clocks are ahead by `offsets`.
  void add_interval(Duration time, Duration forward_delay, Duration backward_delay) {
    for (HostIndex host = 0; host < 2; ++host) {
      const Duration difference = offsets.at(host + 1) - offsets.at(host);
      clocks.add_tunnel(time, host + 1, {host, forward_delay + difference, forward_delay + difference});
      clocks.add_tunnel(time, host, {host + 1, backward_delay - difference, backward_delay - difference});
    }
  }

  /// Returns how far apart the corrected clocks of the chain's ends are at the true `time`.
  [[nodiscard]] Duration get_residual(Duration time) const {
    return abs(clocks.correct_time(0, time + offsets[0]) - clocks.correct_time(2, time + offsets[2]));
  }

  std::array<Duration, 3> offsets{30ms, -20ms, 5ms};
  HostClocks clocks;
};

TEST_F(HostClocksTest, SymmetricDelaysGiveExactOffsets) {
  add_interval(2500ms, 2ms, 2ms);
  EXPECT_LT(clocks.estimate_offsets().value_or(1s), 3ms);
  EXPECT_EQ(get_residual(1s), 0s);
  EXPECT_EQ(clocks.correct_time(0, 1s), 1s);
  EXPECT_EQ(clocks.get_max_delay(), 2ms);
}

TEST_F(HostClocksTest, BoundCoversAsymmetricDelays) {
  add_interval(2500ms, 10ms, 0ms);
  const Duration error = clocks.estimate_offsets().value_or(0s);
  EXPECT_EQ(get_residual(1s), 10ms);
  EXPECT_GE(2 * error, 10ms);
}

TEST_F(HostClocksTest, StandingQueueCountsAsDelayAndNotAsOffset) {
  add_interval(2500ms, 2ms, 2ms);
  add_interval(7500ms, 3s, 2ms);
  add_interval(12500ms, 2ms, 2ms);
  EXPECT_LT(clocks.estimate_offsets().value_or(1s), 3ms);
  EXPECT_EQ(get_residual(7s), 0s);
  EXPECT_EQ(clocks.get_max_delay(), 3s);
}

TEST_F(HostClocksTest, BoundCoversSteppedClock) {
  add_interval(2500ms, 2ms, 2ms);
  offsets[2] += 40ms;
  add_interval(7500ms, 3ms, 3ms);
  EXPECT_GE(clocks.estimate_offsets().value_or(0s), 40ms);
  EXPECT_EQ(get_residual(8s), 0s);
}

TEST_F(HostClocksTest, UnmeasuredHostPreventsCorrection) {
  add_interval(2500ms, 2ms, 2ms);
  clocks.add_host(3);
  EXPECT_FALSE(clocks.estimate_offsets());
}

}  // namespace
}  // namespace vento

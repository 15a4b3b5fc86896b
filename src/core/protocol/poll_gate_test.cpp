#include "protocol/poll_gate.hpp"

#include <gtest/gtest.h>

namespace vento {
namespace {

class PollGateTest : public testing::Test {
 public:
  /// Runs `pass_count` passes, and returns how many of them called the step.
  int run_passes(int pass_count) {
    int step_count = 0;
    const auto step = [&] {
      ++step_count;
      context.has_reached(timer);
      output = input;
    };
    while (pass_count-- > 0) {
      context.request_pass();
      context.begin_pass();
      gate.poll(context, input_version, step, [&] { return output; });
    }
    return step_count;
  }

  Context context{Instant(1h), kDefaultGroupSizes, 300s, {1}};
  PollGate gate;
  std::uint64_t input_version = 0;
  Instant timer = context.now + 10s;
  int input = 0;
  int output = 0;
};

TEST_F(PollGateTest, StepRunsOnlyAfterAChange) {
  EXPECT_EQ(run_passes(10), 2);
  ++input_version;
  EXPECT_EQ(run_passes(10), 2);
  gate.open();
  EXPECT_EQ(run_passes(10), 2);
}

TEST_F(PollGateTest, TimerOfASkippedStepStaysScheduled) {
  run_passes(10);
  EXPECT_EQ(context.get_next_pass(), timer);
  context.now = timer;
  EXPECT_EQ(run_passes(10), 2);
  EXPECT_EQ(context.get_next_pass(), kNever);
}

TEST_F(PollGateTest, VerificationFindsAnInputWithoutAVersion) {
  context.verifies_skipped_polls = true;
  EXPECT_EQ(run_passes(10), 10);
  ++input;
  EXPECT_DEATH(run_passes(1), "a skipped poll changes no state");
  --input;
  timer -= 1s;
  EXPECT_DEATH(run_passes(1), "a skipped poll requests no earlier pass");
}

}  // namespace
}  // namespace vento

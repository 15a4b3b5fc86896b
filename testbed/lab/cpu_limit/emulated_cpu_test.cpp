#include "cpu_limit/emulated_cpu.hpp"

#include <gmock/gmock.h>

namespace vento::lab {
namespace {

using testing::ElementsAre;

class EmulatedCpuTest : public testing::Test {
 protected:
  std::array<ProfileBin, 2> bins_{};
  EmulatedCpu cpu_{bins_, 1};
};

TEST_F(EmulatedCpuTest, WorkQueuesBehindEarlierWorkAndSpansBins) {
  cpu_.end_idle_period(0.5);
  cpu_.add_work(Activity::kCompute, 0.75, 0.5);
  cpu_.end_idle_period(0.75);
  cpu_.add_work(Activity::kSend, 0.25, 0.75);
  EXPECT_EQ(cpu_.get_finish_time_s(), 1.5);
  EXPECT_THAT(bins_[0], ElementsAre(500'000'000, 0, 0, 0, 0));
  EXPECT_THAT(bins_[1], ElementsAre(250'000'000, 250'000'000, 0, 0, 0));
}

TEST_F(EmulatedCpuTest, OnlyTheHostsDelayBeyondTheWorkIsStolen) {
  cpu_.add_work(Activity::kCompute, 0.25, 0.125);
  cpu_.add_work(Activity::kCompute, 0.25, 0.75);
  EXPECT_EQ(cpu_.get_finish_time_s(), 0.75);
  EXPECT_THAT(bins_[0], ElementsAre(500'000'000, 0, 0, 0, 250'000'000));
}

TEST_F(EmulatedCpuTest, WorkAfterTheLastBinStillTakesTime) {
  cpu_.end_idle_period(7);
  cpu_.add_work(Activity::kCompute, 2, 7);
  EXPECT_EQ(cpu_.get_finish_time_s(), 9);
  EXPECT_THAT(bins_[1], testing::Each(0));
}

}  // namespace
}  // namespace vento::lab

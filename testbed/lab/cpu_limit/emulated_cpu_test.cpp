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
  cpu_.add_idle_period(0, 0.5);
  cpu_.add_work(Activity::kCompute, 0.75, 0.5);
  cpu_.add_idle_period(0.5, 0.75);
  cpu_.add_work(Activity::kSend, 0.25, 0.75);
  EXPECT_EQ(cpu_.get_finish_time_s(), 1.5);
  EXPECT_THAT(bins_[0], ElementsAre(500'000'000, 0, 0, 0, 0));
  EXPECT_THAT(bins_[1], ElementsAre(250'000'000, 250'000'000, 0, 0, 0));
}

TEST_F(EmulatedCpuTest, OnlyTheHostsDelayBeyondTheWorkIsStolen) {
  cpu_.add_work(Activity::kCompute, 0.25, 0.125);
  cpu_.add_work(Activity::kCompute, 0.25, 0.75);
  cpu_.add_idle_period(0.75, 1);
  EXPECT_EQ(cpu_.get_finish_time_s(), 1);
  EXPECT_THAT(bins_[0], ElementsAre(500'000'000, 0, 0, 0,
                                    testing::AllOf(testing::Ge(249'999'990U), testing::Le(250'000'000U))));
}

TEST_F(EmulatedCpuTest, LaterWorkMakesUpForALateWakeup) {
  cpu_.add_work(Activity::kCompute, 0.25, 0.26);
  cpu_.add_work(Activity::kCompute, 0.25, 0.26);
  EXPECT_EQ(cpu_.get_finish_time_s(), 0.5);
  EXPECT_THAT(bins_[0], ElementsAre(500'000'000, 0, 0, 0, 0));
}

TEST_F(EmulatedCpuTest, WorkAfterTheLastBinStillTakesTime) {
  cpu_.add_idle_period(0, 7);
  cpu_.add_work(Activity::kCompute, 2, 7);
  EXPECT_EQ(cpu_.get_finish_time_s(), 9);
  EXPECT_THAT(bins_[1], testing::Each(0));
}

}  // namespace
}  // namespace vento::lab

#include "relay/transmit_queue.hpp"

#include <gtest/gtest.h>

namespace vento::lab {
namespace {

TEST(TransmitQueueTest, SendersShareTheMediumButNotTheQueue) {
  std::mt19937_64 generator{1};
  Medium medium{.rate_kbit = 8000, .frame_overhead_s = 150e-6};
  TransmitQueue hub;
  TransmitQueue station;
  EXPECT_NEAR(hub.add_frame(medium, 1000, 8000, 2000, 0, generator).value_or(0), 0.00115, 1e-9);
  EXPECT_NEAR(hub.add_frame(medium, 1000, 8000, 2000, 0, generator).value_or(0), 0.0023, 1e-9);
  EXPECT_EQ(hub.add_frame(medium, 1000, 8000, 2000, 0, generator), std::nullopt);
  EXPECT_NEAR(station.add_frame(medium, 1000, 800, 2000, 0, generator).value_or(0), 0.01245, 1e-9);
  EXPECT_TRUE(hub.add_frame(medium, 1000, 8000, 2000, 0.002, generator).has_value());
}

TEST(TransmitQueueTest, BackgroundTrafficGivesTheWaitOfAnMD1Queue) {
  constexpr int kFrameCount = 5000;
  std::mt19937_64 generator{1};
  // A background frame takes 1 ms.
  Medium medium{.rate_kbit = 12000, .background_percent = 80};
  TransmitQueue queue;
  double total_wait_s = 0;
  for (int index = 0; index < kFrameCount; ++index)
    total_wait_s += queue.add_frame(medium, 1, 12000, 100, index, generator).value_or(1000);
  EXPECT_NEAR(total_wait_s / kFrameCount, 0.001 * 0.8 / (2 * (1 - 0.8)), 0.0002);
}

}  // namespace
}  // namespace vento::lab

#include "relay/transmit_queue.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>

namespace vento::lab {
namespace {

TEST(TransmitQueueTest, SendersShareTheMediumButNotTheQueue) {
  std::mt19937_64 generator{1};
  Medium medium{.rate_kbit = 8000, .frame_overhead_s = 150e-6};
  TransmitQueue hub;
  TransmitQueue station;
  EXPECT_NEAR(hub.add_frame(medium, {.size = 1000}, 8000, 2000, 0, generator).value_or(Transmission{}).wait_s,
              0.00115, 1e-9);
  EXPECT_NEAR(hub.add_frame(medium, {.size = 1000}, 8000, 2000, 0, generator).value_or(Transmission{}).wait_s,
              0.0023, 1e-9);
  EXPECT_FALSE(hub.add_frame(medium, {.size = 1000}, 8000, 2000, 0, generator));
  EXPECT_NEAR(
      station.add_frame(medium, {.size = 1000}, 800, 2000, 0, generator).value_or(Transmission{}).wait_s,
      0.01245, 1e-9);
  EXPECT_TRUE(hub.add_frame(medium, {.size = 1000}, 8000, 2000, 0.002, generator).has_value());
}

TEST(TransmitQueueTest, BackgroundTrafficGivesTheWaitOfAnMD1Queue) {
  constexpr int kFrameCount = 5000;
  std::mt19937_64 generator{1};
  // A background frame takes 1 ms.
  Medium medium{.rate_kbit = 12000, .background_percent = 80};
  TransmitQueue queue;
  double total_wait_s = 0;
  for (int index = 0; index < kFrameCount; ++index)
    total_wait_s += queue.add_frame(medium, {.size = 1}, 12000, 100, index, generator)
                        .value_or(Transmission{1000})
                        .wait_s;
  EXPECT_NEAR(total_wait_s / kFrameCount, 0.001 * 0.8 / (2 * (1 - 0.8)), 0.0002);
}

/// Frames of 200 bytes on a link that carries 5,000 of them a second and queues 80.
class LagTest : public testing::Test {
 protected:
  struct Arrival {
    double time_s;
    double lag_s;
  };

  /// Adds 4 s of evenly spaced frames. If `stall_s` is positive, their host runs only at its multiples.
  void add_stream(double frames_per_s, double stall_s) {
    for (int index = 0; index < 4 * frames_per_s; ++index) {
      const double nominal_s = index / frames_per_s;
      const double time_s = stall_s > 0 ? std::ceil(nominal_s / stall_s) * stall_s : nominal_s;
      arrivals_.push_back({time_s, time_s - nominal_s});
    }
  }

  /// Passes the frames through one link, and replaces them with those that it delivers.
  int count_drops(bool knows_lag = true) {
    std::ranges::stable_sort(arrivals_, {}, &Arrival::time_s);
    std::mt19937_64 generator{1};
    Medium medium{.rate_kbit = 8000};
    TransmitQueue queue;
    int drop_count = 0;
    for (const auto [time_s, lag_s] : std::exchange(arrivals_, {})) {
      const FrameInfo frame{.size = 200, .lag_s = knows_lag ? lag_s : 0};
      if (const auto transmission = queue.add_frame(medium, frame, 8000, 16000, time_s, generator)) {
        arrivals_.push_back({time_s + transmission->wait_s, transmission->lag_s});
      } else {
        ++drop_count;
      }
    }
    return drop_count;
  }

  std::vector<Arrival> arrivals_;
};

TEST_F(LagTest, StallsOverflowAQueueOnlyIfTheLagIsUnknown) {
  add_stream(2000, 0.2);
  EXPECT_GT(count_drops(false), 6000);
  arrivals_.clear();
  add_stream(2000, 0.2);
  EXPECT_EQ(count_drops(), 0);
}

TEST_F(LagTest, BurstLeavesAtTheRateAndDisplacesNoFrameOnLaterLinks) {
  add_stream(1500, 0.5);
  for (int hop = 0; hop < 3; ++hop) {
    add_stream(700, 0.07 * hop);
    EXPECT_EQ(count_drops(), 0);
    for (std::size_t index = 1; index < arrivals_.size(); ++index)
      ASSERT_GT(arrivals_[index].time_s - arrivals_[index - 1].time_s, 0.0002 - 1e-9);
  }
}

TEST_F(LagTest, OverloadDropsItsExcessWhateverTheLag) {
  // 7,500 frames a second exceed the rate by 10,000 frames in 4 s, of which the queue holds 80.
  for (const double stall_s : {0.0, 0.03, 0.5}) {
    arrivals_.clear();
    add_stream(7500, stall_s);
    EXPECT_NEAR(count_drops(), 9920, 2) << stall_s;
    arrivals_.clear();
    add_stream(4000, stall_s);
    add_stream(3500, 0);
    EXPECT_NEAR(count_drops(), 9920, 80) << stall_s;
  }
}

TEST_F(LagTest, BurstThatNoStallCausedFillsTheQueueOnce) {
  for (const double lag_s : {0.0, 0.05, 1.0}) {
    arrivals_.clear();
    // An error in the measured lag puts each frame before its predecessor.
    for (int index = 0; index < 300; ++index) arrivals_.push_back({2, lag_s + index * 1e-7});
    EXPECT_NEAR(count_drops(), 220, 1) << lag_s;
  }
}

}  // namespace
}  // namespace vento::lab

#include "flood_limiter.hpp"

#include <gtest/gtest.h>

namespace vento {
namespace {

constexpr PacketClass kHellos{3, false};

class FloodLimiterTest : public testing::Test {
 protected:
  [[nodiscard]] std::uint32_t get_ratio() const {
    const LinkSocket::SamplingRatios ratios = limiter.list_sampling_ratios();
    return ratios.contains(kHellos) ? ratios.at(kHellos) : 1;
  }

  /// Offers `packet_rate` packets a second for 3 s, and returns how many the kernel would deliver.
  int offer_packets(int packet_rate, int useful_percent) {
    int delivered_count = 0;
    for (int index = 0; index < 3 * packet_rate; ++index) {
      now += Duration(1s) / packet_rate;
      if (index % get_ratio() == 0)
        limiter.record_packet(now, now, kHellos, ++delivered_count % 100 < useful_percent);
      if ((index + 1) % packet_rate == 0) limiter.poll(now);
    }
    return delivered_count;
  }

  FloodLimiter limiter;
  Instant now{1h};
};

TEST_F(FloodLimiterTest, SamplesAFloodUntilItEnds) {
  offer_packets(50'000, 0);
  EXPECT_LE(offer_packets(50'000, 0), 3 * 256);
  EXPECT_EQ(limiter.list_sampling_ratios().size(), 1U);
  offer_packets(1, 100);
  EXPECT_EQ(get_ratio(), 1U);
}

TEST_F(FloodLimiterTest, DeliversFewUselessPacketsAndMostlyUsefulOnes) {
  EXPECT_EQ(offer_packets(1000, 0), 3000);
  EXPECT_EQ(offer_packets(20'000, 20), 60'000);
}

TEST_F(FloodLimiterTest, BacklogFromBeforeAChangeDoesNotCount) {
  for (int index = 0; index < 5000; ++index)
    limiter.record_packet(now + 10s, now + 100us * index, kHellos, false);
  EXPECT_EQ(get_ratio(), 128U);
}

}  // namespace
}  // namespace vento

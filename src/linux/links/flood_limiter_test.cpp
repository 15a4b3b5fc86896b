#include "links/flood_limiter.hpp"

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
  // One step leaves at most one of the 10,000 packets a second.
  EXPECT_EQ(get_ratio(), 16384U);
}

TEST_F(FloodLimiterTest, ASlowReaderGetsASampleThatItCanRead) {
  int read_count = 0;
  for (const Instant start = now; get_ratio() == 1; ++read_count)
    limiter.record_packet(now += 20ms, start + 20us * read_count, kHellos, false);
  EXPECT_EQ(read_count, 64);
  EXPECT_LE(offer_packets(50'000, 0), 3 * 2);
  for (int second = 0; second < 24; second += 3) offer_packets(1, 100);
  EXPECT_EQ(get_ratio(), 1U);
}

TEST_F(FloodLimiterTest, ASlowReaderGetsAllAnswersOfASector) {
  for (int round = 0; round < 10; ++round, now += 100ms) {
    for (int station = 0; station < 50; ++station)
      limiter.record_packet(now + 1s, now + 100us * station, kHellos, false);
  }
  EXPECT_EQ(get_ratio(), 1U);
}

}  // namespace
}  // namespace vento

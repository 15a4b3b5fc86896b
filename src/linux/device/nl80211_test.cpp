#include "device/nl80211.hpp"

#include <gtest/gtest.h>
#include <linux/nl80211.h>

namespace vento {
namespace {

/// The arguments and the result are in kbit/s. An argument of 0 omits its attribute.
std::int64_t parse_rates(std::uint32_t expected_rate, std::uint32_t transmit_rate,
                         std::uint32_t receive_rate) {
  alignas(nlmsghdr) std::array<char, 256> buffer{};
  nlmsghdr& message = *mnl_nlmsg_put_header(buffer.data());
  if (expected_rate != 0) put_attribute(message, NL80211_STA_INFO_EXPECTED_THROUGHPUT, expected_rate);
  for (const auto& [type, rate] : {std::pair{NL80211_STA_INFO_TX_BITRATE, transmit_rate},
                                   std::pair{NL80211_STA_INFO_RX_BITRATE, receive_rate}}) {
    if (rate == 0) continue;
    nlattr* rate_info = mnl_attr_nest_start(&message, type);
    put_attribute(message, NL80211_RATE_INFO_BITRATE32, rate / 100);
    mnl_attr_nest_end(&message, rate_info);
  }
  return parse_station_rate({message, 0}) / 125;
}

TEST(StationRate, IsTheExpectedThroughput) {
  EXPECT_EQ(parse_rates(48'000, 144'400, 144'400), 48'000);
  EXPECT_EQ(parse_rates(48'000, 0, 0), 48'000);
}

TEST(StationRate, DoesNotExceedTheTransmitBitRate) { EXPECT_EQ(parse_rates(48'000, 1'000, 144'400), 1'000); }

TEST(StationRate, IsHalfOfTheHigherBitRateWithoutAnEstimate) {
  EXPECT_EQ(parse_rates(0, 6'000, 866'600), 433'300);
  EXPECT_EQ(parse_rates(0, 9'607'800, 0), 4'803'900);
}

TEST(StationRate, IsZeroWithoutAnyRate) { EXPECT_EQ(parse_rates(0, 0, 0), 0); }

}  // namespace
}  // namespace vento

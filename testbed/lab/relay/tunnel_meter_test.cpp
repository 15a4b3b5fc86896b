#include "relay/tunnel_meter.hpp"

#include <gtest/gtest.h>

namespace vento::lab {
namespace {

constexpr int kLink = 7;
constexpr int kSenderHost = 3;

TEST(TunnelMeterTest, CountsGapsButNotReorderingOrRestarts) {
  TunnelMeter sender;
  TunnelMeter receiver;
  std::array<TunnelHeader, 10> headers;
  for (TunnelHeader& header : headers) header = sender.create_header(kLink, 0.5);
  for (const int index : {2, 3, 9, 5}) receiver.receive_header(kLink, kSenderHost, headers.at(index), 1);
  receiver.receive_header(kLink, kSenderHost, TunnelMeter().create_header(kLink, 1), 1);
  const auto lines = receiver.take_lines(2);
  ASSERT_EQ(lines.size(), 1);
  EXPECT_EQ(lines[0].at("count"), 4);
  EXPECT_TRUE(receiver.take_lines(3).empty());
}

TEST(TunnelMeterTest, ReportsDelayRangeOncePerInterval) {
  TunnelMeter sender;
  TunnelMeter receiver;
  receiver.take_lines(0);
  receiver.receive_header(kLink, kSenderHost, sender.create_header(kLink, 1.25), 1);
  receiver.receive_header(kLink, kSenderHost, sender.create_header(kLink, 2), 4);
  EXPECT_TRUE(receiver.take_lines(4).empty());
  const Json expected{
      {"type", "tunnel"}, {"t", 2.5}, {"sender", kSenderHost}, {"min_delay_s", -0.25}, {"max_delay_s", 2}};
  EXPECT_EQ(receiver.take_lines(5), std::vector<Json>(1, expected));
  EXPECT_TRUE(receiver.take_lines(10).empty());
}

TEST(TunnelMeterTest, LagIsTheDelayBeyondTheLeastRecentOne) {
  TunnelMeter sender;
  TunnelMeter receiver;
  EXPECT_EQ(receiver.receive_header(kLink, kSenderHost, sender.create_header(kLink, 1.25), 1), 0);
  receiver.take_lines(5);
  EXPECT_EQ(receiver.receive_header(kLink, kSenderHost, sender.create_header(kLink, 5), 6), 1.25);
}

}  // namespace
}  // namespace vento::lab

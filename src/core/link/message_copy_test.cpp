#include <gtest/gtest.h>

#include "link/test_network.hpp"

namespace vento::link_test {
namespace {

/// Returns the number of packets in which a link without loss sends one routing message.
std::size_t count_packets(const Conditions& conditions, bool requests_copy) {
  constexpr std::size_t kMessageSize = 300;
  Network network(1, conditions);
  network.wait_for_adjacency();
  network.run_busy_for(30s);
  Host& host = network.left;
  host.sent_packets.clear();
  host.messages_to_produce.push_back(draw_message(host.message_random, kMessageSize));
  host.link->request_transmission(host.neighbor);
  if (requests_copy) host.link->request_copy(host.neighbor);
  network.run_for(1s);
  EXPECT_EQ(network.right.messages[Priority::kRouting].size(), 1U);
  return std::ranges::count_if(host.sent_packets, [](const auto& sent) {
    return sent.second.payload.size() > kMessageSize && sent.second.payload.size() < 2 * kMessageSize;
  });
}

TEST(MessageCopy, OnlyAFastLinkSendsIt) {
  EXPECT_EQ(count_packets({.delay = 1ms, .rate_kbit = 20'000}, false), 1U);
  EXPECT_EQ(count_packets({.delay = 1ms, .rate_kbit = 20'000}, true), 2U);
  // There, the probe timer may repeat the message.
  constexpr Conditions kSlowLink{.delay = 25ms, .rate_kbit = 256};
  EXPECT_EQ(count_packets(kSlowLink, true), count_packets(kSlowLink, false));
}

}  // namespace
}  // namespace vento::link_test

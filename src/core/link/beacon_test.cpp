// Liveness on a shared segment. All times are simulated.
#include <gtest/gtest.h>

#include "link/test_network.hpp"

namespace vento::link_test {
namespace {

std::uint64_t count_idle_packets(const Conditions& conditions, std::size_t host_count) {
  Network network(1, conditions, host_count);
  const auto count_packets = [&] {
    std::uint64_t packet_count = 0;
    for (const Host& host : network.hosts) packet_count += host.link->get_counters().sent_packet_count;
    return packet_count;
  };
  network.run_for(60s);
  const std::uint64_t initial_count = count_packets();
  network.run_for(100s);
  for (const Host& host : network.hosts) EXPECT_EQ(host.down_count, 0);
  return count_packets() - initial_count;
}

TEST(BeaconTest, IdleSegmentSendsOnlyBeacons) {
  EXPECT_LT(count_idle_packets({}, 10), 300U);
  EXPECT_LT(count_idle_packets({}, 40), 600U);
}

TEST(BeaconTest, LostBeaconCostsOneProbe) {
  // 20 nodes send 500 beacons to 19 receivers each, and a probe has an acknowledgment.
  EXPECT_LT(count_idle_packets({.multicast_loss_percent = 10}, 20), 600U + 2 * 500 * 19 / 10);
}

TEST(BeaconTest, BothEndsDetectAOneWayCutOfAnIdleLink) {
  for (int seed = 0; seed < 10; ++seed) {
    Network network(seed, {}, 6);
    network.run_for(60s + network.draw_duration(10s));
    ASSERT_TRUE(network.right.link->has_beacons(network.right.neighbor));
    network.left.conditions.loss_percent = 100;
    EXPECT_TRUE(network.run_until(
        12s, [&] { return network.right.down_count == 1 && network.left.down_count == 5; }));
  }
}

TEST(BeaconTest, ReplayedBeaconKeepsNoAdjacency) {
  Network network(1, {}, 6);
  network.run_for(60s);
  const auto is_hello = [](const auto& sent) { return sent.second.destination == kLinkMulticastGroup; };
  const Bytes beacon =
      std::find_if(network.left.sent_packets.rbegin(), network.left.sent_packets.rend(), is_hello)
          ->second.payload;
  network.left.stalled_until = network.now + 1h;
  for (int second = 0; second < 12; ++second) {
    network.right.link->receive_packet(network.now, kInterface, network.left.interface.link_local_address,
                                       beacon);
    network.run_for(1s);
  }
  EXPECT_EQ(network.right.down_count, 1);
}

}  // namespace
}  // namespace vento::link_test

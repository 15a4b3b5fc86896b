// Replayed and delayed hellos. All times are simulated.
#include "link/hello_filter.hpp"

#include <gtest/gtest.h>

#include "link/multicast_meter.hpp"
#include "link/test_network.hpp"

namespace vento::link_test {
namespace {

/// Repeats every seventh hello of the right host after `delay`, for a minute. Returns the cost changes.
int count_cost_changes_in_replay(Duration delay) {
  Network network(1);
  network.run_busy_for(delay + 10s);
  EXPECT_EQ(network.take_cost_change_count(), 2);
  std::vector<std::pair<Instant, Packet>> hellos;
  std::ranges::copy_if(network.right.sent_packets, std::back_inserter(hellos), [&](const auto& sent) {
    return sent.second.destination == kLinkMulticastGroup && sent.first + delay > network.now &&
           sent.first + delay < network.now + 1min;
  });
  EXPECT_GT(hellos.size(), 80U);
  for (std::size_t index = 0; index < hellos.size(); index += 7) {
    network.run_busy_for(hellos[index].first + delay - network.now);
    network.left.link->receive_packet(network.now, kInterface, network.right.interface.link_local_address,
                                      hellos[index].second.payload);
  }
  return network.take_cost_change_count();
}

TEST(HelloFilter, ReplayedHellosDoNotChangeTheCost) {
  for (const Duration delay : {70s, 100s, 120s}) EXPECT_EQ(count_cost_changes_in_replay(delay), 0);
}

TEST(HelloFilter, RejectsAReplayAfterTheTimestampHasWrapped) {
  const Instant start(1h);
  link_detail::HelloFilter filter(start, 0);
  EXPECT_TRUE(filter.accept_hello(start, {.timestamp = 0, .hello_index = 9000}));
  EXPECT_FALSE(filter.accept_hello(start + 1s, {.timestamp = 1'000'000, .hello_index = 400}));
  EXPECT_TRUE(filter.accept_hello(start + 2s, {.timestamp = 2'000'000, .hello_index = 9001}));
}

TEST(HelloFilter, RejectsAHelloFromBeforeTheSession) {
  const Instant start(1h);
  link_detail::HelloFilter filter(start, UINT32_MAX - 10);
  EXPECT_FALSE(filter.accept_hello(start, {.timestamp = UINT32_MAX - 20, .hello_index = 254}));
  EXPECT_TRUE(filter.accept_hello(start, {.timestamp = UINT32_MAX, .hello_index = 255}));
  EXPECT_FALSE(filter.accept_hello(start + 1s, {.timestamp = UINT32_MAX, .hello_index = 255}));
}

TEST(MulticastMeter, ADelayedHelloIsNotLost) {
  link_detail::MulticastMeter meter;
  for (std::uint8_t index = 0; index < 100; ++index) {
    meter.record_gap(index + 3);
    meter.record_hello(index);
  }
  EXPECT_LT(meter.get_loss(), 0.05F);
}

}  // namespace
}  // namespace vento::link_test

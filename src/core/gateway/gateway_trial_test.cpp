#include "gateway/gateway_trial.hpp"

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "gateway/gateway_selector.hpp"

namespace vento {
namespace {

constexpr Ipv6Address kLiveHost{0x20, 1};
constexpr Ipv6Address kAbsentHost{0x20, 2};

class GatewayTrialTest : public testing::Test {
 protected:
  /// Sends `packets` at every poll, until a gateway wins. Those in `delivering` get replies from kLiveHost.
  std::optional<GatewayId> run_for(Duration duration) {
    for (const Instant end = now + duration; now < end; now += kSelectorPollInterval) {
      const std::optional<GatewayId> id = trial.poll(now, input);
      for (const SampledPacket& packet : packets) {
        if (trial.needs_packets(now)) trial.handle_sent_packet(now, packet);
      }
      if (!id) continue;
      for (const SampledPacket& copy : trial.handle_acceptance(now, {*id})) {
        ++copy_count;
        if (copy.destination != kLiveHost || !delivering.contains(*id)) continue;
        if (const auto winner = trial.handle_reply(now, kLiveHost)) return winner->id;
      }
    }
    return std::nullopt;
  }

  Instant now{1h};
  GatewayTrial trial;
  GatewayTrial::Input input{.gateway = 1, .alternatives = {2, 3}, .has_sent = true};
  std::vector<SampledPacket> packets{{.destination = kLiveHost, .is_request = true}};
  std::set<GatewayId> delivering{2, 3};
  int copy_count = 0;
};

TEST_F(GatewayTrialTest, FirstAlternativeThatDeliversWins) {
  EXPECT_EQ(run_for(5s), 2U);
  trial = {};
  delivering = {3};
  EXPECT_EQ(run_for(8s), 3U);
}

TEST_F(GatewayTrialTest, AbsentHostHidesNoLiveOne) {
  packets.insert(packets.begin(), {.destination = kAbsentHost, .is_request = true});
  EXPECT_EQ(run_for(5s), 2U);
}

TEST_F(GatewayTrialTest, RequestsToAnAbsentHostChangeNothing) {
  packets[0].destination = kAbsentHost;
  EXPECT_EQ(run_for(10min), std::nullopt);
  EXPECT_LT(copy_count, 80);
  EXPECT_EQ(trial.get_verdict(now), GatewayTrial::Verdict::kUnanswered);
}

TEST_F(GatewayTrialTest, OneReplyInThreeSecondsKeepsTheGateway) {
  for (int count = 0; count < 20; ++count) {
    input.has_received = false;
    EXPECT_EQ(run_for(3s), std::nullopt);
    input.has_received = true;
    run_for(kSelectorPollInterval);
    EXPECT_EQ(trial.get_verdict(now), GatewayTrial::Verdict::kAnswered);
  }
}

TEST_F(GatewayTrialTest, OneWayFlowIsRarelyRepeated) {
  packets = {{.destination = kAbsentHost, .is_udp = true}};
  run_for(10s);
  EXPECT_EQ(copy_count, 0);
  run_for(1h);
  EXPECT_LE(copy_count, 9);
}

TEST_F(GatewayTrialTest, DatagramsFindADeadLineOnlyWithoutAHealthCheck) {
  packets = {{.destination = kLiveHost, .is_udp = true}};
  input.is_health_checked = true;
  EXPECT_EQ(run_for(1min), std::nullopt);
  input.is_health_checked = false;
  EXPECT_EQ(run_for(5s), 2U);
}

TEST(SampledPacketTest, CopyHasTheNewSourceAndValidChecksums) {
  // A DNS query of one byte from 100.64.0.1 to 198.51.100.1, without checksums.
  const Bytes bytes{0x45, 0,   0,  29,  0, 0, 0, 0, 64, 17, 0, 0, 100, 64, 0,
                    1,    198, 51, 100, 1, 4, 0, 0, 53, 0,  9, 0, 0,   7};
  const std::optional<SampledPacket> packet = parse_sampled_packet(bytes);
  ASSERT_TRUE(packet && packet->is_request);
  EXPECT_EQ(replace_source(*packet, make_ipv4_prefix({100, 64, 0, 2}, 32).address),
            (Bytes{0x45, 0,   0,  29,  0, 0, 0, 0, 64, 17, 0xec, 0x59, 100,  64, 0,
                   2,    198, 51, 100, 1, 4, 0, 0, 53, 0,  9,    0x66, 0x30, 7}));
  for (std::size_t size = 0; size < bytes.size(); ++size)
    EXPECT_FALSE(parse_sampled_packet(ByteSpan(bytes).first(size)));
}

}  // namespace
}  // namespace vento

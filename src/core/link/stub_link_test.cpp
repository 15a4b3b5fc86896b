// The links between a hub and its leaves. All times are simulated.
#include <gtest/gtest.h>

#include "link/packet.hpp"
#include "link/test_network.hpp"

namespace vento::link_test {
namespace {

/// A sector: the left host is the hub, and the others hear only it.
class StubLinkTest : public testing::TestWithParam<int> {
 protected:
  StubLinkTest() {
    network.can_hear = [this](const Host& sender, const Host& receiver) {
      return &sender == &hub || &receiver == &hub;
    };
    network.should_drop = [](const Packet& packet) { return packet.interface_index != kInterface; };
    for (Host& host : network.hosts) {
      host.config.max_stall_time = 9500ms;
      network.restart_host(host);
    }
    network.run_for(1s);
    for (Host& host : network.hosts) {
      for (const NeighborStatus& neighbor : host.link->get_neighbors())
        host.link->set_leaf_link(neighbor.id, true);
    }
    network.run_busy_for(30s + network.draw_duration(5s));
  }

  [[nodiscard]] NeighborStatus get_hub_status() const {
    return hub.link->find_neighbor_status({kInterface, leaf.interface.link_local_address}).value();
  }

  /// Returns the probes that `host` sends in the next 30 s.
  int count_probes(Host& host) {
    host.sent_packets.clear();
    network.run_busy_for(30s);
    return static_cast<int>(std::ranges::count_if(host.sent_packets, [](const auto& sent) {
      return link_detail::decode_packet(sent.second.payload)->channel.is_probe;
    }));
  }

  static constexpr int kLeafCount = 10;
  Network network{
      static_cast<std::uint64_t>(GetParam()), {.delay = 3ms, .rate_kbit = 20'000}, kLeafCount + 1};
  Host& hub = network.left;
  Host& leaf = network.right;
};
INSTANTIATE_TEST_SUITE_P(Seeds, StubLinkTest, testing::Range(0, 6));

TEST_P(StubLinkTest, OnlyTheLeafProbesAndUserTrafficAddsNothing) {
  EXPECT_EQ(get_hub_status().stub_role, StubRole::kHub);
  EXPECT_EQ(count_probes(hub), 0);
  EXPECT_NEAR(count_probes(leaf), 10, 1);
  EXPECT_LT(leaf.sent_packets.size(), 16U);
}

TEST_P(StubLinkTest, BothEndsDetectACutOfEitherDirection) {
  network.can_hear = [this](const Host& sender, const Host& receiver) {
    if (&sender == &leaf) return &receiver == &hub && GetParam() % 3 == 0;
    if (&receiver == &leaf) return &sender == &hub && GetParam() % 3 == 1;
    return &sender == &hub || &receiver == &hub;
  };
  network.run_busy_for(12s);
  EXPECT_EQ(hub.down_count, 1);
  EXPECT_EQ(leaf.down_count, 1);
}

TEST_P(StubLinkTest, SurvivesRandomLoss) {
  network.set_loss(20);
  network.run_busy_for(10min);
  EXPECT_EQ(network.get_down_count(), 0);
}

TEST_P(StubLinkTest, LeafWithASecondNeighborProbesFrequentlyInTheSameAdjacency) {
  leaf.link->set_leaf_link(leaf.neighbor, false);
  network.run_busy_for(300ms);
  EXPECT_EQ(get_hub_status().stub_role, StubRole::kNone);
  EXPECT_GT(count_probes(leaf), 100);
  leaf.link->set_leaf_link(leaf.neighbor, true);
  network.run_busy_for(4s);
  EXPECT_EQ(get_hub_status().stub_role, StubRole::kHub);
  EXPECT_EQ(network.get_down_count(), 0);
}

TEST_P(StubLinkTest, StalledHubGetsFewRetries) {
  leaf.sent_packets.clear();
  hub.stalled_until = network.now + 9s;
  leaf.send_messages(Priority::kControl, 1, 50);
  network.run_until(9s, [&] {
    for (const PeerAddress& address : leaf.link->take_silent_neighbors())
      leaf.link->report_stall(network.now, address, true);
    return false;
  });
  EXPECT_LT(leaf.sent_packets.size(), 16U);
  EXPECT_TRUE(network.wait_for_messages(hub, Priority::kControl, 1, 10ms));
}

TEST_P(StubLinkTest, LateHubSlowsTheRetriesOfItsLeavesUntilItHasCaughtUp) {
  hub.stalled_until = network.now + 500ms;
  leaf.send_messages(Priority::kControl, 1, 50);
  network.run_for(600ms);
  const auto count_retries = [&] {
    leaf.sent_packets.clear();
    leaf.conditions.loss_percent = 100;
    leaf.send_messages(Priority::kControl, 1, 50);
    network.run_for(500ms);
    leaf.conditions.loss_percent = 0;
    const auto count = std::ranges::count(leaf.sent_packets, hub.interface.link_local_address,
                                          [](const auto& sent) { return sent.second.destination; });
    network.run_for(30s);
    return count - 1;
  };
  EXPECT_EQ(count_retries(), 0);
  EXPECT_GE(count_retries(), 3);
  EXPECT_EQ(hub.messages[Priority::kControl].size(), 3U);
}

TEST_P(StubLinkTest, LateHubGetsFewerProbesForAMinuteAndStillDetectsACut) {
  const auto make_hub_late = [&] {
    hub.stalled_until = network.now + 500ms;
    leaf.send_messages(Priority::kControl, 1, 50);
    network.run_for(1s);
  };
  make_hub_late();
  EXPECT_LE(count_probes(leaf), 4);
  network.run_busy_for(40s);
  EXPECT_NEAR(count_probes(leaf), 10, 1);
  make_hub_late();
  network.run_busy_for(network.draw_duration(10s));
  leaf.conditions.loss_percent = 100;
  network.run_busy_for(12s);
  EXPECT_EQ(hub.down_count, 1);
  EXPECT_EQ(leaf.down_count, 1);
}

TEST_P(StubLinkTest, LeafWaitsTwiceAsLongForAStalledHubThatWasLate) {
  hub.stalled_until = network.now + 500ms;
  leaf.send_messages(Priority::kControl, 1, 50);
  network.run_for(600ms);
  hub.stalled_until = kNever;
  leaf.send_messages(Priority::kControl, 1, 50);
  const auto has_failed = [&] {
    for (const PeerAddress& address : leaf.link->take_silent_neighbors())
      leaf.link->report_stall(network.now, address, true);
    return leaf.down_count > 0;
  };
  EXPECT_FALSE(network.run_until(18s, has_failed));
  EXPECT_TRUE(network.run_until(3s, has_failed));
}

TEST_P(StubLinkTest, LeavesKeepTheirTokensForTheLateAnswerOfARestartedHub) {
  network.restart_host(hub);
  for (InterfaceIndex index = 100; index < 700; ++index)
    hub.link->set_interface(network.now, {index, {0xfe, 0x80, 1}});
  network.run_for(1ms);
  hub.stalled_until = network.now + 1500ms;
  network.run_for(15s);
  EXPECT_EQ(hub.link->get_counters().neighbor_up_count, kLeafCount);
  EXPECT_EQ(hub.link->get_neighbors().size(), kLeafCount);
}

TEST(HubTest, HellosOfManyInterfacesAreSentInBoundedPollsBeforeAnyIsRepeated) {
  Network network(1);
  LinkLayer& link = *network.left.link;
  for (InterfaceIndex index = 100; index < 699; ++index)
    link.set_interface(network.now, {index, {0xfe, 0x80, 1}});
  std::vector<Packet> packets;
  do {
    const std::size_t initial_count = packets.size();
    link.poll(network.now += 10ms, packets);
    EXPECT_LE(packets.size() - initial_count, 64U);
  } while (link.has_send_backlog());
  EXPECT_EQ(packets.size(), 600U);
  EXPECT_GT(link_detail::decode_packet(packets.front().payload)->retry_interval, 500ms);
}

TEST_P(StubLinkTest, GatewayDeclines) {
  leaf.link->set_gateway(true);
  EXPECT_GT(count_probes(leaf), 50);
  EXPECT_EQ(get_hub_status().stub_role, StubRole::kNone);
}

TEST_P(StubLinkTest, HostLearnsOnlyOfChangedNeighbors) {
  EXPECT_EQ(hub.link->take_changed_neighbors().size(), kLeafCount);
  network.run_busy_for(10s);
  EXPECT_TRUE(hub.link->take_changed_neighbors().empty());
  leaf.stalled_until = kNever;
  network.run_busy_for(12s);
  const PeerAddress address{kInterface, leaf.interface.link_local_address};
  EXPECT_EQ(hub.link->take_changed_neighbors(), std::vector{address});
  EXPECT_FALSE(hub.link->find_neighbor_status(address));
}

}  // namespace
}  // namespace vento::link_test

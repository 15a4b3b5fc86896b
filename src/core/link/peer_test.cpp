// Discovery, the handshake, restarts and replays. All times are simulated.
#include <gtest/gtest.h>

#include "link/authenticator.hpp"
#include "link/packet.hpp"
#include "link/test_network.hpp"

namespace vento::link_test {
namespace {

class PeerTest : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Seeds, PeerTest, testing::Range(0, 20));

std::optional<RejectionReason> get_rejection(const Host& host) {
  const std::vector<RejectedPeer> peers = host.link->get_rejected_peers();
  return peers.size() == 1 ? std::optional(peers[0].reason) : std::nullopt;
}

bool exchange_message(Network& network) {
  network.left.messages.clear();
  network.right.echoes_messages = true;
  network.left.send_messages(Priority::kControl, 1, 20);
  return network.wait_for_messages(network.left, Priority::kControl, 1, 1s);
}

TEST_P(PeerTest, ConnectsInOneRoundTrip) {
  Network network(GetParam(), {.delay = 25ms});
  ASSERT_TRUE(network.wait_for_adjacency(50ms));
  const NeighborInfo& info = network.left.link->get_neighbor(network.left.neighbor);
  EXPECT_EQ(info.node_id, 2U);
  EXPECT_EQ(info.cost, 500U);
  EXPECT_EQ(info.round_trip_time, 50ms);
  network.left.send_messages(Priority::kControl, 1, 20);
  EXPECT_TRUE(network.wait_for_messages(network.right, Priority::kControl, 1, 25ms));
}

TEST_P(PeerTest, RebootEndsTheAdjacencyWithTheFormerAddress) {
  Network network(GetParam(), {.delay = 20ms});
  network.run_for(10s + network.draw_duration(4s));
  ++network.right.interface.link_local_address.back();
  network.restart_host(network.right);
  network.run_for(1s);
  const std::vector<NeighborStatus> neighbors = network.left.link->get_neighbors();
  ASSERT_EQ(neighbors.size(), 1U);
  EXPECT_EQ(neighbors[0].info.address, network.right.interface.link_local_address);
}

TEST_P(PeerTest, ClonesWithOneMacAddressKeepTheirAdjacencies) {
  Network network(GetParam(), {.delay = 20ms}, 3);
  Host& clone = network.hosts[2];
  clone.interface = network.right.interface;
  ++clone.interface.link_local_address.back();
  network.restart_host(clone);
  network.run_for(10s);
  network.set_loss(20);
  network.run_for(2min);
  EXPECT_EQ(network.left.link->get_neighbors().size(), 2U);
  EXPECT_EQ(network.left.down_count, 0);
}

TEST_P(PeerTest, SurvivesTheLossOfAnyOnePacket) {
  Network network(1, {.delay = 1ms});
  network.right.conditions.multicast_loss_percent = GetParam() % 2 == 0 ? 100 : 0;
  network.should_drop = [index = GetParam() / 2](const Packet&) mutable { return index-- == 0; };
  ASSERT_TRUE(network.wait_for_adjacency(60ms));
  EXPECT_TRUE(exchange_message(network));
  EXPECT_EQ(network.get_down_count(), 0);
}

TEST_P(PeerTest, ReorderedHandshakeOpensOneSession) {
  Network network(GetParam(), {.jitter = 300ms, .loss_percent = 20, .duplicate_percent = 50});
  network.run_for(20s);
  EXPECT_TRUE(network.wait_for_adjacency(0s));
  EXPECT_EQ(network.get_down_count(), 0);
}

TEST_P(PeerTest, DiscoversUnderHeavyMulticastLoss) {
  Network network(GetParam(), {.multicast_loss_percent = 89});
  network.right.link->remove_interface(network.now, kInterface);
  network.run_for(10min);
  network.restart_host(network.right);
  EXPECT_TRUE(network.wait_for_adjacency(5s));
}

TEST_P(PeerTest, ReconnectsWithoutMulticastAfterASilentCut) {
  Network network(GetParam());
  ASSERT_TRUE(network.wait_for_adjacency());
  network.should_drop = [](const Packet& packet) { return packet.destination == kLinkMulticastGroup; };
  network.set_loss(100);
  network.run_for(10s + network.draw_duration(80s));
  ASSERT_EQ(network.get_down_count(), 2);
  network.set_loss(0);
  EXPECT_TRUE(network.wait_for_adjacency(1500ms));
}

TEST_P(PeerTest, RestartReplacesTheAdjacencyAtOnce) {
  Network network(GetParam());
  for (int restart_count = 1; restart_count <= 10; ++restart_count) {
    network.run_for(1ms + network.draw_duration(2s));
    network.restart_host(network.right);
    network.run_for(1ms);
    ASSERT_EQ(network.left.down_count, restart_count);
    ASSERT_TRUE(exchange_message(network));
  }
}

TEST_P(PeerTest, ReplayedPacketsChangeNothing) {
  Network network(GetParam());
  for (Host* host : {&network.left, &network.right, &network.left}) {
    network.restart_host(*host);
    network.run_for(100ms);
    ASSERT_TRUE(exchange_message(network));
  }
  const int down_count = network.get_down_count();
  for (int replay_count = 0; replay_count < 500; ++replay_count) {
    const Host& sender = network.hosts[replay_count % 2];
    const Packet& packet = sender.sent_packets[network.random.draw_below(sender.sent_packets.size())].second;
    network.hosts[1 - replay_count % 2].link->receive_packet(
        network.now, kInterface, sender.interface.link_local_address, packet.payload);
    network.run_for(network.draw_duration(10ms));
  }
  EXPECT_EQ(network.get_down_count(), down_count);
  EXPECT_EQ(network.right.messages[Priority::kControl].size(), 3U);
  EXPECT_GT(network.left.link->get_counters().replayed_packet_count, 0U);
  EXPECT_TRUE(exchange_message(network));
}

TEST_P(PeerTest, RepeatedAdjacenciesShareOneControlBudget) {
  constexpr std::uint32_t kRateKbit = 64;
  Network network(GetParam(), {.delay = 5ms, .rate_kbit = kRateKbit});
  for (int adjacency_count = 0; adjacency_count < 3; ++adjacency_count) {
    for (Host& host : network.hosts) {
      host.interface.rate_kbit = kRateKbit;
      host.link->remove_interface(network.now, kInterface);
      host.link->set_interface(network.now, host.interface);
    }
    ASSERT_TRUE(network.wait_for_adjacency());
    network.left.send_messages(Priority::kRouting, 100, 200);
    network.run_for(1500ms);
  }
  // 20% of 5 s.
  EXPECT_LE(network.left.get_peak_byte_count(), kRateKbit * 1000 / 8);
}

TEST_P(PeerTest, RecordingOfADepartedPeerOpensNoSession) {
  Network network(GetParam());
  network.run_for(100ms);
  network.set_loss(100);
  network.restart_host(network.left);
  for (const auto& [sent_at, packet] : std::vector(network.right.sent_packets)) {
    network.run_for(1ms);
    network.left.link->receive_packet(network.now, kInterface, network.right.interface.link_local_address,
                                      packet.payload);
  }
  EXPECT_EQ(network.left.link->get_counters().neighbor_up_count, 0U);
}

TEST_P(PeerTest, RecoversFromRandomFaults) {
  Network network(GetParam(), {.jitter = 50ms, .duplicate_percent = 20});
  for (int fault_count = 0; fault_count < 100; ++fault_count) {
    Host& host = network.hosts[network.random.draw_below(2)];
    switch (network.random.draw_below(6)) {
      case 0:
        network.restart_host(host);
        break;
      case 1:
        host.link->remove_interface(network.now, kInterface);
        break;
      case 2:
        host.conditions.loss_percent = 50 * network.random.draw_below(3);
        break;
      case 3:
        host.stalled_until = network.now + network.draw_duration(8s);
        break;
      default:
        host.link->set_interface(network.now, host.interface);
    }
    host.send_messages(Priority::kRouting, 1, 1500);
    network.run_for(network.draw_duration(fault_count % 4 == 0 ? 10s : 100ms));
  }
  network.set_loss(0);
  for (const Host& host : network.hosts) {
    host.link->set_interface(network.now, host.interface);
  }
  network.run_for(15s);
  EXPECT_TRUE(exchange_message(network));
}

TEST(PeerScenarioTest, FortyNodesShareOneSlowSegment) {
  Network network(1, {.delay = 2ms, .loss_percent = 5, .rate_kbit = 50}, 40);
  network.run_for(60s);
  for (const Host& host : network.hosts) {
    EXPECT_EQ(host.link->get_neighbors().size(), 39U);
    EXPECT_EQ(host.down_count, 0);
  }
}

TEST(PeerScenarioTest, IgnoresItsOwnOtherInterface) {
  Network network(1, {.loss_percent = 100});
  network.run_for(1ms);
  LinkLayer& link = *network.left.link;
  link.set_interface(network.now, {.index = kInterface + 1});
  link.receive_packet(network.now, kInterface + 1, network.left.interface.link_local_address,
                      network.left.sent_packets.at(0).second.payload);
  EXPECT_TRUE(link.take_neighbor_entry_changes().empty());
  EXPECT_TRUE(link.get_rejected_peers().empty());
}

TEST(PeerScenarioTest, NeighborEntryFollowsTheMacAddressUntilThePeerExpires) {
  Network network(1);
  for (const MacAddress& mac_address : {network.right.interface.mac_address, MacAddress{2, 9, 9}}) {
    network.right.interface.mac_address = mac_address;
    network.right.link->set_interface(network.now, network.right.interface);
    network.run_for(50ms);
    const std::vector<NeighborEntryChange> changes = network.left.link->take_neighbor_entry_changes();
    ASSERT_EQ(changes.size(), 1U);
    EXPECT_EQ(changes[0].address, network.right.interface.link_local_address);
    EXPECT_EQ(changes[0].mac_address, mac_address);
    // From now on unicast goes to an outdated MAC address.
    network.should_drop = [&](const Packet& packet) {
      return packet.destination == network.right.interface.link_local_address;
    };
  }
  network.set_loss(100);
  network.run_for(16min);
  EXPECT_EQ(network.left.link->take_neighbor_entry_changes().at(0).mac_address, std::nullopt);
}

TEST(PeerScenarioTest, ReportsWhyAPeerIsRejected) {
  Network network(1);
  const auto restart_with = [&](const LinkConfig& config) {
    network.right.config = config;
    network.restart_host(network.right);
    network.run_for(5s);
    return get_rejection(network.left);
  };
  EXPECT_EQ(restart_with({.mesh_keys = {MeshKey{2}}}), RejectionReason::kOtherKey);
  EXPECT_GT(network.left.link->get_counters().bad_mac_count, 0U);
  EXPECT_EQ(restart_with({{kMeshKey}, {4, 4, 4, 4, 4, 4}}), RejectionReason::kOtherGroupSizes);
  network.left.conditions.loss_percent = 100;
  EXPECT_EQ(restart_with(network.left.config), RejectionReason::kOneWay);
  EXPECT_EQ(network.left.link->get_counters().neighbor_up_count, 0U);
  network.set_loss(0);
  EXPECT_EQ(restart_with(network.left.config), std::nullopt);
}

TEST(PeerScenarioTest, CountsMalformedPacketsAndRecognizesOtherVersions) {
  Network network(1);
  const Ipv6Address& source = network.right.interface.link_local_address;
  Bytes payload(40, 0x20);
  network.left.link->receive_packet(network.now, kInterface, source, payload);
  EXPECT_EQ(network.left.link->get_counters().malformed_packet_count, 1U);
  EXPECT_EQ(get_rejection(network.left), std::nullopt);
  link_detail::Authenticator({kMeshKey}).sign_packet(source, payload);
  network.left.link->receive_packet(network.now, kInterface, source, payload);
  EXPECT_EQ(get_rejection(network.left), RejectionReason::kOtherVersion);
}

TEST(PeerScenarioTest, RefusesAnObsoleteVersionUntilItIsUpgraded) {
  Network network(1);
  network.right.conditions.loss_percent = 100;
  const Ipv6Address& source = network.right.interface.link_local_address;
  for (int step = 0; step < 1000; ++step) {
    network.run_for(10ms);
    for (const auto& sent : std::exchange(network.right.sent_packets, {})) {
      link_detail::PacketFields fields = *link_detail::decode_packet(sent.second.payload);
      fields.handshake.is_obsolete_version = fields.type != link_detail::PacketType::kHello;
      Bytes payload = link_detail::encode_packet(fields);
      link_detail::Authenticator({kMeshKey}).sign_packet(source, payload);
      network.left.link->receive_packet(network.now, kInterface, source, payload);
    }
    if (step > 10) {
      ASSERT_EQ(get_rejection(network.left), RejectionReason::kOtherVersion);
    }
  }
  EXPECT_EQ(network.left.link->get_counters().neighbor_up_count, 0U);
  network.set_loss(0);
  network.restart_host(network.right);
  EXPECT_TRUE(network.wait_for_adjacency(1s));
  EXPECT_EQ(get_rejection(network.left), std::nullopt);
}

TEST(PeerScenarioTest, KeyRotationKeepsTheAdjacency) {
  Network network(1);
  const MeshKey new_key{2};
  for (const auto& keys :
       std::vector<std::vector<MeshKey>>{{kMeshKey, new_key}, {new_key, kMeshKey}, {new_key}}) {
    for (const Host& host : network.hosts) {
      network.run_for(20s);
      host.link->set_mesh_keys(keys);
      ASSERT_TRUE(exchange_message(network));
    }
  }
  EXPECT_EQ(network.get_down_count(), 0);
  network.right.link->set_mesh_keys({kMeshKey});
  EXPECT_TRUE(network.wait_for_failure(10s));
}

TEST(PeerScenarioTest, HubSpreadsABurstOverSeveralPolls) {
  constexpr InterfaceIndex kLinkCount = 300;
  const Network network(1);
  for (InterfaceIndex index = 1; index <= kLinkCount; ++index) {
    for (const Host& host : network.hosts) {
      host.link->set_interface(network.now, {index, host.interface.link_local_address});
    }
  }
  std::vector<Packet> hellos;
  network.left.link->poll(network.now, hellos);
  hellos.clear();
  network.right.link->poll(network.now, hellos);
  LinkLayer& hub = *network.left.link;
  for (const Packet& hello : hellos) {
    hub.receive_packet(network.now, hello.interface_index, network.right.interface.link_local_address,
                       hello.payload);
  }
  std::size_t packet_count = 0;
  while (hub.get_next_deadline() <= network.now) {
    std::vector<Packet> packets;
    hub.poll(network.now, packets);
    EXPECT_LE(packets.size(), 64U);
    packet_count += packets.size();
  }
  EXPECT_EQ(packet_count, kLinkCount);
}

TEST(PeerScenarioTest, DoesNotDampARestartedPeer) {
  Network network(1);
  for (int restart_count = 0; restart_count < 10; ++restart_count) {
    ASSERT_TRUE(network.wait_for_adjacency(10ms)) << restart_count;
    network.set_loss(100);
    ASSERT_TRUE(network.wait_for_failure(10s));
    network.set_loss(0);
    network.restart_host(network.right);
  }
  EXPECT_GT(network.left.link->get_counters().damped_flap_count, 0U);
}

TEST(PeerScenarioTest, DefectReportEndsOnALinkThatFlaps) {
  Network network(1);
  ASSERT_TRUE(network.wait_for_adjacency());
  LinkLayer& link = *network.left.link;
  link.set_defect(network.now, network.left.neighbor, LinkDefect::kSmallMtu, true);
  for (int flap_count = 0; flap_count < 6; ++flap_count) {
    network.run_for(10s);
    link.remove_interface(network.now, kInterface);
    link.set_interface(network.now, network.left.interface);
    network.run_for(11s);
    link.set_defect(network.now, network.left.neighbor, LinkDefect::kSmallMtu, false);
  }
  for (const Host& host : network.hosts) EXPECT_FALSE(host.link->get_neighbor(host.neighbor).is_suspect);
}

TEST(PeerScenarioTest, EndThatRepeatsADefectReportAvoidsTheLinkUntilThatEnds) {
  Network network(1);
  ASSERT_TRUE(network.wait_for_adjacency());
  network.left.link->set_defect(network.now, network.left.neighbor, LinkDefect::kSmallMtu, true);
  network.run_for(10s);
  network.restart_host(network.left);
  network.run_for(29s);
  for (const Host& host : network.hosts) EXPECT_TRUE(host.link->get_neighbor(host.neighbor).is_suspect);
  network.run_for(5s);
  for (const Host& host : network.hosts) EXPECT_FALSE(host.link->get_neighbor(host.neighbor).is_suspect);
}

TEST(PeerScenarioTest, DampsRepeatedCarrierLoss) {
  Network network(1);
  ASSERT_TRUE(network.wait_for_adjacency());
  const auto reconnects_at_once = [&] {
    network.left.link->remove_interface(network.now, kInterface);
    network.run_for(500ms);
    network.left.link->set_interface(network.now, network.left.interface);
    return network.wait_for_adjacency(10ms);
  };
  for (int flap_count = 1; flap_count <= 10; ++flap_count) {
    EXPECT_EQ(reconnects_at_once(), flap_count <= 3);
    ASSERT_TRUE(network.wait_for_adjacency(10s));
  }
  network.run_for(2min);
  EXPECT_TRUE(reconnects_at_once());
}

}  // namespace
}  // namespace vento::link_test

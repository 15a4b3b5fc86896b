#include "node/node.hpp"

#include <gtest/gtest.h>

#include "group/gossip.hpp"
#include "link/test_network.hpp"

namespace vento {
namespace {

using link_test::kInterface;

/// A node that has founded a network. Its neighbor is a link layer that announces itself as a member.
class NodeTest : public testing::Test {
 public:
  static constexpr Ipv6Address kNodeAddress{0xfe, 0x80, 1};
  static constexpr Ipv6Address kPeerAddress{0xfe, 0x80, 2};

  NodeTest() {
    node.get_link_layer().set_interface(now, {kInterface, kNodeAddress});
    run_for(20s);
    peer.link = std::make_unique<LinkLayer>(peer.config, 2, 2, random, peer);
    peer.link->set_interface(now, {kInterface, kPeerAddress});
    run_for(5s);
    const GroupId group = node.get_status().locators.at(0).group_ids.front();
    peer.link->send_message(peer.neighbor, Priority::kRouting,
                            encode_message(GossipMessage{now, NodeSummary{{{group, 1, 1}}}}));
    run_for(1s);
  }

  void run_for(Duration duration) {
    for (const Instant end = now + duration; now < end; now += 1ms) {
      const Output output = node.poll(now);
      if (!peer.link) continue;
      for (const Packet& packet : output.packets)
        peer.link->receive_packet(now, kInterface, kNodeAddress, packet.payload);
      std::vector<Packet> replies;
      peer.link->poll(now, replies);
      for (const Packet& packet : replies)
        node.get_link_layer().receive_packet(now, kInterface, kPeerAddress, packet.payload);
    }
  }

  /// Returns the latest cost that the node has advertised for its own locator.
  std::optional<std::uint32_t> get_advertised_cost() {
    std::optional<std::uint32_t> cost;
    for (const Bytes& bytes : peer.messages[Priority::kRouting]) {
      const GossipMessage message = decode_message<GossipMessage>(bytes).value();
      for (const ScopeUpdate& update : message.updates) {
        for (const Route& route : update.routes) {
          if (route.destination.kind == DestinationKind::kChild) cost = route.cost;
        }
      }
    }
    return cost;
  }

  Instant now{1h};
  Random random{1};
  link_test::Host peer;
  Node node{now, {.link = peer.config, .node_id = 1}, {1}};
};

TEST_F(NodeTest, RaisesItsCostsForASecondAfterAStall) {
  now = node.get_next_deadline() + 6100ms;
  run_for(900ms);
  EXPECT_EQ(get_advertised_cost(), kStallPenalty);
  run_for(200ms);
  EXPECT_EQ(get_advertised_cost(), 0U);
}

TEST_F(NodeTest, KeepsItsCostsAfterAShortStall) {
  now = node.get_next_deadline() + 5900ms;
  run_for(900ms);
  EXPECT_EQ(get_advertised_cost(), 0U);
}

}  // namespace
}  // namespace vento

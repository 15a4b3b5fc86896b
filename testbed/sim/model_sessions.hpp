// The host's part of the gateway sessions on one machine, for IPv6: the daemon's GatewaySessions, and the
// kernel's route to the gateway and packet counters. The route outlives the daemon.
#pragma once

#include "gateway/gateway_sessions.hpp"
#include "sim/model_tunnel.hpp"

namespace vento::sim {

class ModelSessions {
 public:
  /// What the host sends, logs and pays for after a call into the sessions.
  struct Effects {
    std::vector<Event> events;
    std::vector<StablePacket> packets;
    std::size_t netlink_call_count = 0;
  };

  explicit ModelSessions(bool is_gateway) : is_gateway_(is_gateway) {}

  /// The new daemon adopts the route. `node` must stay alive until detach_node.
  void attach_node(Instant now, Node& node, const NodeKey& key, const Random::Seed& seed);
  void detach_node();
  /// Models a power loss.
  void clear_route() { route_ = {}; }

  // These require an attached node.
  void poll_sessions(Instant now);
  void handle_moves(Instant now, const std::vector<StableId>& ids) { sessions_->handle_moves(now, ids); }
  /// `packet` is a session message or an echo reply.
  void receive_packet(Instant now, const StablePacket& packet);
  Effects take_effects();
  [[nodiscard]] Instant get_next_deadline() const { return sessions_->get_next_deadline(); }

  /// Returns true for the first packet since the daemon has read the counters.
  bool count_sent_packet() { return !std::exchange(traffic_.has_sent, true); }
  void count_received_packet(StableId gateway_id);
  /// Returns all zero if packets to the Internet follow the hop-by-hop default route.
  [[nodiscard]] const Ipv6Address& get_gateway_locator() const { return route_.locator; }

 private:
  ClientInput read_client_input(bool is_ipv4);

  bool is_gateway_;
  Node* node_ = nullptr;
  std::unique_ptr<GatewaySessions> sessions_;
  GatewayAnnouncements announcements_;
  GatewaySession route_;
  std::uint32_t route_slot_ = 0;
  TrafficChanges traffic_;
  Effects effects_;
};

}  // namespace vento::sim

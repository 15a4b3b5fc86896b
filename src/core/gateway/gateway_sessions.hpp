// Both ends of the sessions between default gateways and their clients. It does no I/O.
//
// A host keeps one beside its Node. In each iteration it calls poll before Node::poll, and handle_moves after
// it. It applies take_output after these two and after receive_message.
#pragma once

#include "gateway/session_client.hpp"
#include "gateway/session_server.hpp"
#include "node/node.hpp"

namespace vento {

class GatewaySessions {
 public:
  using InputReader = std::function<ClientInput(bool is_ipv4)>;

  /// `node` must have NodeConfig::node_key.
  GatewaySessions(Node& node, const NodeKey& node_key, const Random::Seed& seed)
      : node_(node),
        endpoint_{node.get_directory(), node.get_trust_service(), Random(seed)},
        server_(endpoint_, node_key) {}
  GatewaySessions(const GatewaySessions&) = delete;
  GatewaySessions& operator=(const GatewaySessions&) = delete;

  void set_config(SessionConfig config);
  /// `payload` is a datagram from the stable address of `sender`.
  void receive_message(Instant now, StableId sender, ByteSpan payload);
  /// Returns true if it has polled the clients, which it does every kSelectorPollInterval.
  bool poll(Instant now, const InputReader& read_input);
  /// Call with DirectoryOutput::moved_ids, before the datagrams that acknowledge those moves are sent.
  void handle_moves(Instant now, const std::vector<StableId>& moved_ids);
  SessionOutput take_output() { return std::exchange(endpoint_.output, {}); }
  /// An idle client has none, and notices its first packets at the host's next poll.
  [[nodiscard]] Instant get_next_deadline() const;

  SessionServer& get_server() { return server_; }
  [[nodiscard]] const SessionServer& get_server() const { return server_; }
  SessionClient& get_client(bool is_ipv4) { return clients_.at(is_ipv4 ? 1 : 0); }
  [[nodiscard]] const SessionClient& get_client(bool is_ipv4) const { return clients_.at(is_ipv4 ? 1 : 0); }
  [[nodiscard]] bool has_seen_gateway() const {
    return clients_[0].has_seen_gateway() || clients_[1].has_seen_gateway();
  }

 private:
  /// Refuses the revoked routers as gateways and as clients.
  void apply_revocations();

  Node& node_;
  SessionEndpoint endpoint_;
  SessionServer server_;
  std::array<SessionClient, 2> clients_{SessionClient(endpoint_, false), SessionClient(endpoint_, true)};
  /// TrustStore::get_version at the last apply_revocations.
  std::uint64_t trust_version_ = 0;
  /// Zero if a poll is due even for idle clients.
  Instant next_poll_{};
  /// The origin of the hop-by-hop default route at the last poll.
  std::optional<GatewayId> routed_gateway_;
  /// Node::get_gateway_version at the last check of that route.
  std::optional<std::uint64_t> routed_version_;
  /// The same at the last poll of each client, if that found it idle.
  std::array<std::optional<std::uint64_t>, 2> idle_versions_;
};

}  // namespace vento

// What both ends of the gateway sessions share, and what they ask of their host.
#pragma once

#include "base/event.hpp"
#include "directory/directory.hpp"
#include "gateway/session_message.hpp"
#include "node/trust_service.hpp"

namespace vento {

/// A UDP datagram from this node's stable address to that of `id`.
struct SessionDatagram {
  StableId id = 0;
  Bytes payload;
};

/// The host applies the fields in order.
struct SessionOutput {
  std::vector<Event> events;
  std::vector<std::string> warnings;
  /// A session, a service or the set of leases has changed, so the host computes its routes again.
  bool has_changed_routes = false;
  bool has_changed_ipv6_gateway = false;
  /// The gateways of IPv4 sessions that have answered or moved, so that their path MTU may have changed.
  std::vector<Ipv6Address> ipv4_gateway_locators;
  /// The clients whose lease is renewed, or has a new locator. The host replaces only their routes.
  std::vector<StableId> lease_ids;
  std::vector<SessionDatagram> messages;
  /// The IP packets that GatewayTrial repeats through the tunnel.
  std::vector<DirectDatagram> trial_copies;
};

struct SessionConfig {
  GatewayPolicy policy;
  std::vector<StableId> denied_client_ids;
  /// The most clients with traffic that a gateway accepts. 0 sets no limit.
  std::uint32_t max_client_count = 0;
};

struct SessionEndpoint {
  Directory& directory;
  const TrustService& trust;
  Random random;
  SessionConfig config;
  SessionOutput output;
  const std::uint64_t epoch_seed = random.draw_id();

  void send_message(StableId id, const SessionMessage& message) {
    output.messages.push_back({id, encode_message(message)});
  }
  /// Returns all zero while this node has none.
  [[nodiscard]] const Ipv6Address& get_locator() const { return directory.get_signer().get_record().locator; }
  /// Returns a value that changes when this node moves or restarts.
  [[nodiscard]] std::uint32_t compute_epoch() const {
    std::uint64_t epoch = epoch_seed;
    for (const std::uint8_t byte : get_locator()) epoch = 257 * epoch + byte;
    return static_cast<std::uint32_t>(epoch ^ epoch >> 32);
  }
};

}  // namespace vento

// Applies the authorities and the certificate of a node to its links and routes, and spreads the statements.
// It is idle until the node has authorities.
#pragma once

#include <set>

#include "address/announcement.hpp"
#include "group/relay.hpp"
#include "trust/trust_exchange.hpp"

namespace vento {

struct TrustConfig {
  std::vector<PublicKey> authorities;
  /// Empty if the node has none.
  Bytes certificate;
  NodeKey node_key{};
  /// While the node has a mesh key, it accepts the announcements of routers whose certificate it lacks.
  bool has_mesh_key = false;

  bool operator==(const TrustConfig&) const = default;
};

class TrustService {
 public:
  /// `refresh_routes` is called when the result of is_route_allowed may have changed.
  TrustService(Context& context, LinkLayer& links, Relay& relay, const RouteScope& routes,
               std::function<void()> refresh_routes);

  /// Call it after LinkLayer::set_mesh_keys, and before the next packet.
  void set_config(Instant now, TrustConfig config);
  void add_neighbor(NeighborId neighbor);
  void remove_neighbor(NeighborId neighbor);
  void poll();
  [[nodiscard]] Instant get_next_deadline() const { return next_deadline_; }

  /// Returns whether the certificates of `id`, or else the mesh key, allow it to announce `prefix`.
  [[nodiscard]] bool allows_announcement(GatewayId id, const Ipv6Prefix& prefix) const;
  /// Returns whether the certificate of the origin allows `route`, which is of DestinationKind::kGateway.
  [[nodiscard]] bool is_route_allowed(const Route& route) const;
  /// Returns the origins of the selected routes that need the mesh key to be allowed.
  [[nodiscard]] std::set<GatewayId> list_uncertified_origins() const;

  /// A statement that the host adds takes effect in the next poll.
  [[nodiscard]] TrustStore& get_store() { return store_; }
  [[nodiscard]] const TrustStore& get_store() const { return store_; }
  [[nodiscard]] std::uint64_t get_public_key_operation_count() const {
    return keyring_ ? keyring_->get_public_key_operation_count() : 0;
  }

 private:
  void receive_update(NeighborId neighbor, const TrustUpdate& update);
  void apply_store();
  void send_update(NeighborId neighbor, TrustUpdate update, Priority priority);

  Context& context_;
  LinkLayer& links_;
  Relay& relay_;
  const RouteScope& routes_;
  std::function<void()> refresh_routes_;
  TrustConfig config_;
  TrustStore store_;
  TrustExchange exchange_{store_};
  /// Created with the first authorities.
  std::unique_ptr<Keyring> keyring_;
  /// The neighbors that get an introduction in the next poll.
  std::set<NeighborId> uninformed_neighbors_;
  /// The store's version and number of revoked IDs at the last apply_store.
  std::uint64_t applied_version_ = 0;
  std::size_t revoked_count_ = 0;
  Instant next_deadline_ = kNever;
};

}  // namespace vento

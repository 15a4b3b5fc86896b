// Decides which networks this node has a /80 route to.
//
// A node installs, advertises or originates the route to a network only once it has admitted that network.
// A power cut can leave hundreds of small networks that merge within seconds, and a route to each on every
// node would delay those merges. A node therefore admits
//
//   - a large network at once;
//   - a network that it is a member of, unless it is the only member and may be about to leave;
//   - other small networks at a limited rate;
//   - a network that a holder is moving to, if it admits the one that the holder leaves (see
//   NetworkNotifier).
//
// An admission lasts for as long as the route, so no limit takes a working route away.
#pragma once

#include "routing/route_scope.hpp"

namespace vento {

/// The network that a holder leaves, and the one that it enters.
struct NetworkChange {
  NetworkId old_network = 0;
  NetworkId new_network = 0;

  auto operator<=>(const NetworkChange&) const = default;
};

/// A network whose root group this node is a member of.
struct OwnNetwork {
  NetworkId id = 0;
  std::uint32_t cost = 0;
  std::uint32_t node_count = 0;
  bool has_peers = false;
  /// A new root has been founded above this one.
  bool is_sealed = false;
};

class NetworkRoutes {
 public:
  enum class ChangeState : std::uint8_t {
    kPending,    ///< The node has not admitted the old network.
    kForwarded,  ///< It has admitted both and told its neighbors.
    kConfirmed,  ///< Every node with a route to the old network has one to the new network.
  };

  /// `routes` is the global scope.
  NetworkRoutes(Context& context, RouteScope& routes) : context_(context), routes_(routes) {}

  /// Admits the networks that are due, and originates the admitted ones among `own_networks`.
  void poll(std::span<const OwnNetwork> own_networks);
  /// Admits `id` regardless of the rate. Returns false if kMaxRequiredNetworks prevents it.
  bool require_network(NetworkId id);
  /// Remembers `change` for kMoveTimeout. Its state never decreases.
  void record_change(NetworkChange change, ChangeState state);
  /// Returns the pending changes whose old network has been admitted meanwhile, and admits the new ones.
  std::vector<NetworkChange> take_due_changes();
  /// Discards the confirmations for `old_network`, which further nodes are about to admit.
  void remove_confirmations(NetworkId old_network);

  [[nodiscard]] bool is_admitted(NetworkId id) const { return admissions_.contains(id); }
  [[nodiscard]] bool is_confirmed(NetworkChange change) const;
  [[nodiscard]] bool has_route(NetworkId id) const {
    return routes_.find_route({DestinationKind::kNetwork, id}) != nullptr;
  }
  /// Returns whether a neighbor may have got the old network of `change` from this node without the new one.
  [[nodiscard]] bool must_notify_neighbors(NetworkChange change) const;

 private:
  struct Admission {
    Instant start_time;
    /// Since when the network is known to be large. It stays so while it shrinks.
    Instant large_time = kNever;
    /// Set once the route is found missing. The kernel keeps a withdrawn one for as long.
    Instant expiry = kNever;
    bool was_originated = false;
  };

  struct ChangeRecord {
    ChangeState state{};
    Instant expiry;
  };

  Admission& admit_network(NetworkId id);
  void admit_advertised_networks(std::span<const OwnNetwork> own_networks);
  [[nodiscard]] bool is_advertised(NetworkId id) const {
    return !routes_.get_candidates({DestinationKind::kNetwork, id}).empty();
  }
  /// Returns whether the limits allow one more small network, and if so counts it against the rate.
  bool take_admission_token();
  void originate_routes(std::span<const OwnNetwork> own_networks);
  void expire_records();

  Context& context_;
  RouteScope& routes_;
  std::map<NetworkId, Admission> admissions_;
  /// The small networks that wait for a token, oldest first.
  std::vector<NetworkId> waiting_networks_;
  std::map<NetworkChange, ChangeRecord> changes_;
  /// A network was admitted or a change recorded since the last take_due_changes.
  bool has_new_records_ = false;
  Instant next_expiry_time_{};
  /// When the token bucket of small networks next has a token.
  Instant next_token_time_ = context_.now - kNetworkAdmissionBurst * kNetworkAdmissionInterval;
};

}  // namespace vento

// Decides which networks this node has a /80 route to.
//
// A node installs, advertises or originates the route to a network only once it has admitted that network.
// A power cut can leave hundreds of small networks that merge within seconds, and a route to each on every
// node would delay those merges. A node therefore admits
//
//   - a large network at once;
//   - a network that it is a member of, unless it is the only member and may be about to leave;
//   - other small networks at a limited rate. If it has a route to a large network, which will absorb them,
//     it admits only those that are published because their merge has stalled;
//   - a network that a holder is moving to, if it admits the one that the holder leaves (NetworkNotifier).
//
// An admission lasts for as long as the route, so no limit takes a working route away.
#pragma once

#include "base/rate_limiter.hpp"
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
  /// The node keeps a route through a neighbor: a new root has been founded above this one, or a large merge
  /// is in progress.
  bool keeps_route = false;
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
  /// Requires the node's own network `id`, and asks all other nodes to admit it.
  void publish_network(NetworkId id);
  /// Remembers `change` for kMoveTimeout. Its state never decreases.
  void record_change(NetworkChange change, ChangeState state);
  /// Returns the pending changes whose old network has been admitted meanwhile, and admits the new ones.
  std::vector<NetworkChange> take_due_changes();
  /// Returns the latest kNetworkAdmissionBurst forwarded changes to small networks that still have a route.
  [[nodiscard]] std::vector<NetworkChange> list_recent_changes() const;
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
    bool is_published = false;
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
  /// Admits and removes the networks at the front of `queue`, as far as the limits allow.
  void admit_queued_networks(std::vector<NetworkId>& queue);
  /// A network whose root has failed does not count.
  [[nodiscard]] bool has_route_to_large_network() const;
  void originate_routes(std::span<const OwnNetwork> own_networks);
  void expire_records();
  void remove_unrouted_confirmations();

  Context& context_;
  RouteScope& routes_;
  std::map<NetworkId, Admission> admissions_;
  /// The published small networks that wait for admission, and the unpublished ones, oldest first.
  std::vector<NetworkId> waiting_networks_;
  std::vector<NetworkId> merging_networks_;
  std::map<NetworkChange, ChangeRecord> changes_;
  /// A network was admitted or a change recorded since the last take_due_changes.
  bool has_new_records_ = false;
  Instant next_expiry_time_{};
  /// Of `routes_`, at the last remove_unrouted_confirmations.
  std::uint64_t forwarding_version_ = 0;
  RateLimiter rate_limiter_{kNetworkAdmissionInterval, kNetworkAdmissionBurst};
};

}  // namespace vento

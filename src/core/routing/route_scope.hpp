// Tracer-packet exploration inside one group.
//
// A scope exchanges routes with its peers: the neighbors that are members of the same group. It keeps every
// peer's path to every destination and advertises the best. Each peer has a dirty set, so a slow link sends
// the newest state once. A path is never sent to a peer that is on it.
//
// When a route gets worse, only alternatives that were already closer to the destination are used during
// kSelectionDelay. They cannot lead back through this node, so a withdrawal spreads without path hunting.
// If the failed link is known, a path that avoids it needs no selection delay, and a path over it always
// waits. Where withdrawals are slower still, stale paths keep returning, so repeated losses lengthen the
// selection delay, except with a single peer. A peer that was added after a loss is exempt, because it may
// lead to another part of a split child. When a node stops originating a prefix, that fact follows its paths,
// and no node switches to one of them. These rules only shorten the convergence. PermitTable keeps the kernel
// routes free of loops meanwhile.
#pragma once

#include <bitset>
#include <boost/container/flat_map.hpp>
#include <boost/container/flat_set.hpp>
#include <functional>
#include <memory>
#include <optional>

#include "address/ipv6.hpp"
#include "link/link_layer.hpp"
#include "protocol/context.hpp"
#include "routing/failed_links.hpp"
#include "wire/codec.hpp"

namespace vento {

enum class DestinationKind : std::uint8_t {
  kChild,     ///< `id` is a position and `value` its holder. Every member of the child originates it.
  kNetwork,   ///< `id` is a network ID and `value` its class, such as kLargeNetwork. Global scope only.
  kGateway,   ///< See group/gateway_routes.hpp. Global scope only.
  kVoter,     ///< `id` is an incarnation and `value` a VoterState.
  kAnchor,    ///< The coordinator, over paths that avoid connectivity identities where possible.
  kUnused,    ///< Reserved.
  kExport,    ///< A prefix inside a split group. See group/export_route.hpp.
  kShortcut,  ///< See group/shortcuts.hpp. Global scope only.
};

/// A small network that is not published. Earlier versions treat it as kSmallNetwork.
inline constexpr std::uint64_t kMergingNetwork = 253;
inline constexpr std::uint64_t kSmallNetwork = 254;
inline constexpr std::uint64_t kLargeNetwork = 255;

struct Destination {
  DestinationKind kind{};
  std::uint64_t id = 0;

  auto operator<=>(const Destination&) const = default;
};

/// Each neighbor of a router with version 0.3.0 originates it. No node uses shortcuts while it has this
/// route.
inline constexpr Destination kLegacyDestination{DestinationKind::kShortcut};
/// The cost of one link of 256 kbit/s, which limits a path far more than the hierarchy does.
inline constexpr std::uint32_t kMaxShortcutCost = 500;
inline constexpr std::size_t kMaxShortcuts = 512;

struct Route {
  Destination destination;
  std::uint32_t cost = 0;
  std::uint64_t value = 0;
  Path path;
  Bytes detail;
  /// Only on the wire.
  bool is_withdrawn = false;
  /// Identifies the period for which the last node of `path` originates a prefix at no higher cost, or is 0.
  std::uint32_t origination = 0;
  /// A link of `path` is suspect. Such a route is selected only if there is no other.
  bool is_suspect = false;
  /// The route is a kExport of a single locator.
  bool is_exported_locator = false;
  /// The route is a kExport whose origin owns the enclosing prefix again, so that prefix leads to it too.
  bool is_overlapping = false;
  /// See kCostScale.
  std::uint8_t cost_discount = 0;
  /// Of a kShortcut: the gateways that it is passed on to. Each has the bit of its ID modulo 64.
  std::uint64_t gateway_mask = 0;
  /// Not on the wire. 0 if this node originates the route.
  NeighborId next_hop = 0;

  bool operator==(const Route&) const = default;
  /// Returns whether the route is suspect, or leads to a part that does not own the prefix.
  [[nodiscard]] bool is_last_resort() const { return is_suspect || cost >= kFallbackCost; }
  /// Returns whether the path works, and is cheap enough for a shortcut.
  [[nodiscard]] bool is_short() const { return !is_suspect && cost < kMaxShortcutCost; }
  [[nodiscard]] std::uint64_t get_fine_cost() const { return to_fine_cost(cost, cost_discount); }
  [[nodiscard]] bool is_valid() const {
    return cost <= kMaxCost && cost_discount < (cost == 0 ? 1 : kCostScale) &&
           path.size() <= kMaxPathLength && detail.size() <= 64;
  }
  VENTO_FIELDS(destination.kind, destination.id, cost, value, path, detail, is_withdrawn, origination,
               is_suspect, is_exported_locator, is_overlapping, cost_discount, gateway_mask)
};

/// The exports that a node asks its neighbors for. See select_export_filter.
enum class ExportFilter : std::uint8_t { kAll, kGroups, kNone };

inline constexpr std::size_t kMaxEndedOriginations = 256;

/// Only its presence has an effect.
struct UnusedChildren {
  Bytes positions;

  VENTO_FIELDS(positions)
};

struct ScopeUpdate {
  /// The receiver's handle for the scope. A node that leaves a group and returns has a new one.
  std::uint32_t handle = 0;
  std::vector<Route> routes;
  /// The receiver now has all routes of the sender.
  bool is_complete = false;
  /// Asks the receiver to send this number as `answer`, after all its pending routes. 0 is no query.
  std::uint32_t query = 0;
  std::uint32_t answer = 0;
  std::vector<std::uint32_t> ended_originations;
  /// Asks the receiver to send all its routes again, because the sender had no capacity for some.
  bool requests_refresh = false;
  /// The kExport routes.
  std::vector<Route> exports;
  /// The IDs of exports that the receiver has withdrawn. Version 0.3.0 forwards by them until it gets these.
  std::vector<std::uint64_t> drained_exports;
  /// Marks the sender as version 0.3.0, which sends it with `is_complete`.
  std::optional<UnusedChildren> unused_children;
  /// The kShortcut routes, which version 0.3.0 must not pass on.
  std::vector<Route> shortcuts;

  [[nodiscard]] bool is_valid() const { return ended_originations.size() <= kMaxEndedOriginations; }
  VENTO_FIELDS(handle, routes, is_complete, query, answer, kReservedField, ended_originations,
               requests_refresh, exports, drained_exports, unused_children, shortcuts)
};

template <typename Value>
using NeighborMap = boost::container::flat_map<NeighborId, Value>;
using PositionSet = std::bitset<1U << 8 * sizeof(Position)>;
/// Each destination with the `value` of its previous or its new route.
using RouteChanges = std::vector<std::pair<Destination, std::uint64_t>>;

/// The end of a join backlog sends a message to every neighbor anyway.
inline void defer_transmission(const Context& context, LinkLayer& links, NeighborId neighbor) {
  if (!context.has_join_backlog) links.request_deferred_transmission(neighbor);
}

class RouteScope {
 public:
  struct Peer {
    std::uint32_t handle = 0;
    Incarnation incarnation = 0;
    /// That of the daemon whose routes were retained, or 0.
    Incarnation previous_incarnation = 0;
    std::uint32_t link_cost = 0;
    std::uint8_t link_cost_discount = 0;
    bool is_suspect = false;
    ExportFilter export_filter = ExportFilter::kAll;
    bool needs_gateways = true;
    /// The gateways to which the peer is the next hop. See Route::gateway_mask.
    std::uint64_t gateway_mask = 0;
    /// The destinations to send, each with whether the peer has a route to it from this node.
    boost::container::flat_map<Destination, bool> dirty;
    /// The destinations that no other route and no wave waits for: the shortcuts, and the exports that a slow
    /// link cannot send at once.
    boost::container::flat_set<Destination> background;
    /// The memory of the peer's routes in bytes, as if no other peer shared their entries.
    std::size_t route_size = 0;
    /// After a route of the peer was refused, the number of destinations below which it fits. Otherwise 0.
    std::uint16_t refresh_threshold = 0;
    bool is_refresh_due = false;
    /// No change in `dirty` is urgent.
    bool is_deferred = false;
    /// The peer is a stub whose exchange has begun during a join backlog. It gets the children afterwards.
    bool awaits_children = false;
    /// The peer has been sent all routes, and has sent all of its own.
    bool is_complete = false;
    bool is_synchronized = false;
    /// The latest query for the peer, the latest that was sent, and the latest that it has answered.
    std::uint32_t due_query = 0;
    std::uint32_t sent_query = 0;
    std::uint32_t answered_query = 0;
    /// The peer's query that is still to be answered, or 0.
    std::uint32_t due_answer = 0;
    /// The scope's latest query when the peer was added.
    std::uint32_t preceding_query = 0;
    /// Still to be sent.
    std::vector<std::uint32_t> ended_originations;
    std::vector<std::uint64_t> drained_exports;
    /// See ScopeUpdate::drained_exports.
    bool expects_drains = false;
  };

  /// The handle of a peer whose daemon has restarted, and has not attached to the scope again.
  static constexpr std::uint32_t kRetainedHandle = UINT32_MAX;

  RouteScope(Context& context, LinkLayer& links) : context_(context), links_(links) {}

  /// Adds a peer, or restarts the exchange if its `handle` changed. Returns whether it did either.
  bool set_peer(NeighborId neighbor, std::uint32_t handle);
  /// Ends the exchange with `neighbor`, but keeps its routes until the next exchange has replaced them.
  /// Returns whether it is a peer.
  bool retain_peer(NeighborId neighbor);
  /// Removes the routes that a previous daemon of `neighbor` has advertised, and forgets its incarnation.
  void end_retention(NeighborId neighbor);
  /// Call after a change of Context::previous_self.
  void select_all_routes();
  /// Returns whether `neighbor` was a peer.
  bool remove_peer(NeighborId neighbor);
  /// Ends Peer::awaits_children, so that the next message to `neighbor` has the routes to the children.
  void release_children(NeighborId neighbor) {
    if (const auto peer = peers_.find(neighbor); peer != peers_.end()) peer->second.awaits_children = false;
  }
  /// Has no effect unless `neighbor` is a peer.
  void set_export_filter(NeighborId neighbor, ExportFilter filter);
  /// Sets whether the peer `neighbor` gets the routes to gateways. It may be cleared only before the first
  /// update.
  void set_gateway_need(NeighborId neighbor, bool needs_gateways);
  /// Reads the cost and the suspicion of the link to `neighbor`.
  void update_link_cost(NeighborId neighbor);
  /// Call before the route changes that follow from `link`. Returns whether a path has its suspect.
  bool record_failure(const FailedLink& link);
  /// Nothing is advertised before this call.
  void enable_advertising();
  /// Replaces the routes of `kind` that this node originates.
  void set_origins(DestinationKind kind, std::span<const Route> origins);
  void set_origin(const Route& origin, bool is_present) {
    set_origins(origin.destination.kind, {&origin, is_present ? 1U : 0U});
  }
  /// Sets what is added to the advertised cost of the anchor and of all other destinations.
  void set_penalties(std::uint32_t anchor_penalty, std::uint32_t transit_penalty);

  /// Withdraws the suspect exports while `is_yielding`, since they would hide the route to the group's owner.
  void set_yielding(bool is_yielding);

  /// No peer's route to a gateway is selected unless `filter` returns true for it.
  void set_gateway_filter(std::function<bool(const Route&)> filter);

  void apply_update(NeighborId neighbor, ScopeUpdate update);
  /// The peers' paths to a network are kept, but none is selected before this call.
  void admit_destination(Destination destination);
  /// The same for each export with a path that `is_needed`. Its argument has no cost or path.
  void admit_exports(const std::function<bool(const Route&)>& is_needed);
  /// Returns whether every peer has answered a query since the route last got worse, so that none relies on
  /// its earlier cost. Sends the queries as needed.
  bool confirm_route(Destination destination);
  /// Appends pending updates and adds their size to `size`. Returns false if some did not fit.
  bool collect_updates(NeighborId neighbor, std::vector<ScopeUpdate>& updates, std::size_t& size,
                       bool may_delay_children = false);
  /// Appends a batch of Peer::background to the update of this scope in `updates`, or to a new one. Returns
  /// whether there was any.
  bool collect_background_routes(NeighborId neighbor, std::vector<ScopeUpdate>& updates);
  void poll();
  /// Returns the children, networks, gateways and exports whose next hop, holder or suspicion has changed
  /// since the last call. It may repeat one.
  RouteChanges take_changes() { return std::exchange(changes_, {}); }
  /// Returns the IDs of the networks to which a peer has advertised a path since the last call.
  boost::container::flat_set<std::uint64_t> take_advertised_networks() {
    return std::exchange(advertised_networks_, {});
  }

  [[nodiscard]] const Route* find_route(Destination destination) const;
  /// Returns whether the route was lost just now because its origin withdrew it, and not by a failure.
  [[nodiscard]] bool is_released(Destination destination) const;
  [[nodiscard]] std::vector<const Route*> list_routes(DestinationKind kind) const;
  /// Returns the IDs of the destinations that have no route, while a peer's path to them waits for a
  /// selection delay.
  [[nodiscard]] std::vector<std::uint64_t> list_delayed_ids(DestinationKind kind) const;
  /// Returns the route to the reachable coordinator with the highest term, or null.
  [[nodiscard]] const Route* find_coordinator() const { return coordinator_; }
  /// Returns the route to the coordinator or, without one, to the voter that all members select. May be null.
  [[nodiscard]] const Route* find_highest_voter() const { return highest_voter_; }
  /// Returns whether a reachable voter has a quorum.
  [[nodiscard]] bool has_quorum() const { return has_quorum_; }
  /// Returns the paths that peers advertise. A peer has none if its own path leads through this node.
  [[nodiscard]] std::span<const Route> get_candidates(Destination destination) const;
  [[nodiscard]] bool has_candidate(Destination destination, NeighborId neighbor) const {
    return std::ranges::count(get_candidates(destination), neighbor, &Route::next_hop) > 0;
  }
  /// Returns whether every peer has a path to `destination` that avoids this node.
  [[nodiscard]] bool is_bypassed(Destination destination) const {
    return get_candidates(destination).size() == peers_.size();
  }
  [[nodiscard]] const NeighborMap<Peer>& get_peers() const { return peers_; }
  /// Returns whether `neighbor` is a peer, and not just retained.
  [[nodiscard]] bool has_exchange(NeighborId neighbor) const {
    const auto peer = peers_.find(neighbor);
    return peer != peers_.end() && peer->second.handle != kRetainedHandle;
  }
  /// Returns whether the peer `neighbor` is a leaf that forwards the whole group to this node, and is no
  /// voter. It needs at once only the changes that bear on the quorum.
  [[nodiscard]] bool is_stub(NeighborId neighbor) const { return is_stub(neighbor, peers_.at(neighbor)); }
  /// Returns whether the peer `neighbor` has been sent the selected `route`, or an earlier one for its
  /// destination.
  [[nodiscard]] bool has_sent_route(NeighborId neighbor, const Route& route) const;
  [[nodiscard]] bool is_synchronized() const { return is_synchronized_; }
  /// Returns whether `neighbor` is a peer that has sent all its routes.
  [[nodiscard]] bool is_synchronized(NeighborId neighbor) const {
    return has_exchange(neighbor) && peers_.at(neighbor).is_synchronized;
  }
  /// Grows whenever a selected route changes.
  [[nodiscard]] std::uint64_t get_version() const { return version_; }
  /// Changes whenever the next hop, holder or suspicion of a child, network or gateway does.
  [[nodiscard]] std::uint64_t get_forwarding_version() const { return forwarding_version_; }
  /// Changes whenever the next hop, `detail` or Route::is_short of a gateway or a shortcut does.
  [[nodiscard]] std::uint64_t get_shortcut_version() const { return shortcut_version_; }
  [[nodiscard]] bool has_gateway() const { return has_gateway_; }
  /// Returns whether the scope has exports, and so many destinations that members may refuse further ones.
  [[nodiscard]] bool has_export_overflow() const;

 private:
  /// Orders routes: by suspicion, then by fine cost.
  using Metric = std::uint64_t;
  static constexpr Metric kMaxFineCost = to_fine_cost(kMaxCost, 0);
  static constexpr Metric kSuspectMetric = 2 * kMaxFineCost;
  static constexpr Metric kInfiniteMetric = kSuspectMetric + kMaxFineCost;

  struct Entry {
    /// With the cost that the peer advertised, and the peer as the first node of the path.
    std::vector<Route> candidates;
    std::optional<Route> best;
    /// The lowest own metric since the last selection delay ended, and the `value` of that route.
    Metric feasible_metric = kInfiniteMetric;
    std::uint64_t feasible_value = 0;
    /// The lowest own metric since `value` last changed.
    Metric lowest_metric = kInfiniteMetric;
    /// The holder of a child's position before `feasible_value`.
    std::uint64_t former_value = 0;
    Instant selection_delay_end{};
    /// Until then, a known failure is the reason why the route got worse.
    Instant failure_expiry{};
    /// The number of the queries that follow the latest worsening.
    std::uint32_t query = 0;
    /// The fine cost at the latest change that the peers were told of, up to UINT32_MAX.
    std::uint32_t advertised_cost = 0;
    bool is_admitted = false;
    /// The origination of the latest route had ended when that route was lost.
    bool is_released = false;
  };

  /// Outlives the entry of a destination that has become unreachable.
  struct Loss {
    Destination destination;
    int count = 0;
    Backoff selection_delay{kSelectionDelay, kMaxSelectionDelay, 4};
    Instant expiry{};
  };

  static Metric get_metric(const Route& route);
  /// Includes the link to `peer`, which has advertised `candidate`.
  static Metric get_metric(const Route& candidate, const Peer& peer);
  [[nodiscard]] Entry* find_entry(Destination destination) const;
  Entry& add_entry(Destination destination);
  void select_route(Destination destination, Entry& entry);
  /// Call after a change of the path of `neighbor`, which is now `candidate` or null.
  void update_candidate(Destination destination, Entry& entry, NeighborId neighbor, const Route* candidate);
  /// Returns the metric below which another path replaces the current one of an export.
  [[nodiscard]] Metric get_switch_metric(const Entry& entry) const;
  /// Returns the metric below which another gateway replaces the current one of a fixed prefix.
  [[nodiscard]] Metric get_gateway_switch_metric(const Entry& entry) const;
  /// Returns whether the next hop of `entry.best` now offers a worse path, or none.
  [[nodiscard]] bool has_worsened(const Entry& entry) const;
  /// Returns whether a known failure affects `entry.best`, which must exist.
  [[nodiscard]] bool is_explained_by_failure(const Entry& entry) const;
  /// Returns whether `candidate`, which is not the selected route, must wait for the end of the selection
  /// delay.
  [[nodiscard]] bool needs_delay(const Entry& entry, const Route& candidate) const;
  /// Returns the selection delay after the loss of `entry.best`.
  Duration record_loss(const Entry& entry);
  /// Returns any peer's route from `origination`, or null.
  [[nodiscard]] const Route* find_candidate(std::uint32_t origination) const;
  /// Records that `origination` has ended. If this node has a `route` from it, so may the peers.
  void end_origination(std::uint32_t origination, const Route* route, NeighborId source = 0);
  void select_coordinator();
  void replace_best(Destination destination, Entry& entry, const Route* best, Metric metric);
  void acknowledge_withdrawal(Peer& peer, std::uint64_t id);
  [[nodiscard]] bool forwards_group_here(NeighborId neighbor, const Peer& peer) const;
  [[nodiscard]] bool is_stub(NeighborId neighbor, const Peer& peer) const {
    return peer.is_complete && forwards_group_here(neighbor, peer);
  }
  /// Returns whether `peer` is a new leaf that has no use for the routes before the voters have elected one.
  [[nodiscard]] bool awaits_coordinator(NeighborId neighbor, const Peer& peer) const;
  /// Returns whether a stub can do without the change of `entry` to `best` for a while.
  [[nodiscard]] bool is_deferrable(Destination destination, const Entry& entry, const Route* best,
                                   Metric metric) const;
  /// Returns whether a new path to `destination` belongs in Peer::background. Its withdrawal never does,
  /// since the export would hide a part of the next holder of its prefix.
  [[nodiscard]] bool is_background_export(NeighborId neighbor, const Peer& peer,
                                          Destination destination) const;
  void add_background_route(NeighborId neighbor, Peer& peer, Destination destination);
  void mark_dirty(NeighborId neighbor, Peer& peer, Destination destination, bool was_advertised,
                  bool is_deferrable = false);
  /// Removes and returns the next destination to send to `peer`, which must have one.
  Destination take_dirty_destination(Peer& peer) const;
  /// Returns the route to `destination` as `peer` gets it, which may be a withdrawal.
  [[nodiscard]] Route make_advertisement(Destination destination, const Peer& peer) const;
  /// Returns the number of destinations other than shortcuts.
  [[nodiscard]] std::size_t count_destinations() const;
  void update_gateway_masks();
  void remove_entry(Destination destination);
  void remove_retained_routes(NeighborId neighbor);
  static std::size_t get_route_size(const Route& route);
  /// Asks the peers whose routes were refused to send them again, once those fit.
  void request_refreshes();
  void start_advertising(NeighborId neighbor, Peer& peer);

  Context& context_;
  LinkLayer& links_;
  boost::container::flat_map<Destination, std::unique_ptr<Entry>> entries_;
  std::vector<Route> origins_;
  std::function<bool(const Route&)> gateway_filter_;
  /// Both point into entries_.
  const Route* highest_voter_ = nullptr;
  const Route* coordinator_ = nullptr;
  bool has_quorum_ = false;
  /// Destinations to select again when their selection delay ends.
  boost::container::flat_map<Destination, Instant> delayed_;
  std::vector<Loss> losses_;
  FailedLinks failed_links_;
  /// When Peer::drained_exports are due.
  Instant drain_end_ = kNever;
  /// The latest that have ended, and the same with the oldest first.
  boost::container::flat_set<std::uint32_t> ended_originations_;
  std::vector<std::uint32_t> origination_history_;
  NeighborMap<Peer> peers_;

  std::uint32_t last_query_ = 0;
  std::uint32_t anchor_penalty_ = 0;
  std::uint32_t transit_penalty_ = 0;
  std::uint64_t version_ = 0;
  std::uint64_t forwarding_version_ = 0;
  std::uint64_t shortcut_version_ = 0;
  RouteChanges changes_;
  boost::container::flat_set<std::uint64_t> advertised_networks_;
  bool has_gateway_ = false;
  bool has_outdated_gateway_masks_ = false;
  bool is_yielding_ = false;
  bool has_refused_routes_ = false;
  bool is_advertising_ = false;
  bool is_synchronized_ = false;
};

inline constexpr Destination kAnchorDestination{DestinationKind::kAnchor};

/// The `value` of a kVoter route.
struct VoterState {
  /// The voter's term if it is the coordinator, otherwise 0.
  std::uint64_t coordinator_term = 0;
  /// The voter asks to be replaced.
  bool is_departing = false;
  /// The voter has routes to a majority, so a coordinator exists or can be elected.
  bool has_quorum = false;

  [[nodiscard]] std::uint64_t to_value() const {
    return coordinator_term << 2 | (has_quorum ? 2 : 0) | (is_departing ? 1 : 0);
  }
  static VoterState from_value(std::uint64_t value) {
    return {value >> 2, (value & 1) != 0, (value & 2) != 0};
  }
};

}  // namespace vento

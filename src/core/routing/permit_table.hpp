// Orders the changes of kernel routes so that no packet loops, whatever the delays and the selected routes.
//
// A node forwards a prefix to a neighbor only with that neighbor's *permit*, which has a rank. The node is
// then a *user* of the neighbor, until it releases the permit. Two rules hold for each prefix:
//
//   1. The permit that a node forwards by has a lower rank than each permit that it has given.
//   2. A node that has users keeps a route for exactly that prefix, and never falls back to a shorter one.
//
// Along any walk the matched prefix therefore gets longer, or the rank falls. A node that cannot give a
// permit below the requested rank asks its own next hop for a lower one, and a node that delivers or drops
// the packets can give any. Requests thus travel only along the new path, and nobody waits for a user. Until
// its permit arrives, a node keeps its previous route. models/routing.pml checks these rules.
#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/container/flat_set.hpp>
#include <functional>
#include <map>

#include "link/link_layer.hpp"
#include "protocol/context.hpp"
#include "routing/permit_batch.hpp"
#include "routing/permitted_hop.hpp"
#include "routing/selected_route.hpp"

namespace vento {

class PermitTable {
 public:
  /// A route that is no longer selected, and may drop or misdirect packets, waits this long for its users to
  /// leave. Then it takes the next hop of the enclosing route, which costs requests along that path.
  static constexpr Duration kDrainTime = 100ms;
  /// Any other outlasts the stale routes of its users.
  static constexpr Duration kMaxDrainTime = kStaleRouteLifetime * 5 / 4;
  /// An unused permit is kept up to this long, since the first route to a new prefix is often not the best.
  static constexpr Duration kOfferLifetime = 500ms;
  /// The longest time for which a withdrawn longer route, or the confirmation of an enclosing prefix, waits
  /// for the permit of a route.
  static constexpr Duration kMaxPermitDelay = 1s;
  /// The same for a confirmation or a retirement, while the kernel has an outdated route for the prefix.
  static constexpr Duration kMaxReplacementDelay = 4s;
  /// The permits of a lost neighbor last this long, since its kernel may still forward by them.
  static constexpr Duration kLostPeerLifetime = 30s;
  /// A neighbor that causes more records loses its adjacency.
  static constexpr std::size_t kMaxRecordsPerPeer = 16 * kMaxDestinationsPerScope;

  /// Returns whether a neighbor may select this node for the routes with a SelectedRoute::scope.
  using OfferFilter = std::function<bool(NeighborId, GroupId)>;

  PermitTable(Context& context, LinkLayer& links, OfferFilter is_interested)
      : context_(context), links_(links), is_interested_(std::move(is_interested)) {}

  /// Takes over the routes that a previous daemon left in the kernel.
  void adopt_routes(std::span<const KernelRoute> routes);
  /// Replaces the selected routes inside `root`. The routes to `bypassed_prefixes` have failed, and the
  /// enclosing ones take their packets at once. Both lists are sorted by prefix.
  void select_routes(std::span<const SelectedRoute> routes,
                     std::span<const Ipv6Prefix> bypassed_prefixes = {}, const Ipv6Prefix& root = {});
  /// Call after select_routes, if no packet goes to the `announced` prefix of a group yet. Each new route
  /// inside it drops the packets, and gives the permits of the same route inside `active`. Its next hop does
  /// so too, so all routes of a moving group take one message per link and no request.
  void copy_permits(const Prefix& active, const Prefix& announced);
  /// Sets the only neighbor of this node, if that has others, or else 0. Routes through it need a permit only
  /// inside a prefix that it forwards to this node, since no other packet can arrive here.
  void set_hub(NeighborId neighbor);
  /// Call when a neighbor has gained or lost its interest in the global scope.
  void update_interests() { needs_full_update_ = true; }
  /// Returns the roots of the subtrees in which list_routes has changed.
  std::vector<Ipv6Prefix> poll();
  /// Returns the routes that the kernel may have inside `root`, and those that enclose it, sorted by prefix.
  [[nodiscard]] std::vector<KernelRoute> list_routes(const Ipv6Prefix& root = {}) const;
  /// Sorted by prefix.
  [[nodiscard]] std::vector<PermittedHop> list_hops() const;

  void add_neighbor(NeighborId neighbor);
  void remove_neighbor(NeighborId neighbor);
  /// Call for each message that has a batch or a summary. A neighbor whose first summary comes without a
  /// batch runs version 0.3.0, and is used without permits.
  void handle_batch(NeighborId neighbor, const std::optional<PermitBatch>& batch);
  [[nodiscard]] bool is_legacy(NeighborId neighbor) const {
    const Peer* peer = find_peer(neighbor);
    return peer != nullptr && peer->state == PeerState::kLegacy;
  }
  /// The kernel must have the routes of the latest poll before the result is sent.
  std::optional<PermitBatch> take_batch(NeighborId neighbor);
  /// Returns whether a message to `neighbor` must not yet confirm that `routes` are installed. If so, a
  /// transmission is requested when that ends.
  bool delays_confirmation(NeighborId neighbor, const ConfirmedRoutes& routes);
  /// Returns whether `neighbor` must get no routes yet. One with version 0.3.0 uses a route at once, so the
  /// kernel must not forward by its predecessor any more. If so, a transmission is requested when that ends.
  bool delays_routes(NeighborId neighbor);
  /// Returns whether the node must stay in its groups, so that their waves wait until it has replaced a route
  /// that may lead to the previous holder of a prefix. If so, a pass is requested when that ends.
  bool delays_retirement();

 private:
  using RecordQueue = boost::container::flat_map<Ipv6Prefix, Rank>;

  enum class PeerState : std::uint8_t {
    kLost,
    kConnected,
    kLegacy,  ///< It gives and requests no permits.
  };

  /// A neighbor's kernel, which outlasts its adjacencies and daemons.
  struct Peer {
    PeerAddress address;
    MacAddress mac_address{};
    /// The number of its users and claims.
    std::size_t record_count = 0;
    PeerState state = PeerState::kLost;
    /// Only while it is lost.
    Instant expiry{};
    NeighborId neighbor = 0;
    /// This daemon has had all its renewals. Until then it may forward by any permit of a previous daemon.
    bool has_renewed = false;
    /// Still to be sent.
    RecordQueue releases, requests, renewals, permits;
    std::uint32_t sent_sequence = 0;
    std::uint32_t received_sequence = 0;
    /// It was known before the adjacency, so routes may lead to it without a current permit.
    bool has_history = false;
    /// It has been offered permits for the routes that were installed before the adjacency.
    bool has_offers = false;
    /// This node has had another neighbor during the adjacency, so the peer may take it for its hub.
    bool may_be_exempt = false;
    bool has_received_batch = false;
    bool has_sent_batch = false;
    bool has_sent_completion = false;
  };

  /// A permit that this node has or has requested.
  struct Claim {
    Peer* peer = nullptr;
    Rank rank = kInfiniteRank;
    /// Of the latest unanswered request.
    Rank bound = kInfiniteRank;
    /// The permit is kept until then even if it is not used.
    Instant expiry{};
    /// The number of unanswered requests.
    std::uint8_t request_count = 0;
  };

  struct User {
    Peer* peer = nullptr;
    /// Of the permit that it has.
    Rank rank = kInfiniteRank;
    /// It waits for a permit below this rank.
    std::optional<Rank> bound;
    /// The PermitBatch::sequence of its latest permit.
    std::uint32_t sequence = 0;
    /// The permit is from an earlier adjacency, and has not been renewed.
    bool is_retained = false;
  };

  /// What a node does with the packets for a prefix.
  enum class Action : std::uint8_t { kNone, kDrop, kDeliver, kForward };

  struct Target {
    Action action = Action::kNone;
    /// Only with kForward.
    Peer* peer = nullptr;

    bool operator==(const Target&) const = default;
  };

  /// Decides how long a route stays that is no longer selected.
  enum class Drain : std::uint8_t {
    kWithdrawn,  ///< It stays for its users.
    kStale,      ///< It stays even without users. See SelectedRoute::is_stale.
    kReleased,   ///< It was a locator of this node.
    kBypassed,   ///< Its packets take the next hop of the enclosing route.
  };

  /// What the longer entries depend on.
  struct Outcome {
    Target target, installed;
    Instant selection_time{};
    bool has_users = false;

    bool operator==(const Outcome&) const = default;
  };

  struct Entry {
    /// kNone if the entry exists only for its users or claims.
    Target selected;
    /// With kNone, the packets take the enclosing route.
    Target installed;
    /// Of the latest update.
    Outcome outcome;
    std::vector<Claim> claims;
    std::vector<User> users;
    GroupId scope = 0;
    /// Since when it waits for a permit to change `installed`, or kNever.
    Instant pending_since = kNever;
    /// When `selected` last changed.
    Instant selection_time = Instant::min();
    /// `installed` has no permit. See set_hub.
    bool is_exempt = false;
    /// `installed` is a copy of the enclosing route, and has only that route's permit so far.
    bool shares_permit = false;
    /// Since when a user waits, or kNever.
    Instant waiting_since = kNever;
    /// While it yields or `is_copy`, it sends no request before this time.
    Instant next_request_time{};
    /// When it next changes without an input.
    Instant deadline = kNever;
    bool is_optional = false;
    /// `installed` is from before a withdrawal, and may lead to a previous holder of the prefix.
    bool is_obsolete = false;
    /// It drops the packets although it has selected a next hop. See yield_to_users.
    bool is_yielding = false;
    bool has_offered = false;
    /// Only if it is not selected.
    Drain drain = Drain::kBypassed;
    /// It drops the packets until its first permit. See copy_permits.
    bool is_copy = false;
    bool is_suspect = false;
    /// As of the latest selection.
    bool is_shortcut = false;

    [[nodiscard]] bool is_selected() const { return selected.action != Action::kNone; }
    [[nodiscard]] bool is_pending() const { return pending_since != kNever; }
    /// Returns whether the entry can be removed after an update.
    [[nodiscard]] bool is_unused() const {
      return !is_selected() && outcome.target.action == Action::kNone && claims.empty();
    }
    /// Returns whether a user waits for a permit that the installed route cannot give.
    [[nodiscard]] bool blocks_user() const;
    /// Returns the rank of the permit from `peer`, or kInfiniteRank.
    [[nodiscard]] Rank get_rank(const Peer& peer) const;
    /// Returns the lowest rank that the users have.
    [[nodiscard]] Rank get_lowest_permit() const;
    /// Returns the rank below which a permit satisfies all users, including those that wait.
    [[nodiscard]] Rank get_bound() const;
    /// Returns a rank below `bound` that this node can give now, about `step` above its own, or no value.
    [[nodiscard]] std::optional<Rank> select_rank(Rank bound, Rank step) const;
    /// The same for the request of `user`.
    [[nodiscard]] std::optional<Rank> select_rank(const User& user) const;
  };

  /// What the shorter prefixes imply for an entry.
  struct Enclosure {
    const Ipv6Prefix* prefix = nullptr;
    const Entry* entry = nullptr;
    /// What the longest of them approaches.
    Target target{Action::kDrop};
    /// That of the longest installed route.
    Target installed{Action::kDrop};
    bool has_users = false;

    [[nodiscard]] bool is_newer_than(const Entry& inner) const {
      return entry != nullptr && entry->is_selected() && entry->selection_time > inner.selection_time;
    }
    [[nodiscard]] Enclosure add_entry(const Ipv6Prefix& inner_prefix, const Entry& inner) const {
      if (inner.outcome.target.action == Action::kNone) return *this;
      return {&inner_prefix, &inner, inner.outcome.target,
              inner.installed.action != Action::kNone ? inner.installed : installed,
              has_users || !inner.users.empty()};
    }
  };

  using Entries = std::map<Ipv6Prefix, Entry>;

  Peer& add_peer(const PeerAddress& address);
  [[nodiscard]] Peer* find_peer(NeighborId neighbor) const;
  /// Returns whether `peer` has an adjacency that is not suspect.
  [[nodiscard]] bool is_working(const Peer& peer) const;
  Target make_target(const KernelRoute& route);
  void expire_peers();
  void remove_claims(Peer& peer);
  /// Removes the users of `peer` for which `is_removed` returns true.
  void remove_users(Peer& peer, bool (*is_removed)(User&));
  void remove_user(const Ipv6Prefix& prefix, Entry& entry, Peer& peer);
  /// Drops the packets that go to `peer`, except by exempt routes if `keeps_exempt`.
  void drop_routes(const Peer& peer, bool keeps_exempt);

  void accept_first_batch(Peer& peer, const std::optional<PermitBatch>& batch);
  void accept_release(const Ipv6Prefix& prefix, Peer& peer, std::uint32_t acknowledged_sequence);
  void accept_request(const PrefixRank& request, Peer& peer, bool is_renewal);
  void accept_permit(const PrefixRank& permit, Peer& peer);
  /// Returns where the kernel sends the packets that match no prefix longer than `prefix`.
  [[nodiscard]] Target find_installed_target(const Ipv6Prefix& prefix) const;

  bool must_delay(const ConfirmedRoutes& routes);
  [[nodiscard]] bool has_outdated_route() const;
  bool lacks_permit(const Ipv6Prefix& prefix);
  void update_all_entries();
  void update_changed_entries();
  /// Adds the entries whose deadline has passed to `changed_prefixes_`.
  void collect_due_entries();
  /// Updates `root` and the longer entries, and offers older routes to `new_peers`. With `has_exempt`, no
  /// enclosing route gives permits. See has_exempt_routes.
  void update_entries(const Ipv6Prefix& root, const Enclosure& outer, std::span<Peer* const> new_peers,
                      bool has_exempt);
  /// The same for one entry, which it does not remove. Returns whether its Outcome has changed.
  bool update_entry(Entries::iterator item, const Enclosure& enclosure, std::span<Peer* const> new_peers,
                    bool has_exempt);
  [[nodiscard]] bool has_longer_entry(Entries::iterator item) const;
  /// Returns whether a route from the time as a leaf could return the packets of a further neighbor.
  bool has_exempt_routes();
  /// Returns whether `deadline` has passed. If not, the entry that is being updated, or else each one, is
  /// updated when it does.
  bool has_reached(Instant deadline);
  /// Returns whether `predicate` holds for a selected entry inside `prefix`.
  template <typename Predicate>
  bool has_longer_route(const Ipv6Prefix& prefix, const Predicate& predicate) const;
  /// Returns whether the kernel forwards `prefix`, and new longer routes rely on that until they have
  /// permits.
  bool awaits_longer_routes(const Ipv6Prefix& prefix);
  /// Returns whether `outer` must keep its next hop for a selected route with
  /// Entry::shares_permit.
  bool awaits_copies(const Ipv6Prefix& prefix, const Entry& outer);
  /// Returns since when a confirmation has to wait for `entry`, which approaches `target`, or kNever.
  Instant get_wait_start(const Entry& entry, Target target, const Enclosure& enclosure);
  /// Returns how long an entry that is no longer selected keeps its installed route.
  [[nodiscard]] Duration get_drain_time(const Entry& entry, const Enclosure& enclosure) const;
  /// Returns what `entry` should do now. kNone removes it.
  Target select_target(Entry& entry, const Enclosure& enclosure);
  void approach_target(const Ipv6Prefix& prefix, Entry& entry, Target target, bool is_exempt);
  void install_target(const Ipv6Prefix& prefix, Entry& entry, Target target);
  void request_permit(const Ipv6Prefix& prefix, Entry& entry, Peer& peer);
  /// Releases the permits that are neither in use nor from `next_hop`.
  void release_claims(const Ipv6Prefix& prefix, Entry& entry, const Peer* next_hop);
  /// Selected routes can form a cycle that only the addresses outside all longer prefixes would take. If
  /// users wait for long, a node with such longer routes therefore drops the other packets, and can then
  /// answer.
  void yield_to_users(const Ipv6Prefix& prefix, Entry& entry, const Peer& next_hop);
  void answer_requests(const Ipv6Prefix& prefix, Entry& entry);
  /// Gives permits to the `peers` that may want the route, so that they need no request.
  void offer_permits(const Ipv6Prefix& prefix, Entry& entry, std::span<Peer* const> peers);
  /// Traffic may be waiting for an urgent record.
  void request_transmission(const Peer& peer, bool is_urgent);

  Context& context_;
  LinkLayer& links_;
  OfferFilter is_interested_;
  Entries entries_;
  std::map<PeerAddress, Peer> peers_;
  boost::container::flat_map<NeighborId, Peer*> neighbors_;
  NeighborId hub_ = 0;
  Instant hub_change_time_{};
  /// When all entries are next updated.
  Instant next_update_ = kNever;
  /// No Entry::deadline is earlier.
  Instant next_entry_deadline_ = kNever;
  /// Of the entries to update, and of the changes of list_routes. Unsorted, and with duplicates.
  std::vector<Ipv6Prefix> changed_prefixes_, changed_routes_;
  /// Those that may be offered permits, as of the last full update.
  std::vector<Peer*> offer_peers_;
  /// The routes that confirmations wait for, each with the start of that wait.
  boost::container::flat_map<Ipv6Prefix, Instant> awaited_routes_;
  std::vector<std::pair<NeighborId, ConfirmedRoutes>> delayed_confirmations_;
  /// Only with a legacy peer: the routes that have just been selected, and wait for a permit to replace
  /// others.
  boost::container::flat_set<Ipv6Prefix> switching_routes_;
  /// The legacy peers that wait for those, each with the end of that wait.
  boost::container::flat_map<NeighborId, Instant> delayed_peers_;
  bool has_inherited_routes_ = false;
  bool needs_full_update_ = false;
  bool is_retirement_delayed_ = false;
  bool has_legacy_peer_ = false;
};

}  // namespace vento

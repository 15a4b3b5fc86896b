// The groups that this node is a member of, and the addresses and originated routes that follow from them.
//
// Membership is by group ID and is closed upward: a member of a group is a member of the parent of each of
// the group's bindings. Prefixes are derived, so a group that moves keeps its internal routes. A membership
// that no binding implies is a connectivity identity; it lasts until detach is called.
#pragma once

#include "group/membership_history.hpp"
#include "group/neighbor_history.hpp"
#include "group/network_routes.hpp"

namespace vento {

/// Returns whether user traffic fills the link to `neighbor`, which may be 0, and the link is slow even
/// without it.
inline bool is_filled_slow_link(const LinkLayer& links, NeighborId neighbor) {
  return links.is_filled(neighbor) && links.get_neighbor(neighbor).round_trip_time >= kSlowRoundTrip;
}

/// The groups above a holder along active bindings.
struct Ancestry {
  /// The working groups, lowest first, up to the root or the first failure.
  std::vector<const Membership*> groups;
  /// Zero unless `groups` reaches the root.
  NetworkRank network;
  /// The first group that does not work; null if there is none or a binding is missing instead.
  const Membership* failed_group = nullptr;

  [[nodiscard]] bool is_complete() const { return network.id != 0; }
};

class GroupSet {
 public:
  GroupSet(Context& context, LinkLayer& links)
      : context_(context), links_(links), global_routes_(context, links) {
    global_routes_.enable_export();
  }

  /// Makes this node a member for at least `pin_time`. Returns null at the limit or if the level contradicts.
  Membership* attach_group(GroupId id, int level, Duration pin_time = {});
  /// Attaches to a new group, which has no routes to learn.
  Membership* found_group(GroupId id, int level);
  void detach_group(GroupId id);
  /// Stores `view` if it is newer and passes it on. `source` is 0 at the coordinator.
  void accept_view(GroupView view, NeighborId source);
  void set_summary(NeighborId neighbor, NodeSummary summary);
  void remove_neighbor(NeighborId neighbor);

  /// Sets the locators that a previous daemon left in the kernel, which stay routed until they are replaced.
  void set_inherited_locators(std::vector<Prefix> locators) { inherited_locators_ = std::move(locators); }
  [[nodiscard]] bool has_inherited_locators() const { return !inherited_locators_.empty(); }
  [[nodiscard]] const std::vector<Prefix>& get_inherited_locators() const { return inherited_locators_; }
  /// Sets the locators to which the kernel delivers packets. Before the first call, all count as active.
  void set_active_locators(std::vector<Ipv6Address> locators);
  [[nodiscard]] bool is_activation_pending() const;
  /// Stores the groups of the previous daemon, unless another neighbor has sent a newer list.
  void accept_former_memberships(FormerMemberships memberships);
  /// Returns no value unless a neighbor remembers the previous daemon.
  [[nodiscard]] const std::optional<FormerMemberships>& get_former_memberships() const {
    return former_memberships_;
  }
  /// Sets `group.is_restored`. `default_value` applies if no neighbor remembers the previous daemon.
  void update_restored_flag(Membership& group, bool default_value) const;
  /// Recomputes everything that is derived from bindings, views and routes.
  void poll();

  Membership* find_group(GroupId id);
  [[nodiscard]] const Membership* find_group(GroupId id) const;
  [[nodiscard]] const Membership* find_parent(const Binding& binding, int holder_level) const;
  std::map<GroupId, Membership>& get_memberships() { return memberships_; }
  [[nodiscard]] const std::map<GroupId, Membership>& get_memberships() const { return memberships_; }
  /// The scope of all nodes, in which whole networks and gateways are the destinations.
  RouteScope& get_global_routes() { return global_routes_; }
  [[nodiscard]] const RouteScope& get_global_routes() const { return global_routes_; }
  NetworkRoutes& get_network_routes() { return network_routes_; }
  HolderState& get_own_state() { return own_state_; }
  [[nodiscard]] const HolderState& get_own_state() const { return own_state_; }

  [[nodiscard]] const std::vector<GroupAddress>& get_own_addresses() const { return own_addresses_; }
  [[nodiscard]] const NeighborMap<NodeSummary>& get_summaries() const { return summaries_; }
  /// Returns when the latest neighbor appeared, or else when the daemon started.
  [[nodiscard]] Instant get_new_neighbor_time() const { return new_neighbor_time_; }
  /// Changes whenever a summary arrives.
  [[nodiscard]] std::uint64_t get_summary_version() const { return summary_version_; }

  /// Returns the longest lease that this node has seen, since other nodes may be configured differently.
  [[nodiscard]] Duration get_longest_lease() const { return longest_lease_; }

  /// `holder` is this node's incarnation or one of its groups.
  [[nodiscard]] Ancestry get_ancestry(HolderId holder) const;
  /// Returns `group` and the groups above it along all bindings that are not dropped.
  [[nodiscard]] std::vector<const Membership*> list_ancestors(const Membership& group) const;
  /// Returns the child above which `parent` was founded, if this node is in it and it is still there, or
  /// null.
  [[nodiscard]] const Membership* find_former_root(const Membership& parent) const;
  /// Returns whether `holder` has no address, or loses its preferred one within `interval`.
  [[nodiscard]] bool is_address_expiring(HolderId holder, Duration interval = 3 * kRepairRankDelay) const;
  /// Returns whether neighbors have confirmed the routes by which this node will reach the draining `group`.
  bool confirm_outside_routes(const Membership& group);
  /// Returns whether a peer in `group` is still learning its routes or those of a group above it, and so
  /// does not originate its prefix yet.
  [[nodiscard]] bool has_unready_peer(const Membership& group) const;
  /// Returns whether this node has a route to a network whose root has not failed.
  [[nodiscard]] bool has_route_to_working_network() const;
  /// Returns whether a neighbor with no other link has its preferred locator in `group`.
  [[nodiscard]] bool has_dependent_leaf(const Membership& group) const;

  [[nodiscard]] const MembershipHistory& get_history() const { return history_; }

 private:
  void update_history(Membership& group);
  [[nodiscard]] bool is_usable(const Binding& binding, int holder_level) const;
  [[nodiscard]] bool can_install_first_locator() const;
  [[nodiscard]] bool is_active(const GroupAddress& own) const;
  void update_own_addresses();
  void leave_outdated_groups();
  void attach_parents(const HolderState& holder, int level, bool is_real);
  /// Returns the network of which `group` is the highest group with a view, or 0.
  [[nodiscard]] NetworkId get_root_network(const Membership& group) const;
  /// Attaches to the groups of `neighbor` that were founded above a root of this node.
  void attach_new_roots(const NodeSummary& neighbor);
  /// Returns the lowest group above the root `binding` that the binding's view does not name yet, or null.
  [[nodiscard]] const Membership* find_new_root(const Binding& binding, int holder_level) const;
  /// Keeps the memberships that attach_new_roots added above `group`.
  void imply_new_roots(const Membership& group);
  void derive_addresses(const HolderState& holder, HolderId id, int level,
                        std::vector<GroupAddress>& addresses);
  void originate_routes();

  Context& context_;
  LinkLayer& links_;
  RouteScope global_routes_;
  NetworkRoutes network_routes_{context_, global_routes_};
  std::map<GroupId, Membership> memberships_;
  NeighborMap<NodeSummary> summaries_;
  HolderState own_state_;
  std::vector<Prefix> inherited_locators_;
  std::optional<FormerMemberships> former_memberships_;
  MembershipHistory history_{context_.self};
  std::vector<GroupAddress> own_addresses_;
  /// `own_addresses_` before its latest update.
  std::vector<GroupAddress> previous_addresses_;

  std::optional<std::vector<Ipv6Address>> active_locators_;
  std::vector<GrantId> revoked_grants_;
  std::uint64_t summary_version_ = 0;
  Instant new_neighbor_time_ = context_.now;
  std::uint32_t last_handle_ = 0;
  Duration longest_lease_ = context_.lease_duration;
};

}  // namespace vento

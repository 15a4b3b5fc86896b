// Keeps the memberships of this node in step with its bindings, the views and the summaries of its neighbors.
//
// Membership is by group ID and is closed upward: a member of a group is a member of the parent of each of
// the group's bindings. A membership that no binding implies is a connectivity identity; it lasts until
// detach is called.
#pragma once

#include <boost/container/small_vector.hpp>
#include <set>

#include "group/join_backlog.hpp"
#include "group/neighbor_history.hpp"
#include "group/network_routes.hpp"
#include "group/own_addresses.hpp"

namespace vento {

/// Returns whether user traffic saturates the link to `neighbor`, which may be 0, and the link is slow even
/// without it.
inline bool is_saturated_slow_link(const LinkLayer& links, NeighborId neighbor) {
  return links.is_saturated(neighbor) && links.get_neighbor(neighbor).round_trip_time >= kSlowRoundTrip;
}

using SharedGroups = boost::container::small_vector<Membership*, 2 * kTopLevel>;

class PermitTable;

class GroupSet : public GroupHierarchy {
 public:
  GroupSet(Context& context, LinkLayer& links);
  ~GroupSet();

  /// Makes this node a member for at least `pin_time`. Returns null at the limit or if the level contradicts.
  Membership* attach_group(GroupId id, int level, Duration pin_time = {});
  /// Attaches to a new group, which has no routes to learn.
  Membership* found_group(GroupId id, int level);
  /// Makes a leaf that waits for its hub a member of `group` and the hub's groups above it. Their routes then
  /// arrive with the grant, which saves the hub two round trips.
  void attach_offered_groups(const MembershipSummary& group);
  void detach_group(GroupId id);
  /// Stores `view` if it is newer and passes it on. `source` is 0 at the coordinator.
  void accept_view(GroupView view, NeighborId source);
  void set_summary(NeighborId neighbor, NodeSummary summary);
  /// The routes and memberships of a neighbor that is restarting stay until its new daemon has sent its own.
  void remove_neighbor(NeighborId neighbor);
  /// Until the pass after end_synchronization, no group becomes ready and no route is advertised. See
  /// RestartFilter.
  void begin_synchronization() { synchronization_ = Synchronization::kRunning; }
  void end_synchronization();
  [[nodiscard]] bool has_retained_routes(NeighborId neighbor) const {
    return retention_ends_.contains(neighbor);
  }
  [[nodiscard]] bool is_synchronizing() const { return synchronization_ != Synchronization::kNone; }

  /// Sets the locators that a previous daemon left in the kernel, which stay routed until they are replaced.
  /// The last of them expires at `deadline`.
  void set_inherited_locators(std::vector<Prefix> locators, Instant deadline = kNever) {
    if (std::exchange(inherited_locators_, std::move(locators)) != inherited_locators_) ++shared_version_;
    inherited_deadline_ = deadline;
  }
  [[nodiscard]] bool are_inherited_locators_expiring(Duration interval) const {
    return has_inherited_locators() && context_.has_reached(inherited_deadline_ - interval);
  }
  [[nodiscard]] bool has_inherited_locators() const { return !inherited_locators_.empty(); }
  [[nodiscard]] const std::vector<Prefix>& get_inherited_locators() const { return inherited_locators_; }
  void set_active_locators(std::vector<Ipv6Address> locators) {
    own_addresses_.set_active_locators(std::move(locators));
  }
  [[nodiscard]] bool is_activation_pending() const { return own_addresses_.is_activation_pending(); }
  bool end_switch_delay() { return own_addresses_.end_switch_delay(); }
  /// Stores the groups of the previous daemon, unless another neighbor has sent a newer list.
  void accept_former_memberships(FormerMemberships memberships);
  /// See FormerMemberships::has_outdated_routes.
  void add_outdated_next_hop(NeighborId neighbor) {
    const NeighborInfo& info = links_.get_neighbor(neighbor);
    outdated_next_hops_.emplace(info.interface_index, info.address);
  }
  std::set<PeerAddress> take_outdated_next_hops() { return std::exchange(outdated_next_hops_, {}); }
  /// Returns no value unless a neighbor remembers the previous daemon.
  [[nodiscard]] const std::optional<FormerMemberships>& get_former_memberships() const {
    return former_memberships_;
  }
  /// Updates `group.standing`. `default_value` applies if no neighbor remembers the previous daemon.
  void update_standing(Membership& group, bool default_value) const;
  /// Asks a neighbor to attach to the groups of this node, and to keep the slot tables that would end with
  /// this daemon. Only the first call has an effect.
  void select_deputy();
  /// Lets this node serve on the committee of `group` for at least `duration`, even as a connectivity
  /// identity.
  void keep_voter(Membership& group, Duration duration) const;
  /// Returns 0 if there is none.
  [[nodiscard]] Incarnation get_deputy() const { return deputy_; }
  /// Recomputes everything that is derived from bindings, views and routes.
  void poll();

  /// The scope of all nodes, in which whole networks and gateways are the destinations.
  RouteScope& get_global_routes() { return global_routes_; }
  [[nodiscard]] const RouteScope& get_global_routes() const { return global_routes_; }
  NetworkRoutes& get_network_routes() { return network_routes_; }
  PermitTable& get_permits() { return *permits_; }

  [[nodiscard]] const std::vector<GroupAddress>& get_own_addresses() const {
    return own_addresses_.get_addresses();
  }
  [[nodiscard]] const NeighborMap<NodeSummary>& get_summaries() const { return summaries_; }
  [[nodiscard]] const SummaryIndex& get_summary_index() const { return summary_index_; }
  JoinBacklog& get_join_backlog() { return join_backlog_; }
  [[nodiscard]] const JoinBacklog& get_join_backlog() const { return join_backlog_; }
  /// Returns the neighbors whose summary has arrived since the last call.
  NeighborSet take_changed_summaries() { return std::exchange(changed_summaries_, {}); }
  /// Returns the groups in which `neighbor` is a peer. The time is that of the side with fewer memberships.
  SharedGroups list_shared_groups(NeighborId neighbor);
  /// Returns when the latest neighbor appeared, or else when the daemon started.
  [[nodiscard]] Instant get_new_neighbor_time() const { return new_neighbor_time_; }
  /// Returns when is_waiting_for_hub was last true.
  [[nodiscard]] Instant get_hub_wait_time() const { return hub_wait_time_; }
  /// Changes whenever a summary arrives.
  [[nodiscard]] std::uint64_t get_summary_version() const { return summary_version_; }

  /// Returns the longest lease that this node has seen, since other nodes may be configured differently.
  [[nodiscard]] Duration get_longest_lease() const { return longest_lease_; }
  void record_lease_duration(Duration lease) {
    if (std::min(lease, kMaxLeaseDuration) <= longest_lease_) return;
    longest_lease_ = std::min(lease, kMaxLeaseDuration);
    ++shared_version_;
  }

  /// Returns whether `holder` has no address, or loses its preferred one within `interval`.
  [[nodiscard]] bool is_address_expiring(HolderId holder, Duration interval = 3 * kRepairRankDelay) const;
  /// Returns whether `holder` has to wait for the end of a RepairHold before it leaves `group`, which may be
  /// null.
  [[nodiscard]] bool is_repair_held(HolderId holder, const Membership* group) const;
  /// Returns whether `group` or a group above it has failed through a fault that may be `age` old.
  [[nodiscard]] bool has_fault_age(const Membership& group, Duration age) const;
  /// Returns whether this node is a leaf with a network of its own, which no node routes.
  [[nodiscard]] bool is_alone() const;
  /// Returns whether this node has a route to a network whose root has not failed.
  [[nodiscard]] bool has_route_to_working_network() const;
  /// Returns whether a scope of this node is too full for further exports, so that some may be unreachable.
  [[nodiscard]] bool has_export_overflow() const;
  /// Returns whether a neighbor with no other link has its preferred locator in `group`.
  [[nodiscard]] bool has_dependent_leaf(const Membership& group) const;

 private:
  /// Updates what follows from the view and the routes of `group`. Its parents must be up to date.
  void derive_state(Membership& group);
  void update_addresses(Membership& group);
  void update_holder_time(Membership& group);
  void record_locators();
  void leave_outdated_groups();
  void store_summary(NeighborId neighbor, NodeSummary summary);
  /// Removes what is left of the previous daemon of `neighbor`.
  void end_retention(NeighborId neighbor);
  void attach_parents(const HolderState& holder, int level, MemberRole role);
  /// Returns whether a large merge has just brought this node to the network of `binding`, which `root` has.
  [[nodiscard]] bool is_new_network(const Membership& root, const Binding& binding) const;
  void originate_routes();

  LinkLayer& links_;
  RouteScope global_routes_;
  NetworkRoutes network_routes_{context_, global_routes_};
  std::unique_ptr<PermitTable> permits_;
  NeighborMap<NodeSummary> summaries_;
  SummaryIndex summary_index_;
  JoinBacklog join_backlog_{context_, summaries_};
  NeighborSet changed_summaries_;
  /// Grows with each change that concerns all memberships.
  std::uint64_t shared_version_ = 0;
  /// The neighbors that have just restarted, each with the expiry of the routes of its previous daemon.
  NeighborMap<Instant> retention_ends_;
  enum class Synchronization : std::uint8_t { kNone, kRunning, kEnding };
  Synchronization synchronization_ = Synchronization::kNone;
  std::vector<Prefix> inherited_locators_;
  Instant inherited_deadline_ = kNever;
  std::optional<FormerMemberships> former_memberships_;
  std::set<PeerAddress> outdated_next_hops_;
  OwnAddresses own_addresses_{context_, *this, inherited_locators_};
  Incarnation deputy_ = 0;
  std::uint64_t summary_version_ = 0;
  Instant new_neighbor_time_ = context_.now;
  Instant hub_wait_time_ = Instant::min();
  /// Until then, the node originates kLegacyDestination.
  Instant legacy_router_expiry_ = Instant::min();
  std::uint32_t last_handle_ = 0;
  Duration longest_lease_ = context_.lease_duration;
};

}  // namespace vento

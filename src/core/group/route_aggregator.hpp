// Reduces a node's routes to the few that its kernel needs, without changing the next hop of any of them.
//
// The prefix of each own group leads towards the group's coordinator instead of being `unreachable`, and a
// route with the next hop of the route that encloses it is omitted. A packet to an unassigned address thus
// ends at the coordinator, and a node with one neighbor has one route. See journal/route-aggregation.md.
#pragma once

#include "address/kernel_state.hpp"
#include "group/group_set.hpp"
#include "routing/selected_route.hpp"

namespace vento {

/// Returns the route to `prefix` through `next_hop`, or an `unreachable` route if `next_hop` is 0.
KernelRoute make_kernel_route(const LinkLayer& links, const Ipv6Prefix& prefix, NeighborId next_hop);

/// Returns the neighbor that gets the packets to `group` that match no longer prefix, or 0 to drop them.
NeighborId select_default_hop(const LinkLayer& links, const GroupSet& groups, const Membership& group);

struct ForwardingEntry {
  KernelRoute route;
  /// Set while the route is stale.
  Instant expiry = kNever;
  bool is_inherited = false;
  /// The neighbor that originates the route, or 0 if its path is longer.
  NeighborId origin = 0;
  /// The route is suspect, or leads to a part that does not own the prefix.
  bool is_last_resort = false;
  bool is_export = false;
  /// See SelectedRoute.
  GroupId scope = 0;
  bool is_suspect = false;
};

inline constexpr auto kGetPrefix = [](const auto& entry) -> const Ipv6Prefix& { return entry.route.prefix; };

/// Returns the entry for exactly `prefix` among the sorted `entries`, or null.
const ForwardingEntry* find_forwarding_entry(std::span<const ForwardingEntry> entries,
                                             const Ipv6Prefix& prefix);

class RouteAggregator {
 public:
  RouteAggregator(Context& context, const LinkLayer& links, const GroupSet& groups,
                  std::vector<KernelRoute> inherited_routes);

  /// Returns whether the next hop towards the coordinator of a group has changed.
  bool update_default_hops(const PermitTable& permits);
  /// Applies the default hops and the bypasses to those of the sorted `entries` that are inside `root`.
  std::vector<SelectedRoute> select_routes(std::span<const ForwardingEntry> entries,
                                           const Ipv6Prefix& root = {});
  /// Appends the changes that make the kernel forward as `routes` inside `root`. See
  /// PermitTable::list_routes.
  void collect_changes(std::span<const KernelRoute> routes, std::vector<KernelRoute>& replaced_routes,
                       std::vector<Ipv6Prefix>& removed_routes, const Ipv6Prefix& root = {});
  /// Returns whether the entry for `prefix` has yielded to a route to the owner of an enclosing group.
  [[nodiscard]] bool is_bypassed(const Ipv6Prefix& prefix) const {
    return std::ranges::binary_search(bypassed_prefixes_, prefix);
  }
  [[nodiscard]] const std::vector<Ipv6Prefix>& get_bypassed_prefixes() const { return bypassed_prefixes_; }
  /// Returns whether `entry` leads out of this node's part of a split group, to the owner of the prefix.
  [[nodiscard]] bool leads_to_other_part(const ForwardingEntry& entry) const;

 private:
  struct DefaultHop {
    KernelRoute route;
    NeighborId neighbor = 0;
    ConditionTimer outdated_timer;
    /// The hop applies even if another member's route to the group is cheaper.
    bool overrides_route = false;
  };

  /// Returns the ready group that has `prefix`, or null. A root stands for its whole network.
  [[nodiscard]] const Membership* find_group(const Ipv6Prefix& prefix) const;
  /// Returns whether `prefix` is that of a group whose default hop overrides the selected route.
  [[nodiscard]] bool is_overridden(const Ipv6Prefix& prefix) const;
  /// Returns the route for the unassigned addresses in `prefix`, which this node originates.
  [[nodiscard]] KernelRoute get_default_route(const Ipv6Prefix& prefix) const;
  /// Returns whether `entry` yields to `enclosing`, which longest prefix match would not prefer.
  [[nodiscard]] bool can_bypass(const ForwardingEntry& entry, const ForwardingEntry& enclosing) const;

  Context& context_;
  const LinkLayer& links_;
  const GroupSet& groups_;
  std::map<GroupId, DefaultHop> default_hops_;
  /// Sorted by prefix.
  std::vector<KernelRoute> installed_routes_;
  std::vector<Ipv6Prefix> bypassed_prefixes_;
};

}  // namespace vento

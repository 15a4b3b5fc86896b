#include "group/route_aggregator.hpp"

#include "routing/permit_table.hpp"
#include "routing/subtree.hpp"

namespace vento {
namespace {

/// A new default hop rewrites the routes of a whole group, so it is adopted only once it has lasted.
constexpr Duration kDefaultHopDelay = 500ms;

bool has_same_next_hop(const KernelRoute& first, const KernelRoute& second) {
  return first.interface_index == second.interface_index && first.gateway == second.gateway;
}

/// Omits each of the sorted `routes` that has the next hop of the route that encloses it.
std::vector<KernelRoute> aggregate_routes(std::span<const KernelRoute> routes) {
  std::vector<KernelRoute> aggregate;
  std::vector<const KernelRoute*> enclosures;
  for (const KernelRoute& route : routes) {
    while (!enclosures.empty() && !enclosures.back()->prefix.contains(route.prefix)) enclosures.pop_back();
    if (enclosures.empty() || !has_same_next_hop(route, *enclosures.back())) aggregate.push_back(route);
    if (route.prefix.length < 128 && kLocatorSpace.contains(route.prefix)) enclosures.push_back(&route);
  }
  return aggregate;
}

/// Returns whether `neighbor` is closer to `voter` than this node, and so cannot forward back to it.
bool is_downstream(const RouteScope& routes, const Route& voter, NeighborId neighbor) {
  return std::ranges::any_of(routes.get_candidates(voter.destination), [&](const Route& candidate) {
    return candidate.next_hop == neighbor && candidate.get_fine_cost() < voter.get_fine_cost();
  });
}

/// Returns whether this node originates `group`, and `neighbor` forwards that prefix to another member
/// without permits.
bool may_return_packets(const GroupSet& groups, const PermitTable& permits, const Membership& group,
                        NeighborId neighbor) {
  if (!permits.is_legacy(neighbor)) return false;
  // A leaf needs its default hop in place of the exports.
  const auto& summaries = groups.get_summaries();
  if (summaries.size() == 1 && !summaries.begin()->second.is_leaf) return false;
  const Binding* active = group.view.holder.find_binding(BindingState::kActive);
  if (active == nullptr) return false;
  const Membership* parent = groups.find_parent(*active, group.level);
  const RouteScope& scope = parent != nullptr ? parent->routes : groups.get_global_routes();
  const Destination destination =
      parent != nullptr ? Destination{DestinationKind::kChild, active->is_root() ? 0U : active->position}
                        : Destination{DestinationKind::kNetwork, active->network_id};
  const Route* own = scope.find_route(destination);
  return own != nullptr && own->next_hop == 0 && scope.is_synchronized(neighbor) &&
         std::ranges::none_of(scope.get_candidates(destination), [&](const Route& candidate) {
           return candidate.next_hop == neighbor && candidate.path.size() == 1;
         });
}

}  // namespace

KernelRoute make_kernel_route(const LinkLayer& links, const Ipv6Prefix& prefix, NeighborId next_hop) {
  if (next_hop == 0) return {prefix};
  const NeighborInfo& neighbor = links.get_neighbor(next_hop);
  return {prefix, neighbor.interface_index, neighbor.address};
}

const ForwardingEntry* find_forwarding_entry(std::span<const ForwardingEntry> entries,
                                             const Ipv6Prefix& prefix) {
  const auto entry = std::ranges::lower_bound(entries, prefix, {}, kGetPrefix);
  return entry != entries.end() && entry->route.prefix == prefix ? &*entry : nullptr;
}

NeighborId select_default_hop(const LinkLayer& links, const GroupSet& groups, const Membership& group) {
  const Route* voter = group.routes.find_highest_voter();
  NeighborId hop = voter != nullptr ? voter->next_hop : 0;
  // The default hops towards a leaf end at its hub, which has all routes anyway. Version 0.3.0 does neither.
  if (const auto& summaries = groups.get_summaries(); summaries.size() > 1) {
    const auto next = summaries.find(hop);
    if (next != summaries.end() && next->second.is_leaf && next->second.is_upgraded()) hop = 0;
  } else if (hop == 0 && !summaries.empty()) {
    const auto& [neighbor, summary] = *summaries.begin();
    if (!summary.is_leaf && group.routes.get_peers().contains(neighbor) &&
        (voter == nullptr || summary.is_upgraded()))
      hop = neighbor;
  }
  // Packets to unassigned addresses would displace others on a saturated link.
  return is_saturated_slow_link(links, hop) ? 0 : hop;
}

RouteAggregator::RouteAggregator(Context& context, const LinkLayer& links, const GroupSet& groups,
                                 std::vector<KernelRoute> inherited_routes)
    : context_(context), links_(links), groups_(groups), installed_routes_(std::move(inherited_routes)) {
  std::ranges::sort(installed_routes_, {}, &KernelRoute::prefix);
}

bool RouteAggregator::update_default_hops(const PermitTable& permits) {
  std::erase_if(default_hops_, [&](const auto& entry) { return groups_.find_group(entry.first) == nullptr; });
  bool has_changed = false;
  for (const auto& [id, group] : groups_.get_memberships()) {
    if (!group.is_ready) continue;
    DefaultHop& hop = default_hops_[id];
    // An identity beneath a split yields the group to the holders, whose default hops may lead through it.
    const bool overrides_route = !group.is_holder() && !group.is_rerouting && group.ownership.is_owner() &&
                                 group.health == GroupHealth::kWorking;
    has_changed |= std::exchange(hop.overrides_route, overrides_route) != overrides_route;
    const Route* voter = group.routes.find_highest_voter();
    NeighborId neighbor = select_default_hop(links_, groups_, group);
    const bool may_return =
        may_return_packets(groups_, permits, group, neighbor != 0 ? neighbor : hop.neighbor);
    if (may_return) neighbor = 0;
    const KernelRoute route = make_kernel_route(links_, {}, neighbor);
    hop.outdated_timer.update(context_, route != hop.route);
    // Without any voter, the stale routes that the hop covers expire first.
    const bool may_loop =
        may_return || (voter != nullptr && !is_downstream(group.routes, *voter, hop.neighbor));
    const Duration delay = hop.route.interface_index == 0 || may_loop
                               ? Duration{}
                               : kDefaultHopDelay + (voter == nullptr ? kStaleRouteLifetime : Duration{});
    if (!hop.outdated_timer.has_lasted(context_, delay)) continue;
    hop = {route, neighbor, {}, overrides_route};
    has_changed = true;
  }
  return has_changed;
}

const Membership* RouteAggregator::find_group(const Ipv6Prefix& prefix) const {
  const Prefix origin = Prefix::from_ipv6(prefix).value_or(Prefix{});
  const Membership* highest = nullptr;
  for (const auto& [id, hop] : default_hops_) {
    const Membership* group = groups_.find_group(id);
    for (const GroupAddress& address : group->addresses) {
      const bool is_match = origin.level == kTopLevel ? address.prefix.network_id == origin.network_id
                                                      : address.prefix == origin;
      if (is_match && (highest == nullptr || group->level > highest->level)) highest = group;
    }
  }
  return highest;
}

bool RouteAggregator::is_overridden(const Ipv6Prefix& prefix) const {
  if (prefix.length == 128 || prefix.length <= 128 - 8 * kTopLevel) return false;
  const Membership* group = find_group(prefix);
  return group != nullptr && default_hops_.at(group->id).overrides_route;
}

KernelRoute RouteAggregator::get_default_route(const Ipv6Prefix& prefix) const {
  const Membership* group = find_group(prefix);
  KernelRoute route = group != nullptr ? default_hops_.at(group->id).route : KernelRoute{};
  route.prefix = prefix;
  return route;
}

bool RouteAggregator::leads_to_other_part(const ForwardingEntry& entry) const {
  if (entry.route.interface_index == 0 || entry.expiry != kNever || entry.is_last_resort) return false;
  const Membership* group = find_group(entry.route.prefix);
  // An owner that is a peer is in this node's part, and may still forward to it by the longer routes.
  return group != nullptr && !group->ownership.is_owner() &&
         !group->routes.get_peers().contains(entry.origin);
}

bool RouteAggregator::can_bypass(const ForwardingEntry& entry, const ForwardingEntry& enclosing) const {
  return !entry.is_inherited && !entry.is_export && (entry.expiry != kNever || entry.is_last_resort) &&
         leads_to_other_part(enclosing);
}

std::vector<SelectedRoute> RouteAggregator::select_routes(std::span<const ForwardingEntry> entries,
                                                          const Ipv6Prefix& root) {
  const auto subtree = find_subtree(entries, root, kGetPrefix);
  std::vector<SelectedRoute> routes;
  routes.reserve(subtree.size());
  std::vector<const ForwardingEntry*> enclosures;
  for (const Ipv6Prefix& prefix : list_enclosing_prefixes(root)) {
    if (const ForwardingEntry* entry = find_forwarding_entry(entries, prefix);
        entry != nullptr && !is_bypassed(prefix))
      enclosures.push_back(entry);
  }
  std::vector<Ipv6Prefix> bypassed_prefixes;
  const bool has_override =
      std::ranges::any_of(default_hops_, [](const auto& item) { return item.second.overrides_route; });
  for (const ForwardingEntry& entry : subtree) {
    const Ipv6Prefix& prefix = entry.route.prefix;
    while (!enclosures.empty() && !enclosures.back()->route.prefix.contains(prefix)) enclosures.pop_back();
    if (!enclosures.empty() && can_bypass(entry, *enclosures.back())) {
      bypassed_prefixes.push_back(prefix);
      continue;
    }
    const bool is_originated = entry.expiry == kNever &&
                               (entry.route.interface_index == 0 || (has_override && is_overridden(prefix)));
    routes.push_back({is_originated ? get_default_route(prefix) : entry.route, false, entry.scope,
                      is_originated || entry.expiry != kNever,
                      entry.expiry != kNever && !entry.is_inherited && kLocatorSpace.contains(prefix),
                      entry.is_suspect});
    if (prefix.length < 128 && kLocatorSpace.contains(prefix)) enclosures.push_back(&entry);
  }
  replace_subtree<Ipv6Prefix>(bypassed_prefixes_, find_subtree(bypassed_prefixes_, root, std::identity()),
                              bypassed_prefixes);
  return routes;
}

void RouteAggregator::collect_changes(std::span<const KernelRoute> routes,
                                      std::vector<KernelRoute>& replaced_routes,
                                      std::vector<Ipv6Prefix>& removed_routes, const Ipv6Prefix& root) {
  const std::vector<KernelRoute> aggregate = aggregate_routes(routes);
  const auto current_routes = find_subtree(aggregate, root, &KernelRoute::prefix);
  const auto previous_routes = find_subtree(installed_routes_, root, &KernelRoute::prefix);
  auto previous = previous_routes.begin();
  for (const KernelRoute& route : current_routes) {
    for (; previous != previous_routes.end() && previous->prefix < route.prefix; ++previous)
      removed_routes.push_back(previous->prefix);
    const bool is_known = previous != previous_routes.end() && previous->prefix == route.prefix;
    if (!is_known || *previous != route) replaced_routes.push_back(route);
    if (is_known) ++previous;
  }
  for (; previous != previous_routes.end(); ++previous) removed_routes.push_back(previous->prefix);
  replace_subtree<KernelRoute>(installed_routes_, previous_routes, current_routes);
}

}  // namespace vento

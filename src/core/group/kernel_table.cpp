#include "group/kernel_table.hpp"

#include "group/export_route.hpp"
#include "group/gateway_routes.hpp"

namespace vento {
namespace {

/// Stale routes expire up to this much late, so that they share recomputations.
constexpr Duration kExpiryBatchDelay = 100ms;
/// A next hop is settled once it has lasted this long.
constexpr Duration kSettlingTime = 1s;
/// A route that has been lost for this long is not just waiting for the end of its hold time.
constexpr Duration kSettlingDelay = 2 * kRouteHoldTime;

constexpr auto kGetPrefix = [](const auto& entry) -> const Ipv6Prefix& { return entry.route.prefix; };

/// Calls `visit` with each export of `scope`. One that is draining ranks as suspect.
void visit_exports(const RouteScope& scope, const std::function<void(const Route&)>& visit) {
  for (const Route* route : scope.list_routes(DestinationKind::kExport)) visit(*route);
  for (const auto& [id, drain] : scope.get_export_drains().get_drains()) {
    // Such a drain ends in the next pass, and its neighbor may be gone already.
    if (drain.pending_peers.empty() && !scope.get_peers().contains(drain.next_hop)) continue;
    visit({.destination = {DestinationKind::kExport, id},
           .value = drain.value,
           .is_suspect = true,
           .next_hop = drain.next_hop});
  }
}

/// Returns whether the next hop of the export `preferred` may still prefer its route to the `child`, which
/// leads through this node.
bool may_return_by_child(const KernelTable::Entry& preferred, const KernelTable::Entry& child) {
  if (!preferred.is_export || child.last_resort_scope == nullptr) return false;
  const auto prefix = Prefix::from_ipv6(child.route.prefix);
  return prefix &&
         child.last_resort_scope->is_dependent(preferred.next_hop, prefix->get_position(prefix->level));
}

/// Returns whether `route` to a child of `parent` is that of an own locator. The neighbors still send the
/// packets for a removed one here, and the default hop would return them.
bool is_local(const Prefix& parent, bool is_removing, const Route& route) {
  return parent.level == 1 && route.next_hop == 0 && !is_removing;
}

bool has_locator(const GroupSet& groups, const Prefix& prefix) {
  return std::ranges::count(groups.get_own_addresses(), prefix, &GroupAddress::prefix) > 0 ||
         contains(groups.get_inherited_locators(), prefix);
}

bool has_exports(const RouteScope& scope) {
  return !scope.list_routes(DestinationKind::kExport).empty() ||
         !scope.get_export_drains().get_drains().empty();
}

}  // namespace

KernelTable::KernelTable(Context& context, const DaemonState& daemon, const LinkLayer& links,
                         GroupSet& groups, const std::vector<KernelRoute>& inherited_routes)
    : context_(context),
      daemon_(daemon),
      links_(links),
      groups_(groups),
      restart_filter_(context, links, groups, inherited_routes),
      aggregator_(context, links, groups, inherited_routes) {
  for (const KernelRoute& route : inherited_routes)
    entries_.push_back({route, context.now + kStaleRouteLifetime, true});
  std::ranges::sort(entries_, {}, kGetPrefix);
}

KernelTable::Entry KernelTable::make_entry(const Ipv6Prefix& prefix, const Route& route) const {
  return {{.route = make_kernel_route(links_, prefix, route.next_hop),
           .origin = route.path.size() == 1 ? route.next_hop : 0,
           .is_last_resort = route.is_last_resort(),
           .is_export = route.destination.kind == DestinationKind::kExport,
           .is_working_fallback =
               !route.is_suspect && route.cost >= kFallbackCost && route.cost < kFailedGroupCost},
          route.cost,
          route.is_suspect,
          route.next_hop};
}

KernelTable::Entry KernelTable::make_child_entry(const Membership& group, const Prefix& parent,
                                                 const Route& route) const {
  const auto position = static_cast<Position>(route.destination.id);
  Entry entry = make_entry(parent.get_child(position).to_ipv6(), route);
  if (entry.is_last_resort) {
    entry.last_resort_scope = &group.routes;
    entry.has_dependents = group.routes.has_dependents(position);
  }
  return entry;
}

std::vector<KernelTable::Entry> KernelTable::compute_routes() const {
  std::vector<Entry> entries;
  entries.reserve(entries_.size());
  const auto add_entry = [&](const Ipv6Prefix& prefix, const Route& route) {
    entries.push_back(make_entry(prefix, route));
  };
  for (const Route* route : groups_.get_global_routes().list_routes(DestinationKind::kNetwork)) {
    add_entry(Prefix{route->destination.id}.to_ipv6(), *route);
  }
  for (const Route* route : groups_.get_global_routes().list_routes(DestinationKind::kGateway)) {
    if (const auto prefix = parse_gateway_route(*route); prefix && route->next_hop != 0)
      add_entry(*prefix, *route);
  }
  const auto add_export = [&](const std::optional<Prefix>& prefix, const Route& route) {
    // An own export is suspect only while it drains, and the peers still send its packets here.
    if (prefix && (route.next_hop != 0 || (route.is_suspect && !has_locator(groups_, *prefix))))
      add_entry(prefix->to_ipv6(), route);
  };
  visit_exports(groups_.get_global_routes(),
                [&](const Route& route) { add_export(parse_global_export_route(route), route); });
  for (const auto& [id, group] : groups_.get_memberships()) {
    if (!group.is_forwarding()) continue;
    visit_exports(group.routes, [&, &addresses = group.addresses](const Route& route) {
      for (const GroupAddress& address : addresses)
        add_export(parse_export_route(route, address.prefix), route);
    });
    for (const Route* route : group.routes.list_routes(DestinationKind::kChild)) {
      for (const GroupAddress& address : group.addresses) {
        if (!is_local(address.prefix, address.is_removing, *route))
          entries.push_back(make_child_entry(group, address.prefix, *route));
      }
    }
  }
  std::ranges::sort(entries, {},
                    [](const Entry& entry) { return std::pair(entry.route.prefix, entry.get_rank()); });
  auto end = entries.begin();
  for (const Entry& entry : entries) {
    if (end == entries.begin() || end[-1].route.prefix != entry.route.prefix) {
      *end++ = entry;
    } else if (may_return_by_child(end[-1], entry)) {
      end[-1] = entry;
      end[-1].has_dependents = true;
    } else if (!entry.is_export && entry.route == end[-1].route) {
      end[-1].is_also_child = true;
    }
  }
  entries.erase(end, entries.end());
  return entries;
}

void KernelTable::collect_changes(std::vector<KernelRoute>& replaced_routes,
                                  std::vector<Ipv6Prefix>& removed_routes) {
  const bool has_filter_changed = restart_filter_.poll();
  if (groups_.is_synchronizing()) {
    if (!restart_filter_.poll_synchronization()) groups_.end_synchronization();
    return;
  }
  const bool has_outdated_routes = expire_outdated_routes();
  bool needs_full_update =
      update_inputs() || has_filter_changed || has_outdated_routes || next_expiry_ <= context_.now;
  bool has_changed = aggregator_.update_default_hops() || needs_full_update;
  bool has_changed_children = false;
  for (auto& [id, group] : groups_.get_memberships()) {
    const PositionSet changed = group.routes.take_changed_children();
    has_changed_children |= changed.any();
    if (needs_full_update || !group.is_forwarding() || changed.none()) continue;
    has_changed = true;
    needs_full_update = has_exports_;
    for (std::size_t position = 0; !needs_full_update && position < changed.size(); ++position) {
      if (!changed[position]) continue;
      for (const GroupAddress& address : group.addresses)
        update_child(address.prefix, static_cast<Position>(position));
    }
  }
  if (needs_full_update) update_all_routes();
  has_changed |= end_returning_routes(has_changed);
  if (has_changed) aggregator_.collect_changes(entries_, replaced_routes, removed_routes);
  if (has_changed || has_changed_children) report_bypasses();
  context_.has_reached(next_expiry_);
}

const ForwardingEntry* KernelTable::find_entry(const Prefix& prefix) const {
  const auto entry = std::ranges::lower_bound(entries_, prefix.to_ipv6(), {}, kGetPrefix);
  return entry != entries_.end() && entry->route.prefix == prefix.to_ipv6() ? &*entry : nullptr;
}

bool KernelTable::is_yielding(const Membership& group) const {
  if (group.ownership.is_owner() || group.addresses.empty()) return false;
  for (int level = group.level; level <= kTopLevel; ++level) {
    const ForwardingEntry* entry = find_entry(group.addresses.front().prefix.get_ancestor(level));
    if (entry != nullptr && !aggregator_.is_bypassed(entry->route.prefix))
      return aggregator_.leads_to_other_part(*entry);
  }
  return false;
}

void KernelTable::report_bypasses() {
  for (auto& item : groups_.get_memberships()) {
    Membership& group = item.second;
    group.routes.set_yielding(is_yielding(group));
    group.routes.report_unused_children([&](Position position) {
      if (!group.is_forwarding() || group.addresses.empty()) return true;
      return std::ranges::any_of(group.addresses, [&](const GroupAddress& address) {
        const ForwardingEntry* entry = find_entry(address.prefix.get_child(position));
        return entry != nullptr && (entry->is_export || aggregator_.is_bypassed(entry->route.prefix));
      });
    });
  }
}

// The neighbor may have renumbered, and would send the packets back along its default hop.
bool KernelTable::expire_outdated_routes() {
  const std::set<PeerAddress> next_hops = groups_.take_outdated_next_hops();
  if (next_hops.empty()) return false;
  restart_filter_.remove_next_hops(next_hops);
  for (ForwardingEntry& entry : entries_) {
    if (entry.is_inherited && kLocatorSpace.contains(entry.route.prefix) &&
        next_hops.contains({entry.route.interface_index, entry.route.gateway}))
      entry.expiry = context_.now;
  }
  return true;
}

bool KernelTable::may_have_route(NeighborId neighbor, const ForwardingEntry& entry,
                                 const Prefix& prefix) const {
  const auto is_possible = [&](const RouteScope& scope, Destination destination) {
    // Any other member may retain the route too.
    return scope.get_peers().contains(neighbor) &&
           (!entry.has_lost_origin || !scope.is_synchronized(neighbor) ||
            scope.has_candidate(destination, neighbor));
  };
  if (prefix.level == kTopLevel)
    return is_possible(groups_.get_global_routes(), {DestinationKind::kNetwork, prefix.network_id});
  return std::ranges::any_of(inputs_, [&](const Input& input) {
    return input.prefix == prefix.get_ancestor(prefix.level + 1) &&
           is_possible(groups_.find_group(input.group)->routes,
                       {DestinationKind::kChild, prefix.get_position(prefix.level)});
  });
}

// A next hop that has left the group, or has renumbered while it was cut off, would send the packets back.
bool KernelTable::end_returning_routes(bool has_changed_entries) {
  const std::uint64_t version = groups_.get_summary_version();
  const bool has_new_summary = std::exchange(summary_version_, version) != version;
  if (next_expiry_ == kNever || !has_stale_routes() ||
      (!has_changed_entries && !has_new_summary &&
       std::ranges::none_of(entries_, &ForwardingEntry::has_lost_origin)))
    return false;
  std::map<PeerAddress, NeighborId> neighbors;
  for (const auto& [neighbor, summary] : groups_.get_summaries()) {
    const NeighborInfo& info = links_.get_neighbor(neighbor);
    // The kernel of a daemon that is still synchronizing forwards by its inherited routes.
    if (!summary.is_restarted || groups_.get_global_routes().is_synchronized(neighbor))
      neighbors[{info.interface_index, info.address}] = neighbor;
  }
  bool has_ended = false;
  for (ForwardingEntry& entry : entries_) {
    if (entry.expiry == kNever || entry.is_inherited) continue;
    const auto prefix = Prefix::from_ipv6(entry.route.prefix);
    const auto next_hop = neighbors.find({entry.route.interface_index, entry.route.gateway});
    if (!prefix || next_hop == neighbors.end() || may_have_route(next_hop->second, entry, *prefix)) continue;
    entry = {{entry.route.prefix}, entry.expiry};
    has_ended = true;
  }
  return has_ended;
}

bool KernelTable::update_inputs() {
  const RouteScope& global_routes = groups_.get_global_routes();
  const std::uint64_t version = global_routes.get_forwarding_version() + global_routes.get_export_version();
  bool has_changed = std::exchange(global_version_, version) != version;
  std::size_t count = 0;
  for (const auto& [id, group] : groups_.get_memberships()) {
    if (!group.is_forwarding()) continue;
    for (const GroupAddress& address : group.addresses) {
      const Input input{address.prefix,      id,
                        group.handle,        group.ownership.is_owner(),
                        address.is_removing, group.routes.get_export_version()};
      if (count == inputs_.size()) inputs_.emplace_back();
      has_changed |= std::exchange(inputs_[count++], input) != input;
    }
  }
  has_changed |= count != inputs_.size();
  inputs_.resize(count);
  return has_changed;
}

std::optional<KernelTable::Entry> KernelTable::find_child_entry(const Prefix& parent,
                                                                Position position) const {
  std::optional<Entry> best;
  for (const Input& input : inputs_) {
    if (input.prefix != parent) continue;
    const Membership& group = *groups_.find_group(input.group);
    const Route* route = group.routes.find_route({DestinationKind::kChild, position});
    if (route == nullptr || is_local(parent, input.is_removing, *route)) continue;
    const Entry entry = make_child_entry(group, parent, *route);
    if (!best || entry.get_rank() < best->get_rank()) best = entry;
  }
  return best;
}

void KernelTable::update_child(const Prefix& parent, Position position) {
  const Ipv6Prefix prefix = parent.get_child(position).to_ipv6();
  auto known = std::ranges::lower_bound(entries_, prefix, {}, kGetPrefix);
  const bool is_known = known != entries_.end() && known->route.prefix == prefix;
  const std::optional<Entry> entry = find_child_entry(parent, position);
  if (entry && !restart_filter_.is_postponed(entry->route, entry->origin)) {
    if (is_known) {
      *known = replace_entry(*known, *entry);
    } else {
      entries_.insert(known, replace_entry({}, *entry));
    }
  } else if (is_known && !retain_entry(*known)) {
    entries_.erase(known);
  }
}

bool KernelTable::is_in_remote_group(const Prefix& prefix) const {
  for (int level = prefix.level + 1; level <= kTopLevel; ++level) {
    const ForwardingEntry* entry = find_entry(prefix.get_ancestor(level));
    if (entry == nullptr) continue;
    // No other group can have taken the prefix of a locator that is still in this node's kernel.
    const auto is_inside = [&](const Prefix& locator) {
      return locator.get_ancestor(level) == prefix.get_ancestor(level);
    };
    // A last resort leads to a member that may rely on the inherited routes of this node.
    return entry->expiry == kNever && entry->route.interface_index != 0 && !entry->is_last_resort &&
           std::ranges::none_of(groups_.get_inherited_locators(), is_inside);
  }
  return false;
}

bool KernelTable::is_released(const Prefix& locator) const {
  return std::ranges::any_of(inputs_, [&](const Input& input) {
    return input.prefix == locator.get_ancestor(1) &&
           groups_.find_group(input.group)
               ->routes.is_released({DestinationKind::kChild, locator.get_position(0)});
  });
}

ForwardingEntry KernelTable::replace_entry(const ForwardingEntry& previous, ForwardingEntry entry) const {
  const bool was_settled = previous.settling_end <= context_.now;
  entry.settled_interface_index =
      was_settled ? previous.route.interface_index : previous.settled_interface_index;
  entry.settled_gateway = was_settled ? previous.route.gateway : previous.settled_gateway;
  entry.settled_origin = was_settled ? previous.origin : previous.settled_origin;
  entry.settling_end = entry.route != previous.route ? context_.now + kSettlingTime : previous.settling_end;
  return entry;
}

bool KernelTable::take_live_origin(ForwardingEntry& entry) const {
  const NeighborId origin = std::exchange(entry.origin, 0);
  const bool is_live = groups_.get_summaries().contains(origin);
  entry.has_lost_origin |= origin != 0 && !is_live;
  return is_live;
}

// The last choices before a loss are among obsolete paths, and may form a cycle. The settled hops form a
// tree.
void KernelTable::settle_entry(ForwardingEntry& entry) const {
  if (std::exchange(entry.settling_end, {}) != Instant{}) {
    entry.route = {entry.route.prefix, entry.settled_interface_index, entry.settled_gateway};
    entry.origin = entry.settled_origin;
    entry.has_lost_origin = false;
  }
  // A neighbor that has stopped originating the prefix would send the packets back.
  if (take_live_origin(entry)) entry.route = {entry.route.prefix};
}

bool KernelTable::awaits_routes(const KernelRoute& route) const {
  return std::ranges::any_of(groups_.get_global_routes().get_peers(), [&](const auto& peer) {
    return !peer.second.is_synchronized && make_kernel_route(links_, route.prefix, peer.first) == route;
  });
}

bool KernelTable::retain_entry(ForwardingEntry& entry) {
  const auto prefix = Prefix::from_ipv6(entry.route.prefix);
  entry.is_export &= !entry.is_also_child;
  // Over a lossy link, an origin that has returned can take seconds to send its routes.
  if (entry.expiry <= context_.now && entry.has_lost_origin && awaits_routes(entry.route))
    entry.expiry = context_.now + kRetryInterval;
  if (entry.expiry <= context_.now || entry.is_export) return false;
  if (entry.is_inherited) {
    // Once the node has a locator again, an inherited `unreachable` route only drops traffic.
    if (entry.route.interface_index == 0 && !groups_.get_own_addresses().empty()) return false;
    // Another group may have taken the enclosing prefix while no daemon was running.
    // A node whose locator has expired rejoins none of its former groups.
    const bool is_rejoining = daemon_.is_restarted && restart_filter_.is_rejoining();
    if (prefix && !is_rejoining && is_in_remote_group(*prefix)) return false;
  } else if (!prefix ||
             (prefix->level < kTopLevel && std::ranges::find(inputs_, prefix->get_ancestor(prefix->level + 1),
                                                             &Input::prefix) == inputs_.end())) {
    // A route outlives its withdrawal only while this node still forwards under the enclosing prefix.
    return false;
  }
  // A neighbor that has given up its locator would send the packets back.
  if (prefix && prefix->level == 0 && take_live_origin(entry))
    entry = {{entry.route.prefix}, entry.expiry, entry.is_inherited};
  // The former next hop of a released locator may leave the group. The default hop is safe only if the
  // route led the same way, since that neighbor may otherwise still forward to this node.
  if (prefix && prefix->level == 0 && entry.expiry == kNever && is_released(*prefix)) {
    if (entry.route.interface_index != 0 && !aggregator_.is_installed(entry.route.prefix)) return false;
    entry = {{entry.route.prefix}};
  }
  entry.expiry = std::min(entry.expiry, context_.now + kStaleRouteLifetime);
  const Instant settling_time = entry.expiry - kStaleRouteLifetime + kSettlingDelay;
  if (entry.settling_end <= entry.expiry - kStaleRouteLifetime) entry.settling_end = {};
  if (settling_time <= context_.now) settle_entry(entry);
  const bool is_settled = entry.origin == 0 && entry.settling_end == Instant{};
  next_expiry_ = std::min(next_expiry_, is_settled ? entry.expiry + kExpiryBatchDelay : settling_time);
  return true;
}

void KernelTable::update_all_routes() {
  next_expiry_ = kNever;
  const std::vector<Entry> current_entries = compute_routes();
  const std::vector<ForwardingEntry> previous_entries = std::exchange(entries_, {});
  entries_.reserve(current_entries.size());
  has_exports_ = has_exports(groups_.get_global_routes()) ||
                 std::ranges::any_of(groups_.get_memberships(),
                                     [](const auto& entry) { return has_exports(entry.second.routes); });
  const auto withdraw_entry = [&](ForwardingEntry entry) {
    if (retain_entry(entry)) entries_.push_back(entry);
  };
  auto previous = previous_entries.begin();
  for (const Entry& entry : current_entries) {
    if (restart_filter_.is_postponed(entry.route, entry.origin)) continue;
    for (; previous != previous_entries.end() && previous->route.prefix < entry.route.prefix; ++previous)
      withdraw_entry(*previous);
    if (previous != previous_entries.end() && previous->route.prefix == entry.route.prefix) {
      entries_.push_back(replace_entry(*previous++, entry));
    } else {
      entries_.push_back(replace_entry({}, entry));
    }
  }
  std::for_each(previous, previous_entries.end(), withdraw_entry);
}

}  // namespace vento

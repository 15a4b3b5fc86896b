#include "group/kernel_table.hpp"

#include "group/export_route.hpp"
#include "group/gateway_routes.hpp"
#include "group/shortcuts.hpp"
#include "routing/permit_table.hpp"
#include "routing/subtree.hpp"

namespace vento {
namespace {

/// Stale routes expire up to this much late, so that they share recomputations.
constexpr Duration kExpiryBatchDelay = 100ms;

/// A working route to a level-1 group stays, since it leads to the nearest member and a shortcut may not.
bool yields_to_shortcut(const Ipv6Prefix& prefix, bool is_failed) {
  return prefix.length == 128 || is_failed;
}

/// Both lists are sorted by prefix.
std::vector<SelectedRoute> add_shortcuts(std::vector<SelectedRoute> routes,
                                         std::span<const KernelRoute> shortcuts) {
  if (shortcuts.empty()) return routes;
  std::vector<SelectedRoute> merged;
  merged.reserve(routes.size() + shortcuts.size());
  auto route = routes.begin();
  for (const KernelRoute& shortcut : shortcuts) {
    for (; route != routes.end() && route->route.prefix < shortcut.prefix; ++route) merged.push_back(*route);
    if (route == routes.end() || route->route.prefix != shortcut.prefix) {
      merged.push_back({.route = shortcut, .is_shortcut = true});
    } else if (yields_to_shortcut(shortcut.prefix, route->is_stale || route->is_suspect)) {
      merged.push_back({.route = shortcut, .scope = (route++)->scope});
    }
  }
  merged.insert(merged.end(), route, routes.end());
  return merged;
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
  groups.get_permits().adopt_routes(inherited_routes);
}

KernelTable::Entry KernelTable::make_entry(const Ipv6Prefix& prefix, const Route& route,
                                           GroupId scope) const {
  return {{.route = make_kernel_route(links_, prefix, route.next_hop),
           .origin = route.path.size() == 1 ? route.next_hop : 0,
           .is_last_resort = route.is_last_resort(),
           .is_export = route.destination.kind == DestinationKind::kExport,
           .scope = scope,
           .is_suspect = route.is_suspect},
          route.cost,
          route.next_hop};
}

void KernelTable::append_exports(std::vector<Entry>& entries) const {
  const auto add_export = [&](const std::optional<Prefix>& prefix, const Route& route, GroupId scope) {
    if (prefix && route.next_hop != 0) entries.push_back(make_entry(prefix->to_ipv6(), route, scope));
  };
  for (const Route* route : groups_.get_global_routes().list_routes(DestinationKind::kExport))
    add_export(parse_global_export_route(*route), *route, 0);
  for (const auto& [id, group] : groups_.get_memberships()) {
    if (!group.is_forwarding()) continue;
    for (const Route* route : group.routes.list_routes(DestinationKind::kExport)) {
      for (const GroupAddress& address : group.addresses)
        add_export(parse_export_route(*route, address.prefix), *route, id);
    }
  }
}

std::vector<KernelTable::Entry> KernelTable::compute_routes() const {
  std::vector<Entry> entries = compute_hierarchy();
  for (const auto& [prefix, route] : list_shortcuts(groups_.get_global_routes())) {
    auto entry = std::ranges::lower_bound(entries, prefix, {}, kGetPrefix);
    if (entry == entries.end() || entry->route.prefix != prefix) {
      entries.insert(entry, make_entry(prefix, *route, 0));
    } else if (yields_to_shortcut(prefix, entry->is_suspect)) {
      *entry = make_entry(prefix, *route, 0);
    }
  }
  return entries;
}

std::vector<KernelTable::Entry> KernelTable::compute_hierarchy() const {
  std::vector<Entry> entries;
  entries.reserve(entries_.size());
  const RouteScope& global_routes = groups_.get_global_routes();
  for (const Route* route : global_routes.list_routes(DestinationKind::kNetwork))
    entries.push_back(make_entry(Prefix{route->destination.id}.to_ipv6(), *route, 0));
  for (const Route* route : global_routes.list_routes(DestinationKind::kGateway)) {
    if (const auto prefix = parse_gateway_route(*route); prefix && route->next_hop != 0)
      entries.push_back(make_entry(*prefix, *route, 0));
  }
  append_exports(entries);
  for (const auto& [id, group] : groups_.get_memberships()) {
    if (!group.is_forwarding()) continue;
    for (const Route* route : group.routes.list_routes(DestinationKind::kChild)) {
      for (const GroupAddress& address : group.addresses) {
        const Prefix child = address.prefix.get_child(static_cast<Position>(route->destination.id));
        // The route to an own locator needs no entry.
        if (child.level > 0 || route->next_hop != 0)
          entries.push_back(make_entry(child.to_ipv6(), *route, id));
      }
    }
  }
  std::ranges::sort(entries, {},
                    [](const Entry& entry) { return std::pair(entry.route.prefix, entry.get_rank()); });
  entries.erase(std::ranges::unique(entries, {}, kGetPrefix).begin(), entries.end());
  return entries;
}

void KernelTable::collect_changes(std::vector<KernelRoute>& replaced_routes,
                                  std::vector<Ipv6Prefix>& removed_routes) {
  update_entries();
  update_shortcuts();
  update_locators();
  PermitTable& permits = groups_.get_permits();
  if (!changed_prefixes_.empty()) {
    for (const Ipv6Prefix& root : list_roots(std::exchange(changed_prefixes_, {}), entries_.size()))
      select_routes(root);
    for (auto& [id, group] : groups_.get_memberships()) {
      group.routes.set_yielding(is_yielding(group));
      if (const GroupAddress* announced = group.find_announced_address())
        permits.copy_permits(group.addresses.front().prefix, announced->prefix);
    }
  }
  const auto& summaries = groups_.get_summaries();
  permits.set_hub(summaries.size() == 1 && !summaries.begin()->second.is_leaf ? summaries.begin()->first : 0);
  for (const Ipv6Prefix& root : permits.poll())
    aggregator_.collect_changes(permits.list_routes(root), replaced_routes, removed_routes, root);
  if (context_.verifies_skipped_polls && !(replaced_routes.empty() && removed_routes.empty()))
    verify_updates();
}

void KernelTable::select_routes(const Ipv6Prefix& root) {
  std::vector<SelectedRoute> routes = add_shortcuts(aggregator_.select_routes(entries_, root),
                                                    find_subtree(shortcuts_, root, &KernelRoute::prefix));
  for (const SelectedRoute& locator : locators_) {
    if (!root.contains(locator.route.prefix)) continue;
    auto route = std::ranges::lower_bound(routes, locator.route.prefix, {}, kGetPrefix);
    if (route == routes.end() || route->route.prefix != locator.route.prefix) route = routes.emplace(route);
    *route = locator;
  }
  groups_.get_permits().select_routes(routes, aggregator_.get_bypassed_prefixes(), root);
}

void KernelTable::verify_updates() {
  std::vector<KernelRoute> replaced_routes;
  std::vector<Ipv6Prefix> removed_routes;
  aggregator_.collect_changes(groups_.get_permits().list_routes(), replaced_routes, removed_routes);
  assert_invariant(replaced_routes.empty() && removed_routes.empty(), "the kernel has every permitted route");
  // A further pass may follow a change of set_yielding.
  if (restart_filter_.is_active() || context_.get_next_pass() <= context_.now) return;
  const std::vector<Entry> expected = compute_hierarchy();
  const auto is_present = [&](const Entry& entry) {
    const ForwardingEntry* actual = find_forwarding_entry(entries_, entry.route.prefix);
    return actual != nullptr && actual->expiry == kNever && actual->is_last_resort == entry.is_last_resort;
  };
  assert_invariant(std::ranges::all_of(expected, is_present) &&
                       std::ranges::count(entries_, kNever, &ForwardingEntry::expiry) == std::ssize(expected),
                   "the table has an entry for exactly the prefixes that have a route");
}

void KernelTable::update_entries() {
  const bool has_filter_changed = restart_filter_.poll();
  if (groups_.is_synchronizing()) {
    if (!restart_filter_.poll_synchronization()) groups_.end_synchronization();
    changed_prefixes_.emplace_back();
    return;
  }
  const bool has_outdated_routes = expire_outdated_routes();
  const bool has_new_inputs = update_inputs();
  if (aggregator_.update_default_hops(groups_.get_permits())) changed_prefixes_.emplace_back();
  std::vector<Prefix> prefixes;
  // Whether an inherited route stays depends on the enclosing ones.
  if (!collect_changed_routes(prefixes) || has_new_inputs || has_filter_changed || has_outdated_routes ||
      (restart_filter_.is_active() && std::ranges::any_of(prefixes, &Prefix::level))) {
    update_all_routes();
    changed_prefixes_.emplace_back();
  } else {
    for (const Prefix& prefix : prefixes) update_route(prefix);
  }
  context_.has_reached(next_expiry_);
}

bool KernelTable::collect_changed_routes(std::vector<Prefix>& prefixes) {
  bool is_complete = true;
  const auto append_prefix = [&](const std::optional<Prefix>& prefix) {
    if (prefix) prefixes.push_back(*prefix);
    is_complete &= prefix.has_value();
  };
  for (const auto& [destination, value] : groups_.get_global_routes().take_changes()) {
    if (destination.kind == DestinationKind::kNetwork) prefixes.push_back({destination.id});
    if (destination.kind == DestinationKind::kExport)
      append_prefix(parse_global_export_route({destination, 0, value}));
    is_complete &= !is_gateway_prefix(destination);
  }
  for (auto& [id, group] : groups_.get_memberships()) {
    for (const auto& [destination, value] : group.routes.take_changes()) {
      if (!group.is_forwarding()) break;
      for (const GroupAddress& address : group.addresses) {
        if (destination.kind == DestinationKind::kChild)
          prefixes.push_back(address.prefix.get_child(static_cast<Position>(destination.id)));
        if (destination.kind == DestinationKind::kExport)
          append_prefix(parse_export_route({destination}, address.prefix));
      }
    }
  }
  if (next_expiry_ > context_.now) return is_complete;
  next_expiry_ = kNever;
  for (const ForwardingEntry& entry : entries_) {
    if (entry.expiry <= context_.now) {
      append_prefix(Prefix::from_ipv6(entry.route.prefix));
    } else if (entry.expiry != kNever) {
      next_expiry_ = std::min(next_expiry_, entry.expiry + kExpiryBatchDelay);
    }
  }
  return is_complete;
}

void KernelTable::update_shortcuts() {
  const RouteScope& global_routes = groups_.get_global_routes();
  const std::pair input(global_routes.get_shortcut_version(), global_routes.get_peers().size() > 1);
  if (groups_.is_synchronizing() || std::exchange(shortcut_input_, input) == input) return;
  std::vector<KernelRoute> shortcuts;
  for (const auto& [prefix, route] : list_shortcuts(global_routes))
    shortcuts.push_back(make_kernel_route(links_, prefix, route->next_hop));
  shortcuts_.swap(shortcuts);
  for (const auto& [routes, others] : {std::tie(shortcuts, shortcuts_), std::tie(shortcuts_, shortcuts)}) {
    for (const KernelRoute& route : routes) {
      const auto other = std::ranges::lower_bound(others, route.prefix, {}, &KernelRoute::prefix);
      if (other == others.end() || *other != route) changed_prefixes_.push_back(route.prefix);
    }
  }
}

void KernelTable::update_locators() {
  std::vector<SelectedRoute> locators;
  // A late joiner installs its locator only after Confirm, which waits for the permits of the routes to it.
  const Binding* announced = groups_.get_own_state().find_binding(BindingState::kAnnounced);
  const Membership* destination = announced != nullptr ? groups_.find_group(announced->parent) : nullptr;
  if (destination != nullptr && groups_.get_own_addresses().empty()) {
    for (const GroupAddress& address : destination->addresses)
      locators.push_back({{address.prefix.get_child(announced->position).to_ipv6()}, false, destination->id});
  }
  for (const GroupAddress& address : groups_.get_own_addresses())
    locators.push_back({{address.prefix.to_ipv6()}, true, address.group_ids.front()});
  for (const Prefix& locator : groups_.get_inherited_locators())
    locators.push_back({{locator.to_ipv6()}, true});
  locators_.swap(locators);
  if (locators_ != locators) changed_prefixes_.emplace_back();
}

const ForwardingEntry* KernelTable::find_entry(const Prefix& prefix) const {
  return find_forwarding_entry(entries_, prefix.to_ipv6());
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

bool KernelTable::update_inputs() {
  bool has_changed = false;
  std::size_t count = 0;
  for (const auto& [id, group] : groups_.get_memberships()) {
    if (!group.is_forwarding()) continue;
    for (const GroupAddress& address : group.addresses) {
      const Input input{address.prefix, id, group.handle, group.ownership.is_owner(),
                        group.ownership.is_owner() ? 0 : group.routes.get_peers().size()};
      if (count == inputs_.size()) inputs_.emplace_back();
      has_changed |= std::exchange(inputs_[count++], input) != input;
    }
  }
  has_changed |= count != inputs_.size();
  inputs_.resize(count);
  return has_changed;
}

std::optional<KernelTable::Entry> KernelTable::compute_entry(const Prefix& prefix) const {
  std::optional<Entry> best;
  const auto add_route = [&](const Route* route, GroupId scope, bool may_be_origin) {
    if (route == nullptr || (route->next_hop == 0 && !may_be_origin)) return;
    const Entry entry = make_entry(prefix.to_ipv6(), *route, scope);
    if (!best || entry.get_rank() < best->get_rank()) best = entry;
  };
  const RouteScope& global_routes = groups_.get_global_routes();
  if (prefix.level == kTopLevel) {
    add_route(global_routes.find_route({DestinationKind::kNetwork, prefix.network_id}), 0, true);
  } else if (const Route* route =
                 global_routes.find_route(make_export_route(prefix, kGlobalLevel).destination);
             route != nullptr && route->value == prefix.network_id) {
    add_route(route, 0, false);
  }
  for (const Input& input : inputs_) {
    if (input.prefix.level <= prefix.level || !input.prefix.contains(prefix)) continue;
    const RouteScope& routes = groups_.find_group(input.group)->routes;
    add_route(routes.find_route(make_export_route(prefix, input.prefix.level).destination), input.group,
              false);
    if (input.prefix.level == prefix.level + 1)
      add_route(routes.find_route({DestinationKind::kChild, prefix.get_position(prefix.level)}), input.group,
                prefix.level > 0);
  }
  return best;
}

void KernelTable::update_route(const Prefix& changed) {
  const Ipv6Prefix prefix = changed_prefixes_.emplace_back(changed.to_ipv6());
  auto known = std::ranges::lower_bound(entries_, prefix, {}, kGetPrefix);
  const bool is_known = known != entries_.end() && known->route.prefix == prefix;
  const std::optional<Entry> entry = compute_entry(changed);
  if (entry && !restart_filter_.is_postponed(entry->route, entry->origin)) {
    if (is_known) {
      *known = *entry;
    } else {
      entries_.insert(known, *entry);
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

bool KernelTable::awaits_routes(const KernelRoute& route) const {
  return std::ranges::any_of(groups_.get_global_routes().get_peers(), [&](const auto& peer) {
    return !peer.second.is_synchronized && make_kernel_route(links_, route.prefix, peer.first) == route;
  });
}

bool KernelTable::retain_entry(ForwardingEntry& entry) {
  const auto prefix = Prefix::from_ipv6(entry.route.prefix);
  // Over a lossy link, an origin that has returned can take seconds to send its routes.
  if (entry.expiry <= context_.now && entry.origin != 0 && awaits_routes(entry.route))
    entry.expiry = context_.now + kRetryInterval;
  if (entry.expiry <= context_.now || entry.is_export) return false;
  if (entry.is_inherited) {
    // Once the node has a locator again, an inherited `unreachable` route only drops traffic.
    if (entry.route.interface_index == 0 && !groups_.get_own_addresses().empty()) return false;
    // Another group may have taken the enclosing prefix while no daemon was running.
    // A node whose locator has expired rejoins none of its former groups.
    const bool is_rejoining = daemon_.is_restarted && restart_filter_.is_rejoining();
    if (prefix && !is_rejoining && is_in_remote_group(*prefix)) return false;
  } else if (!prefix || entry.route.interface_index == 0 ||
             (prefix->level < kTopLevel && std::ranges::find(inputs_, prefix->get_ancestor(prefix->level + 1),
                                                             &Input::prefix) == inputs_.end())) {
    // A route outlives its withdrawal only while this node still forwards under the enclosing prefix.
    return false;
  }
  if (prefix && prefix->level == 0 && entry.expiry == kNever && is_released(*prefix)) return false;
  entry.expiry = std::min(entry.expiry, context_.now + kStaleRouteLifetime);
  next_expiry_ = std::min(next_expiry_, entry.expiry + kExpiryBatchDelay);
  return true;
}

void KernelTable::update_all_routes() {
  next_expiry_ = kNever;
  const std::vector<Entry> current_entries = compute_hierarchy();
  const std::vector<ForwardingEntry> previous_entries = std::exchange(entries_, {});
  entries_.reserve(current_entries.size());
  const auto withdraw_entry = [&](ForwardingEntry entry) {
    if (retain_entry(entry)) entries_.push_back(entry);
  };
  auto previous = previous_entries.begin();
  for (const Entry& entry : current_entries) {
    if (restart_filter_.is_postponed(entry.route, entry.origin)) continue;
    for (; previous != previous_entries.end() && previous->route.prefix < entry.route.prefix; ++previous)
      withdraw_entry(*previous);
    if (previous != previous_entries.end() && previous->route.prefix == entry.route.prefix) ++previous;
    entries_.push_back(entry);
  }
  std::for_each(previous, previous_entries.end(), withdraw_entry);
}

}  // namespace vento

#include "group/kernel_table.hpp"

#include <sodium.h>

namespace vento {
namespace {

std::optional<Ipv6Prefix> parse_gateway_route(const Route& route) {
  Ipv6Prefix prefix;
  if (route.detail.size() != prefix.address.size() + 1 || route.detail.back() > 128) return std::nullopt;
  std::copy_n(route.detail.begin(), prefix.address.size(), prefix.address.begin());
  prefix.length = route.detail.back();
  if (kLocatorSpace.contains(prefix) || kStableSpace.contains(prefix)) return std::nullopt;
  return prefix;
}

constexpr auto kGetPrefix = [](const auto& entry) -> const Ipv6Prefix& { return entry.route.prefix; };

}  // namespace

Route make_gateway_route(const Ipv6Prefix& prefix) {
  Route route{.destination = {DestinationKind::kGateway},
              .detail = {prefix.address.begin(), prefix.address.end()}};
  route.detail.push_back(prefix.length);
  std::array<std::uint8_t, crypto_generichash_BYTES_MIN> hash{};
  crypto_generichash(hash.data(), hash.size(), route.detail.data(), route.detail.size(), nullptr, 0);
  for (const std::uint8_t byte : hash) route.destination.id = route.destination.id << 8 | byte;
  return route;
}

KernelTable::KernelTable(Context& context, const LinkLayer& links, GroupSet& groups,
                         const std::vector<KernelRoute>& inherited_routes)
    : context_(context), links_(links), groups_(groups) {
  for (const KernelRoute& route : inherited_routes)
    installed_routes_.push_back({route, context.now + kStaleRouteLifetime, true});
  std::ranges::sort(installed_routes_, {}, kGetPrefix);
  if (!inherited_routes.empty()) restart_end_ = context.now + kStaleRouteLifetime;
}

KernelRoute KernelTable::make_route(const Ipv6Prefix& prefix, const Route& route) const {
  if (route.next_hop == 0) return {prefix};
  const NeighborInfo& neighbor = links_.get_neighbor(route.next_hop);
  return {prefix, neighbor.interface_index, neighbor.address};
}

std::vector<KernelTable::Entry> KernelTable::compute_routes() const {
  std::vector<Entry> entries;
  entries.reserve(installed_routes_.size());
  const auto add_entry = [&](const Ipv6Prefix& prefix, const Route& route) {
    entries.push_back({make_route(prefix, route), route.cost});
  };
  for (const Route* route : groups_.get_global_routes().list_routes(DestinationKind::kNetwork)) {
    add_entry(Prefix{route->destination.id}.to_ipv6(), *route);
  }
  for (const Route* route : groups_.get_global_routes().list_routes(DestinationKind::kGateway)) {
    if (const auto prefix = parse_gateway_route(*route); prefix && route->next_hop != 0)
      add_entry(*prefix, *route);
  }
  for (const auto& [id, group] : groups_.get_memberships()) {
    if (!group.is_ready) continue;
    for (const Route* route : group.routes.list_routes(DestinationKind::kChild)) {
      if (group.level == 1 && route->next_hop == 0) continue;
      for (const GroupAddress& address : group.addresses) {
        add_entry(address.prefix.get_child(static_cast<Position>(route->destination.id)).to_ipv6(), *route);
      }
    }
  }
  std::ranges::sort(entries, {}, [](const Entry& entry) { return std::tie(entry.route.prefix, entry.cost); });
  const auto have_same_prefix = [](const Entry& first, const Entry& second) {
    return first.route.prefix == second.route.prefix;
  };
  entries.erase(std::unique(entries.begin(), entries.end(), have_same_prefix), entries.end());
  return entries;
}

// A route outlives its withdrawal only while this node still forwards under the enclosing prefix.
bool KernelTable::may_become_stale(const KernelRoute& route) const {
  const auto prefix = Prefix::from_ipv6(route.prefix);
  if (!prefix || route.interface_index == 0) return false;
  if (prefix->level == kTopLevel) return true;
  const Prefix parent = prefix->get_ancestor(prefix->level + 1);
  return std::ranges::find(inputs_, parent, &Input::prefix) != inputs_.end();
}

// Neighbors that restarted too know only part of each group, so a new `unreachable` route could hide an
// inherited route that still works.
bool KernelTable::is_postponed(const KernelRoute& route) const {
  if (context_.now >= restart_end_ || route.interface_index != 0) return false;
  const auto installed = std::ranges::lower_bound(installed_routes_, route.prefix, {}, kGetPrefix);
  return installed == installed_routes_.end() || installed->route != route;
}

void KernelTable::collect_changes(std::vector<KernelRoute>& replaced_routes,
                                  std::vector<Ipv6Prefix>& removed_routes) {
  const bool needs_full_update = update_inputs() || next_expiry_ <= context_.now;
  for (auto& [id, group] : groups_.get_memberships()) {
    const PositionSet changed = group.routes.take_changed_children();
    if (needs_full_update || !group.is_ready || changed.none()) continue;
    for (std::size_t position = 0; position < changed.size(); ++position) {
      if (!changed[position]) continue;
      for (const GroupAddress& address : group.addresses)
        update_child(address.prefix, static_cast<Position>(position), replaced_routes, removed_routes);
    }
  }
  if (needs_full_update) update_all_routes(replaced_routes, removed_routes);
  context_.has_reached(next_expiry_);
}

bool KernelTable::update_inputs() {
  const std::uint64_t version = groups_.get_global_routes().get_forwarding_version();
  bool has_changed = std::exchange(global_version_, version) != version;
  std::size_t count = 0;
  for (const auto& [id, group] : groups_.get_memberships()) {
    if (!group.is_ready) continue;
    for (const GroupAddress& address : group.addresses) {
      const Input input{address.prefix, id, group.handle};
      if (count == inputs_.size()) inputs_.emplace_back();
      has_changed |= std::exchange(inputs_[count++], input) != input;
    }
  }
  has_changed |= count != inputs_.size();
  inputs_.resize(count);
  return has_changed;
}

const Route* KernelTable::find_child_route(const Prefix& parent, Position position) const {
  const Route* best = nullptr;
  for (const Input& input : inputs_) {
    if (input.prefix != parent) continue;
    const Route* route =
        groups_.find_group(input.group)->routes.find_route({DestinationKind::kChild, position});
    if (route == nullptr || (parent.level == 1 && route->next_hop == 0)) continue;
    if (best == nullptr || route->cost < best->cost) best = route;
  }
  return best;
}

void KernelTable::update_child(const Prefix& parent, Position position,
                               std::vector<KernelRoute>& replaced_routes,
                               std::vector<Ipv6Prefix>& removed_routes) {
  const Ipv6Prefix prefix = parent.get_child(position).to_ipv6();
  auto installed = std::ranges::lower_bound(installed_routes_, prefix, {}, kGetPrefix);
  const bool is_known = installed != installed_routes_.end() && installed->route.prefix == prefix;
  const Route* best = find_child_route(parent, position);
  if (best != nullptr && !is_postponed(make_route(prefix, *best))) {
    const KernelRoute route = make_route(prefix, *best);
    if (!is_known) installed = installed_routes_.emplace(installed);
    if (installed->route != route) replaced_routes.push_back(route);
    *installed = {route};
  } else if (is_known && (installed->is_inherited || may_become_stale(installed->route))) {
    mark_stale(*installed);
  } else if (is_known) {
    removed_routes.push_back(prefix);
    installed_routes_.erase(installed);
  }
}

void KernelTable::mark_stale(InstalledRoute& installed) {
  installed.expiry = std::min(installed.expiry, context_.now + kStaleRouteLifetime);
  // Expiries are rounded up so that they share recomputations.
  next_expiry_ = std::min(next_expiry_, installed.expiry + kStaleRouteLifetime / 8);
}

void KernelTable::update_all_routes(std::vector<KernelRoute>& replaced_routes,
                                    std::vector<Ipv6Prefix>& removed_routes) {
  next_expiry_ = context_.now < restart_end_ ? restart_end_ : kNever;
  std::vector<Entry> entries = compute_routes();
  std::erase_if(entries, [&](const Entry& entry) { return is_postponed(entry.route); });
  const std::vector<InstalledRoute> previous_routes = std::exchange(installed_routes_, {});
  installed_routes_.reserve(entries.size());
  const auto withdraw_route = [&](const InstalledRoute& installed) {
    // Once the node has a locator again, an inherited `unreachable` route only drops traffic.
    const bool is_kept = installed.is_inherited &&
                         (installed.route.interface_index != 0 || groups_.get_own_addresses().empty());
    if (installed.expiry > context_.now && (is_kept || may_become_stale(installed.route))) {
      mark_stale(installed_routes_.emplace_back(installed));
    } else {
      removed_routes.push_back(installed.route.prefix);
    }
  };
  auto previous = previous_routes.begin();
  for (const Entry& entry : entries) {
    for (; previous != previous_routes.end() && previous->route.prefix < entry.route.prefix; ++previous)
      withdraw_route(*previous);
    const bool is_known = previous != previous_routes.end() && previous->route.prefix == entry.route.prefix;
    if (!is_known || previous->route != entry.route) replaced_routes.push_back(entry.route);
    if (is_known) ++previous;
    installed_routes_.push_back({entry.route});
  }
  std::for_each(previous, previous_routes.end(), withdraw_route);
}

}  // namespace vento

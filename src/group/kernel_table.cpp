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

KernelTable::KernelTable(Context& context, const LinkLayer& links, const GroupSet& groups,
                         const std::vector<KernelRoute>& inherited_routes)
    : context_(context), links_(links), groups_(groups) {
  for (const KernelRoute& route : inherited_routes)
    installed_routes_.push_back({route, context.now + kStaleRouteLifetime, true});
  std::ranges::sort(installed_routes_, {}, kGetPrefix);
}

std::vector<KernelTable::Entry> KernelTable::compute_routes() const {
  std::vector<Entry> entries;
  const auto add_entry = [&](const Ipv6Prefix& prefix, const Route& route) {
    Entry& entry = entries.emplace_back(Entry{{prefix}, route.cost});
    if (route.next_hop == 0) return;
    const NeighborInfo& neighbor = links_.get_neighbor(route.next_hop);
    entry.route.interface_index = neighbor.interface_index;
    entry.route.gateway = neighbor.address;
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
  return std::ranges::any_of(inputs_, [&](const auto& input) { return std::get<Prefix>(input) == parent; });
}

void KernelTable::collect_changes(std::vector<KernelRoute>& replaced_routes,
                                  std::vector<Ipv6Prefix>& removed_routes) {
  decltype(inputs_) inputs{{Prefix{}, 0, groups_.get_global_routes().get_forwarding_version()}};
  for (const auto& [id, group] : groups_.get_memberships()) {
    if (!group.is_ready) continue;
    for (const GroupAddress& address : group.addresses) {
      inputs.emplace_back(address.prefix, group.handle, group.routes.get_forwarding_version());
    }
  }
  if (inputs == inputs_ && !context_.has_reached(next_expiry_)) return;
  inputs_ = std::move(inputs);
  next_expiry_ = kNever;

  const std::vector<InstalledRoute> previous_routes = std::exchange(installed_routes_, {});
  installed_routes_.reserve(previous_routes.size());
  const auto withdraw_route = [&](InstalledRoute installed) {
    installed.expiry = std::min(installed.expiry, context_.now + kStaleRouteLifetime);
    if (installed.expiry > context_.now && (installed.is_inherited || may_become_stale(installed.route))) {
      // Expiries are rounded up so that they share recomputations.
      next_expiry_ = std::min(next_expiry_, installed.expiry + kStaleRouteLifetime / 8);
      installed_routes_.push_back(installed);
    } else {
      removed_routes.push_back(installed.route.prefix);
    }
  };
  auto previous = previous_routes.begin();
  for (const Entry& entry : compute_routes()) {
    for (; previous != previous_routes.end() && previous->route.prefix < entry.route.prefix; ++previous)
      withdraw_route(*previous);
    const bool is_known = previous != previous_routes.end() && previous->route.prefix == entry.route.prefix;
    if (!is_known || previous->route != entry.route) replaced_routes.push_back(entry.route);
    if (is_known) ++previous;
    installed_routes_.push_back({entry.route});
  }
  std::for_each(previous, previous_routes.end(), withdraw_route);
  context_.has_reached(next_expiry_);
}

}  // namespace vento

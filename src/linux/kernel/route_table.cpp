#include "kernel/route_table.hpp"

#include <algorithm>
#include <tuple>

#include "os/special_prefixes.hpp"

namespace vento {
namespace {

constexpr std::uint32_t kLocatorMetric = 1024;
/// Far above the metrics of static routes, router advertisements and other routing daemons, so that a learned
/// route never overrides the node's own uplink.
constexpr std::uint32_t kExternalMetric = 2'000'000'000;
/// Shortest paths reach 52 hops and hierarchical routes are longer, so the default of 64 is too small.
constexpr std::uint32_t kHopLimit = 255;

/// Peers choose the prefixes, so anything that could capture stable, link-local or multicast traffic is
/// refused.
bool is_permitted(const Ipv6Prefix& prefix) {
  return Prefix::from_ipv6(prefix) || is_external_prefix(prefix);
}

auto get_key(const RouteEntry& entry) {
  return std::tuple(entry.table, entry.prefix, entry.source, entry.metric);
}
auto get_next_hop(const RouteEntry& entry) {
  return std::tuple(entry.type, entry.interface_index, entry.gateway, entry.hop_limit, entry.mtu,
                    entry.preferred_source);
}

bool is_owned(const RouteEntry& entry) {
  return entry.protocol == kRouteProtocol && (entry.table == RT_TABLE_MAIN || entry.table == kTransitTable);
}

}  // namespace

std::vector<RouteEntry> KernelRouteTable::make_entries(const KernelRoute& route) const {
  // The kernel has no route through an interface that is down. The enclosing route could lead to a neighbor
  // that still sends the packets here.
  const auto link = links_.find(route.interface_index);
  const bool is_down = link == links_.end() || !link->second.is_up;
  const bool is_unreachable = route.interface_index == 0 || (is_down && kLocatorSpace.contains(route.prefix));
  std::vector<RouteEntry> entries{
      {.prefix = route.prefix,
       .interface_index = is_unreachable ? kLoopbackIndex : route.interface_index,
       .gateway = is_unreachable ? Ipv6Address{} : route.gateway,
       .metric = kLocatorSpace.contains(route.prefix) ? kLocatorMetric : kExternalMetric,
       .type = static_cast<std::uint8_t>(is_unreachable ? RTN_UNREACHABLE : RTN_UNICAST),
       .hop_limit = is_unreachable ? 0 : kHopLimit,
       .mtu = is_unreachable ? 0 : get_next_hop_mtu({route.interface_index, route.gateway}),
       .preferred_source = is_unreachable ? Ipv6Address{} : preferred_sources_.get_source(route.prefix)}};
  if (route.prefix == kDefaultPrefix) {
    entries.push_back(entries.front());
    entries.back().table = kTransitTable;
    entries.front().source = default_source_;
    if (is_default_blocked_) {
      // The learned route stays for reverse path filters.
      ++entries.front().metric;
      entries.push_back({.source = default_source_,
                         .interface_index = kLoopbackIndex,
                         .metric = kExternalMetric,
                         .type = RTN_BLACKHOLE});
    }
  }
  return entries;
}

std::uint32_t KernelRouteTable::get_next_hop_mtu(const PeerAddress& next_hop) const {
  const auto entry = next_hop_mtus_.find(next_hop);
  return entry == next_hop_mtus_.end() ? 0 : entry->second;
}

bool KernelRouteTable::set_next_hop_mtu(const PeerAddress& next_hop, std::uint32_t mtu) {
  if (get_next_hop_mtu(next_hop) == mtu) return false;
  next_hop_mtus_.erase(next_hop);
  if (mtu != 0) next_hop_mtus_[next_hop] = mtu;
  std::vector<KernelRoute> routes;
  for (const auto& [prefix, route] : routes_) {
    if (PeerAddress(route.interface_index, route.gateway) == next_hop) routes.push_back(route);
  }
  replace_routes(std::move(routes));
  return true;
}

std::vector<KernelRoute> KernelRouteTable::adopt_routes(const std::vector<RouteEntry>& installed) {
  std::vector<KernelRoute> adopted;
  for (const RouteEntry& entry : installed) {
    if (!is_owned(entry) || !is_permitted(entry.prefix)) continue;
    if (entry.type == RTN_BLACKHOLE) {
      is_default_blocked_ = true;
      continue;
    }
    const KernelRoute route{entry.prefix, entry.type == RTN_UNICAST ? entry.interface_index : 0,
                            entry.gateway};
    if (entry.prefix == kDefaultPrefix && entry.table == RT_TABLE_MAIN) default_source_ = entry.source;
    if (routes_.emplace(route.prefix, route).second) adopted.push_back(route);
    if (entry.mtu != 0 && route.interface_index != 0)
      next_hop_mtus_[{route.interface_index, route.gateway}] = entry.mtu;
  }
  return adopted;
}

// The kernel applies a batch route by route. The `unreachable` route of a group must never exist without the
// routes of its children, so it is written after them and removed before them.
void KernelRouteTable::replace_routes(std::vector<KernelRoute> routes) {
  std::ranges::stable_sort(routes, std::greater(),
                           [](const KernelRoute& route) { return route.prefix.length; });
  std::erase_if(routes, [](const KernelRoute& route) { return !is_permitted(route.prefix); });
  for (const KernelRoute& route : routes) {
    routes_[route.prefix] = route;
    for (const RouteEntry& entry : make_entries(route)) rtnetlink_.queue_change(Change::kReplace, entry);
  }
  if (rtnetlink_.commit_changes()) return;
  // The kernel refuses a route whose preferred source has expired or was removed. Forwarding must not wait
  // for the reconciliation.
  PreferredSources sources = preferred_sources_;
  for (Ipv6Address* source : {&sources.to_locators, &sources.to_external_prefixes}) {
    if (*source != Ipv6Address{} && !rtnetlink_.is_local_address(*source)) *source = {};
  }
  set_preferred_sources(sources);
  // The daemon is about to release the permit of the previous route, which could then loop. Until the
  // reconciliation succeeds, the packets of a refused route are dropped.
  std::erase_if(routes, [](const KernelRoute& route) { return !kLocatorSpace.contains(route.prefix); });
  for (const KernelRoute& route : routes)
    rtnetlink_.queue_change(Change::kReplace, make_entries(route).front());
  for (const std::size_t index : rtnetlink_.commit_and_list_failures())
    rtnetlink_.queue_change(Change::kReplace, make_entries({routes[index].prefix}).front());
  rtnetlink_.commit_changes();
}

void KernelRouteTable::rewrite_routes(InterfaceIndex index) {
  std::vector<KernelRoute> routes;
  for (const auto& [prefix, route] : routes_) {
    if (route.interface_index == index && kLocatorSpace.contains(prefix)) routes.push_back(route);
  }
  if (!routes.empty()) replace_routes(std::move(routes));
}

void KernelRouteTable::set_preferred_sources(const PreferredSources& sources) {
  if (sources == preferred_sources_) return;
  const PreferredSources previous = std::exchange(preferred_sources_, sources);
  std::vector<KernelRoute> routes;
  for (const auto& [prefix, route] : routes_) {
    if (route.interface_index != 0 && previous.get_source(prefix) != sources.get_source(prefix))
      routes.push_back(route);
  }
  replace_routes(std::move(routes));
}

void KernelRouteTable::remove_routes(std::vector<Ipv6Prefix> prefixes) {
  std::ranges::stable_sort(prefixes, {}, &Ipv6Prefix::length);
  for (const Ipv6Prefix& prefix : prefixes) {
    const auto route = routes_.extract(prefix);
    if (!route) continue;
    for (const RouteEntry& entry : make_entries(route.mapped()))
      rtnetlink_.queue_change(Change::kRemove, entry);
  }
  rtnetlink_.commit_changes();
}

void KernelRouteTable::update_default_route(Ipv6Prefix source, bool is_blocked) {
  if (source == default_source_ && is_blocked == is_default_blocked_) return;
  const auto route = routes_.find(kDefaultPrefix);
  auto previous_entries = route == routes_.end() ? std::vector<RouteEntry>() : make_entries(route->second);
  default_source_ = source;
  is_default_blocked_ = is_blocked;
  if (previous_entries.empty()) return;
  for (const RouteEntry& entry : make_entries(route->second)) {
    std::erase_if(previous_entries,
                  [&](const RouteEntry& other) { return get_key(other) == get_key(entry); });
    if (entry.table == RT_TABLE_MAIN) rtnetlink_.queue_change(Change::kReplace, entry);
  }
  for (const RouteEntry& entry : previous_entries) rtnetlink_.queue_change(Change::kRemove, entry);
  rtnetlink_.commit_changes();
}

std::vector<Ipv6Prefix> KernelRouteTable::list_external_prefixes() const {
  std::vector<Ipv6Prefix> prefixes;
  for (auto route = routes_.begin(); route != routes_.end() && route->first < kStableSpace; ++route)
    prefixes.push_back(route->first);
  return prefixes;
}

void KernelRouteTable::reconcile_routes(const std::vector<RouteEntry>& installed) {
  std::map<decltype(get_key({})), RouteEntry> missing;
  const auto expect_route = [&](const KernelRoute& route) {
    for (const RouteEntry& entry : make_entries(route)) missing.emplace(get_key(entry), entry);
  };
  // Without these two, a packet to an unknown mesh address would follow a default route.
  expect_route({kLocatorSpace});
  expect_route({kStableSpace});
  for (const auto& [prefix, route] : routes_) expect_route(route);

  for (const RouteEntry& entry : installed) {
    if (!is_owned(entry)) continue;
    const auto expected = missing.find(get_key(entry));
    if (expected == missing.end()) {
      rtnetlink_.queue_change(Change::kRemove, entry);
    } else if (get_next_hop(expected->second) == get_next_hop(entry)) {
      missing.erase(expected);
    }
  }
  for (auto entry = missing.rbegin(); entry != missing.rend(); ++entry)
    rtnetlink_.queue_change(Change::kReplace, entry->second);
  rtnetlink_.commit_changes();
}

}  // namespace vento

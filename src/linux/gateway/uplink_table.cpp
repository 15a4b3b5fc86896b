#include "gateway/uplink_table.hpp"

#include <algorithm>

#include "address/announcement.hpp"
#include "kernel/transit_rules.hpp"

namespace vento {
namespace {

constexpr std::size_t kMaxRoutesPerKind = 128;
constexpr std::size_t kMaxSubnetsPerInterface = 32;
/// For each interface and IP version. More static routes count as those of a routing daemon.
constexpr std::size_t kMaxSharedRoutes = 32;
/// The lengths of the usual IPv6 prefix of a site (RFC 6177), and of a subnet.
constexpr std::uint8_t kUsualSiteLength = 56;
constexpr std::uint8_t kSubnetLength = 64;

/// VPNs override a default route with its halves, or with 2000::/3.
bool leads_to_internet(const Ipv6Prefix& prefix) {
  if (is_ipv4_prefix(prefix)) return prefix.length <= kIpv4Space.length + 1;
  return prefix.length <= kMaxDefaultRouteLength &&
         (prefix.contains(kGlobalSpace) || kGlobalSpace.contains(prefix));
}

bool is_reject_route(const IpRoute& route) {
  return route.type == RTN_UNREACHABLE || route.type == RTN_BLACKHOLE || route.type == RTN_PROHIBIT;
}

bool is_static_route(const IpRoute& route) {
  return route.protocol == RTPROT_BOOT || route.protocol == RTPROT_STATIC;
}

bool is_automatic_route(const IpRoute& route) {
  return route.protocol == RTPROT_KERNEL || route.protocol == RTPROT_RA || route.protocol == RTPROT_DHCP;
}

/// The routes with which a VPN overrides a default route take the packets for the default prefix.
bool delivers_prefix(const IpRoute& route, const Ipv6Prefix& prefix) {
  return covers_prefix(route.prefix, prefix) ||
         (covers_prefix(prefix, route.prefix) && leads_to_internet(route.prefix));
}

bool is_subnet_route(const IpRoute& route) {
  return is_static_route(route) && route.prefix.length >= kMinSiteLength &&
         route.prefix.length <= kSubnetLength;
}

}  // namespace

void UplinkTable::load_tables(NetlinkClient& client, std::vector<Ipv6Prefix> announced_prefixes) {
  announced_prefixes_ = std::move(announced_prefixes);
  is_stale_ = true;
  const auto apply_message = [this](const nlmsghdr& message) { apply_notification(message); };
  load_addresses(client);
  const auto load_routes = [&] {
    dump_both_families(client, RTM_GETROUTE, 0, apply_message, [this] { clear_routes(); });
  };
  if (!needs_next_hops_) load_routes();
  if (needs_next_hops_) {
    dump_both_families(client, RTM_GETNEXTHOP, 0, apply_message, [this] { next_hops_.clear(); });
    load_routes();
  }
  is_stale_ = false;
  ++version_;
}

void UplinkTable::load_addresses(NetlinkClient& client) {
  const auto apply_message = [this](const nlmsghdr& message) { apply_address_message(message); };
  dump_both_families(client, RTM_GETADDR, 0, apply_message, [this] { addresses_.clear(); });
}

void UplinkTable::refresh_addresses(NetlinkClient& client) {
  if (has_new_default_route_ && std::ranges::count(announced_prefixes_, kDefaultPrefix) != 0)
    load_addresses(client);
  has_new_default_route_ = false;
}

void UplinkTable::set_learned_prefixes(std::set<Ipv6Prefix> prefixes) {
  is_stale_ |= prefixes != learned_prefixes_;
  learned_prefixes_ = std::move(prefixes);
}

std::vector<Ipv6Prefix> UplinkTable::list_overridden_prefixes() const {
  std::vector<Ipv6Prefix> prefixes;
  std::ranges::transform(overriding_routes_, back_inserter(prefixes), &IpRoute::prefix);
  return prefixes;
}

void UplinkTable::clear_routes() {
  for (auto* routes : list_route_sets()) routes->clear();
  shared_routes_.clear();
  skipped_interfaces_.clear();
  used_next_hop_ids_.clear();
}

void UplinkTable::apply_notification(const nlmsghdr& message) {
  const std::uint16_t type = message.nlmsg_type;
  if (type == RTM_NEWROUTE || type == RTM_DELROUTE) apply_route_message(message);
  if (type == RTM_NEWADDR || type == RTM_DELADDR) apply_address_message(message);
  if (type == RTM_NEWNEXTHOP || type == RTM_DELNEXTHOP) apply_next_hop_message(message);
  if (type != RTM_NEWLINK && type != RTM_DELLINK) return;
  const auto link = LinkEntry::parse_message(message);
  if (!link) return;
  ++version_;
  const auto previous = links_.find(link->index);
  if (previous == links_.end()) return;
  is_stale_ |= previous->second.is_up && (type == RTM_DELLINK || !link->is_up);
  // Only a dump shows whether the kernel skips a route without carrier.
  is_stale_ |= previous->second.has_carrier && !link->has_carrier &&
               std::ranges::count(uplink_routes_, link->index, &IpRoute::interface_index) != 0;
}

void UplinkTable::apply_next_hop_message(const nlmsghdr& message) {
  if (!needs_next_hops_) return;
  const NextHopObject object = parse_next_hop_object(message);
  is_stale_ |= used_next_hop_ids_.contains(object.id);
  next_hops_.erase(object.id);
  if (message.nlmsg_type == RTM_NEWNEXTHOP) next_hops_[object.id] = object;
}

std::vector<IpRoute> UplinkTable::resolve_next_hops(const IpRoute& route, std::uint32_t id) {
  is_stale_ |= !std::exchange(needs_next_hops_, true);
  used_next_hop_ids_.insert(id);
  const auto found = next_hops_.find(id);
  if (found == next_hops_.end()) return {route};
  std::vector<IpRoute> routes;
  // The kernel does not nest groups.
  for (const std::uint32_t member_id :
       found->second.member_ids.empty() ? std::vector{id} : found->second.member_ids) {
    used_next_hop_ids_.insert(member_id);
    IpRoute& resolved = routes.emplace_back(route);
    const auto member = next_hops_.find(member_id);
    if (member == next_hops_.end()) continue;
    resolved.interface_index = member->second.interface_index;
    resolved.next_hop = member->second.next_hop;
    resolved.flags = member->second.flags;
  }
  return routes;
}

void UplinkTable::apply_route_message(const nlmsghdr& message) {
  std::vector<IpRoute> routes = parse_routes(message);
  if (routes.empty()) return;
  if (routes[0].interface_index == 0) {
    if (const auto id = NetlinkAttributes(message, sizeof(rtmsg)).get_value<std::uint32_t>(RTA_NH_ID))
      routes = resolve_next_hops(routes[0], *id);
  }
  for (IpRoute& route : routes) {
    if ((route.flags & RTNH_F_DEAD) != 0)
      skipped_interfaces_.emplace(route.interface_index, is_ipv4_prefix(route.prefix));
    route.flags &= ~RTNH_F_DEAD;
  }
  const auto erase_routes = [&](std::set<IpRoute>& known_routes) {
    if (message.nlmsg_type == RTM_DELROUTE) {
      for (const IpRoute& route : routes) version_ += known_routes.erase(route);
    } else if ((message.nlmsg_flags & NLM_F_REPLACE) != 0) {
      version_ += std::erase_if(known_routes,
                                [&](const IpRoute& known) { return known.get_key() == routes[0].get_key(); });
    }
  };
  for (auto* known_routes : list_route_sets()) erase_routes(*known_routes);
  for (auto& [key, sample] : shared_routes_) {
    erase_routes(sample.routes);
    is_stale_ |= sample.is_partial && sample.routes.empty();
  }
  if (message.nlmsg_type == RTM_DELROUTE) return;
  for (const IpRoute& route : routes) add_route(route);
}

void UplinkTable::add_shared_route(const IpRoute& route) {
  if (interface_table_.find_interface(route.interface_index) == nullptr || is_automatic_route(route) ||
      route.next_hop == Ipv6Address{})
    return;
  // Such a default route makes the interface an uplink.
  if (leads_to_internet(route.prefix) && (is_static_route(route) || !is_ipv4_prefix(route.prefix))) return;
  RouteSample& sample = shared_routes_[{route.interface_index, is_ipv4_prefix(route.prefix)}];
  if (sample.routes.size() < kMaxSharedRoutes ? sample.routes.insert(route).second
                                              : !std::exchange(sample.is_partial, true))
    ++version_;
}

std::vector<Ipv6Prefix> UplinkTable::list_shared_prefixes(InterfaceIndex index) const {
  std::vector<Ipv6Prefix> prefixes;
  for (const bool is_ipv4 : {false, true}) {
    const auto found = shared_routes_.find({index, is_ipv4});
    if (found == shared_routes_.end()) continue;
    const auto& [routes, is_partial] = found->second;
    if (is_partial || !std::ranges::all_of(routes, is_static_route)) {
      prefixes.push_back(is_ipv4 ? kIpv4Space : kDefaultPrefix);
    } else {
      std::ranges::transform(routes, back_inserter(prefixes), &IpRoute::prefix);
    }
  }
  return prefixes;
}

bool UplinkTable::has_ipv6_routes(InterfaceIndex index) const {
  const auto uses_interface = [&](const IpRoute& route) {
    return route.interface_index == index && !is_ipv4_prefix(route.prefix);
  };
  const auto shared = shared_routes_.find({index, false});
  return (shared != shared_routes_.end() && !shared->second.routes.empty()) ||
         std::ranges::any_of(
             std::array{&uplink_routes_, &automatic_local_routes_, &static_local_routes_},
             [&](const auto* routes) { return std::ranges::any_of(*routes, uses_interface); });
}

std::vector<IpRoute> UplinkTable::list_site_routes() const {
  std::vector<IpRoute> routes;
  const auto is_announced = [&](const IpRoute& route) {
    return std::ranges::any_of(announced_prefixes_,
                               [&](const Ipv6Prefix& prefix) { return prefix == route.prefix; });
  };
  for (const auto* candidates : {&automatic_local_routes_, &static_local_routes_, &subnet_routes_}) {
    for (const IpRoute& route : *candidates) {
      const bool is_site =
          route.protocol == RTPROT_KERNEL || (route.prefix.length >= kMinSiteLength &&
                                              (route.next_hop == Ipv6Address{} || !is_announced(route)));
      if (is_site && route.table == RT_TABLE_MAIN && route.source.length == 0) routes.push_back(route);
    }
  }
  return routes;
}

void UplinkTable::add_route(const IpRoute& route) {
  const bool is_own = route.protocol >= kRouteProtocol && route.protocol <= kGatewayRouteProtocol;
  if (is_own || !is_external_prefix(route.prefix)) return;
  const auto insert_route = [&](std::set<IpRoute>& routes) {
    if (routes.size() < kMaxRoutesPerKind && routes.insert(route).second) ++version_;
  };
  if (is_reject_route(route) && !is_too_short_to_announce(route.prefix) && !leads_to_internet(route.prefix))
    insert_route(reject_routes_);
  if (route.type != RTN_UNICAST) return;
  has_new_default_route_ |=
      leads_to_internet(route.prefix) && !is_ipv4_prefix(route.prefix) && !uplink_routes_.contains(route);
  const auto covers_announcement = [&](const Ipv6Prefix& prefix) {
    return covers_prefix(route.prefix, prefix);
  };
  if (leads_to_internet(route.prefix) || std::ranges::any_of(announced_prefixes_, covers_announcement))
    insert_route(uplink_routes_);
  add_shared_route(route);
  if (learned_prefixes_.contains(route.prefix)) insert_route(overriding_routes_);
  if (leads_to_internet(route.prefix)) return;
  if (is_automatic_route(route)) {
    // A DHCP client adds host routes through the router to its DNS and NTP servers, which may be public.
    if (route.prefix.length < 128 || route.next_hop == Ipv6Address{}) insert_route(automatic_local_routes_);
  } else if (route.next_hop == Ipv6Address{}) {
    insert_route(static_local_routes_);
  } else if (is_subnet_route(route)) {
    insert_route(subnet_routes_);
  }
}

void UplinkTable::apply_address_message(const nlmsghdr& message) {
  const auto entry = parse_interface_address(message);
  if (!entry || get_header<ifaddrmsg>(message).ifa_scope != RT_SCOPE_UNIVERSE ||
      !is_external_prefix({entry->address, 128}))
    return;
  if (const auto link = links_.find(entry->interface_index);
      link != links_.end() && link->second.is_tunnel_device())
    return;
  if (message.nlmsg_type == RTM_DELADDR) {
    version_ += addresses_.erase(*entry);
    is_stale_ |= is_ipv4_prefix({entry->address, 128});
    return;
  }
  const bool is_preferred =
      (get_header<ifaddrmsg>(message).ifa_flags & (IFA_F_TENTATIVE | IFA_F_DEPRECATED)) == 0;
  const auto [known, is_new] = addresses_.try_emplace(*entry, is_preferred);
  if (std::exchange(known->second, is_preferred) != is_preferred || is_new) ++version_;
}

const IpRoute* UplinkTable::find_route(const Ipv6Prefix& prefix) const {
  const IpRoute* route = find_selected_route(prefix);
  return route != nullptr && links_.at(route->interface_index).has_carrier ? route : nullptr;
}

const IpRoute* UplinkTable::find_selected_route(const Ipv6Prefix& prefix) const {
  const auto get_rank = [this](const IpRoute& route) {
    return std::tuple(-route.prefix.length, !applies_to_mesh(route), route.metric,
                      !links_.at(route.interface_index).has_carrier);
  };
  const IpRoute* best = nullptr;
  for (const IpRoute& route : uplink_routes_) {
    const auto link = links_.find(route.interface_index);
    if (route.table != RT_TABLE_MAIN || !delivers_prefix(route, prefix) || link == links_.end()) continue;
    const bool has_carrier = link->second.has_carrier;
    if (!has_carrier && skipped_interfaces_.contains({route.interface_index, is_ipv4_prefix(prefix)}))
      continue;
    if (!applies_to_mesh(route) && (!has_carrier || !find_source_address(route))) continue;
    if (best == nullptr || get_rank(route) < get_rank(*best)) best = &route;
  }
  return best;
}

bool UplinkTable::is_rejected(const Ipv6Prefix& prefix, const IpRoute& route) const {
  return std::ranges::any_of(reject_routes_, [&](const IpRoute& reject_route) {
    return reject_route.table == RT_TABLE_MAIN && covers_prefix(reject_route.prefix, prefix) &&
           reject_route.prefix.length > route.prefix.length;
  });
}

std::optional<Ipv6Address> UplinkTable::find_source_address(const IpRoute& route) const {
  for (const auto& [entry, is_preferred] : addresses_) {
    if (is_preferred && covers_prefix(route.source, {entry.address, 128})) return entry.address;
  }
  return std::nullopt;
}

std::vector<Ipv6Address> UplinkTable::list_preferred_addresses(InterfaceIndex index,
                                                               const Ipv6Prefix& space) const {
  std::vector<Ipv6Address> addresses;
  for (const auto& [entry, is_preferred] : addresses_) {
    if (is_preferred && (index == 0 || entry.interface_index == index) &&
        space.contains({entry.address, 128}))
      addresses.push_back(entry.address);
  }
  return addresses;
}

std::set<Ipv6Prefix> UplinkTable::list_subnets(InterfaceIndex index) const {
  std::set<Ipv6Prefix> subnets;
  for (const auto& [entry, is_preferred] : addresses_) {
    if (entry.interface_index == index && subnets.size() < kMaxSubnetsPerInterface)
      subnets.insert(make_prefix(entry.address, entry.prefix_length));
  }
  return subnets;
}

bool UplinkTable::has_source_address(const IpRoute& route) const {
  return !applies_to_mesh(route) || std::ranges::any_of(addresses_, [&](const auto& item) {
    const Ipv6Prefix address{item.first.address, 128};
    return item.second && is_ipv4_prefix(address) == is_ipv4_prefix(route.prefix) &&
           (item.first.interface_index == route.interface_index || kGlobalSpace.contains(address));
  });
}

bool UplinkTable::has_only_source_specific_defaults() const {
  bool has_default = false;
  for (const IpRoute& route : uplink_routes_) {
    if (route.table != RT_TABLE_MAIN || route.prefix != kDefaultPrefix) continue;
    if (route.source.length == 0) return false;
    has_default = true;
  }
  return has_default;
}

std::vector<IpRoute> UplinkTable::list_default_routes() const {
  std::vector<IpRoute> routes;
  for (const IpRoute& route : uplink_routes_) {
    if (leads_to_internet(route.prefix)) routes.push_back(route);
  }
  return routes;
}

std::set<Ipv6Prefix> UplinkTable::list_site_prefixes() const {
  std::set<Ipv6Prefix> prefixes = advertised_prefixes_;
  const auto add_site = [&](const Ipv6Prefix& prefix) {
    if (kGlobalSpace.contains(prefix) && prefix.length <= kSubnetLength)
      prefixes.insert(make_prefix(prefix.address, std::min(prefix.length, kUsualSiteLength)));
  };
  for (const Ipv6Prefix& prefix : list_local_prefixes()) add_site(prefix);
  for (const Ipv6Prefix& prefix : advertised_prefixes_) add_site(prefix);
  for (const IpRoute& route : subnet_routes_) add_site(route.prefix);
  for (const IpRoute& route : reject_routes_) prefixes.insert(route.prefix);
  return prefixes;
}

std::set<Ipv6Prefix> UplinkTable::list_local_prefixes() const {
  std::set<Ipv6Prefix> prefixes;
  for (const auto* routes : {&automatic_local_routes_, &static_local_routes_}) {
    for (const IpRoute& route : *routes) prefixes.insert(route.prefix);
  }
  for (const IpRoute& route : uplink_routes_) {
    if (!applies_to_mesh(route) && !leads_to_internet(route.source)) prefixes.insert(route.source);
    if (is_external_prefix({route.next_hop, 128}) && route.next_hop != Ipv6Address{})
      prefixes.insert({route.next_hop, 128});
  }
  for (const auto& [entry, is_preferred] : addresses_) {
    if (prefixes.size() < 4 * kMaxRoutesPerKind)
      prefixes.insert(make_prefix(entry.address, entry.prefix_length));
  }
  return prefixes;
}

}  // namespace vento

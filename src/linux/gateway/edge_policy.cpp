#include "gateway/edge_policy.hpp"

#include "directory/record.hpp"
#include "gateway/edge_filter.hpp"

namespace vento {
namespace {

constexpr Ipv6Prefix kInterfaceIdentifiers{{}, 64};
/// One rule compares them all, and has to fit a netlink request.
constexpr std::size_t kMaxAddressesPerRule = 4;

void add_uplinks(EdgePolicy& policy, const Config& config, const LinkMap& links,
                 const UplinkTable& uplink_table) {
  for (const IpRoute& route : uplink_table.list_default_routes()) {
    const auto link = links.find(route.interface_index);
    const bool is_ipv4 = is_ipv4_prefix(route.prefix);
    if (link == links.end() || (is_ipv4 && !config.forwards_ipv4())) continue;
    const std::string& name = link->second.name;
    (is_ipv4 ? policy.ipv4.uplinks : policy.uplinks).insert(name);
    if (is_ipv4 ? !policy.ipv4.is_gateway : !policy.is_default_gateway) continue;
    Ipv6Prefix next_hops{route.next_hop, 128};
    if (route.next_hop == Ipv6Address{} || is_ipv4_prefix(next_hops) != is_ipv4)
      next_hops = is_ipv4 ? kIpv4Space : kDefaultPrefix;
    policy.uplink_routers.insert({name, next_hops});
  }
  if (!policy.uplink_routers.empty()) policy.site_prefixes = uplink_table.list_site_prefixes();
}

void add_bridges(EdgePolicy& policy, const LinkMap& links) {
  for (const auto& [index, port] : links) {
    const auto master = links.find(port.master_index);
    if (master == links.end() || master->second.name == policy.lan_interface) continue;
    const LinkEntry& bridge = master->second;
    const bool is_mesh = policy.mesh_interfaces.contains(bridge.name);
    (is_mesh ? policy.mesh_bridges : policy.outside_bridges).insert(bridge.name);
    if (is_mesh) policy.bridge_addresses.insert({bridge.mac_address, port.mac_address});
  }
}

void add_site_interfaces(EdgePolicy& policy, const LinkMap& links) {
  // Each takes a rule.
  constexpr std::size_t kMaxInterfaceCount = 256;
  for (const auto& [index, link] : links) {
    if (!link.is_port && !policy.mesh_interfaces.contains(link.name) &&
        policy.site_interfaces.size() < kMaxInterfaceCount)
      policy.site_interfaces.insert(link.name);
  }
}

Translation make_masquerading(const LinkEntry& link, const Ipv6Prefix& prefix,
                              const UplinkTable& uplink_table) {
  std::vector<Ipv6Address> addresses =
      uplink_table.list_preferred_addresses(link.index, is_ipv4_prefix(prefix) ? kIpv4Space : kGlobalSpace);
  // An unnumbered uplink borrows the address of another interface.
  if (!is_ipv4_prefix(prefix) && addresses.empty() &&
      uplink_table.list_preferred_addresses(link.index, kUniqueLocalSpace).empty())
    addresses = uplink_table.list_preferred_addresses(0, kGlobalSpace);
  if (addresses.size() > kMaxAddressesPerRule) addresses.clear();
  return {.interface_name = link.name, .prefix = prefix, .preferred_addresses = std::move(addresses)};
}

/// Such a default route wins over the session, and its network may have no route to a private LAN. The LAN
/// gets the route's preferred source. The address of an interface may have no return route, and would change
/// with the route.
void add_mesh_translations(EdgePolicy& policy, const LinkMap& links, InterfaceIndex lan_index,
                           const UplinkTable& uplink_table) {
  const IpRoute* route = uplink_table.find_selected_route(kIpv4Space);
  if (route == nullptr || route->preferred_source == Ipv6Address{} || policy.ipv4.is_gateway) return;
  const LinkEntry& link = links.at(route->interface_index);
  if (!policy.shared_routes.contains({link.name, kIpv4Space})) return;
  Translation translation = make_masquerading(link, kIpv4Space, uplink_table);
  translation.spares_answered_flows = true;
  translation.address = route->preferred_source;
  for (const Ipv6Prefix& subnet : uplink_table.list_subnets(lan_index)) {
    translation.source = subnet;
    if (std::ranges::any_of(kPrivateIpv4Prefixes, [&](const auto& space) { return space.contains(subnet); }))
      policy.ipv4.mesh_translations.push_back(translation);
  }
}

void add_ipv4_interfaces(EdgePolicy& policy, const LinkMap& links, const UplinkTable& uplink_table) {
  for (const auto& [index, link] : links) {
    const bool is_uplink = policy.ipv4.uplinks.contains(link.name);
    if (is_uplink) policy.ipv4.translations.push_back(make_masquerading(link, kIpv4Space, uplink_table));
    if (link.name == policy.lan_interface) add_mesh_translations(policy, links, index, uplink_table);
    if (is_uplink || link.name == policy.lan_interface || link.name == kTunnelDeviceName)
      policy.ipv4.forwarding_interfaces.insert(index);
  }
}

void add_translations(EdgePolicy& policy, const Config& config, const LinkMap& links,
                      const UplinkTable& uplink_table) {
  bool translates_uplinks = policy.is_default_gateway || !policy.lan_interface.empty();
  for (const Ipv6Prefix& prefix : config.announced_prefixes) {
    const IpRoute* route = uplink_table.find_route(prefix);
    if (route == nullptr || prefix == kIpv4Space) continue;
    // Without an address, only a return route can deliver the replies.
    if (!uplink_table.has_source_address(*route)) {
      translates_uplinks &= prefix != kDefaultPrefix;
      continue;
    }
    policy.translations.push_back(make_masquerading(links.at(route->interface_index), prefix, uplink_table));
    if (!applies_to_mesh(*route))
      policy.translations.back().address = uplink_table.find_source_address(*route);
  }
  policy.fixed_prefixes = uplink_table.list_overridden_prefixes();
  if (!translates_uplinks) return;
  // Policy routing may select any uplink, and the LAN uses the node's own.
  for (const auto& [index, link] : links) {
    if (policy.uplinks.contains(link.name) &&
        (policy.is_default_gateway || !policy.mesh_interfaces.contains(link.name)))
      policy.translations.push_back(make_masquerading(link, kDefaultPrefix, uplink_table));
  }
}

}  // namespace

bool has_mesh_edge(const Config& config, const LinkMap& links, const KernelInterfaceTable& interface_table) {
  return !config.announced_prefixes.empty() || !config.lan_interface.empty() ||
         std::ranges::any_of(links, [&](const auto& entry) {
           const LinkEntry& link = entry.second;
           return link.is_up && !link.is_port && link.index != kLoopbackIndex && !link.is_tunnel_device() &&
                  interface_table.find_interface(link.index) == nullptr;
         });
}

void set_forwarding_interfaces(EdgePolicy& policy, const LinkMap& links,
                               const std::set<InterfaceIndex>& indexes) {
  policy.ipv4.forwarding_interfaces = indexes;
  for (const auto& [index, link] : links) {
    if (!policy.ipv4.is_router && indexes.contains(index) && link.name != policy.lan_interface &&
        !link.is_tunnel_device())
      policy.ipv4.reply_interfaces.insert(link.name);
  }
}

void close_unconfirmed_site(EdgePolicy& policy, const LinkMap& links, const UplinkTable& uplink_table,
                            const AdvertisementListener& listener) {
  for (const IpRoute& route : uplink_table.list_default_routes()) {
    if (route.protocol == RTPROT_RA && listener.is_awaiting_answer(route.interface_index))
      policy.uplink_routers.erase({links.at(route.interface_index).name, {route.next_hop, 128}});
    if (!listener.is_awaiting_first_answer(route.interface_index)) continue;
    for (const Ipv6Address& address :
         uplink_table.list_preferred_addresses(route.interface_index, kGlobalSpace))
      policy.site_prefixes.insert(make_prefix(address, kMinSiteLength));
  }
}

EdgePolicy make_edge_policy(const Config& config, const LinkMap& links,
                            const KernelInterfaceTable& interface_table, const UplinkTable& uplink_table,
                            const Ipv6Prefix& stable_prefix, bool is_ipv4_router) {
  EdgePolicy policy{.has_edge = has_mesh_edge(config, links, interface_table),
                    .stable_prefix = stable_prefix,
                    .lan_interface = config.lan_interface,
                    .local_prefixes = uplink_table.list_local_prefixes(),
                    .is_gateway = !config.announced_prefixes.empty()};
  for (const auto& [index, interface] : interface_table.get_interfaces()) {
    policy.mesh_interfaces.insert(interface.link.name);
    for (const Ipv6Prefix& prefix : uplink_table.list_shared_prefixes(index))
      policy.shared_routes.emplace(interface.link.name, prefix);
  }
  for (const IpRoute& route : uplink_table.get_uplink_routes()) {
    if (kDaemonLinkLocalSpace.contains({route.next_hop, 128}) &&
        interface_table.find_interface(route.interface_index) != nullptr &&
        policy.neighbor_routers.size() < kMaxAddressesPerRule)
      policy.neighbor_routers.insert(route.next_hop);
  }
  add_bridges(policy, links);
  for (const GatewayId id : config.denied_client_ids)
    policy.denied_subnets.insert(get_stable_prefix(id).address);
  for (const Ipv6Prefix& prefix : config.announced_prefixes) {
    if (prefix == kDefaultPrefix) {
      policy.is_default_gateway = true;
    } else if (prefix != kIpv4Space) {
      policy.announced_prefixes.push_back(prefix);
    }
  }
  for (Ipv6Prefix prefix : config.exposed_prefixes) {
    if (kInterfaceIdentifiers.contains(prefix))
      std::copy_n(stable_prefix.address.begin(), stable_prefix.length / 8, prefix.address.begin());
    policy.exposed_prefixes.push_back(prefix);
  }
  if (config.forwards_ipv4())
    policy.ipv4 = {.is_gateway = config.is_ipv4_gateway(), .is_router = is_ipv4_router};
  add_uplinks(policy, config, links, uplink_table);
  // The LAN's own default route, or that of another routing protocol, is no uplink.
  std::erase_if(policy.ipv4.uplinks, [&](const std::string& name) {
    return !policy.ipv4.is_gateway && (name == policy.lan_interface || policy.mesh_interfaces.contains(name));
  });
  if (config.forwards_ipv4()) add_ipv4_interfaces(policy, links, uplink_table);
  std::ranges::copy_if(policy.exposed_prefixes, back_inserter(policy.admitted_prefixes), is_external_prefix);
  if (config.is_masquerading) {
    add_translations(policy, config, links, uplink_table);
  } else {
    std::ranges::copy(policy.announced_prefixes, back_inserter(policy.admitted_prefixes));
    if (policy.is_default_gateway) policy.admitted_uplinks = policy.uplinks;
  }
  if (!policy.admitted_prefixes.empty()) add_site_interfaces(policy, links);
  return policy;
}

IngressPolicy make_ingress_policy(const EdgePolicy& policy, const KernelInterfaceTable& interface_table,
                                  const UplinkTable& uplink_table,
                                  const std::set<Ipv6Prefix>& learned_prefixes) {
  // Each takes a rule.
  constexpr std::size_t kMaxLearnedPrefixCount = 256;
  IngressPolicy ingress{.stable_prefix = policy.stable_prefix,
                        .lan_interface = policy.lan_interface,
                        .mesh_bridges = policy.mesh_bridges,
                        .bridge_addresses = policy.bridge_addresses,
                        .is_default_transit = !policy.is_default_gateway};
  for (const Ipv6Prefix& prefix : learned_prefixes) {
    if (ingress.transit_prefixes.size() < kMaxLearnedPrefixCount) ingress.transit_prefixes[prefix] = true;
  }
  for (const auto* prefixes : {&policy.exposed_prefixes, &policy.announced_prefixes}) {
    for (const Ipv6Prefix& prefix : *prefixes) {
      if (is_external_prefix(prefix)) ingress.transit_prefixes[prefix] = false;
    }
  }
  for (const Ipv6Prefix& prefix : policy.local_prefixes) {
    if (!is_ipv4_prefix(prefix)) ingress.transit_prefixes.emplace(prefix, false);
  }
  for (const auto& [index, interface] : interface_table.get_interfaces()) {
    if (uplink_table.has_ipv6_routes(index)) ingress.shared_interfaces.insert(interface.link.name);
  }
  return ingress;
}

}  // namespace vento

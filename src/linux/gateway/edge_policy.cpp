#include "gateway/edge_policy.hpp"

namespace vento {
namespace {

constexpr Ipv6Prefix kInterfaceIdentifiers{{}, 64};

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
    // The interface also carries transit traffic to the prefixes of other gateways.
    if (!is_ipv4 && policy.mesh_interfaces.contains(name))
      policy.uplink_routers.insert({name, kDaemonLinkLocalSpace});
  }
  if (!policy.uplink_routers.empty()) policy.site_prefixes = uplink_table.list_site_prefixes();
}

void add_translations(EdgePolicy& policy, const Config& config, const LinkMap& links,
                      const UplinkTable& uplink_table) {
  for (const Ipv6Prefix& prefix : config.announced_prefixes) {
    const IpRoute* route = uplink_table.find_route(prefix);
    if (route == nullptr || prefix == kIpv4Space) continue;
    // Without an address, only a return route can deliver the replies.
    if (!uplink_table.has_source_address(*route)) {
      if (prefix == kDefaultPrefix) return;
      continue;
    }
    policy.translations.push_back(
        {links.at(route->interface_index).name, prefix,
         applies_to_mesh(*route) ? std::nullopt : uplink_table.find_source_address(*route)});
  }
  if (!policy.is_default_gateway && policy.lan_interface.empty()) return;
  // Policy routing may select any uplink, and the LAN uses the node's own.
  for (const std::string& name : policy.uplinks) {
    if (policy.is_default_gateway || !policy.mesh_interfaces.contains(name))
      policy.translations.push_back({name, kDefaultPrefix});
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
    if (uplink_table.get_shared_interfaces().contains(index))
      policy.shared_interfaces.insert(interface.link.name);
  }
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
  if (config.forwards_ipv4()) policy.ipv4 = {{}, config.is_ipv4_gateway(), is_ipv4_router};
  add_uplinks(policy, config, links, uplink_table);
  // The LAN's own default route, or that of another routing protocol, is no uplink.
  std::erase_if(policy.ipv4.uplinks, [&](const std::string& name) {
    return !policy.ipv4.is_gateway && (name == policy.lan_interface || policy.mesh_interfaces.contains(name));
  });
  if (config.is_masquerading) add_translations(policy, config, links, uplink_table);
  return policy;
}

}  // namespace vento

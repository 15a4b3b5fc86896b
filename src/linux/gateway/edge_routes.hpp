// The routes and rules that keep transit traffic apart from the node's own networks.
#pragma once

#include "config/config.hpp"
#include "gateway/uplink_table.hpp"
#include "kernel/route_table.hpp"

namespace vento {

/// Packets from the mesh use this table first. It has the learned fixed prefixes, which an own route
/// overrides in the main table, and a `throw` route for each prefix that the node announces.
inline constexpr std::uint8_t kFixedPrefixTable = 123;

/// Returns the learned fixed prefixes as routes of kFixedPrefixTable.
std::vector<IpRoute> list_fixed_prefix_routes(const KernelRouteTable& route_table, const LinkMap& links);
/// Appends the routes that lead packets from mesh addresses to the uplink of `prefix`. The unique local
/// prefixes of `fixed_prefix_routes` count as such, if the uplink's route applies to them. So do all other
/// sources, if one of `fixed_prefix_routes` would take their packets to `prefix`.
void append_uplink_routes(const Ipv6Prefix& prefix, bool is_announced, const UplinkTable& uplink_table,
                          const std::vector<IpRoute>& fixed_prefix_routes, std::vector<IpRoute>& routes);
/// Returns an own route to each prefix of `fixed_prefix_routes` that lies inside one of the node's own
/// networks, whose packets the learned route would take as the longer match.
std::vector<IpRoute> list_site_overrides(const std::vector<IpRoute>& fixed_prefix_routes,
                                         const UplinkTable& uplink_table);
/// Appends `fixed_prefix_routes`, without the mesh spaces and the exposed prefixes inside them.
void append_transit_routes(const std::vector<IpRoute>& fixed_prefix_routes, const Config& config,
                           std::vector<IpRoute>& routes);
/// Returns the prefixes that the daemon which installed `routes` announced.
std::set<Ipv6Prefix> list_announced_prefixes(const std::vector<IpRoute>& routes);
/// Appends the routes that store `prefixes` and `locator` of the EdgePolicy for the next daemon.
void append_translation_records(const std::vector<GatewayPrefix>& prefixes, const Ipv6Address& locator,
                                std::vector<IpRoute>& routes);
/// Returns what append_translation_records has stored in `routes`.
std::pair<std::vector<GatewayPrefix>, Ipv6Address> parse_translation_records(
    const std::vector<IpRoute>& routes);
/// Returns the rule that selects `table` for packets from `source` that arrive on `interface_name`.
RuleEntry make_edge_rule(const Ipv6Prefix& source, const std::string& interface_name, std::uint8_t table);
/// Returns the rule that keeps the LAN's own packets from the transit rules, if it is a mesh interface.
RuleEntry make_own_prefix_rule(const Ipv6Prefix& stable_prefix, const std::string& lan_interface);
/// Returns the rules for kFixedPrefixTable. They match fc00::/7, or only the mesh spaces if another routing
/// protocol has IPv6 routes through a mesh interface, since the table would override even its longer routes.
/// A static route counts only if one of `fixed_prefix_routes` covers it. With `has_source_check`, they do not
/// match kSourceCheckMark.
std::vector<RuleEntry> list_fixed_prefix_rules(const std::vector<IpRoute>& fixed_prefix_routes,
                                               const KernelInterfaceTable& interface_table,
                                               const UplinkTable& uplink_table, bool has_source_check);

}  // namespace vento

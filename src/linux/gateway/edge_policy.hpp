// Derives the rules of the edge firewall from the configuration and the node's networks.
#pragma once

#include "config/config.hpp"
#include "gateway/advertisement_listener.hpp"
#include "gateway/uplink_table.hpp"
#include "kernel/interface_table.hpp"
#include "tunnel/ingress_filter.hpp"

namespace vento {

/// Packets from mesh addresses that leave through `interface_name` towards `prefix` get another source.
struct Translation {
  std::string interface_name;
  Ipv6Prefix prefix;
  /// Restricts the translation to these source addresses.
  std::optional<Ipv6Prefix> source;
  /// Without a value, the kernel selects the address.
  std::optional<Ipv6Address> address;
  /// For a public destination, it selects one of these. Empty if that is unknown.
  std::vector<Ipv6Address> preferred_addresses;
  /// A flow that gets replies without the translation continues without it.
  bool spares_answered_flows = false;

  bool operator==(const Translation&) const = default;
};

/// The routers through which an interface leads to the Internet.
struct UplinkRouters {
  std::string interface_name;
  /// All addresses of the IP version if the route names no router.
  Ipv6Prefix next_hops;

  auto operator<=>(const UplinkRouters&) const = default;
};

struct Ipv4Policy {
  /// Those on which the node forwards IPv4.
  std::set<std::string> uplinks;
  std::vector<Translation> translations;
  /// For the LAN's packets that follow a routing daemon's default route through a mesh interface.
  std::vector<Translation> mesh_translations;
  /// The daemon enables forwarding on these, and so has to filter them.
  std::set<InterfaceIndex> forwarding_interfaces;
  /// Those of them that forward only replies.
  std::set<std::string> reply_interfaces;
  bool is_gateway = false;
  /// Another program has enabled forwarding, and so decides what passes between the uplinks and the LAN.
  bool is_router = false;

  bool operator==(const Ipv4Policy&) const = default;
};

struct EdgePolicy {
  /// Without an edge, the table has only the counters, and needs no connection tracking.
  bool has_edge = false;
  /// The table counts the node's traffic with the Internet, except that with `uncounted_prefixes`.
  bool has_counters = false;
  std::vector<Ipv6Prefix> uncounted_prefixes;
  /// Those of the IPv6 and the IPv4 session, or all zero.
  std::array<Ipv6Address, 2> gateway_locators{};
  Ipv6Prefix stable_prefix;
  std::set<std::string> mesh_interfaces;
  /// The prefixes that another routing protocol may route through a mesh interface. Their packets are not
  /// filtered.
  std::set<std::pair<std::string, Ipv6Prefix>> shared_routes;
  /// The frames that a bridge passes between its ports are not filtered either.
  std::set<std::string> mesh_bridges;
  std::set<std::string> outside_bridges;
  /// Those of `mesh_bridges` and their ports.
  std::set<MacAddress> bridge_addresses;
  std::set<std::string> uplinks;
  std::string lan_interface;
  /// The stable prefixes of the other routers on the LAN, to which this node hands the packets from them.
  std::vector<Ipv6Prefix> lan_router_prefixes;
  /// Both accept connections from the mesh. An announced prefix that encloses the LAN's does not expose it.
  std::vector<Ipv6Prefix> exposed_prefixes;
  std::vector<Ipv6Prefix> announced_prefixes;
  /// The other prefixes next to the router, which do not.
  std::set<Ipv6Prefix> local_prefixes;
  /// A default gateway forwards only through `uplink_routers`, and not to `site_prefixes`.
  std::set<UplinkRouters> uplink_routers;
  std::set<Ipv6Prefix> site_prefixes;
  /// The addresses of other daemons that are the routers of this node's uplinks.
  std::set<Ipv6Address> neighbor_routers;
  /// Their hosts may open connections to the mesh, like those of the LAN.
  std::vector<Ipv6Prefix> admitted_prefixes;
  std::set<std::string> admitted_uplinks;
  /// The interfaces outside the mesh. Empty without `admitted_prefixes`.
  std::set<std::string> site_interfaces;
  /// The stable prefixes of the nodes whose packets do not leave the mesh here.
  std::set<Ipv6Address> denied_subnets;
  std::vector<Translation> translations;
  /// The learned prefixes that an own route overrides. The LAN is masqueraded to them.
  std::vector<Ipv6Prefix> fixed_prefixes;
  /// Learned prefixes, inner ones first. The node translates its stable prefix to `locator` for those that
  /// need it.
  std::vector<GatewayPrefix> gateway_prefixes;
  Ipv6Address locator{};
  /// Such connections may exist. They need a translation chain even while their route is absent.
  bool has_locator_translations = false;
  Ipv4Policy ipv4;
  bool is_gateway = false;
  bool is_default_gateway = false;

  /// Returns whether the node opens its networks to the mesh in any way. Otherwise it only closes them, and a
  /// forwarded packet passes one chain of each table.
  [[nodiscard]] bool serves_networks() const {
    return is_gateway || !lan_interface.empty() || !exposed_prefixes.empty();
  }
  [[nodiscard]] bool has_translations() const {
    return is_gateway || !lan_interface.empty() || has_locator_translations;
  }
  bool operator==(const EdgePolicy&) const = default;
};

/// Returns whether the node has, or is configured for, any network besides the mesh.
bool has_mesh_edge(const Config& config, const LinkMap& links, const KernelInterfaceTable& interface_table);

/// Sets Ipv4Policy::forwarding_interfaces to `indexes`, and the `reply_interfaces` that follow from them.
void set_forwarding_interfaces(EdgePolicy& policy, const LinkMap& links,
                               const std::set<InterfaceIndex>& indexes);

/// Closes what the first router advertisement on an uplink may show to be the site: the largest prefixes
/// around its addresses, and everything behind a router that is known to advertise.
void close_unconfirmed_site(EdgePolicy& policy, const LinkMap& links, const UplinkTable& uplink_table,
                            const AdvertisementListener& listener);

EdgePolicy make_edge_policy(const Config& config, const LinkMap& links,
                            const KernelInterfaceTable& interface_table, const UplinkTable& uplink_table,
                            const Ipv6Prefix& stable_prefix, bool is_ipv4_router);

/// `learned_prefixes` are the fixed prefixes of other nodes.
IngressPolicy make_ingress_policy(const EdgePolicy& policy, const KernelInterfaceTable& interface_table,
                                  const UplinkTable& uplink_table,
                                  const std::set<Ipv6Prefix>& learned_prefixes);

}  // namespace vento

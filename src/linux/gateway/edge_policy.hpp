// Derives the rules of the edge firewall from the configuration and the node's networks.
#pragma once

#include "config/config.hpp"
#include "gateway/uplink_table.hpp"
#include "kernel/interface_table.hpp"

namespace vento {

/// Packets from mesh addresses that leave through `interface_name` towards `prefix` get another source.
struct Translation {
  std::string interface_name;
  Ipv6Prefix prefix;
  /// Without a value, the kernel selects the address.
  std::optional<Ipv6Address> address;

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
  Ipv6Prefix stable_prefix;
  std::set<std::string> mesh_interfaces;
  /// The mesh interfaces that also carry another routing protocol, whose packets are not filtered.
  std::set<std::string> shared_interfaces;
  std::set<std::string> uplinks;
  std::string lan_interface;
  /// Both accept connections from the mesh. An announced prefix that encloses the LAN's does not expose it.
  std::vector<Ipv6Prefix> exposed_prefixes;
  std::vector<Ipv6Prefix> announced_prefixes;
  /// The other prefixes next to the router, which do not.
  std::set<Ipv6Prefix> local_prefixes;
  /// A default gateway forwards only through `uplink_routers`, and not to `site_prefixes`.
  std::set<UplinkRouters> uplink_routers;
  std::set<Ipv6Prefix> site_prefixes;
  std::vector<Translation> translations;
  Ipv4Policy ipv4;
  bool is_gateway = false;
  bool is_default_gateway = false;

  bool operator==(const EdgePolicy&) const = default;
};

/// Returns whether the node has, or is configured for, any network besides the mesh.
bool has_mesh_edge(const Config& config, const LinkMap& links, const KernelInterfaceTable& interface_table);

EdgePolicy make_edge_policy(const Config& config, const LinkMap& links,
                            const KernelInterfaceTable& interface_table, const UplinkTable& uplink_table,
                            const Ipv6Prefix& stable_prefix, bool is_ipv4_router);

}  // namespace vento

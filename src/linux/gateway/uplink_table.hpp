// What the routes and addresses of other programs say about the networks outside the mesh.
//
// The table follows notifications, and keeps only the few routes that matter, so its cost does not depend on
// the size of the routing table.
#pragma once

#include <map>
#include <set>

#include "gateway/route_message.hpp"
#include "kernel/interface_table.hpp"

namespace vento {

using LinkMap = std::map<InterfaceIndex, LinkEntry>;

/// The length of the largest IPv6 prefix of a site (RFC 6177).
inline constexpr std::uint8_t kMinSiteLength = 48;

class UplinkTable {
 public:
  UplinkTable(const LinkMap& links, const KernelInterfaceTable& interface_table)
      : links_(links), interface_table_(interface_table) {}

  /// Replaces the content with dumps. Throws std::system_error.
  void load_tables(NetlinkClient& client, std::vector<Ipv6Prefix> announced_prefixes);
  /// Dumps the addresses if a default gateway has got a new IPv6 default route. The kernel can report that
  /// route before an address that was added earlier, and is already in use. Throws std::system_error.
  void refresh_addresses(NetlinkClient& client);
  void apply_notification(const nlmsghdr& message);
  /// Sets the site prefixes that only router advertisements name.
  void set_advertised_prefixes(std::set<Ipv6Prefix> prefixes) { advertised_prefixes_ = std::move(prefixes); }
  /// A change makes the table stale.
  void set_learned_prefixes(std::set<Ipv6Prefix> prefixes);
  /// Returns those of them to which another program has a route too.
  [[nodiscard]] std::vector<Ipv6Prefix> list_overridden_prefixes() const;
  /// The kernel may have removed routes without a notification.
  [[nodiscard]] bool is_stale() const { return is_stale_; }
  /// Changes with the content.
  [[nodiscard]] std::uint64_t get_version() const { return version_; }

  /// Returns the route of the main table by which the kernel forwards to `prefix`, or null. A
  /// source-specific route counts if its source covers the mesh or an address of this node.
  [[nodiscard]] const IpRoute* find_selected_route(const Ipv6Prefix& prefix) const;
  /// Returns that route if it has carrier, and otherwise null.
  [[nodiscard]] const IpRoute* find_route(const Ipv6Prefix& prefix) const;
  /// Returns whether a route such as `unreachable` overrides `route` for all of `prefix`.
  [[nodiscard]] bool is_rejected(const Ipv6Prefix& prefix, const IpRoute& route) const;
  /// An `index` of 0 selects all interfaces.
  [[nodiscard]] std::vector<Ipv6Address> list_preferred_addresses(InterfaceIndex index,
                                                                  const Ipv6Prefix& space) const;
  /// Returns the prefixes of the addresses of the interface `index`, at most 32 of them.
  [[nodiscard]] std::set<Ipv6Prefix> list_subnets(InterfaceIndex index) const;
  /// Returns the address of this node that the source-specific `route` applies to.
  [[nodiscard]] std::optional<Ipv6Address> find_source_address(const IpRoute& route) const;
  /// Returns whether this node has an address to which the replies to masqueraded packets can return.
  [[nodiscard]] bool has_source_address(const IpRoute& route) const;
  /// Returns whether every IPv6 default route of the main table is source-specific, and there is one.
  [[nodiscard]] bool has_only_source_specific_defaults() const;
  /// Returns the routes that lead to the Internet, in any routing table.
  [[nodiscard]] std::vector<IpRoute> list_default_routes() const;
  /// Returns the prefixes that are on a link, advertised by a router, or delegated to this site.
  [[nodiscard]] std::set<Ipv6Prefix> list_local_prefixes() const;
  /// Returns the further prefixes that may belong to this site although a default route leads to them.
  [[nodiscard]] std::set<Ipv6Prefix> list_site_prefixes() const;
  /// Returns the prefixes that static routes lead to through the mesh interface `index`. For the routes of
  /// a routing daemon, it returns the default prefix of their IP version.
  [[nodiscard]] std::vector<Ipv6Prefix> list_shared_prefixes(InterfaceIndex index) const;
  /// Returns the routes of the main table to connected subnets, and the static, DHCP and advertised ones to
  /// a prefix of at most the size of a site. A route through a router does not count if the node announces
  /// its prefix, since other gateways may serve parts of that.
  [[nodiscard]] std::vector<IpRoute> list_site_routes() const;
  /// Returns whether another program or the kernel routes an external IPv6 prefix through the mesh interface
  /// `index`.
  [[nodiscard]] bool has_ipv6_routes(InterfaceIndex index) const;
  [[nodiscard]] const std::set<IpRoute>& get_uplink_routes() const { return uplink_routes_; }

 private:
  /// An interface, and whether the IP version is 4.
  using InterfaceFamily = std::pair<InterfaceIndex, bool>;

  struct RouteSample {
    std::set<IpRoute> routes;
    /// The kernel may have further routes.
    bool is_partial = false;
  };

  void load_addresses(NetlinkClient& client);
  void apply_route_message(const nlmsghdr& message);
  void apply_next_hop_message(const nlmsghdr& message);
  /// Returns `route` once for each next hop of the object `id`, or unchanged if that is unknown.
  std::vector<IpRoute> resolve_next_hops(const IpRoute& route, std::uint32_t id);
  void apply_address_message(const nlmsghdr& message);
  void clear_routes();
  auto list_route_sets() {
    return std::array{&uplink_routes_, &automatic_local_routes_, &static_local_routes_,
                      &reject_routes_, &subnet_routes_,          &overriding_routes_};
  }
  void add_route(const IpRoute& route);
  void add_shared_route(const IpRoute& route);

  const LinkMap& links_;
  const KernelInterfaceTable& interface_table_;
  std::vector<Ipv6Prefix> announced_prefixes_;
  std::set<Ipv6Prefix> advertised_prefixes_;
  std::set<Ipv6Prefix> learned_prefixes_;
  /// The routes to the Internet, and those that cover an announced prefix.
  std::set<IpRoute> uplink_routes_;
  /// The routes to local prefixes. A table full of static ones cannot displace those of the kernel.
  std::set<IpRoute> automatic_local_routes_;
  std::set<IpRoute> static_local_routes_;
  /// Routes without a next hop, such as `unreachable`, which mark a delegated prefix.
  std::set<IpRoute> reject_routes_;
  /// Static routes through a router to a prefix of the size of a site or a subnet.
  std::set<IpRoute> subnet_routes_;
  /// The routes to exactly one of `learned_prefixes_`.
  std::set<IpRoute> overriding_routes_;
  /// The routes of other programs through routers on mesh interfaces.
  std::map<InterfaceFamily, RouteSample> shared_routes_;
  /// Those with ignore_routes_with_linkdown. Other routes stay in use without carrier.
  std::set<InterfaceFamily> skipped_interfaces_;
  /// With whether the address is preferred as a source.
  std::map<IpAddress, bool> addresses_;
  /// With nexthop_compat_mode 0, the kernel reports only the ID of a route's next-hop object, and sends no
  /// route notification if the object changes. The table follows the objects once it has seen such a route.
  bool needs_next_hops_ = false;
  std::map<std::uint32_t, NextHopObject> next_hops_;
  /// The objects that a route has referred to since the last dump.
  std::set<std::uint32_t> used_next_hop_ids_;
  std::uint64_t version_ = 0;
  bool is_stale_ = false;
  bool has_new_default_route_ = false;
};

/// Returns whether packets from mesh addresses match `route`.
inline bool applies_to_mesh(const IpRoute& route) { return route.source.contains(kUniqueLocalSpace); }

}  // namespace vento

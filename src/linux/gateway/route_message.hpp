// Routes and addresses of both IP versions. IPv4 values lie in kIpv4Space.
#pragma once

#include "kernel/rtnetlink.hpp"
#include "os/special_prefixes.hpp"

namespace vento {

struct IpRoute {
  Ipv6Prefix prefix;
  /// The route applies only to these source addresses.
  Ipv6Prefix source;
  std::uint32_t table = RT_TABLE_MAIN;
  std::uint32_t metric = 0;
  InterfaceIndex interface_index = 0;
  /// All zero if `prefix` is on the link.
  Ipv6Address next_hop{};
  /// The end of the tunnel, or all zero.
  Ipv6Address locator{};
  /// The source address of this node's own packets, or all zero.
  Ipv6Address preferred_source{};
  /// 0 for that of the interface.
  std::uint32_t mtu = 0;
  std::uint8_t protocol = kGatewayRouteProtocol;
  std::uint8_t type = RTN_UNICAST;
  /// RTNH_F_ONLINK, and RTNH_F_DEAD if the kernel skips the next hop.
  std::uint8_t flags = 0;

  /// A new route replaces those with the same key.
  [[nodiscard]] auto get_key() const { return std::tuple(prefix, source, table, metric); }
  auto operator<=>(const IpRoute&) const = default;
};

struct IpAddress {
  InterfaceIndex interface_index = 0;
  Ipv6Address address{};
  std::uint8_t prefix_length = 128;

  auto operator<=>(const IpAddress&) const = default;
};

/// A next-hop object, or a group of them.
struct NextHopObject {
  std::uint32_t id = 0;
  /// These three are as in IpRoute.
  InterfaceIndex interface_index = 0;
  Ipv6Address next_hop{};
  std::uint8_t flags = 0;
  std::vector<std::uint32_t> member_ids;
};

NextHopObject parse_next_hop_object(const nlmsghdr& message);
/// Returns one route for each next hop.
std::vector<IpRoute> parse_routes(const nlmsghdr& message);
std::optional<IpAddress> parse_interface_address(const nlmsghdr& message);

/// A field of zero is unspecified.
struct RouteQuery {
  Ipv6Address destination{};
  Ipv6Address source{};
  InterfaceIndex input_index = 0;
  InterfaceIndex output_index = 0;
};

/// Returns the route that the kernel's rules and tables select, without its table.
std::optional<IpRoute> query_route(NetlinkClient& client, const RouteQuery& query);

/// `type` is RTM_NEWROUTE or RTM_DELROUTE.
void queue_route_request(NetlinkClient& client, std::uint16_t type, const IpRoute& route);
/// `type` is RTM_NEWADDR or RTM_DELADDR.
void queue_ipv4_address_request(NetlinkClient& client, std::uint16_t type, const IpAddress& entry);

/// Dumps the routes, addresses or next-hop objects of both IP versions. A `protocol` or `table` of 0 selects
/// all of them. `restart` precedes every attempt. Throws std::system_error.
void dump_both_families(NetlinkClient& client, std::uint16_t type, std::uint8_t protocol,
                        const NetlinkHandler& handler, const std::function<void()>& restart,
                        std::uint8_t table = 0);

}  // namespace vento

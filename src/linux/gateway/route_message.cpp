#include "gateway/route_message.hpp"

#include <linux/lwtunnel.h>
#include <linux/nexthop.h>

#include <algorithm>

#include "tunnel/devices.hpp"

namespace vento {
namespace {

constexpr int kMaxIpDumpAttempts = 16;
constexpr std::uint8_t kNextHopFlags = RTNH_F_ONLINK | RTNH_F_DEAD;
/// The VXLAN network identifier, as a big-endian 64-bit tunnel ID.
constexpr std::array<std::uint8_t, 8> kGatewayTunnelId{0, 0, 0, 0, 0, 0, 0, kVxlanNetworkId};

/// Returns all zero unless `bytes` has the size of an address.
Ipv6Address parse_ip_address(ByteSpan bytes) {
  Ipv6Address address = bytes.size() == 4 ? kIpv4Space.address : Ipv6Address{};
  if (bytes.size() == 4 || bytes.size() == address.size())
    std::ranges::copy(bytes, address.end() - static_cast<int>(bytes.size()));
  return address;
}

Ipv6Address parse_next_hop(const NetlinkAttributes& attributes) {
  const ByteSpan via = attributes.get_bytes(RTA_VIA);
  return parse_ip_address(via.size() > sizeof(rtvia) ? via.subspan(sizeof(rtvia))
                                                     : attributes.get_bytes(RTA_GATEWAY));
}

void put_ip_address(nlmsghdr& message, std::uint16_t type, const Ipv6Address& address) {
  const std::size_t size = is_ipv4_prefix({address, 128}) ? 4 : address.size();
  mnl_attr_put(&message, type, size, &address.at(address.size() - size));
}

}  // namespace

NextHopObject parse_next_hop_object(const nlmsghdr& message) {
  const NetlinkAttributes attributes(message, sizeof(nhmsg));
  NextHopObject object{
      .id = attributes.get_value<std::uint32_t>(NHA_ID).value_or(0),
      .interface_index = attributes.get_value<InterfaceIndex>(NHA_OIF).value_or(0),
      .next_hop = parse_ip_address(attributes.get_bytes(NHA_GATEWAY)),
      .flags = static_cast<std::uint8_t>(get_header<nhmsg>(message).nh_flags & kNextHopFlags)};
  for (ByteSpan rest = attributes.get_bytes(NHA_GROUP); rest.size() >= sizeof(nexthop_grp);
       rest = rest.subspan(sizeof(nexthop_grp))) {
    nexthop_grp member{};
    std::memcpy(&member, rest.data(), sizeof(member));
    object.member_ids.push_back(member.id);
  }
  return object;
}

std::vector<IpRoute> parse_routes(const nlmsghdr& message) {
  const auto& header = get_header<rtmsg>(message);
  const bool is_ipv4 = header.rtm_family == AF_INET;
  if ((!is_ipv4 && header.rtm_family != AF_INET6) || (header.rtm_flags & RTM_F_CLONED) != 0) return {};
  const NetlinkAttributes attributes(message, sizeof(header));
  IpRoute route{
      .prefix = {parse_ip_address(attributes.get_bytes(RTA_DST)), header.rtm_dst_len},
      .source = {parse_ip_address(attributes.get_bytes(RTA_SRC)), header.rtm_src_len},
      .table = attributes.get_value<std::uint32_t>(RTA_TABLE).value_or(header.rtm_table),
      .metric = attributes.get_value<std::uint32_t>(RTA_PRIORITY).value_or(0),
      .interface_index = attributes.get_value<InterfaceIndex>(RTA_OIF).value_or(0),
      .next_hop = parse_next_hop(attributes),
      .locator =
          parse_ip_address(NetlinkAttributes(attributes.get_bytes(RTA_ENCAP)).get_bytes(LWTUNNEL_IP6_DST)),
      .preferred_source = parse_ip_address(attributes.get_bytes(RTA_PREFSRC)),
      .mtu =
          NetlinkAttributes(attributes.get_bytes(RTA_METRICS)).get_value<std::uint32_t>(RTAX_MTU).value_or(0),
      .protocol = header.rtm_protocol,
      .type = header.rtm_type,
      .flags = static_cast<std::uint8_t>(header.rtm_flags & kNextHopFlags)};
  if (!is_ipv4 && is_ipv4_prefix(route.prefix)) return {};
  if (route.protocol == kGatewayRouteProtocol && route.locator != Ipv6Address{} &&
      route.next_hop == kTunnelNextHop)
    route.next_hop = {};
  if (is_ipv4 && route.prefix.length == 0) route.prefix.address = kIpv4Space.address;
  if (is_ipv4) route.prefix.length += kIpv4Space.length;

  std::vector<IpRoute> routes;
  for (ByteSpan rest = attributes.get_bytes(RTA_MULTIPATH); rest.size() >= sizeof(rtnexthop);) {
    rtnexthop hop{};
    std::memcpy(&hop, rest.data(), sizeof(hop));
    if (hop.rtnh_len < sizeof(hop) || hop.rtnh_len > rest.size()) break;
    route.interface_index = hop.rtnh_ifindex;
    route.flags = hop.rtnh_flags & kNextHopFlags;
    route.next_hop = parse_next_hop(NetlinkAttributes(rest.first(hop.rtnh_len).subspan(sizeof(hop))));
    routes.push_back(route);
    rest = rest.subspan(hop.rtnh_len);
  }
  if (routes.empty()) routes.push_back(route);
  return routes;
}

std::optional<IpAddress> parse_interface_address(const nlmsghdr& message) {
  const auto& header = get_header<ifaddrmsg>(message);
  if (header.ifa_family != AF_INET && header.ifa_family != AF_INET6) return std::nullopt;
  const NetlinkAttributes attributes(message, sizeof(header));
  // On a point-to-point link, IFA_ADDRESS is the peer.
  const ByteSpan local = attributes.get_bytes(IFA_LOCAL);
  const int length = header.ifa_prefixlen + (header.ifa_family == AF_INET ? kIpv4Space.length : 0);
  return IpAddress{header.ifa_index,
                   parse_ip_address(local.empty() ? attributes.get_bytes(IFA_ADDRESS) : local),
                   static_cast<std::uint8_t>(length)};
}

std::optional<IpRoute> query_route(NetlinkClient& client, const RouteQuery& query) {
  const std::uint8_t family = is_ipv4_prefix({query.destination, 128}) ? AF_INET : AF_INET6;
  nlmsghdr& message =
      client.queue_request(RTM_GETROUTE, 0, rtmsg{.rtm_family = family, .rtm_flags = RTM_F_FIB_MATCH});
  put_ip_address(message, RTA_DST, query.destination);
  if (query.source != Ipv6Address{}) put_ip_address(message, RTA_SRC, query.source);
  put_attribute(message, RTA_IIF, query.input_index);
  put_attribute(message, RTA_OIF, query.output_index);
  std::vector<IpRoute> routes;
  client.send_query([&](const nlmsghdr& reply) { routes = parse_routes(reply); });
  return routes.empty() ? std::nullopt : std::optional(routes.front());
}

void queue_route_request(NetlinkClient& client, std::uint16_t type, const IpRoute& route) {
  const bool is_ipv4 = is_ipv4_prefix(route.prefix);
  const int scope = route.type == RTN_LOCAL ? RT_SCOPE_HOST : RT_SCOPE_UNIVERSE;
  nlmsghdr& message = client.queue_request(
      type, type == RTM_NEWROUTE ? NLM_F_CREATE | NLM_F_REPLACE : 0,
      rtmsg{.rtm_family = static_cast<std::uint8_t>(is_ipv4 ? AF_INET : AF_INET6),
            .rtm_dst_len = static_cast<std::uint8_t>(route.prefix.length - (is_ipv4 ? kIpv4Space.length : 0)),
            .rtm_src_len = route.source.length,
            .rtm_protocol = route.protocol,
            .rtm_scope = static_cast<std::uint8_t>(type == RTM_NEWROUTE ? scope : RT_SCOPE_NOWHERE),
            .rtm_type = route.type,
            .rtm_flags = route.flags});
  put_ip_address(message, RTA_DST, route.prefix.address);
  if (route.source.length != 0) put_ip_address(message, RTA_SRC, route.source.address);
  put_attribute(message, RTA_TABLE, route.table);
  put_attribute(message, RTA_PRIORITY, route.metric);
  if (type == RTM_DELROUTE) return;
  if (route.interface_index != 0) put_attribute(message, RTA_OIF, route.interface_index);
  if (route.next_hop != Ipv6Address{}) put_ip_address(message, RTA_GATEWAY, route.next_hop);
  if (route.preferred_source != Ipv6Address{}) put_ip_address(message, RTA_PREFSRC, route.preferred_source);
  if (route.mtu != 0) {
    nlattr* metrics = mnl_attr_nest_start(&message, RTA_METRICS);
    put_attribute(message, RTAX_MTU, route.mtu);
    mnl_attr_nest_end(&message, metrics);
  }
  if (route.locator == Ipv6Address{}) return;
  if (!is_ipv4 && route.next_hop == Ipv6Address{}) put_ip_address(message, RTA_GATEWAY, kTunnelNextHop);
  put_attribute(message, RTA_ENCAP_TYPE, std::uint16_t{LWTUNNEL_ENCAP_IP6});
  nlattr* encapsulation = mnl_attr_nest_start(&message, RTA_ENCAP);
  put_attribute(message, LWTUNNEL_IP6_ID, kGatewayTunnelId);
  put_attribute(message, LWTUNNEL_IP6_DST, route.locator);
  put_attribute(message, LWTUNNEL_IP6_HOPLIMIT, std::uint8_t{255});
  mnl_attr_nest_end(&message, encapsulation);
}

void queue_ipv4_address_request(NetlinkClient& client, std::uint16_t type, const IpAddress& entry) {
  const ifaddrmsg header{.ifa_family = AF_INET,
                         .ifa_prefixlen = static_cast<std::uint8_t>(entry.prefix_length - kIpv4Space.length),
                         .ifa_index = entry.interface_index};
  put_ip_address(client.queue_request(type, type == RTM_NEWADDR ? NLM_F_CREATE | NLM_F_REPLACE : 0, header),
                 IFA_LOCAL, entry.address);
}

void dump_both_families(NetlinkClient& client, std::uint16_t type, std::uint8_t protocol,
                        const NetlinkHandler& handler, const std::function<void()>& restart,
                        std::uint8_t table) {
  int error = EINTR;
  for (int attempt = 0; attempt < kMaxIpDumpAttempts && error == EINTR; ++attempt) {
    restart();
    if (type == RTM_GETADDR) {
      client.queue_request(type, NLM_F_DUMP, ifaddrmsg{});
    } else if (type == RTM_GETNEXTHOP) {
      client.queue_request(type, NLM_F_DUMP, nhmsg{});
    } else {
      client.queue_request(type, NLM_F_DUMP, rtmsg{.rtm_table = table, .rtm_protocol = protocol});
    }
    error = client.send_query(handler);
  }
  if (error != 0) throw std::system_error(error, std::generic_category(), "cannot dump routes or addresses");
}

}  // namespace vento

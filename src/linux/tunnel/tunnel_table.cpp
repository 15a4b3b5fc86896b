#include "tunnel/tunnel_table.hpp"

#include <linux/if_addrlabel.h>
#include <linux/lwtunnel.h>

#include <algorithm>

namespace vento {
namespace {

/// Below the metric of the `unreachable` route to the stable space.
constexpr std::uint32_t kMetric = 512;
constexpr std::uint16_t kReplaceFlags = NLM_F_CREATE | NLM_F_REPLACE;
/// The VXLAN network identifier, as a big-endian 64-bit tunnel ID.
constexpr std::array<std::uint8_t, 8> kTunnelId{0, 0, 0, 0, 0, 0, 0, kVxlanNetworkId};

}  // namespace

void TunnelTable::check_tunnel_device() {
  lookup_index_ = find_device(client_, kLookupDeviceName);
  tunnel_index_ = find_device(client_, kTunnelDeviceName);
  // A kernel without encapsulating routes must fail now, and not at the first packet.
  const Ipv6Prefix test_prefix{kStableSpace.address, 128};
  change_routes({{test_prefix, kLocatorSpace.address}});
  change_routes({{test_prefix, std::nullopt}});
}

void TunnelTable::capture_stable_space() {
  queue_route(RTM_NEWROUTE, kStableSpace, find_device(client_, kLookupDeviceName));
  // With this label, the stable address and not a locator is the source of packets through a gateway.
  nlmsghdr& label =
      client_.queue_request(RTM_NEWADDRLABEL, kReplaceFlags,
                            ifaddrlblmsg{.ifal_family = AF_INET6, .ifal_prefixlen = kStableSpace.length});
  put_attribute(label, IFAL_ADDRESS, kStableSpace.address);
  put_attribute(label, IFAL_LABEL, kGlobalLabel);
  execute_requests(client_, "cannot route the stable space", EEXIST);
}

void TunnelTable::set_address(const Ipv6Address& address, InterfaceIndex lan_index) {
  std::vector<AddressEntry> installed;
  client_.queue_request(RTM_GETADDR, NLM_F_DUMP, ifaddrmsg{.ifa_family = AF_INET6});
  client_.send_query([&](const nlmsghdr& reply) {
    const auto entry = AddressEntry::parse_message(reply);
    if (entry && kStableSpace.contains({entry->address, 128})) installed.push_back(*entry);
  });
  const auto is_installed = [&](InterfaceIndex index, const Ipv6Address& candidate) {
    return std::ranges::any_of(installed, [&](const AddressEntry& entry) {
      return entry.interface_index == index && entry.address == candidate;
    });
  };
  // As the source, the kernel prefers an address of the outgoing device to all others (RFC 6724, rule 5).
  for (const InterfaceIndex index : {tunnel_index_, lookup_index_}) {
    if (!is_installed(index, address)) queue_address(RTM_NEWADDR, {index, address});
  }
  // An address that is on the tunnel device belongs to this daemon on every other interface too.
  for (const AddressEntry& entry : installed) {
    const bool is_expected = entry.address == address &&
                             (entry.interface_index == tunnel_index_ ||
                              entry.interface_index == lookup_index_ || entry.interface_index == lan_index);
    if (!is_expected && is_installed(tunnel_index_, entry.address)) queue_address(RTM_DELADDR, entry);
  }
  if (lan_index != 0 && !is_installed(lan_index, address))
    queue_address(RTM_NEWADDR, {lan_index, address, 64});
  // EACCES: IPv6 is disabled on the LAN interface.
  execute_requests(client_, "cannot set the stable address", EACCES);
}

std::map<Ipv6Prefix, Ipv6Address> TunnelTable::read_routes() {
  std::map<Ipv6Prefix, Ipv6Address> locators;
  client_.queue_request(RTM_GETROUTE, NLM_F_DUMP, rtmsg{.rtm_family = AF_INET6});
  client_.send_query([&](const nlmsghdr& reply) {
    const auto route = RouteEntry::parse_message(reply);
    const NetlinkAttributes encapsulation(NetlinkAttributes(reply, sizeof(rtmsg)).get_bytes(RTA_ENCAP));
    const auto locator = encapsulation.get_value<Ipv6Address>(LWTUNNEL_IP6_DST);
    if (route && route->protocol == kTunnelRouteProtocol && locator) locators[route->prefix] = *locator;
  });
  return locators;
}

void TunnelTable::change_routes(const std::map<Ipv6Prefix, std::optional<Ipv6Address>>& locators) {
  if (locators.empty()) return;
  for (const auto& [prefix, locator] : locators) {
    const InterfaceIndex index = fragmenter_.update_route(prefix, locator) ? lookup_index_ : tunnel_index_;
    nlmsghdr& message = queue_route(locator ? RTM_NEWROUTE : RTM_DELROUTE, prefix, locator ? index : 0);
    if (!locator) continue;
    // The lookup device ignores the encapsulation, which stores the locator for the next daemon.
    put_attribute(message, RTA_ENCAP_TYPE, std::uint16_t{LWTUNNEL_ENCAP_IP6});
    nlattr* encapsulation = mnl_attr_nest_start(&message, RTA_ENCAP);
    put_attribute(message, LWTUNNEL_IP6_ID, kTunnelId);
    put_attribute(message, LWTUNNEL_IP6_DST, *locator);
    put_attribute(message, LWTUNNEL_IP6_HOPLIMIT, std::uint8_t{255});
    mnl_attr_nest_end(&message, encapsulation);
  }
  execute_requests(client_, "cannot set an encapsulating route (needs CONFIG_LWTUNNEL)", ESRCH);
}

nlmsghdr& TunnelTable::queue_route(std::uint16_t type, const Ipv6Prefix& prefix, InterfaceIndex index) {
  nlmsghdr& message = client_.queue_request(type, type == RTM_NEWROUTE ? kReplaceFlags : 0,
                                            rtmsg{.rtm_family = AF_INET6,
                                                  .rtm_dst_len = prefix.length,
                                                  .rtm_table = RT_TABLE_MAIN,
                                                  .rtm_protocol = kTunnelRouteProtocol,
                                                  .rtm_type = RTN_UNICAST});
  put_attribute(message, RTA_DST, prefix.address);
  put_attribute(message, RTA_PRIORITY, kMetric);
  put_attribute(message, RTA_OIF, index);
  return message;
}

void TunnelTable::queue_address(std::uint16_t type, const AddressEntry& entry) {
  const ifaddrmsg header{AF_INET6, entry.prefix_length, IFA_F_NODAD, RT_SCOPE_UNIVERSE,
                         entry.interface_index};
  put_attribute(client_.queue_request(type, type == RTM_NEWADDR ? kReplaceFlags : 0, header), IFA_ADDRESS,
                entry.address);
}

}  // namespace vento

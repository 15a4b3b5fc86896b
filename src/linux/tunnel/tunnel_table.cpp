#include "tunnel/tunnel_table.hpp"

#include <linux/if_addrlabel.h>
#include <linux/lwtunnel.h>

#include <algorithm>

#include "os/procfs.hpp"
#include "tunnel/small_packet_rules.hpp"

namespace vento {
namespace {

/// Below the metric of the `unreachable` route to the stable space.
constexpr std::uint32_t kMetric = 512;
constexpr std::uint16_t kReplaceFlags = NLM_F_CREATE | NLM_F_REPLACE;
/// The VXLAN network identifier, as a big-endian 64-bit tunnel ID.
constexpr std::array<std::uint8_t, 8> kTunnelId{0, 0, 0, 0, 0, 0, 0, kVxlanNetworkId};
/// A next hop on the lookup device. While its neighbor entry is unresolved, the kernel queues the packets to
/// it.
constexpr Ipv6Address kHoldingNextHop{0xfe, 0x80, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1};

}  // namespace

void TunnelTable::check_tunnel_device() {
  small_packet_routes_.reset();
  lookup_index_ = find_device(client_, kLookupDeviceName);
  tunnel_index_ = find_device(client_, kTunnelDeviceName);
  // A kernel without encapsulating routes must fail now, and not at the first packet.
  const Ipv6Prefix test_prefix{kStableSpace.address, 128};
  change_routes({{test_prefix, kLocatorSpace.address}});
  change_routes({{test_prefix, std::nullopt}});
}

void TunnelTable::capture_stable_space() {
  put_attribute(queue_route(RTM_NEWROUTE, kStableSpace, find_device(client_, kLookupDeviceName)), RTA_GATEWAY,
                kTunnelNextHop);
  queue_label(RTM_NEWADDRLABEL);
  execute_requests(client_, "cannot route the stable space", EEXIST);
}

void TunnelTable::hold_first_packets() {
  // The device loses its carrier with its reader. This setting exists since Linux 5.16.
  write_ipv6_setting(kLookupDeviceName, "ndisc_evict_nocarrier", 0);
  queue_holding_entry(RTM_NEWNEIGH, NUD_NONE);
  put_attribute(queue_route(RTM_NEWROUTE, kStableSpace, lookup_index_), RTA_GATEWAY, kHoldingNextHop);
  execute_requests(client_, "cannot add the neighbor entry and its route");
}

Duration TunnelTable::release_first_packets() {
  std::optional<Duration> age;
  queue_holding_entry(RTM_GETNEIGH, NUD_NONE);
  client_.send_query([&](const nlmsghdr& reply) {
    const auto times = NetlinkAttributes(reply, sizeof(ndmsg)).get_value<nda_cacheinfo>(NDA_CACHEINFO);
    // The first packet makes the entry incomplete.
    const bool has_packets = times && get_header<ndmsg>(reply).ndm_state == NUD_INCOMPLETE;
    age = has_packets ? Duration(1s) * (times->ndm_updated + 1) / sysconf(_SC_CLK_TCK) : Duration{};
  });
  if (!age) return {};
  queue_holding_entry(RTM_NEWNEIGH, NUD_NOARP);
  queue_holding_entry(RTM_DELNEIGH, NUD_NONE);
  client_.send_requests();
  return *age;
}

void TunnelTable::queue_holding_entry(std::uint16_t type, std::uint16_t state) {
  const ndmsg header{
      .ndm_family = AF_INET6, .ndm_ifindex = static_cast<int>(lookup_index_), .ndm_state = state};
  put_attribute(client_.queue_request(type, type == RTM_NEWNEIGH ? kReplaceFlags : 0, header), NDA_DST,
                kHoldingNextHop);
}

std::vector<AddressEntry> TunnelTable::set_address(const Ipv6Address& address, InterfaceIndex lan_index) {
  std::vector<AddressEntry> entries = read_own_addresses(address);
  // As the source, the kernel prefers an address of the outgoing device to all others (RFC 6724, rule 5).
  for (const InterfaceIndex index : {tunnel_index_, lookup_index_}) {
    if (!contains_address(entries, index, address)) queue_address(client_, RTM_NEWADDR, {index, address});
  }
  std::erase_if(entries, [&](const AddressEntry& entry) {
    return entry.address == address && (is_on_own_device(entry) || entry.interface_index == lan_index);
  });
  for (const AddressEntry& entry : entries) queue_address(client_, RTM_DELADDR, entry);
  // EACCES: IPv6 is disabled on a device until the next reconciliation.
  execute_requests(client_, "cannot set the stable address", EACCES);
  std::erase_if(entries, [this](const AddressEntry& entry) { return is_on_own_device(entry); });
  return entries;
}

std::vector<AddressEntry> TunnelTable::remove_tunnel(const Ipv6Address& address) {
  lookup_index_ = find_device(client_, kLookupDeviceName);
  tunnel_index_ = find_device(client_, kTunnelDeviceName);
  std::vector<AddressEntry> entries = read_own_addresses(address);
  std::erase_if(entries, [this](const AddressEntry& entry) { return is_on_own_device(entry); });
  for (const AddressEntry& entry : entries) queue_address(client_, RTM_DELADDR, entry);
  if (lookup_index_ != 0 || tunnel_index_ != 0 || !entries.empty()) queue_label(RTM_DELADDRLABEL);
  client_.send_requests();
  remove_devices(client_);
  fragmenter_.clear_routes();
  return entries;
}

std::vector<AddressEntry> TunnelTable::read_own_addresses(const Ipv6Address& address) {
  const std::vector<AddressEntry> installed = read_addresses(client_);
  std::vector<AddressEntry> entries;
  // An address that is on the tunnel device belongs to this daemon on every other interface too.
  std::ranges::copy_if(installed, std::back_inserter(entries), [&](const AddressEntry& entry) {
    return entry.address == address || (kStableSpace.contains({entry.address, 128}) &&
                                        contains_address(installed, tunnel_index_, entry.address));
  });
  return entries;
}

std::map<Ipv6Prefix, Ipv6Address> TunnelTable::read_routes(std::uint8_t table) {
  std::map<Ipv6Prefix, Ipv6Address> locators;
  client_.queue_request(RTM_GETROUTE, NLM_F_DUMP, rtmsg{.rtm_family = AF_INET6});
  client_.send_query([&](const nlmsghdr& reply) {
    const auto route = RouteEntry::parse_message(reply);
    const NetlinkAttributes encapsulation(NetlinkAttributes(reply, sizeof(rtmsg)).get_bytes(RTA_ENCAP));
    const auto locator = encapsulation.get_value<Ipv6Address>(LWTUNNEL_IP6_DST);
    if (route && route->table == table && route->protocol == kTunnelRouteProtocol && locator)
      locators[route->prefix] = *locator;
  });
  return locators;
}

void TunnelTable::change_routes(const std::map<Ipv6Prefix, std::optional<Ipv6Address>>& locators,
                                std::uint8_t table) {
  if (locators.empty()) return;
  for (const auto& [prefix, locator] : locators) {
    const InterfaceIndex index =
        table == RT_TABLE_MAIN && fragmenter_.update_route(prefix, locator) ? lookup_index_ : tunnel_index_;
    nlmsghdr& message =
        queue_route(locator ? RTM_NEWROUTE : RTM_DELROUTE, prefix, locator ? index : 0, table);
    if (!locator) continue;
    put_attribute(message, RTA_GATEWAY, kTunnelNextHop);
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

void TunnelTable::update_small_packet_routes() {
  const auto& routes = fragmenter_.get_fragmented_routes();
  if (small_packet_routes_ == routes) return;
  const auto installed = small_packet_routes_ ? *small_packet_routes_ : read_routes(kSmallPacketTable);
  std::map<Ipv6Prefix, std::optional<Ipv6Address>> changes(routes.begin(), routes.end());
  for (const auto& [prefix, locator] : installed) {
    if (changes[prefix] == locator) changes.erase(prefix);
  }
  change_routes(changes, kSmallPacketTable);
  small_packet_routes_ = routes;
}

nlmsghdr& TunnelTable::queue_route(std::uint16_t type, const Ipv6Prefix& prefix, InterfaceIndex index,
                                   std::uint8_t table) {
  nlmsghdr& message = client_.queue_request(type, type == RTM_NEWROUTE ? kReplaceFlags : 0,
                                            rtmsg{.rtm_family = AF_INET6,
                                                  .rtm_dst_len = prefix.length,
                                                  .rtm_table = table,
                                                  .rtm_protocol = kTunnelRouteProtocol,
                                                  .rtm_type = RTN_UNICAST});
  put_attribute(message, RTA_DST, prefix.address);
  put_attribute(message, RTA_PRIORITY, kMetric);
  put_attribute(message, RTA_OIF, index);
  return message;
}

// With this label, the stable address and not a locator is the source of packets to global addresses.
void TunnelTable::queue_label(std::uint16_t type) {
  nlmsghdr& label =
      client_.queue_request(type, type == RTM_NEWADDRLABEL ? kReplaceFlags : 0,
                            ifaddrlblmsg{.ifal_family = AF_INET6, .ifal_prefixlen = kStableSpace.length});
  put_attribute(label, IFAL_ADDRESS, kStableSpace.address);
  put_attribute(label, IFAL_LABEL, kGlobalLabel);
}

}  // namespace vento

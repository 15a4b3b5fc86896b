#include "gateway/closing_routes.hpp"

#include "gateway/gateway_route_table.hpp"
#include "tunnel/devices.hpp"

namespace vento {
namespace {

constexpr std::uint32_t kClosingMetric = 1024;
/// The chains of other programs neither see nor replace this mark.
constexpr std::uint32_t kFirewallMark = 1U << 28;
/// Reserved addresses, which no host has. A reverse path filter looks the LAN's sources up without the mark,
/// and would reject them if their route were a `blackhole`.
constexpr Ipv6Address kUnusedIpv6NextHop{0xfe, 0x80, 0,    0,    0,    0,    0,    0,
                                         0xfd, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff};
constexpr Ipv6Address kUnusedIpv4NextHop = make_ipv4_prefix({240, 0, 0, 0}, 32).address;

bool needs_closing(const EdgePolicy& policy) { return policy.is_gateway || !policy.lan_interface.empty(); }

RuleEntry make_closing_rule(bool is_ipv4, const std::string& interface_name, std::uint8_t table) {
  return {.priority = kClosingRulePriority,
          .input_interface = interface_name,
          .table = table,
          .protocol = kGatewayRouteProtocol,
          .is_ipv4 = is_ipv4,
          .mark_mask = UINT32_MAX,
          // The lookups of a reverse path filter have no tunnel ID.
          .tunnel_id = table == kClosedTunnelTable ? kVxlanNetworkId : 0U};
}

void append_lan_routes(const EdgePolicy& policy, InterfaceIndex index, const UplinkTable& uplink_table,
                       std::vector<IpRoute>& routes) {
  const auto add_route = [&](const Ipv6Prefix& prefix, const Ipv6Prefix& source) {
    routes.push_back({.prefix = prefix,
                      .source = source,
                      .table = kClosedLanTable,
                      .metric = kClosingMetric,
                      .interface_index = index,
                      .next_hop = is_ipv4_prefix(prefix) ? kUnusedIpv4NextHop : kUnusedIpv6NextHop,
                      .flags = is_ipv4_prefix(prefix) ? std::uint8_t{RTNH_F_ONLINK} : std::uint8_t{0}});
  };
  add_route(policy.stable_prefix, {});
  for (const Ipv6Prefix& subnet : uplink_table.list_subnets(index)) {
    // IPv6 between the node's other networks is the operator's.
    for (const Ipv6Prefix& space : kMeshSpaces)
      add_route(subnet, is_ipv4_prefix(subnet) ? Ipv6Prefix{} : space);
  }
}

}  // namespace

void queue_firewall_mark(NftablesTable& table, const char* chain, const EdgePolicy& policy) {
  if (needs_closing(policy))
    table.queue_rule(chain)
        .match_metadata(NFT_META_MARK, std::uint32_t{0})
        .set_packet_mark_bits(kFirewallMark);
}

void queue_firewall_mark_removal(NftablesTable& table, const char* chain, const EdgePolicy& policy) {
  if (needs_closing(policy))
    table.queue_rule(chain).match_metadata(NFT_META_MARK, kFirewallMark).set_packet_mark(kFirewallMark, 0);
}

void append_closing_routes(const EdgePolicy& policy, const LinkMap& links, const UplinkTable& uplink_table,
                           std::vector<IpRoute>& routes, std::vector<RuleEntry>& rules) {
  if (!needs_closing(policy)) return;
  for (const bool is_ipv4 : {false, true}) {
    routes.push_back({.prefix = is_ipv4 ? kIpv4Space : kDefaultPrefix,
                      .table = kClosedTunnelTable,
                      .metric = kClosingMetric,
                      .interface_index = is_ipv4 ? 0 : kLoopbackIndex,
                      .type = RTN_BLACKHOLE});
    rules.push_back(make_closing_rule(is_ipv4, kTunnelDeviceName, kClosedTunnelTable));
  }
  if (policy.lan_interface.empty()) return;
  for (const auto& [index, link] : links) {
    if (link.name == policy.lan_interface) {
      if (link.is_up) append_lan_routes(policy, index, uplink_table, routes);
    } else if (index != kLoopbackIndex && !link.is_port && link.name != kLookupDeviceName) {
      rules.push_back(make_closing_rule(false, link.name, kClosedLanTable));
    }
  }
  rules.push_back(make_closing_rule(true, kTunnelDeviceName, kClosedLanTable));
  for (const std::string& name : policy.ipv4.reply_interfaces)
    rules.push_back(make_closing_rule(true, name, kClosedLanTable));
}

}  // namespace vento

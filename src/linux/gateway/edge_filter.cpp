#include "gateway/edge_filter.hpp"

#include <netinet/tcp.h>

#include "gateway/closing_routes.hpp"
#include "gateway/edge_firewall.hpp"
#include "gateway/gateway_route_table.hpp"
#include "tunnel/devices.hpp"

namespace vento {
namespace {

constexpr const char* kClientChain = "from_known_client";
constexpr const char* kClampChain = "clamp_mss";
constexpr const char* kEstablishedChain = "from_known_connection";
constexpr const char* kOutsideChain = "from_outside";
constexpr const char* kAdmittedSourceChain = "from_admitted_source";
constexpr const char* kUnmarkedSourceChain = "from_unmarked_source";
constexpr const char* kMeshChain = "from_mesh";
constexpr const char* kIpv4Chain = "from_ipv4_client";
constexpr const char* kExternalSourceChain = "from_external_source";
constexpr const char* kLanChain = "to_lan";
constexpr const char* kInternetChain = "to_internet";
/// An encapsulated segment fits the smallest IPv6 MTU, so no connection depends on path MTU discovery.
constexpr std::uint16_t kMaxSegmentSize = 1280 - kTunnelOverhead - 60;

RuleWriter match_lan_host(RuleWriter rule, const EdgePolicy& policy) {
  return rule.match_metadata(NFT_META_OIFNAME, pad_name(policy.lan_interface))
      .match_prefix(AddressField::kDestination, kStableSpace);
}

void queue_ipv4_chain(NftablesTable& table) {
  const auto add_rule = [&] { return table.queue_rule(kIpv4Chain); };
  table.queue_chain(kIpv4Chain);
  for (const Ipv6Prefix& prefix : kPrivateIpv4Prefixes)
    add_rule().match_prefix(AddressField::kDestination, prefix).drop_packet();
  add_rule().set_verdict(NFT_GOTO, kInternetChain);
}

void queue_internet_chain(NftablesTable& table, const EdgePolicy& policy) {
  const auto add_rule = [&] { return table.queue_rule(kInternetChain); };
  // Another node's site may have public addresses. One of this site would open its router's firewall.
  table.queue_chain(kExternalSourceChain);
  table.queue_rule(kExternalSourceChain)
      .match_prefix(AddressField::kSource, kGlobalSpace, NFT_CMP_NEQ)
      .drop_packet();
  for (const auto* prefixes : {&policy.local_prefixes, &policy.site_prefixes}) {
    for (const Ipv6Prefix& prefix : *prefixes) {
      if (kGlobalSpace.contains(prefix))
        table.queue_rule(kExternalSourceChain).match_prefix(AddressField::kSource, prefix).drop_packet();
    }
  }
  table.queue_chain(kInternetChain);
  // A packet of any other state would leave without translation. IPv6 with no-masquerade needs none, and its
  // TCP segments are invalid here if their replies take another gateway.
  RuleWriter state_rule = add_rule();
  if (!policy.admitted_uplinks.empty()) state_rule.match_family(NFPROTO_IPV4);
  state_rule.match_connection_states(~(kNewState | kReplyStates)).drop_packet();
  // The hop-by-hop route can change before a client has its session, and the server would reset a connection
  // that another gateway translates. The client retransmits through the tunnel.
  if (policy.admitted_uplinks.empty()) {
    add_rule()
        .match_connection_status(IPS_CONFIRMED, 0)
        .match_prefix(AddressField::kSource, kStableSpace)
        .match_metadata(NFT_META_IIFNAME, pad_name(kTunnelDeviceName), NFT_CMP_NEQ)
        .match_metadata(NFT_META_L4PROTO, std::uint8_t{IPPROTO_TCP})
        .load_payload(NFT_PAYLOAD_TRANSPORT_HEADER, offsetof(tcphdr, th_flags), 1)
        .match_any_bit(std::uint8_t{TH_ACK})
        .drop_packet();
  }
  match_external_address(add_rule(), AddressField::kSource).set_verdict(NFT_JUMP, kExternalSourceChain);
  add_rule().match_prefix(AddressField::kDestination, kGlobalSpace, NFT_CMP_NEQ).drop_packet();
  for (const Ipv6Prefix& prefix : policy.site_prefixes)
    add_rule().match_prefix(AddressField::kDestination, prefix).drop_packet();
  // Any other router on an uplink leads to a network of the site, however many routes it has.
  for (const auto& [name, next_hops] : policy.uplink_routers)
    add_rule().match_metadata(NFT_META_OIFNAME, pad_name(name)).match_next_hop(next_hops).accept_packet();
  add_rule().drop_packet();
}

/// Matches the first packet of a connection from a mesh interface. The LAN interface is trusted, even if
/// `interfaces` matches it too.
RuleWriter match_mesh_origin(RuleWriter rule, const EdgePolicy& policy) {
  rule.match_connection_status(IPS_CONFIRMED, 0);
  if (!policy.lan_interface.empty())
    rule.match_metadata(NFT_META_IIFNAME, pad_name(policy.lan_interface), NFT_CMP_NEQ);
  return match_mesh_interface(rule, NFT_META_IIFNAME);
}

void mark_mesh_origin(const RuleWriter& rule, const EdgePolicy& policy) {
  // The packets of the lookup device have passed the firewall before.
  match_mesh_origin(rule, policy)
      .match_metadata(NFT_META_IIFNAME, pad_name(kLookupDeviceName), NFT_CMP_NEQ)
      .set_connection_mark(kMeshOriginBit, kMeshOriginBit);
}

/// Accepts the later packets of a client's connection to the Internet. This table has translated it, so its
/// addresses have passed the checks that do not depend on `policy`. The chain repeats the others.
void queue_client_chain(NftablesTable& table, const EdgePolicy& policy) {
  const auto add_rule = [&] { return table.queue_rule(kClientChain); };
  table.queue_chain(kClientChain);
  add_rule().match_prefix(AddressField::kDestination, kGlobalSpace, NFT_CMP_NEQ).set_verdict(NFT_RETURN);
  std::set<Ipv6Prefix> prefixes = policy.site_prefixes;
  prefixes.insert(policy.local_prefixes.begin(), policy.local_prefixes.end());
  // In ascending order, a prefix directly precedes those inside it.
  std::optional<Ipv6Prefix> enclosing;
  for (const Ipv6Prefix& prefix : prefixes) {
    if (enclosing && covers_prefix(*enclosing, prefix)) continue;
    enclosing = prefix;
    add_rule().match_prefix(AddressField::kDestination, prefix).set_verdict(NFT_RETURN);
  }
  for (const auto& [name, next_hops] : policy.uplink_routers)
    add_rule().match_next_hop(next_hops).match_metadata(NFT_META_OIFNAME, pad_name(name)).accept_packet();
}

/// A packet from the mesh that is no reply is checked like the first of its connection, which may have had a
/// forged source or another route.
void queue_established_chain(NftablesTable& table, const EdgePolicy& policy) {
  const auto add_rule = [&] { return table.queue_rule(kEstablishedChain); };
  if (!policy.uplink_routers.empty()) queue_client_chain(table, policy);
  table.queue_chain(kEstablishedChain);
  add_rule()
      .match_connection_direction(IP_CT_DIR_REPLY)
      .match_connection_mark(kMeshOriginBit, 0)
      .accept_packet();
  // An uplink may be a mesh interface.
  add_rule()
      .match_connection_direction(IP_CT_DIR_REPLY)
      .match_connection_status(IPS_SRC_NAT, IPS_SRC_NAT)
      .accept_packet();
  if (!policy.uplink_routers.empty()) {
    add_rule()
        .match_connection_mark(kMeshOriginBit | kTranslatedBit, kMeshOriginBit | kTranslatedBit)
        .match_connection_direction(IP_CT_DIR_ORIGINAL)
        .match_connection_states(kEstablishedState)
        .match_metadata(NFT_META_IIFNAME, pad_name(kTunnelDeviceName))
        .set_verdict(NFT_JUMP, kClientChain);
  }
  match_mesh_interface(add_rule(), NFT_META_IIFNAME, NFT_CMP_NEQ).accept_packet();
  add_rule().match_connection_status(IPS_EXPECTED, IPS_EXPECTED).accept_packet();
}

void queue_lan_chain(NftablesTable& table, const EdgePolicy& policy) {
  const auto add_rule = [&] { return table.queue_rule(kLanChain); };
  table.queue_chain(kLanChain);
  for (const Ipv6Prefix& prefix : policy.exposed_prefixes)
    add_rule().match_prefix(AddressField::kDestination, prefix).set_verdict(NFT_RETURN);
  // RFC 4890, section 4.3.1.
  add_rule()
      .match_metadata(NFT_META_L4PROTO, std::uint8_t{IPPROTO_ICMPV6})
      .load_payload(NFT_PAYLOAD_TRANSPORT_HEADER, 0, 1)
      .compare_value(NFT_CMP_EQ, std::uint8_t{ICMP6_ECHO_REQUEST})
      .set_verdict(NFT_RETURN);
  add_rule().drop_packet();
}

void queue_mesh_chain(NftablesTable& table, const EdgePolicy& policy) {
  const auto add_rule = [&] { return table.queue_rule(kMeshChain); };
  if (policy.is_default_gateway || policy.ipv4.is_gateway) queue_internet_chain(table, policy);
  if (policy.ipv4.is_gateway) queue_ipv4_chain(table);
  table.queue_chain(kMeshChain);
  for (const Ipv6Prefix& space : kMeshSpaces)
    match_mesh_interface(add_rule(), NFT_META_OIFNAME)
        .match_prefix(AddressField::kDestination, space)
        .accept_packet();
  match_mesh_next_hop(add_rule(), policy).accept_packet();
  // `inet vento` has taken this packet for a transit packet, and it would leave without translation.
  for (const Ipv6Prefix& space : kMeshSpaces) {
    add_rule()
        .match_connection_states(NF_CT_STATE_UNTRACKED_BIT)
        .match_prefix(AddressField::kSource, space)
        .match_prefix(AddressField::kDestination, kStableSpace, NFT_CMP_NEQ)
        .match_metadata(NFT_META_IIFNAME, pad_name(kLookupDeviceName), NFT_CMP_NEQ)
        .load_metadata(NFT_META_OIFNAME)
        .compare_set(NFT_CMP_NEQ, kMeshSet)
        .drop_packet();
  }
  // kLanChain has returned these packets.
  if (!policy.lan_interface.empty()) match_lan_host(add_rule(), policy).accept_packet();
  for (const auto* prefixes : {&policy.exposed_prefixes, &policy.announced_prefixes}) {
    for (const Ipv6Prefix& prefix : *prefixes)
      add_rule().match_prefix(AddressField::kDestination, prefix).accept_packet();
  }

  const auto add_ipv4_source_rule = [&] {
    return add_rule()
        .match_family(NFPROTO_IPV4)
        .match_metadata(NFT_META_IIFNAME, pad_name(kTunnelDeviceName), NFT_CMP_NEQ)
        .load_route_interface(AddressField::kSource);
  };
  for (const auto& [name, prefix] : policy.shared_routes) {
    (is_ipv4_prefix(prefix) ? add_rule() : match_external_address(add_rule(), AddressField::kSource))
        .match_metadata(NFT_META_IIFNAME, pad_name(name))
        .match_prefix(AddressField::kSource, prefix)
        .accept_packet();
    // The protocol's paths need not be symmetric.
    if (prefix == kIpv4Space)
      add_ipv4_source_rule().compare_value(NFT_CMP_EQ, pad_name(name)).accept_packet();
  }
  // IPv4 between mesh links is the operator's or another protocol's, and does not leave the mesh.
  match_mesh_interface(add_rule().match_family(NFPROTO_IPV4), NFT_META_OIFNAME)
      .match_metadata(NFT_META_IIFNAME, pad_name(kTunnelDeviceName), NFT_CMP_NEQ)
      .match_reverse_path()
      .accept_packet();

  for (const Ipv6Prefix& prefix : policy.local_prefixes)
    add_rule().match_prefix(AddressField::kDestination, prefix).drop_packet();
  if (policy.ipv4.is_gateway) {
    match_ipv4_interface(add_rule(), NFT_META_IIFNAME, kTunnelDeviceName)
        .match_prefix(AddressField::kSource, kIpv4LeaseSpace)
        .set_verdict(NFT_GOTO, kIpv4Chain);
  }
  for (const std::string& name : policy.uplinks) {
    if (!policy.is_default_gateway) break;
    add_rule()
        .match_family(NFPROTO_IPV6)
        .match_metadata(NFT_META_OIFNAME, pad_name(name))
        .set_verdict(NFT_GOTO, kInternetChain);
  }
  match_mesh_interface(add_rule(), NFT_META_OIFNAME).match_family(NFPROTO_IPV6).accept_packet();
  add_rule().drop_packet();
}

/// Accepts a packet if the route to its source leads through its input interface.
void queue_admitted_source_chain(NftablesTable& table, const EdgePolicy& policy) {
  const auto add_rule = [&] { return table.queue_rule(kAdmittedSourceChain); };
  table.queue_chain(kUnmarkedSourceChain);
  table.queue_rule(kUnmarkedSourceChain)
      .set_packet_mark(kSourceCheckMark, kSourceCheckMark)
      .match_reverse_path(NFTA_FIB_F_MARK)
      .set_packet_mark(kSourceCheckMark, 0)
      .accept_packet();
  table.queue_rule(kUnmarkedSourceChain).set_packet_mark(kSourceCheckMark, 0);

  table.queue_chain(kAdmittedSourceChain);
  add_rule().match_reverse_path().accept_packet();
  // That lookup uses the routing rules of the mesh interface, and can end at a `throw` route of their table.
  add_rule().match_metadata(NFT_META_MARK, std::uint32_t{0}).set_verdict(NFT_GOTO, kUnmarkedSourceChain);
  // Another program's mark must stay. This lookup sees one next hop, and no rule for an input interface.
  for (const std::string& name : policy.site_interfaces) {
    add_rule()
        .match_metadata(NFT_META_IIFNAME, pad_name(name))
        .load_route_interface(AddressField::kSource)
        .compare_value(NFT_CMP_EQ, pad_name(name))
        .accept_packet();
  }
}

void queue_outside_chain(NftablesTable& table, const EdgePolicy& policy) {
  const auto add_rule = [&] { return table.queue_rule(kOutsideChain); };
  const auto add_external_rule = [&] { return match_external_address(add_rule(), AddressField::kSource); };
  if (!policy.admitted_prefixes.empty()) queue_admitted_source_chain(table, policy);
  table.queue_chain(kOutsideChain);
  // A port forward of the operator.
  add_external_rule().match_connection_status(IPS_DST_NAT, IPS_DST_NAT).accept_packet();
  for (const Ipv6Prefix& prefix : policy.admitted_prefixes)
    add_external_rule()
        .match_prefix(AddressField::kSource, prefix)
        .set_verdict(NFT_JUMP, kAdmittedSourceChain);
  for (const std::string& name : policy.admitted_uplinks)
    add_external_rule().match_metadata(NFT_META_IIFNAME, pad_name(name)).accept_packet();
  if (!policy.lan_interface.empty()) match_lan_host(add_rule(), policy).drop_packet();
  for (const char* name : {kTunnelDeviceName, kLookupDeviceName})
    add_rule().match_metadata(NFT_META_OIFNAME, pad_name(name)).drop_packet();
  for (const Ipv6Prefix& space : kMeshSpaces) {
    for (const AddressField field : {AddressField::kSource, AddressField::kDestination})
      match_mesh_interface(add_rule(), NFT_META_OIFNAME).match_prefix(field, space).drop_packet();
    add_rule()
        .match_prefix(AddressField::kSource, space)
        .match_connection_status(IPS_CONFIRMED, 0)
        .set_connection_mark(kUncheckedOriginBit, kUncheckedOriginBit);
  }
  // Another protocol may use the same next hops as the daemon.
  for (const auto& [name, prefix] : policy.shared_routes) {
    if (!is_ipv4_prefix(prefix))
      add_rule()
          .match_metadata(NFT_META_OIFNAME, pad_name(name))
          .match_prefix(AddressField::kDestination, prefix)
          .accept_packet();
  }
  match_mesh_next_hop(add_rule(), policy).drop_packet();
}

void queue_clamp_chain(NftablesTable& table) {
  table.queue_chain(kClampChain);
  for (const auto& [key, field] :
       {std::pair{NFT_META_IIFNAME, AddressField::kDestination}, {NFT_META_OIFNAME, AddressField::kSource}}) {
    // Between mesh addresses, path MTU discovery works.
    match_external_address(match_mesh_interface(table.queue_rule(kClampChain), key), field)
        .clamp_mss(kMaxSegmentSize);
    match_ipv4_interface(table.queue_rule(kClampChain), key, kTunnelDeviceName).clamp_mss(kMaxSegmentSize);
  }
}

void queue_forward_rules(NftablesTable& table, const EdgePolicy& policy) {
  const auto add_rule = [&] { return table.queue_rule(kForwardChain); };
  match_mesh_interface(match_mesh_interface(match_untracked_locator_packet(add_rule()), NFT_META_IIFNAME),
                       NFT_META_OIFNAME)
      .accept_packet();
  mark_mesh_origin(add_rule(), policy);
  if (!policy.denied_subnets.empty()) {
    table.queue_set(kDeniedSet, kIpv6AddressType, sizeof(Ipv6Address), false);
    for (const Ipv6Address& subnet : policy.denied_subnets)
      table.queue_element(NFT_MSG_NEWSETELEM, kDeniedSet, subnet);
    match_mesh_interface(
        match_external_address(add_rule().match_source_subnet(kDeniedSet), AddressField::kDestination),
        NFT_META_IIFNAME)
        .match_next_hop(kDaemonLinkLocalSpace, NFT_CMP_NEQ)
        .drop_packet();
  }
  for (const std::string& name : policy.mesh_bridges) match_bridged_frame(add_rule(), name).accept_packet();
  for (const std::string& name : policy.outside_bridges) {
    match_both_interfaces(add_rule(), name)
        .match_connection_status(IPS_CONFIRMED, 0)
        .set_connection_mark(kUncheckedOriginBit, kUncheckedOriginBit);
    match_both_interfaces(add_rule(), name).accept_packet();
  }
  if (policy.is_gateway) {
    queue_clamp_chain(table);
    add_rule().match_tcp_syn().set_verdict(NFT_JUMP, kClampChain);
  }
  if (!policy.lan_interface.empty())
    add_rule().match_metadata(NFT_META_IIFNAME, pad_name(policy.lan_interface)).accept_packet();
  add_rule()
      .match_connection_states(kReplyStates)
      .match_connection_mark(kUncheckedOriginBit, 0)
      .set_verdict(NFT_JUMP, kEstablishedChain);
  // These packets have passed this chain before.
  add_rule()
      .match_metadata(NFT_META_IIFNAME, pad_name(kLookupDeviceName))
      .match_prefix(AddressField::kDestination, kStableSpace)
      .accept_packet();
  // The replies to such a forged source would reach the LAN from an uplink.
  match_mesh_origin(add_rule(), policy)
      .match_prefix(AddressField::kSource, policy.stable_prefix)
      .match_prefix(AddressField::kSource, get_probe_source(false, policy.stable_prefix), NFT_CMP_NEQ)
      .drop_packet();
  if (!policy.lan_interface.empty()) {
    queue_lan_chain(table, policy);
    match_lan_host(add_rule(), policy).set_verdict(NFT_JUMP, kLanChain);
  }
  // Only the LAN uses the node's IPv4 lease, and an uplink forwards only replies.
  match_ipv4_interface(add_rule(), NFT_META_OIFNAME, kTunnelDeviceName).drop_packet();
  for (const std::string& name : policy.ipv4.reply_interfaces)
    match_ipv4_interface(add_rule(), NFT_META_IIFNAME, name).drop_packet();
  match_mesh_interface(add_rule(), NFT_META_IIFNAME).set_verdict(NFT_GOTO, kMeshChain);
  add_rule().match_family(NFPROTO_IPV6).set_verdict(NFT_GOTO, kOutsideChain);
}

/// The other router may send such a packet to this node as its gateway, which must see a new connection.
void queue_lan_router_chain(NftablesTable& table, const EdgePolicy& policy) {
  table.queue_base_chain("to_lan_router", NF_INET_PRE_ROUTING, kRawPriority);
  for (const Ipv6Prefix& prefix : policy.lan_router_prefixes) {
    table.queue_rule("to_lan_router")
        .match_metadata(NFT_META_IIFNAME, pad_name(policy.lan_interface))
        .match_prefix(AddressField::kSource, prefix)
        .match_prefix(AddressField::kSource, get_router_address(prefix), NFT_CMP_NEQ)
        .match_prefix(AddressField::kDestination, policy.stable_prefix, NFT_CMP_NEQ)
        .skip_tracking();
  }
}

}  // namespace

void queue_filter_chains(NftablesTable& table, const EdgePolicy& policy, FilterScope scope) {
  const bool is_guard = scope == FilterScope::kFirstPackets;
  if (!policy.lan_router_prefixes.empty()) queue_lan_router_chain(table, policy);
  if (policy.serves_networks()) {
    table.queue_base_chain(kPreroutingChain, NF_INET_PRE_ROUTING, kLastChainPriority + (is_guard ? 1 : 0));
    match_untracked_locator_packet(table.queue_rule(kPreroutingChain)).accept_packet();
    queue_firewall_mark(table, kPreroutingChain, policy);
  }
  queue_established_chain(table, policy);
  queue_mesh_chain(table, policy);
  queue_outside_chain(table, policy);
  for (const auto& [chain, hook] :
       {std::pair{kForwardChain, NF_INET_FORWARD}, {kInputChain, NF_INET_LOCAL_IN}}) {
    table.queue_base_chain(chain, hook, kFirstChainPriority + (is_guard ? 1 : 0));
    queue_firewall_mark_removal(table, chain, policy);
  }
  mark_mesh_origin(table.queue_rule(kInputChain), policy);
  if (is_guard) {
    match_untracked_locator_packet(table.queue_rule(kForwardChain)).accept_packet();
    table.queue_rule(kForwardChain).match_connection_status(IPS_CONFIRMED, IPS_CONFIRMED).accept_packet();
  } else {
    match_ipv4_interface(table.queue_rule(kInputChain), NFT_META_IIFNAME, kTunnelDeviceName)
        .match_connection_states(~kReplyStates)
        .drop_packet();
  }
  queue_forward_rules(table, policy);
}

}  // namespace vento

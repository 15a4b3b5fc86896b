#include "tunnel/ingress_chains.hpp"

#include <netinet/udp.h>

#include "kernel/interface_table.hpp"
#include "os/link_socket.hpp"
#include "os/special_prefixes.hpp"
#include "tunnel/devices.hpp"
#include "tunnel/packet_matches.hpp"

namespace vento {
namespace {

using enum AddressField;

constexpr const char* kLinkChain = "from_link";
constexpr const char* kUnauthenticatedChain = "from_unauthenticated";
constexpr const char* kTransitChain = "untrack_transit";
constexpr const char* kSharedInterfaceSetName = "shared_names";

RuleWriter match_tunnel_ports(RuleWriter rule) { return rule.match_udp_ports(kDirectoryPort, kTunnelPort); }

/// Matches a packet for the directory or the tunnel of any node.
RuleWriter match_tunnel_packet(RuleWriter rule) {
  return match_tunnel_ports(rule.match_prefix(kDestination, kLocatorSpace));
}

RuleWriter match_input_name(RuleWriter rule, const char* set, std::uint32_t operation = NFT_CMP_EQ) {
  return rule.load_metadata(NFT_META_IIFNAME).compare_set(operation, set);
}

/// Neither `operation` matches a packet on an interface without MAC addresses.
RuleWriter match_neighbor(RuleWriter rule, std::uint32_t operation) {
  return rule.match_metadata(NFT_META_IIFTYPE, std::uint16_t{ARPHRD_ETHER})
      .load_metadata(NFT_META_IIFNAME)
      .load_payload(NFT_PAYLOAD_LL_HEADER, sizeof(MacAddress), sizeof(MacAddress), NFT_REG_2)
      .compare_set(operation, kNeighborSetName);
}

void accept_untracked(RuleWriter rule) { rule.skip_tracking().accept_packet(); }

/// Matches an echo message whose address `remote` is in the stable prefix of another node.
RuleWriter match_stable_echo(RuleWriter rule, std::uint8_t type, AddressField remote,
                             const IngressPolicy& policy) {
  return rule.match_metadata(NFT_META_L4PROTO, std::uint8_t{IPPROTO_ICMPV6})
      .load_payload(NFT_PAYLOAD_TRANSPORT_HEADER, 0, 1)
      .compare_value(NFT_CMP_EQ, type)
      .match_prefix(remote, kStableSpace)
      .match_prefix(remote, policy.stable_prefix, NFT_CMP_NEQ);
}

/// For link packets, and for the echo messages and errors by which neighbors probe each other.
void queue_link_exemptions(NftablesTable& table, const char* chain) {
  for (const Ipv6Prefix& space : {kLinkLocalSpace, kMulticastSpace})
    accept_untracked(
        table.queue_rule(chain).match_prefix(kDestination, space).match_udp_ports(kLinkPort, kLinkPort));
  for (const auto& [own, other] : {std::pair{kDestination, kSource}, {kSource, kDestination}}) {
    accept_untracked(table.queue_rule(chain)
                         .match_metadata(NFT_META_L4PROTO, std::uint8_t{IPPROTO_ICMPV6})
                         .match_prefix(own, kDaemonLinkLocalSpace)
                         .match_prefix(other, kLinkLocalSpace));
  }
}

void queue_unauthenticated_chain(NftablesTable& table, const IngressPolicy& policy) {
  const auto add_rule = [&] { return table.queue_rule(kUnauthenticatedChain); };
  table.queue_chain(kUnauthenticatedChain);
  queue_bridge_address_set(table, policy.bridge_addresses);
  for (const std::string& name : policy.mesh_bridges) {
    match_foreign_frame(add_rule().match_metadata(NFT_META_IIFNAME, pad_name(name))).accept_packet();
  }
  // The datagrams by which the daemon tests other firewalls are empty.
  match_tunnel_ports(add_rule())
      .load_payload(NFT_PAYLOAD_TRANSPORT_HEADER, offsetof(udphdr, uh_ulen), sizeof(udphdr::uh_ulen))
      .compare_value(NFT_CMP_NEQ, htons(sizeof(udphdr)))
      .drop_packet();
  if (!policy.lan_interface.empty())
    add_rule().match_metadata(NFT_META_IIFNAME, pad_name(policy.lan_interface)).accept_packet();
  for (const Ipv6Prefix& space : {kLinkLocalSpace, kMulticastSpace})
    add_rule().match_prefix(kDestination, space).accept_packet();
  add_rule().match_local_address(kDestination).accept_packet();
  for (const Ipv6Prefix& space : kMeshSpaces) add_rule().match_prefix(kSource, space).drop_packet();
  table.queue_set(kSharedInterfaceSetName, kInterfaceNameType, sizeof(PaddedName), true);
  for (const std::string& name : policy.shared_interfaces)
    table.queue_element(NFT_MSG_NEWSETELEM, kSharedInterfaceSetName, pad_name(name));
  match_input_name(add_rule(), kSharedInterfaceSetName, NFT_CMP_NEQ).drop_packet();
}

void queue_transit_rules(NftablesTable& table, const IngressPolicy& policy) {
  const auto add_rule = [&] { return table.queue_rule(kLinkChain); };
  // The edge firewall must see this forged source as a new connection.
  add_rule().match_prefix(kSource, policy.stable_prefix).accept_packet();
  add_rule().match_prefix(kDestination, kLocatorSpace).set_verdict(NFT_GOTO, kTransitChain);
  add_rule().match_prefix(kDestination, kStableSpace).accept_packet();
  // A packet from the LAN may take the node's own uplink.
  if (!policy.lan_interface.empty())
    add_rule().match_metadata(NFT_META_IIFNAME, pad_name(policy.lan_interface)).accept_packet();
  // In descending order, a prefix precedes those that contain it.
  for (auto entry = policy.transit_prefixes.rbegin(); entry != policy.transit_prefixes.rend(); ++entry) {
    add_rule()
        .match_prefix(kDestination, entry->first)
        .set_verdict(entry->second ? NFT_GOTO : NF_ACCEPT, entry->second ? kTransitChain : nullptr);
  }
  if (!policy.is_default_transit) return;
  for (const Ipv6Prefix& space : kMeshSpaces)
    add_rule().match_prefix(kSource, space).set_verdict(NFT_GOTO, kTransitChain);
}

/// For the IPv6 packets from mesh interfaces.
void queue_link_chain(NftablesTable& table, const IngressPolicy& policy) {
  const auto add_rule = [&] { return table.queue_rule(kLinkChain); };
  queue_unauthenticated_chain(table, policy);
  table.queue_chain(kTransitChain);
  accept_untracked(table.queue_rule(kTransitChain).match_local_address(kDestination, NFT_CMP_NEQ));
  table.queue_chain(kLinkChain);
  queue_link_exemptions(table, kLinkChain);
  match_neighbor(add_rule(), NFT_CMP_NEQ).set_verdict(NFT_GOTO, kUnauthenticatedChain);
  accept_untracked(match_tunnel_packet(add_rule()));
  // An error that quotes an untracked packet would be invalid, and other firewalls drop those.
  accept_untracked(match_error_to_locator(add_rule(), IPPROTO_UDP)
                       .load_payload(NFT_PAYLOAD_TRANSPORT_HEADER,
                                     kQuotedPayloadOffset + offsetof(udphdr, uh_dport),
                                     sizeof(udphdr::uh_dport))
                       .compare_value(NFT_CMP_GTE, htons(kDirectoryPort))
                       .compare_value(NFT_CMP_LTE, htons(kTunnelPort)));
  queue_transit_rules(table, policy);
}

void queue_prerouting_chain(NftablesTable& table, const IngressPolicy& policy, bool accepts_ipv4) {
  const auto add_rule = [&] { return table.queue_rule("prerouting"); };
  queue_link_chain(table, policy);
  table.queue_base_chain("prerouting", NF_INET_PRE_ROUTING, kRawPriority);
  accept_untracked(match_neighbor(match_tunnel_packet(add_rule()), NFT_CMP_EQ));
  if (!accepts_ipv4)
    add_rule()
        .match_family(NFPROTO_IPV4)
        .match_metadata(NFT_META_IIFNAME, pad_name(kTunnelDeviceName))
        .drop_packet();
  add_rule().match_family(NFPROTO_IPV4).accept_packet();
  match_input_name(add_rule(), kInterfaceSetName).set_verdict(NFT_GOTO, kLinkChain);
  match_tunnel_packet(add_rule()).match_metadata(NFT_META_IIF, kLoopbackIndex, NFT_CMP_NEQ).drop_packet();

  constexpr const char* kOwnPrefixChain = "to_own_prefix";
  constexpr const char* kLookupChain = "from_lookup";
  table.queue_chain(kOwnPrefixChain);
  // The daemon has read this reply from the device.
  table.queue_rule(kOwnPrefixChain)
      .match_prefix(kDestination, get_trial_source(policy.stable_prefix))
      .drop_packet();
  accept_untracked(table.queue_rule(kOwnPrefixChain)
                       .match_udp_ports(kSessionPort, kSessionPort)
                       .match_prefix(kDestination, get_router_address(policy.stable_prefix)));
  // By these, the clients of a gateway probe its kernel.
  accept_untracked(match_stable_echo(table.queue_rule(kOwnPrefixChain), ICMP6_ECHO_REQUEST, kSource, policy)
                       .match_local_address(kDestination));
  add_rule().match_prefix(kDestination, policy.stable_prefix).set_verdict(NFT_JUMP, kOwnPrefixChain);
  table.queue_chain(kLookupChain);
  // The daemon's own ICMPv6 errors must be related to their connections.
  table.queue_rule(kLookupChain)
      .match_prefix(kSource, policy.stable_prefix)
      .match_icmpv6_error()
      .accept_packet();
  // A reply that the daemon has buffered would count as a new connection, and get another source port.
  table.queue_rule(kLookupChain).skip_tracking();
  add_rule()
      .match_metadata(NFT_META_IIFNAME, pad_name(kLookupDeviceName))
      .set_verdict(NFT_GOTO, kLookupChain);
}

/// `prerouting` has checked the packets to locators.
void queue_input_chain(NftablesTable& table) {
  const auto add_rule = [&] { return table.queue_rule("input"); };
  table.queue_base_chain("input", NF_INET_LOCAL_IN);
  match_tunnel_packet(add_rule()).match_metadata(NFT_META_IIF, kLoopbackIndex, NFT_CMP_NEQ).accept_packet();
  add_rule()
      .match_metadata(NFT_META_IIF, kLoopbackIndex)
      .match_udp_ports(kTunnelPort, kTunnelPort)
      .match_prefix(kDestination, {kLoopbackAddress, 128})
      .accept_packet();
  // A node can be a replica of its own record.
  add_rule()
      .match_metadata(NFT_META_IIF, kLoopbackIndex)
      .match_udp_ports(kDirectoryPort, kDirectoryPort)
      .accept_packet();
  match_tunnel_ports(add_rule().match_family(NFPROTO_IPV4)).drop_packet();
  match_input_name(match_tunnel_ports(add_rule()), kInterfaceSetName, NFT_CMP_NEQ).drop_packet();
  add_rule()
      .match_udp_ports(kSessionPort, kSessionPort)
      .match_family(NFPROTO_IPV6)
      .match_metadata(NFT_META_IIFNAME, pad_name(kTunnelDeviceName), NFT_CMP_NEQ)
      .drop_packet();
}

/// For the errors about transit packets, which would be invalid like those in `from_link`.
void queue_error_exemption(NftablesTable& table, const IngressPolicy& policy) {
  for (const Ipv6Prefix& space : kMeshSpaces) {
    table.queue_rule("output")
        .match_icmpv6_error()
        .match_prefix(kDestination, space)
        .match_prefix(kDestination, policy.stable_prefix, NFT_CMP_NEQ)
        .load_payload(NFT_PAYLOAD_TRANSPORT_HEADER, sizeof(icmp6_hdr) + offsetof(ip6_hdr, ip6_dst), 1)
        .compare_value(NFT_CMP_NEQ, kStableSpace.address[0])
        .match_metadata(NFT_META_OIF, kLoopbackIndex, NFT_CMP_NEQ)
        .skip_tracking();
  }
  match_error_to_locator(table.queue_rule("output"), IPPROTO_UDP)
      .load_payload(NFT_PAYLOAD_TRANSPORT_HEADER, kQuotedPayloadOffset + offsetof(udphdr, uh_dport),
                    sizeof(udphdr::uh_dport))
      .compare_value(NFT_CMP_EQ, htons(kTunnelPort))
      .skip_tracking();
}

void queue_output_chain(NftablesTable& table, const IngressPolicy& policy) {
  const auto add_rule = [&] { return table.queue_rule("output"); };
  // The chains of other programs may overwrite the packet mark.
  table.queue_base_chain("output", NF_INET_LOCAL_OUT, kFirstChainPriority);
  accept_untracked(match_tunnel_packet(add_rule())
                       .match_prefix(kSource, kLocatorSpace)
                       .match_metadata(NFT_META_OIF, kLoopbackIndex, NFT_CMP_NEQ)
                       .match_metadata(NFT_META_MARK, kLinkPacketMark, NFT_CMP_NEQ));
  add_rule()
      .match_metadata(NFT_META_OIF, kLoopbackIndex)
      .match_udp_ports(kTunnelPort, kTunnelPort)
      .match_metadata(NFT_META_MARK, kForwardingProbeMark, NFT_CMP_NEQ)
      .drop_packet();
  add_rule().match_family(NFPROTO_IPV4).accept_packet();
  for (const Ipv6Prefix& space : kMeshSpaces)
    add_rule().match_metadata(NFT_META_MARK, kLinkPacketMark).match_prefix(kDestination, space).drop_packet();
  queue_link_exemptions(table, "output");
  add_rule()
      .match_prefix(kDestination, kLocatorSpace)
      .match_prefix(kSource, kLocatorSpace, NFT_CMP_NEQ)
      .match_prefix(kSource, kLinkLocalSpace, NFT_CMP_NEQ)
      .load_metadata(NFT_META_NFPROTO)
      .compare_set(NFT_CMP_NEQ, kLocatorSetName)
      .drop_packet();
  for (const Ipv6Prefix& prefix : {kLocatorSpace, {kLoopbackAddress, 128}})
    accept_untracked(match_tunnel_ports(add_rule().match_prefix(kDestination, prefix)));
  accept_untracked(
      add_rule().match_prefix(kDestination, kStableSpace).match_udp_ports(kSessionPort, kSessionPort));
  accept_untracked(match_stable_echo(add_rule(), ICMP6_ECHO_REPLY, kDestination, policy)
                       .match_prefix(kSource, policy.stable_prefix));
  queue_error_exemption(table, policy);
  // The daemon's test of other firewalls.
  add_rule().match_prefix(kDestination, kMulticastSpace).match_icmpv6_error().skip_tracking();
}

}  // namespace

void queue_ingress_chains(NftablesTable& table, const IngressPolicy& policy, bool accepts_ipv4) {
  queue_prerouting_chain(table, policy, accepts_ipv4);
  queue_input_chain(table);
  queue_output_chain(table, policy);
}

}  // namespace vento

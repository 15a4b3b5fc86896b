#include "gateway/edge_firewall.hpp"

#include <netinet/icmp6.h>

#include "gateway/connection_pinner.hpp"
#include "gateway/ipv4_lease_table.hpp"
#include "gateway/source_translation.hpp"
#include "os/special_prefixes.hpp"
#include "tunnel/devices.hpp"

namespace vento {
namespace {

using enum AddressField;

/// No rule refers to this set. It is the record for the next daemon.
constexpr const char* kForwardingSet = "ipv4_forwarding";
constexpr const char* kForwardChain = "forward";
constexpr const char* kEstablishedChain = "from_known_connection";
constexpr const char* kOutsideChain = "from_outside";
constexpr const char* kMeshChain = "from_mesh";
constexpr const char* kIpv4Chain = "from_ipv4_client";
constexpr const char* kLanChain = "to_lan";
constexpr const char* kInternetChain = "to_internet";
/// For IPv6 and IPv4.
constexpr std::array kSentCounters{"sent_ipv6", "sent_ipv4"};
constexpr std::array kReceivedCounters{"received_ipv6", "received_ipv4"};
constexpr std::array kProbeCounters{"probes_ipv6", "probes_ipv4"};
/// How nft(8) displays the keys of the sets.
constexpr std::uint32_t kMacAddressType = 9;
constexpr std::uint32_t kInterfaceIndexType = 20;
constexpr std::uint32_t kInterfaceNameType = 41;
/// An encapsulated segment fits the smallest IPv6 MTU, so no connection depends on path MTU discovery.
constexpr std::uint16_t kMaxSegmentSize = 1280 - kTunnelOverhead - 60;
/// The IPv4 prefixes that are not part of the Internet.
constexpr std::array kPrivateIpv4Prefixes{
    make_ipv4_prefix({0}, 8),          make_ipv4_prefix({10}, 8),        kIpv4LeaseSpace,
    make_ipv4_prefix({127}, 8),        make_ipv4_prefix({169, 254}, 16), make_ipv4_prefix({172, 16}, 12),
    make_ipv4_prefix({192, 0, 0}, 24), make_ipv4_prefix({192, 168}, 16), make_ipv4_prefix({224}, 3)};

RuleWriter match_lan_host(RuleWriter rule, const EdgePolicy& policy) {
  return rule.match_metadata(NFT_META_OIFNAME, pad_name(policy.lan_interface))
      .match_prefix(kDestination, kStableSpace);
}

}  // namespace

Ipv6Prefix get_probe_source(bool is_ipv4, const Ipv6Prefix& stable_prefix) {
  if (is_ipv4) return {kIpv4LeaseSpace.address, 128};
  Ipv6Prefix source{stable_prefix.address, 128};
  std::fill(source.address.begin() + stable_prefix.length / 8, source.address.end(), 0xff);
  return source;
}

EdgeFirewall::EdgeFirewall()
    : table_("vento_edge",
             "cannot install the edge firewall (needs CONFIG_NFT_CT, _NAT, _MASQ and _FIB_INET)") {}

void EdgeFirewall::set_policy(const std::optional<EdgePolicy>& policy) {
  if (is_installed_ && policy == policy_) return;
  is_installed_ = false;
  // A transaction is slow on a host with many namespaces, and most nodes need no table.
  if (const bool is_present = table_.is_present(); policy || is_present) {
    table_.begin_transaction();
    if (is_present) table_.queue_request(NFT_MSG_DELTABLE);
    if (policy) queue_table(*policy);
    table_.commit_transaction();
    table_.record_content(kMeshSet);
    stale_packet_count_ = 0;
  }
  policy_ = policy;
  is_installed_ = true;
}

bool EdgeFirewall::check_table() {
  if (is_installed_ && policy_ && table_.has_changed()) is_installed_ = false;
  return is_installed_;
}

void EdgeFirewall::queue_table(const EdgePolicy& policy) {
  table_.queue_creation();
  table_.queue_set(kMeshSet, kInterfaceNameType, sizeof(PaddedName), true);
  std::set<std::string> names = policy.mesh_interfaces;
  names.insert({kTunnelDeviceName, kLookupDeviceName});
  for (const std::string& name : names) table_.queue_element(NFT_MSG_NEWSETELEM, kMeshSet, pad_name(name));
  if (policy.has_counters) queue_counter_chains(policy);
  if (!policy.has_edge && !policy.has_translations()) return;
  queue_tracking_chains(policy);
  if (!policy.mesh_bridges.empty())
    table_.queue_set(kBridgeAddressSet, kMacAddressType, sizeof(MacAddress), false);
  for (const MacAddress& address : policy.bridge_addresses)
    table_.queue_element(NFT_MSG_NEWSETELEM, kBridgeAddressSet, address);
  if (policy.has_translations()) queue_translation_chains(table_, policy);
  if (!policy.has_edge) return;
  table_.queue_set(kForwardingSet, kInterfaceIndexType, sizeof(InterfaceIndex), true);
  for (const InterfaceIndex index : policy.ipv4.forwarding_interfaces)
    table_.queue_element(NFT_MSG_NEWSETELEM, kForwardingSet, index);
  if (policy.is_default_gateway || policy.ipv4.is_gateway) queue_probe_chain(policy);
  queue_connection_chains();
  queue_mesh_chain(policy);
  queue_outside_chain(policy);
  queue_forward_chain(policy);
  table_.queue_base_chain("input", NF_INET_LOCAL_IN);
  match_ipv4_interface(table_.queue_rule("input"), NFT_META_IIFNAME, kTunnelDeviceName)
      .match_connection_states(~kReplyStates)
      .drop_packet();
}

std::set<InterfaceIndex> EdgeFirewall::read_forwarding_interfaces() {
  std::set<InterfaceIndex> indexes;
  if (!table_.is_present()) return indexes;
  for (const Bytes& key : table_.read_elements(kForwardingSet)) {
    InterfaceIndex index = 0;
    std::memcpy(&index, key.data(), std::min(key.size(), sizeof(index)));
    indexes.insert(index);
  }
  return indexes;
}

void EdgeFirewall::remove_stale_translations() {
  if (!has_translations()) return;
  const std::uint64_t count = table_.read_packet_count(kStalePacketCounter);
  if (std::exchange(stale_packet_count_, count) != count)
    remove_marked_connections(kStaleTranslationBit, kStaleTranslationBit);
}

TrafficCounts EdgeFirewall::read_traffic_counts(bool is_ipv4) {
  return {table_.read_packet_count(kSentCounters.at(is_ipv4 ? 1 : 0)),
          table_.read_packet_count(kReceivedCounters.at(is_ipv4 ? 1 : 0))};
}

std::uint64_t EdgeFirewall::read_probe_count(bool is_ipv4) {
  return table_.read_packet_count(kProbeCounters.at(is_ipv4 ? 1 : 0));
}

void EdgeFirewall::queue_probe_chain(const EdgePolicy& policy) {
  table_.queue_base_chain("probes", NF_INET_POST_ROUTING, kRawPriority);
  for (const bool is_ipv4 : {false, true}) {
    const char* counter = kProbeCounters.at(is_ipv4 ? 1 : 0);
    table_.queue_counter(counter);
    RuleWriter rule = table_.queue_rule("probes");
    rule.match_prefix(kSource, get_probe_source(is_ipv4, policy.stable_prefix)).count_packet(counter);
    rule.drop_packet();
  }
}

void EdgeFirewall::queue_counter_chains(const EdgePolicy& policy) {
  for (const bool is_sent : {true, false}) {
    const char* chain = is_sent ? "count_sent" : "count_received";
    const auto& counters = is_sent ? kSentCounters : kReceivedCounters;
    const std::uint32_t key = is_sent ? NFT_META_OIFNAME : NFT_META_IIFNAME;
    const AddressField remote = is_sent ? kDestination : kSource;
    for (const char* counter : counters) table_.queue_counter(counter);
    table_.queue_base_chain(chain, is_sent ? NF_INET_POST_ROUTING : NF_INET_PRE_ROUTING);
    table_.queue_rule(chain).load_metadata(NFT_META_MARK).match_any_bit(kFormerGatewayMark).accept_packet();
    match_ipv4_interface(table_.queue_rule(chain), key, kTunnelDeviceName)
        .match_prefix(remote, kIpv4LeaseSpace, NFT_CMP_NEQ)
        .count_packet(counters[1]);
    table_.queue_rule(chain).match_prefix(remote, kGlobalSpace, NFT_CMP_NEQ).accept_packet();
    for (const Ipv6Prefix& prefix : policy.uncounted_prefixes)
      table_.queue_rule(chain).match_prefix(remote, prefix).accept_packet();
    match_mesh_interface(table_.queue_rule(chain), key)
        .match_prefix(is_sent ? kSource : kDestination, policy.stable_prefix)
        .count_packet(counters[0]);
    // A locator is the source only if an application binds to it.
    if (is_sent)
      table_.queue_rule(chain)
          .match_family(NFPROTO_IPV6)
          .match_metadata(key, pad_name(kTunnelDeviceName))
          .count_packet(counters[0]);
  }
}

void EdgeFirewall::queue_ipv4_chain() {
  const auto add_rule = [this] { return table_.queue_rule(kIpv4Chain); };
  table_.queue_chain(kIpv4Chain);
  for (const Ipv6Prefix& prefix : kPrivateIpv4Prefixes)
    add_rule().match_prefix(kDestination, prefix).drop_packet();
  add_rule().set_verdict(NFT_GOTO, kInternetChain);
}

void EdgeFirewall::queue_internet_chain(const EdgePolicy& policy) {
  const auto add_rule = [this] { return table_.queue_rule(kInternetChain); };
  table_.queue_chain(kInternetChain);
  // A packet of any other state would leave without translation.
  add_rule().match_connection_states(~(kNewState | kReplyStates)).drop_packet();
  match_external_address(add_rule(), kSource).drop_packet();
  add_rule().match_prefix(kDestination, kGlobalSpace, NFT_CMP_NEQ).drop_packet();
  for (const Ipv6Prefix& prefix : policy.site_prefixes)
    add_rule().match_prefix(kDestination, prefix).drop_packet();
  // Any other router on an uplink leads to a network of the site, however many routes it has.
  for (const auto& [name, next_hops] : policy.uplink_routers)
    add_rule().match_metadata(NFT_META_OIFNAME, pad_name(name)).match_next_hop(next_hops).accept_packet();
  add_rule().drop_packet();
}

void EdgeFirewall::queue_tracking_chains(const EdgePolicy& policy) {
  for (const auto& [chain, hook] :
       {std::pair{"raw_prerouting", NF_INET_PRE_ROUTING}, {"raw_output", NF_INET_LOCAL_OUT}}) {
    table_.queue_base_chain(chain, hook, kRawPriority);
    // Every encapsulated flow of the mesh would take an entry.
    table_.queue_rule(chain)
        .match_udp_ports(kTunnelPort, kTunnelPort)
        .match_prefix(kDestination, kLocatorSpace)
        .skip_tracking();
  }
  // A reply that the daemon has buffered would count as a new connection, and get another source port.
  // The daemon's own ICMPv6 errors must be related to their connections.
  table_.queue_rule("raw_prerouting")
      .match_metadata(NFT_META_IIFNAME, pad_name(kLookupDeviceName))
      .match_prefix(kSource, policy.stable_prefix, NFT_CMP_NEQ)
      .skip_tracking();
}

void EdgeFirewall::queue_connection_chains() {
  // The packets of the lookup device have passed this chain before.
  table_.queue_base_chain("mark_origin", NF_INET_PRE_ROUTING, kMarkingPriority);
  match_mesh_interface(table_.queue_rule("mark_origin").match_connection_status(IPS_CONFIRMED, 0),
                       NFT_META_IIFNAME)
      .match_metadata(NFT_META_IIFNAME, pad_name(kLookupDeviceName), NFT_CMP_NEQ)
      .set_connection_mark(kMeshOriginBit, kMeshOriginBit);

  // Any other packet from the mesh is checked like the first of its connection, which may have had a forged
  // source or another route.
  const auto add_rule = [this] { return table_.queue_rule(kEstablishedChain); };
  table_.queue_chain(kEstablishedChain);
  match_mesh_interface(add_rule(), NFT_META_IIFNAME, NFT_CMP_NEQ).accept_packet();
  add_rule()
      .match_connection_direction(IP_CT_DIR_REPLY)
      .match_connection_mark(kMeshOriginBit, 0)
      .accept_packet();
  for (const std::uint32_t status : {IPS_SRC_NAT, IPS_EXPECTED})
    add_rule().match_connection_status(status, status).accept_packet();
}

void EdgeFirewall::queue_forward_chain(const EdgePolicy& policy) {
  const auto add_rule = [this] { return table_.queue_rule(kForwardChain); };
  table_.queue_base_chain(kForwardChain, NF_INET_FORWARD);
  for (const std::string& name : policy.mesh_bridges) match_bridged_frame(add_rule(), name).accept_packet();
  for (const std::string& name : policy.outside_bridges) {
    match_both_interfaces(add_rule(), name)
        .match_connection_status(IPS_CONFIRMED, 0)
        .set_connection_mark(kUncheckedOriginBit, kUncheckedOriginBit);
    match_both_interfaces(add_rule(), name).accept_packet();
  }
  for (const auto& [key, field] : {std::pair{NFT_META_IIFNAME, kDestination}, {NFT_META_OIFNAME, kSource}}) {
    if (!policy.is_gateway) break;
    // Between mesh addresses, path MTU discovery works.
    match_external_address(match_mesh_interface(add_rule(), key), field).clamp_mss(kMaxSegmentSize);
    match_ipv4_interface(add_rule(), key, kTunnelDeviceName).clamp_mss(kMaxSegmentSize);
  }
  add_rule()
      .match_connection_states(kReplyStates)
      .match_connection_mark(kUncheckedOriginBit, 0)
      .set_verdict(NFT_JUMP, kEstablishedChain);
  // These packets have passed this chain before.
  add_rule()
      .match_metadata(NFT_META_IIFNAME, pad_name(kLookupDeviceName))
      .match_prefix(kDestination, kStableSpace)
      .accept_packet();
  // The replies to such a forged source would reach the LAN from an uplink.
  match_mesh_interface(add_rule().match_connection_status(IPS_CONFIRMED, 0), NFT_META_IIFNAME)
      .match_prefix(kSource, policy.stable_prefix)
      .match_prefix(kSource, get_probe_source(false, policy.stable_prefix), NFT_CMP_NEQ)
      .drop_packet();
  if (!policy.lan_interface.empty()) {
    queue_lan_chain(policy);
    add_rule().match_metadata(NFT_META_IIFNAME, pad_name(policy.lan_interface)).accept_packet();
    match_lan_host(add_rule(), policy).set_verdict(NFT_JUMP, kLanChain);
  }
  // Only the LAN uses the node's IPv4 lease, and an uplink forwards only replies.
  match_ipv4_interface(add_rule(), NFT_META_OIFNAME, kTunnelDeviceName).drop_packet();
  for (const InterfaceIndex index : policy.ipv4.forwarding_interfaces) {
    if (policy.ipv4.is_router) break;
    add_rule()
        .match_family(NFPROTO_IPV4)
        .match_metadata(NFT_META_IIFNAME, pad_name(kTunnelDeviceName), NFT_CMP_NEQ)
        .match_metadata(NFT_META_IIF, index)
        .drop_packet();
  }
  match_mesh_interface(add_rule(), NFT_META_IIFNAME).set_verdict(NFT_GOTO, kMeshChain);
  add_rule().match_family(NFPROTO_IPV6).set_verdict(NFT_GOTO, kOutsideChain);
}

void EdgeFirewall::queue_outside_chain(const EdgePolicy& policy) {
  const auto add_rule = [this] { return table_.queue_rule(kOutsideChain); };
  const auto add_external_rule = [&] { return match_external_address(add_rule(), kSource); };
  table_.queue_chain(kOutsideChain);
  for (const Ipv6Prefix& prefix : policy.admitted_prefixes)
    add_external_rule().match_prefix(kSource, prefix).match_reverse_path().accept_packet();
  for (const std::string& name : policy.admitted_uplinks)
    add_external_rule().match_metadata(NFT_META_IIFNAME, pad_name(name)).accept_packet();
  if (!policy.lan_interface.empty()) match_lan_host(add_rule(), policy).drop_packet();
  for (const char* name : {kTunnelDeviceName, kLookupDeviceName})
    add_rule().match_metadata(NFT_META_OIFNAME, pad_name(name)).drop_packet();
  for (const Ipv6Prefix& space : kMeshSpaces) {
    for (const AddressField field : {kSource, kDestination})
      match_mesh_interface(add_rule(), NFT_META_OIFNAME).match_prefix(field, space).drop_packet();
    add_rule()
        .match_prefix(kSource, space)
        .match_connection_status(IPS_CONFIRMED, 0)
        .set_connection_mark(kUncheckedOriginBit, kUncheckedOriginBit);
  }
  // Another protocol may use the same next hops as the daemon.
  for (const auto& [name, prefix] : policy.shared_routes) {
    if (!is_ipv4_prefix(prefix))
      add_rule()
          .match_metadata(NFT_META_OIFNAME, pad_name(name))
          .match_prefix(kDestination, prefix)
          .accept_packet();
  }
  match_mesh_next_hop(add_rule(), policy).drop_packet();
}

void EdgeFirewall::queue_lan_chain(const EdgePolicy& policy) {
  const auto add_rule = [this] { return table_.queue_rule(kLanChain); };
  table_.queue_chain(kLanChain);
  for (const Ipv6Prefix& prefix : policy.exposed_prefixes)
    add_rule().match_prefix(kDestination, prefix).set_verdict(NFT_RETURN);
  // RFC 4890, section 4.3.1.
  add_rule()
      .match_metadata(NFT_META_L4PROTO, std::uint8_t{IPPROTO_ICMPV6})
      .load_payload(NFT_PAYLOAD_TRANSPORT_HEADER, 0, 1)
      .compare_value(NFT_CMP_EQ, std::uint8_t{ICMP6_ECHO_REQUEST})
      .set_verdict(NFT_RETURN);
  add_rule().drop_packet();
}

void EdgeFirewall::queue_mesh_chain(const EdgePolicy& policy) {
  const auto add_rule = [this] { return table_.queue_rule(kMeshChain); };
  if (policy.is_default_gateway || policy.ipv4.is_gateway) queue_internet_chain(policy);
  if (policy.ipv4.is_gateway) queue_ipv4_chain();
  table_.queue_chain(kMeshChain);
  for (const Ipv6Prefix& space : kMeshSpaces)
    match_mesh_interface(add_rule(), NFT_META_OIFNAME).match_prefix(kDestination, space).accept_packet();
  match_mesh_next_hop(add_rule(), policy).accept_packet();
  // kLanChain has returned these packets.
  if (!policy.lan_interface.empty()) match_lan_host(add_rule(), policy).accept_packet();
  for (const auto* prefixes : {&policy.exposed_prefixes, &policy.announced_prefixes}) {
    for (const Ipv6Prefix& prefix : *prefixes) add_rule().match_prefix(kDestination, prefix).accept_packet();
  }

  const auto add_ipv4_source_rule = [&] {
    return add_rule()
        .match_family(NFPROTO_IPV4)
        .match_metadata(NFT_META_IIFNAME, pad_name(kTunnelDeviceName), NFT_CMP_NEQ)
        .load_route_interface(kSource);
  };
  for (const auto& [name, prefix] : policy.shared_routes) {
    (is_ipv4_prefix(prefix) ? add_rule() : match_external_address(add_rule(), kSource))
        .match_metadata(NFT_META_IIFNAME, pad_name(name))
        .match_prefix(kSource, prefix)
        .accept_packet();
    // The protocol's paths need not be symmetric.
    if (prefix == kIpv4Space)
      add_ipv4_source_rule().compare_value(NFT_CMP_EQ, pad_name(name)).accept_packet();
  }
  match_mesh_interface(add_ipv4_source_rule()
                           .compare_value(NFT_CMP_NEQ, pad_name(kTunnelDeviceName))
                           .compare_set(NFT_CMP_EQ, kMeshSet),
                       NFT_META_OIFNAME)
      .accept_packet();

  for (const Ipv6Prefix& prefix : policy.local_prefixes)
    add_rule().match_prefix(kDestination, prefix).drop_packet();
  if (policy.ipv4.is_gateway) {
    match_ipv4_interface(add_rule(), NFT_META_IIFNAME, kTunnelDeviceName)
        .match_prefix(kSource, kIpv4LeaseSpace)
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

}  // namespace vento

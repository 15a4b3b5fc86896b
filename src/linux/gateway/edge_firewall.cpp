#include "gateway/edge_firewall.hpp"

#include <netinet/icmp6.h>
#include <netinet/tcp.h>
#include <netinet/udp.h>

#include "gateway/edge_filter.hpp"
#include "gateway/ipv4_lease_table.hpp"
#include "gateway/resolution_limit.hpp"
#include "gateway/source_translation.hpp"
#include "gateway/tracked_connections.hpp"
#include "os/special_prefixes.hpp"
#include "tunnel/devices.hpp"

namespace vento {
namespace {

using enum AddressField;

/// No rule refers to this set. It is the record for the next daemon.
constexpr const char* kForwardingSet = "ipv4_forwarding";
/// For IPv6 and IPv4.
constexpr std::array kSentCounters{"sent_ipv6", "sent_ipv4"};
constexpr std::array kReceivedCounters{"received_ipv6", "received_ipv4"};
constexpr std::array kGatewayCounters{"from_ipv6_gateway", "from_ipv4_gateway"};
constexpr const char* kFormerGatewayCounter = "former_gateway";
constexpr std::array kProbeCounters{"probes_ipv6", "probes_ipv4"};
/// How nft(8) displays the keys of the sets.
constexpr std::uint32_t kMarkType = 19;

/// This set has an element if EdgePolicy::has_locator_translations, for the next daemon.
constexpr const char* kLocatorTranslationSet = "locator_translations";

/// Returns the prefixes that have an acknowledgment counter, each before those that contain it.
std::vector<Ipv6Prefix> list_acknowledged_prefixes(const EdgePolicy& policy) {
  std::vector<Ipv6Prefix> prefixes = policy.announced_prefixes;
  std::ranges::stable_sort(prefixes, std::greater{});
  if (policy.ipv4.is_gateway) prefixes.push_back(kIpv4Space);
  if (policy.is_default_gateway) prefixes.push_back(kDefaultPrefix);
  return prefixes;
}

bool forwards_own_traffic(const EdgePolicy& policy) { return policy.has_edge && policy.serves_networks(); }

std::string get_counting_chain(const char* counter) { return std::string("count_") + counter; }

std::string get_acknowledgment_counter(std::size_t index) {
  return "acknowledgments_" + std::to_string(index);
}

void queue_shared_sets(NftablesTable& table, const EdgePolicy& policy) {
  table.queue_set(kMeshSet, kInterfaceNameType, sizeof(PaddedName), true);
  std::set<std::string> names = policy.mesh_interfaces;
  names.insert({kTunnelDeviceName, kLookupDeviceName});
  for (const std::string& name : names) table.queue_element(NFT_MSG_NEWSETELEM, kMeshSet, pad_name(name));
  queue_bridge_address_set(table, policy.bridge_addresses);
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
  replace_guard_table(policy);
  // A transaction is slow on a host with many namespaces, and most nodes need no table.
  if (const bool is_present = table_.is_present(); policy || is_present) {
    // The replacement resets the counters.
    if (policy_ && policy_->has_counters) {
      for (const bool is_ipv4 : {false, true}) read_traffic_counts(is_ipv4);
    }
    table_.begin_transaction();
    if (is_present) table_.queue_request(NFT_MSG_DELTABLE);
    if (policy) queue_table(*policy);
    table_.commit_transaction();
    table_.record_content({kMeshSet, kDeniedSet, kBridgeAddressSet, kForwardingSet, kLocatorTranslationSet});
    stale_packet_count_ = 0;
    kernel_counts_ = {};
  }
  policy_ = policy;
  is_installed_ = true;
}

void EdgeFirewall::replace_guard_table(const std::optional<EdgePolicy>& policy) {
  if (!policy || (!policy->has_edge && !policy->has_translations())) {
    guard_table_.remove_table();
    return;
  }
  guard_table_.replace_content([&content = *policy](NftablesTable& table) {
    queue_shared_sets(table, content);
    if (content.has_translations()) queue_translation_chain(table, content);
    if (content.has_edge) queue_filter_chains(table, content, FilterScope::kFirstPackets);
  });
}

bool EdgeFirewall::read_locator_translation_flag() {
  return table_.is_present() && !table_.read_elements(kLocatorTranslationSet).empty();
}

bool EdgeFirewall::is_on_internet(const Ipv6Address& address) const {
  const auto contains_address = [&](const Ipv6Prefix& prefix) { return prefix.contains({address, 128}); };
  return policy_ && (contains_address(kGlobalSpace) || contains_address(kIpv4Space)) &&
         std::ranges::none_of(kPrivateIpv4Prefixes, contains_address) &&
         std::ranges::none_of(policy_->local_prefixes, contains_address) &&
         std::ranges::none_of(policy_->site_prefixes, contains_address);
}

bool EdgeFirewall::check_table() {
  if (is_installed_ && policy_ && table_.has_changed()) is_installed_ = false;
  return is_installed_;
}

void EdgeFirewall::queue_table(const EdgePolicy& policy) {
  table_.queue_creation();
  queue_shared_sets(table_, policy);
  if (policy.has_edge || policy.has_translations()) queue_fragment_exemption(table_, policy.mesh_bridges);
  if (forwards_own_traffic(policy) || policy.has_translations()) {
    table_.queue_base_chain(kPostroutingChain, NF_INET_POST_ROUTING, kTranslationPriority + 1);
    table_.queue_rule(kPostroutingChain).match_prefix(kDestination, kLocatorSpace).accept_packet();
  }
  if (policy.has_edge) {
    table_.queue_set(kForwardingSet, kMarkType, sizeof(InterfaceIndex), true);
    for (const InterfaceIndex index : policy.ipv4.forwarding_interfaces)
      table_.queue_element(NFT_MSG_NEWSETELEM, kForwardingSet, index);
    queue_filter_chains(table_, policy, FilterScope::kAllPackets);
  }
  if (policy.is_default_gateway || policy.ipv4.is_gateway) queue_probe_chain(policy);
  if (forwards_own_traffic(policy)) queue_resolution_limit(table_, policy);
  if (policy.has_counters) queue_counter_chains(policy);
  if (policy.is_gateway) queue_acknowledgment_chain(policy);
  if (policy.has_translations()) {
    queue_translation_chain(table_, policy);
    queue_translation_checks(table_, policy);
  }
  if (policy.has_locator_translations) {
    table_.queue_set(kLocatorTranslationSet, kMarkType, sizeof(std::uint32_t), true);
    table_.queue_element(NFT_MSG_NEWSETELEM, kLocatorTranslationSet, std::uint32_t{1});
  }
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
  const int family = is_ipv4 ? 1 : 0;
  const auto add_count = [&](std::uint64_t TrafficCounts::*member, const char* counter) {
    const std::uint64_t count = table_.read_packet_count(counter);
    const std::uint64_t previous = std::exchange(kernel_counts_.at(family).*member, count);
    // Another program may have reset the counter.
    total_counts_.at(family).*member += count >= previous ? count - previous : count;
  };
  add_count(&TrafficCounts::sent, kSentCounters.at(family));
  add_count(&TrafficCounts::received, kReceivedCounters.at(family));
  add_count(&TrafficCounts::received_from_gateway, kGatewayCounters.at(family));
  add_count(&TrafficCounts::former_gateway, kFormerGatewayCounter);
  return total_counts_.at(family);
}

std::uint64_t EdgeFirewall::read_probe_count(bool is_ipv4) {
  return table_.read_packet_count(kProbeCounters.at(is_ipv4 ? 1 : 0));
}

std::uint64_t EdgeFirewall::read_acknowledgment_count(const Ipv6Prefix& prefix) {
  if (!policy_) return 0;
  const std::vector<Ipv6Prefix> prefixes = list_acknowledged_prefixes(*policy_);
  const auto found = std::ranges::find(prefixes, prefix);
  if (found == prefixes.end()) return 0;
  return table_.read_packet_count(get_acknowledgment_counter(found - prefixes.begin()).c_str());
}

void EdgeFirewall::queue_acknowledgment_chain(const EdgePolicy& policy) {
  constexpr const char* kChain = "acknowledgments";
  // The IPv6 header and the longest TCP header. A segment with so little data has the PSH flag.
  constexpr std::uint32_t kMaxSize = 100;
  const auto add_rule = [&] { return table_.queue_rule(kChain); };
  table_.queue_chain(kChain);
  RuleWriter rule = table_.queue_rule(kPreroutingChain);
  rule.match_metadata(NFT_META_L4PROTO, std::uint8_t{IPPROTO_TCP})
      .match_connection_direction(IP_CT_DIR_REPLY)
      .match_sizes(0, kMaxSize)
      .load_payload(NFT_PAYLOAD_TRANSPORT_HEADER, offsetof(tcphdr, th_flags), 1)
      .compare_value(NFT_CMP_EQ, std::uint8_t{TH_ACK})
      .load_metadata(NFT_META_IIFNAME)
      .compare_set(NFT_CMP_NEQ, kMeshSet);
  // The site's own connections count only if they have the same path as those of clients.
  if (policy.uplinks.size() > 1 || policy.ipv4.uplinks.size() > 1 || !policy.admitted_uplinks.empty())
    rule.match_connection_mark(kMeshOriginBit, kMeshOriginBit);
  rule.set_verdict(NFT_GOTO, kChain);
  const auto skip_sources = [&](const auto& prefixes) {
    for (const Ipv6Prefix& prefix : prefixes) add_rule().match_prefix(kSource, prefix).accept_packet();
  };
  const auto count_source = [&](const Ipv6Prefix& prefix, std::size_t index) {
    const std::string counter = get_acknowledgment_counter(index);
    table_.queue_counter(counter.c_str());
    add_rule()
        .match_prefix(kSource, prefix == kDefaultPrefix ? kGlobalSpace : prefix)
        .count_packet(counter.c_str())
        .accept_packet();
  };
  const std::vector<Ipv6Prefix> prefixes = list_acknowledged_prefixes(policy);
  for (std::size_t index = 0; index < prefixes.size(); ++index) {
    if (index == policy.announced_prefixes.size()) {
      skip_sources(kPrivateIpv4Prefixes);
      skip_sources(policy.local_prefixes);
      skip_sources(policy.site_prefixes);
    }
    count_source(prefixes[index], index);
  }
}

void EdgeFirewall::queue_probe_chain(const EdgePolicy& policy) {
  constexpr const char* kChain = "probes";
  table_.queue_chain(kChain);
  for (const bool is_ipv4 : {false, true}) {
    const char* counter = kProbeCounters.at(is_ipv4 ? 1 : 0);
    const Ipv6Prefix source = get_probe_source(is_ipv4, policy.stable_prefix);
    table_.queue_counter(counter);
    table_.queue_rule(kChain).match_prefix(kSource, source).count_packet(counter).drop_packet();
    table_.queue_rule(kChain)
        .match_connection_source(IP_CT_DIR_ORIGINAL, source.address)
        .count_packet(counter)
        .drop_packet();
  }
  // A probe is an empty datagram.
  table_.queue_rule(kPostroutingChain)
      .match_metadata(NFT_META_L4PROTO, std::uint8_t{IPPROTO_UDP})
      .load_payload(NFT_PAYLOAD_TRANSPORT_HEADER, offsetof(udphdr, uh_ulen), sizeof(udphdr::uh_ulen))
      .compare_value(NFT_CMP_EQ, htons(sizeof(udphdr)))
      .set_verdict(NFT_JUMP, kChain);
}

void EdgeFirewall::queue_counting_chain(const EdgePolicy& policy, const char* counter, bool is_ipv4,
                                        AddressField remote) {
  const std::string chain = get_counting_chain(counter);
  const auto add_rule = [&] { return table_.queue_rule(chain.c_str()); };
  table_.queue_counter(counter);
  table_.queue_chain(chain.c_str());
  add_rule()
      .load_metadata(NFT_META_MARK)
      .match_any_bit(kFormerGatewayMark)
      .count_packet(kFormerGatewayCounter)
      .set_verdict(NFT_RETURN);
  add_rule()
      .load_payload(NFT_PAYLOAD_TRANSPORT_HEADER, offsetof(icmp6_hdr, icmp6_dataun), kUncountedEchoId.size())
      .compare_value(NFT_CMP_EQ, kUncountedEchoId)
      .set_verdict(NFT_RETURN);
  // The modem of a dead line answers with errors.
  if (remote == kSource && !is_ipv4) add_rule().match_icmpv6_error().set_verdict(NFT_RETURN);
  for (const Ipv6Prefix& prefix : is_ipv4 ? std::vector{kIpv4LeaseSpace} : policy.uncounted_prefixes)
    add_rule().match_prefix(remote, prefix).set_verdict(NFT_RETURN);
  add_rule().count_packet(counter);
}

// Where all counted packets are the node's own, transit packets pass none of these chains.
void EdgeFirewall::queue_counter_chains(const EdgePolicy& policy) {
  const char* sent_chain = forwards_own_traffic(policy) ? kPostroutingChain : "count_output";
  const char* input_chain = policy.has_edge ? kInputChain : "count_input";
  const char* received_chain = forwards_own_traffic(policy) ? kPreroutingChain : input_chain;
  if (!forwards_own_traffic(policy)) {
    table_.queue_base_chain(sent_chain, NF_INET_LOCAL_OUT);
  }
  if (!policy.has_edge) table_.queue_base_chain(input_chain, NF_INET_LOCAL_IN, kFirstChainPriority);
  table_.queue_counter(kFormerGatewayCounter);
  for (std::size_t family = 0; family < kGatewayCounters.size(); ++family) {
    queue_counting_chain(policy, kSentCounters.at(family), family == 1, kDestination);
    queue_counting_chain(policy, kReceivedCounters.at(family), family == 1, kSource);
    table_.queue_counter(kGatewayCounters.at(family));
    if (const Ipv6Address& locator = policy.gateway_locators.at(family); locator != Ipv6Address{})
      table_.queue_rule(input_chain)
          .match_prefix(kSource, {locator, 128})
          .count_packet(kGatewayCounters.at(family));
  }
  const auto count_packets = [](RuleWriter rule, const char* counter, int verdict = NFT_JUMP) {
    rule.set_verdict(verdict, get_counting_chain(counter).c_str());
  };

  constexpr const char* kInternetChain = "count_to_internet";
  const auto add_rule = [&] { return table_.queue_rule(kInternetChain); };
  table_.queue_chain(kInternetChain);
  count_packets(add_rule().match_metadata(NFT_META_OIFNAME, pad_name(kTunnelDeviceName)), kSentCounters[0],
                NFT_GOTO);
  count_packets(
      match_mesh_interface(add_rule().match_prefix(kSource, policy.stable_prefix), NFT_META_OIFNAME),
      kSentCounters[0], NFT_GOTO);
  if (forwards_own_traffic(policy) && policy.has_locator_translations)
    count_packets(
        match_mesh_next_hop(add_rule().match_connection_mark(kTranslatedBit, kTranslatedBit), policy),
        kSentCounters[0], NFT_GOTO);
  table_.queue_rule(sent_chain)
      .match_prefix(kDestination, kGlobalSpace)
      .set_verdict(NFT_JUMP, kInternetChain);
  count_packets(match_mesh_interface(table_.queue_rule(received_chain)
                                         .match_prefix(kDestination, policy.stable_prefix)
                                         .match_prefix(kSource, kGlobalSpace),
                                     NFT_META_IIFNAME),
                kReceivedCounters[0]);
  if (policy.lan_interface.empty()) return;
  count_packets(match_ipv4_interface(table_.queue_rule(sent_chain), NFT_META_OIFNAME, kTunnelDeviceName),
                kSentCounters[1]);
  count_packets(match_ipv4_interface(table_.queue_rule(received_chain), NFT_META_IIFNAME, kTunnelDeviceName)
                    .match_connection_states(kEstablishedState),
                kReceivedCounters[1]);
}

}  // namespace vento

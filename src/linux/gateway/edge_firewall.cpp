#include "gateway/edge_firewall.hpp"

#include <netinet/icmp6.h>
#include <netinet/tcp.h>

#include "gateway/connection_pinner.hpp"
#include "gateway/edge_filter.hpp"
#include "gateway/ipv4_lease_table.hpp"
#include "gateway/source_translation.hpp"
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
/// How nft(8) displays the keys of the sets. It could not load an interface index whose interface is absent.
constexpr std::uint32_t kMacAddressType = 9;
constexpr std::uint32_t kMarkType = 19;

/// This set has an element if EdgePolicy::has_locator_translations, for the next daemon.
constexpr const char* kLocatorTranslationSet = "locator_translations";

/// Returns the prefixes that have an acknowledgment counter, each before those that contain it.
std::vector<Ipv6Prefix> list_acknowledged_prefixes(const EdgePolicy& policy) {
  std::vector<Ipv6Prefix> prefixes = policy.announced_prefixes;
  std::ranges::sort(prefixes, std::greater{});
  if (policy.ipv4.is_gateway) prefixes.push_back(kIpv4Space);
  if (policy.is_default_gateway) prefixes.push_back(kDefaultPrefix);
  return prefixes;
}

std::string get_acknowledgment_counter(std::size_t index) {
  return "acknowledgments_" + std::to_string(index);
}

void queue_shared_sets(NftablesTable& table, const EdgePolicy& policy) {
  table.queue_set(kMeshSet, kInterfaceNameType, sizeof(PaddedName), true);
  std::set<std::string> names = policy.mesh_interfaces;
  names.insert({kTunnelDeviceName, kLookupDeviceName});
  for (const std::string& name : names) table.queue_element(NFT_MSG_NEWSETELEM, kMeshSet, pad_name(name));
  if (!policy.mesh_bridges.empty())
    table.queue_set(kBridgeAddressSet, kMacAddressType, sizeof(MacAddress), false);
  for (const MacAddress& address : policy.bridge_addresses)
    table.queue_element(NFT_MSG_NEWSETELEM, kBridgeAddressSet, address);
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
    table_.record_content({kMeshSet, kBridgeAddressSet, kForwardingSet, kLocatorTranslationSet});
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
  if (policy.has_counters) queue_counter_chains(policy);
  if (!policy.has_edge && !policy.has_translations()) return;
  queue_tracking_chains(policy);
  if (policy.has_translations()) {
    queue_translation_chain(table_, policy);
    queue_translation_checks(table_, policy);
  }
  if (policy.has_locator_translations) {
    table_.queue_set(kLocatorTranslationSet, kMarkType, sizeof(std::uint32_t), true);
    table_.queue_element(NFT_MSG_NEWSETELEM, kLocatorTranslationSet, std::uint32_t{1});
  }
  if (!policy.has_edge) return;
  table_.queue_set(kForwardingSet, kMarkType, sizeof(InterfaceIndex), true);
  for (const InterfaceIndex index : policy.ipv4.forwarding_interfaces)
    table_.queue_element(NFT_MSG_NEWSETELEM, kForwardingSet, index);
  if (policy.is_default_gateway || policy.ipv4.is_gateway) queue_probe_chain(policy);
  if (policy.is_gateway) queue_acknowledgment_chain(policy);
  queue_filter_chains(table_, policy, FilterScope::kAllPackets);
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
  table_.queue_base_chain("count_acknowledgments", NF_INET_PRE_ROUTING);
  RuleWriter rule = match_mesh_interface(table_.queue_rule("count_acknowledgments")
                                             .match_metadata(NFT_META_L4PROTO, std::uint8_t{IPPROTO_TCP})
                                             .match_sizes(0, kMaxSize),
                                         NFT_META_IIFNAME, NFT_CMP_NEQ);
  rule.load_payload(NFT_PAYLOAD_TRANSPORT_HEADER, offsetof(tcphdr, th_flags), 1)
      .compare_value(NFT_CMP_EQ, std::uint8_t{TH_ACK})
      .match_connection_direction(IP_CT_DIR_REPLY);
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
    RuleWriter count_rule = add_rule();
    count_rule.match_prefix(kSource, prefix == kDefaultPrefix ? kGlobalSpace : prefix)
        .count_packet(counter.c_str());
    count_rule.accept_packet();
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
  table_.queue_counter(kFormerGatewayCounter);
  for (const bool is_sent : {true, false}) {
    const char* chain = is_sent ? "count_sent" : "count_received";
    const auto& counters = is_sent ? kSentCounters : kReceivedCounters;
    const std::uint32_t key = is_sent ? NFT_META_OIFNAME : NFT_META_IIFNAME;
    const AddressField remote = is_sent ? kDestination : kSource;
    for (const char* counter : counters) table_.queue_counter(counter);
    table_.queue_base_chain(chain, is_sent ? NF_INET_POST_ROUTING : NF_INET_PRE_ROUTING);
    for (std::size_t index = 0; !is_sent && index < kGatewayCounters.size(); ++index) {
      table_.queue_counter(kGatewayCounters.at(index));
      if (const Ipv6Address& locator = policy.gateway_locators.at(index); locator != Ipv6Address{})
        table_.queue_rule(chain)
            .match_prefix(kSource, {locator, 128})
            .count_packet(kGatewayCounters.at(index));
    }
    RuleWriter former_rule = table_.queue_rule(chain);
    former_rule.load_metadata(NFT_META_MARK)
        .match_any_bit(kFormerGatewayMark)
        .count_packet(kFormerGatewayCounter);
    former_rule.accept_packet();
    table_.queue_rule(chain)
        .load_payload(NFT_PAYLOAD_TRANSPORT_HEADER, offsetof(icmp6_hdr, icmp6_dataun),
                      kUncountedEchoId.size())
        .compare_value(NFT_CMP_EQ, kUncountedEchoId)
        .accept_packet();
    match_ipv4_interface(table_.queue_rule(chain), key, kTunnelDeviceName)
        .match_prefix(remote, kIpv4LeaseSpace, NFT_CMP_NEQ)
        .match_prefix(remote, kIpv4ErrorSource, NFT_CMP_NEQ)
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

void EdgeFirewall::queue_tracking_chains(const EdgePolicy& policy) {
  queue_fragment_exemption(table_, policy.mesh_bridges);
  for (const auto& [chain, hook] :
       {std::pair{"raw_prerouting", NF_INET_PRE_ROUTING}, {"raw_output", NF_INET_LOCAL_OUT}}) {
    table_.queue_base_chain(chain, hook, kRawPriority);
    queue_tunnel_exemption(table_, chain);
    queue_tunnel_error_exemption(table_, chain);
  }
  const auto add_lookup_rule = [&] {
    return table_.queue_rule("raw_prerouting").match_metadata(NFT_META_IIFNAME, pad_name(kLookupDeviceName));
  };
  // The daemon's own ICMPv6 errors must be related to their connections.
  add_lookup_rule()
      .match_prefix(kSource, policy.stable_prefix)
      .match_metadata(NFT_META_L4PROTO, std::uint8_t{IPPROTO_ICMPV6})
      .load_payload(NFT_PAYLOAD_TRANSPORT_HEADER, 0, 1)
      .compare_value(NFT_CMP_LT, std::uint8_t{ICMP6_INFOMSG_MASK})
      .accept_packet();
  // A reply that the daemon has buffered would count as a new connection, and get another source port.
  add_lookup_rule().skip_tracking();
}

}  // namespace vento

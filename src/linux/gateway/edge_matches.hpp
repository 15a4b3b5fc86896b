// The sets, marks and matches that the chains of `inet vento_edge` share.
#pragma once

#include <linux/netfilter/nf_conntrack_common.h>

#include "gateway/edge_policy.hpp"
#include "tunnel/devices.hpp"
#include "tunnel/packet_matches.hpp"

// It needs the socket headers first.
#include <linux/netfilter/nf_conntrack_tuple_common.h>

namespace vento {

/// The names of the mesh interfaces and the tunnel devices.
inline constexpr const char* kMeshSet = "mesh";
/// See EdgePolicy::denied_subnets.
inline constexpr const char* kDeniedSet = "denied_clients";

/// A base chain costs a packet as much as three rules, so the table has one for each hook.
inline constexpr const char* kPreroutingChain = "prerouting";
inline constexpr const char* kForwardChain = "forward";
inline constexpr const char* kInputChain = "input";
/// It follows the source translation.
inline constexpr const char* kPostroutingChain = "postrouting";

/// The bits of a connection's mark. ConnectionPinner has bits 24 and 25.
/// The first packet came from the mesh, so its source address proves nothing.
inline constexpr std::uint32_t kMeshOriginBit = 1U << 27;
/// The first packet passed between other networks without a check of its source address.
inline constexpr std::uint32_t kUncheckedOriginBit = 1U << 28;
/// The source translation is that of this table.
inline constexpr std::uint32_t kTranslatedBit = 1U << 29;
/// The source translation does not fit the connection's present route.
inline constexpr std::uint32_t kStaleTranslationBit = 1U << 30;

inline constexpr std::uint32_t kNewState = NF_CT_STATE_BIT(IP_CT_NEW);
inline constexpr std::uint32_t kEstablishedState = NF_CT_STATE_BIT(IP_CT_ESTABLISHED);
inline constexpr std::uint32_t kReplyStates = kEstablishedState | NF_CT_STATE_BIT(IP_CT_RELATED);

inline RuleWriter match_ipv4_interface(RuleWriter rule, std::uint32_t key, std::string_view name) {
  return rule.match_family(NFPROTO_IPV4).match_metadata(key, pad_name(name));
}

inline RuleWriter match_mesh_interface(RuleWriter rule, std::uint32_t key,
                                       std::uint32_t operation = NFT_CMP_EQ) {
  return rule.load_metadata(key).compare_set(operation, kMeshSet);
}

/// Matches an IPv6 address that is neither a stable address nor a locator.
inline RuleWriter match_external_address(RuleWriter rule, AddressField field) {
  return rule.match_prefix(field, kStableSpace, NFT_CMP_NEQ).match_prefix(field, kLocatorSpace, NFT_CMP_NEQ);
}

/// Matches a packet that follows a route of the daemon to a neighbor, and so stays in the mesh.
inline RuleWriter match_mesh_next_hop(RuleWriter rule, const EdgePolicy& policy) {
  rule.match_next_hop(kDaemonLinkLocalSpace);
  for (const Ipv6Address& address : policy.neighbor_routers) rule.match_next_hop({address, 128}, NFT_CMP_NEQ);
  return match_mesh_interface(rule, NFT_META_OIFNAME);
}

/// With br_netfilter, a frame between two ports of a bridge passes the hooks with the bridge as both
/// interfaces.
inline RuleWriter match_both_interfaces(RuleWriter rule, std::string_view name) {
  return rule.match_metadata(NFT_META_IIFNAME, pad_name(name))
      .match_metadata(NFT_META_OIFNAME, pad_name(name));
}

inline RuleWriter match_bridged_frame(const RuleWriter& rule, std::string_view name) {
  return match_foreign_frame(match_both_interfaces(rule, name));
}

/// Matches what `inet vento` exempts from connection tracking for its destination.
inline RuleWriter match_untracked_locator_packet(RuleWriter rule) {
  return rule.match_prefix(AddressField::kDestination, kLocatorSpace)
      .match_connection_states(NF_CT_STATE_UNTRACKED_BIT);
}

/// Connection tracking reassembles fragments. With br_netfilter it does so in the bridge, whose delivery to
/// IPv6 clears the fragment size, so the node would forward the tunnel's packets whole. Untracked fragments
/// are not reassembled. Only the first one has ports, so this exempts all UDP fragments in transit between
/// locators, and the errors about them, which would be invalid.
inline void queue_fragment_exemption(NftablesTable& table, const std::set<std::string>& mesh_bridges) {
  constexpr const char* kChain = "before_reassembly";
  // Below NF_IP6_PRI_CONNTRACK_DEFRAG.
  constexpr int kPriority = -450;
  if (mesh_bridges.empty()) return;
  // Just above NF_IP6_PRI_CONNTRACK, so that an error about a tracked packet stays related.
  constexpr int kErrorPriority = -199;
  for (const auto& [chain, hook] :
       {std::pair{"received_errors", NF_INET_PRE_ROUTING}, {"sent_errors", NF_INET_LOCAL_OUT}}) {
    table.queue_base_chain(chain, hook, kErrorPriority);
    // A later router that has reassembled the fragments quotes plain UDP.
    for (const bool is_fragment : {false, true}) {
      RuleWriter rule = match_error_to_locator(
          table.queue_rule(chain), is_fragment ? std::uint8_t{IPPROTO_FRAGMENT} : std::uint8_t{IPPROTO_UDP});
      if (is_fragment)
        rule.load_payload(NFT_PAYLOAD_TRANSPORT_HEADER, kQuotedPayloadOffset + offsetof(ip6_frag, ip6f_nxt),
                          1)
            .compare_value(NFT_CMP_EQ, std::uint8_t{IPPROTO_UDP});
      rule.load_payload(NFT_PAYLOAD_TRANSPORT_HEADER, sizeof(icmp6_hdr) + offsetof(ip6_hdr, ip6_dst), 2)
          .compare_value(NFT_CMP_EQ, std::array{kLocatorSpace.address[0], kLocatorSpace.address[1]})
          .match_local_address(AddressField::kDestination, NFT_CMP_NEQ)
          .skip_tracking();
    }
  }
  table.queue_base_chain(kChain, NF_INET_PRE_ROUTING, kPriority);
  for (const std::string& name : mesh_bridges) {
    table.queue_rule(kChain)
        .match_prefix(AddressField::kDestination, kLocatorSpace)
        .load_payload(NFT_PAYLOAD_NETWORK_HEADER, offsetof(ip6_hdr, ip6_nxt), 1)
        .compare_value(NFT_CMP_EQ, std::uint8_t{IPPROTO_FRAGMENT})
        .load_payload(NFT_PAYLOAD_NETWORK_HEADER, sizeof(ip6_hdr) + offsetof(ip6_frag, ip6f_nxt), 1)
        .compare_value(NFT_CMP_EQ, std::uint8_t{IPPROTO_UDP})
        .match_prefix(AddressField::kSource, kLocatorSpace)
        .match_metadata(NFT_META_IIFNAME, pad_name(name))
        .match_local_address(AddressField::kDestination, NFT_CMP_NEQ)
        .skip_tracking();
  }
}

}  // namespace vento

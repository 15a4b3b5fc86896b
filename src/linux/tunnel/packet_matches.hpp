// The matches that `inet vento` and the tables of the edge firewall share.
#pragma once

#include <net/if_arp.h>
#include <netinet/icmp6.h>
#include <netinet/ip6.h>

#include <set>

#include "os/nftables.hpp"

namespace vento {

/// The MAC addresses of the bridges that are mesh interfaces, and of their ports.
inline constexpr const char* kBridgeAddressSet = "bridge_addresses";
/// In an ICMPv6 error.
inline constexpr std::uint32_t kQuotedPayloadOffset = sizeof(icmp6_hdr) + sizeof(ip6_hdr);

inline void queue_bridge_address_set(NftablesTable& table, const std::set<MacAddress>& addresses) {
  if (!addresses.empty()) table.queue_set(kBridgeAddressSet, kMacAddressType, sizeof(MacAddress), false);
  for (const MacAddress& address : addresses)
    table.queue_element(NFT_MSG_NEWSETELEM, kBridgeAddressSet, address);
}

/// Unlike a routed packet, a frame that a mesh interface bridges is not addressed to this node.
inline RuleWriter match_foreign_frame(RuleWriter rule) {
  return rule.match_metadata(NFT_META_IIFTYPE, std::uint16_t{ARPHRD_ETHER})
      .load_payload(NFT_PAYLOAD_LL_HEADER, 0, sizeof(MacAddress))
      .compare_set(NFT_CMP_NEQ, kBridgeAddressSet);
}

/// Matches an ICMPv6 error to a locator whose quoted packet has `next_header`.
inline RuleWriter match_error_to_locator(RuleWriter rule, std::uint8_t next_header) {
  return rule.match_prefix(AddressField::kDestination, kLocatorSpace)
      .match_icmpv6_error()
      .load_payload(NFT_PAYLOAD_TRANSPORT_HEADER, sizeof(icmp6_hdr) + offsetof(ip6_hdr, ip6_nxt), 1)
      .compare_value(NFT_CMP_EQ, next_header);
}

}  // namespace vento

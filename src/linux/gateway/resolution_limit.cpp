#include "gateway/resolution_limit.hpp"

namespace vento {
namespace {

constexpr const char* kUnansweredChain = "check_unanswered";
constexpr const char* kLimitChain = "limit_resolutions";
/// With the entries for the solicited-node groups, that is half of the default gc_thresh3.
constexpr std::uint8_t kDestinationBitCount = 8;
constexpr Duration kResolutionTime = 4s;

}  // namespace

void queue_resolution_limit(NftablesTable& table, const EdgePolicy& policy) {
  table.queue_chain(kLimitChain);
  RuleWriter other_input = table.queue_rule(kLimitChain);
  if (!policy.lan_interface.empty())
    other_input.match_metadata(NFT_META_IIFNAME, pad_name(policy.lan_interface), NFT_CMP_NEQ);
  match_mesh_interface(other_input, NFT_META_IIFNAME, NFT_CMP_NEQ).set_verdict(NFT_RETURN);
  for (const auto& [set, is_ipv4] : {std::pair{"resolved_ipv6", false}, {"resolved_ipv4", true}}) {
    table.queue_dynamic_set(set, is_ipv4 ? kIpv4AddressType : kIpv6AddressType, is_ipv4 ? 4 : 16,
                            1U << kDestinationBitCount);
    table.queue_rule(kLimitChain).record_destination(is_ipv4, set, kResolutionTime).set_verdict(NFT_RETURN);
  }
  table.queue_rule(kLimitChain).drop_packet();

  table.queue_chain(kUnansweredChain);
  std::set<Ipv6Prefix> prefixes = policy.local_prefixes;
  if (!policy.lan_interface.empty()) prefixes.insert(policy.stable_prefix);
  for (const Ipv6Prefix& prefix : prefixes) {
    // The next hop lies in the prefix if that is on a link, and a bridged frame has no route.
    if (prefix.length < 128 - kDestinationBitCount)
      table.queue_rule(kUnansweredChain)
          .match_prefix(AddressField::kDestination, prefix)
          .match_next_hop(prefix)
          .set_verdict(NFT_GOTO, kLimitChain);
  }
  table.queue_rule(kPostroutingChain)
      .match_connection_status(IPS_SEEN_REPLY, 0)
      .set_verdict(NFT_JUMP, kUnansweredChain);
}

}  // namespace vento

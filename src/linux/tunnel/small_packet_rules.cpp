#include "tunnel/small_packet_rules.hpp"

#include <linux/fib_rules.h>

#include "os/special_prefixes.hpp"
#include "tunnel/devices.hpp"

namespace vento {
namespace {

constexpr std::uint32_t kSmallPacketMark = 1U << 27;
constexpr std::uint32_t kMaxSmallPacketSize = 1280 - kTunnelOverhead;
/// After the edge rules, and before the transit rules.
constexpr std::uint32_t kSmallPacketRulePriority = 32763;
/// After the destination translation.
constexpr int kSmallPacketChainPriority = 0;

void queue_marking_chains(NftablesTable& table, const Ipv6Prefix& stable_prefix) {
  const auto add_rule = [&](const char* chain) {
    return RuleWriter(table.queue_rule(chain)
                          .match_prefix(AddressField::kDestination, kLocatorSpace, NFT_CMP_NEQ)
                          .match_sizes(0, kMaxSmallPacketSize));
  };
  table.queue_creation();
  table.queue_base_chain("prerouting", NF_INET_PRE_ROUTING, kSmallPacketChainPriority);
  table.queue_base_chain("output", NF_INET_LOCAL_OUT, kSmallPacketChainPriority, "route");
  // Another program may have copied the connection mark, in which this bit has another meaning.
  // Packets that are not routed to the lookup device keep their marks, on which other routing rules may
  // depend.
  table.queue_rule("prerouting")
      .match_prefix(AddressField::kDestination, kLocatorSpace, NFT_CMP_NEQ)
      .load_route_interface(AddressField::kDestination)
      .compare_value(NFT_CMP_EQ, pad_name(kLookupDeviceName))
      .set_packet_mark(kSmallPacketMark, 0);
  // With that bit, a session's route in kSmallPacketTable would also win over longer routes of the main
  // table.
  table.queue_rule("prerouting")
      .load_metadata(NFT_META_MARK)
      .match_any_bit(kSmallPacketMark)
      .load_route_interface(AddressField::kDestination)
      .compare_value(NFT_CMP_NEQ, pad_name(kTunnelDeviceName))
      .load_route_interface(AddressField::kDestination, NFTA_FIB_F_MARK)
      .compare_value(NFT_CMP_EQ, pad_name(kTunnelDeviceName))
      .set_packet_mark(kSmallPacketMark, 0);
  table.queue_rule("output")
      .match_metadata(NFT_META_OIFNAME, pad_name(kLookupDeviceName))
      .set_packet_mark(kSmallPacketMark, 0);
  // This route lookup ignores the transit rules, so it would find the own session for other nodes' packets.
  for (const auto& [field, prefix] :
       {std::pair{AddressField::kDestination, kStableSpace}, {AddressField::kSource, stable_prefix}}) {
    add_rule("prerouting")
        .match_prefix(field, prefix)
        .load_route_interface(AddressField::kDestination)
        .compare_value(NFT_CMP_EQ, pad_name(kLookupDeviceName))
        .set_packet_mark_bits(kSmallPacketMark);
  }
  add_rule("output")
      .match_metadata(NFT_META_OIFNAME, pad_name(kLookupDeviceName))
      .set_packet_mark_bits(kSmallPacketMark);
  table.queue_unmarking_chain(kSmallPacketMark);
}

void set_routing_rule(bool is_present) {
  NetlinkClient client(NETLINK_ROUTE);
  nlmsghdr& message = client.queue_request(
      is_present ? RTM_NEWRULE : RTM_DELRULE, is_present ? NLM_F_CREATE | NLM_F_EXCL : 0,
      fib_rule_hdr{.family = AF_INET6, .table = kSmallPacketTable, .action = FR_ACT_TO_TBL});
  put_attribute(message, FRA_PRIORITY, kSmallPacketRulePriority);
  put_attribute(message, FRA_PROTOCOL, kTunnelRouteProtocol);
  put_attribute(message, FRA_FWMARK, kSmallPacketMark);
  put_attribute(message, FRA_FWMASK, kSmallPacketMark | kFormerGatewayMark);
  execute_requests(client, "cannot set the rule for small packets", is_present ? EEXIST : ENOENT);
}

}  // namespace

void SmallPacketRules::set_active(bool is_active, const Ipv6Prefix& stable_prefix) {
  if (is_active_ == false && !is_active) return;
  if (!table_) table_.emplace("vento_small", "small packets need the daemon (needs CONFIG_NFT_FIB_INET)");
  const bool was_active = std::exchange(is_active_, std::nullopt) == true;
  const bool is_present = table_->is_present();
  if (is_active || was_active || is_present) {
    set_routing_rule(is_active);
    if (!is_active || !was_active || stable_prefix != stable_prefix_ || table_->has_changed()) {
      table_->begin_transaction();
      if (is_present) table_->queue_request(NFT_MSG_DELTABLE);
      if (is_active) queue_marking_chains(*table_, stable_prefix);
      table_->commit_transaction();
      table_->record_content();
    }
  }
  is_active_ = is_active;
  stable_prefix_ = stable_prefix;
  if (!is_active) table_.reset();
}

}  // namespace vento

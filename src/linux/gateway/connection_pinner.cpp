#include "gateway/connection_pinner.hpp"

#include <linux/fib_rules.h>
#include <linux/netfilter/nfnetlink_conntrack.h>

#include "gateway/edge_matches.hpp"
#include "gateway/gateway_route_table.hpp"
#include "gateway/ipv4_lease_table.hpp"
#include "kernel/route_table.hpp"
#include "tunnel/devices.hpp"

namespace vento {
namespace {

/// The bits of a connection's mark. A connection that predates the table is in slot 0.
constexpr std::uint32_t kSlotBit = 1U << 24;
constexpr std::uint32_t kHandshakeBit = 1U << 25;
constexpr std::uint32_t kIpv4Bit = 1U << 26;
/// The packet mark that selects the hop-by-hop default route.
constexpr std::uint32_t kBypassMark = 1U << 29;
/// Directly before the transit rules.
constexpr std::uint32_t kSlotRulePriority = 32763;
/// Before the masquerading of the edge firewall, whose connections end with the leased address.
constexpr int kPinnedTranslationPriority = 109;

constexpr std::uint32_t get_packet_mark(std::uint32_t slot) { return kSlotBit << slot; }

/// Returns whether some connections take another route than the session's.
bool has_second_route(const ConnectionPinner::State& state) {
  return state[0].is_bypassed || state[0].has_former_gateway || state[1].has_former_gateway;
}

/// Passes the packets that `add_rule` matches to `chain`, if their route is that of a session.
void queue_session_jumps(const std::function<RuleWriter(const char*)>& add_rule, const char* chain) {
  for (const char* device : {kTunnelDeviceName, kLookupDeviceName}) {
    add_rule("prerouting")
        .load_route_interface(AddressField::kDestination)
        .compare_value(NFT_CMP_EQ, pad_name(device))
        .set_verdict(NFT_GOTO, chain);
    add_rule("output").match_metadata(NFT_META_OIFNAME, pad_name(device)).set_verdict(NFT_GOTO, chain);
  }
}

}  // namespace

RuleEntry make_bypass_rule() {
  return {.priority = kEdgeRulePriority,
          .table = kTransitTable,
          .protocol = kGatewayRouteProtocol,
          .mark = kBypassMark,
          .mark_mask = kBypassMark};
}

void remove_marked_connections(std::uint32_t mask, std::uint32_t value) {
  NetlinkClient client(NETLINK_NETFILTER);
  nlmsghdr& message = client.queue_request(NFNL_SUBSYS_CTNETLINK << 8 | IPCTNL_MSG_CT_DELETE, 0, nfgenmsg{});
  put_attribute(message, CTA_MARK, htonl(value));
  put_attribute(message, CTA_MARK_MASK, htonl(mask));
  // Without CONFIG_NF_CT_NETLINK, the connections time out instead.
  client.send_requests();
}

ConnectionPinner::ConnectionPinner()
    : table_("vento_pins",
             "cannot keep connections on their gateway (needs CONFIG_NFT_CT, _NAT and _FIB_INET)") {}

void ConnectionPinner::set_state(const State& state, const Ipv6Prefix& stable_prefix,
                                 const std::set<std::string>& mesh_bridges) {
  if (state != state_ || stable_prefix != stable_prefix_ ||
      (state != State{} && (mesh_bridges != mesh_bridges_ || table_.has_changed()))) {
    stable_prefix_.reset();
    mesh_bridges_ = mesh_bridges;
    replace_table(state, stable_prefix);
    if (has_second_route(state)) {
      guard_table_.replace_content([&](NftablesTable& table) { queue_chains(table, state, stable_prefix); });
    } else {
      guard_table_.remove_table();
    }
    if (state[1] != state_[1]) remove_stale_connections(state[1]);
    state_ = state;
    stable_prefix_ = stable_prefix;
  }
  set_rules(false, state[0].has_former_gateway);
  set_rules(true, state[1].has_former_gateway);
}

void ConnectionPinner::replace_table(const State& state, const Ipv6Prefix& stable_prefix) {
  const bool is_present = table_.is_present();
  if (!is_present && state == State{}) return;
  if (is_present) has_rules_.fill(true);
  table_.begin_transaction();
  if (is_present) table_.queue_request(NFT_MSG_DELTABLE);
  if (state != State{}) {
    table_.queue_creation();
    queue_fragment_exemption(table_, mesh_bridges_);
    queue_chains(table_, state, stable_prefix);
  }
  table_.commit_transaction();
  table_.record_content();
}

void ConnectionPinner::queue_chains(NftablesTable& table, const State& state,
                                    const Ipv6Prefix& stable_prefix) {
  table.queue_base_chain("prerouting", NF_INET_PRE_ROUTING, kMarkingPriority);
  table.queue_base_chain("output", NF_INET_LOCAL_OUT, kMarkingPriority, "route");
  const bool marks_packets = has_second_route(state);
  if (marks_packets) table.queue_unmarking_chain(get_packet_mark(0) | get_packet_mark(1) | kBypassMark);
  for (const char* chain : {"prerouting", "output"}) {
    if (!state[0].is_bypassed)
      table.queue_rule(chain)
          .match_metadata(NFT_META_L4PROTO, std::uint8_t{IPPROTO_TCP}, NFT_CMP_NEQ)
          .accept_packet();
    if (!marks_packets)
      table.queue_rule(chain)
          .match_tcp_syn(NFT_CMP_NEQ)
          .match_connection_mark(kHandshakeBit, 0)
          .accept_packet();
  }
  for (const bool is_ipv4 : {false, true}) {
    const GatewaySlots& slots = state.at(is_ipv4 ? 1 : 0);
    if (slots == GatewaySlots{}) continue;
    const char* chain = is_ipv4 ? "pin_ipv4" : "pin_ipv6";
    if (slots.is_bypassed) {
      queue_bypass_rules(table, slots, stable_prefix);
      continue;
    }
    queue_slot_chain(table, chain, is_ipv4, slots);
    queue_reply_rules(table, is_ipv4, slots);
    const auto add_rule = [&](const char* hook_chain) {
      return RuleWriter(table.queue_rule(hook_chain)
                            .match_metadata(NFT_META_L4PROTO, std::uint8_t{IPPROTO_TCP})
                            .match_prefix(AddressField::kSource, is_ipv4 ? kIpv4Space : stable_prefix)
                            .match_prefix(AddressField::kDestination, is_ipv4 ? kIpv4Space : kGlobalSpace));
    };
    // Before its session is confirmed, a connection follows the hop-by-hop route to the same gateway.
    if (!is_ipv4 && slots.slot != 0) {
      for (const char* hook_chain : {"prerouting", "output"})
        add_rule(hook_chain).match_tcp_syn().set_connection_mark(kSlotBit, kSlotBit);
    }
    queue_session_jumps(add_rule, chain);
  }
}

void ConnectionPinner::queue_bypass_rules(NftablesTable& table, const GatewaySlots& slots,
                                          const Ipv6Prefix& stable_prefix) {
  constexpr const char* kChain = "bypass";
  table.queue_chain(kChain);
  table.queue_rule(kChain).match_tcp_syn().set_connection_mark(kSlotBit, (slots.slot ^ 1) * kSlotBit);
  table.queue_rule(kChain)
      .match_metadata(NFT_META_L4PROTO, std::uint8_t{IPPROTO_TCP})
      .match_connection_mark(kSlotBit, slots.slot * kSlotBit)
      .accept_packet();
  table.queue_rule(kChain).set_packet_mark_bits(kBypassMark);
  const auto add_rule = [&](const char* hook_chain) {
    return RuleWriter(table.queue_rule(hook_chain)
                          .match_prefix(AddressField::kSource, stable_prefix)
                          .match_prefix(AddressField::kDestination, kGlobalSpace));
  };
  queue_session_jumps(add_rule, kChain);
}

void ConnectionPinner::queue_reply_rules(NftablesTable& table, bool is_ipv4, const GatewaySlots& slots) {
  const auto add_rule = [&] {
    return RuleWriter(table.queue_rule("prerouting")
                          .match_metadata(NFT_META_IIFNAME, pad_name(kTunnelDeviceName))
                          .match_family(is_ipv4 ? NFPROTO_IPV4 : NFPROTO_IPV6)
                          .match_metadata(NFT_META_L4PROTO, std::uint8_t{IPPROTO_TCP}));
  };
  if (slots.has_former_gateway)
    add_rule()
        .match_connection_mark(kSlotBit, (slots.slot ^ 1) * kSlotBit)
        .set_packet_mark_bits(kFormerGatewayMark);
  add_rule().accept_packet();
}

void ConnectionPinner::queue_slot_chain(NftablesTable& table, const char* chain, bool is_ipv4,
                                        const GatewaySlots& slots) {
  table.queue_chain(chain);
  table.queue_rule(chain).set_connection_mark(kHandshakeBit, 0);
  if (is_ipv4) {
    // A repeated SYN keeps its translation, and so the slot by which remove_stale_connections finds it.
    table.queue_rule(chain)
        .match_tcp_syn()
        .match_connection_mark(kIpv4Bit, 0)
        .set_connection_mark(kSlotBit | kIpv4Bit, slots.slot * kSlotBit | kIpv4Bit);
    table.queue_rule(chain).match_tcp_syn().set_connection_mark(kHandshakeBit, kHandshakeBit);
  } else {
    table.queue_rule(chain).match_tcp_syn().set_connection_mark(kSlotBit | kIpv4Bit, slots.slot * kSlotBit);
  }
  // During a change, a SYN passes chains of both states. The last one must decide both of its marks.
  for (const std::uint32_t slot : {0, 1}) {
    if (slots.has_former_gateway)
      table.queue_rule(chain)
          .match_connection_mark(kSlotBit, slot * kSlotBit)
          .set_packet_mark(get_packet_mark(0) | get_packet_mark(1) | kFormerGatewayMark,
                           get_packet_mark(slot) | (slot == slots.slot ? 0 : kFormerGatewayMark));
  }
  const std::uint32_t address = slots.ipv4_addresses.at(slots.slot);
  if (address == 0) return;
  table.queue_base_chain("translate", NF_INET_POST_ROUTING, kPinnedTranslationPriority, "nat");
  table.queue_rule("translate")
      .match_connection_mark(kIpv4Bit, kIpv4Bit)
      .match_metadata(NFT_META_OIFNAME, pad_name(kTunnelDeviceName))
      .translate_source(make_ipv4_host_prefix(address).address);
}

void ConnectionPinner::set_rules(bool is_ipv4, bool are_present) {
  bool& has_rules = has_rules_.at(is_ipv4 ? 1 : 0);
  if (!std::exchange(has_rules, are_present) && !are_present) return;
  NetlinkClient client(NETLINK_ROUTE);
  for (const std::uint32_t slot : {0, 1}) {
    nlmsghdr& message = client.queue_request(
        are_present ? RTM_NEWRULE : RTM_DELRULE, are_present ? NLM_F_CREATE | NLM_F_EXCL : 0,
        fib_rule_hdr{.family = static_cast<std::uint8_t>(is_ipv4 ? AF_INET : AF_INET6),
                     .action = FR_ACT_TO_TBL});
    put_attribute(message, FRA_TABLE, get_slot_table(slot));
    put_attribute(message, FRA_PRIORITY, kSlotRulePriority);
    put_attribute(message, FRA_PROTOCOL, kGatewayRouteProtocol);
    put_attribute(message, FRA_FWMARK, get_packet_mark(slot));
    put_attribute(message, FRA_FWMASK, get_packet_mark(slot));
  }
  execute_requests(client, "cannot set the rules of a former gateway", are_present ? EEXIST : ENOENT);
}

void ConnectionPinner::remove_stale_connections(const GatewaySlots& slots) const {
  for (const std::uint32_t slot : {0, 1}) {
    const std::uint32_t previous_address = state_[1].ipv4_addresses.at(slot);
    const bool is_address_kept = previous_address == slots.ipv4_addresses.at(slot);
    if (previous_address == 0 || (is_address_kept && slot == slots.slot)) continue;
    // The next SYN of an unanswered handshake must get the translation of the present gateway.
    const std::uint32_t required_bits = kIpv4Bit | (is_address_kept ? kHandshakeBit : 0);
    remove_marked_connections(required_bits | kSlotBit, required_bits | slot * kSlotBit);
  }
}

}  // namespace vento

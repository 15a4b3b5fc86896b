#include "gateway/connection_pinner.hpp"

#include <linux/fib_rules.h>

#include "gateway/edge_matches.hpp"
#include "gateway/gateway_route_table.hpp"
#include "gateway/ipv4_lease_table.hpp"
#include "gateway/tracked_connections.hpp"
#include "kernel/route_table.hpp"
#include "tunnel/devices.hpp"

namespace vento {
namespace {

using enum AddressField;

/// The slot in the mark of an IPv6 TCP connection. One that predates the table is in slot 0. The mark of a
/// UDP flow has the packet mark of its slot instead, and one without either bit is not pinned.
constexpr std::uint32_t kSlotBit = 1U << 24;
/// The packet mark that selects the hop-by-hop default route.
constexpr std::uint32_t kBypassMark = 1U << 29;
/// Directly before the transit rules.
constexpr std::uint32_t kSlotRulePriority = 32763;
/// Before the masquerading of the edge firewall, whose connections end with the leased address.
constexpr int kPinnedTranslationPriority = 109;
/// The connections of a former gateway are released this long after so many of its UDP packets have left,
/// unless a packet returns.
constexpr Duration kReleaseDelay = 500ms;
constexpr std::uint64_t kMinUnansweredCount = 3;

/// The IPv4 flows that have recently sent through the former gateway, without answered TCP connections.
constexpr const char* kFormerFlowSet = "former_flows";
constexpr std::uint32_t kMaxFormerFlowCount = 512;
constexpr Duration kFormerFlowLifetime = 2 * kReleaseDelay;

constexpr const char* kOutputChain = "output";
constexpr std::array kHookChains{kPreroutingChain, kOutputChain};
/// For IPv6 and IPv4.
constexpr std::array kFormerSentCounters{"former_sent_ipv6", "former_sent_ipv4"};
constexpr std::array kFormerReceivedCounters{"former_received_ipv6", "former_received_ipv4"};

constexpr std::uint32_t get_packet_mark(std::uint32_t slot) { return kSlotBit << slot; }
constexpr std::uint32_t kSlotMarks = get_packet_mark(0) | get_packet_mark(1);

/// Returns whether some connections take another route than the session's.
bool has_second_route(const GatewaySlots& slots) { return slots.is_bypassed || slots.has_former_gateway; }

RuleWriter match_protocol(RuleWriter rule, std::uint8_t protocol) {
  return rule.match_metadata(NFT_META_L4PROTO, protocol);
}

RuleWriter match_internet_packet(RuleWriter rule, const Ipv6Prefix& stable_prefix) {
  return rule.match_prefix(kSource, stable_prefix).match_prefix(kDestination, kGlobalSpace);
}

RuleWriter mark_slot(RuleWriter rule, const GatewaySlots& slots, std::uint32_t slot) {
  return rule.set_packet_mark(kSlotMarks | kFormerGatewayMark,
                              get_packet_mark(slot) | (slot == slots.slot ? 0 : kFormerGatewayMark));
}

void mark_former_reply(RuleWriter rule, bool is_ipv4) {
  rule.match_metadata(NFT_META_IIFNAME, pad_name(kTunnelDeviceName))
      .set_packet_mark(kFormerGatewayMark, kFormerGatewayMark)
      // The modem of a dead line answers with errors.
      .match_connection_states(kEstablishedState)
      .count_packet(kFormerReceivedCounters.at(is_ipv4 ? 1 : 0));
}

/// Passes the packets that `add_rule` matches to `chain`, if their route is that of a session.
void queue_session_jumps(const std::function<RuleWriter(const char*)>& add_rule, const char* chain) {
  for (const char* device : {kTunnelDeviceName, kLookupDeviceName}) {
    add_rule(kPreroutingChain)
        .load_route_interface(kDestination)
        .compare_value(NFT_CMP_EQ, pad_name(device))
        .set_verdict(NFT_GOTO, chain);
    add_rule(kOutputChain).match_metadata(NFT_META_OIFNAME, pad_name(device)).set_verdict(NFT_GOTO, chain);
  }
}

/// The kernel passes only the first packet of a connection through these chains.
void queue_recording_chains(NftablesTable& table, const ConnectionPinner::State& state,
                            const ConnectionPinner::Site& site) {
  constexpr const char* kRecordChain = "record";
  constexpr const char* kTranslateChain = "translate";
  // Another program's translation would skip a later chain.
  table.queue_base_chain(kRecordChain, NF_INET_POST_ROUTING, kMarkingPriority, "nat");
  const auto add_rule = [&](std::uint8_t protocol) {
    return match_internet_packet(match_protocol(table.queue_rule(kRecordChain), protocol),
                                 site.stable_prefix);
  };
  // With a second route, the chain that selects the route of a SYN also records it.
  if (state[0].slot != 0 && !has_second_route(state[0]))
    add_rule(IPPROTO_TCP).set_connection_mark(kSlotBit, kSlotBit);
  for (const char* device : {kTunnelDeviceName, kLookupDeviceName}) {
    add_rule(IPPROTO_UDP)
        .match_metadata(NFT_META_OIFNAME, pad_name(device))
        .set_connection_mark(kSlotMarks, get_packet_mark(state[0].slot));
  }
  // The flow that starts a session follows the hop-by-hop route to the same gateway.
  for (const Ipv6Prefix& prefix : site.fixed_prefixes)
    table.queue_rule(kRecordChain).match_prefix(kDestination, prefix).accept_packet();
  add_rule(IPPROTO_UDP)
      .match_next_hop(kDaemonLinkLocalSpace)
      .set_connection_mark(kSlotMarks, get_packet_mark(state[0].slot));
  const std::uint32_t lease = state[1].ipv4_addresses.at(state[1].slot);
  if (lease == 0) return;
  table.queue_base_chain(kTranslateChain, NF_INET_POST_ROUTING, kPinnedTranslationPriority, "nat");
  for (const std::uint8_t protocol : {IPPROTO_TCP, IPPROTO_UDP}) {
    RuleWriter rule = match_protocol(
        match_ipv4_interface(table.queue_rule(kTranslateChain), NFT_META_OIFNAME, kTunnelDeviceName),
        protocol);
    // The edge firewall then renews the translation if the flow gets another route.
    if (protocol == IPPROTO_UDP) rule.set_connection_mark(kTranslatedBit, kTranslatedBit);
    rule.translate_source(make_ipv4_host_prefix(lease).address);
  }
}

void queue_ipv4_marks(NftablesTable& table, const GatewaySlots& slots) {
  const auto add_rule = [&](const char* chain, std::uint32_t slot, std::uint8_t direction) {
    return RuleWriter(table.queue_rule(chain)
                          .match_connection_source(
                              IP_CT_DIR_REPLY, make_ipv4_host_prefix(slots.ipv4_addresses.at(slot)).address)
                          .match_connection_direction(direction)
                          .match_connection_status(IPS_CONFIRMED, IPS_CONFIRMED));
  };
  const std::uint32_t former_slot = slots.slot ^ 1;
  table.queue_dynamic_set(kFormerFlowSet, Ipv4Flow::kKeyType, sizeof(Ipv4Flow), kMaxFormerFlowCount);
  for (const char* chain : kHookChains) {
    // The default route changes after this table, and one segment through the wrong gateway draws a reset.
    mark_slot(match_protocol(add_rule(chain, slots.slot, IP_CT_DIR_ORIGINAL), IPPROTO_TCP), slots,
              slots.slot);
    match_protocol(mark_slot(add_rule(chain, former_slot, IP_CT_DIR_ORIGINAL), slots, former_slot),
                   IPPROTO_UDP)
        .count_packet(kFormerSentCounters[1])
        .record_flow(kFormerFlowSet, kFormerFlowLifetime);
    match_protocol(add_rule(chain, former_slot, IP_CT_DIR_ORIGINAL), IPPROTO_TCP)
        .match_connection_status(IPS_SEEN_REPLY, 0)
        .record_flow(kFormerFlowSet, kFormerFlowLifetime);
  }
  mark_former_reply(add_rule(kPreroutingChain, former_slot, IP_CT_DIR_REPLY), true);
}

void queue_ipv6_marks(NftablesTable& table, const GatewaySlots& slots, const ConnectionPinner::Site& site,
                      bool retains_flows) {
  const Ipv6Prefix& stable_prefix = site.stable_prefix;
  constexpr const char* kTcpChain = "pin_tcp";
  constexpr const char* kUdpChain = "pin_udp";
  const std::uint32_t former_slot = slots.slot ^ 1;
  // Another program may have removed the rules of the slots, and one segment through the present gateway
  // draws a reset.
  table.queue_base_chain(kPostroutingChain, NF_INET_POST_ROUTING, kMarkingPriority);
  table.queue_rule(kPostroutingChain)
      .load_metadata(NFT_META_MARK)
      .match_any_bit(kFormerGatewayMark)
      .load_metadata(NFT_META_MARK)
      .match_any_bit(get_packet_mark(former_slot))
      .match_next_hop({slots.slot == 0 ? kTunnelNextHop : kSecondSlotNextHop, 128})
      .match_prefix(kSource, stable_prefix)
      .match_prefix(kDestination, kGlobalSpace)
      .drop_packet();
  table.queue_chain(kTcpChain);
  table.queue_rule(kTcpChain).match_tcp_syn().set_connection_mark(kSlotBit, slots.slot * kSlotBit);
  // During a change, a SYN passes chains of both states. The last one must decide both of its marks.
  for (const std::uint32_t slot : {0, 1})
    mark_slot(table.queue_rule(kTcpChain).match_connection_mark(kSlotBit, slot * kSlotBit), slots, slot);
  table.queue_chain(kUdpChain);
  if (retains_flows) {
    mark_slot(table.queue_rule(kUdpChain), slots, former_slot).count_packet(kFormerSentCounters[0]);
  } else {
    table.queue_rule(kUdpChain).set_connection_mark(kSlotMarks, get_packet_mark(slots.slot));
  }

  const auto add_tcp_rule = [&](const char* chain) {
    return match_protocol(table.queue_rule(chain).match_family(NFPROTO_IPV6), IPPROTO_TCP);
  };
  const auto add_former_udp_rule = [&](const char* chain) {
    return RuleWriter(match_protocol(table.queue_rule(chain).match_family(NFPROTO_IPV6), IPPROTO_UDP)
                          .match_connection_mark(kSlotMarks, get_packet_mark(former_slot)));
  };
  // A node with a LAN has always tracked its connections, so one without an entry has lost it in a flush.
  // Most are those of the present gateway.
  for (const char* chain : kHookChains) {
    if (!site.has_lan || slots.slot == 0) break;
    for (const auto& [own, remote] : {std::pair{kSource, kDestination}, {kDestination, kSource}}) {
      add_tcp_rule(chain)
          .match_connection_status(IPS_CONFIRMED, 0)
          .match_prefix(own, stable_prefix)
          .match_prefix(remote, kGlobalSpace)
          .set_connection_mark(kSlotBit, kSlotBit);
    }
  }
  mark_former_reply(add_tcp_rule(kPreroutingChain).match_connection_mark(kSlotBit, former_slot * kSlotBit),
                    false);
  mark_former_reply(add_former_udp_rule(kPreroutingChain), false);
  // Before its session is confirmed, a connection follows the hop-by-hop route to the same gateway.
  for (const char* chain : kHookChains) {
    if (slots.slot != 0)
      match_internet_packet(table.queue_rule(chain).match_tcp_syn(), stable_prefix)
          .set_connection_mark(kSlotBit, kSlotBit);
  }
  queue_session_jumps(
      [&](const char* chain) { return match_internet_packet(add_tcp_rule(chain), stable_prefix); },
      kTcpChain);
  queue_session_jumps(
      [&](const char* chain) { return match_internet_packet(add_former_udp_rule(chain), stable_prefix); },
      kUdpChain);
}

void queue_bypass_marks(NftablesTable& table, const GatewaySlots& slots, const Ipv6Prefix& stable_prefix) {
  constexpr const char* kChain = "bypass";
  table.queue_chain(kChain);
  table.queue_rule(kChain).match_tcp_syn().set_connection_mark(kSlotBit, (slots.slot ^ 1) * kSlotBit);
  match_protocol(table.queue_rule(kChain), IPPROTO_TCP)
      .match_connection_mark(kSlotBit, slots.slot * kSlotBit)
      .accept_packet();
  table.queue_rule(kChain).set_packet_mark_bits(kBypassMark);
  queue_session_jumps(
      [&](const char* chain) { return match_internet_packet(table.queue_rule(chain), stable_prefix); },
      kChain);
}

void queue_chains(NftablesTable& table, const ConnectionPinner::State& state,
                  const ConnectionPinner::Site& site, bool retains_ipv6_flows) {
  queue_recording_chains(table, state, site);
  if (std::ranges::none_of(state, has_second_route)) return;
  table.queue_base_chain(kPreroutingChain, NF_INET_PRE_ROUTING, kMarkingPriority);
  table.queue_base_chain(kOutputChain, NF_INET_LOCAL_OUT, kMarkingPriority, "route");
  table.queue_unmarking_chain(kSlotMarks | kBypassMark);
  for (const char* chain : kHookChains)
    match_untracked_locator_packet(table.queue_rule(chain)).accept_packet();
  for (const auto& counters : {kFormerSentCounters, kFormerReceivedCounters}) {
    for (const char* counter : counters) table.queue_counter(counter);
  }
  if (state[1].has_former_gateway) queue_ipv4_marks(table, state[1]);
  if (state[0].is_bypassed) {
    queue_bypass_marks(table, state[0], site.stable_prefix);
  } else if (state[0].has_former_gateway) {
    queue_ipv6_marks(table, state[0], site, retains_ipv6_flows);
  }
}

bool needs_table(const ConnectionPinner::State& state, const ConnectionPinner::Site& site) {
  return site.has_lan || state != ConnectionPinner::State{};
}

}  // namespace

RuleEntry make_bypass_rule() {
  return {.priority = kEdgeRulePriority,
          .table = kTransitTable,
          .protocol = kGatewayRouteProtocol,
          .mark = kBypassMark,
          .mark_mask = kBypassMark};
}

ConnectionPinner::ConnectionPinner()
    : table_("vento_pins",
             "cannot keep connections on their gateway (needs CONFIG_NFT_CT, _NAT and _FIB_INET)") {}

void ConnectionPinner::set_state(Instant now, const State& state, const Site& site) {
  for (const bool is_ipv4 : {false, true}) {
    if (state == state_) {
      poll_retention(now, is_ipv4);
    } else {
      apply_change(is_ipv4, state.at(is_ipv4 ? 1 : 0));
    }
  }
  if (state != state_ || site != site_ || retains_ipv6_flows_ != retentions_[0].has_value() ||
      (needs_table(state, site) && table_.has_changed())) {
    site_.reset();
    retains_ipv6_flows_ = retentions_[0].has_value();
    replace_tables(state, site);
    released_flow_keys_.clear();
    // The new table's counters are 0.
    for (std::optional<Retention>& retention : retentions_) {
      if (retention) retention->sent_count = retention->received_count = 0;
    }
    state_ = state;
    site_ = site;
  }
  for (const bool is_ipv4 : {false, true}) set_rules(is_ipv4, state.at(is_ipv4 ? 1 : 0).has_former_gateway);
}

void ConnectionPinner::replace_tables(const State& state, const Site& site) {
  if (const bool is_present = table_.is_present(); is_present || needs_table(state, site)) {
    if (is_present) has_rules_.fill(true);
    table_.begin_transaction();
    if (is_present) table_.queue_request(NFT_MSG_DELTABLE);
    if (needs_table(state, site)) {
      table_.queue_creation();
      queue_fragment_exemption(table_, site.mesh_bridges);
      queue_chains(table_, state, site, retains_ipv6_flows_);
    }
    table_.commit_transaction();
    table_.record_content();
  }
  if (std::ranges::any_of(state, has_second_route)) {
    guard_table_.replace_content(
        [&](NftablesTable& table) { queue_chains(table, state, site, retains_ipv6_flows_); });
  } else {
    guard_table_.remove_table();
  }
}

void ConnectionPinner::apply_change(bool is_ipv4, const GatewaySlots& slots) {
  const GatewaySlots previous = state_ ? state_->at(is_ipv4 ? 1 : 0) : slots;
  for (const std::uint32_t lease : previous.ipv4_addresses) {
    if (lease != 0 && std::ranges::count(slots.ipv4_addresses, lease) == 0)
      queued_removals_.emplace_back([lease] { remove_lease_connections(lease); });
  }
  std::optional<Retention>& retention = retentions_.at(is_ipv4 ? 1 : 0);
  const bool is_new_gateway = slots.slot != previous.slot;
  // Without a former gateway, no chain gives its flows the present slot.
  if (!is_ipv4 && !slots.has_former_gateway && (retention || (is_new_gateway && previous.has_former_gateway)))
    queued_removals_.emplace_back(
        [mark = get_packet_mark(slots.slot ^ 1)] { remove_marked_ipv6_flows(mark); });
  // What a previous daemon has not released stays.
  const bool is_retained = slots.has_former_gateway && !slots.is_drain_overdue &&
                           (!state_ || (is_new_gateway ? slots.is_voluntary : retention.has_value()));
  retention = is_retained ? std::optional(Retention{}) : std::nullopt;
}

void ConnectionPinner::remove_connections(Instant now) {
  for (const auto& remove : std::exchange(queued_removals_, {})) remove();
  if (!state_ || !state_->at(1).has_former_gateway || retentions_[1] || now < next_flow_read_) return;
  next_flow_read_ = now + kFormerFlowLifetime / 10;
  std::vector<Ipv4Flow> flows;
  // A released flow stays in the set for kFormerFlowLifetime, and may have no entry meanwhile.
  const std::set<Bytes> previous_keys = std::exchange(released_flow_keys_, {});
  for (const Bytes& key : table_.read_elements(kFormerFlowSet)) {
    released_flow_keys_.insert(key);
    if (!previous_keys.contains(key))
      std::memcpy(&flows.emplace_back(), key.data(), std::min(key.size(), sizeof(Ipv4Flow)));
  }
  release_flows(flows, state_->at(1).ipv4_addresses.at(state_->at(1).slot ^ 1));
}

void ConnectionPinner::poll_retention(Instant now, bool is_ipv4) {
  const int family = is_ipv4 ? 1 : 0;
  std::optional<Retention>& retention = retentions_.at(family);
  if (!retention) return;
  const Retention counts{table_.read_packet_count(kFormerSentCounters.at(family)),
                         table_.read_packet_count(kFormerReceivedCounters.at(family))};
  if (counts.received_count != retention->received_count) {
    retention = counts;
  } else if (now >= retention->release_time) {
    retention.reset();
  } else if (counts.sent_count >= retention->sent_count + kMinUnansweredCount) {
    retention->release_time = std::min(retention->release_time, now + kReleaseDelay);
  }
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

}  // namespace vento

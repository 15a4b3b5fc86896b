#include "gateway/source_translation.hpp"

#include "gateway/edge_filter.hpp"
#include "gateway/ipv4_lease_table.hpp"

namespace vento {
namespace {

constexpr const char* kTranslationChain = "translate";
constexpr const char* kCheckChain = "check_translation";
constexpr const char* kStaleChain = "mark_stale";

/// The first case that matches a packet applies.
struct TranslationCase {
  std::function<RuleWriter(RuleWriter)> match_packet;
  /// No value if the packet keeps its source.
  std::optional<Translation> translation;
};

void append_ipv4_cases(const EdgePolicy& policy, std::vector<TranslationCase>& cases) {
  const auto add_tunnel_case = [&](std::uint32_t key) {
    cases.push_back(
        {[=](const RuleWriter& rule) { return match_ipv4_interface(rule, key, kTunnelDeviceName); },
         Translation{}});
  };
  add_tunnel_case(NFT_META_OIFNAME);
  std::vector<std::string> input_names{kTunnelDeviceName};
  if (!policy.lan_interface.empty() && (!policy.ipv4.is_router || policy.ipv4.is_gateway))
    input_names.push_back(policy.lan_interface);
  for (const Translation& translation : policy.ipv4.translations) {
    for (const std::string& name : input_names) {
      cases.push_back({[&translation, name](const RuleWriter& rule) {
                         return match_ipv4_interface(rule, NFT_META_IIFNAME, name)
                             .match_metadata(NFT_META_OIFNAME, pad_name(translation.interface_name));
                       },
                       translation});
    }
  }
  add_tunnel_case(NFT_META_IIFNAME);
  if (policy.ipv4.mesh_translations.empty()) return;
  const auto match_lan_packet = [&policy](const RuleWriter& rule) {
    return match_ipv4_interface(rule, NFT_META_IIFNAME, policy.lan_interface)
        .match_metadata(NFT_META_OIFNAME, pad_name(policy.ipv4.mesh_translations.front().interface_name));
  };
  for (const Ipv6Prefix& prefix : kPrivateIpv4Prefixes) {
    cases.push_back({[=](const RuleWriter& rule) {
      return match_lan_packet(rule).match_prefix(AddressField::kDestination, prefix);
    }});
  }
  for (const Translation& translation : policy.ipv4.mesh_translations)
    cases.push_back({match_lan_packet, translation});
}

void append_ipv6_cases(const EdgePolicy& policy, std::vector<TranslationCase>& cases) {
  using enum AddressField;
  for (const Ipv6Prefix& space : kMeshSpaces)
    cases.push_back({[=](RuleWriter rule) { return rule.match_prefix(kDestination, space); }});
  for (const GatewayPrefix& entry : policy.gateway_prefixes) {
    cases.push_back({[&](RuleWriter rule) {
      return match_mesh_next_hop(rule.match_prefix(kDestination, entry.prefix), policy);
    }});
    if (entry.needs_locator)
      cases.back().translation = {.source = policy.stable_prefix, .address = policy.locator};
  }
  cases.push_back({[&](const RuleWriter& rule) { return match_mesh_next_hop(rule, policy); }});
  for (const Translation& translation : policy.translations) {
    cases.push_back({[&](RuleWriter rule) {
                       return rule.match_metadata(NFT_META_OIFNAME, pad_name(translation.interface_name))
                           .match_prefix(kDestination, translation.prefix);
                     },
                     translation});
  }
  for (const Ipv6Prefix& prefix : policy.fixed_prefixes) {
    cases.push_back({[&](const RuleWriter& rule) {
                       return match_mesh_interface(rule, NFT_META_OIFNAME, NFT_CMP_NEQ)
                           .match_prefix(kDestination, prefix);
                     },
                     Translation{.source = policy.stable_prefix, .spares_answered_flows = true}});
  }
  cases.push_back({[](RuleWriter rule) { return rule.match_family(NFPROTO_IPV6); }});
}

/// Matches the packets to which the translation of `entry` applies, by their untranslated source.
RuleWriter match_untranslated_packet(RuleWriter rule, const TranslationCase& entry) {
  if (entry.translation && entry.translation->source)
    rule.match_prefix(AddressField::kSource, *entry.translation->source);
  return entry.match_packet(rule);
}

/// Accepts the packets that belong neither to the mesh nor to the LAN.
void queue_exemptions(NftablesTable& table, const char* chain, const EdgePolicy& policy) {
  table.queue_rule(chain).match_connection_mark(kUncheckedOriginBit, kUncheckedOriginBit).accept_packet();
  for (const std::string& name : policy.mesh_bridges)
    match_bridged_frame(table.queue_rule(chain), name).accept_packet();
  match_external_address(table.queue_rule(chain), AddressField::kSource)
      .match_connection_mark(kTranslatedBit, 0)
      .accept_packet();
}

void queue_stale_chain(NftablesTable& table) {
  const auto add_rule = [&] { return table.queue_rule(kStaleChain); };
  table.queue_counter(kStalePacketCounter);
  table.queue_chain(kStaleChain);
  // Every gateway serves a locator, and a restart may hide for a moment that this one needs it.
  add_rule()
      .match_connection_mark(kTranslatedBit, kTranslatedBit)
      .match_prefix(AddressField::kSource, kLocatorSpace)
      .match_local_address(AddressField::kSource)
      .match_next_hop(kDaemonLinkLocalSpace)
      .accept_packet();
  // Another source would reset the connection, whose address may be only deprecated, or may return.
  add_rule()
      .match_metadata(NFT_META_L4PROTO, std::uint8_t{IPPROTO_TCP})
      .match_connection_status(IPS_SRC_NAT | IPS_SEEN_REPLY, IPS_SRC_NAT | IPS_SEEN_REPLY)
      .accept_packet();
  add_rule()
      .set_connection_mark(kStaleTranslationBit, kStaleTranslationBit)
      .count_packet(kStalePacketCounter);
  add_rule().match_connection_mark(kTranslatedBit, 0).drop_packet();
}

void queue_check_rules(NftablesTable& table, const TranslationCase& entry) {
  const auto add_rule = [&] { return table.queue_rule(kCheckChain); };
  std::vector<Ipv6Address> valid_sources;
  if (const auto& translation = entry.translation) {
    match_untranslated_packet(add_rule().match_connection_mark(kTranslatedBit, 0), entry)
        .match_connection_status(IPS_SRC_NAT | (translation->spares_answered_flows ? IPS_SEEN_REPLY : 0), 0)
        .set_verdict(NFT_GOTO, kStaleChain);
    valid_sources =
        translation->address ? std::vector{*translation->address} : translation->preferred_addresses;
  }
  if (!entry.translation || !valid_sources.empty()) {
    RuleWriter rule = entry.match_packet(add_rule().match_connection_mark(kTranslatedBit, kTranslatedBit));
    for (const Ipv6Address& address : valid_sources)
      rule.match_prefix(AddressField::kSource, {address, 128}, NFT_CMP_NEQ);
    // For a unique local destination, the kernel prefers a unique local source.
    if (entry.translation && !entry.translation->address && !is_ipv4_prefix(entry.translation->prefix))
      rule.match_prefix(AddressField::kDestination, kGlobalSpace);
    rule.set_verdict(NFT_GOTO, kStaleChain);
  } else {
    // The kernel ends a masquerading with its address only if that was on the output interface.
    entry.match_packet(add_rule().match_connection_mark(kTranslatedBit, kTranslatedBit))
        .match_local_address(AddressField::kSource, NFT_CMP_NEQ)
        .set_verdict(NFT_GOTO, kStaleChain);
  }
  entry.match_packet(add_rule()).accept_packet();
}

/// Accepts the most frequent packets, for which no case can find a stale translation.
void queue_valid_source_rules(NftablesTable& table, const EdgePolicy& policy) {
  const auto accept_source = [&](const Ipv6Prefix& source, const std::string& interface_name) {
    table.queue_rule(kCheckChain)
        .match_prefix(AddressField::kSource, source)
        .match_metadata(NFT_META_OIFNAME, pad_name(interface_name))
        .accept_packet();
  };
  for (const auto* translations : {&policy.translations, &policy.ipv4.translations}) {
    for (const Translation& translation : *translations) {
      const auto has_other_sources = [&](const Translation& other) {
        return other.interface_name == translation.interface_name && other.address;
      };
      const bool is_default = translation.prefix == kDefaultPrefix || translation.prefix == kIpv4Space;
      if (!is_default || policy.mesh_interfaces.contains(translation.interface_name) ||
          std::ranges::any_of(*translations, has_other_sources) ||
          &*std::ranges::find(*translations, translation) != &translation)
        continue;
      for (const Ipv6Address& address : translation.preferred_addresses)
        accept_source({address, 128}, translation.interface_name);
    }
  }
  accept_source(policy.stable_prefix, kTunnelDeviceName);
  // A gateway accepts only a lease, whichever table has translated the packet. One that ended while no daemon
  // ran is not local.
  const auto add_lease_rule = [&] {
    return RuleWriter(table.queue_rule(kCheckChain)
                          .match_prefix(AddressField::kSource, kIpv4LeaseSpace)
                          .match_metadata(NFT_META_OIFNAME, pad_name(kTunnelDeviceName)));
  };
  add_lease_rule()
      .match_metadata(NFT_META_L4PROTO, std::uint8_t{IPPROTO_TCP}, NFT_CMP_NEQ)
      .match_local_address(AddressField::kSource)
      .accept_packet();
  add_lease_rule().match_metadata(NFT_META_L4PROTO, std::uint8_t{IPPROTO_TCP}).accept_packet();
}

std::vector<TranslationCase> list_translation_cases(const EdgePolicy& policy) {
  std::vector<TranslationCase> cases;
  append_ipv4_cases(policy, cases);
  append_ipv6_cases(policy, cases);
  return cases;
}

}  // namespace

void queue_translation_chain(NftablesTable& table, const EdgePolicy& policy) {
  table.queue_base_chain(kTranslationChain, NF_INET_POST_ROUTING, kTranslationPriority, "nat");
  // The chain also sees an unanswered connection that is older than every translation chain. The kernel would
  // not translate it, so it must not get kTranslatedBit.
  table.queue_rule(kTranslationChain).match_connection_status(IPS_CONFIRMED, IPS_CONFIRMED).accept_packet();
  queue_exemptions(table, kTranslationChain, policy);
  for (const TranslationCase& entry : list_translation_cases(policy)) {
    RuleWriter rule = match_untranslated_packet(table.queue_rule(kTranslationChain), entry);
    if (!entry.translation) {
      rule.accept_packet();
    } else if (const auto& address = entry.translation->address) {
      rule.set_connection_mark(kTranslatedBit, kTranslatedBit).translate_source(*address);
    } else {
      rule.set_connection_mark(kTranslatedBit, kTranslatedBit).masquerade_source();
    }
  }
}

void queue_translation_checks(NftablesTable& table, const EdgePolicy& policy) {
  using enum AddressField;
  const auto add_rule = [&] { return table.queue_rule(kCheckChain); };
  queue_stale_chain(table);
  table.queue_chain(kCheckChain);
  queue_valid_source_rules(table, policy);
  queue_exemptions(table, kCheckChain, policy);
  match_ipv4_interface(add_rule(), NFT_META_OIFNAME, kTunnelDeviceName).set_verdict(NFT_GOTO, kStaleChain);
  // An uplink may have an address in the stable space, which another table's masquerading leaves unchanged.
  add_rule()
      .match_metadata(NFT_META_IIF, InterfaceIndex{0})
      .match_prefix(kSource, kStableSpace)
      .match_prefix(kSource, policy.stable_prefix, NFT_CMP_NEQ)
      .accept_packet();
  for (const TranslationCase& entry : list_translation_cases(policy)) queue_check_rules(table, entry);

  table.queue_rule(kPostroutingChain)
      .match_connection_direction(IP_CT_DIR_ORIGINAL)
      .match_connection_states(kNewState | kEstablishedState)
      .match_connection_status(IPS_CONFIRMED, IPS_CONFIRMED)
      .set_verdict(NFT_GOTO, kCheckChain);
}

}  // namespace vento

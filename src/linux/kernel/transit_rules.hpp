// Policy routing for transit traffic to a gateway.
//
// A node's own default route wins over the learned one. Without these rules it would also take the packets
// that other nodes send through this node to a gateway, although its uplink is private or has failed its
// health check.
#pragma once

#include "kernel/route_table.hpp"
#include "kernel/rtnetlink.hpp"

namespace vento {

/// These rules and the transit rules directly precede the one for the main table, at 32766, so that an
/// operator's rules come first.
inline constexpr std::uint32_t kTransitExceptionPriority = 32764;
/// VPNs override a default route with its halves, with 2000::/3, or with the halves of that.
inline constexpr std::uint8_t kMaxDefaultRouteLength = 4;

/// Adds the `rules` that `installed` lacks, and removes its other rules for which `is_owned` returns true.
void replace_rules(Rtnetlink& rtnetlink, const std::vector<RuleEntry>& installed,
                   std::vector<RuleEntry> rules, const std::function<bool(const RuleEntry&)>& is_owned);

/// Returns the mesh spaces and the learned unique local prefixes, or nothing without a learned default route.
/// Other unique local sources may belong to another routing protocol. If there are too many, returns
/// fc00::/7.
std::vector<Ipv6Prefix> list_transit_sources(const KernelRouteTable& route_table);

/// Makes packets from `sources` that arrive on `interface_names` use the learned default route, unless
/// the main table has a match longer than kMaxDefaultRouteLength. Empty `interface_names` remove the rules.
/// Also restores the kernel's rules for the local and main tables, if no other rule refers to those.
void reconcile_transit_rules(Rtnetlink& rtnetlink, const std::vector<std::string>& interface_names,
                             const std::vector<Ipv6Prefix>& sources);

}  // namespace vento

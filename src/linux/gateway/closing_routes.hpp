// Routes and rules that close the node's networks while the edge firewall is absent.
//
// `flush ruleset` removes the firewall, and only a running daemon restores it. The rules match the packets
// that have no mark. The firewall gives those a mark for the time of their route lookup.
//
// The rules only select tables, so they have no effect once the routes of kGatewayRouteProtocol are removed.
#pragma once

#include "gateway/edge_policy.hpp"
#include "os/nftables.hpp"

namespace vento {

/// For the last prerouting chain.
void queue_firewall_mark(NftablesTable& table, const char* chain, const EdgePolicy& policy);
/// For the first forward and input chains.
void queue_firewall_mark_removal(NftablesTable& table, const char* chain, const EdgePolicy& policy);

/// The kernel must have the firewall of `policy`.
void append_closing_routes(const EdgePolicy& policy, const LinkMap& links, const UplinkTable& uplink_table,
                           std::vector<IpRoute>& routes, std::vector<RuleEntry>& rules);

}  // namespace vento

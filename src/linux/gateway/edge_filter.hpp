// The chains of the edge firewall that decide which packets the node forwards.
#pragma once

#include "gateway/edge_matches.hpp"
#include "gateway/ipv4_lease_table.hpp"

namespace vento {

/// The IPv4 prefixes that are not part of the Internet.
inline constexpr std::array kPrivateIpv4Prefixes{
    make_ipv4_prefix({0}, 8),          make_ipv4_prefix({10}, 8),        kIpv4LeaseSpace,
    make_ipv4_prefix({127}, 8),        make_ipv4_prefix({169, 254}, 16), make_ipv4_prefix({172, 16}, 12),
    make_ipv4_prefix({192, 0, 0}, 24), make_ipv4_prefix({192, 168}, 16), make_ipv4_prefix({224}, 3)};

enum class FilterScope : std::uint8_t { kAllPackets, kFirstPackets };

/// Creates kForwardChain, kInputChain and, if the node serves its networks, kPreroutingChain. Rules can be
/// appended to all but kForwardChain.
void queue_filter_chains(NftablesTable& table, const EdgePolicy& policy, FilterScope scope);

}  // namespace vento

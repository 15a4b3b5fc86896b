// Removes entries of the kernel's connection tracking. The next packet of such a connection is its first one
// again. Without CONFIG_NF_CT_NETLINK, the entries only time out.
//
// They walk the kernel's whole hash table, under a lock that all namespaces of the host share. release_flows
// does so only if one of its flows has no entry in the default zone.
#pragma once

#include "os/nftables.hpp"

namespace vento {

/// Removes the connections whose mark has `value` in the bits of `mask`.
void remove_marked_connections(std::uint32_t mask, std::uint32_t value);
/// Removes the IPv6 UDP flows whose mark has `bit`.
void remove_marked_ipv6_flows(std::uint32_t bit);
/// Removes the connections whose source is `lease` after its translation.
void remove_lease_connections(std::uint32_t lease);
/// Removes those of `flows` that have the source `lease` after their translation, except answered TCP
/// connections.
void release_flows(const std::vector<Ipv4Flow>& flows, std::uint32_t lease);

}  // namespace vento

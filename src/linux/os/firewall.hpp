// Inspection of the nftables rule set.
#pragma once

#include <string>
#include <vector>

#include "address/ipv6.hpp"
#include "base/types.hpp"

namespace vento {

/// Returns "TABLE CHAIN" for each base chain whose policy drops forwarded IPv6 packets, or with
/// `includes_ipv4` any. Its rules are not read.
std::vector<std::string> find_dropping_forward_chains(bool includes_ipv4);

/// Sends a datagram to this host through the multicast `group` of interface `index`, which the host must have
/// joined. Returns "incoming" or "outgoing" if the firewall drops it. Returns no value without CAP_NET_RAW.
std::optional<std::string_view> find_blocked_direction(InterfaceIndex index, const Ipv6Address& group,
                                                       std::uint16_t port);
/// The same test for an ICMPv6 Packet Too Big error that is related to no connection.
bool drops_packet_too_big(InterfaceIndex index, const Ipv6Address& group);

}  // namespace vento

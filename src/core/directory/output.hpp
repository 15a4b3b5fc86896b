// What the stable address layer asks of its host, and what it reports.
#pragma once

#include <map>

#include "address/ipv6.hpp"
#include "base/types.hpp"

namespace vento {

struct DirectDatagram {
  Ipv6Address locator{};
  Bytes payload;
};

/// The host applies the fields in order: a datagram may acknowledge that a route has changed.
struct DirectoryOutput {
  /// Another node has this node's key. The host stores this one instead, and changes the stable address.
  std::optional<NodeKey> new_node_key;
  /// The locator to encapsulate to, by stable prefix. No value removes the route.
  std::map<Ipv6Prefix, std::optional<Ipv6Address>> routes;
  /// The locator of each correspondent, which the host stores for the next daemon. No value removes it.
  std::map<Ipv6Prefix, std::optional<Ipv6Address>> correspondents;
  /// The stable IDs of the correspondents with a new locator, whether or not they have a route.
  std::vector<std::uint64_t> moved_ids;
  std::vector<DirectDatagram> datagrams;
  /// IPv6 packets for the kernel to route: buffered user packets and ICMPv6 errors.
  std::vector<Bytes> packets;
};

/// Totals since the start.
struct DirectoryCounters {
  std::uint64_t search_count = 0;
  std::uint64_t failed_lookup_count = 0;
  std::uint64_t refused_message_count = 0;
  std::uint64_t captured_packet_count = 0;
  std::uint64_t dropped_packet_count = 0;
};

}  // namespace vento

// The packets of a client that GatewayTrial can repeat through another gateway.
#pragma once

#include <optional>

#include "address/ipv4.hpp"
#include "base/types.hpp"

namespace vento {

/// A TCP SYN, an echo message or a UDP datagram of either IP version, without options and not fragmented.
struct SampledPacket {
  Ipv6Address source{};
  Ipv6Address destination{};
  /// Its protocol requires an answer: it is a SYN, an echo request or a DNS query.
  bool is_request = false;
  bool is_udp = false;
  Bytes bytes;
};

/// Also accepts a TCP reset, which answers a SYN. Returns no value for any other packet.
std::optional<SampledPacket> parse_sampled_packet(ByteSpan bytes);
/// Returns `packet` with `source` and with complete checksums, which a captured packet may lack.
Bytes replace_source(const SampledPacket& packet, const Ipv6Address& source);

}  // namespace vento

// The IPv6 packets that reach the daemon because their stable destination has no kernel route.
#pragma once

#include "directory/record.hpp"

namespace vento {

inline constexpr std::size_t kMinTcpHeaderSize = 20;
/// The first byte of an IPv4 header without options.
inline constexpr std::uint8_t kIpv4VersionAndLength = 0x45;

/// Returns no value unless `packet` is an IPv6 packet to the stable space.
std::optional<StableId> parse_destination(ByteSpan packet);

/// parse_destination must have accepted `packet`.
Ipv6Address parse_source(ByteSpan packet);

/// Returns whether the IP `packet`, which may be truncated, has TCP data and no SYN flag.
bool is_tcp_data_segment(ByteSpan packet);

/// Returns the ICMPv6 "address unreachable" error from `sender` for `packet`, which parse_destination has
/// accepted. Returns no bytes where RFC 4443 forbids an error.
/// A TCP data segment gets "no route", the only code that reverts its sender's backoff (RFC 6069).
Bytes make_unreachable_error(const Ipv6Address& sender, ByteSpan packet);

}  // namespace vento

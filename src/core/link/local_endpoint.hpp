// This node as the sender of packets: its identity, its keys and its counters.
#pragma once

#include "link/authenticator.hpp"
#include "link/interface.hpp"

namespace vento::link_detail {

/// Returns the value of HandshakeFields::timestamp at `now`.
inline std::uint32_t get_timestamp(Instant now) {
  return static_cast<std::uint32_t>(now.time_since_epoch().count());
}

struct LocalEndpoint {
  NodeId node_id = 0;
  Incarnation incarnation = 0;
  GroupSizes group_sizes{};
  Authenticator authenticator;
  LinkCounters counters;

  /// Returns the fields that hellos, challenges and accepts have in common.
  [[nodiscard]] HandshakeFields make_handshake(Instant now, const Interface& interface) const {
    return {.incarnation = incarnation,
            .interface_generation = interface.get_generation(),
            .mac_address = interface.get_config().mac_address,
            .group_sizes = group_sizes,
            .timestamp = get_timestamp(now)};
  }

  /// Appends the signed packet to `packets` and returns its size with kPacketOverhead.
  std::size_t send_packet(Interface& interface, const Ipv6Address& destination, const PacketFields& fields,
                          std::vector<Packet>& packets) {
    Bytes payload = encode_packet(fields);
    authenticator.sign_packet(interface.get_config().link_local_address, payload,
                              fields.type == PacketType::kCompact ? fields.session_id : 0);
    const std::size_t size = payload.size() + kPacketOverhead;
    packets.push_back({interface.get_config().index, destination, std::move(payload)});
    interface.record_control_packet();
    ++counters.sent_packet_count;
    counters.sent_byte_count += size;
    return size;
  }
};

}  // namespace vento::link_detail

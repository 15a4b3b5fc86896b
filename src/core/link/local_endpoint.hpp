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
  /// Null without authorities.
  Keyring* keyring = nullptr;

  /// Returns the fields that hellos, challenges and accepts have in common.
  [[nodiscard]] HandshakeFields make_handshake(Instant now, const Interface& interface) const {
    return {.incarnation = incarnation,
            .interface_generation = interface.get_generation(),
            .mac_address = interface.get_config().mac_address,
            .group_sizes = group_sizes,
            .timestamp = get_timestamp(now)};
  }

  [[nodiscard]] bool has_certificate() const { return keyring != nullptr && keyring->has_certificate(); }

  /// Appends the signed packet to `packets` and returns its size with kPacketOverhead. If `key` is set, it
  /// makes the proof of an introduction, or else replaces the mesh key.
  std::size_t send_packet(Interface& interface, const Ipv6Address& destination, const PacketFields& fields,
                          std::vector<Packet>& packets, const TagKey* key = nullptr) {
    Bytes payload = encode_packet(fields);
    const Ipv6Address& source = interface.get_config().link_local_address;
    const std::uint64_t session_id = fields.type == PacketType::kCompact ? fields.session_id : 0;
    const bool has_introduction = !fields.introduction.empty();
    if (key != nullptr)
      write_tag(*key, source, {payload.data(), payload.size() - (has_introduction ? kTagSize : 0)},
                session_id);
    if ((key == nullptr || has_introduction) && (keyring == nullptr || authenticator.has_mesh_key()))
      authenticator.sign_packet(source, payload, session_id);
    const std::size_t size = payload.size() + kPacketOverhead;
    packets.push_back({interface.get_config().index, destination, std::move(payload)});
    interface.record_control_packet();
    ++counters.sent_packet_count;
    counters.sent_byte_count += size;
    return size;
  }

  /// Like send_packet, for a hello or a challenge with `introduction`.
  void send_introduction(Interface& interface, const Ipv6Address& destination, PacketFields fields,
                         std::vector<Packet>& packets, const Introduction& introduction, const TagKey* key) {
    Bytes encoding = encode_message(introduction);
    encoding.resize(encoding.size() + kTagSize);
    fields.introduction = encoding;
    send_packet(interface, destination, fields, packets, key);
  }
};

}  // namespace vento::link_detail

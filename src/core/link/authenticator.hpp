// Packet authentication: SipHash-2-4 under a key derived from the mesh key and the source address.
#pragma once

#include "link/link_types.hpp"

namespace vento::link_detail {

class Authenticator {
 public:
  /// The first key signs and every key verifies. Without keys, the tag is only a checksum.
  explicit Authenticator(const std::vector<MeshKey>& mesh_keys);

  /// Overwrites the last kTagSize bytes of `payload` with the tag of the bytes before them.
  /// The tag also covers a non-zero `session_id`.
  void sign_packet(const Ipv6Address& source, Bytes& payload, std::uint64_t session_id = 0) const;
  [[nodiscard]] bool verify_packet(const Ipv6Address& source, ByteSpan payload,
                                   std::uint64_t session_id = 0) const;

 private:
  std::vector<std::array<std::uint8_t, 16>> link_keys_;
};

}  // namespace vento::link_detail

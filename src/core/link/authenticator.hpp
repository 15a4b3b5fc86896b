// Packet authentication: SipHash-2-4 under a key derived from the mesh key and the source address.
#pragma once

#include "link/link_types.hpp"
#include "trust/keyring.hpp"

namespace vento::link_detail {

/// Overwrites the last kTagSize bytes of `payload` with the tag of `source` and the bytes before them.
/// The tag also covers a non-zero `session_id`.
void write_tag(const TagKey& key, const Ipv6Address& source, std::span<std::uint8_t> payload,
               std::uint64_t session_id = 0);
bool has_tag(const TagKey& key, const Ipv6Address& source, ByteSpan payload, std::uint64_t session_id = 0);

class Authenticator {
 public:
  /// The first key signs and every key verifies. Without keys, the tag is only a checksum.
  explicit Authenticator(const std::vector<MeshKey>& mesh_keys);

  [[nodiscard]] bool has_mesh_key() const { return has_mesh_key_; }
  /// See write_tag.
  void sign_packet(const Ipv6Address& source, Bytes& payload, std::uint64_t session_id = 0) const;
  [[nodiscard]] bool verify_packet(const Ipv6Address& source, ByteSpan payload,
                                   std::uint64_t session_id = 0) const;

 private:
  std::vector<TagKey> link_keys_;
  bool has_mesh_key_;
};

}  // namespace vento::link_detail

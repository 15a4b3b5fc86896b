// What an authority signs: the certificate of a router, or a list of revoked routers.
//
//   | kind, 1 byte | authority, 32 bytes | body | Ed25519 signature, 64 bytes |
//
// The body of a certificate is the router's Ed25519 key, the same key for X25519, and 17 bytes for each
// prefix that it may announce. That of a revocation list is 8 bytes for each node ID, in ascending order.
#pragma once

#include <optional>
#include <string_view>

#include "address/ipv6.hpp"
#include "base/types.hpp"

namespace vento {

using PublicKey = std::array<std::uint8_t, 32>;

/// Either statement fits one link packet beside the fields of a handshake.
inline constexpr std::size_t kMaxCertifiedPrefixCount = 32;
inline constexpr std::size_t kMaxRevocationListLength = 64;
inline constexpr std::size_t kSignatureSize = 64;

/// Returns the first 64 bits of the hash of `public_key`, which are the node ID of its router.
NodeId derive_key_id(const PublicKey& public_key);
PublicKey derive_public_key(const NodeKey& node_key);

struct Statement {
  enum class Kind : std::uint8_t { kCertificate = 1, kRevocationList };

  Kind kind = Kind::kCertificate;
  PublicKey authority{};
  /// These three are set in a certificate. The authority converts the key, which saves each neighbor as much
  /// time as a key agreement takes. IPv4 prefixes lie in kIpv4Space.
  PublicKey public_key{};
  PublicKey exchange_key{};
  std::vector<Ipv6Prefix> prefixes;
  /// Set in a revocation list.
  std::vector<NodeId> revoked_ids;
  /// The whole encoding.
  Bytes bytes;

  [[nodiscard]] bool is_certificate() const { return kind == Kind::kCertificate; }
  [[nodiscard]] bool has_valid_signature() const;
  /// A default prefix allows only itself, and any other also the prefixes inside it.
  [[nodiscard]] bool allows_prefix(const Ipv6Prefix& prefix) const;
  bool operator==(const Statement&) const = default;
};

/// Returns no value if `bytes` is malformed. It does not check the signature.
std::optional<Statement> parse_statement(ByteSpan bytes);
/// Returns the message that the signature of a statement covers. `content` is all that precedes it.
Bytes make_signed_message(ByteSpan content);

/// Why a router does not accept a certificate. The values are on the wire.
enum class CertificateFault : std::uint8_t {
  kNone,
  /// It is malformed, its signature is wrong, or its sender does not have its key.
  kBad,
  /// Its authority is not in the receiver's `authorities`.
  kForeign,
  kRevoked,
};

}  // namespace vento

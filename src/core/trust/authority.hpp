// Signs statements. ventoctl and the simulator use it, and ventod does not.
#pragma once

#include "trust/statement.hpp"

namespace vento {

/// An Ed25519 seed.
using AuthorityKey = std::array<std::uint8_t, 32>;

class Authority {
 public:
  explicit Authority(const AuthorityKey& key);

  [[nodiscard]] const PublicKey& get_public_key() const { return public_key_; }
  /// Returns no value if `public_key` is no Ed25519 key, or there are over kMaxCertifiedPrefixCount prefixes.
  [[nodiscard]] std::optional<Statement> sign_certificate(const PublicKey& public_key,
                                                          std::vector<Ipv6Prefix> prefixes = {}) const;
  /// Returns the lists that revoke those of `ids` which this authority has not revoked in `known_statements`.
  /// They include the shorter lists that fit, and so replace them. A forged list is ignored.
  [[nodiscard]] std::vector<Statement> sign_revocations(std::vector<NodeId> ids,
                                                        const std::vector<Statement>& known_statements) const;

 private:
  [[nodiscard]] std::optional<Statement> sign_body(Statement::Kind kind, ByteSpan body) const;

  PublicKey public_key_{};
  std::array<std::uint8_t, 64> secret_key_{};
};

}  // namespace vento

// For tests: authorities and routers with keys that follow from a number.
#pragma once

#include <bit>

#include "trust/authority.hpp"
#include "trust/keyring.hpp"

namespace vento::trust_test {

inline NodeKey make_node_key(std::uint64_t number) {
  return std::bit_cast<NodeKey>(std::array{number, 0 * number, 0 * number, number});
}
inline NodeId get_key_id(std::uint64_t number) {
  return derive_key_id(derive_public_key(make_node_key(number)));
}

inline const Authority& get_authority() {
  static const Authority authority({0xa1});
  return authority;
}
inline const Authority& get_other_authority() {
  static const Authority authority({0xa2});
  return authority;
}

inline Bytes certify_router(std::uint64_t number, std::vector<Ipv6Prefix> prefixes = {},
                            const Authority& authority = get_authority()) {
  return authority.sign_certificate(derive_public_key(make_node_key(number)), std::move(prefixes))
      .value_or(Statement{})
      .bytes;
}

/// Does what `ventoctl revoke` does.
inline void revoke_ids(TrustStore& store, std::vector<NodeId> ids,
                       const Authority& authority = get_authority()) {
  for (const Statement& list : authority.sign_revocations(std::move(ids), store.list_statements()))
    store.add_statement(list.bytes);
}

/// Has a certificate of get_authority, which it trusts.
struct Router {
  explicit Router(std::uint64_t number) : random(number), keyring(store, random, make_node_key(number)) {
    store.set_authorities({get_authority().get_public_key()});
    keyring.set_certificate(certify_router(number));
  }

  Random random;
  TrustStore store;
  Keyring keyring;
};

}  // namespace vento::trust_test

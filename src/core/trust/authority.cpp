#include "trust/authority.hpp"

#include <sodium.h>

#include <algorithm>
#include <set>

namespace vento {

Authority::Authority(const AuthorityKey& key) {
  crypto_sign_seed_keypair(public_key_.data(), secret_key_.data(), key.data());
}

std::optional<Statement> Authority::sign_body(Statement::Kind kind, ByteSpan body) const {
  Bytes bytes(1 + public_key_.size() + body.size() + kSignatureSize, static_cast<std::uint8_t>(kind));
  const auto signature = std::ranges::copy(body, std::ranges::copy(public_key_, bytes.begin() + 1).out).out;
  const Bytes message = make_signed_message({bytes.begin(), signature});
  crypto_sign_detached(&*signature, nullptr, message.data(), message.size(), secret_key_.data());
  return parse_statement(bytes);
}

std::optional<Statement> Authority::sign_certificate(const PublicKey& public_key,
                                                     std::vector<Ipv6Prefix> prefixes) const {
  Bytes body(2 * sizeof(PublicKey));
  std::ranges::copy(public_key, body.begin());
  if (crypto_sign_ed25519_pk_to_curve25519(&body[sizeof(PublicKey)], public_key.data()) != 0)
    return std::nullopt;
  // Equal requests yield equal certificates, of which a router stores one.
  std::ranges::sort(prefixes);
  prefixes.erase(std::ranges::unique(prefixes).begin(), prefixes.end());
  for (const Ipv6Prefix& prefix : prefixes) {
    body.insert(body.end(), prefix.address.begin(), prefix.address.end());
    body.push_back(prefix.length);
  }
  return sign_body(Statement::Kind::kCertificate, body);
}

std::vector<Statement> Authority::sign_revocations(std::vector<NodeId> ids,
                                                   const std::vector<Statement>& known_statements) const {
  std::vector<const Statement*> own_lists;
  for (const Statement& list : known_statements) {
    if (list.is_certificate() || list.authority != public_key_ || !list.has_valid_signature()) continue;
    own_lists.push_back(&list);
    std::erase_if(ids, [&](NodeId id) { return std::ranges::binary_search(list.revoked_ids, id); });
  }
  std::vector<Statement> lists;
  while (!ids.empty()) {
    std::set<NodeId> listed_ids;
    for (; !ids.empty() && listed_ids.size() < kMaxRevocationListLength; ids.pop_back())
      listed_ids.insert(ids.back());
    for (const Statement* list : own_lists) {
      std::set<NodeId> merged_ids = listed_ids;
      merged_ids.insert(list->revoked_ids.begin(), list->revoked_ids.end());
      if (merged_ids.size() <= kMaxRevocationListLength) listed_ids = std::move(merged_ids);
    }
    Bytes body;
    for (const NodeId id : listed_ids) {
      body.resize(body.size() + sizeof(id));
      boost::endian::store_big_u64(&body[body.size() - sizeof(id)], id);
    }
    if (auto list = sign_body(Statement::Kind::kRevocationList, body)) lists.push_back(std::move(*list));
  }
  return lists;
}

}  // namespace vento

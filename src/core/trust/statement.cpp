#include "trust/statement.hpp"

#include <sodium.h>

#include <algorithm>
#include <functional>

#include "address/ipv4.hpp"

namespace vento {
namespace {

constexpr std::size_t kPrefixSize = sizeof(Ipv6Address) + 1;
static_assert(kSignatureSize == crypto_sign_BYTES);

/// Moves the first bytes of `input` to `output`.
void take_bytes(ByteSpan& input, std::span<std::uint8_t> output) {
  std::ranges::copy(input.first(output.size()), output.begin());
  input = input.subspan(output.size());
}

bool parse_certificate_body(ByteSpan body, Statement& certificate) {
  if (body.size() < 2 * sizeof(PublicKey)) return false;
  take_bytes(body, certificate.public_key);
  take_bytes(body, certificate.exchange_key);
  if (body.size() % kPrefixSize != 0 || body.size() > kMaxCertifiedPrefixCount * kPrefixSize) return false;
  while (!body.empty()) {
    Ipv6Prefix& prefix = certificate.prefixes.emplace_back();
    take_bytes(body, prefix.address);
    take_bytes(body, {&prefix.length, 1});
    if (prefix.length > 128) return false;
  }
  return true;
}

bool parse_revocation_body(ByteSpan body, std::vector<NodeId>& ids) {
  if (body.empty() || body.size() % sizeof(NodeId) != 0 ||
      body.size() > kMaxRevocationListLength * sizeof(NodeId))
    return false;
  for (; !body.empty(); body = body.subspan(sizeof(NodeId)))
    ids.push_back(boost::endian::load_big_u64(body.data()));
  return std::ranges::adjacent_find(ids, std::greater_equal()) == ids.end();
}

}  // namespace

NodeId derive_key_id(const PublicKey& public_key) {
  std::array<std::uint8_t, 16> hash{};
  crypto_generichash(hash.data(), hash.size(), public_key.data(), public_key.size(), nullptr, 0);
  return boost::endian::load_big_u64(hash.data());
}

PublicKey derive_public_key(const NodeKey& node_key) {
  PublicKey public_key{};
  std::array<std::uint8_t, crypto_sign_SECRETKEYBYTES> secret_key{};
  crypto_sign_seed_keypair(public_key.data(), secret_key.data(), node_key.data());
  return public_key;
}

Bytes make_signed_message(ByteSpan content) {
  constexpr std::string_view kDomain = "vento authority statement";
  Bytes message(kDomain.size() + content.size());
  std::ranges::copy(content, std::ranges::copy(kDomain, message.begin()).out);
  return message;
}

bool Statement::has_valid_signature() const {
  const ByteSpan encoding(bytes);
  const Bytes message = make_signed_message(encoding.first(encoding.size() - kSignatureSize));
  return crypto_sign_verify_detached(encoding.last(kSignatureSize).data(), message.data(), message.size(),
                                     authority.data()) == 0;
}

bool Statement::allows_prefix(const Ipv6Prefix& prefix) const {
  return std::ranges::any_of(prefixes, [&](const Ipv6Prefix& allowed) {
    return allowed.length == 0 || is_ipv4_prefix(prefix) ? allowed == prefix : allowed.contains(prefix);
  });
}

std::optional<Statement> parse_statement(ByteSpan bytes) {
  if (bytes.size() < 1 + sizeof(PublicKey) + kSignatureSize) return std::nullopt;
  Statement statement{.kind = static_cast<Statement::Kind>(bytes.front())};
  ByteSpan body = bytes.subspan(1, bytes.size() - 1 - kSignatureSize);
  take_bytes(body, statement.authority);
  const bool is_valid = statement.is_certificate() ? parse_certificate_body(body, statement)
                                                   : statement.kind == Statement::Kind::kRevocationList &&
                                                         parse_revocation_body(body, statement.revoked_ids);
  if (!is_valid) return std::nullopt;
  statement.bytes.assign(bytes.begin(), bytes.end());
  return statement;
}

}  // namespace vento

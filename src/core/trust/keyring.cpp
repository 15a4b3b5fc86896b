#include "trust/keyring.hpp"

#include <sodium.h>

#include <bit>

namespace vento {
namespace {

/// Failed verifications then take about 2% of a router's CPU for each interface.
constexpr Duration kFailedCheckInterval = 250ms;
constexpr int kFailedCheckBurstSize = 8;
constexpr std::size_t kMaxBadHashCount = 32;

constexpr std::size_t kNonceSize = crypto_secretbox_NONCEBYTES;
constexpr std::size_t kTicketSize = crypto_secretbox_MACBYTES + sizeof(PairKeys::Secret);
constexpr std::size_t kSealedKeySize = kNonceSize + crypto_secretbox_MACBYTES + sizeof(TagKey);
static_assert(sizeof(PairKeys::certificate_hash) == kNonceSize);

void fill_randomly(Random& random, std::span<std::uint8_t> bytes) {
  for (; !bytes.empty(); bytes = bytes.subspan(sizeof(std::uint64_t)))
    boost::endian::store_big_u64(bytes.data(), random.draw_id());
}

}  // namespace

Keyring::Keyring(TrustStore& store, Random& random, const NodeKey& node_key)
    : store_(store), random_(random) {
  set_node_key(node_key);
  replace_hello_key();
}

void Keyring::set_node_key(const NodeKey& node_key) {
  std::array<std::uint8_t, crypto_sign_SECRETKEYBYTES> secret_key{};
  crypto_sign_seed_keypair(public_key_.data(), secret_key.data(), node_key.data());
  crypto_sign_ed25519_sk_to_curve25519(exchange_secret_key_.data(), secret_key.data());
  crypto_kdf_derive_from_key(ticket_key_.data(), ticket_key_.size(), 1, "vtmember", node_key.data());
  key_id_ = derive_key_id(public_key_);
  peers_.clear();
}

void Keyring::replace_hello_key() {
  fill_randomly(random_, hello_key_);
  hello_key_holders_.clear();
}

bool Keyring::replace_exposed_hello_key() {
  if (std::ranges::none_of(hello_key_holders_, [this](NodeId id) { return store_.is_revoked(id); }))
    return false;
  replace_hello_key();
  return true;
}

RateLimiter& Keyring::get_failure_limiter(InterfaceIndex interface) {
  return failure_limiters_.try_emplace(interface, kFailedCheckInterval, kFailedCheckBurstSize).first->second;
}

CertificateFault Keyring::check_keys(const PairKeys& keys) const {
  if (store_.is_revoked(keys.key_id)) return CertificateFault::kRevoked;
  if (keys.own_key_id != key_id_) return CertificateFault::kBad;
  return store_.is_trusted(keys.authority) ? CertificateFault::kNone : CertificateFault::kForeign;
}

Admission Keyring::find_admission(NodeId key_id) const {
  if (store_.is_revoked(key_id)) return {nullptr, CertificateFault::kRevoked, key_id};
  const auto peer = peers_.find(key_id);
  if (peer == peers_.end() || !store_.is_trusted(peer->second.keys->authority)) return {};
  return {peer->second.keys, CertificateFault::kNone, key_id};
}

Admission Keyring::admit_certificate(Instant now, std::optional<InterfaceIndex> interface,
                                     const Introduction& introduction) {
  const auto refuse = [&](CertificateFault fault) { return Admission{nullptr, fault, introduction.key_id}; };
  if (store_.is_revoked(introduction.key_id)) return refuse(CertificateFault::kRevoked);
  if (introduction.certificate.empty()) return {};
  const auto cached = peers_.find(introduction.key_id);
  if (cached != peers_.end() && cached->second.certificate == introduction.certificate &&
      store_.is_trusted(cached->second.keys->authority))
    return {cached->second.keys, CertificateFault::kNone, introduction.key_id};
  const std::optional<Statement> certificate = parse_statement(introduction.certificate);
  if (!certificate || !certificate->is_certificate()) return refuse(CertificateFault::kBad);
  PairKeys keys{certificate->public_key, derive_key_id(certificate->public_key), certificate->authority,
                key_id_};
  // This only names the fault of a copied certificate. A sender that lies has no proof.
  if (keys.key_id != introduction.key_id) return refuse(CertificateFault::kBad);
  if (const CertificateFault fault = check_keys(keys); fault != CertificateFault::kNone) return refuse(fault);

  auto& hash = keys.certificate_hash;
  crypto_generichash(hash.data(), hash.size(), certificate->bytes.data(), certificate->bytes.size(), nullptr,
                     0);
  if (std::ranges::count(bad_hashes_, hash) != 0) return refuse(CertificateFault::kBad);

  // The nonce binds a ticket to one certificate, whose signature this router verified before it issued that.
  const Bytes& ticket = introduction.ticket;
  if (ticket.size() != kTicketSize ||
      crypto_secretbox_open_easy(keys.secret.data(), ticket.data(), ticket.size(), hash.data(),
                                 ticket_key_.data()) != 0) {
    if (interface && now < get_failure_limiter(*interface).get_next_token_time()) return {};
    const bool is_valid = agree_on_secret(*certificate, keys);
    // Anybody can replay two certificates of one router in turn.
    if (interface && (!is_valid || cached != peers_.end())) get_failure_limiter(*interface).take_token(now);
    if (!is_valid) {
      if (bad_hashes_.size() == kMaxBadHashCount) bad_hashes_.erase(bad_hashes_.begin());
      bad_hashes_.push_back(hash);
      return refuse(CertificateFault::kBad);
    }
  }
  derive_keys(keys);
  return {cache_keys(keys, certificate->bytes), CertificateFault::kNone, keys.key_id};
}

bool Keyring::agree_on_secret(const Statement& certificate, PairKeys& keys) {
  ++operation_count_;
  if (!certificate.has_valid_signature()) return false;
  ++operation_count_;
  return crypto_box_beforenm(keys.secret.data(), certificate.exchange_key.data(),
                             exchange_secret_key_.data()) == 0;
}

// The directory uses the same secret, but only for hashes of another length, which are independent.
void Keyring::derive_keys(PairKeys& keys) const {
  constexpr std::string_view kDomain = "vento link pair keys";
  const bool is_first = public_key_ < keys.public_key;
  std::array<std::uint8_t, kDomain.size() + 2 * sizeof(PublicKey)> context{};
  auto* const second_key = std::ranges::copy(is_first ? public_key_ : keys.public_key,
                                             std::ranges::copy(kDomain, context.data()).out)
                               .out;
  std::ranges::copy(is_first ? keys.public_key : public_key_, second_key);
  struct DerivedKeys {
    std::array<TagKey, 2> tag_keys;
    PairKeys::Secret sealing_key;
  };
  std::array<std::uint8_t, sizeof(DerivedKeys)> hash{};
  crypto_generichash(hash.data(), hash.size(), context.data(), context.size(), keys.secret.data(),
                     keys.secret.size());
  const auto derived = std::bit_cast<DerivedKeys>(hash);
  keys.send_key = derived.tag_keys.at(is_first ? 0 : 1);
  // Two clones have equal keys. The source address in each tag then tells the directions apart.
  keys.receive_key = derived.tag_keys.at(keys.public_key < public_key_ ? 0 : 1);
  keys.sealing_key = derived.sealing_key;
}

PairKeysPointer Keyring::cache_keys(const PairKeys& keys, const Bytes& certificate) {
  if (peers_.size() >= kMaxCachedPeerCount && !peers_.contains(keys.key_id)) {
    const auto victim = peers_.lower_bound(random_.draw_id());
    peers_.erase(victim != peers_.end() ? victim : peers_.begin());
  }
  CachedPeer& peer = peers_[keys.key_id];
  peer.certificate = certificate;
  return peer.keys = std::make_shared<const PairKeys>(keys);
}

void Keyring::receive_revocation(Instant now, InterfaceIndex interface, ByteSpan list) {
  RateLimiter& limiter = get_failure_limiter(interface);
  if (now >= limiter.get_next_token_time() && store_.add_statement(list) == TrustStore::Result::kInvalid)
    limiter.take_token(now);
}

Introduction Keyring::introduce_in_challenge(const Admission& receiver, bool has_echo) const {
  Introduction introduction{.key_id = key_id_, .refusal = receiver.fault};
  // The routers behind a revoked one can learn of that only from it.
  const NodeId revoked_id = is_revoked() ? key_id_ : receiver.key_id;
  if (store_.is_revoked(revoked_id)) {
    introduction.revocation_list = store_.find_revocation(revoked_id)->bytes;
    return introduction;
  }
  introduction.has_proof = receiver.keys != nullptr;
  if (receiver.keys && !has_echo) return introduction;
  introduction.certificate = certificate_;
  if (const auto peer = peers_.find(receiver.key_id); receiver.keys && peer != peers_.end())
    introduction.ticket = peer->second.ticket;
  return introduction;
}

Introduction Keyring::introduce_to_neighbor(const Admission& receiver) {
  Introduction introduction{.key_id = key_id_, .certificate = certificate_, .refusal = receiver.fault};
  if (!receiver.keys || !has_certificate()) return introduction;
  const PairKeys& keys = *receiver.keys;
  // The secret follows from the certificate and the node key, so one nonce never encrypts two contents.
  introduction.ticket.resize(kTicketSize);
  crypto_secretbox_easy(introduction.ticket.data(), keys.secret.data(), keys.secret.size(),
                        keys.certificate_hash.data(), ticket_key_.data());
  hello_key_holders_.insert(keys.key_id);
  Bytes& sealed = introduction.sealed_hello_key;
  sealed.resize(kSealedKeySize);
  fill_randomly(random_, {sealed.data(), kNonceSize});
  crypto_secretbox_easy(&sealed[kNonceSize], hello_key_.data(), hello_key_.size(), sealed.data(),
                        keys.sealing_key.data());
  return introduction;
}

std::optional<TagKey> Keyring::open_hello_key(const PairKeys& keys, const Introduction& introduction) {
  const Bytes& sealed = introduction.sealed_hello_key;
  TagKey hello_key{};
  if (sealed.size() != kSealedKeySize ||
      crypto_secretbox_open_easy(hello_key.data(), &sealed[kNonceSize], sealed.size() - kNonceSize,
                                 sealed.data(), keys.sealing_key.data()) != 0)
    return std::nullopt;
  if (const auto peer = peers_.find(keys.key_id);
      peer != peers_.end() && introduction.ticket.size() == kTicketSize)
    peer->second.ticket = introduction.ticket;
  return hello_key;
}

}  // namespace vento

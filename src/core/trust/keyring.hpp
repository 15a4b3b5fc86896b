// The cryptography of the certified handshake: it turns the certificate of a neighbor into keys that only
// this router and the holder of the certified key have. It does no I/O. docs/membership.md has the protocol.
//
// A certificate is public, so accepting one proves nothing about its sender. The link layer takes a packet
// that echoes a fresh token, and has a tag under PairKeys::receive_key, as the proof.
#pragma once

#include <memory>
#include <set>

#include "base/random.hpp"
#include "base/rate_limiter.hpp"
#include "trust/trust_store.hpp"
#include "wire/codec.hpp"

namespace vento {

/// A SipHash key.
using TagKey = std::array<std::uint8_t, 16>;

/// What follows from the node key and an accepted certificate.
struct PairKeys {
  using Secret = std::array<std::uint8_t, 32>;

  PublicKey public_key{};
  NodeId key_id = 0;
  PublicKey authority{};
  /// That of the node key from which the secret derives.
  NodeId own_key_id = 0;
  /// Also the nonce of the ticket.
  std::array<std::uint8_t, 24> certificate_hash{};
  /// The result of the key agreement, from which the other three derive.
  Secret secret{};
  TagKey send_key{};
  TagKey receive_key{};
  Secret sealing_key{};
};
using PairKeysPointer = std::shared_ptr<const PairKeys>;

/// What a router says about itself in a hello, in a challenge, or to a neighbor.
struct Introduction {
  /// That of the sender's node key. A hello has no other field.
  NodeId key_id = 0;
  Bytes certificate;
  /// In a challenge, the one that the receiver has issued. To a neighbor, the one that the sender issues.
  Bytes ticket;
  /// Why the sender refuses the receiver's certificate.
  CertificateFault refusal = CertificateFault::kNone;
  /// In a challenge, instead of the certificate: a list that revokes the receiver or the sender.
  Bytes revocation_list;
  /// Only to a neighbor: the key of the sender's hellos, under PairKeys::sealing_key.
  Bytes sealed_hello_key;
  /// In a challenge: the sender has accepted the receiver's certificate, so the packet has a proof.
  bool has_proof = false;

  [[nodiscard]] bool is_valid() const { return refusal <= CertificateFault::kRevoked; }
  VENTO_FIELDS(key_id, certificate, ticket, refusal, revocation_list, sealed_hello_key, has_proof)
};

/// The outcome of a certificate. It has neither keys nor a fault if nothing was checked.
struct Admission {
  PairKeysPointer keys;
  CertificateFault fault = CertificateFault::kNone;
  /// That of the certificate, or 0.
  NodeId key_id = 0;
};

class Keyring {
 public:
  static constexpr std::size_t kMaxCachedPeerCount = 4096;

  Keyring(TrustStore& store, Random& random, const NodeKey& node_key);

  /// Forgets all pair keys and tickets.
  void set_node_key(const NodeKey& node_key);
  /// An empty `certificate` leaves the router without one.
  void set_certificate(Bytes certificate) { certificate_ = std::move(certificate); }
  /// Makes the hello key that former neighbors know useless.
  void replace_hello_key();
  /// Does that if a revoked router may know the key, and then returns true.
  bool replace_exposed_hello_key();

  /// Checks the certificate of `introduction`. That takes no public-key operation if this daemon has accepted
  /// it before, or the ticket is one that this router has issued for it. The `interface` of a stranger
  /// accounts for the checks that fail: while it has too many, no new certificate from it is checked.
  Admission admit_certificate(Instant now, std::optional<InterfaceIndex> interface,
                              const Introduction& introduction);
  /// Returns what is known about the router that a hello names.
  [[nodiscard]] Admission find_admission(NodeId key_id) const;
  /// Returns why `keys` are no longer acceptable.
  [[nodiscard]] CertificateFault check_keys(const PairKeys& keys) const;
  /// Adds the list of a refusal to the store, under the same limit as admit_certificate.
  void receive_revocation(Instant now, InterfaceIndex interface, ByteSpan list);

  [[nodiscard]] Introduction introduce_in_hello() const { return {.key_id = key_id_}; }
  /// A challenge that `has_echo` can open a session. The others are short if the receiver is known, because a
  /// hub that returns finds several of each leaf in its socket.
  [[nodiscard]] Introduction introduce_in_challenge(const Admission& receiver, bool has_echo = true) const;
  /// Has a ticket and the hello key if `receiver` has keys.
  Introduction introduce_to_neighbor(const Admission& receiver);
  /// Keeps the ticket of a neighbor's `introduction`, and returns its hello key. Returns no value unless the
  /// neighbor has `keys` too.
  std::optional<TagKey> open_hello_key(const PairKeys& keys, const Introduction& introduction);

  [[nodiscard]] const TrustStore& get_store() const { return store_; }
  [[nodiscard]] bool has_certificate() const { return !certificate_.empty(); }
  [[nodiscard]] bool is_revoked() const { return store_.is_revoked(key_id_); }
  [[nodiscard]] const PublicKey& get_public_key() const { return public_key_; }
  [[nodiscard]] const TagKey& get_hello_key() const { return hello_key_; }
  /// Counts the signatures of certificates that were verified, and the key agreements.
  [[nodiscard]] std::uint64_t get_public_key_operation_count() const { return operation_count_; }

 private:
  struct CachedPeer {
    PairKeysPointer keys;
    Bytes certificate;
    /// The one that the peer has issued to this router.
    Bytes ticket;
  };

  RateLimiter& get_failure_limiter(InterfaceIndex interface);
  /// Sets PairKeys::secret by public-key operations. Returns false if `certificate` is bad.
  bool agree_on_secret(const Statement& certificate, PairKeys& keys);
  void derive_keys(PairKeys& keys) const;
  PairKeysPointer cache_keys(const PairKeys& keys, const Bytes& certificate);

  TrustStore& store_;
  Random& random_;
  PublicKey public_key_{};
  NodeId key_id_ = 0;
  PairKeys::Secret exchange_secret_key_{};
  PairKeys::Secret ticket_key_{};
  TagKey hello_key_{};
  /// The routers that have got `hello_key_`. Only an authority can make it grow.
  std::set<NodeId> hello_key_holders_;
  Bytes certificate_;
  std::map<NodeId, CachedPeer> peers_;
  /// The latest certificates with a wrong signature, so that a misconfigured neighbor costs one verification.
  std::vector<decltype(PairKeys::certificate_hash)> bad_hashes_;
  std::map<InterfaceIndex, RateLimiter> failure_limiters_;
  std::uint64_t operation_count_ = 0;
};

}  // namespace vento

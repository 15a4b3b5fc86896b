// Stable addresses, and the signed records that map them to locators.
//
//   | fc | first 56 bits of BLAKE2b-128(Ed25519 public key) | ::1 for the node, anything else for its LAN |
#pragma once

#include "address/ipv6.hpp"
#include "wire/codec.hpp"

namespace vento {

/// The 56 bits that identify a stable /64.
using StableId = std::uint64_t;
using PublicKey = std::array<std::uint8_t, 32>;
using SecretKey = std::array<std::uint8_t, 32>;

StableId derive_stable_id(const PublicKey& public_key);
Ipv6Prefix get_stable_prefix(StableId id);
Ipv6Address get_stable_address(StableId id);
/// Returns no value if `address` is outside the stable space.
std::optional<StableId> parse_stable_id(const Ipv6Address& address);
/// Both IDs are prefixes of the same hash.
inline StableId to_stable_id(NodeId node_id) { return node_id >> 8; }
inline bool is_locator_address(const Ipv6Address& address) { return kLocatorSpace.contains({address, 128}); }

/// Returns the X25519 key of the Ed25519 `public_key`, or no value for the neutral element.
std::optional<PublicKey> convert_public_key(PublicKey public_key);

/// `sequence` orders the records of one incarnation. Those of different incarnations have no order: only a
/// signed `nonce` shows which incarnation is running.
struct LocatorRecord {
  PublicKey public_key{};
  Incarnation incarnation = 0;
  std::uint64_t sequence = 0;
  Ipv6Address locator{};
  /// These two are set only in the answer to a query.
  std::uint64_t nonce = 0;
  Duration uptime{};
  std::array<std::uint8_t, 64> signature{};
  /// Not on the wire. If set, the record has no signature, and the pairwise key of this owner has verified
  /// it.
  StableId tagged_owner = 0;
  /// Not on the wire. See TaggedRecord::interval_factor.
  std::uint8_t interval_factor = 0;

  /// The address follows from `public_key`, so a valid signature is always that of the address's owner.
  [[nodiscard]] StableId get_owner() const {
    return tagged_owner != 0 ? tagged_owner : derive_stable_id(public_key);
  }
  /// Returns the bytes that a signature covers.
  [[nodiscard]] Bytes encode_content() const;
  [[nodiscard]] bool has_valid_signature() const;

  bool operator==(const LocatorRecord&) const = default;
  [[nodiscard]] bool is_valid() const { return incarnation != 0 && is_locator_address(locator); }
  VENTO_FIELDS(public_key, incarnation, sequence, locator, nonce, uptime, signature)
};

/// This node's key and current record.
class RecordSigner {
 public:
  RecordSigner(const NodeKey& key, Incarnation incarnation, Instant start_time);

  void set_key(const NodeKey& key);
  /// Reports that the node has had its key only since `time`.
  void set_key_time(Instant time) { key_time_ = time; }
  void set_locator(const Ipv6Address& locator);
  void set_address_active(bool is_active) { is_address_active_ = is_active; }

  [[nodiscard]] StableId get_id() const { return id_; }
  /// Returns whether the host delivers packets for the stable address.
  [[nodiscard]] bool is_address_active() const { return is_address_active_; }
  [[nodiscard]] bool has_locator() const { return record_.sequence != 0; }
  [[nodiscard]] const LocatorRecord& get_record() const { return record_; }
  [[nodiscard]] Duration get_uptime(Instant now) const { return now - start_time_; }
  /// Returns the LocatorRecord::uptime of an answer, which decides between clones.
  [[nodiscard]] Duration get_key_age(Instant now) const { return now - key_time_; }
  /// The result is not signed.
  [[nodiscard]] LocatorRecord make_answer(Instant now, std::uint64_t nonce) const;
  [[nodiscard]] LocatorRecord sign_answer(Instant now, std::uint64_t nonce) const;
  /// `content` must identify its type, so that the signature is valid for no other.
  [[nodiscard]] std::array<std::uint8_t, 64> sign_content(ByteSpan content) const;
  /// See PairwiseKeys. Returns no value if `public_key` is invalid.
  [[nodiscard]] std::optional<SecretKey> agree_on_key(const PublicKey& public_key) const;
  [[nodiscard]] const SecretKey& get_ticket_key() const { return ticket_key_; }

 private:
  void sign_record(LocatorRecord& record) const;

  std::array<std::uint8_t, 64> secret_key_{};
  SecretKey exchange_key_{};
  SecretKey ticket_key_{};
  StableId id_ = 0;
  LocatorRecord record_;
  Instant start_time_;
  Instant key_time_ = start_time_;
  bool is_address_active_ = true;
};

}  // namespace vento

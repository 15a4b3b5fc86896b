// The key that this node shares with each correspondent, which replaces the signatures between the two.
//
// It follows from the two node keys alone (X25519, as in crypto_box), so no message negotiates it, and it
// survives restarts of either end. Apart from this node, only the owner of the other address can compute it.
// A tag covers the record and both addresses in the order sender, receiver, so it cannot be reflected.
//
// The agreement costs about as much as a verification. A node with many correspondents therefore gives
// each a ticket: their key, encrypted for the node itself. After a restart, it opens the tickets that they
// return.
#pragma once

#include <map>

#include "directory/fair_queue.hpp"
#include "directory/record.hpp"

namespace vento {

using Ticket = std::array<std::uint8_t, 48>;
/// Keyed BLAKE2b.
using Tag = std::array<std::uint8_t, 16>;

/// A LocatorRecord for one receiver.
struct TaggedRecord {
  /// One of these two names the owner. The second suffices for a receiver that has the pairwise key.
  std::optional<PublicKey> public_key;
  StableId owner = 0;
  Incarnation incarnation = 0;
  std::uint64_t sequence = 0;
  Ipv6Address locator{};
  std::uint64_t nonce = 0;
  Duration uptime{};
  Tag tag{};
  /// In an answer: the owner keeps the requester for this multiple of kCorrespondentLifetime. 0 counts as 1.
  std::uint8_t interval_factor = 0;

  [[nodiscard]] StableId get_owner() const { return public_key ? derive_stable_id(*public_key) : owner; }
  [[nodiscard]] bool is_valid() const {
    return incarnation != 0 && sequence != 0 && is_locator_address(locator);
  }
  VENTO_FIELDS(public_key, owner, incarnation, sequence, locator, nonce, uptime, tag, interval_factor)
};

struct StoredTicket {
  StableId issuer = 0;
  Ticket ticket{};

  bool operator==(const StoredTicket&) const = default;
  VENTO_FIELDS(issuer, ticket)
};

class PairwiseKeys {
 public:
  /// With more keys, their agreement after a restart would take a router about a second.
  static constexpr std::size_t kMaxKeyCountWithoutTickets = 64;

  explicit PairwiseKeys(const RecordSigner& signer) : signer_(signer) {}

  /// Returns false if `public_key` is invalid, or is not that of the address `id`.
  /// `ticket` may be one that this node has issued for `public_key`.
  bool add_key(StableId id, const PublicKey& public_key, const std::optional<Ticket>& ticket = {});
  /// Call when `id` is no correspondent any more. Its key stays for a later contact, until newer ones replace
  /// it.
  void release_key(StableId id);
  /// Call when `id` becomes a correspondent.
  void retain_key(StableId id) { released_ids_.erase(id); }
  /// Call when the node key has changed.
  void clear();

  /// `receiver` must have a key, here and in issue_ticket.
  [[nodiscard]] TaggedRecord tag_record(StableId receiver, const LocatorRecord& record,
                                        bool includes_public_key) const;
  /// Returns no value if `owner` has no key or the tag is wrong.
  [[nodiscard]] std::optional<LocatorRecord> open_record(StableId owner, const TaggedRecord& tagged) const;
  /// Returns the tag of this node's query to `receiver`, sent at the uptime `timestamp`. It is that of a
  /// record with the sequence number 0, which no other record has.
  [[nodiscard]] Tag tag_query(StableId receiver, Duration timestamp, std::uint8_t interval_factor) const;
  [[nodiscard]] bool verify_query(StableId sender, Incarnation incarnation, const Ipv6Address& locator,
                                  Duration timestamp, std::uint8_t interval_factor, const Tag& tag) const;

  /// Returns no value while this node has few keys.
  [[nodiscard]] std::optional<Ticket> issue_ticket(StableId receiver) const;
  /// `issuer` must have a key.
  void store_ticket(StableId issuer, const Ticket& ticket) { peers_.at(issuer).ticket = ticket; }
  [[nodiscard]] std::optional<Ticket> find_ticket(StableId issuer) const;
  /// Makes the ticket of `issuer` one of get_persistent_tickets, and returns true if it is new there.
  bool persist_ticket(StableId issuer);
  void restore_tickets(std::vector<StoredTicket> tickets) { persistent_tickets_ = std::move(tickets); }
  /// Returns the tickets that the host stores, oldest first.
  [[nodiscard]] const std::vector<StoredTicket>& get_persistent_tickets() const {
    return persistent_tickets_;
  }

  [[nodiscard]] bool has_key(StableId id) const { return peers_.contains(id); }
  /// Counts the calls of add_key that needed public-key operations.
  [[nodiscard]] std::uint64_t get_agreement_count() const { return agreement_count_; }

 private:
  static constexpr std::size_t kMaxReleasedKeyCount = 2048;
  /// A gateway and its standby for each IP version.
  static constexpr std::size_t kMaxPersistentTicketCount = 4;

  struct Peer {
    PublicKey public_key{};
    SecretKey shared_key{};
    std::optional<Ticket> ticket;
  };

  const RecordSigner& signer_;
  std::map<StableId, Peer> peers_;
  /// Oldest first.
  FairQueue<bool, StableId> released_ids_;
  std::vector<StoredTicket> persistent_tickets_;
  std::uint64_t agreement_count_ = 0;
};

}  // namespace vento

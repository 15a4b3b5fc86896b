#include "directory/pairwise_keys.hpp"

#include <sodium.h>

namespace vento {
namespace {

static_assert(sizeof(Ticket) == crypto_secretbox_MACBYTES + crypto_box_BEFORENMBYTES);

/// The content fits into one block of the hash. `key` already depends on both public keys.
Tag compute_tag(const SecretKey& key, StableId sender, StableId receiver, TaggedRecord record) {
  record.public_key.reset();
  record.owner = sender;
  record.tag = get_stable_address(receiver);
  const Bytes content = encode_message(record);
  Tag tag{};
  crypto_generichash(tag.data(), tag.size(), content.data(), content.size(), key.data(), key.size());
  return tag;
}

/// The content of a ticket follows from `holder`, so a nonce never encrypts two different keys.
std::array<std::uint8_t, crypto_secretbox_NONCEBYTES> derive_ticket_nonce(const PublicKey& holder) {
  std::array<std::uint8_t, crypto_secretbox_NONCEBYTES> nonce{};
  crypto_generichash(nonce.data(), nonce.size(), holder.data(), holder.size(), nullptr, 0);
  return nonce;
}

}  // namespace

bool PairwiseKeys::add_key(StableId id, const PublicKey& public_key, const std::optional<Ticket>& ticket) {
  if (const auto known = peers_.find(id); known != peers_.end())
    return known->second.public_key == public_key;
  if (derive_stable_id(public_key) != id) return false;
  Peer peer{public_key};
  if (!ticket || crypto_secretbox_open_easy(peer.shared_key.data(), ticket->data(), ticket->size(),
                                            derive_ticket_nonce(public_key).data(),
                                            signer_.get_ticket_key().data()) != 0) {
    ++agreement_count_;
    const std::optional<SecretKey> shared_key = signer_.agree_on_key(public_key);
    if (!shared_key) return false;
    peer.shared_key = *shared_key;
  }
  peers_.emplace(id, peer);
  return true;
}

void PairwiseKeys::release_key(StableId id) {
  if (!has_key(id)) return;
  released_ids_.try_push(false, id);
  if (released_ids_.size() > kMaxReleasedKeyCount) peers_.erase(released_ids_.pop_next().key);
}

void PairwiseKeys::clear() {
  peers_.clear();
  persistent_tickets_.clear();
  released_ids_ = {};
}

TaggedRecord PairwiseKeys::tag_record(StableId receiver, const LocatorRecord& record,
                                      bool includes_public_key) const {
  TaggedRecord tagged{.public_key = includes_public_key ? std::optional(record.public_key) : std::nullopt,
                      .owner = includes_public_key ? 0 : signer_.get_id(),
                      .incarnation = record.incarnation,
                      .sequence = record.sequence,
                      .locator = record.locator,
                      .nonce = record.nonce,
                      .uptime = record.uptime,
                      .interval_factor = record.interval_factor};
  tagged.tag = compute_tag(peers_.at(receiver).shared_key, signer_.get_id(), receiver, tagged);
  return tagged;
}

std::optional<LocatorRecord> PairwiseKeys::open_record(StableId owner, const TaggedRecord& tagged) const {
  const auto peer = peers_.find(owner);
  if (peer == peers_.end()) return std::nullopt;
  const Tag tag = compute_tag(peer->second.shared_key, owner, signer_.get_id(), tagged);
  if (crypto_verify_16(tag.data(), tagged.tag.data()) != 0) return std::nullopt;
  return LocatorRecord{.public_key = peer->second.public_key,
                       .incarnation = tagged.incarnation,
                       .sequence = tagged.sequence,
                       .locator = tagged.locator,
                       .nonce = tagged.nonce,
                       .uptime = tagged.uptime,
                       .tagged_owner = owner,
                       .interval_factor = tagged.interval_factor};
}

Tag PairwiseKeys::tag_query(StableId receiver, Duration timestamp, std::uint8_t interval_factor) const {
  const LocatorRecord& own = signer_.get_record();
  return tag_record(receiver,
                    {.incarnation = own.incarnation,
                     .locator = own.locator,
                     .uptime = timestamp,
                     .interval_factor = interval_factor},
                    false)
      .tag;
}

bool PairwiseKeys::verify_query(StableId sender, Incarnation incarnation, const Ipv6Address& locator,
                                Duration timestamp, std::uint8_t interval_factor, const Tag& tag) const {
  return open_record(sender,
                     {std::nullopt, sender, incarnation, 0, locator, 0, timestamp, tag, interval_factor})
      .has_value();
}

std::optional<Ticket> PairwiseKeys::issue_ticket(StableId receiver) const {
  if (peers_.size() <= kMaxKeyCountWithoutTickets) return std::nullopt;
  const Peer& peer = peers_.at(receiver);
  Ticket ticket{};
  crypto_secretbox_easy(ticket.data(), peer.shared_key.data(), peer.shared_key.size(),
                        derive_ticket_nonce(peer.public_key).data(), signer_.get_ticket_key().data());
  return ticket;
}

std::optional<Ticket> PairwiseKeys::find_ticket(StableId issuer) const {
  const auto peer = peers_.find(issuer);
  if (peer != peers_.end() && peer->second.ticket) return peer->second.ticket;
  const auto stored = std::ranges::find(persistent_tickets_, issuer, &StoredTicket::issuer);
  return stored == persistent_tickets_.end() ? std::nullopt : std::optional(stored->ticket);
}

bool PairwiseKeys::persist_ticket(StableId issuer) {
  const std::optional<Ticket> ticket = find_ticket(issuer);
  if (!ticket || std::ranges::count(persistent_tickets_, StoredTicket{issuer, *ticket}) != 0) return false;
  if (persistent_tickets_.size() >= kMaxPersistentTicketCount)
    persistent_tickets_.erase(persistent_tickets_.begin());
  persistent_tickets_.push_back({issuer, *ticket});
  return true;
}

}  // namespace vento

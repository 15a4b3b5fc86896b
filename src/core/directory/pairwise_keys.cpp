#include "directory/pairwise_keys.hpp"

#include <sodium.h>

namespace vento {
namespace {

static_assert(sizeof(Ticket) == crypto_secretbox_MACBYTES + crypto_box_BEFORENMBYTES);

Tag compute_tag(const SecretKey& key, const PublicKey& receiver, const LocatorRecord& record) {
  Bytes content = record.encode_content();
  content.insert(content.end(), receiver.begin(), receiver.end());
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
                                            signer_.derive_ticket_key().data()) != 0) {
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
  released_ids_ = {};
}

TaggedRecord PairwiseKeys::tag_record(StableId receiver, const LocatorRecord& record,
                                      bool includes_public_key) const {
  const Peer& peer = peers_.at(receiver);
  return {includes_public_key ? std::optional(record.public_key) : std::nullopt,
          includes_public_key ? 0 : signer_.get_id(),
          record.incarnation,
          record.sequence,
          record.locator,
          record.nonce,
          record.uptime,
          compute_tag(peer.shared_key, peer.public_key, record)};
}

std::optional<LocatorRecord> PairwiseKeys::open_record(const TaggedRecord& tagged) const {
  const auto peer = peers_.find(tagged.get_owner());
  if (peer == peers_.end()) return std::nullopt;
  const LocatorRecord record{.public_key = peer->second.public_key,
                             .incarnation = tagged.incarnation,
                             .sequence = tagged.sequence,
                             .locator = tagged.locator,
                             .nonce = tagged.nonce,
                             .uptime = tagged.uptime,
                             .tagged_owner = peer->first};
  const Tag tag = compute_tag(peer->second.shared_key, signer_.get_record().public_key, record);
  return crypto_verify_16(tag.data(), tagged.tag.data()) == 0 ? std::optional(record) : std::nullopt;
}

Tag PairwiseKeys::tag_query(StableId receiver, Duration timestamp) const {
  const LocatorRecord& own = signer_.get_record();
  return tag_record(receiver, {own.public_key, own.incarnation, 0, own.locator, 0, timestamp}, false).tag;
}

bool PairwiseKeys::verify_query(StableId sender, Incarnation incarnation, const Ipv6Address& locator,
                                Duration timestamp, const Tag& tag) const {
  return open_record({std::nullopt, sender, incarnation, 0, locator, 0, timestamp, tag}).has_value();
}

std::optional<Ticket> PairwiseKeys::issue_ticket(StableId receiver) const {
  if (peers_.size() <= kMaxKeyCountWithoutTickets) return std::nullopt;
  const Peer& peer = peers_.at(receiver);
  Ticket ticket{};
  crypto_secretbox_easy(ticket.data(), peer.shared_key.data(), peer.shared_key.size(),
                        derive_ticket_nonce(peer.public_key).data(), signer_.derive_ticket_key().data());
  return ticket;
}

std::optional<Ticket> PairwiseKeys::find_ticket(StableId issuer) const {
  const auto peer = peers_.find(issuer);
  return peer == peers_.end() ? std::nullopt : peer->second.ticket;
}

}  // namespace vento

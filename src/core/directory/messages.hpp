// Messages to a group are relayed by the daemons. Messages to a known locator are UDP datagrams.
#pragma once

#include "directory/limits.hpp"
#include "directory/record.hpp"
#include "group/relay.hpp"

namespace vento {

/// Asks the owner of `target` to sign `nonce`. The requester's fields are unproven hints.
struct Query {
  StableId target = 0;
  std::uint64_t nonce = 0;
  std::uint8_t attempt = 0;
  StableId requester = 0;
  Incarnation requester_incarnation = 0;
  Ipv6Address requester_locator{};
  /// The requester's uptime when it sent this attempt. The owner echoes it.
  Duration timestamp{};

  [[nodiscard]] bool is_valid() const {
    return nonce != 0 && (target | requester) >> 56 == 0 && is_locator_address(requester_locator);
  }
  /// Returns whether this attempt and its answer also travel as a RelayedDatagram. Clones compare the
  /// delays of their probes, which only datagrams keep symmetric.
  [[nodiscard]] bool needs_relayed_copy() const {
    return attempt >= kFirstRelayedAttempt && target != requester;
  }
  VENTO_FIELDS(target, nonce, attempt, requester, requester_incarnation, requester_locator, timestamp)
};

/// Carries a query down the hierarchy to the replicas of its target.
struct Search {
  static constexpr MessageType kType = MessageType::kDirectorySearch;
  /// The `level` that stands for all groups of the receiver. Level 0 is the receiver and its neighbors.
  static constexpr std::uint8_t kWholeNetwork = kTopLevel + 1;
  /// The `level` of a search that is not passed on.
  static constexpr std::uint8_t kOwner = kTopLevel + 2;

  Query query;
  GroupId group = 0;
  /// Of `group`. It falls with every step, which ends the search whatever the routes say.
  std::uint8_t level = 0;
  /// The receiver passes the search on to these networks, along its own routes.
  std::vector<NetworkId> networks;
  /// For `networks`: the further links that the search may cross, since those routes can loop.
  std::uint8_t hop_limit = 0;
  /// With kOwner: the receiver originates an export, and also asks a replica in its own level 1 group.
  bool is_for_exporter = false;

  [[nodiscard]] bool is_valid() const { return query.is_valid() && networks.size() <= kMaxRequiredNetworks; }
  [[nodiscard]] RequestAttempt get_attempt() const { return {query.nonce, query.attempt}; }
  VENTO_FIELDS(query, group, level, networks, hop_limit, is_for_exporter)
};

/// A node that the owner of a record has resolved. It is an unsigned hint of whom to query.
struct Correspondent {
  StableId id = 0;
  Ipv6Address locator{};

  bool operator==(const Correspondent&) const = default;
  [[nodiscard]] bool is_valid() const { return id >> 56 == 0 && is_locator_address(locator); }
  VENTO_FIELDS(id, locator)
};

struct Publication {
  static constexpr MessageType kType = MessageType::kDirectoryPublication;

  LocatorRecord record;
  /// The level 1 group that stores the record.
  GroupId group = 0;
  /// A group that contains both the owner and `group`. Only the positions below it are taken from the record,
  /// which therefore stays valid when `scope` moves.
  GroupId scope = 0;
  /// The receiver is a replica. Otherwise it passes the record on to the replicas in `group`.
  bool is_for_replica = false;
  /// Time since the owner sent the record, so that a hand-over does not extend its lifetime.
  Duration age{};
  /// For the owner's next incarnation.
  std::vector<Correspondent> correspondents;
  /// `correspondents` has only the changes since the previous publication.
  bool is_incremental = false;
  /// A replica that stores the record returns this value to the owner. It is 0 in a hand-over.
  std::uint64_t token = 0;

  [[nodiscard]] std::uint64_t get_subject() const { return token + record.incarnation + group + 2 * scope; }
  [[nodiscard]] bool is_valid() const {
    return record.is_valid() && correspondents.size() <= kMaxPublishedCorrespondents;
  }
  VENTO_FIELDS(record, group, scope, is_for_replica, age, correspondents, is_incremental, token)
};

struct UpdateAcknowledgment {
  StableId sender = 0;
  Incarnation incarnation = 0;
  std::uint64_t sequence = 0;

  VENTO_FIELDS(sender, incarnation, sequence)
};

/// The node at `locator` may have the receiver's key.
struct CloneHint {
  Ipv6Address locator{};

  [[nodiscard]] bool is_valid() const { return is_locator_address(locator); }
  VENTO_FIELDS(locator)
};

struct DirectMessage {
  std::optional<Query> query;
  std::optional<LocatorRecord> answer;
  std::optional<LocatorRecord> update;
  std::optional<UpdateAcknowledgment> acknowledgment;
  std::optional<CloneHint> clone_hint;
  /// Query::timestamp of the query that `answer` is for, or 0 if that query had none.
  Duration echoed_timestamp{};
  /// From a replica: those of the other incarnations of `correspondents_owner`.
  std::vector<Correspondent> correspondents;
  StableId correspondents_owner = 0;
  /// From a replica: Publication::token of a record that it has stored.
  std::uint64_t publication_token = 0;
  /// The sender of `answer` may be a clone that has yet to find the original.
  bool is_tentative = false;

  VENTO_FIELDS(query, answer, update, acknowledgment, clone_hint, echoed_timestamp, correspondents,
               correspondents_owner, publication_token, is_tentative)
};

/// The copy of a datagram that the daemons pass along their routes to `locator`.
struct RelayedDatagram {
  static constexpr MessageType kType = MessageType::kDirectoryDatagram;

  Ipv6Address locator{};
  DirectMessage message;
  std::uint8_t hop_count = 0;
  /// Otherwise the receiver ignores the copy. If a loss-free path drops the datagram, as a firewall does, it
  /// would drop user packets too, and a failed lookup reports that to their sender.
  bool has_crossed_lossy_link = false;

  /// Equal for all repetitions of a message to one locator.
  [[nodiscard]] std::uint64_t get_subject() const {
    std::uint64_t subject = message.query ? message.query->nonce : 0;
    if (message.answer) subject = 3 * message.answer->nonce;
    if (message.update) subject = message.update->incarnation + message.update->sequence;
    if (message.acknowledgment) subject = message.acknowledgment->sender + message.acknowledgment->sequence;
    for (const std::uint8_t byte : locator) subject = 257 * subject + byte;
    return subject;
  }
  [[nodiscard]] bool is_valid() const {
    return is_locator_address(locator) && message.correspondents.empty();
  }
  VENTO_FIELDS(locator, message, hop_count, has_crossed_lossy_link)
};

}  // namespace vento

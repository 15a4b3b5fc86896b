// Messages to a group are relayed by the daemons. Messages to a known locator are UDP datagrams.
#pragma once

#include "directory/limits.hpp"
#include "directory/pairwise_keys.hpp"
#include "group/relay.hpp"

namespace vento {

/// Asks the owner of `target` to authenticate `nonce`. The requester's fields are unproven hints.
struct Query {
  StableId target = 0;
  std::uint64_t nonce = 0;
  std::uint8_t attempt = 0;
  StableId requester = 0;
  Incarnation requester_incarnation = 0;
  Ipv6Address requester_locator{};
  /// The requester's uptime when it sent this attempt. The owner echoes it.
  Duration timestamp{};
  /// The answer has to cross that link too, so it is relayed, and shares the link's queue of lookups.
  bool has_crossed_slow_link = false;
  /// The query confirms a locator that probably still works, so its search need not cross a slow link.
  bool is_confirmation = false;
  /// This or `has_pairwise_key` asks for a TaggedRecord. A confirmation omits it and `ticket` at first.
  std::optional<PublicKey> requester_key;
  /// The requester has the pairwise key, and a ticket of the owner.
  bool has_pairwise_key = false;
  bool has_ticket = false;
  std::optional<Ticket> ticket;
  /// The requester asks for this TaggedRecord::interval_factor. It counts only with `tag`.
  std::uint8_t interval_factor = 0;
  /// In a confirmation: PairwiseKeys::tag_query, with which it serves both ends.
  std::optional<Tag> tag;
  /// The address that this incarnation had before it replaced its key, or 0. Omitted with a pairwise key.
  StableId former_requester = 0;

  [[nodiscard]] bool is_valid() const {
    return nonce != 0 && (target | requester) >> 56 == 0 && is_locator_address(requester_locator);
  }
  /// Returns whether this attempt and its answer also travel as a RelayedDatagram. Clones compare the
  /// delays of their probes, which only datagrams keep symmetric.
  [[nodiscard]] bool needs_relayed_copy() const {
    return attempt >= kFirstRelayedAttempt && target != requester;
  }
  VENTO_FIELDS(target, nonce, attempt, requester, requester_incarnation, requester_locator, timestamp,
               has_crossed_slow_link, is_confirmation, requester_key, has_pairwise_key, has_ticket, ticket,
               interval_factor, tag, former_requester)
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
  VENTO_FIELDS(query, group, level, networks, hop_limit, is_for_exporter)
};

/// The receiver of one copy of a search, and its values for Search.
struct SearchBranch {
  /// From the node that has the branch.
  Path path;
  GroupId group = 0;
  std::uint8_t level = 0;
  std::vector<NetworkId> networks;
  std::uint8_t hop_limit = 0;
  bool is_for_exporter = false;

  [[nodiscard]] Search make_search(const Query& query) const {
    return {query, group, level, networks, hop_limit, is_for_exporter};
  }
  bool operator==(const SearchBranch&) const = default;
  [[nodiscard]] bool is_valid() const {
    return path.size() <= kMaxPathLength && networks.size() <= kMaxRequiredNetworks;
  }
  VENTO_FIELDS(path, group, level, networks, hop_limit, is_for_exporter)
};

/// The copies of one attempt that take the same link.
struct RoutedSearch {
  static constexpr std::size_t kMaxBranchCount = 256;

  Query query;
  std::vector<SearchBranch> branches;

  [[nodiscard]] bool is_valid() const { return query.is_valid() && branches.size() <= kMaxBranchCount; }
  VENTO_FIELDS(query, branches)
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

/// A Query beside a tagged answer, which has its other fields.
struct ReverseQuery {
  std::uint64_t nonce = 0;
  std::uint8_t attempt = 0;
  Duration timestamp{};
  bool has_ticket = false;

  [[nodiscard]] bool is_valid() const { return nonce != 0; }
  VENTO_FIELDS(nonce, attempt, timestamp, has_ticket)
};

/// The query with `nonce` waits at `owner` for about `delay`, or has to be repeated then.
struct QueueNotice {
  StableId owner = 0;
  std::uint64_t nonce = 0;
  Duration delay{};

  VENTO_FIELDS(owner, nonce, delay)
};

/// An unsigned hint for a GatewayRegistry. A false one costs a datagram, since only the owner can answer.
struct Registration {
  StableId owner = 0;
  Incarnation incarnation = 0;
  Ipv6Address locator{};

  bool operator==(const Registration&) const = default;
  [[nodiscard]] bool is_valid() const { return owner >> 56 == 0 && is_locator_address(locator); }
  VENTO_FIELDS(owner, incarnation, locator)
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
  /// These three replace `answer`, `update` and `query` between nodes with a pairwise key.
  std::optional<TaggedRecord> tagged_answer;
  std::optional<TaggedRecord> tagged_update;
  std::optional<ReverseQuery> reverse_query;
  /// With `tagged_answer`: a ticket for the receiver to keep, and one that the receiver has issued.
  std::optional<Ticket> issued_ticket;
  std::optional<Ticket> returned_ticket;
  std::optional<QueueNotice> queue_notice;
  /// These two are for a gateway. It passes the query on as `query`, which no further node forwards.
  std::optional<Registration> registration;
  std::optional<Query> registry_query;

  [[nodiscard]] bool is_bare_query() const { return query && get_answered_nonce() == 0; }
  /// Returns 0 if the message has no answer.
  [[nodiscard]] std::uint64_t get_answered_nonce() const {
    if (tagged_answer) return tagged_answer->nonce;
    return answer ? answer->nonce : 0;
  }
  VENTO_FIELDS(query, answer, update, acknowledgment, clone_hint, echoed_timestamp, correspondents,
               correspondents_owner, publication_token, is_tentative, tagged_answer, tagged_update,
               reverse_query, issued_ticket, returned_ticket, kReservedField, queue_notice, registration,
               registry_query)
};

/// A datagram that the daemons pass along their routes to `locator`.
struct RelayedDatagram {
  static constexpr MessageType kType = MessageType::kDirectoryDatagram;

  Ipv6Address locator{};
  DirectMessage message;
  std::uint8_t hop_count = 0;
  /// Otherwise the receiver ignores the copy. If a loss-free path drops the datagram, as a firewall does, it
  /// would drop user packets too, and a failed lookup reports that to their sender.
  bool has_crossed_lossy_link = false;
  /// No UDP datagram has `message`, so the receiver accepts it, and replies in the same way.
  bool is_only_copy = false;

  /// Equal for all repetitions of a message to one locator.
  [[nodiscard]] std::uint64_t get_subject() const {
    std::uint64_t subject = message.query ? message.query->nonce : 0;
    if (message.get_answered_nonce() != 0) subject = 3 * message.get_answered_nonce();
    if (message.tagged_update) subject = message.tagged_update->incarnation + message.tagged_update->sequence;
    if (message.update) subject = message.update->incarnation + message.update->sequence;
    if (message.acknowledgment) subject = message.acknowledgment->sender + message.acknowledgment->sequence;
    for (const std::uint8_t byte : locator) subject = 257 * subject + byte;
    return subject;
  }
  [[nodiscard]] bool is_valid() const {
    return is_locator_address(locator) && message.correspondents.empty();
  }
  VENTO_FIELDS(locator, message, hop_count, has_crossed_lossy_link, is_only_copy)
};

/// For a neighbor with NodeSummary::accepts_lookup_batches.
struct LookupBatch {
  static constexpr MessageType kType = MessageType::kLookupBatch;

  std::vector<RoutedSearch> searches;
  std::vector<RelayedDatagram> datagrams;

  VENTO_FIELDS(searches, datagrams)
};

}  // namespace vento

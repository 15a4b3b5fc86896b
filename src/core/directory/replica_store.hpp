// The records that this node stores for its level 1 group. Two members hold each. When either leaves, or a
// better member appears, a holder copies the record, so the group keeps it without the owner's help.
//
// A stored record is only a hint of where to forward a query. It may be stale, and is never an answer.
#pragma once

#include "directory/endpoint.hpp"
#include "directory/requester_cache.hpp"

namespace vento {

class ReplicaStore {
 public:
  ReplicaStore(DirectoryEndpoint& endpoint, const GroupSet& groups, Relay& relay)
      : endpoint_(endpoint), groups_(groups), relay_(relay) {}

  void handle_publication(Publication publication);
  /// Copies records to new replicas, and drops those that have expired or belong elsewhere.
  /// Returns false if a record waits for its group to get members.
  bool hand_over_records();

  /// Forwards `query` to the stored locators of its target, and remembers the requester.
  void handle_query(const Query& query);
  /// Sends the nodes that search for `owner`, and the correspondents of its incarnations other than
  /// `incarnation`, to `locator`.
  void send_correspondents(StableId owner, Incarnation incarnation, const Ipv6Address& locator);

  /// Returns the distinct locators at which `owner` may be.
  [[nodiscard]] std::vector<Ipv6Address> find_locators(StableId owner) const;
  [[nodiscard]] std::size_t get_record_count() const { return entries_.size(); }

 private:
  struct Entry {
    Publication publication;
    Instant expiry;
    /// The members that are assumed to have the record.
    std::vector<Incarnation> holders;
  };

  void store_record(Publication publication, const std::vector<const Route*>& replicas);
  void limit_correspondents(std::vector<Correspondent>& correspondents) const;
  /// Returns whether this node remains a replica.
  bool hand_over_record(StableId owner, Entry& entry);
  void return_to_group(Publication publication);
  [[nodiscard]] Ipv6Address get_current_locator(const Publication& publication) const;

  DirectoryEndpoint& endpoint_;
  const GroupSet& groups_;
  Relay& relay_;
  /// The entries of one owner are in order of arrival.
  std::multimap<StableId, Entry> entries_;
  RequesterCache requesters_;
  /// The nonces and attempts of the latest forwarded queries. A search arrives once for each merging network.
  std::array<std::pair<std::uint64_t, std::uint8_t>, 8> forwarded_attempts_{};
  RateLimiter datagram_limiter_ = kCorrespondentDatagramRate;
};

}  // namespace vento

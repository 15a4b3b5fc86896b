// The queries of new requesters that wait for their turn, in order of arrival. A repetition replaces its
// predecessor. Each poll allows a fixed number, so that the host keeps reading the cheap messages,
// which finish the contacts that have begun. The queue estimates each wait, so that the requester need not
// repeat.
#pragma once

#include "directory/messages.hpp"

namespace vento {

class ContactQueue {
 public:
  /// Returns true, and counts the work, if `query` need not wait.
  bool try_admit_query(const Query& query);
  /// Returns the time until the turn of `query`, or 0 if it is a copy of a queued attempt. A full queue drops
  /// `query`, and returns the time until it is empty.
  Duration push_query(const Query& query);
  /// Call once per poll. Returns the queries whose turn it is.
  std::vector<Query> take_queries(Instant now);

  [[nodiscard]] bool contains(StableId requester) const { return items_.contains(requester); }
  [[nodiscard]] bool is_empty() const { return items_.empty(); }
  [[nodiscard]] bool is_full() const { return items_.size() >= kMaxUnresolvedAddresses; }

 private:
  struct Item {
    Query query;
    /// The value of `pushed_work_` with this item.
    std::int64_t end_work = 0;
  };

  FairQueue<bool, StableId, Item> items_;
  /// Work is counted in contacts with a ticket.
  std::int64_t pushed_work_ = 0;
  std::int64_t taken_work_ = 0;
  /// Since the latest take_queries.
  int admitted_count_ = 0;
  /// Of the latest take_queries. The time is kNever unless it has left a query.
  std::int64_t last_work_ = 0;
  Instant last_time_ = kNever;
  /// The mean time for a unit of work. It starts at that of a router with 400 MIPS.
  Duration unit_time_ = 750us;
};

}  // namespace vento

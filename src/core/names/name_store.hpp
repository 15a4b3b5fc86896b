// The names that this node stores as the replica of a level 1 group.
//
// The routes of the group list its members. A record therefore counts only while its owner is reachable, and
// the replica knows which records it lacks.
#pragma once

#include "names/messages.hpp"

namespace vento {

class NameStore {
 public:
  NameStore(Context& context, Relay& relay);

  /// Asks the members whose records are missing or old. Returns true once each has answered, or has
  /// timed out and has an old record.
  bool refresh_records(const Membership& group);
  void forward_notice(const Membership& group, const ConflictNotice& notice);
  void collect_records(const Membership& group, const NameQuery& query, NameReply& reply) const;

 private:
  struct Entry {
    std::optional<NameRecord> record;
    Instant stored_at = Instant::min();
    /// The first and the latest request since then.
    Instant first_request = kNever;
    Instant last_request = Instant::min();
    Instant used_at{};
  };

  Entry& find_or_add_entry(Incarnation member);
  void store_record(const NameRecord& record);

  Context& context_;
  Relay& relay_;
  std::map<Incarnation, Entry> entries_;
};

}  // namespace vento

// The names that this node stores as the replica of a level 1 group.
//
// The routes of the group list its members. A record therefore counts only while its owner is reachable, and
// the replica knows which records it lacks. Members publish changes only to the first replica, so any record
// from before this node became that may be outdated.
#pragma once

#include "names/messages.hpp"

namespace vento {

class NameStore {
 public:
  NameStore(Context& context, const GroupSet& groups, Relay& relay);

  /// Sets the records and the completeness of `reply` to `search`, which arrived at `start_time`. Asks the
  /// members whose records are missing or may be outdated.
  void collect_records(const Membership& group, const NameSearch& search, Instant start_time,
                       NameReply& reply);
  void forward_notice(const Membership& group, const ConflictNotice& notice);
  /// The members may have published their changes to another replica while this daemon was stalled.
  void handle_stall();
  void poll();

 private:
  struct Entry {
    std::optional<NameRecord> record;
    Instant stored_at = Instant::min();
    /// Since then, the owner has been in the group of which this node is the first replica.
    bool is_published = false;
    /// The first and the latest request since then.
    Instant first_request = kNever;
    Instant last_request = Instant::min();
    Instant used_at{};
  };

  Entry& find_or_add_entry(Incarnation member);
  void store_record(const NameRecord& record);
  /// Returns whether the member at the end of `path` has timed out.
  bool request_record(const Path& path, Entry& entry);
  /// Returns the routes to the members that publish to this node.
  [[nodiscard]] std::vector<const Route*> list_publishers() const;

  Context& context_;
  const GroupSet& groups_;
  Relay& relay_;
  std::map<Incarnation, Entry> entries_;
  /// The handle and forwarding version of this node's level 1 group at the last poll.
  std::pair<std::uint32_t, std::uint64_t> group_version_;
};

}  // namespace vento

// Signs this node's name, and sends it to the replica of its level 1 group. The first record is sent once,
// because a replica asks for the records that it lacks. A changed one is repeated until it is acknowledged.
#pragma once

#include "names/messages.hpp"

namespace vento {

/// After this time, a replica asks for a published record again.
inline constexpr Duration kPublishedNameLifetime = 30min;

/// Returns the route to the member of the level 1 `group` that has `rank` as its name replica, or null.
const Route* select_name_replica(const Membership& group, std::size_t rank = 0);

class NamePublisher {
 public:
  NamePublisher(Context& context, const GroupSet& groups, Relay& relay, const RecordSigner& signer);

  void set_host_name(const std::string& host_name);
  [[nodiscard]] const std::string& get_host_name() const { return record_.host_name; }
  [[nodiscard]] StableId get_id() const { return signer_.get_id(); }
  [[nodiscard]] StableId get_conflicting_owner() const { return record_.conflicting_owner; }
  const NameRecord& get_signed_record();
  /// Records or ends a conflict with `owner`, which has `host_name` now.
  void observe_name(StableId owner, const std::string& host_name);
  void apply_notice(const ConflictNotice& notice);
  void poll();

 private:
  /// Signs the record if its content or the node key has changed.
  void update_signature();
  /// Starts to publish to the present replica of `group`, unless that is `replica_`.
  void update_replica(const Membership& group);

  Context& context_;
  const GroupSet& groups_;
  Relay& relay_;
  const RecordSigner& signer_;
  NameRecord record_{.incarnation = context_.self};
  /// The handle and forwarding version of the group at the last poll.
  std::pair<std::uint32_t, std::uint64_t> group_version_;
  /// The replica to which the current record is published, or 0.
  Incarnation replica_ = 0;
  Instant next_replica_update_ = kNever;
  Instant next_publication_ = kNever;
  /// A replica of an earlier version acknowledges nothing. By this time, its previous record has expired.
  Instant publication_deadline_{};
  Backoff backoff_{1s, 4s};
};

}  // namespace vento

// Keeps this node's record in its own level 1 group, for nearby requesters, and in two level 1 groups of its
// home group. The owner sees those groups come and go, so it repairs their loss itself.
// Each publication is repeated until a replica acknowledges it.
// The record carries the correspondents, which a reboot would otherwise lose.
#pragma once

#include <set>

#include "directory/endpoint.hpp"

namespace vento {

class Publisher {
 public:
  Publisher(DirectoryEndpoint& endpoint, const GroupSet& groups, Relay& relay)
      : endpoint_(endpoint), groups_(groups), relay_(relay) {}

  /// Sends the record to each group that may lack a usable one. Returns whether one has never got it.
  bool publish_record();
  /// Makes the next publish_record send to every group.
  void forget_placements() { deliveries_.clear(); }
  void add_correspondent(const Correspondent& correspondent);
  /// Omits every correspondent that is not in the sorted `ids` from later publications.
  void retain_correspondents(const std::vector<StableId>& ids);
  void handle_acknowledgment(std::uint64_t token);
  /// Sends the changed correspondents and repeats unacknowledged publications, once that is due.
  void poll();

  [[nodiscard]] Instant get_next_deadline() const;

 private:
  struct Placement {
    GroupId group = 0;
    GroupId scope = 0;
    /// The positions of the locator below `scope`.
    Bytes positions;

    bool operator==(const Placement&) const = default;
  };

  struct Delivery {
    Placement placement;
    /// To the replicas in this node's own group, or else to the group.
    std::vector<Path> paths;
    /// Until this time, a change of `paths` repeats the publication.
    Instant check_end;
    /// Of the latest content.
    std::uint64_t token = 0;
    /// kNever once `token` is acknowledged.
    Instant retry_time = kNever;
    Backoff backoff{kPublicationRetryInterval, kRepublishInterval, 1.5};
  };

  [[nodiscard]] std::vector<std::pair<Placement, Path>> list_placements() const;
  void send_publication(Delivery& delivery, const Path& path, bool is_incremental);

  DirectoryEndpoint& endpoint_;
  const GroupSet& groups_;
  Relay& relay_;
  std::vector<Delivery> deliveries_;
  /// The replicas in this node's level 1 group at the last publish_record.
  std::vector<Incarnation> local_replicas_;
  std::map<StableId, Ipv6Address> correspondents_;
  std::set<StableId> changed_ids_;
  Instant next_increment_ = kNever;
};

}  // namespace vento

// Keeps this node's record in its own level 1 group, for nearby requesters, and in two level 1 groups of its
// home group. The owner sees those groups come and go, so it repairs their loss itself.
#pragma once

#include "directory/endpoint.hpp"

namespace vento {

class Publisher {
 public:
  Publisher(DirectoryEndpoint& endpoint, const GroupSet& groups, Relay& relay)
      : endpoint_(endpoint), groups_(groups), relay_(relay) {}

  /// Sends the record to each group that lacks a usable one. Returns whether there was such a group.
  bool publish_record();
  /// Makes the next publish_record send to every group.
  void forget_placements() { placements_.clear(); }

 private:
  struct Placement {
    GroupId group = 0;
    GroupId scope = 0;
    /// The positions of the locator below `scope`.
    Bytes positions;

    bool operator==(const Placement&) const = default;
  };

  DirectoryEndpoint& endpoint_;
  const GroupSet& groups_;
  Relay& relay_;
  std::vector<Placement> placements_;
};

}  // namespace vento

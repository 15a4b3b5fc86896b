// Lets the nodes behind a joining node ask for their slots at the same time, through that node.
//
// Otherwise a network would grow by one hop per round trip to the coordinator. A node next to a member admits
// as many followers as one group holds, and each follower divides its share among its own neighbors.
#pragma once

#include "migration/mover.hpp"

namespace vento {

class JoinPipeline {
 public:
  JoinPipeline(const Services& services, const LinkLayer& links, Mover& mover)
      : context_(services.context), groups_(services.groups), links_(links), mover_(mover) {}

  /// Joins `group` through the neighbor `member`.
  void start_join(GroupId group, Incarnation member);
  /// Joins the group that a neighbor is joining. Returns false if no neighbor admits a follower.
  bool follow_neighbor();
  [[nodiscard]] std::optional<PendingJoin> get_pending_join() const;

 private:
  const Context& context_;
  const GroupSet& groups_;
  const LinkLayer& links_;
  Mover& mover_;
  /// Through all neighbors together.
  std::size_t follower_limit_ = 0;
};

}  // namespace vento

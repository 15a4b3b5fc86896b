// Decides when a node stops waiting for a slot and founds a network, which needs no permission.
//
// Only a node at the edge of a network times out early. The nodes behind it then join the new network, so a
// region that starts behind one stalled join founds one network. A node with a slow link or on a long path
// counts as at the edge once it routes a network, since that would take too long to grow towards it.
#pragma once

#include "group/group_set.hpp"

namespace vento {

class JoinTimer {
 public:
  JoinTimer(Context& context, const GroupSet& groups, const LinkLayer& links)
      : context_(context), groups_(groups), links_(links) {}

  /// Returns whether the wait has timed out, and then restarts it. `is_waiting` is whether the node needs a
  /// slot and has not been refused.
  bool poll(bool is_waiting);
  /// While the number of other networks defers the timeout, returns the route to a near one once in each
  /// kRequestTimeout, and otherwise null. A join there needs no admission.
  const Route* take_alternative_network();
  /// Returns whether half of the timeout has passed.
  [[nodiscard]] bool has_stalled() const { return edge_timer_.has_lasted(context_, get_base_timeout() / 2); }

 private:
  void restart_on_growth();
  /// Returns whether no hub has recently run the timeout for this node.
  [[nodiscard]] bool has_hub_released() const;
  [[nodiscard]] bool is_on_slow_path() const;
  [[nodiscard]] bool is_awaiting_partner() const;
  [[nodiscard]] std::ptrdiff_t count_networks() const;
  [[nodiscard]] Duration get_base_timeout() const;
  [[nodiscard]] Duration get_edge_timeout() const;

  Context& context_;
  const GroupSet& groups_;
  const LinkLayer& links_;
  ConditionTimer wait_timer_;
  /// Starts when a neighbor is first a member of a group or has a backlog, or is_on_slow_path() first holds.
  ConditionTimer edge_timer_;
  /// Starts with edge_timer_, but no growth or timeout restarts it.
  ConditionTimer arrival_timer_;
  /// The networks that existed before this node began to wait.
  std::ptrdiff_t initial_network_count_ = 0;
  Instant next_alternative_time_{};
  bool is_at_edge_ = false;
  /// The size of the largest adjacent network when edge_timer_ last restarted.
  std::uint32_t adjacent_node_count_ = 0;
};

}  // namespace vento

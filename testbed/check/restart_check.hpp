// `restart_safety`, and the latency of joins and restarts.
#pragma once

#include <map>

#include "check/check_context.hpp"

namespace vento {

class RestartCheck {
 public:
  explicit RestartCheck(const CheckContext& context);

  [[nodiscard]] bool has_run(NodeIndex node) const { return nodes_[node].has_run; }
  void record_start(NodeIndex node);
  /// Must follow each address or `groups` entry of `node`. `address` is the locator that it names.
  void update_locator(NodeIndex node, PrefixKey address);
  /// Must follow a change to the state or locators of `node`.
  void update_node(NodeIndex node);
  /// Attributes a violation of `unique_addresses` to a restart, if one of `nodes` has just restarted.
  void attribute_conflict(Duration start, const std::vector<NodeIndex>& nodes, const std::string& message);
  void check_deadlines();
  void finish_run(Report& report);

 private:
  struct NodeState {
    bool has_run = false;
    Duration restart_time = kDistantPast;
    std::optional<PrefixKey> last_locator;
  };

  /// A started daemon that has not yet installed or reclaimed a locator.
  struct PendingStart {
    Duration time{};
    bool is_restart = false;
  };

  void complete_restart(NodeIndex node, PrefixKey address);
  void check_stable_deadline();
  void check_unaddressed_nodes();

  CheckContext context_;
  std::vector<NodeState> nodes_;
  std::map<NodeIndex, PendingStart> pending_starts_;
  /// The running nodes without a locator, and since when each has been connected to a node with one.
  std::map<NodeIndex, std::optional<Duration>> unaddressed_nodes_;
  /// Since when the mesh has had its current state.
  Duration step_time_{};
  Duration next_check_time_{};
  /// The topology change whose deadline was last checked.
  Duration checked_change_ = kDistantPast;
  std::vector<Duration> join_latencies_;
  std::size_t restart_count_ = 0;
  std::size_t reclaimed_count_ = 0;
  std::optional<Duration> max_restart_latency_;
};

}  // namespace vento

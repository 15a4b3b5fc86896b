// The true state of the mesh: which daemons run, which links work, and what each kernel holds.
#pragma once

#include "check/connected_parts.hpp"
#include "check/kernel_model.hpp"
#include "check/run_clock.hpp"
#include "check/walk.hpp"

namespace vento {

enum class ObservedState : std::uint8_t { kPoweredOff, kStopped, kPaused, kRunning };

class MeshState {
 public:
  explicit MeshState(const Scenario& scenario);
  MeshState(const MeshState&) = delete;
  MeshState& operator=(const MeshState&) = delete;

  void set_daemon_state(NodeIndex node, ObservedState state, Duration now);
  /// Returns false if the link already had the state that `operation` sets.
  bool apply_link_operation(const Operation& operation, DirectedLink link);
  /// Must follow a change to the locators of `node`.
  void update_membership(NodeIndex node);
  /// The daemon of `node` has reclaimed a locator or been granted one.
  void finish_restart(NodeIndex node) { nodes_[node].is_restarting = false; }
  /// For a daemon that has no locators and no kernel routes.
  void use_probes_only() { uses_probes_only_ = true; }
  [[nodiscard]] bool uses_probes_only() const { return uses_probes_only_; }
  /// Records a fault at `node`. It reaches the rest of the component in propagate_fault_times.
  void record_fault(NodeIndex node, Duration now) { nodes_[node].last_fault_time = now; }
  /// Gives each node the latest fault time in its component. Must follow an operation.
  void propagate_fault_times();
  /// Returns the nodes whose component changed since the previous call.
  std::vector<NodeIndex> take_relabeled_nodes();

  [[nodiscard]] const Scenario& get_scenario() const { return scenario_; }
  [[nodiscard]] const LinkGraph& get_graph() const { return graph_; }
  [[nodiscard]] NodeIndex get_node_count() const { return static_cast<NodeIndex>(nodes_.size()); }
  [[nodiscard]] std::int64_t get_id(NodeIndex node) const { return scenario_.nodes[node].id; }
  [[nodiscard]] KernelModel& get_kernel(NodeIndex node) { return nodes_[node].kernel; }
  [[nodiscard]] const KernelModel& get_kernel(NodeIndex node) const { return nodes_[node].kernel; }
  [[nodiscard]] ObservedState get_daemon_state(NodeIndex node) const { return nodes_[node].state; }
  [[nodiscard]] Duration get_state_change_time(NodeIndex node) const {
    return nodes_[node].state_change_time;
  }
  /// Returns the time of the last fault in or next to the component of `node`.
  [[nodiscard]] Duration get_last_fault_time(NodeIndex node) const { return nodes_[node].last_fault_time; }
  [[nodiscard]] Duration get_last_fault_time(NodeIndex first, NodeIndex second) const {
    return std::max(get_last_fault_time(first), get_last_fault_time(second));
  }
  [[nodiscard]] bool is_running(NodeIndex node) const {
    return nodes_[node].state == ObservedState::kRunning;
  }

  /// Returns kNoPart for a node outside the true graph: it is not running, or `may_exhaust` lets it stay
  /// without a locator.
  [[nodiscard]] PartLabel get_component(NodeIndex node) const { return nodes_[node].component; }
  [[nodiscard]] std::size_t get_component_count() const { return components_.get_part_count(); }
  [[nodiscard]] bool are_connected(NodeIndex first, NodeIndex second) const {
    return get_component(first) != kNoPart && get_component(first) == get_component(second);
  }

  /// Returns the node that receives a packet sent on `link`, if any.
  [[nodiscard]] std::optional<NodeIndex> find_receiver(DirectedLink link) const;
  [[nodiscard]] Walk walk_routes(NodeIndex source, PrefixKey address) const;
  /// True if the routes lead from `source` to any locator of `target`.
  [[nodiscard]] bool can_reach(NodeIndex source, NodeIndex target) const;
  /// True if `walk` uses a link or node that is not in the true graph.
  [[nodiscard]] bool has_failed_hop(const Walk& walk) const;
  /// The same for the walk from `source` to any locator of `target`. A restarting end or hop counts too.
  [[nodiscard]] bool has_fault_on_path(NodeIndex source, NodeIndex target) const;
  [[nodiscard]] std::string describe_walk(NodeIndex source, PrefixKey address) const;
  /// Describes the walk to each locator of `target`.
  [[nodiscard]] std::string describe_walks(NodeIndex source, NodeIndex target) const;
  [[nodiscard]] std::string describe_flow(const ScenarioFlow& flow, bool is_stable) const;

 private:
  struct NodeState {
    KernelModel kernel;
    ObservedState state = ObservedState::kPoweredOff;
    PartLabel component = kNoPart;
    Duration state_change_time{};
    Duration last_fault_time = kDistantPast;
    /// The kernel state is that of a previous daemon, and the new one may still have to discard it.
    bool is_restarting = false;
  };

  const Scenario& scenario_;
  LinkGraph graph_;
  std::vector<NodeState> nodes_;
  ConnectedParts components_;
  std::vector<NodeIndex> relabeled_nodes_;
  bool uses_probes_only_ = false;
};

/// Brent's cycle detection for a sequence of nodes in which each node determines the next.
class LoopDetector {
 public:
  /// Returns true once the sequence is known to repeat.
  bool add_node(NodeIndex node) {
    if (node == checkpoint_) return true;
    ++node_count_;
    if ((node_count_ & (node_count_ - 1)) == 0) checkpoint_ = node;
    return false;
  }

 private:
  NodeIndex checkpoint_ = UINT32_MAX;
  std::size_t node_count_ = 0;
};

}  // namespace vento

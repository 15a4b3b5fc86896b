// `route_convergence`, and the times at which the mesh becomes reachable and settled.
//
// The destination of a pair is the target's preferred locator. The other locators are routed only for part
// of a move, so they are checked once, at the end of the run.
#pragma once

#include <deque>

#include "check/check_context.hpp"
#include "check/reachability.hpp"

namespace vento {

/// Since when a condition has held. It ignores interruptions within the timestamp uncertainty.
class ConditionTracker {
 public:
  void update_condition(bool holds, const RunClock& clock);
  [[nodiscard]] std::optional<Duration> get_start() const {
    return holds_ ? std::optional(start_) : std::nullopt;
  }
  /// As get_start, but assumes that a current interruption within the timestamp uncertainty is about to end.
  [[nodiscard]] std::optional<Duration> get_provisional_start(const RunClock& clock) const;
  /// Returns when the condition last stopped holding.
  [[nodiscard]] Duration get_end() const { return end_; }

 private:
  bool holds_ = false;
  Duration start_{};
  Duration end_ = kDistantPast;
};

class ConvergenceCheck {
 public:
  ConvergenceCheck(const CheckContext& context, Reachability& reachability);

  /// For a daemon that deletes a route before it adds the replacement. A query or the end of the run can fall
  /// between the two.
  void allow_nonatomic_replacement() { allows_nonatomic_replacement_ = true; }
  /// Must follow a change to the state, component or locators of `node`.
  void update_node(NodeIndex node);
  void add_probe(const ProbeEntry& probe);
  /// Evaluates the state after all entries of one instant.
  void finish_step();
  void check_deadlines();
  void record_link_up() { last_link_up_time_ = context_.clock.now; }
  void record_cold_start() { cold_start_ = get_reported_start(settled_); }

  /// Fills every field except `identity_count` and `violation_count`.
  Progress get_progress();
  std::string describe_unsettled_state();
  [[nodiscard]] std::size_t get_moving_count() const { return moving_count_; }
  [[nodiscard]] std::optional<Duration> get_settled_time() const { return settled_.get_start(); }
  [[nodiscard]] Duration get_last_reachable_time() const;

  void finish_run(Report& report);

 private:
  struct NodeState {
    bool is_running = false;
    std::size_t locator_count = 0;
    std::optional<Reachability::Target> target;
    Duration locator_change_time{};
    PartLabel component = kNoPart;
  };

  struct Finding {
    std::vector<NodeIndex> nodes;
    std::string message;
  };

  struct UnansweredProbe {
    Duration time{};
    Finding finding;
    /// Of the round trip. Empty unless the routes deliver both directions.
    std::vector<DirectedLink> hops;
  };

  [[nodiscard]] std::optional<Duration> get_reported_start(const ConditionTracker& tracker) const;
  [[nodiscard]] bool uses_probes_only() const { return context_.mesh.uses_probes_only(); }
  void update_answer_sequence(const ProbeEntry& probe);
  /// Records that all pairs were reachable at `time`.
  void update_first_reachable_time(Duration time);
  [[nodiscard]] std::vector<DirectedLink> walk_round_trip(const ProbeEntry& probe) const;
  /// Reports the probes sent before `time`, except those whose path a fault broke while they were in flight.
  void report_probes_before(Duration time);
  void add_to_counts(const NodeState& state);
  void remove_from_counts(const NodeState& state);
  bool is_reachable();
  /// Evaluates the conditions for the largest component. `are_all_reachable` is the result of is_reachable.
  void update_main_conditions(bool are_all_reachable);
  [[nodiscard]] bool has_one_network_per_component() const {
    return network_sizes_.size() == component_sizes_.size();
  }
  Finding describe_unreachable_state();
  [[nodiscard]] Finding describe_second_network() const;
  void check_remaining_locators();
  void check_end_conditions();

  CheckContext context_;
  Reachability& reachability_;
  std::vector<NodeState> nodes_;
  std::size_t running_count_ = 0;
  std::size_t unaddressed_count_ = 0;
  std::size_t moving_count_ = 0;
  /// Both count preferred locators.
  std::map<std::pair<PartLabel, PrefixKey>, std::size_t> network_sizes_;
  std::map<PartLabel, std::size_t> component_sizes_;
  /// Counts all nodes of the true graph.
  std::map<PartLabel, std::size_t> member_counts_;
  /// No value after a node has changed its component.
  std::optional<PartLabel> largest_component_;
  Duration last_locator_change_{};

  std::deque<UnansweredProbe> unanswered_probes_;
  std::size_t probe_failure_count_ = 0;
  Duration last_inspected_change_{};
  bool allows_nonatomic_replacement_ = false;
  std::size_t consecutive_answer_count_ = 0;
  /// The first of those answered probes.
  ProbeEntry first_answer_;
  Duration first_answer_time_{};
  /// How often its pair has answered again. The runner cycles through its sample of pairs.
  std::size_t answered_cycle_count_ = 0;
  /// Before the last change if all pairs have not been reachable since.
  Duration first_reachable_time_ = kDistantPast;

  ConditionTracker reachable_;
  ConditionTracker settled_;
  ConditionTracker main_reachable_;
  ConditionTracker main_settled_;
  std::optional<Duration> last_link_up_time_;
  std::optional<Duration> cold_start_;
  Duration last_violation_time_ = kDistantPast;
};

}  // namespace vento

// How fast flows recover, without exemptions: those that keep a physical path, and those whose target
// reboots.
#pragma once

#include "check/check_context.hpp"

namespace vento {

class FailoverMetrics {
 public:
  explicit FailoverMetrics(const CheckContext& context);

  /// Must follow a change to the state or locators of `node`.
  void update_node(NodeIndex node);
  void finish_operation();
  void add_packets(const FlowEntry& entry);
  void finish_run(Report& report);

 private:
  struct FlowState {
    /// A packet has arrived since the ends were last disconnected.
    bool is_established = false;
    Duration last_delivery_time = kDistantPast;
    std::optional<Duration> outage_start;
    Duration max_outage{};
  };

  struct NodeState {
    Duration power_off_time = kDistantPast;
    /// Of the first locator since `power_off_time`.
    std::optional<Duration> locator_time;
  };

  /// Ends the outage of `flow` at the current time.
  void record_delivery(FlowState& state, const ScenarioFlow& flow, bool is_stable);

  CheckContext context_;
  /// The flows to locators, and those to stable addresses.
  std::array<std::vector<FlowState>, 2> flows_;
  std::vector<NodeState> nodes_;
  std::optional<Duration> max_restart_recovery_;
};

}  // namespace vento

#include "check/failover_metrics.hpp"

#include <algorithm>

namespace vento {

FailoverMetrics::FailoverMetrics(const CheckContext& context)
    : context_(context), nodes_(context.mesh.get_node_count()) {
  flows_.fill(std::vector<FlowState>(context.mesh.get_scenario().flows.size()));
}

void FailoverMetrics::update_node(NodeIndex node) {
  if (context_.mesh.get_daemon_state(node) == ObservedState::kPoweredOff) {
    nodes_[node] = {context_.clock.now};
  } else if (!nodes_[node].locator_time && !context_.mesh.get_kernel(node).get_locators().empty()) {
    nodes_[node].locator_time = context_.clock.now;
  }
}

void FailoverMetrics::finish_operation() {
  const std::vector<ScenarioFlow>& flows = context_.mesh.get_scenario().flows;
  for (std::size_t index = 0; index < flows.size(); ++index) {
    if (context_.mesh.are_connected(flows[index].source, flows[index].target)) continue;
    for (std::vector<FlowState>& states : flows_) {
      states[index].is_established = false;
      states[index].outage_start.reset();
    }
  }
}

void FailoverMetrics::record_delivery(FlowState& state, const ScenarioFlow& flow, bool is_stable) {
  const Duration now = context_.clock.now;
  if (state.outage_start) state.max_outage = std::max(state.max_outage, now - *state.outage_start);
  const auto [power_off_time, locator_time] = nodes_[flow.target];
  const bool was_interrupted_by_reboot = state.last_delivery_time != kDistantPast &&
                                         state.last_delivery_time <= power_off_time &&
                                         power_off_time < state.last_delivery_time + kMaxFlightTime;
  if (is_stable && locator_time && was_interrupted_by_reboot)
    max_restart_recovery_ = std::max(max_restart_recovery_.value_or(0s), now - *locator_time);
  state.outage_start.reset();
  state.is_established = true;
  state.last_delivery_time = now;
}

void FailoverMetrics::add_packets(const FlowEntry& entry) {
  const ScenarioFlow& flow = context_.mesh.get_scenario().flows[entry.flow];
  if (!context_.mesh.are_connected(flow.source, flow.target)) return;
  FlowState& state = flows_[entry.is_stable ? 1 : 0][entry.flow];
  const std::uint32_t missing_count = entry.lost_count + entry.late_count;
  if (missing_count < entry.sent_count) record_delivery(state, flow, entry.is_stable);
  if (missing_count > 0 && state.is_established && !state.outage_start)
    state.outage_start = context_.clock.now;
}

void FailoverMetrics::finish_run(Report& report) {
  const std::vector<ScenarioFlow>& flows = context_.mesh.get_scenario().flows;
  for (const bool is_stable : {false, true}) {
    std::vector<Duration> outages;
    bool has_flow = false;
    for (std::size_t index = 0; index < flows.size(); ++index) {
      FlowState& state = flows_[is_stable ? 1 : 0][index];
      has_flow |= state.last_delivery_time != kDistantPast;
      // An outage that is still open counts with its length so far.
      if (context_.mesh.are_connected(flows[index].source, flows[index].target))
        record_delivery(state, flows[index], is_stable);
      if (state.max_outage > 0s) outages.push_back(state.max_outage);
    }
    if (!has_flow) continue;
    const std::string prefix = is_stable ? "stable_" : "";
    report[prefix + "failover_flow_count"] = outages.size();
    if (outages.empty()) outages.emplace_back();
    report[prefix + "failover_p50_s"] = get_percentile_seconds(outages, 50);
    report[prefix + "failover_max_s"] = get_percentile_seconds(outages, 100);
  }
  if (max_restart_recovery_) report["stable_restart_recovery_max_s"] = to_seconds(*max_restart_recovery_);
}

}  // namespace vento

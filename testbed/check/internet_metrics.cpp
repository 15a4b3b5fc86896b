#include "check/internet_metrics.hpp"

#include <algorithm>

#include "scenario/json_field.hpp"

namespace vento {

InternetMetrics::InternetMetrics(const CheckContext& context)
    : context_(context),
      gateways_(list_gateways(context.mesh.get_scenario())),
      flows_(context.mesh.get_scenario().flows.size()) {}

bool InternetMetrics::has_path(const ScenarioFlow& flow) const {
  return std::ranges::any_of(
      gateways_, [&](NodeIndex gateway) { return context_.mesh.are_connected(flow.source, gateway); });
}

void InternetMetrics::add_packets(const InternetFlowEntry& entry) {
  const Duration now = context_.clock.now;
  FlowState& flow = flows_[entry.flow];
  flow.start_time = flow.start_time.value_or(now);
  const bool is_connected = has_path(context_.mesh.get_scenario().flows[entry.flow]);
  if (flow.outage_start && (entry.lost_count < entry.sent_count || !is_connected)) {
    if (flow.outage_start == flow.start_time) {
      first_reply_delays_.push_back(now - *flow.outage_start);
    } else {
      flow.max_outage = std::max(flow.max_outage, now - *flow.outage_start);
    }
    flow.outage_start.reset();
    flow.recovery_time = now;
  }
  if (!is_connected) return;
  sent_count_ += entry.sent_count;
  lost_count_ += entry.lost_count;
  if (entry.lost_count > 0 && !flow.outage_start) flow.outage_start = now;
}

void InternetMetrics::finish_run(Report& report) const {
  const auto& [mesh, clock, verdicts] = context_;
  std::vector<Duration> outages;
  std::vector<Duration> recovery_delays;
  for (std::size_t index = 0; index < flows_.size(); ++index) {
    const FlowState& flow = flows_[index];
    const Duration outage = std::max(flow.max_outage, clock.now - flow.outage_start.value_or(clock.now));
    if (outage > 0s) outages.push_back(outage);
    if (flow.start_time && has_path(mesh.get_scenario().flows[index]))
      recovery_delays.push_back(flow.outage_start
                                    ? Duration::max()
                                    : std::max<Duration>(0s, flow.recovery_time - clock.last_change));
  }
  if (sent_count_ == 0) return;
  report["internet_packet_count"] = sent_count_;
  report["internet_lost_packet_count"] = lost_count_;
  report["internet_first_reply_max_s"] = get_percentile_seconds(first_reply_delays_, 100);
  report["internet_outage_flow_count"] = outages.size();
  if (outages.empty()) outages.emplace_back();
  report["internet_outage_p50_s"] = get_percentile_seconds(outages, 50);
  report["internet_outage_p99_s"] = get_percentile_seconds(outages, 99);
  if (recovery_delays.empty()) return;
  const Report recovery = get_percentile_seconds(recovery_delays, 99);
  report["internet_recovery_p99_s"] = recovery == to_seconds(Duration::max()) ? Report() : recovery;
}

}  // namespace vento

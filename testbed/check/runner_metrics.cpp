#include "check/runner_metrics.hpp"

#include <algorithm>

#include "scenario/json_field.hpp"

namespace vento {

void RunnerMetrics::add_metric(const MetricEntry& entry) {
  double& value = metrics_.try_emplace(entry.name, entry.value).first->second;
  value = std::max(value, entry.value);
}

void RunnerMetrics::add_stable_probe(Duration time, const StableProbeEntry& entry) {
  Duration& arrival_time =
      arrival_times_.try_emplace({entry.source, entry.target}, Duration::max()).first->second;
  if (entry.arrived) arrival_time = std::min(arrival_time, time);
}

void RunnerMetrics::finish_run(const MeshState& mesh, Report& report) const {
  std::optional<Duration> last_arrival_time;
  for (const auto& [ends, time] : arrival_times_) {
    if (time != Duration::max() || mesh.are_connected(ends.first, ends.second))
      last_arrival_time = std::max(last_arrival_time.value_or(link_up_time_), time);
  }
  if (last_arrival_time && last_arrival_time != Duration::max())
    report["stable_reachable_s"] = to_seconds(*last_arrival_time - link_up_time_);
  for (const auto& [name, value] : metrics_) report.emplace(name, value);
  if (!counters_.empty()) report["counters"] = counters_;
}

}  // namespace vento

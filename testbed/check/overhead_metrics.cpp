#include "check/overhead_metrics.hpp"

#include <algorithm>

namespace vento {
namespace {

constexpr Duration kPeakWindow = 5s;
constexpr double kSaturatedCpuPercent = 95;

}  // namespace

OverheadMetrics::OverheadMetrics(const CheckContext& context, const ConvergenceCheck& convergence)
    : context_(context), convergence_(convergence) {
  for (const ScenarioLink& link : context.mesh.get_scenario().links) {
    if (link.rate_kbit > 0) bridge_rate_kbit_ = std::min(bridge_rate_kbit_, link.rate_kbit);
  }
}

void OverheadMetrics::update_byte_counts(LinkState& link) const {
  if (link.last_entry_time < context_.clock.last_change) link.byte_count = link.byte_count_until_settled = 0;
  if (link.last_entry_time <= convergence_.get_settled_time().value_or(Duration::max())) {
    link.byte_count_until_settled = link.byte_count;
  }
}

void OverheadMetrics::add_control(const ControlEntry& entry) {
  const Scenario& scenario = context_.mesh.get_scenario();
  const ScenarioLink& attributes = scenario.links[entry.link];
  // The cold start counts only if it is the whole scenario.
  if (attributes.rate_kbit == 0 || (!context_.clock.is_after_time_zero && !scenario.events.empty())) return;
  const Duration now = context_.clock.now;
  LinkState& link = links_[entry.link];
  update_byte_counts(link);
  link.last_entry_time = now;
  link.byte_count += entry.byte_count;
  const std::size_t direction = entry.node == attributes.source ? 0 : 1;
  if (time_zero_) link.scenario_byte_counts[direction] += entry.byte_count;
  if (attributes.rate_kbit > bridge_rate_kbit_) return;

  SlidingWindow& window = link.windows[direction];
  window.samples.emplace_back(now, entry.byte_count);
  window.byte_count += entry.byte_count;
  for (; window.samples.front().first <= now - kPeakWindow; window.samples.pop_front()) {
    window.byte_count -= window.samples.front().second;
  }
  const double capacity_bytes = attributes.rate_kbit * 1000 / 8 * to_seconds(kPeakWindow);
  peak_control_percent_ =
      std::max(peak_control_percent_, 100 * static_cast<double>(window.byte_count) / capacity_bytes);
}

void OverheadMetrics::add_idle_control(const IdleControlEntry& entry) {
  idle_byte_count_ += static_cast<double>(entry.byte_count);
  idle_direction_seconds_ += static_cast<double>(entry.direction_count) * to_seconds(entry.duration);
}

void OverheadMetrics::add_resources(const ResourcesEntry& entry) {
  // A sample covers the second before its time.
  if (time_zero_ && context_.clock.now > *time_zero_ + 1s)
    scenario_cpu_percent_ = std::max(scenario_cpu_percent_, entry.host_cpu_percent);
  const ResourcesEntry peak = peak_resources_.value_or(entry);
  peak_resources_ = {std::max(peak.rss_max_kib, entry.rss_max_kib),
                     std::max(peak.host_cpu_percent, entry.host_cpu_percent)};
}

void OverheadMetrics::write_mean_rates(Report& report) const {
  if (!time_zero_ || links_.empty()) return;
  const double duration_s = to_seconds(context_.clock.now - *time_zero_);
  double rate_sum = 0;
  double max_percent = 0;
  for (const auto& [index, link] : links_) {
    const double link_bytes_per_s = context_.mesh.get_scenario().links[index].rate_kbit * 1000 / 8;
    for (const std::uint64_t byte_count : link.scenario_byte_counts) {
      const double bytes_per_s = static_cast<double>(byte_count) / duration_s;
      rate_sum += bytes_per_s;
      max_percent = std::max(max_percent, 100 * bytes_per_s / link_bytes_per_s);
    }
  }
  report["control_bytes_per_s"] = rate_sum / static_cast<double>(2 * links_.size());
  report["max_control_percent"] = max_percent;
}

void OverheadMetrics::finish_run(Report& report) {
  write_mean_rates(report);
  std::uint64_t max_byte_count = 0;
  std::uint64_t bridge_byte_count = 0;
  for (auto& [index, link] : links_) {
    update_byte_counts(link);
    max_byte_count = std::max(max_byte_count, link.byte_count_until_settled);
    if (context_.mesh.get_scenario().links[index].rate_kbit == bridge_rate_kbit_)
      bridge_byte_count = std::max(bridge_byte_count, link.byte_count_until_settled);
  }
  report["bridge_control_bytes"] = links_.empty() ? Report() : Report(bridge_byte_count);
  report["busiest_link_control_bytes"] = links_.empty() ? Report() : Report(max_byte_count);
  report["bridge_peak_control_percent"] = links_.empty() ? Report() : Report(peak_control_percent_);
  report["idle_control_bytes_per_s"] =
      idle_direction_seconds_ == 0 ? Report() : Report(idle_byte_count_ / idle_direction_seconds_);
  if (!peak_resources_) return;
  report["rss_max_kib"] = peak_resources_->rss_max_kib;
  report["host_cpu_peak_percent"] = peak_resources_->host_cpu_percent;
  report["host_cpu_scenario_percent"] = scenario_cpu_percent_;
  report["host_saturated"] = peak_resources_->host_cpu_percent >= kSaturatedCpuPercent;
}

}  // namespace vento

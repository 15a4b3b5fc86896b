#include "check/cpu_metrics.hpp"

#include <algorithm>

#include "scenario/json_field.hpp"

namespace vento {

void CpuMetrics::add_sample(const CpuEntry& entry) {
  const Duration now = context_.clock.now;
  if (now - entry.duration >= window_end_ || entry.duration == 0s ||
      context_.mesh.get_scenario().nodes[entry.node].cpu_mips == 0)
    return;
  samples_.push_back({entry.node, now - entry.duration, now,
                      entry.compute_time + entry.send_time + entry.netlink_time + entry.disk_time});
  while (samples_.front().end <= std::min(now, window_end_) - kWindow) samples_.pop_front();
}

void CpuMetrics::finish_run(Report& report) {
  record_operation();
  std::vector<double> busy_times_s(context_.mesh.get_node_count());
  for (const auto& [node, start, end, busy_time] : samples_) {
    const Duration overlap = std::min(end, window_end_) - std::max(start, window_end_ - kWindow);
    if (overlap > 0s)
      busy_times_s[node] += to_seconds(busy_time) * to_seconds(overlap) / to_seconds(end - start);
  }
  const auto busiest = std::ranges::max_element(busy_times_s);
  report["cpu_busy_max_percent"] = samples_.empty() ? Report() : Report(100 * *busiest / to_seconds(kWindow));
  if (!samples_.empty()) report["cpu_busiest_node"] = context_.mesh.get_id(busiest - busy_times_s.begin());
}

}  // namespace vento

// Report fields about control traffic and host resources.
#pragma once

#include <cmath>
#include <deque>

#include "check/convergence_check.hpp"

namespace vento {

class OverheadMetrics {
 public:
  OverheadMetrics(const CheckContext& context, const ConvergenceCheck& convergence);

  void add_control(const ControlEntry& entry);
  void add_idle_control(const IdleControlEntry& entry);
  void add_resources(const ResourcesEntry& entry);
  void record_time_zero() { time_zero_ = context_.clock.now; }
  void finish_run(Report& report);

 private:
  struct SlidingWindow {
    std::deque<std::pair<Duration, std::uint64_t>> samples;
    std::uint64_t byte_count = 0;
  };

  /// The byte counts start at the last topology change.
  struct LinkState {
    Duration last_entry_time{};
    std::uint64_t byte_count = 0;
    std::uint64_t byte_count_until_settled = 0;
    std::array<SlidingWindow, 2> windows;
    /// By direction, since time 0.
    std::array<std::uint64_t, 2> scenario_byte_counts{};
  };

  /// Applies the topology changes and settling since the last entry of `link`.
  void update_byte_counts(LinkState& link) const;
  void write_mean_rates(Report& report) const;

  CheckContext context_;
  const ConvergenceCheck& convergence_;
  std::unordered_map<LinkIndex, LinkState> links_;
  /// The lowest rate of any link.
  double bridge_rate_kbit_ = HUGE_VAL;
  std::optional<Duration> time_zero_;
  double scenario_cpu_percent_ = 0;
  double peak_control_percent_ = 0;
  double idle_byte_count_ = 0;
  double idle_direction_seconds_ = 0;
  std::optional<ResourcesEntry> peak_resources_;
};

}  // namespace vento

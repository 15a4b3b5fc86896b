// `cpu_busy_max_percent`: how busy the daemons with a limited CPU were before the first event.
#pragma once

#include <deque>

#include "check/check_context.hpp"

namespace vento {

class CpuMetrics {
 public:
  static constexpr Duration kWindow = 5s;

  explicit CpuMetrics(const CheckContext& context) : context_(context) {}

  void record_operation() { window_end_ = std::min(window_end_, context_.clock.now); }
  void add_sample(const CpuEntry& entry);
  /// Without an operation, the window ends with the run.
  void finish_run(Report& report);

 private:
  struct Sample {
    NodeIndex node;
    Duration start;
    Duration end;
    Duration busy_time;
  };

  CheckContext context_;
  Duration window_end_ = Duration::max();
  /// Those that may overlap the window.
  std::deque<Sample> samples_;
};

}  // namespace vento

// Report fields that a runner measures itself, combined over all hosts.
#pragma once

#include <map>

#include "check/checker.hpp"
#include "check/mesh_state.hpp"

namespace vento {

class RunnerMetrics {
 public:
  void add_metric(const MetricEntry& entry);
  void add_counter(const CounterEntry& entry) { counters_[entry.name] += entry.count; }
  void add_stable_probe(Duration time, const StableProbeEntry& entry);
  void record_link_up(Duration time) { link_up_time_ = time; }
  void finish_run(const MeshState& mesh, Report& report) const;

 private:
  std::map<std::string, double> metrics_;
  std::map<std::string, std::uint64_t> counters_;
  Duration link_up_time_{};
  /// The first arrival by source and target; Duration::max() until then.
  std::map<std::pair<NodeIndex, NodeIndex>, Duration> arrival_times_;
};

}  // namespace vento

// All hosts and links of a scenario.
#pragma once

#include <deque>

#include "sim/host.hpp"

namespace vento::sim {

class Mesh {
 public:
  /// The daemons of the initial topology start at random times within this interval.
  static constexpr Duration kStartInterval = 50ms;

  /// `input` must outlive the mesh.
  explicit Mesh(const RunInput& input);

  /// Records the interfaces and schedules the start of every node that is initially up.
  void start_hosts();
  /// Records `operation` and applies it. See Host::defers_entry.
  void apply_operation(const Operation& operation);
  void run_until(Duration time) { executor_.run_until(time); }
  /// See Executor::visit_in_parallel.
  void visit_in_parallel(std::size_t count, const std::function<void(std::size_t)>& visit) {
    executor_.visit_in_parallel(count, visit);
  }

  [[nodiscard]] const Scenario& get_scenario() const { return input_.scenario; }
  [[nodiscard]] Duration get_time() const { return executor_.get_time(); }
  [[nodiscard]] Scheduler& get_scheduler() { return executor_.get_main_scheduler(); }
  [[nodiscard]] Recorder& get_recorder() { return executor_.get_main_recorder(); }
  [[nodiscard]] ModelNetwork& get_network() { return network_; }
  [[nodiscard]] Host& get_host(NodeIndex node) { return hosts_[node]; }
  [[nodiscard]] const std::deque<Host>& get_hosts() const { return hosts_; }

 private:
  const RunInput& input_;
  Executor executor_;
  ModelNetwork network_;
  /// A deque, because timers and the network hold pointers to hosts.
  std::deque<Host> hosts_;
};

}  // namespace vento::sim

// One run: the cold start, time 0, the scenario's events under traffic, and the checker's report.
#pragma once

#include "check/checker.hpp"
#include "sim/mesh.hpp"
#include "sim/slot_monitor.hpp"
#include "sim/traffic.hpp"

namespace vento::sim {

class Simulation {
 public:
  /// Time 0 is when the mesh has been settled, with no node moving, for this long.
  static constexpr Duration kSettledInterval = 1s;
  static constexpr Duration kProgressInterval = 100ms;

  explicit Simulation(RunInput input);

  /// Observers and actions may be added through the mesh before run_scenario.
  [[nodiscard]] Mesh& get_mesh() { return mesh_; }
  /// Returns no value during the cold start.
  [[nodiscard]] std::optional<Duration> get_time_zero() const { return time_zero_; }
  /// Returns the checker's progress, which is updated every kProgressInterval.
  [[nodiscard]] const Progress& get_progress() const { return progress_; }
  [[nodiscard]] const Checker& get_checker() const { return checker_; }
  void set_violation_handler(const ViolationHandler& handler) { checker_.set_violation_handler(handler); }
  /// Adds an event after time 0. It takes effect exactly as if it ended the scenario file's list.
  void schedule_event(const ScenarioEvent& event);
  /// Replaces Scenario::duration during the run.
  void set_duration(Duration duration) { input_.scenario.duration = duration; }
  /// `handler` runs whenever the duration has elapsed, and may continue the run with set_duration.
  void set_end_handler(std::function<void()> handler) { end_handler_ = std::move(handler); }

  /// Call it once. After a RunFailure the report has `passed` false and `failure` with `class` and `message`.
  Report run_scenario();

 private:
  /// Advances by kProgressInterval, at most to `end_time`. Returns true if the mesh is settled and no node
  /// moves.
  bool run_step(Duration end_time);
  void run_cold_start();
  void run_events();
  void check_freed_slots() const;
  void check_permits();
  bool should_continue(Duration time_zero);

  RunInput input_;
  Checker checker_{input_.scenario};
  SlotMonitor slot_monitor_{input_.scenario};
  Mesh mesh_{input_};
  Traffic traffic_{mesh_, input_.settings.seed};
  Progress progress_;
  /// Since the last step.
  bool has_changed_routes_ = false;
  std::optional<Duration> time_zero_;
  std::function<void()> end_handler_;
};

}  // namespace vento::sim

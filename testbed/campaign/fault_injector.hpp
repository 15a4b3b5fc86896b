// Turns aimed faults into timed scenario events while the simulation runs.
#pragma once

#include "campaign/trial.hpp"
#include "generate/scenario_edits.hpp"
#include "sim/simulation.hpp"

namespace vento::sim {

class FaultInjector {
 public:
  /// Receives the fault that fired and an input that replays the run with all faults so far.
  using InjectionHandler = std::function<void(const AimedFault&, const RunInput&)>;

  /// `simulation` must have been constructed from `trial.input` and not have run yet.
  FaultInjector(Trial trial, Simulation& simulation, InjectionHandler handle_injection);

 private:
  void handle_move_step(const EventEntry& event);
  /// Returns false if no node has the role of the target now.
  bool inject_fault(const AimedFault& fault, const EventEntry& step, Duration at);
  [[nodiscard]] NodeList find_targets(FaultTarget target, const EventEntry& step) const;
  std::vector<ScenarioEvent> draw_events(FaultPattern pattern, const NodeList& targets, Duration at);

  Trial trial_;
  Simulation& simulation_;
  InjectionHandler handle_injection_;
  Random random_;
};

}  // namespace vento::sim

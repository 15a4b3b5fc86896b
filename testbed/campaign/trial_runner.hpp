// Runs trials in child processes and classifies their outcomes.
#pragma once

#include "campaign/process_pool.hpp"
#include "campaign/trial.hpp"
#include "check/checker.hpp"

namespace vento::sim {

struct Verdict {
  /// Empty if the run passed. Otherwise "crash", "timeout", the class of a RunFailure, the key of a promise
  /// or "end_conditions".
  std::string failure_class;
  std::string message;
  /// The first inconclusive observation of a run without a violation, with its promise. Empty if it has none.
  std::string inconclusive_message;
  /// The longest forwarding loop, whether or not the run passed. Empty if it had none.
  std::string loop_message;
};

struct TrialResult {
  Verdict verdict;
  /// Replays the trial, with its aimed faults as timed events.
  RunInput replay;
  /// The move step of each aimed fault that fired.
  std::vector<std::string> fault_steps;
};

/// A duplicate address outranks a RunFailure, which outranks the earliest of the other violations.
Verdict classify_report(const Report& report);

/// `get_trial` must return equal trials for equal indexes.
void run_trials(std::size_t trial_count, const PoolLimits& limits,
                const std::function<Trial(std::size_t)>& get_trial,
                const std::function<void(TrialResult)>& consume_result);

}  // namespace vento::sim

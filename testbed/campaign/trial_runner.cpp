#include "campaign/trial_runner.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string/trim.hpp>
#include <sstream>

#include "campaign/fault_injector.hpp"

namespace vento::sim {
namespace {

/// The time from the last event that `route_convergence` allows.
constexpr double kMaxInternetRecoveryS = 30;

/// Writes one JSON line for each fault as it fires, so that a crash can be replayed, and one for the verdict.
void run_trial_in_child(const Trial& trial, std::FILE* output) {
  install_crash_handlers();
  const auto write_line = [&](const nlohmann::json& line) { fmt::print(output, "{}\n", line.dump()); };
  Simulation simulation(trial.input);
  FaultInjector injector(trial, simulation, [&](const AimedFault& fault, const RunInput& replay) {
    write_line({{"step", fault.step}, {"replay", format_run_input(replay)}});
  });
  const Verdict verdict = classify_report(simulation.run_scenario());
  write_line({{"class", verdict.failure_class},
              {"message", verdict.message},
              {"inconclusive", verdict.inconclusive_message},
              {"loop", verdict.loop_message}});
}

TrialResult parse_task_result(const Trial& trial, const TaskResult& task) {
  TrialResult result{{"crash", boost::trim_copy(task.standard_error)}, trial.input, {}};
  if (task.is_timed_out) result.verdict = {"timeout", "the run exceeded its CPU time limit"};
  std::istringstream lines(task.output);
  // A line that the end of the child truncated has no newline.
  for (std::string text; std::getline(lines, text) && !lines.eof();) {
    const nlohmann::json line = nlohmann::json::parse(text);
    if (line.contains("replay")) {
      result.replay = parse_run_input(line["replay"].get<std::string>());
      result.fault_steps.push_back(line["step"]);
    } else {
      result.verdict = {line["class"], line["message"], line["inconclusive"], line["loop"]};
    }
  }
  return result;
}

std::string describe_inconclusive_observation(const Report& report) {
  for (const auto& [name, check] : report.at("promises").items()) {
    if (const Report& observations = check.at("inconclusive"); !observations.empty())
      return fmt::format("{}: {}", name, observations.front().at("message").get<std::string>());
  }
  return {};
}

std::string describe_longest_loop(const Report& report) {
  const Report loop = report.value("longest_loop", Report());
  if (loop.is_null()) return {};
  return fmt::format("for {} s at {} s, {}", report.at("max_loop_s").dump(), loop.at("t").dump(),
                     loop.at("message").get<std::string>());
}

Verdict classify_checks(const Report& report) {
  if (report.at("passed")) {
    // With fewer than 100 flows, that percentile is the slowest.
    const Report recovery_s = report.value("internet_recovery_p99_s", Report(0));
    if (recovery_s.is_null() || recovery_s > kMaxInternetRecoveryS) {
      return {"internet_outage", fmt::format("internet_recovery_p99_s is {}, expected at most {}",
                                             recovery_s.dump(), kMaxInternetRecoveryS)};
    }
    return {.inconclusive_message = describe_inconclusive_observation(report)};
  }
  Report checks = report.at("promises");
  checks["end_conditions"] = report.at("end_conditions");
  Verdict verdict{"unclassified", "the report lists no violation"};
  double earliest_time = std::numeric_limits<double>::infinity();
  for (const auto& [name, check] : checks.items()) {
    if (check.at("violations").empty()) continue;
    const Report& violation = check["violations"].front();
    if (name == "unique_addresses") return {name, violation.at("message")};
    if (violation.at("t") >= earliest_time) continue;
    earliest_time = violation["t"];
    verdict = {name, violation.at("message")};
  }
  if (report.contains("failure")) return {report["failure"]["class"], report["failure"]["message"]};
  return verdict;
}

}  // namespace

Verdict classify_report(const Report& report) {
  Verdict verdict = classify_checks(report);
  verdict.loop_message = describe_longest_loop(report);
  return verdict;
}

void run_trials(std::size_t trial_count, const PoolLimits& limits,
                const std::function<Trial(std::size_t)>& get_trial,
                const std::function<void(TrialResult)>& consume_result) {
  run_in_processes(
      trial_count, limits,
      [&](std::size_t index, std::FILE* output) { run_trial_in_child(get_trial(index), output); },
      [&](std::size_t index, const TaskResult& task) {
        consume_result(parse_task_result(get_trial(index), task));
      });
}

}  // namespace vento::sim

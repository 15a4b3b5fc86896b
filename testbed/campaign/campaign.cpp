#include "campaign/campaign.hpp"

#include <fmt/format.h>

#include <map>

#include "campaign/shrink.hpp"
#include "campaign/trial_runner.hpp"
#include "sim/output_file.hpp"

namespace vento::sim {
namespace {

constexpr std::size_t kListedFailureCount = 3;
constexpr std::size_t kProgressSeedCount = 500;

struct CampaignResults {
  std::size_t passed_count = 0;
  std::size_t failed_count = 0;
  /// By seed. These seeds count neither as passed nor as failed.
  std::multimap<std::uint64_t, std::string> inconclusive_messages;
  /// By seed, whatever its verdict.
  std::multimap<std::uint64_t, std::string> loop_messages;
  /// The smallest scenario first.
  std::map<std::string, std::vector<TrialResult>> failures_by_class;
  std::map<std::string, std::size_t> fault_counts_by_step;
};

std::string describe_failure(const TrialResult& failure) {
  return fmt::format("seed {} ({} nodes, {} events): {}", failure.replay.settings.seed,
                     failure.replay.scenario.nodes.size(), failure.replay.scenario.events.size(),
                     failure.verdict.message);
}

std::filesystem::path write_replay(const CampaignOptions& options, const RunInput& replay,
                                   std::string_view prefix, std::string_view suffix = "") {
  std::filesystem::create_directories(options.output_directory);
  auto path = options.output_directory / fmt::format("{}-{}{}.json", prefix, replay.settings.seed, suffix);
  write_output_file(path, format_run_input(replay) + "\n");
  return path;
}

CampaignResults run_seeds(const CampaignOptions& options, std::ostream& log) {
  CampaignResults results;
  const auto get_trial = [&](std::size_t index) {
    Trial trial = draw_trial(options.get_seed(index), options.max_node_count, options.kind);
    trial.input.settings.has_certificates = options.has_certificates;
    return trial;
  };
  run_trials(options.count_seeds(), options.limits, get_trial, [&](TrialResult result) {
    for (const std::string& step : result.fault_steps) ++results.fault_counts_by_step[step];
    if (!result.verdict.loop_message.empty()) {
      results.loop_messages.emplace(result.replay.settings.seed, result.verdict.loop_message);
      write_replay(options, result.replay, "loop");
    }
    if (!result.verdict.inconclusive_message.empty()) {
      results.inconclusive_messages.emplace(result.replay.settings.seed, result.verdict.inconclusive_message);
    } else if (result.verdict.failure_class.empty()) {
      ++results.passed_count;
    } else {
      ++results.failed_count;
      write_replay(options, result.replay, result.verdict.failure_class);
      auto& failures = results.failures_by_class[result.verdict.failure_class];
      failures.push_back(std::move(result));
    }
    if (const std::size_t count =
            results.passed_count + results.inconclusive_messages.size() + results.failed_count;
        count % kProgressSeedCount == 0) {
      log << fmt::format("{} of {} seeds run, {} failed\n", count, options.count_seeds(),
                         results.failed_count)
          << std::flush;
    }
  });
  for (auto& [failure_class, failures] : results.failures_by_class) {
    std::ranges::sort(failures, {}, [](const TrialResult& failure) {
      return std::pair(failure.replay.scenario.nodes.size(), failure.replay.settings.seed);
    });
  }
  return results;
}

TrialResult shrink_failure(TrialResult failure, const CampaignOptions& options) {
  const auto still_fails = [&](const Scenario& candidate) {
    Verdict verdict;
    run_trials(
        1, options.limits,
        [&](std::size_t) {
          return Trial{{candidate, failure.replay.settings}, {}};
        },
        [&](TrialResult result) { verdict = std::move(result.verdict); });
    if (verdict.failure_class != failure.verdict.failure_class) return false;
    failure.verdict = verdict;
    return true;
  };
  failure.replay.scenario =
      shrink_scenario(failure.replay.scenario, still_fails, options.shrink_attempt_count);
  return failure;
}

void shrink_smallest_failures(const CampaignResults& results, const CampaignOptions& options,
                              std::ostream& log) {
  std::vector<TrialResult> selected;
  for (const auto& [failure_class, failures] : results.failures_by_class) {
    // Every successful attempt on a timeout would take the whole CPU time limit.
    if (failure_class == "timeout") continue;
    selected.insert(selected.end(), failures.begin(),
                    failures.begin() + std::min(failures.size(), options.shrink_count));
  }
  run_in_processes(
      selected.size(), {options.limits.job_count},
      [&](std::size_t index, std::FILE* output) {
        const TrialResult shrunk = shrink_failure(selected[index], options);
        fmt::print(output, "vento-sim run {}\n  {}\n",
                   write_replay(options, shrunk.replay, shrunk.verdict.failure_class, "-shrunk").string(),
                   describe_failure(shrunk));
      },
      [&](std::size_t, const TaskResult& task) { log << task.output << task.standard_error << std::flush; });
}

}  // namespace

bool run_campaign(const CampaignOptions& options, std::ostream& log) {
  const CampaignResults results = run_seeds(options, log);
  for (const auto& [step, count] : results.fault_counts_by_step)
    log << fmt::format("faults injected at {}: {}\n", step, count);
  for (const auto& [seed, message] : results.inconclusive_messages)
    log << fmt::format("inconclusive: seed {}: {}\n", seed, message);
  for (const auto& [seed, message] : results.loop_messages)
    log << fmt::format("loop: seed {}: {}\n", seed, message);
  for (const auto& [failure_class, failures] : results.failures_by_class) {
    log << fmt::format("{}: {} of {} seeds\n", failure_class, failures.size(), options.count_seeds());
    for (const TrialResult& failure :
         std::span(failures).first(std::min(failures.size(), kListedFailureCount))) {
      log << "  " << describe_failure(failure) << '\n';
    }
  }
  if (results.failed_count > 0)
    log << "replay files: " << options.output_directory.string() << "/CLASS-SEED.json\n" << std::flush;
  shrink_smallest_failures(results, options, log);
  log << fmt::format("campaign: {} passed, {} failed, {} inconclusive\n", results.passed_count,
                     results.failed_count, results.inconclusive_messages.size());
  return results.failed_count == 0;
}

}  // namespace vento::sim

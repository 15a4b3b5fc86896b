#include <fmt/format.h>
#include <gtest/gtest.h>

#include <map>

#include "campaign/fault_injector.hpp"
#include "campaign/shrink.hpp"
#include "campaign/trial_runner.hpp"
#include "generate/scenario_kinds.hpp"

namespace vento::sim {
namespace {

TEST(Trial, IsAValidScenarioFile) {
  for (std::uint64_t seed = 1; seed <= 300; ++seed) {
    const std::string text = format_run_input(
        draw_trial(seed, kMinTrialNodeCount + seed % 40, static_cast<TrialKind>(seed / 40 % 4)).input);
    ASSERT_EQ(format_run_input(parse_run_input(text)), text);
  }
}

TEST(ProcessPool, IsolatesACrashAndKeepsItsOutput) {
  std::map<std::size_t, TaskResult> results;
  const auto run_task = [](std::size_t index, std::FILE* output) {
    fmt::print(output, "task {}", index);
    if (index != 1) return;
    fmt::print(stderr, "planted crash");
    std::abort();
  };
  run_in_processes(3, {.job_count = 2}, run_task,
                   [&](std::size_t index, const TaskResult& result) { results[index] = result; });
  for (const std::size_t index : {0, 1, 2}) {
    EXPECT_EQ(results.at(index).output, fmt::format("task {}", index));
    EXPECT_EQ(results.at(index).standard_error.empty(), index != 1);
  }
  EXPECT_TRUE(results.at(1).standard_error.starts_with("planted crash"));
}

TEST(Shrink, ReducesToTheCauseThroughValidScenarios) {
  const Scenario scenario = generate_scenario(
      "three-valleys", {.link_profile = LinkProfile::kIdeal, .island_sizes = {15, 10, 8}, .crowd_size = 5});
  const auto cuts_lossy_link = [](const Scenario& candidate) {
    EXPECT_NO_THROW(parse_scenario(format_scenario(candidate)));
    return std::ranges::any_of(candidate.events, [&](const ScenarioEvent& event) {
      return event.operation.kind == OperationKind::kLinkCut &&
             candidate.links[event.operation.links.front().link].loss_percent > 0;
    });
  };
  const Scenario shrunk = shrink_scenario(scenario, cuts_lossy_link, 200);
  EXPECT_TRUE(cuts_lossy_link(shrunk));
  EXPECT_EQ(shrunk.nodes.size(), 2U);
  EXPECT_EQ(shrunk.events.size(), 1U);
  EXPECT_TRUE(shrunk.flows.empty());
}

std::string record_run(Simulation& simulation) {
  std::string record;
  Mesh& mesh = simulation.get_mesh();
  mesh.get_recorder().add_observer(
      [&](const RecordEntry& entry) { record += format_entry(mesh.get_scenario(), entry); });
  simulation.run_scenario();
  return record;
}

TEST(FaultInjector, ReplayFileReproducesTheRecord) {
  int injection_count = 0;
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    Trial trial = draw_trial(seed, 10);
    trial.aimed_faults.push_back({.step = "attach", .delay = 1us});
    std::string replay_text;
    Simulation original(trial.input);
    FaultInjector injector(trial, original, [&](const AimedFault&, const RunInput& replay) {
      replay_text = format_run_input(replay);
      ++injection_count;
    });
    const std::string record = record_run(original);
    if (replay_text.empty()) continue;
    Simulation replay(parse_run_input(replay_text));
    EXPECT_TRUE(record_run(replay) == record) << "seed " << seed;
  }
  EXPECT_GT(injection_count, 0);
}

TEST(FaultInjector, AFaultAfterTheLastTimedEventKeepsTheMergeProbesInTheReplay) {
  Trial trial{{generate_scenario("merge", {.link_profile = LinkProfile::kIdeal, .island_sizes = {4, 3}}), {}},
              {{.step = "attach", .delay = 1s}}};
  trial.input.scenario.events.resize(1);
  trial.input.scenario.flows.clear();
  Simulation original(trial.input);
  std::string replay_text;
  FaultInjector injector(trial, original, [&](const AimedFault&, const RunInput& replay) {
    replay_text = format_run_input(replay);
  });
  const std::string record = record_run(original);
  Simulation replay(parse_run_input(replay_text));
  EXPECT_TRUE(record_run(replay) == record);
}

TEST(Verdict, RanksDuplicatesThenAbortsThenTheEarliestViolation) {
  Report report = Report::parse(R"({"passed": false,
    "promises": {"route_convergence": {"violations": [{"t": 9, "message": "loop"}]}},
    "end_conditions": {"violations": [{"t": 5, "message": "old locator"}]}})");
  EXPECT_EQ(classify_report(report).message, "old locator");
  report["failure"] = {{"class", "spin"}, {"message", ""}};
  EXPECT_EQ(classify_report(report).failure_class, "spin");
  report["promises"]["unique_addresses"] = report["promises"]["route_convergence"];
  EXPECT_EQ(classify_report(report).failure_class, "unique_addresses");
}

TEST(Verdict, NamesAnInconclusiveObservationOfARunWithoutViolations) {
  Report report =
      Report::parse(R"({"passed": true, "promises": {"group_connectivity": {"inconclusive": []}}})");
  EXPECT_EQ(classify_report(report).inconclusive_message, "");
  report["promises"]["group_connectivity"]["inconclusive"].push_back({{"t", 9}, {"message", "split"}});
  EXPECT_EQ(classify_report(report).inconclusive_message, "group_connectivity: split");
  EXPECT_EQ(classify_report(report).failure_class, "");
}

}  // namespace
}  // namespace vento::sim

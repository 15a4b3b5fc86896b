// The simulator around the real protocol core.
#include "sim/simulation.hpp"

#include <gtest/gtest.h>

#include "generate/churn.hpp"
#include "sim/ageing.hpp"
#include "sim/daily_trace.hpp"
#include "sim/state_dump.hpp"

namespace vento::sim {
namespace {

using enum OperationKind;

RunInput build_chain() {
  return {{.nodes = {{0}, {1}, {2}}, .links = {{0, 1}, {1, 2}}, .flows = {{0, 2, 10}}, .duration = 40s},
          {.lease_duration = 30s}};
}

class ChainOfThree : public testing::Test {
 protected:
  ChainOfThree() {
    mesh.start_hosts();
    run_for(20s);
  }

  void run_for(Duration duration) { mesh.run_until(mesh.get_time() + duration); }

  void apply_to_middle(std::initializer_list<OperationKind> kinds) {
    for (const OperationKind kind : kinds) mesh.apply_operation({kind, {1}});
    run_for(3s);
  }

  NodeId get_node_id(NodeIndex node) { return mesh.get_host(node).get_node()->get_status().node_id; }

  const RunInput input = build_chain();
  Mesh mesh{input};
  const ModelKernel& middle_kernel = mesh.get_host(1).get_kernel();
};

class DaemonFault : public ChainOfThree, public testing::WithParamInterface<OperationKind> {};

TEST_P(DaemonFault, KeepsTheRoutesAndExpiresTheAddress) {
  apply_to_middle({GetParam()});
  EXPECT_FALSE(mesh.get_host(1).is_running());
  EXPECT_EQ(middle_kernel.get_locators().size(), 1U);
  run_for(30s);
  EXPECT_TRUE(middle_kernel.get_locators().empty());
  EXPECT_FALSE(middle_kernel.get_routes().empty());
}

INSTANTIATE_TEST_SUITE_P(Host, DaemonFault, testing::Values(kKill, kPause));

TEST_F(ChainOfThree, PowerLossClearsTheKernelAndKeepsTheDisk) {
  const NodeId node_id = get_node_id(1);
  apply_to_middle({kPowerOff});
  EXPECT_TRUE(middle_kernel.get_locators().empty());
  EXPECT_TRUE(middle_kernel.get_routes().empty());
  apply_to_middle({kStart});
  EXPECT_EQ(get_node_id(1), node_id);
}

TEST_F(ChainOfThree, StateOperationsApplyAfterAStoppingDaemonExits) {
  const NodeId node_id = get_node_id(1);
  apply_to_middle({kSnapshotState, kStop, kWipeState, kStart});
  EXPECT_NE(get_node_id(1), node_id);
  apply_to_middle({kStop, kRestoreState, kStart});
  EXPECT_EQ(get_node_id(1), node_id);
  apply_to_middle({kKill});
  mesh.apply_operation({kCloneState, {0, 1}});
  apply_to_middle({kStart});
  EXPECT_EQ(get_node_id(1), get_node_id(0));
}

TEST_F(ChainOfThree, DeferredOperationsAreRecordedWhenTheyRun) {
  std::vector<OperationKind> kinds;
  mesh.get_recorder().add_observer([&](const RecordEntry& entry) {
    const auto* operation = std::get_if<Operation>(&entry.body);
    if (operation == nullptr) return;
    kinds.push_back(operation->kind);
    // The checker clears a node's identities at its start, so the previous daemon must log none after it.
    EXPECT_EQ(mesh.get_host(1).get_state() == ProcessState::kExited, operation->kind == kStart);
  });
  mesh.apply_operation({kStop, {1}});
  mesh.apply_operation({kStart, {1}});
  EXPECT_EQ(kinds, std::vector{kStop});
  run_for(3s);
  EXPECT_EQ(kinds, (std::vector{kStop, kStart}));
  // The kill ends the shutdown at once, and then the next daemon.
  apply_to_middle({kStop, kStart, kKill});
  EXPECT_EQ(kinds, (std::vector{kStop, kStart, kStop, kStart, kKill}));
}

std::string record_merge(std::uint64_t seed, bool dumps_state, std::uint32_t thread_count = 1) {
  Simulation simulation(
      {generate_scenario(
           "merge",
           {.link_profile = LinkProfile::kIdeal, .island_sizes = {8, 5}, .flow_count = 2, .duration = 15s}),
       {.seed = seed, .thread_count = thread_count}});
  Mesh& mesh = simulation.get_mesh();
  std::string record;
  mesh.get_recorder().add_observer(
      [&](const RecordEntry& entry) { record += format_entry(mesh.get_scenario(), entry); });
  if (dumps_state)
    mesh.get_scheduler().schedule_periodic_action(1s, 1s, [&] { format_state_dump(mesh, {}); });
  simulation.run_scenario();
  return record;
}

TEST(Simulation, RecordDependsOnlyOnTheSeed) {
  const std::string record = record_merge(1, false);
  EXPECT_TRUE(record == record_merge(1, true));
  EXPECT_FALSE(record == record_merge(2, false));
}

TEST(Simulation, RecordIsTheSameWithAnyThreadCountAboveOne) {
  EXPECT_TRUE(record_merge(1, false, 2) == record_merge(1, false, 3));
}

TEST(Simulation, SeveralThreadsRecordInTimeOrder) {
  Simulation simulation(
      {generate_scenario("merge",
                         {.link_profile = LinkProfile::kIdeal, .island_sizes = {30, 20}, .duration = 15s}),
       {.thread_count = 2}});
  std::vector<Duration> times;
  simulation.get_mesh().get_recorder().add_observer(
      [&](const RecordEntry& entry) { times.push_back(entry.time); });
  const Report report = simulation.run_scenario();
  EXPECT_TRUE(std::ranges::is_sorted(times));
  EXPECT_EQ(report.at("passed"), true);
  EXPECT_EQ(report.at("network_count"), 1);
}

TEST(Executor, VisitsEachIndexOnce) {
  for (const std::size_t thread_count : {1, 3}) {
    Executor executor(thread_count, 1ms);
    for (const std::size_t count : {0, 1, 9, 5003}) {
      std::vector<int> visit_counts(count);
      executor.visit_in_parallel(count, [&](std::size_t index) { ++visit_counts.at(index); });
      EXPECT_EQ(visit_counts, std::vector<int>(count, 1));
    }
  }
}

TEST(Executor, PassesOnTheExceptionOfAShard) {
  Executor executor(2, 1ms);
  executor.get_scheduler(0).schedule_action(1s, [] {});
  executor.get_scheduler(1).schedule_action(1s, [] { throw RunFailure("spin", "node 1"); });
  EXPECT_THROW(executor.run_until(2s), RunFailure);
}

TEST(Simulation, FlowLosesExactlyThePacketsAfterACut) {
  RunInput input = build_chain();
  input.scenario.events = {{30s, {kLinkCut, {}, {{1, 1}}}}};
  Simulation simulation(input);
  FlowEntry total{0, 0, 0};
  simulation.get_mesh().get_recorder().add_observer([&](const RecordEntry& entry) {
    if (const auto* flow = std::get_if<FlowEntry>(&entry.body); flow != nullptr && !flow->is_stable) {
      total.sent_count += flow->sent_count;
      total.lost_count += flow->lost_count;
    }
  });
  simulation.run_scenario();
  EXPECT_EQ(total.sent_count, 400U);
  EXPECT_EQ(total.lost_count, 100U);
}

TEST(Simulation, NodesOnOneSegmentRouteAroundOneOfItsLinks) {
  Scenario scenario{.nodes = {{0}, {1}, {2}}, .flows = {{0, 2}}, .duration = 40s};
  for (NodeIndex node = 0; node < 3; ++node)
    scenario.links.push_back({.source = node, .target = (node + 1) % 3, .segment = 1});
  scenario.events = {{5s, {kLinkDown, {}, {{2, 2}}}}};
  Simulation simulation({scenario, {}});
  const Report report = simulation.run_scenario();
  EXPECT_EQ(report["passed"], true) << format_summary(report);
  EXPECT_GT(report["failover_max_s"], 0.05);
  EXPECT_LT(report["failover_max_s"], 12);
  EXPECT_EQ(simulation.get_mesh().get_network().get_port(0, 2).daemon_index, 1U);
}

TEST(Traffic, LoopingPacketIsLostWithoutFillingTheQueue) {
  RunInput input = build_chain();
  input.scenario.links[0].rate_kbit = 256;
  Mesh mesh(input);
  Traffic traffic(mesh, 1);
  const Ipv6Prefix target = Prefix{1}.get_ancestor(0).to_ipv6();
  mesh.get_host(2).get_kernel().set_locators({}, {{.address = target.address, .deadline = kNever}});
  for (const NodeIndex node : {0, 1}) mesh.get_host(node).get_kernel().replace_route({target, 1});
  std::size_t lost_count = 0;
  mesh.get_recorder().add_observer([&](const RecordEntry& entry) {
    const auto* flow = std::get_if<FlowEntry>(&entry.body);
    if (flow == nullptr || flow->is_stable) return;
    lost_count += flow->lost_count;
    EXPECT_TRUE(mesh.get_network().get_port(0, 1).interface.enqueue_frame(entry.time, 1000));
  });
  traffic.start_sending();
  mesh.run_until(1s);
  EXPECT_EQ(lost_count, 10U);
}

TEST(Simulation, FailsIfTheColdStartExceedsTheTimeout) {
  RunInput input = build_chain();
  input.scenario.links[0].delay_ms = 5000;
  input.settings.settle_timeout = 2s;
  const Report report = Simulation(input).run_scenario();
  EXPECT_EQ(report.at("passed"), false);
  EXPECT_EQ(report.at("failure").at("class"), "never_settled");
}

TEST(Ageing, WritesOneRowPerDay) {
  std::ostringstream series;
  std::ostringstream log;
  Random random(1);
  const ChurnSchedule schedule =
      generate_churn({.graph = {.node_count = 20}, .day_count = 3, .daily_join_count = 2}, random);
  Simulation simulation({schedule.scenario, {}});
  observe_ageing(simulation, schedule.day_end_times, series, log);
  simulation.run_scenario();
  EXPECT_EQ(log.view(), "");
  EXPECT_TRUE(series.view().starts_with("day,"));
  EXPECT_EQ(std::ranges::count(series.view(), '\n'), 4);
  EXPECT_EQ(std::ranges::count(series.view(), ','), 4 * 15);
}

TEST_F(ChainOfThree, DailyTraceKeepsTheDaysBeforeAViolation) {
  const std::filesystem::path directory =
      testing::TempDir() + "vento-daily-trace-" + std::to_string(getpid());
  DailyTrace trace(mesh, directory);
  for (int day = 1; day <= 8; ++day) {
    apply_to_middle({kKill, kStart});
    trace.finish_day(day == 4);
  }
  std::set<std::string> names;
  for (const auto& file : std::filesystem::directory_iterator(directory)) {
    if (file.file_size() > 0) names.insert(file.path().filename());
  }
  std::filesystem::remove_all(directory);
  EXPECT_EQ(names, (std::set<std::string>{"day-2.trace", "day-3.trace", "day-4.trace", "day-4.state",
                                          "day-7.trace", "day-8.trace"}));
}

}  // namespace
}  // namespace vento::sim

#include "sim/model_cpu.hpp"

#include <gtest/gtest.h>

#include "generate/scenario_kinds.hpp"
#include "sim/simulation.hpp"

namespace vento::sim {
namespace {

/// At 1 MIPS, an instruction takes 1 us.
class ModelCpuTest : public testing::Test {
 public:
  ModelCpuTest() {
    recorder.add_observer(
        [this](const RecordEntry& entry) { entries.push_back(std::get<CpuEntry>(entry.body)); });
  }

  void log_step(const std::string& name) {
    steps.push_back(name + std::to_string(scheduler.get_time() / 1ms));
  }

  void queue_input(InputQueue queue = InputQueue::kLinkSocket) {
    cpu.queue_input(queue, [this] {
      log_step("input");
      cpu.add_work(Activity::kCompute, 10'000);
    });
  }

  Scheduler scheduler;
  Recorder recorder{scheduler};
  std::vector<std::string> steps;
  std::vector<CpuEntry> entries;
  ModelCpu cpu{0, 1, scheduler, recorder, [this] {
                 log_step("poll");
                 cpu.add_work(Activity::kSend, 100'000);
                 cpu.queue_output([this] { log_step("output"); });
               }};
};

TEST_F(ModelCpuTest, InputsWaitForTheWorkBeforeThem) {
  queue_input();
  queue_input();
  scheduler.schedule_action(50ms, [this] { queue_input(); });
  scheduler.run_until(1s);
  EXPECT_EQ(steps, (std::vector<std::string>{"input0", "input10", "poll20", "output120", "input120",
                                             "poll130", "output230"}));
  ASSERT_EQ(entries.size(), 3);
  EXPECT_EQ(entries[0].compute_time, 20ms);
  EXPECT_EQ(entries[0].send_time, 80ms);
  EXPECT_EQ(entries[2].send_time, 30ms);
}

TEST_F(ModelCpuTest, FullDirectorySocketDelaysAPollByOnly64Datagrams) {
  while (!cpu.is_full(InputQueue::kDirectorySocket)) queue_input(InputQueue::kDirectorySocket);
  EXPECT_FALSE(cpu.is_full(InputQueue::kLinkSocket));
  scheduler.run_until(1s);
  EXPECT_EQ(steps.at(64), "poll640");
}

TEST_F(ModelCpuTest, PauseDelaysAnOutputAndExitDiscardsIt) {
  cpu.request_poll();
  scheduler.run_until(50ms);
  cpu.set_paused(true);
  scheduler.run_until(500ms);
  cpu.set_paused(false);
  cpu.request_poll();
  scheduler.run_until(550ms);
  cpu.clear_work();
  scheduler.run_until(1s);
  EXPECT_EQ(steps, (std::vector<std::string>{"poll0", "output500", "poll500"}));
  EXPECT_EQ(entries.back().send_time, 50ms);
}

TEST(ModelMedium, FramesOfAllStationsShareASegment) {
  const ScenarioLink link{.segment = 1};
  const ScenarioLink slow_link{.rate_kbit = 800, .segment = 1};
  ModelMedium segment(ScenarioSegment{1, 8000}, Random(1));
  EXPECT_EQ(ModelInterface(link, Random(1), &segment).enqueue_frame(0s, 100), 250us);
  EXPECT_EQ(ModelInterface(slow_link, Random(1), &segment).enqueue_frame(0s, 100), 1400us);
}

TEST(ModelMedium, BackgroundFramesTakeTheirShare) {
  ModelMedium medium(ScenarioLink{.rate_kbit = 12'000, .background_percent = 60}, Random(1));
  int delayed_count = 0;
  for (Duration now = 1s; now <= 1000s; now += 1s)
    delayed_count += medium.enqueue_frame(now, 0, 12'000) > now ? 1 : 0;
  EXPECT_NEAR(delayed_count, 600, 50);
}

Report run_peak_merge(std::uint32_t thread_count) {
  const Scenario scenario = generate_scenario("merge", {.graph = {Shape::kStar},
                                                        .load_profile = LoadProfile::kPeak,
                                                        .island_sizes = {26, 14},
                                                        .duration = 25s});
  return Simulation({scenario, {.thread_count = thread_count}}).run_scenario();
}

TEST(PeakProfile, FirstContactsStartAlthoughAnotherEventFollows) {
  Scenario scenario = generate_scenario(
      "merge", {.load_profile = LoadProfile::kPeak, .island_sizes = {4, 3}, .duration = 25s});
  scenario.events.push_back({21s, {OperationKind::kSnapshotState, {0}}});
  EXPECT_GT(Simulation({scenario}).run_scenario()["stable_reachable_s"], 0);
}

TEST(PeakProfile, RunIsTheSameWithAnyNumberOfThreads) {
  const Report report = run_peak_merge(2);
  EXPECT_TRUE(report["passed"]) << format_summary(report);
  EXPECT_EQ(report, run_peak_merge(3));
}

}  // namespace
}  // namespace vento::sim

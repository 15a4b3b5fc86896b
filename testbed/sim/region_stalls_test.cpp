#include "sim/region_stalls.hpp"

#include <gtest/gtest.h>

#include "scenario/json_field.hpp"
#include "sim/simulation.hpp"

namespace vento::sim {
namespace {

/// A chain of four nodes with IDs from 10, of which the first sends to the last.
RunInput parse_chain(const std::string& region) {
  return parse_run_input(R"({"simulator": {"stalled_regions": [)" + region + R"(]},
      "nodes": [{"id": 10}, {"id": 11}, {"id": 12}, {"id": 13}],
      "links": [{"source": 10, "target": 11}, {"source": 11, "target": 12},
                {"source": 12, "target": 13, "rate_kbit": 4000}],
      "flows": [{"source": 10, "target": 13, "rate_pps": 1000}], "duration_s": 20})");
}

TEST(RegionStallsTest, StallsItsNodesForTheStatedShareOfItsInterval) {
  const RunInput input = parse_run_input(format_run_input(parse_chain(
      R"({"node": 10, "node_count": 2, "start_s": 5, "end_s": 15, "max_stall_s": 0.2, "stalled_percent": 40})")));
  const RegionStalls stalls(input, 100s);
  int stalled_ms = 0;
  for (Duration time = 100s; time < 120s; time += 1ms) {
    const Duration delay = stalls.get_stall_end(1, time) - time;
    ASSERT_LE(delay, time >= 105s && time < 115s ? 200ms : 0ms);
    ASSERT_EQ(stalls.get_stall_end(2, time), time);
    stalled_ms += delay > 0s ? 1 : 0;
  }
  EXPECT_NEAR(stalled_ms, 4000, 200);
}

TEST(RegionStallsTest, NeighborsSuspectAStalledNodeAndItsBurstOverflowsAQueue) {
  Simulation simulation(parse_chain(
      R"({"node": 10, "node_count": 1, "start_s": 5, "max_stall_s": 0.8, "stalled_percent": 20})"));
  std::map<std::string, Duration> first_times;
  simulation.get_mesh().get_recorder().add_observer([&](const RecordEntry& entry) {
    if (const auto* event = std::get_if<EventEntry>(&entry.body))
      first_times.try_emplace(event->kind, entry.time);
  });
  simulation.run_scenario();
  const Duration start = simulation.get_time_zero().value_or(0s) + 5s;
  EXPECT_GT(first_times["neighbor_suspected"], start);
  EXPECT_GT(first_times["queue_overflow"], start);
}

TEST(RegionStallsTest, RejectsAnUnknownNodeAndAStallOfNoLength) {
  EXPECT_THROW(parse_chain(R"({"node": 1, "node_count": 1, "max_stall_s": 1})"), InputError);
  EXPECT_THROW(parse_chain(R"({"node": 10, "node_count": 1, "max_stall_s": 0})"), InputError);
}

}  // namespace
}  // namespace vento::sim

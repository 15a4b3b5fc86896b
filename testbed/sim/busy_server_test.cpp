#include <gtest/gtest.h>

#include "directory/limits.hpp"
#include "sim/simulation.hpp"

namespace vento::sim {
namespace {

TEST(BusyServer, AnnouncesItsRebootToItsCorrespondents) {
  constexpr NodeIndex kHubCount = 10;
  constexpr NodeIndex kServer = kHubCount;
  RunInput input{{.duration = 22s}, {}};
  Scenario& scenario = input.scenario;
  scenario.nodes.resize(kServer + 1 + kMinBusyCorrespondentCount + 20);
  for (NodeIndex node = 0; node < scenario.nodes.size(); ++node) {
    scenario.nodes[node].id = node;
    if (node != 0)
      scenario.links.push_back(
          {.source = node < kHubCount ? 0 : node % kHubCount, .target = node, .delay_ms = 1});
    if (node > kServer) scenario.flows.push_back({.source = node, .target = kServer, .rate_pps = 4});
  }
  scenario.events = {{12s, {OperationKind::kPowerOff, {kServer}}}, {14s, {OperationKind::kStart, {kServer}}}};
  Simulation simulation(input);
  bool has_announced = false;
  Mesh& mesh = simulation.get_mesh();
  mesh.get_recorder().add_observer([&](const RecordEntry& entry) {
    const auto* event = std::get_if<EventEntry>(&entry.body);
    has_announced |= event != nullptr && event->node == kServer && event->kind == "reboot_announced";
  });
  const Report report = simulation.run_scenario();
  EXPECT_TRUE(has_announced);
  EXPECT_LT(report["stable_restart_recovery_max_s"].get<double>(), 1);
}

}  // namespace
}  // namespace vento::sim

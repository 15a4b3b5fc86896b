#include <gtest/gtest.h>

#include "sim/simulation.hpp"

namespace vento::sim {
namespace {

/// A chain with a gateway at each end. The client, node 1, is next to gateway 0.
RunInput build_chain(const std::vector<ScenarioEvent>& events) {
  RunInput input{{.nodes = {{.id = 0, .is_gateway = true}, {1}, {2}, {3}, {.id = 4, .is_gateway = true}},
                  .events = events,
                  .flows = {{.source = 1, .target = 1, .rate_pps = 20, .is_internet = true}},
                  .duration = 20s},
                 {}};
  for (NodeIndex node = 1; node < 5; ++node)
    input.scenario.links.push_back({.source = node - 1, .target = node, .rate_kbit = 2000, .delay_ms = 2});
  return input;
}

bool has_session(Mesh& mesh, NodeIndex gateway) {
  return mesh.get_host(gateway).get_kernel().has_address(
      mesh.get_host(1).get_sessions().get_gateway_locator());
}

TEST(ModelSessions, AClientChangesItsGatewayAfterAPowerLoss) {
  Simulation undisturbed(build_chain({}));
  EXPECT_EQ(undisturbed.run_scenario()["internet_lost_packet_count"], 0);
  EXPECT_TRUE(has_session(undisturbed.get_mesh(), 0));

  Simulation simulation(build_chain({{10s, {OperationKind::kPowerOff, {0}}}}));
  const Report report = simulation.run_scenario();
  EXPECT_GT(report["internet_lost_packet_count"], 0);
  EXPECT_LT(report["internet_recovery_p99_s"].get<double>(), 3);
  EXPECT_TRUE(has_session(simulation.get_mesh(), 4));
}

TEST(ModelSessions, ACrowdWaitsForNoDeadGatewayBeforeItTakesADistantOne) {
  constexpr NodeIndex kHub = 3;
  RunInput input{{.nodes = {{.id = 0, .is_gateway = true},
                            {.id = 1, .is_gateway = true},
                            {.id = 2, .is_gateway = true},
                            {kHub}},
                  .links = {{.source = 0, .target = kHub, .rate_kbit = 50'000, .delay_ms = 2},
                            {.source = 1, .target = kHub, .rate_kbit = 20'000, .delay_ms = 2},
                            {.source = 2, .target = kHub, .rate_kbit = 800, .delay_ms = 2}},
                  .events = {{15s, {OperationKind::kPowerOff, {0, 1}}}},
                  .duration = 25s},
                 {}};
  for (NodeIndex home = kHub + 1; home <= kHub + 40; ++home) {
    input.scenario.nodes.push_back({home});
    input.scenario.links.push_back({.source = kHub, .target = home, .rate_kbit = 50'000, .delay_ms = 2});
    input.scenario.flows.push_back({.source = home, .target = home, .rate_pps = 5, .is_internet = true});
  }
  EXPECT_LT(Simulation(input).run_scenario()["internet_recovery_p99_s"].get<double>(), 2.5);
}

TEST(ModelSessions, TheRouteToTheGatewayOutlivesTheDaemon) {
  Simulation simulation(build_chain({{19s, {OperationKind::kKill, {1}}}}));
  simulation.run_scenario();
  EXPECT_TRUE(has_session(simulation.get_mesh(), 0));
}

}  // namespace
}  // namespace vento::sim

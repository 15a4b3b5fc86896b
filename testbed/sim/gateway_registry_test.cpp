#include <gtest/gtest.h>

#include "sim/simulation.hpp"

namespace vento::sim {
namespace {

/// A chain whose first node looks up its last while the daemon of `paused_node` stands still. Node 4 is a
/// gateway.
RunInput build_paused_chain(NodeIndex paused_node) {
  constexpr NodeIndex kNodeCount = 7;
  RunInput input{{.events = {{5s, {OperationKind::kPause, {paused_node}}}},
                  .flows = {{.source = 0, .target = kNodeCount - 1, .rate_pps = 10, .start = 6s}},
                  .duration = 11s},
                 {}};
  for (NodeIndex node = 0; node < kNodeCount; ++node) {
    input.scenario.nodes.push_back({.id = node, .is_gateway = node == 4});
    if (node != 0)
      input.scenario.links.push_back(
          {.source = node - 1, .target = node, .rate_kbit = 20'000, .delay_ms = 2});
  }
  return input;
}

bool has_tunnel_route(Mesh& mesh, NodeIndex source, NodeIndex target) {
  const std::optional<Ipv6Address> locator = mesh.get_host(source).get_tunnel().find_locator(
      mesh.get_host(target).get_tunnel().get_address().value_or(Ipv6Address{}));
  return locator && mesh.get_host(target).get_kernel().has_address(*locator);
}

TEST(GatewayRegistry, LookupNeedsNoDaemonOnThePath) {
  Simulation simulation(build_paused_chain(1));
  simulation.run_scenario();
  EXPECT_TRUE(has_tunnel_route(simulation.get_mesh(), 0, 6));
}

TEST(GatewayRegistry, NodeBehindASlowLinkAsksItsOwnGateways) {
  RunInput input = build_paused_chain(2);
  input.scenario.links.front() = {.source = 0, .target = 1, .rate_kbit = 200, .delay_ms = 25};
  Simulation simulation(input);
  simulation.run_scenario();
  EXPECT_TRUE(has_tunnel_route(simulation.get_mesh(), 0, 6));
}

}  // namespace
}  // namespace vento::sim

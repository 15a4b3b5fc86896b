// A group moves to another network while one of its members is cut off from it, and reachable over exports.
#include <gtest/gtest.h>

#include "sim/simulation.hpp"
#include "sim/test_walk.hpp"

namespace vento::sim {
namespace {

constexpr NodeIndex kTownHub = 0;
constexpr NodeIndex kVillageHub = 8;
constexpr NodeIndex kMember = 13;

class CutOffMember : public testing::TestWithParam<std::uint64_t> {};

TEST_P(CutOffMember, PrefersOnlyRoutedLocatorsAndDrainsTheOldOneWhenItReturns) {
  RunInput input{{}, {.seed = GetParam(), .group_sizes = {8, 8, 8, 8, 8, 8}}};
  const auto add_link = [&](NodeIndex source, NodeIndex target, bool is_up) {
    input.scenario.links.push_back({source, target, is_up});
    input.scenario.links.back().delay_ms = 2;
    return DirectedLink{static_cast<LinkIndex>(input.scenario.links.size() - 1), source};
  };
  for (NodeIndex node = 0; node <= kMember; ++node) input.scenario.nodes.push_back({node});
  for (NodeIndex node = 1; node < kMember; ++node) {
    if (node != kVillageHub) add_link(node < kVillageHub ? kTownHub : kVillageHub, node, true);
  }
  const DirectedLink member_link = add_link(kVillageHub, kMember, true);
  const std::vector bridges{add_link(kTownHub, kVillageHub, false), add_link(1, kMember, false)};
  Mesh mesh(input);
  mesh.start_hosts();
  mesh.run_until(20s);
  const ModelKernel& kernel = mesh.get_host(kMember).get_kernel();
  const Ipv6Address old_locator = kernel.get_locators().at(0).address;
  mesh.apply_operation({.kind = OperationKind::kLinkDown, .links = {member_link}});
  mesh.apply_operation({.kind = OperationKind::kLinkUp, .links = bridges});
  mesh.run_until(26s);
  ASSERT_EQ(kernel.get_locators().at(0).address, old_locator);
  mesh.apply_operation({.kind = OperationKind::kLinkUp, .links = {member_link}});

  Duration last_preferred_time = 26s;
  for (Duration time = 26s; time < 32s; time += 1ms) {
    mesh.run_until(time);
    if (kernel.get_locators().at(0).address == old_locator) last_preferred_time = time;
    for (NodeIndex source = 0; source < kMember; ++source) {
      ASSERT_TRUE(can_reach(mesh, source, kernel.get_locators().at(0).address))
          << "from node " << source << " at " << time / 1ms << " ms";
      ASSERT_TRUE(time > last_preferred_time + kDrainTime || can_reach(mesh, source, old_locator))
          << "from node " << source << " at " << time / 1ms << " ms";
    }
  }
  EXPECT_FALSE(kernel.has_address(old_locator));
}

TEST_P(CutOffMember, IsNotAwaitedOnceItHasRebootedAndRejoined) {
  for (NodeIndex rebooted = kVillageHub + 1; rebooted <= kMember; ++rebooted) {
    RunInput input{{}, {.seed = GetParam(), .group_sizes = {8, 8, 8, 8, 8, 8}}};
    for (NodeIndex node = 0; node <= kMember; ++node) {
      input.scenario.nodes.push_back({node});
      if (node == kTownHub || node == kVillageHub) continue;
      input.scenario.links.push_back({node < kVillageHub ? kTownHub : kVillageHub, node});
    }
    const DirectedLink bridge{static_cast<LinkIndex>(input.scenario.links.size()), kTownHub};
    input.scenario.links.push_back({kTownHub, kVillageHub, false});
    Mesh mesh(input);
    mesh.start_hosts();
    mesh.run_until(20s);
    const ModelKernel& kernel = mesh.get_host(kVillageHub).get_kernel();
    const Ipv6Address old_locator = kernel.get_locators().at(0).address;
    for (const OperationKind kind : {OperationKind::kPowerOff, OperationKind::kStart})
      mesh.apply_operation({kind, {rebooted}});
    mesh.run_until(24s);
    ASSERT_TRUE(kernel.has_address(old_locator));
    mesh.apply_operation({.kind = OperationKind::kLinkUp, .links = {bridge}});
    mesh.run_until(28s);
    EXPECT_FALSE(kernel.has_address(old_locator)) << "after the reboot of node " << rebooted;
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, CutOffMember, testing::Values(1, 2, 3));

}  // namespace
}  // namespace vento::sim

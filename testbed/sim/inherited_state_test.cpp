// What a restarted daemon concludes from the routes that it finds in its kernel.
#include <gtest/gtest.h>

#include "sim/simulation.hpp"

namespace vento::sim {
namespace {

constexpr NodeIndex kStarSize = 13;

/// Link `leaf` - 1 connects the hub, which is node 0, to `leaf`.
RunInput build_star() {
  RunInput input{{}, {.group_sizes = {8, 8, 8, 8, 8, 8}}};
  for (NodeIndex node = 0; node < kStarSize; ++node) {
    input.scenario.nodes.push_back({node});
    if (node != 0) input.scenario.links.push_back({0, node});
  }
  return input;
}

Locator get_locator(Mesh& mesh, NodeIndex node) {
  return mesh.get_host(node).get_kernel().get_locators().at(0);
}

bool has_forwarding_loop(Mesh& mesh, const Ipv6Address& address) {
  NodeIndex node = 0;
  for (NodeIndex hop_count = 0; hop_count < kStarSize; ++hop_count) {
    const ModelKernel& kernel = mesh.get_host(node).get_kernel();
    const InterfaceIndex index = kernel.find_output_interface(address);
    if (index == 0 || kernel.has_address(address)) return false;
    node = mesh.get_network().get_port(node, index).peer;
  }
  return true;
}

TEST(InheritedState, RoutesToLeavesThatHaveRenumberedDoNotLoop) {
  for (const Duration downtime : {35s, 90s}) {
    // The larger star around node 1 keeps the network ID.
    RunInput input = build_star();
    input.settings.group_sizes = kDefaultGroupSizes;
    for (NodeIndex node = kStarSize; node < 3 * kStarSize; ++node) {
      input.scenario.nodes.push_back({node});
      input.scenario.links.push_back({1, node});
    }
    Mesh mesh(input);
    mesh.start_hosts();
    mesh.run_until(20s);
    std::vector<Ipv6Address> old_locators;
    for (NodeIndex leaf = 1; leaf < kStarSize; ++leaf)
      old_locators.push_back(get_locator(mesh, leaf).address);
    mesh.apply_operation({.kind = OperationKind::kKill, .nodes = {0}});
    mesh.run_until(20s + downtime);
    mesh.apply_operation({.kind = OperationKind::kStart, .nodes = {0}});
    for (Duration delay = 100ms; delay < 5s; delay += 100ms) {
      mesh.run_until(20s + downtime + delay);
      for (const Ipv6Address& locator : old_locators)
        ASSERT_FALSE(has_forwarding_loop(mesh, locator)) << delay / 1ms << " ms after the start";
    }
  }
}

TEST(InheritedState, ANodeThatRestartsWithAllItsNeighborsHidesNoSplit) {
  int split_count = 0;
  for (NodeIndex member = 1; member < kStarSize; ++member) {
    for (NodeIndex detour = 1; detour < kStarSize; detour += 3) {
      if (member == detour) continue;
      RunInput input = build_star();
      input.scenario.links.push_back({member, detour, false});
      Mesh mesh(input);
      mesh.start_hosts();
      mesh.run_until(15s);
      const GroupId group = get_locator(mesh, 0).group_ids.front();
      const auto is_in_group = [&](NodeIndex node) {
        return get_locator(mesh, node).group_ids.front() == group;
      };
      if (!is_in_group(member) || is_in_group(detour)) continue;
      ++split_count;
      mesh.apply_operation({.kind = OperationKind::kLinkUp, .links = {{kStarSize - 1, member}}});
      mesh.run_until(20s);
      mesh.apply_operation({.kind = OperationKind::kKill, .nodes = {0, member, detour}});
      mesh.apply_operation({.kind = OperationKind::kLinkDown, .links = {{member - 1, 0}}});
      mesh.run_until(20100ms);
      mesh.apply_operation({.kind = OperationKind::kStart, .nodes = {0, member, detour}});
      mesh.run_until(80s);
      EXPECT_FALSE(is_in_group(member)) << "node " << member << " is behind node " << detour;
    }
  }
  EXPECT_GT(split_count, 0);
}

TEST(InheritedState, ANodeKeepsItsLocatorBehindAnIdentityFromAnotherNetwork) {
  // The chain of nodes 0 to 4 meets the star around node 5, whose only free slot node 1 takes.
  RunInput input{{}, {.group_sizes = {8, 1, 1, 1, 1, 1}}};
  input.scenario.links.push_back({1, 5, false});
  for (NodeIndex node = 0; node < 12; ++node) {
    input.scenario.nodes.push_back({node});
    if (node != 0 && node != 5) input.scenario.links.push_back({node < 5 ? node - 1 : 5, node});
  }
  Mesh mesh(input);
  mesh.start_hosts();
  mesh.run_until(10s);
  mesh.apply_operation({.kind = OperationKind::kLinkUp, .links = {{0, 1}}});
  mesh.run_until(30s);
  const Locator locator = get_locator(mesh, 0);
  ASSERT_EQ(get_locator(mesh, 1).group_ids, get_locator(mesh, 5).group_ids);
  ASSERT_EQ(get_locator(mesh, 2).group_ids, locator.group_ids);
  ASSERT_NE(get_locator(mesh, 1).group_ids, locator.group_ids);
  mesh.apply_operation({.kind = OperationKind::kKill, .nodes = {0}});
  mesh.run_until(31s);
  mesh.apply_operation({.kind = OperationKind::kStart, .nodes = {0}});
  mesh.run_until(60s);
  ASSERT_TRUE(mesh.get_host(0).get_kernel().has_address(locator.address));
  EXPECT_EQ(get_locator(mesh, 0).group_ids, locator.group_ids);
}

}  // namespace
}  // namespace vento::sim

// Split repair in a ring, where every split group has an outside path.
#include <gtest/gtest.h>

#include "sim/simulation.hpp"

namespace vento::sim {
namespace {

constexpr NodeIndex kNodeCount = 20;

RunInput build_ring() {
  RunInput input{{}, {.group_sizes = {12, 8, 8, 8, 8, 8}}};
  for (NodeIndex node = 0; node < kNodeCount; ++node) {
    input.scenario.nodes.push_back({node});
    input.scenario.links.push_back({node, (node + 1) % kNodeCount});
  }
  return input;
}

GroupId get_group(Mesh& mesh, NodeIndex node) {
  return mesh.get_host(node).get_node()->get_status().locators.at(0).group_ids.front();
}

/// Returns the nodes in the level-1 group of `node` that follow each other from there at intervals of `step`.
std::vector<NodeIndex> list_part(Mesh& mesh, NodeIndex node, NodeIndex step) {
  std::vector<NodeIndex> part;
  for (const GroupId group = get_group(mesh, node); get_group(mesh, node) == group;
       node = (node + step) % kNodeCount)
    part.push_back(node);
  return part;
}

TEST(SplitRepair, ASilentCutRenumbersOnlyTheSmallerPartAndLeavesNoDetour) {
  int split_count = 0;
  for (NodeIndex node = 0; node < kNodeCount; ++node) {
    SCOPED_TRACE(node);
    const RunInput input = build_ring();
    Mesh mesh(input);
    mesh.start_hosts();
    mesh.get_scheduler().run_until(20s);
    const GroupId group = get_group(mesh, node);
    auto smaller_part = list_part(mesh, node, kNodeCount - 1);
    auto larger_part = list_part(mesh, (node + 1) % kNodeCount, 1);
    if (get_group(mesh, larger_part.front()) != group || smaller_part.size() == larger_part.size()) continue;
    if (smaller_part.size() > larger_part.size()) std::swap(smaller_part, larger_part);
    ++split_count;

    mesh.apply_operation({.kind = OperationKind::kLinkCut, .links = {{node, node}}});
    mesh.get_scheduler().run_until(60s);
    for (const NodeIndex member : larger_part) EXPECT_EQ(get_group(mesh, member), group);
    for (const NodeIndex member : smaller_part) EXPECT_NE(get_group(mesh, member), group);
    for (NodeIndex member = 0; member < kNodeCount; ++member) {
      const NodeStatus status = mesh.get_host(member).get_node()->get_status();
      for (const IdentityStatus& identity : status.connectivity_identities)
        EXPECT_EQ(std::ranges::count(identity.group_ids, group), 0) << member;
    }
  }
  EXPECT_GT(split_count, 10);
}

TEST(SplitRepair, ANodeThatRebootsNextToAHeldPartGetsALocatorBeforeTheHoldEnds) {
  for (NodeIndex node = 0; node < kNodeCount; ++node) {
    const RunInput input = build_ring();
    Mesh mesh(input);
    mesh.start_hosts();
    mesh.get_scheduler().run_until(20s);
    mesh.apply_operation({.kind = OperationKind::kLinkDown, .links = {{node, node}}});
    mesh.apply_operation({.kind = OperationKind::kPowerOff, .nodes = {node}});
    mesh.get_scheduler().run_until(21s);
    mesh.apply_operation({.kind = OperationKind::kStart, .nodes = {node}});
    mesh.get_scheduler().run_until(28s);
    EXPECT_FALSE(mesh.get_host(node).get_node()->get_status().locators.empty()) << node;
  }
}

TEST(SplitRepair, NodesThatStartBehindAHeldPartShareOneNetworkBeforeTheHoldEnds) {
  const std::vector<NodeIndex> chain{kNodeCount, kNodeCount + 1, kNodeCount + 2};
  for (NodeIndex node = 0; node < kNodeCount; ++node) {
    RunInput input = build_ring();
    for (const NodeIndex joiner : chain) {
      input.scenario.nodes.push_back({joiner, false});
      input.scenario.links.push_back({joiner, joiner == chain.front() ? node : joiner - 1});
    }
    Mesh mesh(input);
    mesh.start_hosts();
    mesh.get_scheduler().run_until(20s);
    mesh.apply_operation({.kind = OperationKind::kLinkDown, .links = {{node, node}}});
    mesh.get_scheduler().run_until(21s);
    mesh.apply_operation({.kind = OperationKind::kStart, .nodes = chain});
    mesh.get_scheduler().run_until(28s);
    std::set<GroupId> top_groups;
    for (const NodeIndex joiner : chain) {
      const NodeStatus status = mesh.get_host(joiner).get_node()->get_status();
      ASSERT_FALSE(status.locators.empty()) << node;
      top_groups.insert(status.locators.front().group_ids.back());
    }
    EXPECT_EQ(top_groups.size(), 1U) << node;
  }
}

TEST(SplitRepair, ANodeLeavesAFailedGroupAlthoughItsOwnGroupCannotCommit) {
  int split_count = 0;
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    RunInput input = build_ring();
    input.settings = {.seed = seed, .group_sizes = {5, 8, 8, 8, 8, 8}};
    input.scenario.links.pop_back();
    for (auto& link : input.scenario.links) link.delay_ms = 3;
    Mesh mesh(input);
    mesh.start_hosts();
    mesh.run_until(30s);
    std::vector<NodeIndex> stalled_nodes = list_part(mesh, 0, 1);
    if (stalled_nodes.size() < 3) continue;
    ++split_count;
    stalled_nodes.erase(stalled_nodes.begin());
    const ModelKernel& kernel = mesh.get_host(0).get_kernel();
    const Ipv6Address old_locator = kernel.get_locators().at(0).address;

    const NodeIndex border = stalled_nodes.back();
    mesh.apply_operation({.kind = OperationKind::kLinkDown, .links = {{border, border}}});
    // The other voters of node 0's group run for 2 ms in every 8 s, which keeps their adjacencies.
    for (Duration time = 32s; time < 90s; time += 8s) {
      mesh.run_until(time);
      mesh.apply_operation({OperationKind::kResume, stalled_nodes});
      mesh.run_until(time + 2ms);
      mesh.apply_operation({OperationKind::kPause, stalled_nodes});
    }
    mesh.run_until(90s);
    EXPECT_FALSE(kernel.has_address(old_locator)) << "seed " << seed;
  }
  EXPECT_GT(split_count, 2);
}

// The chain loses its quorum with the hub. The working network at its end absorbs it slowly, so the far nodes
// get their first order when their failure is old.
void expect_no_founding_after_late_orders(std::uint64_t seed) {
  constexpr NodeIndex kChainLength = 24;
  constexpr NodeIndex kHub = kChainLength;
  constexpr NodeIndex kOutsider = 63;
  RunInput input{{}, {.seed = seed}};
  for (NodeIndex node = 0; node <= kOutsider; ++node)
    input.scenario.nodes.push_back({node, node != kOutsider});
  for (NodeIndex node = 0; node < kChainLength; ++node) {
    input.scenario.links.push_back(
        {.source = node, .target = node == 0 ? kOutsider : node - 1, .up = node != 0, .delay_ms = 40});
    input.scenario.links.push_back({node, kHub + node % 4});
  }
  for (NodeIndex node = kHub + 1; node < kOutsider; ++node) input.scenario.links.push_back({node, kHub});
  Mesh mesh(input);
  mesh.start_hosts();
  mesh.get_scheduler().run_until(20s);
  mesh.apply_operation({.kind = OperationKind::kStart, .nodes = {kOutsider}});
  Operation power_off{.kind = OperationKind::kPowerOff};
  for (NodeIndex node = kHub; node < kOutsider; ++node) power_off.nodes.push_back(node);
  mesh.apply_operation(power_off);
  mesh.get_scheduler().run_until(31s);
  mesh.apply_operation({.kind = OperationKind::kLinkUp, .links = {{0, 0}}});

  std::map<NodeIndex, Duration> order_times;
  mesh.get_recorder().add_observer([&](const RecordEntry& entry) {
    const auto* event = std::get_if<EventEntry>(&entry.body);
    if (event == nullptr) return;
    if (event->kind == "move_step" && event->detail.ends_with("(merge)"))
      order_times.try_emplace(event->node, entry.time);
    if (event->kind == "network_founded" && order_times.contains(event->node)) {
      EXPECT_GT(entry.time - order_times.at(event->node), 1s) << event->node;
    }
  });
  mesh.get_scheduler().run_until(80s);
  EXPECT_GT(std::ranges::count_if(order_times, [](const auto& order) { return order.second > 46s; }), 3);
}

TEST(SplitRepair, ANodeFoundsNoNetworkRightAfterALateOrderToMove) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) expect_no_founding_after_late_orders(seed);
}

}  // namespace
}  // namespace vento::sim

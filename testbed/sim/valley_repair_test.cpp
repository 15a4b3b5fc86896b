// The repair of a large part behind a slow link, whose groups have lost their quorums at several levels.
#include <gtest/gtest.h>

#include "sim/test_walk.hpp"

namespace vento::sim {
namespace {

/// The town and the valley are grids, and the bridge joins their first nodes.
class ValleyRepair : public testing::TestWithParam<std::uint64_t> {
 public:
  static constexpr NodeIndex kRowLength = 8;
  static constexpr NodeIndex kTownSize = 12 * kRowLength;
  static constexpr NodeIndex kNodeCount = kTownSize + 8 * kRowLength;
  static constexpr Duration kFaultTime = 40s;

  ValleyRepair() {
    for (NodeIndex node = 0; node < kNodeCount; ++node) {
      input.scenario.nodes.push_back({node});
      if (node % kRowLength != 0) add_link(node, node - 1);
      if ((node < kTownSize ? node : node - kTownSize) >= kRowLength) add_link(node, node - kRowLength);
    }
    const DirectedLink bridge{static_cast<LinkIndex>(input.scenario.links.size()), 0};
    input.scenario.links.push_back({.target = kTownSize, .up = false, .rate_kbit = 256, .delay_ms = 30});
    mesh.emplace(input);
    mesh->start_hosts();
    mesh->run_until(kFaultTime / 2);
    mesh->apply_operation({.kind = OperationKind::kLinkUp, .links = {bridge}});
    mesh->run_until(kFaultTime);
  }

  void add_link(NodeIndex source, NodeIndex target) {
    input.scenario.links.push_back({.source = source, .target = target, .delay_ms = 1});
  }

  const Locator& get_locator(NodeIndex node) {
    return mesh->get_host(node).get_kernel().get_locators().at(0);
  }

  /// Returns the voters of the groups above level 1 that lie within the valley.
  std::vector<NodeIndex> list_valley_voters() {
    std::vector<NodeIndex> voters;
    for (NodeIndex node = kTownSize + 1; node < kNodeCount; ++node) {
      const auto is_valley_group = [&](const CommitteeStatus& committee) {
        return committee.level > 1 && !contains(get_locator(0).group_ids, committee.group_id);
      };
      if (std::ranges::any_of(mesh->get_host(node).get_node()->get_status().committees, is_valley_group))
        voters.push_back(node);
    }
    return voters;
  }

  RunInput input{{}, {.seed = GetParam(), .group_sizes = {8, 8, 8, 8, 8, 8}}};
  std::optional<Mesh> mesh;
};

TEST_P(ValleyRepair, TheValleyStaysInItsNetworkAndOutOfTheGroupsOfTheTown) {
  std::vector<GroupIds> old_groups;
  old_groups.reserve(kNodeCount);
  for (NodeIndex node = 0; node < kNodeCount; ++node) old_groups.push_back(get_locator(node).group_ids);
  const std::vector<NodeIndex> voters = list_valley_voters();
  mesh->apply_operation({OperationKind::kPowerOff, voters});
  std::set<NodeIndex> connected{kTownSize};
  for (std::size_t previous_size = 0; std::exchange(previous_size, connected.size()) != connected.size();) {
    for (const ScenarioLink& link : input.scenario.links) {
      if (link.source < kTownSize || contains(voters, link.source) || contains(voters, link.target)) continue;
      if (connected.contains(link.source) || connected.contains(link.target))
        connected.insert({link.source, link.target});
    }
  }
  ASSERT_GT(connected.size(), 20U);
  for (Duration time = kFaultTime; time < kFaultTime + 35s; time += 100ms) {
    mesh->run_until(time);
    for (const NodeIndex node : connected) {
      ASSERT_EQ(get_locator(node).group_ids.back(), old_groups[0].back()) << "node " << node;
    }
  }
  for (const NodeIndex node : connected) {
    EXPECT_NE(get_locator(node).group_ids[1], old_groups[node][1]) << node;
    EXPECT_NE(get_locator(node).group_ids[1], old_groups[0][1]) << node;
    EXPECT_TRUE(can_reach(*mesh, kTownSize - 1, get_locator(node).address)) << node;
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, ValleyRepair, testing::Values(1, 2));

}  // namespace
}  // namespace vento::sim

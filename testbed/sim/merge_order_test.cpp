// What the steps of a merge wait for.
#include <gtest/gtest.h>

#include "sim/test_walk.hpp"

namespace vento::sim {
namespace {

/// The town is a large network: a hub, its leaves and a tail of two nodes. The village is a hub with leaves.
class MergeOrder : public testing::TestWithParam<std::uint64_t> {
 public:
  static constexpr NodeIndex kTownHub = 0;
  static constexpr NodeIndex kTailRouter = 38;
  static constexpr NodeIndex kTailEnd = 39;
  static constexpr NodeIndex kVillageHub = 40;
  static constexpr NodeIndex kNodeCount = 64;
  static constexpr Duration kMergeTime = 40s;

  /// Runs the mesh until kMergeTime, and brings the bridge up.
  void start_merge(double village_delay_ms) {
    const auto add_link = [&](NodeIndex source, NodeIndex target, double delay_ms) {
      input.scenario.links.push_back({source, target});
      input.scenario.links.back().delay_ms = delay_ms;
    };
    for (NodeIndex node = 0; node < kNodeCount; ++node) {
      input.scenario.nodes.push_back({node});
      if (node > kTownHub && node <= kTailRouter) add_link(kTownHub, node, 1);
      if (node > kVillageHub) add_link(kVillageHub, node, village_delay_ms);
    }
    add_link(kTailRouter, kTailEnd, 1);
    const DirectedLink bridge{static_cast<LinkIndex>(input.scenario.links.size()), kTownHub};
    input.scenario.links.push_back({kTownHub, kVillageHub, false});
    mesh.emplace(input);
    mesh->start_hosts();
    mesh->run_until(kMergeTime);
    old_locator = get_locators(kVillageHub).at(0).address;
    mesh->apply_operation({.kind = OperationKind::kLinkUp, .links = {bridge}});
  }

  const std::vector<Locator>& get_locators(NodeIndex node) {
    return mesh->get_host(node).get_kernel().get_locators();
  }

  RunInput input{{}, {.seed = GetParam()}};
  std::optional<Mesh> mesh;
  Ipv6Address old_locator{};
};

TEST_P(MergeOrder, APausedRouterOfTheDestinationDelaysTheSwitch) {
  start_merge(1);
  mesh->apply_operation({OperationKind::kPause, {kTailRouter}});
  for (Duration time = kMergeTime + 500ms; time < kMergeTime + 4s; time += 10ms) {
    mesh->run_until(time);
    ASSERT_EQ(get_locators(kVillageHub).size(), 2U);
    ASSERT_EQ(get_locators(kVillageHub).front().address, old_locator);
  }
  mesh->apply_operation({OperationKind::kResume, {kTailRouter}});
  mesh->run_until(kMergeTime + 8s);
  ASSERT_EQ(get_locators(kVillageHub).size(), 1U);
  EXPECT_NE(get_locators(kVillageHub).front().address, old_locator);
  for (NodeIndex source = 0; source < kNodeCount; ++source)
    EXPECT_TRUE(can_reach(*mesh, source, get_locators(kVillageHub).front().address)) << "from " << source;
}

TEST_P(MergeOrder, TheAnnouncementPrecedesItsQuorumRoundAndSurvivesItsLoss) {
  constexpr int kDelayMs = 40;
  start_merge(kDelayMs);
  while (get_locators(kVillageHub).size() == 1) {
    ASSERT_LT(mesh->get_time(), kMergeTime + 2 * kDelayMs * 1ms);
    mesh->run_until(mesh->get_time() + 1ms);
  }
  const Ipv6Address orphaned_locator = get_locators(kVillageHub).back().address;
  // The leaves, which are the other voters, get neither the view nor the table.
  std::vector<DirectedLink> village_links;
  for (LinkIndex link = 0; link < input.scenario.links.size(); ++link) {
    if (input.scenario.links[link].source == kVillageHub) village_links.push_back({link, kVillageHub});
  }
  mesh->apply_operation({.kind = OperationKind::kLinkDown, .links = village_links});
  mesh->apply_operation({OperationKind::kKill, {kVillageHub}});
  mesh->apply_operation({.kind = OperationKind::kLinkUp, .links = village_links});
  mesh->apply_operation({OperationKind::kStart, {kVillageHub}});
  mesh->run_until(kMergeTime + 20s);
  const auto get_network = [&](NodeIndex node) {
    return Prefix::from_ipv6({get_locators(node).at(0).address, 128}).value().network_id;
  };
  for (NodeIndex node = kVillageHub; node < kNodeCount; ++node) {
    ASSERT_EQ(get_locators(node).size(), 1U);
    EXPECT_EQ(get_network(node), get_network(kTownHub));
    EXPECT_NE(get_locators(node).front().address, orphaned_locator);
    EXPECT_TRUE(can_reach(*mesh, kTailEnd, get_locators(node).front().address));
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, MergeOrder, testing::Range<std::uint64_t>(1, 5));

}  // namespace
}  // namespace vento::sim

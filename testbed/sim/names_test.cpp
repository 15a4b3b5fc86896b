// Name lookups in a mesh of many groups on radio links.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include "directory/directory.hpp"
#include "generate/scenario_kinds.hpp"
#include "names/name_service.hpp"
#include "sim/mesh.hpp"

namespace vento::sim {
namespace {

using State = NameResolution::State;

constexpr NodeIndex kNodeCount = 80;
/// Nodes n and n + kPairCount share a name, for n below kPairCount.
constexpr NodeIndex kPairCount = 20;

std::string get_host_name(NodeIndex node) {
  return fmt::format("node{}", node < 2 * kPairCount ? node % kPairCount : node);
}

class NamedMesh : public testing::Test {
 protected:
  NamedMesh() {
    mesh.start_hosts();
    run_for(1s);
    for (NodeIndex node = 0; node < kNodeCount; ++node)
      mesh.get_host(node).run_command(
          [node](Node& daemon) { daemon.get_name_service().set_host_name(get_host_name(node)); });
  }

  void run_for(Duration duration) { mesh.run_until(mesh.get_time() + duration); }

  NameResolution resolve_name(NodeIndex client, const std::string& name) {
    Host& host = mesh.get_host(client);
    for (NameResolution resolution;; run_for(20ms)) {
      host.run_command([&](Node& daemon) {
        resolution = daemon.get_name_service().resolve_name(host.get_local_time(), name);
      });
      if (resolution.state != State::kPending) return resolution;
    }
  }

  const RunInput input{generate_scenario("cold-start", {.graph = {.node_count = kNodeCount}}),
                       {.group_sizes = {8, 4, 4, 4, 4, 4}}};
  Mesh mesh{input};
};

TEST_F(NamedMesh, EveryNameResolvesToItsOwners) {
  run_for(30s);
  for (NodeIndex node = 0; node < kNodeCount; ++node) {
    const NameResolution resolution = resolve_name(kNodeCount - 1 - node, get_host_name(node));
    EXPECT_EQ(resolution.state, node < 2 * kPairCount ? State::kAmbiguous : State::kResolved) << node;
    EXPECT_EQ(std::ranges::count(resolution.nodes, mesh.get_host(node).get_node()->get_directory().get_id(),
                                 &NamedNode::id),
              1);
  }
  EXPECT_EQ(resolve_name(0, "absent").state, State::kUnknown);
}

TEST_F(NamedMesh, LookupTellsTheOwnersOfTheirConflict) {
  run_for(30s);
  for (NodeIndex node = 0; node < kPairCount; ++node)
    ASSERT_EQ(resolve_name(kNodeCount - 1, get_host_name(node)).state, State::kAmbiguous);
  run_for(5s);
  Operation stop{OperationKind::kStop};
  for (NodeIndex node = kPairCount; node < 2 * kPairCount; ++node) stop.nodes.push_back(node);
  mesh.apply_operation(stop);
  run_for(60s);
  for (NodeIndex node = 0; node < kPairCount; ++node)
    EXPECT_EQ(resolve_name(node, get_host_name(node)).state, State::kAmbiguous) << node;
}

// The kernel of a paused node forwards, so its name is in use although its group cannot reply.
TEST_F(NamedMesh, OneMatchOfAnIncompleteSearchIsNoAnswerUnlessItIsKnown) {
  run_for(30s);
  const auto get_group = [&](NodeIndex node) {
    return mesh.get_host(node).get_node()->get_status().locators.at(0).group_ids[0];
  };
  NodeIndex client = 2 * kPairCount;
  while (get_group(client) == get_group(0)) ++client;
  ASSERT_EQ(resolve_name(client, get_host_name(client)).state, State::kResolved);
  run_for(NameResolver::kCacheLifetime);
  Operation pause{OperationKind::kPause};
  for (NodeIndex node = 0; node < kNodeCount; ++node) {
    if (get_group(node) == get_group(0)) pause.nodes.push_back(node);
  }
  ASSERT_NE(get_group(kPairCount), get_group(0));
  mesh.apply_operation(pause);
  Host& host = mesh.get_host(client);
  host.run_command([&](Node& daemon) {
    daemon.get_name_service().resolve_name(host.get_local_time(), get_host_name(client));
  });
  EXPECT_EQ(resolve_name(client, get_host_name(0)).state, State::kIncomplete);
  EXPECT_EQ(resolve_name(client, get_host_name(client)).state, State::kResolved);
}

}  // namespace
}  // namespace vento::sim

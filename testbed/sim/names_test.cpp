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

class NameTest : public testing::Test {
 protected:
  explicit NameTest(RunInput run_input) : input(std::move(run_input)) {
    mesh.start_hosts();
    run_for(1s);
    for (NodeIndex node = 0; node < input.scenario.nodes.size(); ++node)
      set_host_name(node, get_host_name(node));
  }

  void set_host_name(NodeIndex node, const std::string& name) {
    mesh.get_host(node).run_command([&](Node& daemon) { daemon.get_name_service().set_host_name(name); });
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

  const RunInput input;
  Mesh mesh{input};
};

class NamedMesh : public NameTest {
 protected:
  NamedMesh()
      : NameTest({generate_scenario("cold-start", {.graph = {.node_count = kNodeCount}}),
                  {.group_sizes = {8, 4, 4, 4, 4, 4}}}) {}
};

TEST_F(NamedMesh, ManyNamesOfOneClientDoNotDelayAnother) {
  run_for(30s);
  Host& host = mesh.get_host(0);
  for (int index = 0; index < 600; ++index) {
    host.run_command([&](Node& daemon) {
      daemon.get_name_service().resolve_name(host.get_local_time(), fmt::format("absent{}", index),
                                             {0xfc, 1});
    });
    run_for(10ms);
  }
  const Duration start_time = mesh.get_time();
  EXPECT_EQ(resolve_name(0, get_host_name(kNodeCount - 1)).state, State::kResolved);
  EXPECT_LT(mesh.get_time() - start_time, 1s);
  EXPECT_EQ(host.get_node()->get_name_service().describe_overloads(),
            (std::vector<std::string>{"name searches wait for their rate limit, mostly for fc01::",
                                      "the table of name lookups is full, mostly for fc01::"}));
}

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

// Some route is stale at all times, but none for a whole lookup.
TEST_F(NamedMesh, AbsentNameIsUnknownWhileRoutersKeepLeaving) {
  run_for(30s);
  std::vector<NodeIndex> leaves;
  for (NodeIndex node = 1; node < kNodeCount; ++node) {
    if (mesh.get_host(node).get_node()->get_link_layer().get_neighbors().size() == 1) leaves.push_back(node);
  }
  ASSERT_GE(leaves.size(), 8U);
  Host& client = mesh.get_host(0);
  NameResolution resolution;
  for (std::size_t index = 0; index < 8 && resolution.state == State::kPending; ++index) {
    for (LinkIndex link = 0; link < input.scenario.links.size(); ++link) {
      const auto& ends = input.scenario.links[link];
      if (ends.source == leaves[index] || ends.target == leaves[index])
        mesh.apply_operation({OperationKind::kLinkDown, {}, {{link, link}}});
    }
    run_for(1s);
    if (index == 0) continue;
    client.run_command([&](Node& daemon) {
      resolution = daemon.get_name_service().resolve_name(client.get_local_time(), "absent");
    });
  }
  EXPECT_EQ(resolution.state, State::kUnknown);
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

constexpr NodeIndex kChainLength = 10;
constexpr NodeIndex kLastNode = kChainLength - 1;

/// The parameter is the seed. Link n leads from node n to the next.
class SmallMesh : public NameTest, public testing::WithParamInterface<std::uint64_t> {
 protected:
  SmallMesh(LinkIndex link_count, std::uint16_t group_size) : NameTest(build_input(link_count, group_size)) {
    run_for(40s);
  }

  static RunInput build_input(LinkIndex link_count, std::uint16_t group_size) {
    RunInput input{{}, {.seed = GetParam(), .group_sizes = {group_size, 4, 4, 4, 4, 4}}};
    for (NodeIndex node = 0; node < kChainLength; ++node) input.scenario.nodes.push_back({node});
    for (LinkIndex link = 0; link < link_count; ++link)
      input.scenario.links.push_back({.source = link, .target = (link + 1) % kChainLength, .delay_ms = 2});
    return input;
  }

  void apply_link_operation(OperationKind kind, LinkIndex link) {
    mesh.apply_operation({kind, {}, {{link, link}}});
  }

  void start_node(NodeIndex node, const std::string& name) {
    mesh.apply_operation({OperationKind::kStart, {node}});
    run_for(1ms);
    set_host_name(node, name);
  }

  testing::AssertionResult resolves_to_owner(NodeIndex client, const std::string& name, NodeIndex owner) {
    const NameResolution result = resolve_name(client, name);
    if (result.state == State::kResolved &&
        result.nodes.at(0).id == mesh.get_host(owner).get_node()->get_directory().get_id())
      return testing::AssertionSuccess();
    return testing::AssertionFailure()
           << fmt::format("{} has state {} at node {}", name, static_cast<int>(result.state), client);
  }
};

/// One group, so that the replica is at a random position.
class NamedChain : public SmallMesh {
 protected:
  NamedChain() : SmallMesh(kLastNode, 16) {}

  /// Gives the last node the name of the first, until both know of that.
  void create_conflict() {
    set_host_name(kLastNode, "node0");
    run_for(30s);
    ASSERT_EQ(resolve_name(1, "node0").state, State::kAmbiguous);
  }
};
class NamedGroupChain : public SmallMesh {
 protected:
  NamedGroupChain() : SmallMesh(kLastNode, 4) {}
};
class NamedRing : public SmallMesh {
 protected:
  NamedRing() : SmallMesh(kChainLength, 5) {}
};
/// A ring of one group.
class NamedCycle : public SmallMesh {
 protected:
  NamedCycle() : SmallMesh(kChainLength, 16) {}
};
INSTANTIATE_TEST_SUITE_P(Seeds, NamedCycle, testing::Range<std::uint64_t>(1, 5));
INSTANTIATE_TEST_SUITE_P(Seeds, NamedChain, testing::Range<std::uint64_t>(1, 5));
INSTANTIATE_TEST_SUITE_P(Seeds, NamedGroupChain, testing::Range<std::uint64_t>(1, 5));
INSTANTIATE_TEST_SUITE_P(Seeds, NamedRing, testing::Range<std::uint64_t>(1, 5));

TEST_P(NamedGroupChain, IncompleteSearchDoesNotReturnTheFormerOwner) {
  ASSERT_TRUE(resolves_to_owner(0, "node1", 1));
  set_host_name(1, "attic");
  run_for(10s);
  set_host_name(kLastNode, "node1");
  run_for(30s);
  mesh.apply_operation({OperationKind::kPause, {5}});
  EXPECT_EQ(resolve_name(0, "node1").state, State::kIncomplete);
}

TEST_P(NamedGroupChain, SlowSearchDoesNotExtendTheLifetimeOfAFormerName) {
  ASSERT_TRUE(resolves_to_owner(0, "node1", 1));
  run_for(NameResolver::kCacheLifetime + 1s);
  mesh.apply_operation({OperationKind::kPause, {6, 7, 8, kLastNode}});
  Host& client = mesh.get_host(0);
  client.run_command(
      [&](Node& daemon) { daemon.get_name_service().resolve_name(client.get_local_time(), "node1"); });
  run_for(300ms);
  set_host_name(1, "attic");
  run_for(NameResolver::kCacheLifetime);
  EXPECT_NE(resolve_name(0, "node1").state, State::kResolved);
}

/// A ring of one group with many leaves at node 0, one of which is usually the replica.
class RingWithLeaves : public NameTest, public testing::WithParamInterface<std::uint64_t> {
 protected:
  static constexpr NodeIndex kLeafCount = 25;

  RingWithLeaves() : NameTest(build_input()) { run_for(40s); }

  static RunInput build_input() {
    RunInput input{{}, {.seed = GetParam()}};
    for (NodeIndex node = 0; node < kChainLength + kLeafCount; ++node) {
      input.scenario.nodes.push_back({node});
      input.scenario.links.push_back(
          {.source = node, .target = node < kLastNode ? node + 1 : 0, .delay_ms = 3});
    }
    return input;
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, RingWithLeaves, testing::Range<std::uint64_t>(1, 9));

// A leaf does not learn the cause of a loss, so each one lengthens its hold of the route.
TEST_P(RingWithLeaves, NameBehindAFlappingRedundantLinkIsNotUnknown) {
  for (const LinkIndex link : {1, 2, 3}) {
    const std::string name = fmt::format("roof{}", link);
    set_host_name(link + 1, name);
    for (int flap = 0; flap < 7; ++flap) {
      mesh.apply_operation({OperationKind::kLinkUp, {}, {{link, link}}});
      run_for(2s);
      mesh.apply_operation({OperationKind::kLinkDown, {}, {{link, link}}});
      run_for(2s);
    }
    // The stale route has expired, and the longest hold has not.
    run_for(kStaleRouteLifetime - 1600ms);
    for (NodeIndex client = 0; client < kChainLength; ++client) {
      EXPECT_NE(resolve_name(client, name).state, State::kUnknown) << name << " at node " << client;
      run_for(100ms);
    }
    mesh.apply_operation({OperationKind::kLinkUp, {}, {{link, link}}});
    run_for(60s);
  }
}

TEST_P(NamedCycle, ResumedReplicaDoesNotReturnTheFormerOwner) {
  for (NodeIndex paused = 0; paused < kChainLength; ++paused) {
    const NodeIndex former_owner = (paused + 3) % kChainLength;
    const std::string name = fmt::format("service{}", paused);
    set_host_name(former_owner, name);
    run_for(15s);
    mesh.apply_operation({OperationKind::kPause, {paused}});
    run_for(14s);
    set_host_name(former_owner, get_host_name(former_owner));
    run_for(12s);
    mesh.apply_operation({OperationKind::kResume, {paused}});
    EXPECT_NE(resolve_name(paused, name).state, State::kResolved) << paused;
    run_for(60s);
  }
}

TEST_P(NamedChain, RenamingSurvivesTheRestartOfEachRelay) {
  for (NodeIndex relay = 1; relay < kLastNode; ++relay) {
    mesh.apply_operation({OperationKind::kKill, {relay}});
    for (const NodeIndex node : {NodeIndex{0}, kLastNode})
      set_host_name(node, fmt::format("n{}r{}", node, relay));
    run_for(3s);
    start_node(relay, get_host_name(relay));
    run_for(15s);
    for (const NodeIndex node : {NodeIndex{0}, kLastNode}) {
      EXPECT_TRUE(resolves_to_owner(4, fmt::format("n{}r{}", node, relay), node));
      EXPECT_EQ(resolve_name(4, fmt::format("n{}r{}", node, relay - 1)).state, State::kUnknown);
    }
  }
}

TEST_P(NamedChain, NameBehindARestartingDaemonIsNotUnknown) {
  for (NodeIndex relay = 2; relay < kLastNode; ++relay) {
    mesh.apply_operation({OperationKind::kStop, {relay}});
    // The unacknowledged NeighborName ends the adjacency. A lookup before that would be cached.
    set_host_name(relay - 1, fmt::format("renamed{}", relay));
    const LinkLayer& links = mesh.get_host(relay - 1).get_node()->get_link_layer();
    for (int step = 0; step < 120 && links.get_neighbors().size() == 2; ++step) run_for(100ms);
    for (int step = 0; step < 6; ++step) {
      run_for(250ms);
      Host& client = mesh.get_host(1);
      client.run_command([&](Node& daemon) {
        EXPECT_NE(daemon.get_name_service().resolve_name(client.get_local_time(), "node9").state,
                  State::kUnknown)
            << relay;
      });
    }
    start_node(relay, get_host_name(relay));
    EXPECT_NE(resolve_name(1, "node9").state, State::kUnknown) << relay;
    run_for(20s);
  }
}

TEST_P(NamedRing, NameInAnExportedPartIsNotUnknown) {
  for (LinkIndex link = 0; link < kChainLength; ++link) {
    apply_link_operation(OperationKind::kLinkDown, link);
    run_for(2s);
    for (const NodeIndex owner : {link, (link + 1) % kChainLength})
      EXPECT_NE(resolve_name((link + 5) % kChainLength, get_host_name(owner)).state, State::kUnknown)
          << owner;
    apply_link_operation(OperationKind::kLinkUp, link);
    run_for(60s);
  }
}

/// Each router of a ring has one leaf, whose index is greater by kRingLength.
class RingWithOneLeafEach : public NameTest, public testing::WithParamInterface<std::uint64_t> {
 protected:
  static constexpr NodeIndex kRingLength = 12;

  RingWithOneLeafEach() : NameTest(build_input()) { run_for(60s); }

  static RunInput build_input() {
    RunInput input{{}, {.seed = GetParam(), .group_sizes = {4, 4, 4, 4, 4, 4}}};
    for (NodeIndex node = 0; node < 2 * kRingLength; ++node) {
      input.scenario.nodes.push_back({node});
      input.scenario.links.push_back(
          {.source = node, .target = (node < kRingLength ? node + 1 : node) % kRingLength, .delay_ms = 3});
    }
    return input;
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, RingWithOneLeafEach, testing::Range<std::uint64_t>(1, 5));

// The summary of a router in a failed part has no network.
TEST_P(RingWithOneLeafEach, NameOfItsNeighborIsNotUnknownToALeaf) {
  for (LinkIndex link = 0; link < kRingLength; ++link) {
    for (NodeIndex node = 0; node < kRingLength; ++node)
      set_host_name(node, fmt::format("roof{}-{}", link, node));
    run_for(5s);
    mesh.apply_operation({OperationKind::kLinkDown, {}, {{link, link}}});
    run_for(5s);
    for (NodeIndex node = 0; node < kRingLength; ++node) {
      const std::string name = fmt::format("roof{}-{}", link, node);
      EXPECT_NE(resolve_name(kRingLength + node, name).state, State::kUnknown) << name;
    }
    mesh.apply_operation({OperationKind::kLinkUp, {}, {{link, link}}});
    run_for(60s);
  }
}

// The replica waits for the records behind the failed link, and loses their routes meanwhile.
TEST_P(NamedChain, RouteThatIsWithdrawnDuringASearchCountsAsStale) {
  for (LinkIndex link = 1; link < kLastNode; ++link) {
    Host& client = mesh.get_host(0);
    const auto query_state = [&] {
      State state{};
      client.run_command([&](Node& daemon) {
        state = daemon.get_name_service().resolve_name(client.get_local_time(), "node9").state;
      });
      return state;
    };
    // The new daemon has no record at the replica yet.
    mesh.apply_operation({OperationKind::kStop, {kLastNode}});
    start_node(kLastNode, "node9");
    run_for(1s);
    mesh.apply_operation({OperationKind::kPause, {kLastNode}});
    query_state();
    run_for(200ms);
    apply_link_operation(OperationKind::kLinkDown, link);
    for (int step = 0; step < 20; ++step) {
      run_for(100ms);
      ASSERT_NE(query_state(), State::kUnknown) << link;
    }
    apply_link_operation(OperationKind::kLinkUp, link);
    mesh.apply_operation({OperationKind::kResume, {kLastNode}});
    run_for(60s);
  }
}

TEST_P(NamedChain, NameOfARouterWithoutPowerIsUnknown) {
  mesh.apply_operation({OperationKind::kPowerOff, {kLastNode}});
  run_for(17s);
  EXPECT_EQ(resolve_name(0, "node9").state, State::kUnknown);
}

// The router returns over its other link, while the silent one still has a route to the former daemon.
TEST_P(NamedRing, NameDoesNotConflictWithTheFormerKeyOfItsRouter) {
  for (NodeIndex node = 0; node < kChainLength; ++node) {
    const NodeIndex client = (node + 2) % kChainLength;
    apply_link_operation(OperationKind::kLinkCut, node);
    mesh.apply_operation({OperationKind::kPowerOff, {node}});
    mesh.apply_operation({OperationKind::kWipeState, {node}});
    start_node(node, get_host_name(node));
    run_for(500ms);
    EXPECT_NE(resolve_name(client, get_host_name(node)).state, State::kAmbiguous);
    apply_link_operation(OperationKind::kLinkUp, node);
    run_for(60s);
    ASSERT_TRUE(resolves_to_owner(client, get_host_name(node), node));
  }
}

TEST_P(NamedChain, RenamingEndsAConflictWithoutALookup) {
  create_conflict();
  set_host_name(kLastNode, "spare");
  run_for(5s);
  mesh.apply_operation({OperationKind::kPowerOff, {kLastNode}});
  run_for(30s);
  EXPECT_TRUE(resolves_to_owner(1, "node0", 0));
}

TEST_P(NamedChain, RestartWithAnotherNameEndsAConflictWithoutALookup) {
  create_conflict();
  mesh.apply_operation({OperationKind::kKill, {kLastNode}});
  start_node(kLastNode, "spare");
  run_for(30s);
  mesh.apply_operation({OperationKind::kPowerOff, {kLastNode}});
  run_for(30s);
  EXPECT_TRUE(resolves_to_owner(1, "node0", 0));
}

class ParallelLinks : public NameTest {
 protected:
  ParallelLinks()
      : NameTest(
            {{.nodes = {{0}, {1}}, .links = {{.target = 1, .delay_ms = 1}, {.target = 1, .delay_ms = 15}}},
             {}}) {}
};

TEST_F(ParallelLinks, EachHasTheNameOfTheNeighbor) {
  for (int round = 0; round < 5; ++round) {
    for (const OperationKind kind : {OperationKind::kLinkCut, OperationKind::kLinkUp}) {
      mesh.apply_operation({kind, {}, {{1, 0}}});
      run_for(30s);
    }
    for (const NodeIndex node : {0, 1}) {
      Node& daemon = *mesh.get_host(node).get_node();
      ASSERT_EQ(daemon.get_link_layer().get_neighbors().size(), 2U);
      for (const NeighborStatus& neighbor : daemon.get_link_layer().get_neighbors())
        EXPECT_EQ(daemon.get_name_service().get_neighbor_name(neighbor.id), get_host_name(1 - node));
    }
  }
}

}  // namespace
}  // namespace vento::sim

// Stable addresses in whole meshes. All times are simulated.
#include "directory/directory.hpp"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <bit>

#include "names/name_service.hpp"
#include "sim/mesh.hpp"

namespace vento::sim {
namespace {

/// A chain in which `kOwner` is at one end, and is initially off.
class StableChain : public testing::TestWithParam<std::uint64_t> {
 protected:
  static constexpr NodeIndex kOwner = 9;

  static RunInput build_chain() {
    RunInput input{{.nodes = {{0}}}, {.seed = GetParam(), .group_sizes = {16, 4, 4, 4, 4, 4}}};
    for (NodeIndex node = 1; node <= kOwner; ++node) {
      input.scenario.nodes.push_back({node, node != kOwner});
      input.scenario.links.push_back({.source = node - 1, .target = node, .delay_ms = 10});
    }
    return input;
  }

  StableChain() {
    mesh.start_hosts();
    run_for(30s);
  }

  void run_for(Duration duration) { mesh.run_until(mesh.get_time() + duration); }

  Ipv6Address get_address(NodeIndex node) {
    return mesh.get_host(node).get_tunnel().get_address().value_or(Ipv6Address{});
  }

  Ipv6Address wait_for_locator(NodeIndex node) {
    const std::vector<Locator>& locators = mesh.get_host(node).get_kernel().get_locators();
    for (int step = 0; locators.empty() && step < 3000; ++step) run_for(10ms);
    return locators.at(0).address;
  }

  /// Returns the locator that a first packet from `client` to the stable address of `owner` is sent to.
  std::optional<Ipv6Address> send_first_packet(NodeIndex client, NodeIndex owner) {
    Host& host = mesh.get_host(client);
    host.capture_packet({.destination = mesh.get_host(owner).get_tunnel().get_id()});
    for (Duration elapsed{}; elapsed < kLookupTimeout; elapsed += 1ms) {
      if (const auto locator = host.get_tunnel().find_locator(get_address(owner))) return locator;
      run_for(1ms);
    }
    return std::nullopt;
  }

  const RunInput input = build_chain();
  Mesh mesh{input};
};
INSTANTIATE_TEST_SUITE_P(Seeds, StableChain, testing::Range<std::uint64_t>(1, 5));

TEST_P(StableChain, AddressesAndNamesResolveAfterEveryTimerHasExpired) {
  mesh.apply_operation({OperationKind::kStart, {kOwner}});
  // A lookup that waits for the first locator makes the first publication urgent.
  mesh.get_host(kOwner).capture_packet({.destination = mesh.get_host(0).get_tunnel().get_id()});
  for (NodeIndex node = 0; node <= kOwner; ++node) {
    mesh.get_host(node).run_command(
        [node](Node& daemon) { daemon.get_name_service().set_host_name(fmt::format("node{}", node)); });
  }
  for (const Duration idle_time : {Duration(85min), Duration(GetParam() == 1 ? 13h : 1h)}) {
    run_for(idle_time);
    for (NodeIndex owner = 0; owner <= kOwner; ++owner) {
      const NodeIndex client = (owner + 4) % (kOwner + 1);
      EXPECT_EQ(send_first_packet(client, owner), wait_for_locator(owner)) << "owner " << owner;
      Host& host = mesh.get_host(client);
      NameResolution resolution;
      do {
        host.run_command([&](Node& daemon) {
          resolution =
              daemon.get_name_service().resolve_name(host.get_local_time(), fmt::format("node{}", owner));
        });
        run_for(20ms);
      } while (resolution.state == NameResolution::State::kPending);
      ASSERT_EQ(resolution.state, NameResolution::State::kResolved) << "owner " << owner;
      EXPECT_EQ(get_stable_address(resolution.nodes.at(0).id), get_address(owner));
    }
  }
}

// A cut that ends the adjacency discards the queued publications. One of these durations ends just after the
// last one that a timer repeats.
TEST_P(StableChain, PublicationThatIsLostInACutIsRepeated) {
  const Operation cut{.kind = OperationKind::kLinkCut, .links = {{kOwner - 1, kOwner}}};
  for (Duration cut_time = 3s; cut_time < 8s; cut_time += 250ms) {
    mesh.apply_operation({OperationKind::kStart, {kOwner}});
    wait_for_locator(kOwner);
    run_for(500ms);
    mesh.apply_operation(cut);
    run_for(cut_time);
    mesh.apply_operation({.kind = OperationKind::kLinkUp, .links = cut.links});
    run_for(9s);
    EXPECT_EQ(send_first_packet(0, kOwner), wait_for_locator(kOwner)) << cut_time.count() << " us";
    for (const OperationKind kind : {OperationKind::kPowerOff, OperationKind::kWipeState})
      mesh.apply_operation({kind, {kOwner}});
    run_for(400s);
  }
}

TEST_P(StableChain, CloneThatStartedDuringAPauseOfTheOriginalYieldsSoonAfterIt) {
  const Ipv6Address address = get_address(0);
  run_for(400s);
  mesh.apply_operation({OperationKind::kPause, {0}});
  run_for(15s);
  mesh.apply_operation({OperationKind::kCloneState, {0, kOwner}});
  mesh.apply_operation({OperationKind::kStart, {kOwner}});
  run_for(100s);
  ASSERT_EQ(get_address(kOwner), address);
  mesh.apply_operation({OperationKind::kResume, {0}});
  run_for(6s);
  EXPECT_EQ(get_address(0), address);
  EXPECT_NE(get_address(kOwner), address);
}

TEST_P(StableChain, SenderKeepsARoutedLocatorUntilTheNewOneHasARoute) {
  Host& host = mesh.get_host(0);
  Host& neighbor = mesh.get_host(1);
  ASSERT_EQ(send_first_packet(0, 1), wait_for_locator(1));
  const NodeStatus status = neighbor.get_node()->get_status();
  RecordSigner signer(std::bit_cast<NodeKey>(std::array<NodeId, 4>{status.node_id}), status.incarnation, {});
  const auto send_update = [&](const Ipv6Address& locator) {
    // The sequence number has to exceed that of the running daemon.
    for (int count = 0; count < 10; ++count) signer.set_locator(locator);
    host.run_command([&](Node& daemon) {
      daemon.get_directory().receive_datagram(host.get_local_time(),
                                              encode_message(DirectMessage{.update = signer.get_record()}));
    });
    run_for(1ms);
    return host.get_tunnel().find_locator(get_address(1));
  };
  EXPECT_EQ(send_update({0xfd, 0x76, 1}), wait_for_locator(1));
  EXPECT_EQ(send_update(wait_for_locator(2)), wait_for_locator(2));
  // The sender is a leaf, whose neighbor may already have the route to this slot.
  Ipv6Address new_locator = wait_for_locator(2);
  new_locator.back() = 15;
  EXPECT_EQ(send_update(new_locator), new_locator);
}

}  // namespace
}  // namespace vento::sim

// For tests: the lower layers of one node and its neighbors. The test moves time and messages itself.
#pragma once

#include "group/gossip.hpp"
#include "group/services.hpp"
#include "link/test_network.hpp"

namespace vento {

struct TestLayers {
  static constexpr Duration kLease = 300s;

  explicit TestLayers(std::size_t neighbor_count = 1) : network(1, {}, neighbor_count + 1) {
    network.wait_for_adjacency();
    network.run_until(10s, [&] { return links.get_neighbors().size() == neighbor_count; });
    neighbor = network.left.neighbor;
    for (const NeighborStatus& status : links.get_neighbors()) gossip.add_neighbor(status.id);
  }

  /// Appends each `Message` that the relay delivers to `messages`.
  template <typename Message>
  void collect_messages(std::vector<Message>& messages) {
    relay.set_handler<Message>([&](const Message& message, const Path&) { messages.push_back(message); });
  }

  /// Founds a group that this node coordinates with a quorum, and publishes a view with `binding`.
  Membership& add_working_group(GroupId id, int level, Binding binding) {
    Membership& group = *groups.found_group(id, level);
    group.routes.set_origin(
        {{DestinationKind::kVoter, context.self}, 0, VoterState{1, false, true}.to_value()}, true);
    binding.deadline = context.now + kLease;
    groups.accept_view({.id = id, .version = {1, 1}, .holder = {{binding}}, .node_count = 1}, 0);
    return group;
  }

  /// Gives the link a round trip of 25 ms, and then user traffic and a queue.
  void fill_slow_link() {
    network.right.conditions.delay = 25ms;
    network.run_busy_for(70s);
    network.left.conditions.delay = 500ms;
    network.run_busy_for(20s);
  }

  /// Makes the neighbor advertise a route to the network `id`.
  void advertise_network(NetworkId id, std::uint32_t cost = 0) {
    groups.get_global_routes().apply_update(
        neighbor, {.routes = {{{DestinationKind::kNetwork, id}, cost, kLargeNetwork}}, .is_complete = true});
    groups.poll();
  }

  link_test::Network network;
  LinkLayer& links = *network.left.link;
  NeighborId neighbor = 0;
  Context context{Instant(1h), {4, 4, 4, 4, 4, 4}, kLease, {1}};
  DaemonState daemon;
  GroupSet groups{context, links};
  Gossip gossip{context, daemon, links, groups};
  Relay relay{context, links, groups};
  HeldLocators held_locators{context, groups};
  Services services{context, daemon, groups, gossip.get_waves(), relay, held_locators};
};

}  // namespace vento

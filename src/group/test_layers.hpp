// For tests: the lower layers of one node that has one neighbor. The test moves time and messages itself.
#pragma once

#include "group/gossip.hpp"
#include "group/services.hpp"
#include "link/test_network.hpp"

namespace vento {

struct TestLayers {
  static constexpr Duration kLease = 300s;

  TestLayers() {
    network.wait_for_adjacency();
    neighbor = network.left.neighbor;
    gossip.add_neighbor(neighbor);
  }

  link_test::Network network{1};
  LinkLayer& links = *network.left.link;
  NeighborId neighbor = 0;
  Context context{Instant(1h), {4, 4, 4, 4, 4, 4}, kLease, {1}};
  GroupSet groups{context, links};
  Gossip gossip{context, links, groups};
  Relay relay{context, links, groups};
  Services services{context, groups, gossip.get_waves(), relay};
};

}  // namespace vento

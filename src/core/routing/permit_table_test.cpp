#include "routing/permit_table.hpp"

#include <gtest/gtest.h>

#include <set>

#include "link/test_network.hpp"

namespace vento {
namespace {

const Ipv6Prefix kGroup = Prefix{100}.get_ancestor(1).to_ipv6();
const Ipv6Prefix kLocator = Prefix{100}.get_ancestor(1).get_child(5).to_ipv6();

using NodeIndex = int;
/// Next hops, and the results of a walk.
constexpr NodeIndex kDrop = -1;
constexpr NodeIndex kLocal = -2;
constexpr NodeIndex kNoRoute = -3;
constexpr NodeIndex kLoop = -4;

/// Nodes whose routes the test selects, and whose batches it delivers one by one.
class PermitTableTest : public testing::Test {
 protected:
  static constexpr NodeIndex kNodeCount = 6;
  using Link = std::pair<NodeIndex, NodeIndex>;

  struct Node {
    std::unique_ptr<Context> context;
    std::unique_ptr<PermitTable> table;
    std::map<Ipv6Prefix, SelectedRoute> selected_routes;
    std::vector<KernelRoute> kernel_routes;
    std::vector<Ipv6Prefix> bypassed_prefixes;
    NodeIndex hub = kNoRoute;
  };

  PermitTableTest() {
    network.run_for(2s);
    for (NodeIndex node = 0; node < kNodeCount; ++node) start_daemon(node);
  }

  /// The new daemon inherits the kernel routes.
  void start_daemon(NodeIndex index) {
    for (NodeIndex other = 0; other < kNodeCount; ++other) disconnect_nodes(index, other);
    Node& node = nodes.at(index);
    node.context = std::make_unique<Context>(now, kDefaultGroupSizes, 300s, Random::Seed{1});
    node.table = std::make_unique<PermitTable>(*node.context, *network.hosts[index].link,
                                               [this](NeighborId, GroupId) { return makes_offers; });
    node.table->adopt_routes(node.kernel_routes);
    std::erase_if(node.selected_routes, [](const auto& item) { return !item.second.is_local; });
    for (const KernelRoute& route : node.kernel_routes) node.selected_routes[route.prefix] = {route};
    poll_node(index);
  }

  [[nodiscard]] const Ipv6Address& get_address(NodeIndex node) const {
    return network.hosts[node].interface.link_local_address;
  }

  [[nodiscard]] NeighborId get_neighbor(NodeIndex node, NodeIndex other) const {
    for (const NeighborStatus& status : network.hosts[node].link->get_neighbors()) {
      if (other >= 0 && status.info.address == get_address(other)) return status.id;
    }
    return 0;
  }

  void connect_nodes(const std::vector<Link>& links) {
    for (const auto& [first, second] : links) {
      if (first == second || channels.contains({first, second})) continue;
      for (const auto& [node, other] : {Link(first, second), Link(second, first)}) {
        channels[{node, other}];
        nodes.at(node).table->add_neighbor(get_neighbor(node, other));
        poll_node(node);
      }
    }
  }

  void disconnect_nodes(NodeIndex first, NodeIndex second) {
    for (const auto& [node, other] : {Link(first, second), Link(second, first)}) {
      if (channels.erase({node, other}) > 0) nodes.at(node).table->remove_neighbor(get_neighbor(node, other));
    }
  }

  void select_route(NodeIndex node, const Ipv6Prefix& prefix, NodeIndex next_hop, bool is_optional = false,
                    bool is_stale = false) {
    const KernelRoute route = next_hop >= 0
                                  ? KernelRoute{prefix, link_test::kInterface, get_address(next_hop)}
                                  : KernelRoute{prefix};
    nodes.at(node).selected_routes[prefix] = {route, next_hop == kLocal, 0, is_optional, is_stale};
    if (next_hop == kNoRoute) nodes.at(node).selected_routes.erase(prefix);
    poll_node(node);
  }

  /// Selects and installs the routes along `path`, whose last node has the action `end`.
  void install_path(const Ipv6Prefix& prefix, const std::vector<NodeIndex>& path, NodeIndex end = kLocal) {
    for (std::size_t index = 0; index < path.size(); ++index)
      select_route(path[index], prefix, index + 1 < path.size() ? path[index + 1] : end);
    deliver_batches();
  }

  void poll_node(NodeIndex index) {
    Node& node = nodes.at(index);
    node.context->now = now;
    std::vector<SelectedRoute> routes;
    routes.reserve(node.selected_routes.size());
    for (const auto& [prefix, route] : node.selected_routes) routes.push_back(route);
    node.table->select_routes(routes, node.bypassed_prefixes);
    if (announced_move) node.table->copy_permits(announced_move->first, announced_move->second);
    node.table->set_hub(get_neighbor(index, node.hub));
    if (!node.table->poll().empty()) node.kernel_routes = node.table->list_routes();
    for (auto& [link, queue] : channels) {
      while (const auto batch = link.first == index ? node.table->take_batch(get_neighbor(index, link.second))
                                                    : std::nullopt)
        queue.push_back(encode_message(*batch));
    }
    for (NodeIndex source = 0; source < kNodeCount; ++source) has_looped |= walk_routes(source) == kLoop;
  }

  bool deliver_batch(const Link& link) {
    const auto channel = channels.find(link);
    if (channel == channels.end() || channel->second.empty() || stalled_nodes.contains(link.first) ||
        stalled_nodes.contains(link.second))
      return false;
    const auto batch = decode_message<PermitBatch>(channel->second.front());
    EXPECT_TRUE(batch);
    channel->second.pop_front();
    nodes.at(link.second).table->handle_batch(get_neighbor(link.second, link.first), batch);
    poll_node(link.second);
    return true;
  }

  /// Calls `check` after each batch.
  void deliver_batches(const std::function<void()>& check = [] {}) {
    for (int round = 0;; ++round) {
      ASSERT_LT(round, 1000) << "the exchange of batches does not end";
      bool has_delivered = false;
      for (const auto& [link, queue] : channels) {
        if (!deliver_batch(link)) continue;
        has_delivered = true;
        check();
      }
      if (!has_delivered) return;
    }
  }

  void advance_time(Duration duration) {
    now += duration;
    for (NodeIndex node = 0; node < kNodeCount; ++node) poll_node(node);
    deliver_batches();
  }

  /// Returns what `index` does with a packet to kLocator.
  [[nodiscard]] NodeIndex get_next_hop(NodeIndex index) const {
    const Node& node = nodes.at(index);
    const auto selected = node.selected_routes.find(kLocator);
    if (selected != node.selected_routes.end() && selected->second.is_local) return kLocal;
    const auto route = std::find_if(node.kernel_routes.rbegin(), node.kernel_routes.rend(),
                                    [](const KernelRoute& other) { return other.prefix.contains(kLocator); });
    return route == node.kernel_routes.rend() || route->interface_index == 0 ? kDrop : route->gateway[2] - 1;
  }

  [[nodiscard]] NodeIndex walk_routes(NodeIndex node) const {
    for (int hop_count = 0; hop_count <= kNodeCount && node >= 0; ++hop_count) node = get_next_hop(node);
    return node >= 0 ? kLoop : node;
  }

  bool delays_confirmation(NodeIndex node, const Ipv6Prefix& prefix) {
    return nodes.at(node).table->delays_confirmation(get_neighbor(node, node == 0 ? 1 : 0), {prefix, now});
  }

  void TearDown() override { EXPECT_FALSE(has_looped); }

  link_test::Network network{1, {}, kNodeCount};
  /// The arguments of copy_permits.
  std::optional<std::pair<Prefix, Prefix>> announced_move;
  Instant now{1h};
  std::array<Node, kNodeCount> nodes;
  /// From the first node to the second.
  std::map<Link, std::deque<Bytes>> channels;
  /// Their batches wait, while their kernels forward.
  std::set<NodeIndex> stalled_nodes;
  bool makes_offers = true;
  bool has_looped = false;
};

TEST_F(PermitTableTest, ANewRouteNeedsNoRequest) {
  connect_nodes({{0, 1}});
  deliver_batches();
  select_route(0, kLocator, kLocal);
  deliver_batch({0, 1});
  select_route(1, kLocator, 0);
  EXPECT_EQ(walk_routes(1), kLocal);
}

TEST_F(PermitTableTest, Version030GetsARouteOnlyOnceItsPredecessorIsReplaced) {
  makes_offers = false;
  connect_nodes({{0, 2}, {1, 2}, {1, 3}, {3, 0}});
  PermitTable& table = *nodes[1].table;
  const NeighborId legacy_neighbor = get_neighbor(1, 2);
  table.handle_batch(legacy_neighbor, std::nullopt);
  install_path(kLocator, {3, 0});
  select_route(1, kLocator, 2);
  EXPECT_FALSE(table.delays_routes(legacy_neighbor));
  select_route(1, kLocator, 3);
  EXPECT_TRUE(table.delays_routes(legacy_neighbor));
  EXPECT_FALSE(table.delays_routes(get_neighbor(1, 3)));
  deliver_batches();
  EXPECT_EQ(get_next_hop(1), 3);
  EXPECT_FALSE(table.delays_routes(legacy_neighbor));
}

TEST_F(PermitTableTest, AReversalLosesNoPacketAndWaitsForNoUser) {
  connect_nodes({{0, 1}, {1, 2}, {2, 3}, {3, 4}, {4, 0}, {1, 5}});
  install_path(kLocator, {2, 1, 0});
  install_path(kLocator, {3, 4, 0});
  install_path(kLocator, {5, 1, 0});
  advance_time(PermitTable::kOfferLifetime);
  stalled_nodes = {5};
  select_route(1, kLocator, 2);
  deliver_batches();
  EXPECT_EQ(get_next_hop(1), 0);
  select_route(2, kLocator, 3);
  deliver_batches([&] { EXPECT_EQ(walk_routes(5), kLocal); });
  EXPECT_EQ(get_next_hop(1), 2);
}

TEST_F(PermitTableTest, AWithdrawnRouteDoesNotFallBackToItsUser) {
  connect_nodes({{0, 1}, {1, 2}, {2, 3}});
  install_path(kGroup, {1, 2, 3}, kDrop);
  install_path(kLocator, {2, 1, 0});
  stalled_nodes = {2};
  select_route(1, kLocator, kNoRoute);
  advance_time(1h);
  EXPECT_EQ(walk_routes(2), kLocal);
  stalled_nodes = {};
  select_route(2, kLocator, kNoRoute);
  deliver_batches();
  advance_time(PermitTable::kOfferLifetime);
  EXPECT_EQ(get_next_hop(1), 2);
  EXPECT_EQ(nodes[1].kernel_routes.size(), 1U);
}

TEST_F(PermitTableTest, ANewOriginDropsNoPacketWhileItsLongerRoutesWait) {
  makes_offers = false;
  connect_nodes({{0, 1}});
  install_path(kGroup, {0, 1}, kDrop);
  install_path(kLocator, {1});
  select_route(0, kLocator, 1);
  select_route(0, kGroup, kDrop);
  stalled_nodes = {1};
  advance_time(2 * PermitTable::kMaxPermitDelay);
  stalled_nodes = {};
  EXPECT_EQ(walk_routes(0), kLocal);
  deliver_batches([&] { EXPECT_EQ(walk_routes(0), kLocal); });
  EXPECT_EQ(nodes[0].kernel_routes.front(), KernelRoute{kGroup});
}

TEST_F(PermitTableTest, OneSlowLongerRouteDoesNotHideANewPrefixForLong) {
  connect_nodes({{0, 1}, {0, 2}});
  install_path(Prefix{100}.to_ipv6(), {0, 1}, kDrop);
  stalled_nodes = {1};
  select_route(0, Prefix{100}.get_ancestor(1).get_child(4).to_ipv6(), 1);
  select_route(0, kLocator, kLocal);
  install_path(kGroup, {2, 0}, kDrop);
  advance_time(PermitTable::kMaxPermitDelay);
  EXPECT_EQ(walk_routes(2), kLocal);
}

TEST_F(PermitTableTest, AnOfferThatIsNotSelectedReplacesNoWorkingRoute) {
  connect_nodes({{0, 1}, {0, 2}});
  install_path(kGroup, {0, 1}, kDrop);
  stalled_nodes = {1};
  select_route(1, kLocator, kLocal);
  select_route(0, kLocator, 1);
  install_path(kLocator, {2}, kDrop);
  EXPECT_EQ(walk_routes(0), kLocal);
}

TEST_F(PermitTableTest, AWithdrawnRouteServesItsUsersIfTheEnclosingOneDrops) {
  connect_nodes({{0, 1}, {1, 2}});
  install_path(kGroup, {1}, kDrop);
  install_path(kLocator, {0, 1, 2});
  select_route(1, kLocator, kNoRoute);
  advance_time(kStaleRouteLifetime / 2);
  EXPECT_EQ(walk_routes(0), kLocal);
  advance_time(kStaleRouteLifetime / 2);
  EXPECT_EQ(walk_routes(0), kDrop);
}

TEST_F(PermitTableTest, TheDrainOfAFormerGroupDelaysARetirement) {
  connect_nodes({{0, 1}});
  install_path(kGroup, {0, 1}, kDrop);
  PermitTable& table = *nodes.at(1).table;
  EXPECT_FALSE(table.delays_retirement());
  select_route(1, kGroup, kNoRoute);
  EXPECT_TRUE(table.delays_retirement());
  select_route(0, kGroup, kNoRoute);
  advance_time(1s);
  advance_time(1s);
  EXPECT_FALSE(table.delays_retirement());
}

TEST_F(PermitTableTest, TheUsersOfAFormerHolderReachTheNextOne) {
  connect_nodes({{0, 1}, {1, 2}});
  install_path(kGroup, {1, 2}, kDrop);
  install_path(kLocator, {0, 1});
  stalled_nodes = {0};
  select_route(1, kLocator, kNoRoute);
  EXPECT_EQ(get_next_hop(1), kDrop);
  select_route(2, kLocator, kLocal);
  advance_time(PermitTable::kDrainTime);
  EXPECT_EQ(walk_routes(0), kLocal);
}

TEST_F(PermitTableTest, StaleRoutesThatFormACycleDoNotBlockTheNextHolder) {
  connect_nodes({{0, 1}, {1, 2}, {2, 3}});
  install_path(kLocator, {2, 1, 0});
  select_route(1, kLocator, 2);
  select_route(1, kLocator, 2, true, true);
  select_route(2, kLocator, 1, true, true);
  deliver_batches();
  EXPECT_FALSE(delays_confirmation(1, kLocator));
  EXPECT_EQ(walk_routes(2), kLocal);
  install_path(kGroup, {1, 2, 3}, kDrop);
  select_route(3, kLocator, kLocal);
  install_path(kLocator, {0, 1}, 2);
  select_route(1, kLocator, 0, true, true);
  deliver_batches();
  EXPECT_EQ(get_next_hop(0), 1);
  EXPECT_EQ(get_next_hop(2), 3);
}

TEST_F(PermitTableTest, AWithdrawnRouteStaysForItsUsersUnlessItHasFailed) {
  for (const bool is_bypassed : {false, true}) {
    connect_nodes({{0, 1}, {1, 2}, {1, 3}, {3, 2}});
    install_path(kGroup, {1, 3, 2}, kDrop);
    install_path(kLocator, {0, 1, 2});
    advance_time(PermitTable::kOfferLifetime);
    if (is_bypassed) nodes[1].bypassed_prefixes = {kLocator};
    select_route(1, kLocator, kNoRoute);
    advance_time(is_bypassed ? Duration{} : kStaleRouteLifetime);
    EXPECT_EQ(get_next_hop(1), is_bypassed ? 3 : 2);
    EXPECT_EQ(walk_routes(0), kLocal);
  }
}

TEST_F(PermitTableTest, AWithdrawnRouteStaysWhileTheEnclosingOneStillDrops) {
  connect_nodes({{0, 1}, {0, 2}, {2, 1}});
  install_path(kGroup, {0}, kDrop);
  install_path(kLocator, {0, 1});
  advance_time(PermitTable::kOfferLifetime);
  stalled_nodes = {2};
  select_route(0, kGroup, 2);
  select_route(0, kLocator, kNoRoute);
  advance_time(kStaleRouteLifetime);
  EXPECT_EQ(walk_routes(0), kLocal);
}

TEST_F(PermitTableTest, ANewOriginKeepsItsNextHopUntilAUserNeedsAnother) {
  connect_nodes({{0, 1}, {0, 2}});
  select_route(1, kLocator, kLocal);
  install_path(kGroup, {0, 1}, kDrop);
  select_route(0, kGroup, kDrop, true);
  advance_time(kStaleRouteLifetime);
  EXPECT_EQ(walk_routes(0), kLocal);
  install_path(kGroup, {1}, 0);
  EXPECT_EQ(get_next_hop(0), kDrop);
}

TEST_F(PermitTableTest, APermitOutlastsItsAdjacency) {
  connect_nodes({{0, 1}, {1, 2}, {2, 3}, {3, 1}});
  install_path(kLocator, {3, 2, 1, 0});
  advance_time(PermitTable::kOfferLifetime);
  disconnect_nodes(1, 2);
  select_route(1, kLocator, 3);
  advance_time(PermitTable::kLostPeerLifetime / 2);
  // The user renews its permit although it has selected another route.
  select_route(2, kLocator, 3);
  connect_nodes({{1, 2}});
  advance_time(PermitTable::kLostPeerLifetime);
  EXPECT_EQ(walk_routes(3), kLocal);
}

TEST_F(PermitTableTest, ARestartedDaemonLearnsWhatItsKernelIsUsedFor) {
  connect_nodes({{0, 1}, {1, 2}, {2, 3}});
  install_path(kGroup, {1, 0}, kDrop);
  install_path(kLocator, {2, 1, 0});
  // The kernel has only the aggregate.
  nodes[1].kernel_routes.pop_back();
  start_daemon(1);
  connect_nodes({{0, 1}, {1, 2}});
  deliver_batches();
  install_path(kGroup, {1, 2, 3}, kDrop);
  EXPECT_EQ(nodes[1].kernel_routes.front().gateway, get_address(2));
  EXPECT_EQ(walk_routes(2), kLocal);
}

TEST_F(PermitTableTest, AnInheritedRouteStaysWhileTheEnclosingOneLeadsToAStoppedDaemon) {
  connect_nodes({{0, 1}, {1, 2}});
  install_path(kGroup, {1, 2}, kDrop);
  install_path(kLocator, {2, 1, 0});
  start_daemon(1);
  select_route(1, kLocator, kNoRoute);
  advance_time(kStaleRouteLifetime);
  EXPECT_EQ(walk_routes(2), kLocal);
  select_route(2, kLocator, kNoRoute);
  connect_nodes({{1, 2}});
  deliver_batches();
  EXPECT_EQ(get_next_hop(1), 2);
}

TEST_F(PermitTableTest, ARenewedRouteWithoutAPermitOfItsOwnEndsWithTheEnclosingRoute) {
  connect_nodes({{0, 1}, {1, 2}});
  install_path(kLocator, {2, 1, 0});
  nodes[1].kernel_routes.clear();
  start_daemon(1);
  connect_nodes({{1, 3}});
  install_path(kGroup, {1, 3}, kDrop);
  stalled_nodes = {3};
  connect_nodes({{1, 2}});
  deliver_batch({2, 1});
  EXPECT_EQ(get_next_hop(1), 3);
  select_route(1, kGroup, kDrop);
  EXPECT_EQ(get_next_hop(1), kDrop);
}

TEST_F(PermitTableTest, AnEnclosingRouteStaysUntilASelectedRenewedRouteHasItsOwnPermit) {
  connect_nodes({{0, 1}, {1, 2}, {1, 3}});
  install_path(kGroup, {1, 2}, kDrop);
  stalled_nodes = {2};
  select_route(2, kLocator, kLocal);
  select_route(1, kLocator, 2);
  // The leaf renews its exempt route when it gets a second neighbor.
  nodes[0].hub = 1;
  select_route(0, kLocator, 1);
  nodes[0].hub = kNoRoute;
  connect_nodes({{0, 4}});
  deliver_batches();
  install_path(kGroup, {1, 3}, kDrop);
  EXPECT_EQ(walk_routes(0), kLocal);
  stalled_nodes.clear();
  deliver_batches();
  EXPECT_EQ(walk_routes(0), kLocal);
  EXPECT_EQ(nodes[1].kernel_routes.front().gateway, get_address(3));
}

TEST_F(PermitTableTest, ADefaultHopThatWaitsForALostNeighborBlocksNoUser) {
  connect_nodes({{0, 1}, {1, 2}, {1, 3}, {1, 4}, {4, 5}});
  install_path(kLocator, {1, 0});
  install_path(kGroup, {5, 4}, kDrop);
  install_path(kGroup, {1, 2}, kDrop);
  stalled_nodes = {2};
  disconnect_nodes(1, 2);
  disconnect_nodes(1, 3);
  select_route(1, kGroup, 3, true);
  select_route(4, kGroup, 1);
  deliver_batches();
  advance_time(PermitTable::kDrainTime);
  EXPECT_EQ(walk_routes(4), kLocal);
}

TEST_F(PermitTableTest, ARebootedNeighborGetsNoPermitWhileARouteLeadsToIt) {
  connect_nodes({{0, 1}, {1, 2}});
  install_path(kGroup, {2}, kDrop);
  install_path(kLocator, {2, 1, 0});
  nodes[1].kernel_routes.clear();
  start_daemon(1);
  connect_nodes({{1, 2}});
  select_route(1, kGroup, 2);
  deliver_batch({1, 2});
  EXPECT_EQ(get_next_hop(2), kDrop);
  deliver_batches();
  EXPECT_EQ(walk_routes(1), kDrop);
  EXPECT_EQ(nodes[1].kernel_routes.front().gateway, get_address(2));
}

TEST_F(PermitTableTest, ANeighborThatReturnsWithAnotherAddressGetsNoPacketsByItsPreviousPermits) {
  connect_nodes({{0, 1}, {1, 2}});
  install_path(kLocator, {2, 1, 0});
  nodes[1].kernel_routes.clear();
  start_daemon(1);
  ++network.hosts[1].interface.link_local_address.back();
  network.restart_host(network.hosts[1]);
  network.run_for(2s);
  start_daemon(1);
  connect_nodes({{1, 2}});
  EXPECT_EQ(get_next_hop(2), kDrop);
}

TEST_F(PermitTableTest, ALeafNeedsPermitsOnlyInsideAPrefixThatItsHubSendsToIt) {
  makes_offers = false;
  connect_nodes({{0, 1}, {1, 2}});
  deliver_batches();
  nodes[0].hub = 1;
  select_route(0, kGroup, kDrop);
  select_route(0, kLocator, 1);
  EXPECT_EQ(get_next_hop(0), 1);
  EXPECT_TRUE(channels.at({0, 1}).empty());
  select_route(1, kGroup, 0);
  deliver_batches();
  EXPECT_EQ(nodes[1].kernel_routes.front().gateway, get_address(0));
  EXPECT_EQ(walk_routes(0), kDrop);
}

TEST_F(PermitTableTest, ALeafRenewsNothingAtAHubThatReturns) {
  connect_nodes({{0, 1}});
  nodes[0].hub = 1;
  select_route(0, kGroup, kDrop);
  select_route(0, kLocator, 1);
  disconnect_nodes(0, 1);
  nodes[0].hub = kNoRoute;
  connect_nodes({{0, 1}});
  nodes[0].hub = 1;
  deliver_batch({1, 0});
  for (const Bytes& bytes : channels.at({0, 1})) {
    const PermitBatch batch = decode_message<PermitBatch>(bytes).value_or(PermitBatch{});
    EXPECT_TRUE(batch.renewals.empty() && batch.permits.empty());
  }
}

TEST_F(PermitTableTest, TwoNodesThatBecomeLeavesTogetherAreNotBothExempt) {
  connect_nodes({{0, 1}, {0, 2}, {1, 2}});
  deliver_batches();
  start_daemon(2);
  nodes[0].hub = 1;
  nodes[1].hub = 0;
  select_route(0, kLocator, 1);
  select_route(1, kLocator, 0);
  deliver_batches();
  EXPECT_EQ(walk_routes(0), kDrop);
}

TEST_F(PermitTableTest, ACycleOfDefaultHopsDoesNotHideTheLongerRoutes) {
  connect_nodes({{0, 1}, {1, 2}});
  install_path(kLocator, {1, 2});
  select_route(1, kGroup, 0, true);
  select_route(0, kGroup, 1);
  deliver_batches();
  EXPECT_EQ(walk_routes(0), kDrop);
  advance_time(PermitTable::kDrainTime);
  EXPECT_EQ(walk_routes(0), kLocal);
  advance_time(PermitTable::kMaxPermitDelay);
  EXPECT_EQ(walk_routes(0), kLocal);
}

TEST_F(PermitTableTest, ASlowNextHopEndsNoWorkingRoute) {
  makes_offers = false;
  connect_nodes({{0, 1}, {1, 2}});
  install_path(Prefix{100}.to_ipv6(), {1, 2}, kDrop);
  install_path(kLocator, {1});
  stalled_nodes = {2};
  select_route(0, kGroup, 1);
  deliver_batches();
  advance_time(PermitTable::kMaxPermitDelay);
  EXPECT_EQ(nodes[1].kernel_routes.size(), 1U);
}

TEST_F(PermitTableTest, ANeighborWithoutPermitsIsUsedAtOnceAndMayBeAUser) {
  PermitTable& table = *nodes[0].table;
  table.add_neighbor(get_neighbor(0, 1));
  table.handle_batch(get_neighbor(0, 1), std::nullopt);
  select_route(0, kLocator, 1);
  EXPECT_EQ(get_next_hop(0), 1);
  EXPECT_FALSE(table.take_batch(get_neighbor(0, 1)));
  select_route(0, kLocator, kNoRoute);
  EXPECT_EQ(get_next_hop(0), 1);
  advance_time(PermitTable::kDrainTime);
  EXPECT_EQ(get_next_hop(0), kDrop);
}

TEST_F(PermitTableTest, AConfirmationWaitsOnlyForOlderRoutesInsideItsPrefixAndNotForever) {
  connect_nodes({{0, 1}, {0, 2}});
  deliver_batches();
  const Instant earlier_time = now;
  advance_time(1ms);
  select_route(0, kLocator, 1);
  EXPECT_TRUE(delays_confirmation(0, kGroup));
  EXPECT_FALSE(delays_confirmation(0, Prefix{2}.to_ipv6()));
  EXPECT_FALSE(nodes[0].table->delays_confirmation(get_neighbor(0, 2), {kGroup, earlier_time}));
  advance_time(PermitTable::kMaxPermitDelay);
  EXPECT_FALSE(delays_confirmation(0, kGroup));
}

TEST_F(PermitTableTest, AConfirmationWaitsForADrainingRouteInsideANewOne) {
  connect_nodes({{0, 1}, {1, 2}, {1, 3}});
  install_path(kLocator, {0, 1, 2});
  advance_time(PermitTable::kOfferLifetime);
  select_route(1, kLocator, kNoRoute);
  EXPECT_FALSE(delays_confirmation(1, kGroup));
  advance_time(1s);
  select_route(3, kGroup, kDrop);
  deliver_batches();
  select_route(1, kGroup, 3);
  EXPECT_TRUE(delays_confirmation(1, kGroup));
  select_route(0, kLocator, kNoRoute);
  deliver_batches();
  EXPECT_FALSE(delays_confirmation(1, kGroup));
}

TEST_F(PermitTableTest, AConfirmationWaitsWhileAStaleRouteLeadsToThePreviousHolder) {
  makes_offers = false;
  connect_nodes({{0, 1}, {0, 2}});
  install_path(kLocator, {0, 1});
  select_route(0, kLocator, 1, true);
  select_route(2, kLocator, kLocal);
  select_route(0, kLocator, 2);
  EXPECT_TRUE(delays_confirmation(0, kLocator));
  deliver_batches();
  EXPECT_FALSE(delays_confirmation(0, kLocator));
}

TEST_F(PermitTableTest, APreviousHolderNeitherConfirmsNorRetiresWhileItDropsThePackets) {
  connect_nodes({{0, 1}, {1, 2}});
  install_path(kGroup, {1, 0}, kDrop);
  stalled_nodes = {2};
  install_path(kGroup, {0, 1, 2}, kDrop);
  PermitTable& table = *nodes[0].table;
  advance_time(2 * PermitTable::kMaxPermitDelay);
  EXPECT_TRUE(delays_confirmation(0, kGroup));
  EXPECT_TRUE(table.delays_retirement());
  stalled_nodes = {};
  deliver_batches();
  EXPECT_FALSE(delays_confirmation(0, kGroup));
  EXPECT_FALSE(table.delays_retirement());
}

TEST_F(PermitTableTest, TheConfirmationOfAPrefixWaitsForItsPausedOrigin) {
  connect_nodes({{0, 1}, {0, 2}});
  deliver_batches();
  stalled_nodes = {1};
  install_path(kGroup, {0, 1}, kDrop);
  advance_time(5s);
  EXPECT_FALSE(delays_confirmation(0, kLocator));
  EXPECT_TRUE(delays_confirmation(0, kGroup));
  stalled_nodes = {};
  deliver_batches();
  EXPECT_FALSE(delays_confirmation(0, kGroup));
}

TEST_F(PermitTableTest, TheRoutesUnderAnAnnouncedPrefixNeedNoRequestAndNoOrder) {
  connect_nodes({{0, 1}, {1, 2}, {2, 3}});
  const Prefix announced = Prefix::from_ipv6(kLocator)->get_ancestor(1);
  Prefix original = *Prefix::from_ipv6(kLocator);
  ++original.network_id;
  install_path(original.to_ipv6(), {0, 1, 2, 3});
  announced_move = {original.get_ancestor(1), announced};
  for (const NodeIndex node : {0, 1}) select_route(node, kLocator, node + 1);
  EXPECT_TRUE((channels[{0, 1}].empty() && channels[{1, 2}].empty())) << "a request was sent";
  deliver_batches();
  EXPECT_EQ(get_next_hop(0), 1) << "node 1 gives the permit before it has its own";
  EXPECT_EQ(get_next_hop(1), kDrop);
  EXPECT_TRUE(delays_confirmation(1, announced.to_ipv6()));

  select_route(2, kLocator, 3);
  select_route(3, kLocator, kLocal);
  int batch_count = 0;
  deliver_batches([&] { ++batch_count; });
  EXPECT_EQ(batch_count, 2);
  EXPECT_EQ(walk_routes(0), kLocal);
}

TEST_F(PermitTableTest, ALaterRouteUnderAnAnnouncedPrefixIsNoCopy) {
  connect_nodes({{0, 1}, {0, 2}});
  Prefix original = *Prefix::from_ipv6(kLocator);
  ++original.network_id;
  const Prefix announced = Prefix::from_ipv6(kLocator)->get_ancestor(1);
  install_path(original.to_ipv6(), {0, 1});
  install_path(kGroup, {0, 2}, kDrop);
  install_path(announced.get_child(6).to_ipv6(), {0, 1});
  advance_time(1ms);
  announced_move = {original.get_ancestor(1), announced};
  select_route(0, kLocator, 1);
  EXPECT_EQ(get_next_hop(0), 2);
}

TEST_F(PermitTableTest, AnUnansweredRenewalIsNotCopiedAsAPermit) {
  connect_nodes({{0, 1}, {1, 2}});
  Prefix original = *Prefix::from_ipv6(kLocator);
  ++original.network_id;
  install_path(original.to_ipv6(), {0, 1, 2});
  start_daemon(1);
  stalled_nodes = {2};
  connect_nodes({{0, 1}, {1, 2}});
  deliver_batches();
  announced_move = {original.get_ancestor(1), Prefix::from_ipv6(kLocator)->get_ancestor(1)};
  install_path(kLocator, {0, 1, 2});
  for (const PermittedHop& hop : nodes[0].table->list_hops())
    EXPECT_TRUE(hop.rank < kRankLimit / 2 || hop.rank == kInfiniteRank) << hop.rank;
}

TEST_F(PermitTableTest, ACopyIsRequestedIfTheNextHopGivesNone) {
  connect_nodes({{0, 1}});
  Prefix original = *Prefix::from_ipv6(kLocator);
  ++original.network_id;
  install_path(original.to_ipv6(), {0, 1});
  makes_offers = false;
  select_route(1, kLocator, kLocal);
  announced_move = {original.get_ancestor(1), Prefix::from_ipv6(kLocator)->get_ancestor(1)};
  select_route(0, kLocator, 1);
  deliver_batches();
  EXPECT_EQ(walk_routes(0), kDrop);
  advance_time(PermitTable::kOfferLifetime);
  EXPECT_EQ(walk_routes(0), kLocal);
}

TEST_F(PermitTableTest, AConfirmationDoesNotWaitForTheFirstPermitOfASuspectRoute) {
  connect_nodes({{0, 1}, {0, 2}});
  deliver_batches();
  select_route(0, kLocator, 1);
  EXPECT_TRUE(delays_confirmation(0, kGroup));
  nodes[0].selected_routes.at(kLocator).is_suspect = true;
  poll_node(0);
  EXPECT_FALSE(delays_confirmation(0, kGroup));
}

TEST_F(PermitTableTest, TooManyRequestsEndTheAdjacency) {
  connect_nodes({{0, 1}});
  PermitBatch batch;
  for (NetworkId id = 1; id <= PermitTable::kMaxRecordsPerPeer + 1; ++id)
    batch.requests.push_back({id, kTopLevel});
  nodes[0].table->handle_batch(get_neighbor(0, 1), batch);
  network.run_for(1ms);
  EXPECT_EQ(network.hosts[0].down_count, 1);
}

TEST_F(PermitTableTest, RandomRoutesAndDelaysCauseNoLoopAndThenConverge) {
  Random random(1);
  const auto draw_node = [&] { return static_cast<NodeIndex>(random.draw_below(kNodeCount)); };
  for (int round = 0; round < 100; ++round) {
    for (int step = 0; step < 600; ++step) {
      const NodeIndex node = draw_node();
      const NodeIndex other = draw_node();
      const auto event = random.draw_below(100);
      if (event < 12) {
        const bool is_group = event < 5;
        const NodeIndex next_hop = node != other    ? other
                                   : event % 2 == 0 ? kNoRoute
                                   : is_group       ? kDrop
                                                    : kLocal;
        select_route(node, is_group ? kGroup : kLocator, event % 6 == 0 ? kNoRoute : next_hop, event == 1);
      } else if (event < 13) {
        disconnect_nodes(node, other);
      } else if (event < 20) {
        connect_nodes({{node, other}});
      } else {
        now += 10ms;
        if (!deliver_batch({node, other})) poll_node(node);
      }
      ASSERT_FALSE(has_looped) << "round " << round << ", step " << step;
    }
    for (NodeIndex node = 0; node < kNodeCount; ++node) {
      for (NodeIndex other = 0; other < node; ++other) connect_nodes({{node, other}});
      select_route(node, kGroup, node == 0 ? kDrop : static_cast<NodeIndex>(random.draw_below(node)));
      select_route(node, kLocator, node == 0 ? kLocal : kNoRoute);
    }
    for (int count = 0; count < 3; ++count) advance_time(PermitTable::kMaxPermitDelay);
    for (NodeIndex node = 0; node < kNodeCount; ++node)
      ASSERT_EQ(nodes.at(node).kernel_routes, std::vector{nodes.at(node).selected_routes.at(kGroup).route});
  }
}

TEST(PermitRecord, KeepsPrefixesAndRanks) {
  const std::vector<PrefixRank> items{{Prefix{7}.to_ipv6(), kInfiniteRank},
                                      {Prefix{7, {255, 0, 1, 2, 3, 255}, 0}.to_ipv6(), 1 - kRankLimit},
                                      {kGroup, 0},
                                      {kLocator, kRankLimit - 1}};
  const auto batch = decode_message<PermitBatch>(encode_message(PermitBatch{encode_permit_records(items)}));
  ASSERT_TRUE(batch);
  EXPECT_EQ(decode_permit_records(batch->releases), items);
}

TEST(PermitRecord, RejectsALevelPositionOrRankOutOfRange) {
  for (const PermitRecord& record : {PermitRecord{1, kTopLevel + 1}, PermitRecord{1, 8 + kTopLevel},
                                     PermitRecord{1, 0, 2 * static_cast<std::uint64_t>(kRankLimit)}})
    EXPECT_FALSE(decode_message<PermitBatch>(encode_message(PermitBatch{{record}})));
}

}  // namespace
}  // namespace vento

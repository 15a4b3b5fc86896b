#include "migration/border_watch.hpp"

#include <gtest/gtest.h>

#include "group/test_layers.hpp"

namespace vento {
namespace {

constexpr NetworkId kNetwork = 5;
constexpr GroupId kGroup = 7;
constexpr GroupId kAdjacentGroup = 8;
constexpr GroupId kAdjacentRoot = 9;
constexpr NetworkRank kLesserNetwork{1, kNetwork - 1};
constexpr NetworkRank kGreaterNetwork{6, kNetwork - 1};

/// The only node of kGroup, the root of kNetwork. As its coordinator, it receives its own orders.
class BorderWatchTest : public testing::Test, public TestLayers, public SiblingHost {
 public:
  GroupId found_sibling(int level) override {
    founded_levels.push_back(level);
    return kAdjacentRoot + 100;
  }
  SiblingProgress place_sibling(GroupId /*sibling*/, GroupId /*group*/, GroupPurpose /*purpose*/) override {
    return SiblingProgress::kFailed;
  }
  SiblingProgress place_group(const MoveOrder& order) override {
    placement = order;
    return SiblingProgress::kPending;
  }
  SlotAllocator* find_allocator(GroupId /*group*/) override { return nullptr; }

  BorderWatchTest() {
    groups.get_own_state().add_binding({.parent = kGroup, .grant = 2, .deadline = context.now + kLease});
    collect_messages(orders);
  }

  void set_adjacent_network(NetworkRank rank) {
    groups.set_summary(neighbor,
                       {{{.id = kAdjacentGroup, .level = 1, .is_preferred = true, .is_joinable = true},
                         {.id = kAdjacentRoot, .level = 2, .is_preferred = true}},
                        rank});
    advance_time({});
  }

  void lose_quorum() {
    group.routes.set_origins(DestinationKind::kVoter, {});
    set_adjacent_network(kLesserNetwork);
  }

  void advance_time(Duration duration) {
    context.now += duration;
    groups.poll();
    watch.poll();
    relay.poll();
  }

  Membership& group = add_working_group(kGroup, 1, {.network_id = kNetwork, .grant = 1});
  Mover mover{services, {context.self, 0, groups.get_own_state()}};
  BorderWatch watch{services, links, mover, *this};
  std::vector<MoveOrder> orders;
  std::vector<int> founded_levels;
  MoveOrder placement;
};

/// The group of BorderWatchTest, in which the neighbor routes kNetwork.
class MissedMoveTest : public BorderWatchTest {
 public:
  MissedMoveTest() {
    advertise_network(kNetwork);
    advance_time({});
  }

  /// Makes the group the root of the next network. Returns whether a notice of that change is due.
  bool is_announced_after_move(bool has_drain) {
    GroupView view = group.view;
    view.version = {1, 2};
    view.holder.change_state(BindingState::kActive, BindingState::kDraining);
    if (!has_drain) view.holder.bindings.clear();
    view.holder.add_binding({.network_id = kNetwork + 1, .grant = 3, .deadline = context.now + kLease});
    groups.accept_view(view, 0);
    advance_time({});
    return contains(groups.get_network_routes().take_due_changes(), NetworkChange{kNetwork, kNetwork + 1});
  }
};

TEST_F(MissedMoveTest, AMemberThatLosesItsLocatorWithoutADrainAnnouncesTheNewNetwork) {
  EXPECT_TRUE(is_announced_after_move(false));
}

TEST_F(MissedMoveTest, AMoveWithADrainNeedsNoAnnouncement) { EXPECT_FALSE(is_announced_after_move(true)); }

TEST_F(MissedMoveTest, AChangeThatNotifyHasCoveredIsNotAnnouncedAgain) {
  groups.get_network_routes().record_change({kNetwork, kNetwork + 1}, NetworkRoutes::ChangeState::kForwarded);
  EXPECT_FALSE(is_announced_after_move(false));
}

TEST_F(MissedMoveTest, AnIsolatedNodeAnnouncesNothing) {
  gossip.remove_neighbor(neighbor);
  EXPECT_FALSE(is_announced_after_move(false));
}

TEST_F(BorderWatchTest, OrdersItsGroupIntoAGreaterNetwork) {
  set_adjacent_network(kGreaterNetwork);
  ASSERT_EQ(orders.size(), 1U);
  EXPECT_EQ(orders[0].holder, kGroup);
  EXPECT_EQ(orders[0].destination, kAdjacentRoot);
  EXPECT_EQ(orders[0].path, Path{links.get_neighbor(neighbor).incarnation});
  EXPECT_EQ(orders[0].network, kGreaterNetwork);
}

TEST_F(BorderWatchTest, RepeatsAnOrderAfterTheRetryInterval) {
  set_adjacent_network(kGreaterNetwork);
  advance_time(kRetryInterval - 1ms);
  EXPECT_EQ(orders.size(), 1U);
  advance_time(1ms);
  EXPECT_EQ(orders.size(), 2U);
}

TEST_F(BorderWatchTest, RepeatsAnOrderAtOnceForANewCoordinator) {
  const Route remote_route{{DestinationKind::kVoter, 11}, 0, VoterState{2, false, true}.to_value()};
  groups.set_summary(neighbor,
                     {{{.id = kGroup, .level = 1, .handle = 1},
                       {.id = kAdjacentGroup, .level = 1, .is_preferred = true, .is_joinable = true},
                       {.id = kAdjacentRoot, .level = 2, .is_preferred = true}},
                      kGreaterNetwork});
  group.routes.apply_update(neighbor, {.routes = {remote_route}});
  advance_time({});
  ASSERT_TRUE(orders.empty());
  group.routes.apply_update(neighbor,
                            {.routes = {{.destination = remote_route.destination, .is_withdrawn = true}}});
  advance_time(1ms);
  EXPECT_EQ(orders.size(), 1U);
}

TEST_F(BorderWatchTest, GivesNoOrderDuringAShutdown) {
  daemon.is_shutting_down = true;
  set_adjacent_network(kGreaterNetwork);
  EXPECT_TRUE(orders.empty());
}

TEST_F(BorderWatchTest, NodeOfASparseGroupMovesAlone) {
  group.view.is_sparse = true;
  set_adjacent_network(kGreaterNetwork);
  EXPECT_EQ(orders.at(0).holder, context.self);
  EXPECT_EQ(orders.at(0).destination, kAdjacentGroup);
}

TEST_F(BorderWatchTest, ASparseGroupCrossesASaturatedLinkAsABlockUnlessItWasRefused) {
  network.left.conditions.delay = 30ms;
  network.run_busy_for(90s);
  network.left.conditions.delay = 500ms;
  network.run_busy_for(20s);
  group.view.is_sparse = true;
  set_adjacent_network(kGreaterNetwork);
  advance_time(kGrowthTimeout);
  EXPECT_EQ(orders.at(0).holder, kGroup);
  group.view.was_refused = true;
  advance_time({});
  EXPECT_EQ(orders.at(1).holder, context.self);
}

TEST_F(BorderWatchTest, StaysBesideALesserNetworkAndPublishesItsOwnIfTheMergeStalls) {
  set_adjacent_network(kLesserNetwork);
  advance_time(kPublicationDelay - 1ms);
  EXPECT_FALSE(groups.get_network_routes().is_admitted(kNetwork));
  advance_time(1ms);
  groups.poll();
  EXPECT_EQ(groups.get_global_routes().list_routes(DestinationKind::kNetwork).at(0)->value, kSmallNetwork);
  EXPECT_TRUE(orders.empty());
}

TEST_F(BorderWatchTest, LeavesAClosedGroupForAnyNetworkAfterTheRejoinDelay) {
  group.view.is_closed = true;
  set_adjacent_network(kLesserNetwork);
  advance_time(kRejoinDelay - 1ms);
  EXPECT_TRUE(orders.empty());
  advance_time(1ms);
  EXPECT_EQ(orders.at(0).holder, context.self);
}

TEST_F(BorderWatchTest, APartOfALargeNetworkGetsAGroupOfItsOwnBesideASlowLink) {
  network.left.conditions.delay = 30ms;
  network.run_busy_for(90s);
  network.left.conditions.delay = 500ms;
  network.run_busy_for(20s);
  ScopeUpdate update;
  for (std::uint64_t position = 1; position <= 10; ++position)
    update.routes.push_back({.destination = {DestinationKind::kChild, position}, .value = position});
  group.view.is_closed = true;
  group.view.node_count = 250;
  set_adjacent_network(kGreaterNetwork);
  group.routes.set_peer(neighbor, 1);
  group.routes.apply_update(neighbor, update);
  advance_time(kRejoinDelay);
  EXPECT_TRUE(founded_levels.empty()) << "the neighbor is new";
  advance_time(kMinRepairHoldTime - kRejoinDelay);
  EXPECT_EQ(founded_levels, std::vector{1});
  EXPECT_EQ(placement.destination, kAdjacentRoot);
  EXPECT_EQ(placement.path, Path{links.get_neighbor(neighbor).incarnation});
  EXPECT_TRUE(orders.empty());
}

TEST_F(BorderWatchTest, LeavesAGroupWithoutQuorumOnlyAfterTheHold) {
  lose_quorum();
  advance_time(kRepairHoldTime - 1ms);
  EXPECT_TRUE(orders.empty());
  advance_time(1ms);
  EXPECT_EQ(orders.at(0).holder, context.self);
}

TEST_F(BorderWatchTest, AnEndingLeaseShortensTheHold) {
  group.view.holder.bindings.front().deadline = context.now + kRepairLeaseMargin + 2s;
  lose_quorum();
  advance_time(2s - 1ms);
  EXPECT_TRUE(orders.empty());
  advance_time(1ms);
  EXPECT_EQ(orders.at(0).holder, context.self);
}

}  // namespace
}  // namespace vento

#include "consensus/voter_manager.hpp"

#include <gtest/gtest.h>

#include "group/test_layers.hpp"

namespace vento {
namespace {

TEST(VoterManager, DepartingCoordinatorLeavesAFullCommitteeThatLacksItsPreferredSuccessor) {
  TestLayers node;
  Membership& group = *node.groups.found_group(7, 1);
  group.routes.set_peer(node.neighbor, 1);
  CommitteeMember member(node.context, node.groups, node.relay, group.id);
  Replica& replica = member.get_replica();
  replica.found_committee({1});
  // The neighbor is the center of the group, and the other voters are its leaves.
  std::vector<Route> routes{{{DestinationKind::kChild, 0}}};
  std::map<Position, VoterManager::Child> children{{0, {10}}};
  for (Position leaf = 1; leaf < Position{kMaxVoters}; ++leaf) {
    routes.push_back({{DestinationKind::kChild, leaf}, 0, leaf, {leaf}});
    routes.push_back({{DestinationKind::kVoter, leaf}, 0, 0, {leaf}});
    children[leaf] = {10};
    replica.toggle_voter(leaf);
  }
  group.routes.apply_update(node.neighbor, {.routes = routes});
  VoterManager manager(node.context, node.groups, member, [&](GroupId) { return children; });
  for (Incarnation leaf = 1; leaf < kMaxVoters; ++leaf)
    member.handle_message({ReplicaMessage::Kind::kAppendReply, 1, {1, kMaxVoters}}, {leaf});
  member.poll(true);
  manager.poll(group, 0s);
  EXPECT_EQ(replica.get_role(), Replica::Role::kFollower);
}

/// The coordinator of a committee with the voters 11 and 12, which are leaves of its neighbor.
class VoterRemovalTest : public testing::Test, public TestLayers {
 public:
  VoterRemovalTest() {
    group.deputy_until = context.now + 1h;
    group.routes.set_peer(neighbor, 1);
    replica.found_committee({1});
    for (const Incarnation voter : {11, 12}) replica.toggle_voter(voter);
  }

  static Route make_voter_route(Incarnation voter, bool is_departing = false) {
    return {{DestinationKind::kVoter, voter}, 0, VoterState{0, is_departing, true}.to_value(), {voter}};
  }

  /// Commits the latest change of the voters, and polls after the neighbor has sent `routes`.
  void poll_manager(std::vector<Route> routes, std::uint64_t log_index) {
    group.routes.apply_update(neighbor, {.routes = std::move(routes), .is_complete = true});
    for (Incarnation voter = 11; voter <= 13; ++voter)
      member.handle_message({ReplicaMessage::Kind::kAppendReply, 1, {1, log_index}}, {voter});
    member.poll(false);
    manager.poll(group, 1h);
  }

  Membership& group = *groups.found_group(7, 1);
  CommitteeMember member{context, groups, relay, group.id};
  Replica& replica = member.get_replica();
  VoterManager manager{context, groups, member,
                       [](GroupId) { return std::map<Position, VoterManager::Child>{}; }};
};

TEST_F(VoterRemovalTest, ALostSurplusVoterDoesNotWaitForALearner) {
  replica.toggle_voter(13);
  poll_manager(
      {make_voter_route(11), make_voter_route(12, true), {{DestinationKind::kChild, 0}, 0, 14, {14}}}, 4);
  EXPECT_TRUE(replica.has_follower(14));
  EXPECT_EQ(replica.get_voters(), (std::vector<Incarnation>{context.self, 11, 12}));
}

TEST_F(VoterRemovalTest, ALostVoterLeavesOnceItsSuccessorHasCaughtUpAndBeforeThatVotes) {
  const std::vector<Route> routes{make_voter_route(11), make_voter_route(13)};
  poll_manager(routes, 3);
  ASSERT_EQ(replica.get_voters(), (std::vector<Incarnation>{context.self, 11, 12}));
  poll_manager(routes, 3);
  ASSERT_EQ(replica.get_voters(), (std::vector<Incarnation>{context.self, 11}));
  poll_manager(routes, 4);
  EXPECT_EQ(replica.get_voters(), (std::vector<Incarnation>{context.self, 11, 13}));
}

TEST_F(VoterRemovalTest, AVoterIsReplacedOnlyAfterALastingSuspicion) {
  Route suspect = make_voter_route(12);
  poll_manager({make_voter_route(11), suspect}, 3);
  suspect.is_suspect = true;
  poll_manager({suspect}, 3);
  context.now += kVoterTimeout - 1ms;
  poll_manager({}, 3);
  ASSERT_EQ(replica.get_voters(), (std::vector<Incarnation>{context.self, 11, 12}));
  context.now += kVoterSelectionInterval;
  poll_manager({make_voter_route(13)}, 3);
  poll_manager({}, 3);
  poll_manager({}, 4);
  EXPECT_EQ(replica.get_voters(), (std::vector<Incarnation>{context.self, 11, 13}));
}

TEST_F(VoterRemovalTest, ALostVoterLeavesBeforeAHealthyOne) {
  poll_manager({make_voter_route(11), make_voter_route(12)}, 3);
  ASSERT_EQ(replica.get_voters().size(), 3);
  replica.toggle_voter(13);
  Route withdrawal = make_voter_route(12);
  withdrawal.is_withdrawn = true;
  poll_manager({withdrawal, make_voter_route(13)}, 4);
  EXPECT_EQ(replica.get_voters(), (std::vector<Incarnation>{context.self, 11, 13}));
}

}  // namespace
}  // namespace vento

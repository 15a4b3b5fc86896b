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

}  // namespace
}  // namespace vento

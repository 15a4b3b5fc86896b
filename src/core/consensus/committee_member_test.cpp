#include "consensus/committee_member.hpp"

#include <gtest/gtest.h>

#include "group/test_layers.hpp"

namespace vento {
namespace {

TEST(CommitteeMember, PausedLeaderStepsDownBeforeItsVotersCanForgetALaterTerm) {
  for (const Duration pause : {kVoterTimeout, kReplicaRetention}) {
    TestLayers node;
    CommitteeMember member(node.context, node.groups, node.relay, node.groups.found_group(7, 1)->id);
    member.get_replica().found_committee({1});
    member.poll(false);
    ASSERT_TRUE(member.is_coordinator());
    member.get_replica().toggle_voter(2);

    node.context.now += pause;
    member.poll(false);
    EXPECT_EQ(member.get_replica().get_role() == Replica::Role::kLeader, pause < kReplicaRetention);
  }
}

TEST(CommitteeMember, DoesNotInterruptASlowElectionThatMakesProgress) {
  TestLayers node;
  Membership& group = *node.groups.found_group(7, 1);
  group.routes.set_peer(node.neighbor, 1);
  group.routes.apply_update(node.neighbor, {.routes = {{{DestinationKind::kVoter, 2}}}});
  CommitteeMember member(node.context, node.groups, node.relay, group.id);
  const auto receive_and_wait = [&](ReplicaMessage::Kind kind, Duration duration) {
    member.handle_message({kind, 1, {1, 1}, {node.context.self, 2}, {1}}, {2});
    member.poll(false);
    node.context.now += duration;
    member.poll(false);
  };
  for (int round = 0; round < 5; ++round) receive_and_wait(ReplicaMessage::Kind::kAppend, kVoterTimeout / 2);
  EXPECT_EQ(member.get_replica().get_role(), Replica::Role::kFollower);
  receive_and_wait(ReplicaMessage::Kind::kAppend, kRequestTimeout);
  EXPECT_EQ(member.get_replica().get_role(), Replica::Role::kCandidate);
}

TEST(CommitteeMember, ReplacesASuspectCoordinatorOnlyWithAMajorityThatIsNotSuspect) {
  for (const bool is_other_voter_suspect : {false, true}) {
    TestLayers node;
    Membership& group = *node.groups.found_group(7, 1);
    group.routes.set_peer(node.neighbor, 1);
    group.routes.apply_update(
        node.neighbor,
        {.routes = {{.destination = {DestinationKind::kVoter, 2},
                     .value = VoterState{1, false, true}.to_value(),
                     .is_suspect = true},
                    {.destination = {DestinationKind::kVoter, 3}, .is_suspect = is_other_voter_suspect}}});
    CommitteeMember member(node.context, node.groups, node.relay, group.id);
    member.handle_message({ReplicaMessage::Kind::kAppend, 1, {1, 1}, {node.context.self, 2, 3}, {1}}, {2});
    member.poll(false);
    for (const Duration duration : {Duration(kCoordinatorSuspicionTimeout), Duration(kRequestTimeout)}) {
      member.poll(false);
      EXPECT_EQ(member.get_replica().get_role(), Replica::Role::kFollower);
      node.context.now += duration;
    }
    member.poll(false);
    EXPECT_EQ(member.get_replica().get_role() == Replica::Role::kCandidate, !is_other_voter_suspect);
  }
}

TEST(CommitteeMember, FormerCoordinatorWaitsForADistantSuccessor) {
  for (const Duration round_trip : {10ms, 2000ms}) {
    TestLayers node;
    Membership& group = *node.groups.found_group(7, 1);
    group.routes.set_peer(node.neighbor, 1);
    group.routes.apply_update(node.neighbor, {.routes = {{{DestinationKind::kVoter, 2}}}});
    CommitteeMember member(node.context, node.groups, node.relay, group.id);
    member.get_replica().found_committee({1});
    member.get_replica().toggle_voter(2);
    member.poll(false);
    node.context.now += round_trip;
    member.handle_message({ReplicaMessage::Kind::kAppendReply, 1, {1, 2}}, {2});
    member.hand_over(2, 1);
    member.poll(false);
    node.context.now += 5s;
    member.poll(false);
    EXPECT_EQ(member.get_replica().get_role() == Replica::Role::kCandidate, round_trip < 1s);
  }
}

TEST(CommitteeMember, InvitationCrossesACongestedLinkOnlyIfAVoterIsDeparting) {
  for (const bool is_departing : {false, true}) {
    TestLayers node;
    const Incarnation peer = node.links.get_neighbor(node.neighbor).incarnation;
    node.relay.add_neighbor(node.neighbor);
    Membership& group = *node.groups.found_group(7, 1);
    group.routes.set_peer(node.neighbor, 1);
    group.routes.apply_update(
        node.neighbor,
        {.routes = {{{DestinationKind::kVoter, 2}, 0, VoterState{.is_departing = is_departing}.to_value()}}});
    CommitteeMember member(node.context, node.groups, node.relay, group.id);
    member.get_replica().found_committee({1});
    member.set_path({peer});
    member.get_replica().add_learner(peer);
    node.network.left.send_messages(Priority::kControl, 10, 10'000);
    member.poll(false);
    EXPECT_EQ(node.links.get_neighbors().at(0).queued_byte_count > 100'000, is_departing);
  }
}

}  // namespace
}  // namespace vento

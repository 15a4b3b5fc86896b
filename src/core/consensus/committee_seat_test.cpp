#include "consensus/committee_seat.hpp"

#include <gtest/gtest.h>

#include "group/test_layers.hpp"

namespace vento {
namespace {

TEST(CommitteeSeat, PausedLeaderStepsDownBeforeItsVotersCanForgetALaterTerm) {
  for (const Duration pause : {kVoterTimeout, kReplicaRetention}) {
    TestLayers node;
    CommitteeSeat seat(node.context, node.groups, node.relay, node.groups.found_group(7, 1)->id);
    seat.get_replica().found_committee({1});
    seat.poll(false);
    ASSERT_TRUE(seat.is_coordinator());
    seat.get_replica().toggle_voter(2);

    node.context.now += pause;
    seat.poll(false);
    EXPECT_EQ(seat.get_replica().get_role() == Replica::Role::kLeader, pause < kReplicaRetention);
  }
}

TEST(CommitteeSeat, DoesNotInterruptASlowElectionThatMakesProgress) {
  TestLayers node;
  Membership& group = *node.groups.found_group(7, 1);
  group.routes.set_peer(node.neighbor, 1);
  group.routes.apply_update(node.neighbor, {.routes = {{{DestinationKind::kVoter, 2}}}});
  CommitteeSeat seat(node.context, node.groups, node.relay, group.id);
  const auto receive_and_wait = [&](ReplicaMessage::Kind kind, Duration duration) {
    seat.handle_message({kind, 1, {1, 1}, {node.context.self, 2}, {1}}, {2});
    seat.poll(false);
    node.context.now += duration;
    seat.poll(false);
  };
  for (int round = 0; round < 5; ++round) receive_and_wait(ReplicaMessage::Kind::kAppend, kVoterTimeout / 2);
  EXPECT_EQ(seat.get_replica().get_role(), Replica::Role::kFollower);
  receive_and_wait(ReplicaMessage::Kind::kAppend, kRequestTimeout);
  EXPECT_EQ(seat.get_replica().get_role(), Replica::Role::kCandidate);
}

TEST(CommitteeSeat, ReplacesASuspectCoordinatorOnlyWithAMajorityThatIsNotSuspect) {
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
    CommitteeSeat seat(node.context, node.groups, node.relay, group.id);
    seat.handle_message({ReplicaMessage::Kind::kAppend, 1, {1, 1}, {node.context.self, 2, 3}, {1}}, {2});
    seat.poll(false);
    for (const Duration duration : {Duration(kCoordinatorSuspicionTimeout), Duration(kRequestTimeout)}) {
      seat.poll(false);
      EXPECT_EQ(seat.get_replica().get_role(), Replica::Role::kFollower);
      node.context.now += duration;
    }
    seat.poll(false);
    EXPECT_EQ(seat.get_replica().get_role() == Replica::Role::kCandidate, !is_other_voter_suspect);
  }
}

TEST(CommitteeSeat, FormerCoordinatorWaitsForADistantSuccessor) {
  for (const Duration round_trip : {10ms, 2000ms}) {
    TestLayers node;
    Membership& group = *node.groups.found_group(7, 1);
    group.routes.set_peer(node.neighbor, 1);
    group.routes.apply_update(node.neighbor, {.routes = {{{DestinationKind::kVoter, 2}}}});
    CommitteeSeat seat(node.context, node.groups, node.relay, group.id);
    seat.get_replica().found_committee({1});
    seat.get_replica().toggle_voter(2);
    seat.poll(false);
    node.context.now += round_trip;
    seat.handle_message({ReplicaMessage::Kind::kAppendReply, 1, {1, 2}}, {2});
    seat.hand_over(2, 1);
    seat.poll(false);
    node.context.now += 5s;
    seat.poll(false);
    EXPECT_EQ(seat.get_replica().get_role() == Replica::Role::kCandidate, round_trip < 1s);
  }
}

TEST(CommitteeSeat, InvitationCrossesACongestedLinkOnlyIfAVoterIsDeparting) {
  for (const bool is_departing : {false, true}) {
    TestLayers node;
    const Incarnation peer = node.links.get_neighbor(node.neighbor).incarnation;
    node.relay.add_neighbor(node.neighbor);
    Membership& group = *node.groups.found_group(7, 1);
    group.routes.set_peer(node.neighbor, 1);
    group.routes.apply_update(
        node.neighbor,
        {.routes = {{{DestinationKind::kVoter, 2}, 0, VoterState{.is_departing = is_departing}.to_value()}}});
    CommitteeSeat seat(node.context, node.groups, node.relay, group.id);
    seat.get_replica().found_committee({1});
    seat.set_path({peer});
    seat.get_replica().add_learner(peer);
    node.network.left.send_messages(Priority::kControl, 10, 10'000);
    seat.poll(false);
    EXPECT_EQ(node.links.get_neighbors().at(0).queued_byte_count > 100'000, is_departing);
  }
}

}  // namespace
}  // namespace vento

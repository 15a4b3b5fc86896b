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

}  // namespace
}  // namespace vento

#include "node/join_pipeline.hpp"

#include <gtest/gtest.h>

#include "group/test_layers.hpp"

namespace vento {
namespace {

constexpr GroupId kGroup = 7;
constexpr Incarnation kMember = 99;

/// The first neighbor is joining. The others have no address, and one of them is a leaf.
class JoinPipelineTest : public testing::Test, public TestLayers {
 public:
  JoinPipelineTest() : TestLayers(4) {
    for (const NeighborStatus& peer : peers) groups.set_summary(peer.id, {.is_leaf = &peer == &peers.back()});
  }

  bool follow_join(const PendingJoin& join) {
    groups.set_summary(peers[0].id, {.boot = {.pending_join = join}});
    const bool is_following = pipeline.follow_neighbor();
    mover.poll({1});
    return is_following;
  }

  std::vector<NeighborStatus> peers = links.get_neighbors();
  Mover mover{services, {context.self, 0, groups.get_own_state()}};
  JoinPipeline pipeline{services, links, mover};
};

TEST_F(JoinPipelineTest, JoinsThroughTheNeighborAndDividesTheLimitAmongBranches) {
  relay.add_neighbor(peers[0].id);
  ASSERT_TRUE(follow_join({kGroup, {kMember}, 11}));
  EXPECT_EQ(pipeline.get_pending_join(), (PendingJoin{kGroup, {peers[0].info.incarnation, kMember}, 4}));
  mover.cancel_request();
  EXPECT_FALSE(pipeline.get_pending_join());
}

TEST_F(JoinPipelineTest, AdmitsNoFollowerIfTheNeighborsExceedTheLimit) {
  relay.add_neighbor(peers[0].id);
  ASSERT_TRUE(follow_join({kGroup, {kMember}, 2}));
  EXPECT_FALSE(pipeline.get_pending_join());
}

TEST_F(JoinPipelineTest, DoesNotFollowItsOwnFollower) {
  EXPECT_FALSE(follow_join({kGroup, {context.self, kMember}, 11}));
}

}  // namespace
}  // namespace vento

#include "coordinator/evictor.hpp"

#include <gtest/gtest.h>

#include "group/test_layers.hpp"

namespace vento {
namespace {

constexpr Incarnation kCoordinator = 1;

/// Children 0 and 1 have 4 nodes in the coordinator's part, and children 2 and 3 are behind a detour.
PositionSet select_with_remote_part(std::uint32_t node_count) {
  return select_evictions(
      kCoordinator, {{{9}, node_count, node_count, {2, 3}}, {{kCoordinator}, 4, 4, {0, 1}}}, kEvictionDelay);
}

TEST(Evictor, EvictsTheSmallerPartEvenIfItHasTheCoordinator) {
  EXPECT_EQ(select_with_remote_part(2), 0b1100);
  EXPECT_EQ(select_with_remote_part(5), 0b0011);
}

TEST(Evictor, TheCoordinatorsPartWinsATie) { EXPECT_EQ(select_with_remote_part(4), 0b1100); }

TEST(Evictor, KeepsTheLargestOfThreePartsWithoutAMajority) {
  EXPECT_EQ(select_evictions(kCoordinator, {{{kCoordinator}, 3, 3, {0}}, {{8}, 4, 4, {1}}, {{9}, 3, 3, {2}}},
                             kEvictionDelay),
            0b101);
}

TEST(Evictor, ComparesTheSizesAtTheTimeOfTheSplit) {
  EXPECT_EQ(select_evictions(kCoordinator, {{{kCoordinator}, 3, 3, {0}}, {{8}, 4, 1, {1}}}, kEvictionDelay),
            0b01);
}

TEST(Evictor, KeepsAPartThatJoinedAfterTheSplit) {
  EXPECT_EQ(select_evictions(kCoordinator, {{{kCoordinator}, 3, 3, {0}}, {{8}, 0, 1, {1}}}, kEvictionDelay),
            0);
}

TEST(Evictor, KeepsAChildThatHasANodeInTheLargestPart) {
  EXPECT_EQ(
      select_evictions(kCoordinator, {{{kCoordinator}, 9, 9, {0, 1}}, {{8}, 4, 4, {1, 2}}}, kEvictionDelay),
      0b100);
}

TEST(Evictor, EvictsAChildThatStillSpansTwoPartsAfterTheTimeout) {
  EXPECT_EQ(select_evictions(kCoordinator, {{{kCoordinator}, 9, 9, {0, 1}}, {{8}, 4, 4, {1}}},
                             kSpanningChildTimeout),
            0b10);
}

TEST(Evictor, EvictsAllPartsIfTheLargestIsUncertain) {
  EXPECT_EQ(
      select_evictions(kCoordinator, {{{kCoordinator}, 3, 3, {0}}, {{8}, 2, 2, {1}, {2, 4}}}, kEvictionDelay),
      0b11);
}

/// A coordinator whose neighbor answers each census. It is the sender of the notices too.
class EvictorTest : public testing::Test, public TestLayers {
 public:
  EvictorTest() {
    collect_messages(replies);
    collect_messages(orders);
    group.routes.set_origin({{DestinationKind::kChild, 1}, 0, context.self}, true);
  }

  WaveRequest answer_census(const std::vector<CensusPart>& parts) {
    evictor.poll();
    const WaveRequest request = services.waves.take_batch(neighbor).requests.at(0);
    services.waves.handle_batch(neighbor, {.results = {{.id = request.id, .parts = parts}}});
    services.waves.poll();
    evictor.poll();
    relay.poll();
    return request;
  }

  static std::vector<CensusPart> build_two_parts(std::uint64_t intact_samples) {
    return {{{5}, 3, 3, {0}, {}, intact_samples}, {{6}, 1, 1, {1}, {}, intact_samples}};
  }

  Membership& group = *groups.found_group(7, 1);
  SlotTable table{.slots = {{1, context.self, 1, 300, {1}}}};
  Evictor evictor{services, group, table};
  std::vector<DetourReply> replies;
  std::vector<MoveOrder> orders;
};

TEST_F(EvictorTest, TakesTheCensusAfterTheDetourHasRetired) {
  evictor.handle_notice({group.id, 8}, {});
  context.now += 10s;
  answer_census(build_two_parts(0));
  EXPECT_EQ(orders.size(), 1);
}

TEST_F(EvictorTest, ASplitThatOnlyAFormerMemberWouldHealStillEndsInAnEviction) {
  evictor.handle_notice({group.id, 8, kEvictionDelay}, {});
  EXPECT_FALSE(answer_census({{{5}, 4, 4, {0, 1}}, {{7}, 2, 0}}).ignores_former_members);
  EXPECT_TRUE(answer_census(build_two_parts(0)).ignores_former_members);
  EXPECT_EQ(orders.size(), 1);
  EXPECT_TRUE(replies.empty());
}

TEST_F(EvictorTest, ANewIdentityDoesNotAnswerForALaterSplit) {
  evictor.handle_notice({group.id, 8, kNewIdentityDelay, true}, {});
  answer_census(build_two_parts(kAllSamples << 4));
  EXPECT_TRUE(orders.empty());
  EXPECT_FALSE(replies.at(0).is_split);
  EXPECT_TRUE(evictor.is_idle());
}

}  // namespace
}  // namespace vento

#include "group/census.hpp"

#include <gmock/gmock.h>

#include "group/test_layers.hpp"

namespace vento {
namespace {

TEST(Census, UnitesPartsThatALinkConnects) {
  std::vector<CensusPart> parts;
  merge_part(parts, {{1}, 2, 3, {0}});
  merge_part(parts, {{2}, 4, 5, {0, 1}});
  EXPECT_EQ(parts.size(), 2);
  merge_part(parts, {{1, 2}});
  EXPECT_THAT(parts, testing::ElementsAre(CensusPart{{1, 2}, 6, 8, {0, 1}}));
}

TEST(Census, DropsTheSmallestPartsBeyondTheLimit) {
  std::vector<CensusPart> parts;
  for (std::uint32_t size = 1; size <= kMaxCensusParts + 1; ++size) merge_part(parts, {{size}, size});
  EXPECT_EQ(parts.size(), kMaxCensusParts);
  EXPECT_EQ(parts.front().former_count, 2);
}

class CensusWaveTest : public testing::Test, public TestLayers {
 public:
  static constexpr GroupId kGroup = 7;
  static constexpr Incarnation kEntryNode = 5;

  std::vector<CensusPart> answer_census(Duration age) {
    const WaveRequest request{.id = context.random.draw_id(),
                              .group = kGroup,
                              .kind = WaveKind::kCensus,
                              .age = age,
                              .entry_node = kEntryNode};
    services.waves.handle_batch(neighbor, {.requests = {request}});
    services.waves.poll();
    return services.waves.take_batch(neighbor).results.at(0).parts;
  }

  Membership& group = *groups.found_group(kGroup, 1);
};

TEST_F(CensusWaveTest, CountsANodeAtTheTimeOfTheCensusEvenAfterItHasLeft) {
  groups.get_own_state().add_binding({.parent = kGroup, .position = 3, .deadline = context.now + kLease});
  groups.poll();
  EXPECT_THAT(answer_census({}), testing::ElementsAre(CensusPart{{kEntryNode}, 1, 1, {3}}));
  EXPECT_THAT(answer_census(1s), testing::ElementsAre(CensusPart{{kEntryNode}, 0, 1, {3}}));

  context.now += 5s;
  groups.get_own_state().bindings.clear();
  groups.poll();
  groups.detach_group(kGroup);
  context.now += 2s;
  EXPECT_THAT(answer_census(3s), testing::ElementsAre(CensusPart{{kEntryNode}, 1, 0}));
  EXPECT_THAT(answer_census(1s), testing::IsEmpty());
}

TEST_F(CensusWaveTest, ADetourIsInNoPart) {
  EXPECT_EQ(answer_census({}).size(), 1);
  group.is_detour = true;
  EXPECT_THAT(answer_census({}), testing::IsEmpty());
}

TEST_F(CensusWaveTest, AnIdentityThatAttachedLaterIsInNoPart) {
  EXPECT_THAT(answer_census(1s), testing::IsEmpty());
}

TEST_F(CensusWaveTest, ANodeOutsideTheGroupDoesNotUniteThePartsNextToIt) {
  WaveRequest request{.id = 1, .group = kGroup + 1, .kind = WaveKind::kCensus, .entry_node = kEntryNode};
  services.waves.handle_batch(neighbor, {.requests = {request}});
  ++request.entry_node;
  services.waves.handle_batch(neighbor, {.requests = {request}});
  services.waves.poll();
  EXPECT_THAT(services.waves.take_batch(neighbor).results,
              testing::AllOf(testing::SizeIs(2),
                             testing::Each(testing::Field(&WaveResult::parts, testing::IsEmpty()))));
}

}  // namespace
}  // namespace vento

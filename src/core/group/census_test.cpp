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

TEST(Census, AddsSizesSampleBySample) {
  std::vector<CensusPart> parts;
  merge_part(parts, {{1}, 2, 2, {}, {2, 3, 0}, 0b011});
  merge_part(parts, {{1}, 1, 1, {}, {}, 0b110});
  EXPECT_THAT(parts, testing::ElementsAre(CensusPart{{1}, 3, 3, {}, {3, 4, 1}, 0b010}));
}

/// Part 1 has always had 4 nodes. Part 2 had 6 until two samples ago, and has 3 now.
std::vector<CensusPart> build_shrinking_parts(std::uint64_t failure_samples) {
  return {{{1}, 4, 4, {}, {}, ~failure_samples}, {{2}, 3, 3, {}, {3, 3, 6}, kAllSamples}};
}

TEST(Census, TheLargestPartIsThatAtTheLinkFailure) {
  const auto recent = build_shrinking_parts(0b0011);
  EXPECT_EQ(find_largest_part(recent, 1, 10s).part, &recent.front());
  const auto early = build_shrinking_parts(0b1100);
  EXPECT_EQ(find_largest_part(early, 1, 10s).part, &early.back());
  EXPECT_EQ(find_largest_part(early, 1, 10s).min_size, 6);
  EXPECT_EQ(find_largest_part(build_shrinking_parts(0b0110), 1, 10s).part, nullptr);
}

TEST(Census, NodesOfAnUnknownPartCountForTheSmallerOne) {
  auto parts = build_shrinking_parts(0b1);
  parts.push_back({{kUnknownEntryNode}, 1, 0, {}, {}, kAllSamples});
  EXPECT_EQ(find_largest_part(parts, 1, 10s).part, &parts.front());
  parts.back().former_count = 2;
  EXPECT_EQ(find_largest_part(parts, 1, 10s).part, nullptr);
}

class CensusWaveTest : public testing::Test, public TestLayers {
 public:
  static constexpr GroupId kGroup = 7;
  static constexpr Incarnation kEntryNode = 5;

  CensusPart answer_census(Duration age, bool ignores_former_members = false) {
    const WaveRequest request{.id = context.random.draw_id(),
                              .group = kGroup,
                              .kind = WaveKind::kCensus,
                              .age = age,
                              .entry_node = kEntryNode,
                              .ignores_former_members = ignores_former_members};
    services.waves.handle_batch(neighbor, {.requests = {request}});
    services.waves.poll();
    return services.waves.take_batch(neighbor).results.at(0).parts.at(0);
  }

  bool is_in_part(Duration age, bool ignores_former_members = false) {
    return answer_census(age, ignores_former_members).entry_nodes.at(0) == kEntryNode;
  }

  Membership& group = add_working_group(kGroup, 1, {.network_id = 9});
};

TEST_F(CensusWaveTest, CountsANodeAtTheTimeOfTheCensusEvenAfterItHasLeft) {
  groups.get_own_state().add_binding({.parent = kGroup, .position = 3, .deadline = context.now + kLease});
  groups.poll();
  EXPECT_EQ(answer_census({}), (CensusPart{{kEntryNode}, 1, 1, {3}, {1, 0}, kAllSamples}));
  EXPECT_EQ(answer_census(1s).former_count, 0);

  context.now += 1s;
  groups.get_own_state().bindings.clear();
  groups.poll();
  groups.detach_group(kGroup);
  context.now += 1s;
  EXPECT_EQ(answer_census(1500ms), (CensusPart{{kEntryNode}, 1, 0, {}, {0, 0, 0, 1, 1, 0}, kAllSamples}));
  EXPECT_FALSE(is_in_part(1500ms, true));
  EXPECT_FALSE(is_in_part(500ms));
}

TEST_F(CensusWaveTest, ReportsALinkFailureAlsoToARootThatIsFoundedLater) {
  groups.set_summary(neighbor, {{{kGroup, 1}}});
  groups.poll();
  groups.remove_neighbor(neighbor);
  context.now += 700ms;
  EXPECT_EQ(~answer_census({}).intact_samples, 0b110);
  EXPECT_EQ(~groups.get_history().count_self(derive_group_id(9, 2), context.now, context.now).intact_samples,
            0b110);
  context.now += 1min;
  EXPECT_EQ(answer_census({}).intact_samples, kAllSamples);
}

TEST_F(CensusWaveTest, ANodeIsNoNewcomerInARootThatIsFoundedLater) {
  groups.get_own_state().add_binding({.parent = kGroup, .position = 3, .deadline = context.now + kLease});
  groups.poll();
  EXPECT_EQ(
      groups.get_history().count_self(derive_group_id(9, 2), context.now, context.now + 8s).former_count, 1);
}

TEST_F(CensusWaveTest, TheEndsOfAFailedLinkCancelEachOther) {
  groups.set_summary(neighbor, {{{kGroup, 1}}});
  groups.remove_neighbor(neighbor);
  const CensusPart other_end{.link_end_count = 1,
                             .link_end_sum = links.get_neighbor(neighbor).incarnation - context.self};
  EXPECT_FALSE(has_all_link_ends({answer_census({})}));
  EXPECT_TRUE(has_all_link_ends({answer_census({}), other_end}));
  groups.detach_group(kGroup);
  context.now += 1s;

  EXPECT_EQ(answer_census({}).link_end_count, 0);
}

TEST(CensusHistory, OnlyAMajorityIsLargestIfATransitNodeLeftAfterTheFailure) {
  TestLayers node(2);
  const GroupId id = node.add_working_group(7, 1, {.network_id = 9}).id;
  for (const NeighborStatus& peer : node.links.get_neighbors()) node.groups.set_summary(peer.id, {{{id, 1}}});
  node.groups.detach_group(id);
  const Instant now = node.context.now + 1200ms;
  CensusPart departed = node.groups.get_history().count_self(id, now, now);
  departed.entry_nodes = {kUnknownEntryNode};

  const auto has_largest_part = [&](std::uint32_t size, int failure_sample) {
    const std::uint64_t intact_samples = ~(1ULL << failure_sample);
    const std::vector<CensusPart> parts{departed,
                                        {{1}, size, size, {}, {}, intact_samples},
                                        {{2}, 3, 3, {}, {}, intact_samples},
                                        {{3}, 3, 3, {}, {}, intact_samples}};
    return find_largest_part(parts, 1, kMaxDetectionDelay).part != nullptr;
  };
  EXPECT_FALSE(has_largest_part(4, 3));
  EXPECT_TRUE(has_largest_part(6, 3));
  EXPECT_TRUE(has_largest_part(4, 1));
}

TEST_F(CensusWaveTest, ADetourIsInNoPart) {
  EXPECT_TRUE(is_in_part({}));
  group.is_detour = true;
  EXPECT_FALSE(is_in_part({}));
}

TEST_F(CensusWaveTest, AnIdentityThatAttachedLaterIsInNoPart) { EXPECT_FALSE(is_in_part(1s)); }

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

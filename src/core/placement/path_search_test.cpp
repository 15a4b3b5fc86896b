#include "placement/path_search.hpp"

#include <gtest/gtest.h>

#include "group/test_layers.hpp"

namespace vento {
namespace {

using enum PathSearch::Range;

constexpr GroupId kOrigin = 7;
constexpr HolderId kJoiner = 11;
constexpr HolderId kChild = 12;

/// The test receives the surveys of all groups whose path is empty, and answers them from `contacts`.
class PathSearchTest : public testing::Test, public TestLayers {
 public:
  PathSearchTest() { collect_messages(surveys); }

  PathSearch run_search(PathSearch::Range range) {
    PathSearch search(services, kOrigin, range);
    surveys.clear();
    for (std::size_t index = 0; search.extend_search(1); ++index) {
      relay.poll();
      const SurveyRequest& survey = surveys.at(index);
      search.handle_reply({survey.search, survey.group, contacts[survey.group]});
    }
    return search;
  }

  std::map<GroupId, std::vector<Contact>> contacts;
  std::vector<SurveyRequest> surveys;
};

using GroupList = std::vector<GroupId>;

GroupList take_groups(PathSearch& search, const Path& joiner_path = {}) {
  GroupList groups;
  for (const PathHop& hop : search.take_free_slot(kJoiner, joiner_path)) groups.push_back(hop.group);
  return groups;
}

TEST_F(PathSearchTest, OnlyALongSearchPassesAFullGroupAndItSurveysEachGroupOnce) {
  contacts = {{kOrigin, {{8, 0, {}, kChild}}}, {8, {{kOrigin, 0, {}, kChild}, {9, 1, {}, kChild}}}};
  PathSearch short_search = run_search(kShort);
  EXPECT_EQ(take_groups(short_search), GroupList{});
  PathSearch long_search = run_search(kLong);
  EXPECT_EQ(take_groups(long_search), (GroupList{kOrigin, 8, 9}));
  EXPECT_EQ(surveys.size(), 3U);
}

TEST_F(PathSearchTest, ShortSearchSkipsCostlyMovesAndTakesEachSlotOnce) {
  contacts[kOrigin] = {{.group = 8, .free_slot_count = 1, .child = kChild},
                       {.group = 9, .free_slot_count = 1, .child = kChild, .needs_identity = true},
                       {.group = 10, .free_slot_count = 1, .child = kChild, .is_slow = true}};
  PathSearch search = run_search(kShort);
  EXPECT_EQ(take_groups(search), (GroupList{kOrigin, 8}));
  EXPECT_EQ(take_groups(search), GroupList{});
}

TEST_F(PathSearchTest, LongSearchPrefersTheGroupNearestToTheJoinerUntilItIsFull) {
  PathSearch search(services, kOrigin, kLong);
  search.extend_search(1);
  relay.poll();
  search.handle_reply({surveys.at(0).search, kOrigin, {{8, 4, {21}}, {9, 4, {22, 23}}}});
  EXPECT_EQ(take_groups(search, {22}), (GroupList{kOrigin, 9}));
  search.mark_full(9);
  EXPECT_EQ(take_groups(search, {22}), (GroupList{kOrigin, 8}));
}

TEST_F(PathSearchTest, IgnoresTheReplyToAnotherSearchAndEndsAfterTheTimeout) {
  PathSearch search(services, kOrigin, kLong);
  search.extend_search(1);
  search.handle_reply({{kOrigin, 0}, kOrigin, {{8, 1}}});
  EXPECT_EQ(take_groups(search), GroupList{});
  EXPECT_TRUE(search.extend_search(1));
  context.now += kRequestTimeout;
  EXPECT_FALSE(search.extend_search(1));
}

}  // namespace
}  // namespace vento

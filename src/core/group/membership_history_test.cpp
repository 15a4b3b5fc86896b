#include "group/membership_history.hpp"

#include <gtest/gtest.h>

namespace vento {
namespace {

TEST(MembershipHistoryTest, ReplacesTheOldestGroupThatIsNotPreferred) {
  MembershipHistory history(1);
  const Instant start(1h);
  history.set_preferred_groups({1}, start);
  for (GroupId group = 2; group <= MembershipHistory::kMaxGroupCount + 1; ++group) {
    history.set_holder(group, true, start);
    history.set_holder(group, false, start + Duration(group));
  }
  EXPECT_EQ(history.count_self(1, start, start + 1s).former_count, 1U);
  EXPECT_EQ(history.count_self(2, start, start + 1s).former_count, 0U);
  EXPECT_EQ(history.count_self(3, start, start + 1s).former_count, 1U);
}

}  // namespace
}  // namespace vento

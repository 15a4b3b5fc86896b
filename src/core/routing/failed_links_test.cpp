#include "routing/failed_links.hpp"

#include <gtest/gtest.h>

namespace vento {
namespace {

constexpr Instant kNow{1h};

TEST(FailedLinks, LinksWithACommonEndCountAsOneFault) {
  FailedLinks links;
  for (const FailedLink& link : {FailedLink{1, 2}, {2, 1}, {3, 2}, {4, 5}, {4, 6}, {4, 7}})
    links.add_link({}, link);
  EXPECT_EQ(links.count_faults(), 2U);
}

TEST(FailedLinks, OneReportAffectsALinkAndTwoAffectANode) {
  FailedLinks links;
  EXPECT_TRUE(links.add_link(kNow, {1, 9}));
  EXPECT_FALSE(links.add_link(kNow, {1, 9}));
  EXPECT_TRUE(links.is_affected(kNow, {1, 9, 3}));
  EXPECT_TRUE(links.is_affected(kNow, {3, 9, 1}));
  EXPECT_FALSE(links.is_affected(kNow, {1, 2, 9, 3}));

  EXPECT_TRUE(links.add_link(kNow, {4, 9}));
  EXPECT_TRUE(links.is_affected(kNow, {1, 2, 9, 3}));
  EXPECT_FALSE(links.add_link(kNow, {5, 9}));
}

TEST(FailedLinks, ReportsExpireAndAreBounded) {
  FailedLinks links;
  for (Incarnation suspect = 2; links.add_link(kNow, {1, suspect}); ++suspect) {
    ASSERT_LE(suspect - 1, FailedLinks::kMaxCount);
    EXPECT_EQ(links.is_cause_known(kNow), suspect - 1 < FailedLinks::kMaxCount);
  }
  const Instant expiry = kNow + FailedLinks::kLifetime;
  EXPECT_FALSE(links.is_affected(expiry, {1, 2}));
  EXPECT_TRUE(links.add_link(expiry, {1, 2}));
  EXPECT_FALSE(links.is_cause_known(expiry + FailedLinks::kLifetime));
}

}  // namespace
}  // namespace vento

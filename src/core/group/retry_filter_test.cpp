#include "group/retry_filter.hpp"

#include <gtest/gtest.h>

namespace vento {
namespace {

TEST(RetryFilterTest, DropsOnlyOtherAttemptsOfTheSameRequestWithinTheTimeout) {
  RetryFilter filter;
  EXPECT_TRUE(filter.admit_attempt(Instant(10s), 1, {7, 0}, 2s));
  EXPECT_TRUE(filter.admit_attempt(Instant(11s), 1, {7, 0}, 2s));
  EXPECT_FALSE(filter.admit_attempt(Instant(11s), 1, {7, 1}, 2s));
  EXPECT_TRUE(filter.admit_attempt(Instant(11s), 2, {7, 1}, 2s));
  EXPECT_TRUE(filter.admit_attempt(Instant(11s), 1, {8, 1}, 2s));
  EXPECT_TRUE(filter.admit_attempt(Instant(12s), 1, {7, 2}, 2s));
  EXPECT_FALSE(filter.admit_attempt(Instant(13s), 1, {7, 3}, 2s));
}

TEST(RetryFilterTest, AdmitsExemptAndEvictedRequests) {
  RetryFilter filter;
  for (std::uint64_t id = 0; id <= RetryFilter::kMaxRequestCount + 1; ++id)
    EXPECT_TRUE(filter.admit_attempt(Instant(1s), 1, {id, 0}, 2s));
  EXPECT_FALSE(filter.admit_attempt(Instant(1s), 1, {2, 1}, 2s));
  EXPECT_TRUE(filter.admit_attempt(Instant(1s), 1, {1, 1}, 2s));
  for (const std::uint64_t attempt_id : {1, 2})
    EXPECT_TRUE(filter.admit_attempt(Instant(1s), 1, {0, attempt_id}, 2s));
}

}  // namespace
}  // namespace vento

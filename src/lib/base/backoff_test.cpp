#include "base/backoff.hpp"

#include <gtest/gtest.h>

namespace vento {
namespace {

TEST(Backoff, GrowsToTheMaximumAndResets) {
  Backoff backoff(400ms, 1s, 1.5);
  for (const Duration expected : {400ms, 600ms, 900ms, 1000ms, 1000ms})
    EXPECT_EQ(backoff.take_interval(), expected);
  backoff.reset();
  EXPECT_EQ(backoff.get_interval(), 400ms);
}

TEST(Backoff, ClampsAMeasuredInterval) {
  Backoff backoff(1s, 8s);
  backoff.set_interval(1ms);
  EXPECT_EQ(backoff.get_interval(), 1s);
  backoff.set_interval(1h);
  EXPECT_EQ(backoff.get_interval(), 8s);
}

}  // namespace
}  // namespace vento

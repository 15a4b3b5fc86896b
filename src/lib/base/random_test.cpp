#include "base/random.hpp"

#include <gtest/gtest.h>

#include <set>

namespace vento {
namespace {

TEST(Random, ReplaysASeedAndRepeatsNoId) {
  std::set<std::uint64_t> ids;
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    Random random(seed);
    Random replay(seed);
    for (int count = 0; count < 100; ++count) {
      const std::uint64_t id = random.draw_id();
      ASSERT_EQ(id, replay.draw_id());
      ASSERT_TRUE(ids.insert(id).second);
    }
  }
}

TEST(Random, JitterCoversExactlyItsRange) {
  Random random(1);
  std::set<Duration> values;
  for (int count = 0; count < 2000; ++count) values.insert(random.add_jitter(Duration(100)));
  EXPECT_EQ(*values.begin(), Duration(75));
  EXPECT_EQ(*values.rbegin(), Duration(125));
  EXPECT_EQ(random.add_jitter({}), Duration{});
}

}  // namespace
}  // namespace vento

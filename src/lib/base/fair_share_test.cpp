#include "base/fair_share.hpp"

#include <gtest/gtest.h>

#include <array>
#include <deque>

namespace vento {
namespace {

TEST(FairShare, FullTableAdmitsNobody) {
  EXPECT_TRUE(is_within_fair_share(0, 99, 100));
  EXPECT_FALSE(is_within_fair_share(0, 100, 100));
}

TEST(FairShare, OneClientGetsFourFifths) {
  EXPECT_TRUE(is_within_fair_share(79, 79, 100));
  EXPECT_FALSE(is_within_fair_share(80, 80, 100));
}

TEST(FairShare, BusyClientsConvergeAndLeaveSpace) {
  std::array<std::size_t, 3> counts{};
  std::deque<std::size_t> entries;
  for (int step = 0; step < 1000; ++step) {
    // The first client always has the first chance, and fills its whole share.
    for (std::size_t client = 0; client < counts.size(); ++client) {
      for (; is_within_fair_share(counts.at(client), entries.size(), 100); ++counts.at(client))
        entries.push_back(client);
    }
    --counts.at(entries.front());
    entries.pop_front();
  }
  for (const std::size_t count : counts) EXPECT_NEAR(static_cast<double>(count), 31, 4);
  EXPECT_TRUE(is_within_fair_share(0, entries.size() + 1, 100));
}

}  // namespace
}  // namespace vento

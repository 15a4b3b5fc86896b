#include "links/mtu_search.hpp"

#include <gtest/gtest.h>

#include <random>

namespace vento {
namespace {

using Outcome = MtuSearch::Outcome;

MtuSearch run_search(std::uint32_t interface_mtu, std::uint32_t link_mtu, unsigned loss_percent = 0,
                     unsigned seed = 0) {
  std::mt19937 random(seed);
  const auto is_delivered = [&] { return random() % 100 >= loss_percent; };
  MtuSearch search(interface_mtu);
  while (search.is_running()) {
    if (search.get_probe_size() <= link_mtu && is_delivered()) {
      search.record_attempt(Outcome::kDelivered);
    } else {
      search.record_attempt(is_delivered() ? Outcome::kOnlyProbeLost : Outcome::kBothLost);
    }
  }
  return search;
}

TEST(MtuSearchTest, FindsEveryLinkMtu) {
  for (const std::uint32_t interface_mtu : {1280U, 1281U, 1500U, 9000U}) {
    for (std::uint32_t link_mtu = 1270; link_mtu <= interface_mtu; ++link_mtu)
      ASSERT_EQ(run_search(interface_mtu, link_mtu).get_mtu(), std::max(link_mtu, kMinIpv6Mtu));
  }
}

TEST(MtuSearchTest, TestsTheMinimumMtu) {
  for (const std::uint32_t interface_mtu : {1280U, 1281U, 1500U}) {
    EXPECT_EQ(run_search(interface_mtu, 1279).get_state(), MtuSearch::State::kBelowMinimum);
    EXPECT_EQ(run_search(interface_mtu, 1280).get_state(), MtuSearch::State::kComplete);
  }
}

TEST(MtuSearchTest, SilentLinkIsInconclusive) {
  EXPECT_EQ(run_search(1500, 1500, 100).get_state(), MtuSearch::State::kInconclusive);
}

TEST(MtuSearchTest, LossNeverRaisesTheResultAndRarelyLowersTheInterfaceMtu) {
  int lowered_count = 0;
  for (unsigned seed = 0; seed < 1000; ++seed) {
    ASSERT_LE(run_search(1500, 1400, 50, seed).get_mtu(), 1400U);
    const MtuSearch search = run_search(1500, 1500, 50, seed);
    if (search.get_state() == MtuSearch::State::kComplete && search.get_mtu() < 1500) ++lowered_count;
  }
  EXPECT_LE(lowered_count, 2);
}

}  // namespace
}  // namespace vento

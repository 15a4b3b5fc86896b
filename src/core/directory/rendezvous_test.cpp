#include "directory/rendezvous.hpp"

#include <gtest/gtest.h>

#include "group/test_layers.hpp"

namespace vento {
namespace {

TEST(RendezvousTest, LaterAttemptsVisitEveryChildBesideTheReplicas) {
  constexpr StableId kTarget = 99;
  for (std::size_t child_count = 1; child_count <= 32; ++child_count) {
    TestLayers layers;
    Membership& group = *layers.groups.found_group(7, kHomeLevel);
    std::vector<Route> children(child_count);
    for (std::size_t index = 0; index < child_count; ++index)
      children[index] = {{DestinationKind::kChild, index}, 0, index + 1};
    group.routes.set_origins(DestinationKind::kChild, children);
    const std::vector<const Route*> replicas = select_replicas(group, kTarget);

    std::set<const Route*> visited;
    for (std::size_t attempt = 0; attempt < child_count; ++attempt) {
      const std::vector<const Route*> searched = select_searched_groups(group, kTarget, attempt);
      ASSERT_EQ(searched.size(), replicas.size() + (attempt < 2 ? 0 : 1));
      EXPECT_TRUE(std::equal(replicas.begin(), replicas.end(), searched.begin()));
      visited.insert(searched.begin(), searched.end());
    }
    EXPECT_EQ(visited.size(), child_count);
  }
}

}  // namespace
}  // namespace vento

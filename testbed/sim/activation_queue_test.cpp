#include "sim/activation_queue.hpp"

#include <gtest/gtest.h>

#include "sim/mesh.hpp"

namespace vento::sim {
namespace {

TEST(ActivationQueue, DelaysOnlyNewLocators) {
  Random random(1);
  ActivationQueue queue;
  const Locator first{.address = {1}};
  const Locator second{.address = {2}};
  queue.set_locators(0s, {first}, 0s, random);
  queue.set_locators(0s, {second, first}, 5s, random);
  EXPECT_EQ(queue.activate_locators(0s), std::vector{first});
  EXPECT_EQ(queue.list_pending_addresses(), std::set{second.address});
  ASSERT_LE(queue.get_next_activation(), 5s);
  EXPECT_EQ(queue.activate_locators(queue.get_next_activation()), (std::vector{second, first}));
}

TEST(ActivationQueue, RemovalCancelsAnActivation) {
  Random random(1);
  ActivationQueue queue;
  queue.set_locators(0s, {{.address = {1}}}, 5s, random);
  queue.set_locators(0s, {}, 5s, random);
  EXPECT_EQ(queue.get_next_activation(), Duration::max());
}

TEST(ActivationQueue, NodesKeepALocatorThroughDivisionsWithASlowKernel) {
  constexpr NodeIndex kNodeCount = 12;
  RunInput input{.settings = {.group_sizes = {4, 4, 4, 4, 4, 4}, .max_activation_delay = 2s}};
  for (NodeIndex node = 0; node < kNodeCount; ++node) {
    input.scenario.nodes.push_back({node});
    if (node > 0) input.scenario.links.push_back({node / 2, node});
  }
  Mesh mesh{input};
  mesh.start_hosts();
  std::set<NodeIndex> addressed_nodes;
  for (Duration time = 0s; time < 30s; time += 10ms) {
    mesh.run_until(time);
    for (NodeIndex node = 0; node < kNodeCount; ++node) {
      const bool has_locator = !mesh.get_host(node).get_kernel().get_locators().empty();
      if (has_locator) addressed_nodes.insert(node);
      ASSERT_EQ(has_locator, addressed_nodes.contains(node));
    }
  }
  EXPECT_EQ(addressed_nodes.size(), kNodeCount);
}

}  // namespace
}  // namespace vento::sim

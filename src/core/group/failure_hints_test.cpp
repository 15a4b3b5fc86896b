#include "group/failure_hints.hpp"

#include <gtest/gtest.h>

#include "group/test_layers.hpp"

namespace vento {
namespace {

TEST(FailureHints, ThreeUnrelatedFaultsPostponeTheNextSuspicion) {
  for (const Incarnation fault_count : {2, 3}) {
    TestLayers node;
    node.network.run_busy_for(20s);
    node.context.now = node.network.now;
    for (Incarnation reporter = 1; reporter <= fault_count; ++reporter)
      node.gossip.get_hints().handle_hint(node.neighbor, {{reporter, 10 + reporter}});
    node.network.set_loss(100);
    node.network.run_for(800ms);
    EXPECT_EQ(node.links.is_suspect(node.neighbor), fault_count == 2);
  }
}

}  // namespace
}  // namespace vento

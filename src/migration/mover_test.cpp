#include "migration/mover.hpp"

#include <gtest/gtest.h>

#include "group/test_layers.hpp"

namespace vento {
namespace {

TEST(Mover, DiscardingAnOrderSchedulesAPass) {
  TestLayers node;
  Mover mover(node.services, {node.context.self, 0, node.groups.get_own_state()});
  mover.handle_order({MoveReason::kDivision, node.context.self, 7, 8}, {});
  ASSERT_TRUE(node.context.begin_pass());
  mover.poll({1});
  EXPECT_TRUE(mover.is_idle());
  EXPECT_TRUE(node.context.begin_pass());
}

}  // namespace
}  // namespace vento

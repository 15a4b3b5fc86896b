#include "placement/coalescer.hpp"

#include <gtest/gtest.h>

#include "group/test_layers.hpp"

namespace vento {
namespace {

/// A group with one holder, next to a group that has two free slots.
class CoalescerTest : public testing::Test, public TestLayers {
 public:
  CoalescerTest() {
    const Instant deadline = context.now + 24h;
    group.view.holder.add_binding({.parent = root.id, .grant = 1, .deadline = deadline});
    root.view.holder.add_binding({.network_id = 5, .grant = 2, .deadline = deadline});
    groups.set_summary(neighbor,
                       {{{.id = 9, .level = 1, .is_joinable = true, .free_slot_count = 2}}, {3, 5}});
  }

  /// Returns whether the group coalesced within `duration`.
  bool run_for(Duration duration) {
    for (const Instant end = context.now + duration; context.now < end; context.now += 1s) {
      coalescer.poll();
      services.waves.poll();
    }
    return std::ranges::any_of(context.take_events(),
                               [](const Event& event) { return event.kind == "coalescing"; });
  }

  Membership& group = *groups.found_group(7, 1);
  Membership& root = *groups.found_group(8, 2);
  SlotTable table{.slots = {{0, 1, 1, 300}}};
  SlotAllocator allocator{services, group, table};
  Coalescer coalescer{services, group, table, allocator};
};

TEST_F(CoalescerTest, NeedsALongUnderfullTimeAndThenAChangeOfANodeCount) {
  EXPECT_FALSE(run_for(60s));
  ++root.view.node_count;
  EXPECT_FALSE(run_for(1h));
  ++root.view.node_count;
  EXPECT_TRUE(run_for(60s));
}

}  // namespace
}  // namespace vento

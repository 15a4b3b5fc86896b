#include "coordinator/view_publisher.hpp"

#include <gtest/gtest.h>

#include "group/test_layers.hpp"

namespace vento {
namespace {

TEST(ViewPublisher, PublishesARefusalAtOnce) {
  TestLayers node;
  const Membership& group = *node.groups.found_group(7, 1);
  ViewPublisher publisher(node.context, node.groups, group, 1);
  for (const bool was_refused : {false, true, false}) {
    ASSERT_TRUE(publisher.offer_view({.id = group.id, .was_refused = was_refused}));
    EXPECT_EQ(group.view.was_refused, was_refused);
    EXPECT_FALSE(group.view.is_sparse);
  }
}

TEST(ViewPublisher, PublishesASmallChangeOfTheNodeCountOnlyInARoot) {
  for (const GroupId parent : {0, 8}) {
    TestLayers node;
    const Membership& group = *node.groups.found_group(7, 1);
    ViewPublisher publisher(node.context, node.groups, group, 1);
    GroupView view{.id = group.id, .holder = {{{.parent = parent}}}, .node_count = 100};
    ASSERT_TRUE(publisher.offer_view(view));
    ++view.node_count;
    EXPECT_FALSE(publisher.offer_view(view));
    node.context.now += kLazyPublishDelay;
    EXPECT_EQ(publisher.offer_view(view), parent == 0);
  }
}

}  // namespace
}  // namespace vento

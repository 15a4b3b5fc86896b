// A neighbor may take a running router for this node's previous daemon, if their link has moved.
#include <gtest/gtest.h>

#include "group/test_layers.hpp"

namespace vento {
namespace {

TEST(PreviousDaemon, PathsThroughItAreIgnoredOnlyShortlyAfterAStart) {
  constexpr Incarnation kReportedDaemon = 41;
  constexpr Destination kChild{DestinationKind::kChild, 2};
  for (const bool is_starting : {false, true}) {
    TestLayers node;
    if (!is_starting) node.context.now += kStartupPeriod;
    node.groups.accept_former_memberships({.incarnation = kReportedDaemon});
    RouteScope& routes = node.groups.attach_group(7, 1)->routes;
    node.groups.set_summary(node.neighbor, {{{7, 1, 1}}});
    routes.apply_update(node.neighbor, {.routes = {{kChild, 32, 42, {kReportedDaemon, 42}}}});
    EXPECT_EQ(routes.find_route(kChild) == nullptr, is_starting);
    node.context.now += kStartupPeriod;
    node.groups.poll();
    EXPECT_NE(routes.find_route(kChild), nullptr);
  }
}

}  // namespace
}  // namespace vento

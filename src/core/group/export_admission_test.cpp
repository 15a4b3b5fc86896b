#include "group/export_admission.hpp"

#include <gtest/gtest.h>

#include "group/export_route.hpp"
#include "group/test_layers.hpp"

namespace vento {
namespace {

/// The owner of a level-1 root, whose neighbor advertises a child and exports it too.
struct ExportAdmissionTest : testing::Test, TestLayers {
  bool is_export_selected(bool is_child_suspect, bool is_export_suspect, std::uint32_t child_cost = 0) {
    Route route = make_export_route(Prefix{100}.get_ancestor(1).get_child(5), kGlobalLevel);
    route.is_suspect = is_export_suspect;
    scope.set_peer(neighbor, 1);
    scope.apply_update(neighbor, {.routes = {{.destination = {DestinationKind::kChild, 5},
                                              .cost = child_cost,
                                              .is_suspect = is_child_suspect}}});
    groups.get_global_routes().apply_update(neighbor, {.exports = {route}});
    groups.poll();
    return groups.get_global_routes().find_route(route.destination) != nullptr;
  }

  RouteScope& scope = add_working_group(1, 1, {.network_id = 100}).routes;
};

TEST_F(ExportAdmissionTest, AnOwnerAdmitsAnExportFromWhenItIsBetterThanTheChild) {
  EXPECT_FALSE(is_export_selected(false, false));
  EXPECT_FALSE(is_export_selected(true, true));
  EXPECT_TRUE(is_export_selected(true, false));
  EXPECT_TRUE(is_export_selected(false, false));
}

TEST_F(ExportAdmissionTest, AFallbackRouteToTheChildDoesNotReplaceItsExport) {
  EXPECT_TRUE(is_export_selected(false, false, kFallbackCost));
}

TEST_F(ExportAdmissionTest, AMemberWithoutTheQuorumAdmitsEveryExport) {
  scope.set_origins(DestinationKind::kVoter, {});
  EXPECT_TRUE(is_export_selected(false, false));
}

}  // namespace
}  // namespace vento

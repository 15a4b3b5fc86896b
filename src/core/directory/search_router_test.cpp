#include "directory/search_router.hpp"

#include <gtest/gtest.h>

#include "group/export_route.hpp"
#include "group/test_layers.hpp"

namespace vento {
namespace {

TEST(SearchRouter, RepeatedSearchReachesTheOriginOfAnExport) {
  TestLayers node;
  node.relay.add_neighbor(node.neighbor);
  node.groups.get_global_routes().apply_update(
      node.neighbor, {.exports = {make_export_route({100, {0, 0, 0, 0, 3, 4}, 0}, kGlobalLevel)}});
  node.groups.poll();
  SearchRouter router(node.links, node.groups, node.relay);
  for (const std::uint8_t attempt : {1, 2}) {
    router.forward_search({{.target = 7, .nonce = 1, .attempt = attempt}, 9, 1});
    node.network.run_for(1s);
    EXPECT_EQ(std::ssize(node.network.right.messages), attempt - 1);
  }
}

}  // namespace
}  // namespace vento

#include "names/name_service.hpp"

#include <gtest/gtest.h>

#include "group/test_layers.hpp"

namespace vento {
namespace {

TEST(NameService, NameForANeighborWaitsForABacklog) {
  TestLayers node;
  const KernelTable kernel_table(node.context, node.daemon, node.links, node.groups, {});
  const RecordSigner signer({1}, node.context.self, node.context.now);
  NameService names(node.context, node.links, node.groups, kernel_table, node.relay, signer);
  node.relay.add_neighbor(node.neighbor);
  names.add_neighbor(node.neighbor);
  while (node.links.get_queue_delay(node.neighbor, Priority::kControl) <= kMaxQueueDelay)
    ASSERT_TRUE(node.links.send_message(node.neighbor, Priority::kControl, Bytes(1000)));
  names.set_host_name("roof");
  for (int round = 0; round < 3; ++round) {
    names.poll();
    node.network.run_for(30s);
  }
  EXPECT_EQ(node.network.right.messages[Priority::kDirectory].size(), 1U);
}

}  // namespace
}  // namespace vento

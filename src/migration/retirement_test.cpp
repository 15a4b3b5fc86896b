#include "migration/retirement.hpp"

#include <gtest/gtest.h>

#include "group/test_layers.hpp"

namespace vento {
namespace {

TEST(Retirement, RelayOfAGrantWaitsForASlowReceiverButNotForever) {
  constexpr GroupId kGroup = 7;
  TestLayers node;
  Retirement retirement(node.services, [](GroupId) { return false; });
  const auto is_member_after = [&](Duration duration) {
    node.context.now += duration;
    node.groups.poll();
    node.relay.poll();
    retirement.poll();
    return node.groups.find_group(kGroup) != nullptr;
  };
  const Envelope grant{.type = MessageType::kSlotReply,
                       .forward_path = {node.links.get_neighbor(node.neighbor).incarnation},
                       .options = {.attach_group = kGroup, .attach_level = 1}};
  node.relay.add_neighbor(node.neighbor);
  ASSERT_TRUE(node.relay.handle_message(node.neighbor, encode_message(grant)));

  EXPECT_TRUE(is_member_after(kRequestTimeout));
  EXPECT_FALSE(is_member_after(1h));
}

}  // namespace
}  // namespace vento

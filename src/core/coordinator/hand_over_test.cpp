// A coordinator without a locator in its group has to hand over, however many rounds are requested.
#include <gtest/gtest.h>

#include "coordinator/committee_set.hpp"
#include "group/test_layers.hpp"

namespace vento {
namespace {

TEST(HandOver, RoundWaitsBrieflyForASuccessorThatIsOverdue) {
  TestLayers node;
  CommitteeSet committees(node.services);
  std::vector<SlotReply> replies;
  node.collect_messages(replies);
  const auto run_for = [&](Duration duration) {
    for (const Instant end = node.context.now + duration; node.context.now < end; node.context.now += 10ms) {
      node.groups.poll();
      node.relay.poll();
      committees.poll();
    }
  };
  const GroupId group = committees.found_network();
  const Incarnation successor = node.links.get_neighbor(node.neighbor).incarnation;
  const auto request_slot = [&] {
    replies.clear();
    node.relay.send_message({}, SlotRequest{SlotRequest::Operation::kJoin, group, successor, 0, 1,
                                            node.context.now, TestLayers::kLease});
    run_for(100ms);
  };
  run_for(100ms);
  request_slot();
  ASSERT_EQ(replies.size(), 1U);
  node.groups.set_summary(node.neighbor, {{{group, 1, 1}}});
  node.groups.find_group(group)->routes.apply_update(
      node.neighbor, {.routes = {{{DestinationKind::kChild, replies.front().position}, 0, successor},
                                 {{DestinationKind::kVoter, successor}}}});
  run_for(kMoveTimeout + 5s);

  request_slot();
  EXPECT_TRUE(replies.empty());
  run_for(kRequestTimeout);
  EXPECT_EQ(replies.size(), 1U);
}

}  // namespace
}  // namespace vento

// A root's prefix becomes position 0 of every root founded above it, so each of those slots has to outlast
// the locators under the first root binding.
#include <gtest/gtest.h>

#include "coordinator/committee_set.hpp"
#include "group/test_layers.hpp"

namespace vento {
namespace {

/// This node has a lease of kLease. It coordinates a root whose previous coordinator had kLongLease.
class RootLeaseTest : public testing::Test, public TestLayers {
 public:
  static constexpr Duration kLongLease = 3600s;

  RootLeaseTest() {
    advance_time({});
    GroupView view = groups.find_group(first_root)->view;
    ++view.version.second;
    view.lease_duration = kLongLease;
    view.holder.bindings.at(0).deadline = context.now + kLongLease;
    groups.accept_view(view, 0);
    advance_time({});
  }

  void advance_time(Duration duration) {
    context.now += duration;
    context.request_pass();
    for (int pass_count = 0; context.begin_pass(); ++pass_count) {
      ASSERT_LT(pass_count, 200);
      groups.poll();
      relay.poll();
      services.waves.poll();
      committees.poll();
    }
  }

  GroupId add_parent_level(GroupId root) {
    committees.find_coordinator(root)->add_parent_level();
    advance_time({});
    return committees.find_coordinator(root)->get_table().holder.bindings.at(0).parent;
  }

  /// Returns when `parent` frees position 0 if its holder never renews.
  [[nodiscard]] Instant get_reuse_time(GroupId parent) {
    return context.now + get_reuse_delay(std::chrono::seconds(
                             committees.find_coordinator(parent)->get_table().slots.at(0).lease_seconds));
  }

  CommitteeSet committees{services};
  GroupId first_root = committees.found_network();
};

TEST_F(RootLeaseTest, SlotOfAFormerRootOutlastsThePreviousCoordinatorsLease) {
  EXPECT_GT((get_reuse_time(add_parent_level(first_root)) - context.now) / 1s, kLongLease / 1s);
}

TEST_F(RootLeaseTest, SlotTwoLevelsAboveAFormerRootOutlastsItsLease) {
  const GroupId third_root = add_parent_level(add_parent_level(first_root));
  const Instant locator_deadline = groups.find_group(first_root)->addresses.at(0).deadline;
  EXPECT_GT((get_reuse_time(third_root) - context.now) / 1s, (locator_deadline - context.now) / 1s);
}

TEST_F(RootLeaseTest, ANewRootGrantsTheRequestThatCausedItUnlessTheSenderNeedsARedirect) {
  std::vector<SlotReply> replies;
  std::vector<MoveOrder> orders;
  collect_messages(replies);
  collect_messages(orders);
  SlotRequest request{
      .group = first_root, .holder = 7, .holder_level = 1, .grant = 8, .accepts_ancestor = true};
  committees.find_coordinator(first_root)->handle_request(request, {});
  request.holder = request.grant = 9;
  request.accepts_ancestor = false;
  committees.find_coordinator(first_root)->handle_request(request, {});
  advance_time({});

  const GroupId parent = groups.get_ancestry(first_root).groups.at(0)->id;
  const auto grant = std::ranges::find(replies, HolderId{7}, &SlotReply::holder);
  ASSERT_NE(grant, replies.end());
  EXPECT_EQ(std::tuple(grant->result, grant->group, grant->position),
            std::tuple(SlotReply::Result::kGranted, parent, 1));
  ASSERT_EQ(orders.size(), 1U);
  EXPECT_EQ(std::pair(orders[0].holder, orders[0].destination), std::pair(HolderId{9}, parent));
}

TEST_F(RootLeaseTest, SuccessorWithoutAViewLearnsTheLongestLeaseFromTheTable) {
  add_parent_level(first_root);
  TestLayers successor;
  CommitteeSet successor_committees{successor.services};
  static_cast<CoordinatorHost&>(successor_committees)
      .found_group(first_root, 1, committees.find_coordinator(first_root)->get_table());
  EXPECT_EQ(successor.groups.get_longest_lease(), kLongLease);
}

}  // namespace
}  // namespace vento

#include "placement/migration_path.hpp"

#include <gtest/gtest.h>

#include "group/test_layers.hpp"

namespace vento {
namespace {

using enum MigrationPath::State;
using enum ReservationReply::Result;

constexpr GroupId kOrigin = 7;
constexpr GroupId kFullGroup = 8;
constexpr GroupId kFreeGroup = 9;
constexpr HolderId kJoiner = 11;
constexpr HolderId kChild = 12;

/// A joiner of kOrigin that is adjacent to kFullGroup, whose child kChild is adjacent to the distant
/// kFreeGroup. Every path starts at the neighbor, where the test reads the messages.
class MigrationPathTest : public testing::Test, public TestLayers {
 public:
  MigrationPathTest() { relay.add_neighbor(neighbor); }

  MigrationPath::State run_pass() {
    const MigrationPath::State state = path.poll();
    network.run_for(1s);
    for (const Bytes& bytes : std::exchange(network.right.messages[Priority::kControl], {})) {
      const Envelope envelope = decode_message<Envelope>(bytes).value();
      if (envelope.type == MoveOrder::kType) {
        const MoveOrder order = decode_message<MoveOrder>(envelope.payload).value();
        destinations[order.holder] = order.destination;
      } else {
        const auto request = decode_message<ReservationRequest>(envelope.payload).value();
        requests[request.group] = request;
      }
    }
    return state;
  }

  MigrationPath::State answer_request(const ReservationRequest& request, ReservationReply::Result result) {
    path.handle_reply({request.search, request.group, result, request.plan_index},
                      std::ranges::find(hops, request.group, &PathHop::group)->path);
    return run_pass();
  }

  const Incarnation peer = links.get_neighbor(neighbor).incarnation;
  const std::vector<PathHop> hops{{kOrigin, {}, kJoiner, {peer}},
                                  {kFullGroup, {peer, 21}},
                                  {kFreeGroup, {peer, 21, 22, kChild, 23}, kChild, {peer, 21, 22, kChild}}};
  SlotTable table;
  SlotAllocator allocator{services, *groups.found_group(kOrigin, 1), table};
  std::set<HolderId> busy_children;
  MigrationPath path{services, 1, allocator, hops, busy_children};
  /// The latest request to each group, and the destination in the order to each holder.
  std::map<GroupId, ReservationRequest> requests;
  std::map<HolderId, GroupId> destinations;
};

TEST_F(MigrationPathTest, SendsOrdersOnlyAfterEveryGroupHasReserved) {
  run_pass();
  EXPECT_EQ(requests.at(kFullGroup).outgoing, kChild);
  EXPECT_EQ(requests.at(kFreeGroup).beneficiary, kChild);
  EXPECT_EQ(answer_request(requests.at(kFullGroup), kReserved), kReserving);
  EXPECT_TRUE(destinations.empty());
  EXPECT_EQ(answer_request(requests.at(kFreeGroup), kReserved), kStarted);
  EXPECT_EQ(destinations, (decltype(destinations){{kJoiner, kFullGroup}, {kChild, kFreeGroup}}));
}

TEST_F(MigrationPathTest, PlansAgainWithoutAReservedChildAndIgnoresRepliesToTheOldPlan) {
  run_pass();
  const ReservationRequest outdated_request = requests.at(kFreeGroup);
  answer_request(requests.at(kFullGroup), kChildReserved);
  EXPECT_EQ(answer_request(outdated_request, kReserved), kReserving);
  EXPECT_EQ(answer_request(requests.at(kFreeGroup), kReserved), kStarted);
  EXPECT_EQ(destinations, (decltype(destinations){{kJoiner, kFreeGroup}}));
}

TEST_F(MigrationPathTest, CancelsItsReservationsIfTheFreeSlotIsTaken) {
  run_pass();
  answer_request(requests.at(kFullGroup), kReserved);
  EXPECT_EQ(answer_request(requests.at(kFreeGroup), kFreeSlotTaken), kAborted);
  EXPECT_EQ(requests.at(kFullGroup).lifetime, Duration{});
  EXPECT_EQ(allocator.count_reservations(), 0U);
  EXPECT_TRUE(busy_children.empty());
  EXPECT_TRUE(destinations.empty());
}

TEST_F(MigrationPathTest, RepeatsAnUnansweredRequestAndThenAborts) {
  run_pass();
  answer_request(requests.at(kFullGroup), kReserved);
  requests.clear();
  context.now += kRetryInterval;
  EXPECT_EQ(run_pass(), kReserving);
  EXPECT_TRUE(requests.contains(kFreeGroup));
  EXPECT_FALSE(requests.contains(kFullGroup));
  context.now += kRequestTimeout;
  EXPECT_EQ(run_pass(), kAborted);
}

}  // namespace
}  // namespace vento

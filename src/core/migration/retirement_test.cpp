#include "migration/retirement.hpp"

#include <gtest/gtest.h>

#include "group/test_layers.hpp"

namespace vento {
namespace {

constexpr GroupId kGroup = 7;

/// The parameter is whether the slow neighbor receives the grant, or only sent it.
class GrantRelayTest : public testing::TestWithParam<bool> {};

INSTANTIATE_TEST_SUITE_P(IsReceiver, GrantRelayTest, testing::Bool());

TEST_P(GrantRelayTest, WaitsForASlowNeighborButNotForever) {
  TestLayers node(2);
  const auto peers = node.links.get_neighbors();
  const NeighborStatus& sender = peers.front();
  const NeighborStatus& receiver = peers.back();
  node.groups.set_summary(GetParam() ? sender.id : receiver.id, {{{kGroup, 1, 1}}});
  Retirement retirement(node.services, [](GroupId) { return false; });
  const auto is_member_after = [&](Duration duration) {
    node.context.now += duration;
    node.groups.poll();
    node.relay.poll();
    // A leaf starts to reroute in one pass, and leaves in the next.
    retirement.poll();
    retirement.poll();
    return node.groups.find_group(kGroup) != nullptr;
  };
  const Envelope grant{.type = MessageType::kSlotReply,
                       .forward_path = {receiver.info.incarnation},
                       .options = {.attach_group = kGroup, .attach_level = 1}};
  node.relay.add_neighbor(receiver.id);
  ASSERT_TRUE(node.relay.handle_message(sender.id, encode_message(grant)));

  EXPECT_TRUE(is_member_after(kRequestTimeout));
  EXPECT_FALSE(is_member_after(1h));
}

TEST(Retirement, StaysBetweenPeersThatHaveSentNoRoutesUntilTheirRepairHasEnded) {
  TestLayers node(2);
  node.groups.attach_group(kGroup, 2);
  for (const NeighborStatus& peer : node.links.get_neighbors())
    node.groups.set_summary(peer.id, {{{kGroup, 2, 1}}});
  Retirement retirement(node.services, [](GroupId) { return false; });
  const auto is_member_after = [&](Duration duration) {
    for (const Instant end = node.context.now + duration; node.context.now < end; node.context.now += 100ms) {
      node.groups.poll();
      retirement.poll();
    }
    return node.groups.find_group(kGroup) != nullptr;
  };
  EXPECT_TRUE(is_member_after(kMaxRepairTime));
  EXPECT_FALSE(is_member_after(2 * kRepairHoldTime));
}

TEST(Retirement, TheLevelsThatHaveSentNoRoutesWaitTogether) {
  TestLayers node(2);
  node.groups.attach_group(kGroup, 2);
  node.groups.accept_view({.id = kGroup, .version = {1, 1}, .holder = {{{.parent = kGroup + 1}}}}, 0);
  for (const NeighborStatus& peer : node.links.get_neighbors())
    node.groups.set_summary(peer.id, {{{kGroup, 2, 1}, {kGroup + 1, 3, 2}}});
  ASSERT_EQ(node.groups.get_memberships().size(), 2U);
  Retirement retirement(node.services, [](GroupId) { return false; });
  for (const Instant end = node.context.now + kMaxRepairTime + 2 * kRepairHoldTime; node.context.now < end;
       node.context.now += 100ms) {
    node.groups.poll();
    retirement.poll();
  }
  EXPECT_TRUE(node.groups.get_memberships().empty());
}

/// The parameter is whether the node is a holder of the group, or has only an identity in it.
class StallPenaltyTest : public testing::TestWithParam<bool>, public TestLayers {
 public:
  StallPenaltyTest() {
    group.role = GetParam() ? MemberRole::kImplied : MemberRole::kIdentity;
    groups.set_summary(neighbor, {{{kGroup, 1, 1}}});
  }

  /// Returns the cost of the only route that the next update for the neighbor has, if there is an update.
  std::optional<std::uint32_t> poll_advertised_cost() {
    retirement.poll();
    std::vector<ScopeUpdate> updates;
    std::size_t size = 0;
    group.routes.collect_updates(neighbor, updates, size);
    return updates.empty() ? std::nullopt : std::optional(updates.front().routes.at(0).cost);
  }

  Membership& group = add_working_group(kGroup, 1, {.network_id = 9});
  Retirement retirement{services, [](GroupId) { return true; }};
};

TEST_P(StallPenaltyTest, LastsUntilTheEndOfTheRecovery) {
  ASSERT_EQ(poll_advertised_cost(), 0U);
  daemon.stall_recovery_end = context.now + 1s;
  EXPECT_EQ(poll_advertised_cost(), kStallPenalty);
  context.now += 999ms;
  EXPECT_EQ(poll_advertised_cost(), std::nullopt);
  context.now += 1ms;
  EXPECT_EQ(poll_advertised_cost(), 0U);
}

INSTANTIATE_TEST_SUITE_P(IsHolder, StallPenaltyTest, testing::Bool());

/// An identity whose two peers reach the anchor without it.
class RedundantIdentityTest : public testing::Test, public TestLayers {
 public:
  RedundantIdentityTest() : TestLayers(2) {
    constexpr Incarnation kAnchor = 5;
    RouteScope& routes = groups.attach_group(kGroup, 1, {})->routes;
    for (const NeighborStatus& peer : links.get_neighbors()) {
      groups.set_summary(peer.id, {{{kGroup, 1, 1}}});
      routes.apply_update(peer.id, {.routes = {{kAnchorDestination, 1, 0, {kAnchor}}}, .is_complete = true});
    }
  }

  /// Returns the last message that any neighbor receives.
  template <typename Message>
  Message take_sent_message() {
    network.run_for(1s);
    Bytes last;
    for (link_test::Host& host : network.hosts) {
      if (auto& messages = host.messages[Priority::kDirectory]; !messages.empty()) last = messages.back();
    }
    return decode_message<Message>(decode_message<Envelope>(last).value().payload).value();
  }

  Retirement retirement{services, [](GroupId) { return false; }};
};

TEST_F(RedundantIdentityTest, RefusesAProbeUntilItIsOlderThanTheLossesThatTheProberBridges) {
  const NeighborStatus prober = links.get_neighbors().front();
  relay.add_neighbor(prober.id);
  const auto is_probe_accepted = [&] {
    relay.send_message({}, Probe{kGroup, 1, {}, {prober.info.incarnation}, 13s});
    relay.poll();
    return take_sent_message<ProbeReply>().has_arrived;
  };
  context.now += 12s;
  EXPECT_FALSE(is_probe_accepted());
  context.now += 1s;
  EXPECT_TRUE(is_probe_accepted());
}

TEST_F(RedundantIdentityTest, AsksForMembersThatAreOlderThanAReportedLoss) {
  relay.add_neighbor(links.get_neighbors().front().id);
  context.now += 1min;
  groups.find_group(kGroup)->reported_loss.record_loss(context.now - 20s, context.now);
  retirement.poll();
  EXPECT_EQ(take_sent_message<Probe>().min_member_age, 20s);
}

TEST_F(RedundantIdentityTest, RetiresAtOnce) {
  retirement.poll();
  EXPECT_EQ(retirement.get_state(kGroup), Retirement::State::kRetiring);
}

}  // namespace
}  // namespace vento

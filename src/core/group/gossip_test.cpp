#include "group/gossip.hpp"

#include <gtest/gtest.h>

#include "group/test_layers.hpp"

namespace vento {
namespace {

constexpr GroupId kGroup = 7;

/// A member of kGroup whose clock has an offset and a rate error against the true time.
struct Member : TestLayers {
  Member(Duration offset, std::int64_t drift_ppm) : offset(offset), drift_ppm(drift_ppm) {
    groups.found_group(kGroup, 1);
    gossip.update_summary({});
  }

  [[nodiscard]] Instant read_clock(Duration time) const {
    return Instant(offset + time + time * drift_ppm / 1'000'000);
  }

  /// Sends one message at `time`, and advances `time` by `delay`.
  void send_gossip(Member& receiver, Duration& time, Duration delay) {
    context.now = read_clock(time);
    const Bytes message = gossip.produce_message(neighbor);
    time += delay;
    receiver.context.now = receiver.read_clock(time);
    ASSERT_FALSE(message.empty());
    ASSERT_TRUE(receiver.gossip.handle_message(receiver.neighbor, message));
  }

  void publish_lease(std::uint64_t term, GrantId grant, Instant deadline) {
    groups.accept_view({kGroup, {term, 1}, {{{.parent = 8, .grant = grant, .deadline = deadline}}}}, 0);
  }

  Instant get_deadline() { return groups.find_group(kGroup)->view.holder.bindings.at(0).deadline; }

  Duration offset;
  std::int64_t drift_ppm;
};

TEST(Gossip, AHubWithoutASlotSendsTheRoutesOfAGroupOnlyToVoters) {
  TestLayers hub(JoinBacklog::kMinSize);
  Membership& group = hub.add_working_group(kGroup, 1, {.network_id = 5, .grant = 1});
  const std::vector<NeighborStatus> leaves = hub.links.get_neighbors();
  for (const NeighborStatus& leaf : leaves) {
    hub.groups.set_summary(
        leaf.id, {.memberships = {{kGroup, 1, 1}}, .is_leaf = true, .export_filter = ExportFilter::kNone});
  }
  const NeighborId voter = leaves.back().id;
  group.routes.apply_update(
      voter, {.routes = {{{DestinationKind::kVoter, hub.links.get_neighbor(voter).incarnation}}}});
  const auto sends_routes = [&](NeighborId leaf) {
    hub.groups.poll();
    const auto message = decode_message<GossipMessage>(hub.gossip.produce_message(leaf));
    return std::ranges::count(message.value().updates, 1U, &ScopeUpdate::handle) > 0;
  };
  EXPECT_FALSE(sends_routes(leaves.front().id));
  EXPECT_TRUE(sends_routes(voter));
  hub.groups.get_own_state().add_binding(
      {.parent = kGroup, .grant = 2, .deadline = hub.context.now + TestLayers::kLease});
  EXPECT_TRUE(sends_routes(leaves.front().id));
}

TEST(Gossip, AWaveOnASlowLinkPassesNewExportsButFollowsWithdrawnOnes) {
  constexpr std::size_t kExportCount = 500;
  TestLayers node;
  node.network.left.interface.rate_kbit = 256;
  node.links.set_interface(node.links.get_current_time(), node.network.left.interface);
  ASSERT_TRUE(node.links.has_low_rate(node.neighbor));
  Membership& group = node.add_working_group(kGroup, 2, {.network_id = 5, .grant = 1});
  node.groups.set_summary(node.neighbor, {.memberships = {{kGroup, 2, 1}}});
  node.groups.poll();
  // Returns the number of exports that the neighbor gets before a new wave, and in all.
  const auto count_exports = [&] {
    node.gossip.get_waves().start_wave(kGroup, WaveKind::kBarrier);
    node.gossip.get_waves().poll({});
    std::pair<std::size_t, std::size_t> counts;
    for (Bytes bytes; !(bytes = node.gossip.produce_message(node.neighbor)).empty();) {
      const GossipMessage message = decode_message<GossipMessage>(bytes).value();
      for (const ScopeUpdate& update : message.updates) counts.second += update.exports.size();
      if (!message.waves.requests.empty()) counts.first = counts.second;
    }
    return counts;
  };
  std::vector<Route> exports;
  for (std::uint64_t key = 1; key <= kExportCount; ++key)
    exports.push_back({{DestinationKind::kExport, key}});
  group.routes.set_origins(DestinationKind::kExport, exports);
  const auto [preceding_count, total_count] = count_exports();
  EXPECT_LE(preceding_count, 8U);
  EXPECT_EQ(total_count, kExportCount);
  group.routes.set_origins(DestinationKind::kExport, {});
  EXPECT_EQ(count_exports(), std::pair(kExportCount, kExportCount));
}

TEST(Gossip, ReceiverOfAShorterLeaseSendsItsClockSooner) {
  for (const Duration lease : {Duration(30s), TestLayers::kLease}) {
    Member sender(1h, 0);
    Member receiver(2h, 0);
    Duration time{};
    sender.send_gossip(receiver, time, 1ms);
    receiver.send_gossip(sender, time, 10s);
    receiver.context.now = receiver.read_clock(time);
    sender.publish_lease(1, 1, sender.read_clock(time) + lease);
    sender.send_gossip(receiver, time, 1ms);
    EXPECT_EQ(receiver.gossip.produce_message(receiver.neighbor).empty(), lease == TestLayers::kLease);
  }
}

TEST(Gossip, SummaryMarksAGroupWhoseCoordinatorIsBehindASaturatedLink) {
  for (const bool is_saturated : {false, true}) {
    TestLayers node;
    RouteScope& routes = node.groups.found_group(kGroup, 1)->routes;
    routes.set_peer(node.neighbor, 1);
    routes.apply_update(node.neighbor,
                        {.routes = {{{DestinationKind::kVoter, 5}, 0, VoterState{1}.to_value()}}});
    if (is_saturated) node.fill_slow_link();
    node.gossip.update_summary({});
    const auto message = decode_message<GossipMessage>(node.gossip.produce_message(node.neighbor));
    const NodeSummary summary = message.value_or(GossipMessage{}).summary.value_or(NodeSummary{});
    EXPECT_EQ(summary.memberships.at(0).is_behind_saturated_link, is_saturated);
  }
}

/// A member on a segment with beacons. The neighbor has its own path to the coordinator, and the latest view.
class SharedSegmentGossip : public testing::Test, protected TestLayers {
 protected:
  SharedSegmentGossip() : TestLayers(5) {
    network.run_for(30s);
    routes.set_peer(neighbor, 1);
    routes.apply_update(neighbor, {.routes = {{kAnchorDestination}}});
    EXPECT_TRUE(publish_view(1, kLease));
  }

  /// Returns whether the link layer asks for a message to the neighbor.
  bool is_transmission_requested() {
    network.left.messages_to_produce = {Bytes(1)};
    network.run_for(1s);
    return network.left.messages_to_produce.empty();
  }

  bool publish_view(std::uint64_t counter, Duration lease, std::uint32_t node_count = 1) {
    context.now = network.now;
    const Binding binding{.parent = 8, .grant = 1, .deadline = context.now + lease};
    groups.accept_view({kGroup, {1, counter}, {{binding}}, node_count}, 0);
    return is_transmission_requested();
  }

  GossipMessage produce_message() {
    return decode_message<GossipMessage>(gossip.produce_message(neighbor)).value_or(GossipMessage{});
  }

  RouteScope& routes = groups.found_group(kGroup, 1)->routes;
};

TEST_F(SharedSegmentGossip, FloodsEveryViewButARoutineRenewal) {
  EXPECT_FALSE(publish_view(2, kLease));
  EXPECT_TRUE(publish_view(3, kLease, 2));
  network.run_for(kLease - kMinUnfloodedLease);
  EXPECT_TRUE(publish_view(4, kLease, 2));
}

TEST_F(SharedSegmentGossip, SendsARenewalOnceTheNeighborDependsOnThisNode) {
  produce_message();
  ASSERT_FALSE(publish_view(2, kLease));
  const ScopeUpdate update{.handle = groups.find_group(kGroup)->handle,
                           .routes = {{.destination = kAnchorDestination, .is_withdrawn = true}}};
  ASSERT_TRUE(gossip.handle_message(neighbor, encode_message(GossipMessage{.updates = {update}})));
  EXPECT_TRUE(is_transmission_requested());
  EXPECT_TRUE(publish_view(3, kLease));
}

TEST_F(SharedSegmentGossip, BeaconsKeepTheEstimateOfTheNeighborsClockRecent) {
  network.run_for(1h);
  publish_view(2, kLease);
  const Instant true_deadline = std::exchange(context.now, network.now) + kLease;
  // All hosts of the test network have the same clock.
  const Instant deadline = produce_message().views.at(0).holder.bindings.at(0).deadline;
  EXPECT_LE(deadline, true_deadline);
  EXPECT_GT(deadline, true_deadline - 1s);
}

TEST(Gossip, DelayAndDriftOnlyShortenALease) {
  constexpr std::int64_t kMaxDriftPpm = 1'000'000 / kClockDriftDivisor;
  for (std::uint64_t seed = 0; seed < 400; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    const auto draw_duration = [&](Duration limit) { return Duration(random.draw_below(limit.count())); };
    Member sender(1h + draw_duration(1000h), seed % 2 == 0 ? kMaxDriftPpm : 0);
    Member receiver(1h + draw_duration(1000h), seed % 4 < 2 ? kMaxDriftPpm : 0);
    const Duration clock_delay = draw_duration(seed % 8 < 4 ? 1ms : 20s);

    Duration time{};
    receiver.send_gossip(sender, time, clock_delay);
    time += draw_duration(600s);
    const Duration lease_end = time + TestLayers::kLease;
    sender.publish_lease(1, 1, sender.read_clock(lease_end));
    sender.send_gossip(receiver, time, draw_duration(400s));

    // get_reuse_delay allows for the drift during the lease itself.
    const Duration extension = receiver.get_deadline() - receiver.read_clock(lease_end);
    ASSERT_LE(extension, TestLayers::kLease * sender.drift_ppm / 1'000'000);
    ASSERT_GE(extension, -clock_delay - 2 * lease_end / kClockDriftDivisor);
  }
}

TEST(Gossip, NewerViewKeepsALaterDeadlineOnlyForTheSameGrant) {
  Member member({}, 0);
  member.publish_lease(1, 1, Instant(3h));
  member.publish_lease(2, 1, Instant(2h));
  EXPECT_EQ(member.get_deadline(), Instant(3h));
  member.publish_lease(3, 2, Instant(2h));
  EXPECT_EQ(member.get_deadline(), Instant(2h));
  member.publish_lease(2, 1, Instant(4h));
  EXPECT_EQ(member.get_deadline(), Instant(2h));
}

TEST(Gossip, RejectsAMembershipAboveTheTopLevel) {
  TestLayers node;
  const GossipMessage message{.summary = NodeSummary{{{kGroup, kTopLevel + 1}}}};
  EXPECT_FALSE(node.gossip.handle_message(node.neighbor, encode_message(message)));
  EXPECT_TRUE(node.groups.get_summaries().empty());
}

TEST(Gossip, SendsAWaveAlthoughRoutesChangeFasterThanTheyAreSent) {
  Member member(1h, 0);
  member.groups.set_summary(member.neighbor, {{{kGroup, 1, 1}}});
  member.services.waves.start_wave(kGroup, WaveKind::kBarrier);
  member.services.waves.poll();
  bool is_sent = false;
  for (std::uint64_t holder = 1; holder < 20 && !is_sent; ++holder) {
    std::vector<Route> origins(100);
    for (std::size_t position = 0; position < origins.size(); ++position)
      origins[position] = {{DestinationKind::kChild, position}, 0, holder};
    member.groups.find_group(kGroup)->routes.set_origins(DestinationKind::kChild, origins);
    is_sent = !decode_message<GossipMessage>(member.gossip.produce_message(member.neighbor))
                   .value()
                   .waves.requests.empty();
    EXPECT_FALSE(is_sent && holder == 1);
  }
  EXPECT_TRUE(is_sent);
}

}  // namespace
}  // namespace vento

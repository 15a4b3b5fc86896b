#include "group/waves.hpp"

#include <gtest/gtest.h>

#include "group/test_layers.hpp"
#include "routing/permit_table.hpp"

namespace vento {
namespace {

class WavesTest : public testing::Test, public TestLayers {
 public:
  WavesTest() {
    groups.found_group(7, 1);
    groups.set_summary(neighbor, {{{7, 1, 1}}});
    wave = waves.start_wave(7, WaveKind::kBarrier);
    waves.poll();
  }

  void acknowledge_wave() {
    waves.handle_batch(neighbor, {.results = {{wave}}});
    waves.poll();
  }

  /// Empties the outbox of `neighbor`, and returns its results.
  std::vector<WaveResult> take_queued_results() {
    std::vector<WaveResult> results;
    while (true) {
      const WaveBatch batch = waves.take_batch(neighbor);
      if (batch.requests.empty() && batch.results.empty()) return results;
      results.insert(results.end(), batch.results.begin(), batch.results.end());
    }
  }

  /// Receives requests with the IDs from 1 to `count`, for a group that this node is not in.
  void receive_requests(std::size_t count) {
    for (WaveId id = 1; id <= count; ++id) {
      waves.handle_batch(neighbor, {.requests = {{.id = id, .group = 99}}});
      waves.poll();
    }
  }

  Waves& waves = services.waves;
  WaveId wave = 0;
};

TEST_F(WavesTest, CompletesOnceThePeerAnswers) {
  EXPECT_FALSE(waves.take_result(wave));
  acknowledge_wave();
  EXPECT_FALSE(waves.take_result(wave).value().has_failed);
}

TEST_F(WavesTest, ResultOfABarrierPassesABacklogOfSurveys) {
  receive_requests(1);
  for (WaveId id = 2; id < 100; ++id) {
    groups.set_summary(neighbor, {{{7, 1, 1}, {.id = 8, .level = 1, .is_joinable = true}}});
    waves.handle_batch(neighbor, {.requests = {{.id = id, .group = 7, .kind = WaveKind::kSurvey}}});
    waves.poll();
  }
  const std::vector<WaveResult> results = waves.take_batch(neighbor).results;
  EXPECT_EQ(results.at(0).id, 1U);
  EXPECT_FALSE(results.at(1).contacts.empty());
}

TEST_F(WavesTest, RequestOfABarrierPassesABacklogOfSurveys) {
  for (int count = 0; count < 100; ++count) waves.start_wave(7, WaveKind::kSurvey);
  waves.poll();
  EXPECT_EQ(waves.take_batch(neighbor).requests.at(0).id, wave);
}

TEST_F(WavesTest, RepeatsRecentChangesToSmallNetworksToANewNeighbor) {
  constexpr NetworkChange kToSmallNetwork{20, 21};
  constexpr NetworkChange kToLargeNetwork{20, 22};
  constexpr NetworkChange kToUnroutedNetwork{20, 23};
  groups.get_global_routes().apply_update(
      neighbor, {.routes = {{{DestinationKind::kNetwork, kToSmallNetwork.new_network}, 0, kSmallNetwork}}});
  advertise_network(kToLargeNetwork.new_network);
  for (const NetworkChange change : {kToSmallNetwork, kToLargeNetwork, kToUnroutedNetwork})
    groups.get_network_routes().record_change(change, NetworkRoutes::ChangeState::kConfirmed);
  waves.take_batch(neighbor);

  waves.add_neighbor(neighbor);
  const WaveBatch batch = waves.take_batch(neighbor);
  ASSERT_EQ(batch.requests.size(), 1U);
  EXPECT_EQ(batch.requests[0].kind, WaveKind::kNetworkNotice);
  EXPECT_EQ(batch.requests[0].change, kToSmallNetwork);

  context.now += kMoveTimeout;
  groups.poll();
  waves.add_neighbor(neighbor);
  EXPECT_TRUE(waves.take_batch(neighbor).requests.empty());
}

TEST_F(WavesTest, WaitsForTheKernelToActivateALocator) {
  daemon.is_activation_pending = true;
  acknowledge_wave();
  EXPECT_FALSE(waves.take_result(wave));
  daemon.is_activation_pending = false;
  waves.poll();
  EXPECT_FALSE(waves.take_result(wave).value().has_failed);
}

TEST_F(WavesTest, ASwitchWaitsForTheLocatorOfALateMember) {
  daemon.is_activation_pending = true;
  wave = waves.start_wave(7, WaveKind::kSwitch);
  waves.poll();
  acknowledge_wave();
  EXPECT_FALSE(waves.take_result(wave));
}

TEST_F(WavesTest, WaitsWhileThePositionLeadsToAnotherHolder) {
  RouteScope& routes = groups.found_group(8, 1)->routes;
  routes.set_origin({{DestinationKind::kChild, 2}, 0, 41}, true);
  wave = waves.start_wave({.group = 8, .required_group = 8, .holder = 42, .position = 2});
  waves.poll();
  EXPECT_FALSE(waves.take_result(wave));

  routes.set_origin({{DestinationKind::kChild, 2}, 0, 42}, true);
  waves.poll();
  EXPECT_FALSE(waves.take_result(wave).value().has_failed);
}

TEST_F(WavesTest, AMergeSkipsALeafWithoutRoutesOnlyUntilThatIsReady) {
  for (const bool is_ready : {false, true}) {
    groups.set_summary(
        neighbor,
        {.memberships = {{7, 1, 1, is_ready}}, .is_leaf = true, .export_filter = ExportFilter::kNone});
    wave = waves.start_wave({.group = 7, .skips_stubs = true, .is_merge = true});
    waves.poll();
    EXPECT_EQ(waves.take_result(wave).has_value(), !is_ready);
  }
}

TEST_F(WavesTest, SkipsALeafOnlyWhileItHasDefaultHopsAndNoVote) {
  RouteScope& routes = groups.find_group(7)->routes;
  const auto is_skipped = [&](ExportFilter filter, bool skips_stubs) {
    groups.set_summary(neighbor, {.memberships = {{7, 1, 1}}, .is_leaf = true, .export_filter = filter});
    std::vector<ScopeUpdate> updates;
    std::size_t size = 0;
    routes.collect_updates(neighbor, updates, size);
    wave = waves.start_wave({.group = 7, .skips_stubs = skips_stubs});
    waves.poll();
    return waves.take_result(wave).has_value();
  };
  EXPECT_TRUE(is_skipped(ExportFilter::kNone, true));
  EXPECT_FALSE(is_skipped(ExportFilter::kNone, false));
  EXPECT_FALSE(is_skipped(ExportFilter::kAll, true));
  routes.apply_update(neighbor,
                      {.routes = {{{DestinationKind::kVoter, links.get_neighbor(neighbor).incarnation}}}});
  EXPECT_FALSE(is_skipped(ExportFilter::kNone, true));
}

/// A hub whose only neighbor is a stub in group 7, which has announced a slot in group 9.
class StubWavesTest : public WavesTest {
 protected:
  StubWavesTest() {
    acknowledge_wave();
    add_working_group(9, 2, {.network_id = 5, .grant = 1});
    groups.set_summary(neighbor,
                       {.memberships = {{7, 1, 1}}, .is_leaf = true, .export_filter = ExportFilter::kNone});
    groups.poll();
    gossip.produce_message(neighbor);
    publish_binding(BindingState::kAnnounced);
    wave = waves.start_wave(7, WaveKind::kBarrier, 9);
    waves.poll();
  }

  void publish_binding(BindingState state) {
    const Binding binding{.parent = 9, .grant = 2, .state = state, .deadline = context.now + kLease};
    groups.accept_view({.id = 7, .version = {1, ++view_count}, .holder = {{binding}}}, 0);
  }

  /// Returns whether the stub gets a message.
  bool send_message() {
    waves.poll();
    const bool has_message = !gossip.produce_message(neighbor).empty();
    waves.poll();
    return has_message;
  }

  std::uint64_t view_count = 0;
};

TEST_F(StubWavesTest, TheAnnouncementEndsOnceItIsSentAndTheSwitchWaitsForTheAnswer) {
  EXPECT_FALSE(waves.take_result(wave));
  EXPECT_TRUE(send_message());
  EXPECT_FALSE(waves.take_result(wave).value().has_failed);

  publish_binding(BindingState::kActive);
  const WaveId switch_wave = waves.start_wave(7, WaveKind::kSwitch, 9);
  context.now += 2 * kDrainTime;
  EXPECT_FALSE(send_message());
  acknowledge_wave();
  EXPECT_TRUE(send_message());
  EXPECT_FALSE(waves.take_result(switch_wave)) << "the drain waits for the stub";
}

TEST_F(StubWavesTest, APauseEndsWithoutASwitch) {
  send_message();
  acknowledge_wave();
  EXPECT_TRUE(waves.is_paused(neighbor));
  context.now += kDrainTime;
  waves.poll();
  EXPECT_FALSE(waves.is_paused(neighbor));
}

TEST_F(StubWavesTest, TheAnnouncementWaitsForVersion030) {
  groups.get_permits().handle_batch(neighbor, std::nullopt);
  EXPECT_TRUE(send_message());
  EXPECT_FALSE(waves.take_result(wave));
  EXPECT_FALSE(waves.is_paused(neighbor));
}

TEST_F(WavesTest, OnlyInAMergeAMemberAnswersWithTheViewButWithoutTheRoutesOfTheParent) {
  groups.attach_group(9, 2);
  take_queued_results();
  waves.handle_batch(neighbor, {.requests = {{.id = 1, .group = 7, .required_group = 9},
                                             {.id = 2, .group = 7, .required_group = 9, .is_merge = true}}});
  waves.poll();
  EXPECT_TRUE(take_queued_results().empty());
  groups.accept_view({.id = 9, .version = {1, 1}}, neighbor);
  waves.poll();
  const std::vector<WaveResult> results = take_queued_results();
  ASSERT_EQ(results.size(), 1U);
  EXPECT_EQ(results[0].id, 2U);
}

TEST_F(WavesTest, ReportsAnEstablishedMemberToAnInitiatorThatHasJustStarted) {
  for (const bool is_peer_established : {false, true}) {
    wave = waves.start_wave(7, WaveKind::kSwitch);
    waves.poll();
    waves.handle_batch(neighbor, {.results = {{.id = wave, .has_established_member = is_peer_established}}});
    waves.poll();
    EXPECT_EQ(waves.take_result(wave).value().has_established_member, is_peer_established);
  }
}

TEST_F(WavesTest, FailsIfThePeerIsLost) {
  gossip.remove_neighbor(neighbor);
  waves.poll();
  EXPECT_TRUE(waves.take_result(wave).value().has_failed);
}

TEST_F(WavesTest, ExpiredResultReadsAsAFailure) {
  acknowledge_wave();
  context.now += 1h;
  waves.poll();
  EXPECT_TRUE(waves.take_result(wave).value().has_failed);
}

TEST_F(WavesTest, BoundsTheOutboxOfANeighborThatDoesNotRead) {
  take_queued_results();
  for (int round = 0; round < 10; ++round) {
    receive_requests(20'000);
    ASSERT_EQ(take_queued_results().size(), kWaveOutboxBudget.max_queue_size / sizeof(WaveResult));
  }
}

TEST_F(WavesTest, FailsIfItsRequestDoesNotFitInTheOutbox) {
  for (std::size_t size = 0; size <= kWaveOutboxBudget.max_queue_size; size += sizeof(WaveRequest))
    waves.start_wave(7, WaveKind::kBarrier);
  waves.poll();
  wave = waves.start_wave(7, WaveKind::kBarrier);
  waves.poll();
  acknowledge_wave();
  EXPECT_TRUE(waves.take_result(wave).value().has_failed);
}

TEST_F(WavesTest, RefusesWavesUntilTheRecentOnesExpire) {
  receive_requests(kMaxRecentWaves);
  for (const bool is_refused : {true, false}) {
    take_queued_results();
    waves.handle_batch(neighbor, {.requests = {{.id = kMaxRecentWaves + 1, .group = 99}}});
    waves.poll();
    EXPECT_EQ(take_queued_results().at(0).has_failed, is_refused);
    context.now += 2 * kWaveTimeout;
    waves.poll();
  }
}

TEST_F(WavesTest, FailsIfItsResultExceedsTheMemoryLimit) {
  // Each result has the maximum number of contacts, with the longest paths.
  std::vector<Contact> contacts(kMaxContacts, {.path = Path(kMaxPathLength / 2 - 1)});
  for (std::size_t index = 0; index < contacts.size(); ++index) contacts[index].group = index + 1;
  // A pending activation keeps the other waves unfinished.
  daemon.is_activation_pending = true;
  const std::size_t result_size = contacts.size() * std::span(contacts.front().path).size_bytes();
  for (std::size_t size = 0; size < kMaxPartialResultSize; size += result_size) {
    const WaveId other = waves.start_wave(7, WaveKind::kBarrier);
    waves.poll();
    waves.handle_batch(neighbor, {.results = {{.id = other, .contacts = contacts}}});
  }
  waves.handle_batch(neighbor, {.results = {{.id = wave, .contacts = contacts}}});
  daemon.is_activation_pending = false;
  waves.poll();
  const WaveResult result = waves.take_result(wave).value();
  EXPECT_TRUE(result.has_failed);
  EXPECT_TRUE(result.contacts.empty());
}

TEST_F(WavesTest, WaitsOnlyBrieflyForASuspectNeighborThatIsSilent) {
  const auto poll_result = [&](bool is_suspect, Duration duration) {
    waves.set_suspect(neighbor, is_suspect);
    context.now += duration;
    waves.poll();
    return waves.take_result(wave);
  };
  EXPECT_FALSE(poll_result(true, kWaveSuspicionTimeout)) << "the neighbor still answers";
  network.set_loss(100);
  network.run_until(10s, [&] { return links.is_silent(neighbor); });
  EXPECT_FALSE(poll_result(false, kWaveSuspicionTimeout));
  EXPECT_FALSE(poll_result(true, kWaveSuspicionTimeout - 1ms));
  EXPECT_FALSE(poll_result(true, 1ms).value().has_failed);
}

TEST_F(WavesTest, ARemovalIsProvisionalWhileASilentNeighborIsTheOnlyNextHopToAChild) {
  groups.find_group(7)->routes.apply_update(neighbor, {.routes = {{{DestinationKind::kChild, 2}, 0, 41}}});
  network.set_loss(100);
  network.run_until(10s, [&] { return links.is_silent(neighbor); });
  waves.set_suspect(neighbor, true);
  context.now += kWaveSuspicionTimeout;
  waves.poll();
  EXPECT_TRUE(waves.take_result(wave).value().is_provisional);
  acknowledge_wave();
  EXPECT_FALSE(waves.take_result(wave).value().is_provisional);
}

TEST_F(WavesTest, ACountIncludesThisHolderAndEndsAtADetour) {
  Membership& group = *groups.find_group(7);
  group.holder_time = context.now - 1s;
  const WaveId count = waves.start_count(7, context.now - 2s);
  waves.poll();
  waves.handle_batch(neighbor, {.results = {{.id = count, .holder_count = 5, .former_holder_count = 4}}});
  waves.poll();
  const WaveResult result = waves.take_result(count).value();
  EXPECT_EQ(result.holder_count, 6U);
  EXPECT_EQ(result.former_holder_count, 4U);

  group.is_detour = true;
  const WaveId detour_count = waves.start_count(7, context.now);
  waves.poll();
  EXPECT_EQ(waves.take_result(detour_count).value().holder_count, 0U);
}

TEST_F(WavesTest, ANotificationThatSkipsASilentNeighborIsProvisionalUntilItAnswers) {
  advertise_network(20);
  groups.get_global_routes().apply_update(neighbor,
                                          {.routes = {{{DestinationKind::kNetwork, 21}, 0, kSmallNetwork}}});
  groups.poll();
  wave = waves.start_wave(WaveKind::kNetworkChange, {20, 21});
  network.set_loss(100);
  network.run_until(10s, [&] { return links.is_silent(neighbor); });
  waves.set_suspect(neighbor, true);
  context.now += kWaveSuspicionTimeout;
  waves.poll();
  EXPECT_TRUE(waves.take_result(wave).value().is_provisional);
  EXPECT_FALSE(waves.take_result(wave));
  acknowledge_wave();
  const WaveResult result = waves.take_result(wave).value();
  EXPECT_FALSE(result.is_provisional || result.has_failed);
}

TEST_F(WavesTest, ANotificationSkipsANeighborThatWasInTheLargeNewNetworkFirst) {
  const NodeSummary own_summary{.network = {40, 20}};
  const auto is_skipped = [&](std::uint32_t first_node_count) {
    Waves border_waves(context, daemon, links, groups, own_summary);
    border_waves.observe_network(neighbor, {first_node_count, 21});
    border_waves.observe_network(neighbor, {50, 21});
    const WaveId id = border_waves.start_wave(WaveKind::kNetworkChange, {20, 21});
    border_waves.poll();
    return border_waves.take_result(id).has_value();
  };
  groups.set_summary(neighbor, {.network = {50, 21}});
  groups.get_network_routes().require_network(20);
  advertise_network(21);
  EXPECT_TRUE(is_skipped(50));
  EXPECT_FALSE(is_skipped(kSmallNetworkSize - 1)) << "nodes behind it may have admitted only the old network";
  advertise_network(20);
  EXPECT_FALSE(is_skipped(50)) << "it has another path to the old network";
}

TEST_F(WavesTest, ANotificationWithTheFlagOfAMergeReachesANeighborWithoutASummary) {
  gossip.remove_neighbor(neighbor);
  gossip.add_neighbor(neighbor);
  advertise_network(20);
  advertise_network(21);
  wave = waves.start_wave({.kind = WaveKind::kNetworkChange, .change = {20, 21}, .is_merge = true});
  waves.poll();
  EXPECT_EQ(waves.take_batch(neighbor).requests.size(), 1U);
}

TEST_F(WavesTest, ANodeThatCannotAdmitTheNewNetworkAnswersProvisionally) {
  advertise_network(20);
  for (NetworkId id = 100; id < 100 + kMaxRequiredNetworks; ++id)
    groups.get_network_routes().require_network(id);
  waves.handle_batch(neighbor,
                     {.requests = {{.id = 1, .kind = WaveKind::kNetworkChange, .change = {20, 21}}}});
  waves.poll();
  EXPECT_TRUE(take_queued_results().at(0).is_provisional);
  advertise_network(21);
  groups.poll();
  waves.poll();
  EXPECT_FALSE(take_queued_results().at(0).is_provisional);
}

TEST_F(WavesTest, ACountOmitsTheMembersOfAChildThatHasSwitchedToAnotherParent) {
  add_working_group(9, 2, {.network_id = 5, .grant = 1});
  Membership& child = add_working_group(8, 1, {.parent = 9, .grant = 2});
  groups.get_own_state().add_binding({.parent = 8, .grant = 3, .deadline = context.now + kLease});
  for (const BindingState state : {BindingState::kActive, BindingState::kDraining}) {
    child.view.holder.bindings.front().state = state;
    groups.poll();
    const WaveId count = waves.start_count(9, context.now);
    waves.poll();
    EXPECT_EQ(waves.take_result(count).value().former_holder_count, state == BindingState::kActive ? 1U : 0U);
  }
}

}  // namespace
}  // namespace vento

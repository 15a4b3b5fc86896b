#include "migration/mover.hpp"

#include <gtest/gtest.h>

#include "group/test_layers.hpp"

namespace vento {
namespace {

using enum BindingState;
using Operation = SlotRequest::Operation;
using Result = SlotReply::Result;

constexpr GroupId kSource = 7;
constexpr GroupId kDestination = 8;
constexpr GroupId kRoot = 9;

/// A node in kSource that also coordinates kDestination, where the neighbor is. The test answers its
/// requests.
class MoverTest : public testing::Test, public TestLayers {
 public:
  MoverTest() {
    add_working_group(kRoot, 2, {.network_id = 5, .grant = 1});
    add_working_group(kSource, 1, {.parent = kRoot, .grant = 2});
    state.add_binding({.parent = kSource, .grant = 4, .deadline = context.now + kLease});
    groups.set_summary(neighbor, {{{kDestination, 1, 1}}});
    collect_messages(requests);
  }

  /// Runs passes until none is due.
  void advance_time(Duration duration) {
    context.now += duration;
    for (int pass_count = 0; context.begin_pass(); ++pass_count) {
      ASSERT_LT(pass_count, 100);
      groups.poll();
      services.waves.poll();
      mover.poll({1});
      relay.poll();
    }
  }

  void order_move() {
    mover.handle_order({MoveReason::kDivision, context.self, kSource, kDestination}, {});
    advance_time({});
  }

  void answer_request(Result result) {
    mover.handle_reply({result, context.self, requests.at(0).grant, requests.at(0).send_time, kLease, 3}, {});
    advance_time({});
  }

  void answer_wave(bool has_failed) {
    const WaveId wave = services.waves.take_batch(neighbor).requests.at(0).id;
    services.waves.handle_batch(neighbor, {.results = {{wave, has_failed}}});
    context.request_pass();
    advance_time({});
  }

  /// Returns the parent of the binding in `binding_state`, or 0.
  [[nodiscard]] GroupId get_parent(BindingState binding_state) const {
    const Binding* binding = state.find_binding(binding_state);
    return binding != nullptr ? binding->parent : 0;
  }

  Membership& destination = add_working_group(kDestination, 1, {.parent = kRoot, .position = 1, .grant = 3});
  HolderState& state = groups.get_own_state();
  Mover mover{services, {context.self, 0, state}};
  std::vector<SlotRequest> requests;
};

TEST_F(MoverTest, ARequestEndsWhenItsFirstHopIsLost) {
  relay.add_neighbor(neighbor);
  mover.handle_order({MoveReason::kDivision,
                      context.self,
                      kSource,
                      kDestination,
                      {links.get_neighbor(neighbor).incarnation}},
                     {});
  advance_time({});
  EXPECT_FALSE(mover.is_idle());
  relay.remove_neighbor(neighbor);
  context.request_pass();
  advance_time({});
  EXPECT_TRUE(mover.is_idle());
}

TEST_F(MoverTest, ARepeatedMergeOrderReplacesTheFailedPathOfTheRequest) {
  relay.add_neighbor(neighbor);
  const Path failed_path{links.get_neighbor(neighbor).incarnation, 2};
  mover.handle_order({MoveReason::kMerge, context.self, 0, kDestination, failed_path, {100, 6}}, {});
  advance_time({});
  ASSERT_TRUE(requests.empty());
  mover.handle_order({MoveReason::kMerge, context.self, 0, kDestination, {}, {100, 6}}, {});
  advance_time({});
  ASSERT_EQ(requests.size(), 1U);
  EXPECT_EQ(requests[0].operation, Operation::kJoin);
}

TEST_F(MoverTest, ConfirmsADestinationThatHasSkippedConfirmInItsParent) {
  groups.set_summary(neighbor, {{{kDestination, 1, 1}, {kRoot, 2, 2}}});
  destination.view.is_unconfirmed = true;
  order_move();
  answer_request(Result::kGranted);
  for (const GroupId expected_group : {kRoot, kDestination}) {
    EXPECT_EQ(get_parent(kActive), kSource);
    const WaveRequest request = services.waves.take_batch(neighbor).requests.at(0);
    EXPECT_EQ(request.group, expected_group);
    EXPECT_EQ(request.holder, expected_group == kRoot ? kDestination : context.self);
    advance_time(kRetryInterval);
    EXPECT_EQ(get_parent(kActive), kSource);
    services.waves.handle_batch(neighbor, {.results = {{request.id}}});
    context.request_pass();
    advance_time({});
  }
  EXPECT_EQ(get_parent(kActive), kDestination);
}

TEST_F(MoverTest, ANodeWithoutALocatorSendsNoWaveThroughTheParentOfItsDestination) {
  groups.set_summary(neighbor, {{{kDestination, 1, 1}, {kRoot, 2, 2}}});
  destination.view.is_unconfirmed = true;
  state.bindings.clear();
  mover.handle_order({MoveReason::kJoin, context.self, 0, kDestination}, {});
  advance_time({});
  mover.handle_reply({.holder = context.self,
                      .grant = requests.at(0).grant,
                      .send_time = requests.at(0).send_time,
                      .lease_duration = kLease,
                      .is_group_moving = true},
                     {});
  advance_time({});
  const std::vector<WaveRequest> waves = services.waves.take_batch(neighbor).requests;
  ASSERT_EQ(waves.size(), 1U);
  EXPECT_EQ(waves[0].group, kDestination);
}

TEST_F(MoverTest, BindsToTheGroupThatGrantedTheSlot) {
  mover.handle_order({MoveReason::kDivision, context.self, kSource, kRoot}, {});
  advance_time({});
  mover.handle_reply({.holder = context.self,
                      .grant = requests.at(0).grant,
                      .lease_duration = kLease,
                      .group = kDestination},
                     {});
  EXPECT_EQ(get_parent(kAnnounced), kDestination);
}

TEST_F(MoverTest, ReleasesALateGrantInTheGroupThatGrantedIt) {
  mover.handle_order({MoveReason::kDivision, context.self, kSource, kRoot}, {});
  advance_time({});
  mover.cancel_request();
  mover.handle_reply({.holder = context.self, .grant = requests.at(0).grant, .group = kDestination}, {});
  advance_time({});
  EXPECT_EQ(requests.back().operation, Operation::kRelease);
  EXPECT_EQ(requests.back().group, kDestination);
}

TEST_F(MoverTest, DiscardingAnOrderSchedulesAPass) {
  mover.handle_order({MoveReason::kDivision, context.self, kRoot, kDestination}, {});
  ASSERT_TRUE(context.begin_pass());
  mover.poll({1});
  EXPECT_TRUE(mover.is_idle());
  EXPECT_TRUE(context.begin_pass());
}

TEST_F(MoverTest, AQueuedRequestIsRepeatedLessOftenOnASlowPath) {
  constexpr Duration kRoundTrip = 200ms;
  order_move();
  advance_time(kRoundTrip);
  answer_request(Result::kWaiting);
  advance_time(kRetryInterval);
  ASSERT_EQ(requests.size(), 2U);
  EXPECT_EQ(requests.back().retry_delay, kJoinRetryRoundTrips * kRoundTrip);
  advance_time(kMaxRetryInterval);
  EXPECT_EQ(requests.size(), 2U);
}

TEST_F(MoverTest, AnnouncesOnlyOnceTheDestinationIsReady) {
  order_move();
  destination.is_ready = false;
  answer_request(Result::kGranted);
  EXPECT_EQ(mover.get_state(), Mover::State::kAttach);
  destination.is_ready = true;
  context.request_pass();
  advance_time({});
  EXPECT_EQ(mover.get_state(), Mover::State::kConfirm);
}

TEST_F(MoverTest, PrefersTheNewBindingOnlyAfterTheDestinationConfirms) {
  order_move();
  answer_request(Result::kGranted);
  answer_wave(true);
  EXPECT_EQ(get_parent(kActive), kSource);
  EXPECT_EQ(get_parent(kAnnounced), kDestination);
  answer_wave(false);
  EXPECT_EQ(get_parent(kActive), kDestination);
}

TEST_F(MoverTest, ConfirmSkipsStubsOnlyIfThePositionHasNoStaleRoutes) {
  order_move();
  mover.handle_reply({.holder = context.self,
                      .grant = requests.at(0).grant,
                      .send_time = context.now,
                      .lease_duration = kLease,
                      .is_position_unrouted = true},
                     {});
  advance_time({});
  EXPECT_TRUE(services.waves.take_batch(neighbor).requests.at(0).skips_stubs);

  mover.abandon_move();
  state.add_binding(
      {.parent = kDestination, .grant = 6, .state = kAnnounced, .deadline = context.now + kLease});
  advance_time({});
  EXPECT_FALSE(services.waves.take_batch(neighbor).requests.at(0).skips_stubs);
}

TEST_F(MoverTest, MergeConfirmsDuringAnnounceAndWaitsForBoth) {
  daemon.is_activation_pending = true;
  mover.handle_order({MoveReason::kMerge, context.self, 0, kDestination, {}, {100, 6}}, {});
  advance_time({});
  answer_request(Result::kGranted);
  answer_wave(false);
  EXPECT_EQ(mover.get_state(), Mover::State::kAnnounce);
  EXPECT_EQ(get_parent(kActive), kSource);
  daemon.is_activation_pending = false;
  context.request_pass();
  advance_time({});
  EXPECT_EQ(get_parent(kActive), kDestination);
}

TEST_F(MoverTest, DropsTheOldBindingAfterTheDrainTime) {
  advance_time(kStartupPeriod);
  order_move();
  answer_request(Result::kGranted);
  answer_wave(false);
  advance_time(kKernelUpdateTime);
  advance_time(kDrainTime - kKernelUpdateTime - 1ms);
  EXPECT_EQ(get_parent(kDraining), kSource);
  advance_time(1ms);
  EXPECT_EQ(get_parent(kDropped), kSource);
}

TEST_F(MoverTest, IsolatedNodeDoesNotDrain) {
  advance_time(kStartupPeriod);
  gossip.remove_neighbor(neighbor);
  order_move();
  answer_request(Result::kGranted);
  EXPECT_EQ(get_parent(kActive), kDestination);
  EXPECT_EQ(get_parent(kDropped), kSource);
}

TEST_F(MoverTest, StallBeforeTheKernelUpdateIsNoDrainTime) {
  advance_time(kStartupPeriod);
  order_move();
  answer_request(Result::kGranted);
  answer_wave(false);
  advance_time(4 * kDrainTime);
  advance_time(kDrainTime - kKernelUpdateTime - 1ms);
  EXPECT_EQ(get_parent(kDraining), kSource);
}

TEST_F(MoverTest, ResumesAMoveFromTheBindings) {
  state.add_binding(
      {.parent = kDestination, .grant = 6, .state = kAnnounced, .deadline = context.now + kLease});
  advance_time({});
  answer_wave(false);
  EXPECT_EQ(get_parent(kActive), kDestination);
  EXPECT_TRUE(requests.empty());
}

TEST_F(MoverTest, AbandonsTheMoveIfTheDestinationFails) {
  order_move();
  answer_request(Result::kGranted);
  destination.view.is_closed = true;
  answer_wave(false);
  advance_time(kRejoinDelay);
  EXPECT_EQ(get_parent(kActive), kSource);
  EXPECT_EQ(get_parent(kDropped), kDestination);
}

TEST_F(MoverTest, ReleasesAGrantThatArrivesAfterTheTimeout) {
  order_move();
  advance_time(4 * kMoveTimeout);
  EXPECT_EQ(requests.back().operation, Operation::kRelease);
  requests.resize(1);
  answer_request(Result::kGranted);
  EXPECT_EQ(requests.back().operation, Operation::kRelease);
  EXPECT_EQ(state.bindings.size(), 1U);
}

TEST_F(MoverTest, RequestTimeoutGrowsWithTheRoundTripOfThePath) {
  relay.add_neighbor(neighbor);
  const Path path{links.get_neighbor(neighbor).incarnation, 2, 3};
  mover.handle_order({MoveReason::kDivision, context.self, kSource, kDestination, path}, {});
  advance_time({});
  advance_time(kRequestTimeout + kRequestRoundTrips * 3 * links.get_retransmission_timeout(neighbor) - 1ms);
  EXPECT_EQ(mover.get_state(), Mover::State::kCommit);
  advance_time(1ms + kRequestRoundTrips * links.get_queue_delay(neighbor, Priority::kControl));
  EXPECT_EQ(mover.get_state(), Mover::State::kIdle);
}

TEST_F(MoverTest, BacksOffAfterARefusal) {
  order_move();
  answer_request(Result::kExhausted);
  EXPECT_TRUE(mover.was_refused());
  advance_time(kRefusalLifetime / 2);
  order_move();
  EXPECT_EQ(mover.get_state(), Mover::State::kIdle);
  advance_time(kRefusalLifetime);
  EXPECT_EQ(mover.get_state(), Mover::State::kCommit);
}

/// The same node, in a merge into another network. The neighbor has answered Confirm, but not Notify.
class MergingMoverTest : public MoverTest {
 public:
  MergingMoverTest() {
    destination.view.holder.bindings = {{.network_id = 6, .grant = 3, .deadline = context.now + kLease}};
    groups.get_network_routes().require_network(5);
    advance_time(kStartupPeriod);
    mover.handle_order({MoveReason::kMerge, context.self, 0, kDestination, {}, {100, 6}}, {});
    advance_time({});
    answer_request(Result::kGranted);
    for (const WaveRequest& request : services.waves.take_batch(neighbor).requests) {
      if (request.kind == WaveKind::kNetworkChange) notify_wave = request.id;
      if (request.kind == WaveKind::kBarrier) receive_result({request.id});
    }
  }

  void receive_result(const WaveResult& result) {
    services.waves.handle_batch(neighbor, {.results = {result}});
    context.request_pass();
    advance_time({});
  }

  /// Advances the time in steps, so that each timer starts when the previous one ends.
  void run_for(Duration duration) {
    for (const Instant end = context.now + duration; context.now < end;) advance_time(100ms);
  }

  WaveId notify_wave = 0;
};

TEST_F(MergingMoverTest, KeepsPreferringAWorkingLocatorUntilTheNewNetworkIsRouted) {
  run_for(5 * kMoveTimeout);
  EXPECT_EQ(get_parent(kActive), kSource);
  for (const WaveRequest& request : services.waves.take_batch(neighbor).requests)
    receive_result({request.id});
  EXPECT_EQ(get_parent(kActive), kDestination);
}

TEST_F(MergingMoverTest, SwitchesEarlyEnoughToDrainALocatorWhoseLeaseEnds) {
  std::ranges::find(state.bindings, kSource, &Binding::parent)->deadline = context.now + 10s;
  context.request_pass();
  run_for(7s);
  EXPECT_EQ(get_parent(kActive), kSource);
  run_for(1s);
  EXPECT_EQ(get_parent(kActive), kDestination);
  EXPECT_EQ(get_parent(kDraining), kSource);
}

TEST_F(MergingMoverTest, SwitchesEarlyEnoughToDrainAnInheritedLocatorWhoseLeaseEnds) {
  std::erase_if(state.bindings, [](const Binding& binding) { return binding.parent == kSource; });
  groups.set_inherited_locators({Prefix{5}.get_ancestor(0)}, context.now + 10s);
  context.request_pass();
  run_for(7s);
  EXPECT_EQ(get_parent(kAnnounced), kDestination);
  run_for(1s);
  EXPECT_EQ(get_parent(kActive), kDestination);
}

TEST_F(MergingMoverTest, KeepsTheOldLocatorUntilTheFinalResultOfNotify) {
  receive_result({.id = notify_wave, .is_provisional = true});
  run_for(kMoveTimeout);
  EXPECT_EQ(get_parent(kDraining), kSource);
  receive_result({notify_wave});
  run_for(kMergeDrainTime - 100ms);
  EXPECT_EQ(get_parent(kDraining), kSource);
  run_for(kMergeDrainTime);
  EXPECT_EQ(get_parent(kDropped), kSource);
}

TEST_F(MergingMoverTest, KeepsTheOldLocatorWhileTheSwitchWaveIsUnanswered) {
  daemon.is_activation_pending = true;
  receive_result({notify_wave});
  run_for(5 * kMoveTimeout);
  EXPECT_EQ(get_parent(kDraining), kSource);
  daemon.is_activation_pending = false;
  context.request_pass();
  run_for(2 * kMergeDrainTime);
  EXPECT_EQ(get_parent(kDropped), kSource);
}

TEST_F(MergingMoverTest, ASlowSwitchWaveDelaysTheDrainButNotTheNextMove) {
  daemon.is_activation_pending = true;
  receive_result({notify_wave});
  ASSERT_EQ(mover.get_state(), Mover::State::kSwitch);
  mover.handle_order({MoveReason::kDivision, context.self, kDestination, kRoot + 1}, {});
  run_for(kDrainTime);
  EXPECT_EQ(mover.get_state(), Mover::State::kCommit);
  run_for(kMoveTimeout);
  EXPECT_EQ(get_parent(kDraining), kSource);
}

TEST_F(MergingMoverTest, AFurtherMoveDoesNotShortenTheDrainOfTheMerge) {
  receive_result({notify_wave});
  ASSERT_EQ(get_parent(kDraining), kSource);
  add_working_group(kRoot + 1, 1, {.network_id = 6, .grant = 10});
  state.add_binding(
      {.parent = kRoot + 1, .grant = 11, .state = kAnnounced, .deadline = context.now + kLease});
  context.request_pass();
  run_for(kMergeDrainTime - 100ms);
  ASSERT_EQ(get_parent(kActive), kRoot + 1);
  EXPECT_EQ(std::ranges::find(state.bindings, kSource, &Binding::parent)->state, kDraining);
  run_for(2 * kDrainTime);
  EXPECT_EQ(get_parent(kDraining), 0U);
}

TEST_F(MergingMoverTest, TheDrainOverlapsTheSwitchWave) {
  daemon.is_activation_pending = true;
  receive_result({notify_wave});
  run_for(kMergeDrainTime);
  daemon.is_activation_pending = false;
  context.request_pass();
  run_for(2 * kDrainTime);
  EXPECT_EQ(get_parent(kDraining), kSource);
  run_for(kDrainTime);
  EXPECT_EQ(get_parent(kDropped), kSource);
}

TEST_F(MergingMoverTest, GivesUpTheLocatorOfAFailedGroupWithinTheRepairLimit) {
  receive_result({.id = notify_wave, .is_provisional = true});
  groups.find_group(kSource)->view.is_closed = true;
  context.request_pass();
  run_for(kMaxRepairTime - kMaxDetectionDelay);
  EXPECT_EQ(get_parent(kDropped), kSource);
}

TEST_F(MoverTest, ARepairEndsWithinItsLimitAlthoughAMemberAnswersNoWave) {
  HolderState& group_state = destination.view.holder;
  Mover group_mover{services, {kDestination, 1, group_state}};
  groups.find_group(kRoot)->view.is_closed = true;
  const Instant fault_time = context.now - kMaxDetectionDelay;
  advance_time({});
  context.now += kRepairHoldTime + kMaxFoundingDelay;
  group_mover.found_network();
  group_state.bindings.back().deadline = context.now + kLease;
  while (context.now < fault_time + 58s) {
    context.request_pass();
    advance_time(100ms);
    group_mover.poll({2});
  }
  EXPECT_TRUE(group_state.is_root());
  EXPECT_EQ(group_state.find_binding(kDraining), nullptr);
}

/// The coordinator of kDestination, whose new parent has no view. Only its sealed root binding is routed.
class UnroutedParentMoverTest : public MoverTest {
 public:
  UnroutedParentMoverTest() {
    constexpr GroupId kUnknownParent = 10;
    group_state.bindings.front().parent = kUnknownParent;
    group_state.add_binding({.network_id = 5,
                             .grant = 6,
                             .state = kDraining,
                             .is_sealed = true,
                             .deadline = context.now + kLease});
    poll_for(kMoveTimeout + 2 * kMergeDrainTime);
    group_state.add_binding({.parent = kSource, .grant = 7, .state = kDropped});
  }

  void poll_for(Duration duration) {
    for (; duration > 0s; duration -= 100ms) {
      context.request_pass();
      advance_time(100ms);
      group_mover.poll({2});
    }
  }

  HolderState& group_state = destination.view.holder;
  Mover group_mover{services, {kDestination, 1, group_state}};
};

TEST_F(UnroutedParentMoverTest, ARepairThatAddsTheLastBindingKeepsTheDrainingOneUntilItEnds) {
  ASSERT_NE(group_state.find_binding(kDraining), nullptr);
  group_mover.found_network();
  ASSERT_EQ(group_state.bindings.size(), kMaxBindings);
  poll_for(100ms);
  ASSERT_FALSE(group_mover.is_idle());
  EXPECT_NE(group_state.find_binding(kDraining), nullptr);
  group_mover.abandon_move();
  poll_for(100ms);
  EXPECT_EQ(group_state.find_binding(kDraining), nullptr);
}

TEST_F(MoverTest, ATimeoutDoesNotRemoveTheOnlyLocator) {
  order_move();
  answer_request(Result::kGranted);
  state.bindings.erase(state.bindings.begin());
  advance_time(kMoveTimeout);
  EXPECT_EQ(get_parent(kActive), kDestination);
}

TEST_F(MoverTest, AnnounceDoesNotWaitForAFailedGroupThatTheDestinationIsLeaving) {
  constexpr GroupId kFailedGroup = 10;
  destination.view.holder.add_binding(
      {.parent = kFailedGroup, .grant = 7, .state = kDraining, .deadline = context.now + kLease});
  groups.set_summary(neighbor, {{{kDestination, 1, 1}, {kFailedGroup, 2, 2}}});
  advance_time({});
  advance_time(kFailureDelay);
  order_move();
  answer_request(Result::kGranted);
  EXPECT_EQ(mover.get_state(), Mover::State::kConfirm);
}

}  // namespace
}  // namespace vento

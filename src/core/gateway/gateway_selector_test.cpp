#include "gateway/gateway_selector.hpp"

#include <gtest/gtest.h>

#include <set>

#include "gateway/ipv4_lease_table.hpp"

namespace vento {
namespace {

class GatewaySelectorTest : public testing::Test {
 protected:
  /// Polls for `duration`. The gateways in `accepting` and `refusing` answer at once.
  void run_for(Duration duration) {
    for (const Instant end = now + duration; now < end; now += kSelectorPollInterval) {
      for (const GatewayId id : selector.poll(now, input)) {
        ++request_count;
        ++request_counts[id];
        SessionMessage reply = selector.make_request(now);
        reply.kind = accepting.contains(id) ? SessionMessageKind::kAcceptance : SessionMessageKind::kRefusal;
        reply.report = {.renewal_interval = renewal_interval};
        reply.is_temporary = is_refusal_temporary && !accepting.contains(id);
        if (accepting.contains(id) || refusing.contains(id)) selector.handle_reply(now, id, reply);
      }
    }
  }
  void SetUp() override {
    run_for(1s);
    ASSERT_TRUE(selector.is_confirmed());
    ASSERT_EQ(selector.get_gateway(), 1U);
    request_count = 0;
  }

  Instant now{1h};
  GatewaySelector selector{false, 7};
  GatewaySelector::Input input{.candidates = {1, 2}, .routed_gateway = 1, .has_sent = true};
  std::set<GatewayId> accepting{1, 2};
  std::set<GatewayId> refusing;
  bool is_refusal_temporary = false;
  int request_count = 0;
  std::map<GatewayId, int> request_counts;
  Duration renewal_interval{};
};

TEST_F(GatewaySelectorTest, StaysWhenTheRouteChangesBeforeTheFirstAnswer) {
  selector.forget_gateway();
  accepting = {2};
  run_for(400ms);
  input = {.candidates = {2, 1}, .routed_gateway = 2, .has_sent = true};
  run_for(200ms);
  EXPECT_TRUE(selector.is_confirmed());
  EXPECT_EQ(selector.get_gateway(), 1U);
  run_for(800ms);
  EXPECT_EQ(selector.get_gateway(), 2U);
  EXPECT_EQ(selector.get_former_gateway().id, 1U);
}

TEST_F(GatewaySelectorTest, FirstPacketsBelongToTheRoutedGatewayOfThePreviousPoll) {
  for (const bool is_sent_before_change : {true, false}) {
    selector.forget_gateway();
    input = {.candidates = {1}, .routed_gateway = 1};
    run_for(200ms);
    input = {.candidates = {2, 1}, .routed_gateway = 2, .has_sent = is_sent_before_change};
    run_for(200ms);
    input.has_sent = true;
    run_for(1s);
    EXPECT_EQ(selector.get_gateway(), is_sent_before_change ? 1U : 2U);
  }
}

TEST_F(GatewaySelectorTest, TemporaryRefusalSelectsTheFormerGatewayWhileAProbeToItIsInFlight) {
  accepting = {2};
  run_for(2s);
  accepting = {1, 2, 3};
  input.candidates = {3, 2, 1};
  run_for(5s);
  ASSERT_EQ(selector.get_gateway(), 2U);
  // The withdrawal changes the epoch, so one poll probes both, and the former gateway answers last.
  ++input.epoch;
  is_refusal_temporary = true;
  accepting = {3};
  refusing = {2};
  run_for(600ms);
  accepting = {1, 3};
  run_for(2s);
  EXPECT_EQ(selector.get_gateway(), 1U);
}

TEST_F(GatewaySelectorTest, LeavesASilentGatewayWithoutAnOfferAlthoughTheAnswersOfTheRoutedOneAreLost) {
  accepting = {};
  input = {.candidates = {2, 1}, .routed_gateway = 2, .has_sent = true};
  run_for(20s);
  EXPECT_EQ(selector.get_gateway(), 1U);
  input.candidates = {2};
  run_for(2s);
  EXPECT_EQ(selector.get_gateway(), 1U);
  run_for(2s);
  EXPECT_EQ(selector.get_gateway(), 2U);
  EXPECT_EQ(selector.get_former_gateway().id, 1U);
}

TEST_F(GatewaySelectorTest, AsksAGatewayBehindASlowLinkOnlyAfterTheNearOnesHaveFailed) {
  input.candidates = {1, 2, 3};
  input.costs = {{1, 20}, {2, 40}, {3, 540}};
  input.max_client_count = 300;
  // The least and the greatest random delay.
  for (const std::uint64_t nonce : {0, 1023}) {
    selector = GatewaySelector(false, nonce);
    accepting = {1};
    run_for(1s);
    accepting = {3};
    request_counts.clear();
    run_for(3600ms);
    EXPECT_EQ(request_counts[3], 0);
    run_for(5400ms);
    EXPECT_EQ(selector.get_gateway(), 3U);
  }
}

TEST_F(GatewaySelectorTest, TakesAGatewayBehindASlowLinkAtOnceIfTheNearOnesRefuse) {
  input.candidates = {1, 2, 3};
  input.costs = {{1, 20}, {2, 40}, {3, 540}};
  input.max_client_count = 300;
  accepting = {3};
  refusing = {2};
  run_for(2s);
  EXPECT_EQ(selector.get_gateway(), 3U);
}

TEST_F(GatewaySelectorTest, OneOfFewClientsTakesAGatewayBehindASlowLinkAtOnce) {
  input.candidates = {1, 2, 3};
  input.costs = {{1, 20}, {2, 40}, {3, 540}};
  accepting = {3};
  run_for(2s);
  EXPECT_EQ(selector.get_gateway(), 3U);
}

TEST_F(GatewaySelectorTest, StaysWhenANearerGatewayAppears) {
  input = {.candidates = {2}, .routed_gateway = 2, .has_sent = true};
  run_for(10min);
  EXPECT_EQ(selector.get_gateway(), 1U);
}

TEST_F(GatewaySelectorTest, LeavesASilentGatewayWithoutHelpFromRouting) {
  accepting = {2};
  run_for(1200ms);
  EXPECT_EQ(selector.get_gateway(), 2U);
}

TEST_F(GatewaySelectorTest, KeepsAFormerGatewayWhileItAnswers) {
  accepting = {2};
  run_for(20s);
  accepting = {1, 2};
  run_for(10min);
  EXPECT_EQ(selector.get_former_gateway().id, 1U);
  EXPECT_EQ(selector.get_slot(), 1U);
  accepting = {1};
  run_for(20s);
  EXPECT_EQ(selector.get_former_gateway().id, 2U);
  EXPECT_EQ(selector.get_slot(), 0U);
  run_for(30s);
  EXPECT_EQ(selector.get_former_gateway().id, 2U);
  run_for(2s);
  EXPECT_EQ(selector.get_former_gateway().id, 0U);
}

TEST_F(GatewaySelectorTest, IdleClientRenewsWithAFormerGatewayOnlyWithoutItsOffer) {
  accepting = {2};
  run_for(2s);
  accepting = {1, 2};
  input.has_sent = false;
  const auto count_requests = [this] {
    run_for(1min);
    request_count = 0;
    run_for(2min);
    return request_count;
  };
  EXPECT_EQ(count_requests(), 0);
  input.hidden_gateways = {1};
  EXPECT_EQ(count_requests(), 6);
  input = {.candidates = {2}, .routed_gateway = 2};
  EXPECT_EQ(count_requests(), 6);
  EXPECT_EQ(selector.get_former_gateway().id, 1U);
}

TEST_F(GatewaySelectorTest, KeepsItsGatewayThroughAnOutageAndTheReconnection) {
  accepting = {};
  input = {.has_sent = true};
  run_for(45s);
  accepting = {1, 2};
  input = {.candidates = {2, 1}, .routed_gateway = 2, .has_sent = true};
  run_for(5s);
  EXPECT_EQ(selector.get_gateway(), 1U);
}

TEST_F(GatewaySelectorTest, RefusalRestoresTheFormerGatewayWithItsLease) {
  accepting = {2};
  run_for(3s);
  SessionMessage reply = selector.make_request(now);
  reply.kind = SessionMessageKind::kAcceptance;
  reply.ipv4_address = 9;
  selector.handle_reply(now, 1, reply);
  reply.kind = SessionMessageKind::kRefusal;
  selector.handle_reply(now, 2, reply);
  selector.poll(now, input);
  EXPECT_EQ(selector.get_gateway(), 1U);
  EXPECT_EQ(selector.get_ipv4_address(), 9U);
  EXPECT_EQ(selector.get_slot(), 0U);
}

TEST_F(GatewaySelectorTest, TemporaryRefusalKeepsTheFormerGatewayForTheRetentionTime) {
  is_refusal_temporary = true;
  for (const GatewayId id : {1, 2}) {
    accepting = {1, 2};
    run_for(2s);
    accepting.erase(id);
    refusing = {id};
    run_for(600ms);
    EXPECT_EQ(selector.get_gateway(), 3 - id);
    run_for(45s);
    EXPECT_EQ(selector.get_former_gateway().id, id);
  }
  run_for(10s);
  EXPECT_EQ(selector.get_former_gateway().id, 0U);
}

TEST_F(GatewaySelectorTest, TemporaryRefusalOfTheOnlyGatewayEndsTheSessionAfterTheRetentionTime) {
  is_refusal_temporary = true;
  input = {.has_sent = true};
  accepting = {};
  refusing = {1};
  run_for(45s);
  EXPECT_TRUE(selector.is_confirmed());
  run_for(10s);
  EXPECT_FALSE(selector.is_confirmed());
}

TEST_F(GatewaySelectorTest, NewSessionHasTheSlotOfUnmarkedConnections) {
  accepting = {2};
  run_for(3s);
  ASSERT_EQ(selector.get_slot(), 1U);
  input.has_sent = false;
  run_for(3h);
  accepting = {1, 2};
  input.has_sent = true;
  run_for(1s);
  EXPECT_TRUE(selector.is_confirmed());
  EXPECT_EQ(selector.get_slot(), 0U);
}

TEST_F(GatewaySelectorTest, GatewayKeepsItsSlotThroughAWithdrawal) {
  accepting = {2};
  run_for(1min);
  ASSERT_EQ(selector.get_slot(), 1U);
  accepting = {};
  refusing = {2};
  input = {.has_sent = true};
  run_for(3s);
  ASSERT_FALSE(selector.is_confirmed());
  accepting = {2};
  input = {.candidates = {2}, .routed_gateway = 2, .has_sent = true};
  run_for(1s);
  EXPECT_TRUE(selector.is_confirmed());
  EXPECT_EQ(selector.get_slot(), 1U);
}

TEST_F(GatewaySelectorTest, ConnectionsOfTheFormerGatewayKeepTheSession) {
  accepting = {2};
  run_for(3s);
  accepting = {1, 2};
  input.has_sent = false;
  input.has_former_traffic = true;
  run_for(3h);
  EXPECT_EQ(selector.get_former_gateway().id, 1U);
  input.has_former_traffic = false;
  run_for(3h);
  EXPECT_TRUE(selector.is_idle());
}

TEST_F(GatewaySelectorTest, PolicyAppliesToBothGateways) {
  accepting = {2};
  run_for(3s);
  for (const GatewayId id : {1, 2}) {
    GatewaySelector copy = selector;
    copy.apply_policy(now, [id](GatewayId other) { return other == id; });
    EXPECT_EQ(copy.get_gateway(), id);
    EXPECT_TRUE(copy.is_confirmed());
    EXPECT_EQ(copy.get_former_gateway().id, 0U);
  }
}

TEST_F(GatewaySelectorTest, EchoRepliesPostponeTheFailoverForARestart) {
  accepting = {2};
  const auto answer_echo_requests = [&](Duration duration) {
    for (const Instant end = now + duration; now < end;) {
      run_for(kSelectorPollInterval);
      selector.handle_echo_reply(now, 1);
    }
  };
  answer_echo_requests(9s);
  EXPECT_EQ(selector.get_gateway(), 1U);
  answer_echo_requests(3s);
  EXPECT_EQ(selector.get_gateway(), 2U);
}

TEST_F(GatewaySelectorTest, EchoRepliesAndTheWaitForNearGatewaysTakeUnder12SecondsTogether) {
  input.candidates = {1, 2, 3};
  input.costs = {{1, 20}, {2, 40}, {3, 540}};
  input.max_client_count = 300;
  // The greatest random delay.
  selector = GatewaySelector(false, 1023);
  run_for(1s);
  accepting = {3};
  for (const Instant end = now + 12s; now < end;) {
    run_for(kSelectorPollInterval);
    selector.handle_echo_reply(now, 1);
  }
  EXPECT_EQ(selector.get_gateway(), 3U);
}

TEST_F(GatewaySelectorTest, SlowFirstReplyDoesNotDelayTheFailover) {
  selector.forget_gateway();
  input = {.candidates = {1, 2}, .is_required = true};
  selector.poll(now, input);
  SessionMessage reply = selector.make_request(now);
  reply.kind = SessionMessageKind::kAcceptance;
  now += 800ms;
  selector.handle_reply(now, 1, reply);
  run_for(1s);
  accepting = {2};
  input.has_sent = true;
  run_for(1200ms);
  EXPECT_EQ(selector.get_gateway(), 2U);
}

TEST_F(GatewaySelectorTest, BusyClientProbesItsStandbyGateway) {
  input.has_received = true;
  now += 1min;
  EXPECT_EQ(selector.poll(now, input), (std::vector<GatewayId>{1, 2}));
}

TEST_F(GatewaySelectorTest, FindsTheOnlyWorkingGatewayOfMany) {
  input.candidates = {1, 2, 3, 4, 5, 6, 7};
  accepting = {7};
  run_for(5s);
  EXPECT_EQ(selector.get_gateway(), 7U);
}

TEST_F(GatewaySelectorTest, StaysWithASilentDaemonWhoseKernelForwards) {
  accepting = {2};
  input = {.candidates = {2}, .routed_gateway = 2, .has_sent = true, .has_received = true};
  run_for(10min);
  EXPECT_EQ(selector.get_gateway(), 1U);
}

TEST_F(GatewaySelectorTest, LeavesARefusingGatewayDespiteItsTraffic) {
  accepting = {2};
  refusing = {1};
  input.has_received = true;
  run_for(6s);
  EXPECT_EQ(selector.get_gateway(), 2U);
}

TEST_F(GatewaySelectorTest, RepeatsALostProbeAfterAWithdrawal) {
  accepting = {2};
  input = {.candidates = {2}, .routed_gateway = 2, .has_sent = true, .has_received = true};
  run_for(400ms);
  refusing = {1};
  run_for(600ms);
  EXPECT_EQ(selector.get_gateway(), 2U);
}

TEST_F(GatewaySelectorTest, StaysAfterItsOwnOutage) {
  accepting = {};
  run_for(5s);
  accepting = {1, 2};
  run_for(5s);
  EXPECT_EQ(selector.get_gateway(), 1U);
}

TEST_F(GatewaySelectorTest, YieldsToARoutedGatewayWithoutSessions) {
  accepting = {};
  input = {.routed_gateway = 0, .has_sent = true};
  run_for(2s);
  EXPECT_TRUE(selector.is_bypassed());
  run_for(50s);
  EXPECT_TRUE(selector.is_idle());
}

class FormerGatewayTest : public GatewaySelectorTest {
 protected:
  /// Makes 1 the former gateway of 2, and then cuts both off.
  void start_outage(bool is_former_probed) {
    selector.forget_gateway();
    input = {.candidates = {1, 2}, .routed_gateway = 1, .has_sent = true};
    for (const std::set<GatewayId>& ids : {std::set<GatewayId>{1, 2}, {2}, {1, 2}}) {
      accepting = ids;
      run_for(3s);
    }
    ASSERT_EQ(selector.get_former_gateway().id, 1U);
    accepting = {};
    input = {.has_sent = true, .epoch = is_former_probed ? 1U : 0U};
    run_for(1400ms);
  }
};

TEST_F(FormerGatewayTest, DefaultRouteWithoutItsOfferEndsNoSession) {
  for (const bool is_former_probed : {true, false}) {
    for (const GatewayId id : {1, 2, 3}) {
      start_outage(is_former_probed);
      input.routed_gateway = id;
      run_for(5s);
      accepting = {1, 2};
      input.candidates = {1, 2};
      input.routed_gateway = 1;
      run_for(5s);
      EXPECT_EQ(selector.get_gateway(), 2U);
      EXPECT_EQ(selector.get_former_gateway().id, 1U);
    }
  }
}

TEST_F(FormerGatewayTest, YieldsToARouteThatStatesThatItHasNoSessions) {
  start_outage(true);
  input.routed_gateway = 3;
  input.needs_locator = true;
  run_for(kSelectorPollInterval);
  EXPECT_TRUE(selector.is_bypassed());
}

TEST_F(GatewaySelectorTest, OnlyAnAcceptanceReturnsToABypassedGateway) {
  accepting = {};
  input = {.routed_gateway = 0, .has_sent = true};
  run_for(2s);
  input.has_received = true;
  run_for(30s);
  EXPECT_TRUE(selector.is_bypassed());
  accepting = {1};
  run_for(5s);
  EXPECT_TRUE(selector.is_confirmed());
  EXPECT_FALSE(selector.is_bypassed());
}

TEST_F(GatewaySelectorTest, IdleSessionIsCheapAndEnds) {
  input.has_sent = false;
  run_for(10min);
  EXPECT_EQ(request_count, 0);
  ++input.epoch;
  run_for(10min);
  EXPECT_EQ(request_count, 1);
  run_for(2h);
  EXPECT_TRUE(selector.is_idle());
}

TEST_F(GatewaySelectorTest, IgnoresAReplyWithAnotherNonce) {
  selector.handle_reply(now, 1, {SessionMessageKind::kRefusal, false, 8});
  EXPECT_TRUE(selector.is_confirmed());
}

TEST_F(GatewaySelectorTest, QueuedFirstContactAsksOneOtherGatewayAtATime) {
  selector.forget_gateway();
  input = {.candidates = {1, 2, 3, 4}, .routed_gateway = 1, .has_sent = true, .is_first_contact = true};
  accepting = {3};
  request_counts.clear();
  run_for(3s);
  EXPECT_EQ(request_counts.size(), 1U);
  run_for(2800ms);
  EXPECT_EQ(request_counts.size(), 2U);
  run_for(1200ms);
  EXPECT_EQ(selector.get_gateway(), 3U);
}

class BusyGatewayTest : public GatewaySelectorTest {
 protected:
  void SetUp() override {
    selector = {false, 500};
    renewal_interval = kMaxRenewalInterval;
    input = {.candidates = {1, 2, 3, 4}, .routed_gateway = 1, .has_sent = true, .has_received = true};
    accepting = {1, 2, 3, 4};
    run_for(15min);
    request_counts.clear();
  }
};

TEST_F(BusyGatewayTest, ClientKeepsTheStatedInterval) {
  run_for(12min);
  EXPECT_EQ(request_counts, (std::map<GatewayId, int>{{1, 6}, {2, 2}}));
}

TEST_F(BusyGatewayTest, OneWayFlowIsProbedInTheKernel) {
  input.has_received = false;
  for (int count = 0; count < 600; ++count) {
    run_for(kSelectorPollInterval);
    selector.handle_kernel_reply();
  }
  EXPECT_EQ(request_counts[1], 1);
  EXPECT_EQ(selector.get_gateway(), 1U);
}

TEST_F(BusyGatewayTest, KernelReplyConfirmsNoSessionAfterARestart) {
  ++input.epoch;
  input.has_received = false;
  run_for(kSelectorPollInterval);
  EXPECT_EQ(request_counts[1], 1);
}

TEST_F(BusyGatewayTest, FailoverCostsOneRequestToTheStandby) {
  accepting = {2, 3, 4};
  input.has_received = false;
  run_for(1200ms);
  EXPECT_EQ(selector.get_gateway(), 2U);
  input.has_received = true;
  run_for(2s);
  request_counts.erase(1);
  EXPECT_EQ(request_counts, (std::map<GatewayId, int>{{2, 1}}));
}

TEST_F(BusyGatewayTest, FailoverPassesASilentStandby) {
  accepting = {3, 4};
  input.has_received = false;
  run_for(2400ms);
  EXPECT_EQ(selector.get_gateway(), 3U);
}

TEST_F(BusyGatewayTest, LateStandbyGetsARequestAtEverySecondPoll) {
  accepting = {};
  input.has_received = false;
  run_for(1400ms);
  EXPECT_EQ(request_counts[2], 3);
}

TEST_F(BusyGatewayTest, LateAnswersCauseFewRepetitions) {
  accepting = {};
  ++input.epoch;
  input.has_sent = input.has_received = false;
  run_for(40s);
  EXPECT_LE(request_counts[1], 5);
  EXPECT_FALSE(selector.has_failed(now));
}

TEST(Ipv4LeaseTable, AddressesAreDistinctBoundedAndEqualAfterARestart) {
  Ipv4LeaseTable table(NodeKey{1});
  std::set<std::uint32_t> addresses;
  for (std::uint64_t id = 1; id <= kMaxIpv4LeaseCount; ++id) {
    const std::uint32_t address = table.renew_lease({}, id)->address;
    EXPECT_TRUE(kIpv4LeaseSpace.contains(make_ipv4_host_prefix(address)));
    EXPECT_TRUE(addresses.insert(address).second);
  }
  EXPECT_EQ(table.renew_lease({}, kMaxIpv4LeaseCount + 1), nullptr);
  EXPECT_EQ(Ipv4LeaseTable(NodeKey{1}).renew_lease({}, 1)->address,
            table.renew_lease(Instant{1s}, 1)->address);
  EXPECT_NE(table.renew_lease(Instant{1h}, kMaxIpv4LeaseCount + 1), nullptr);
  EXPECT_TRUE(table.remove_expired_leases(Instant{kIpv4LeaseLifetime}));
  EXPECT_EQ(table.get_leases().size(), 2U);
}

}  // namespace
}  // namespace vento

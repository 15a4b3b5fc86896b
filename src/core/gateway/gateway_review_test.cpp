#include "gateway/gateway_review.hpp"

#include <gtest/gtest.h>

#include "base/random.hpp"
#include "gateway/client_table.hpp"

namespace vento {
namespace {

class GatewayReviewTest : public testing::Test {
 protected:
  struct Gateway {
    std::uint32_t cost = 2;
    std::uint32_t rate_kbit = 0;
    bool is_health_checked = true;
    bool sends_reports = true;
    bool is_draining = false;
    bool has_offer = true;
    ClientTable clients;
  };

  struct Home {
    GatewayReview review;
    GatewayReview::Input input;
  };

  void add_homes(std::size_t count, GatewayId gateway) {
    for (std::size_t index = 0; index < count; ++index)
      homes.push_back({GatewayReview(random.draw_below(1024)), {.gateway = gateway, .has_sent = true}});
  }

  /// Returns whether the answer makes the home change to `id`.
  bool exchange_messages(Home& home, GatewayId id, SessionUse use) {
    Gateway& gateway = gateways.at(id);
    SessionMessage message{.use = use};
    gateway.clients.record_request(&home - homes.data(), message, now + 45s);
    if (gateway.is_health_checked) message.echo_address.emplace();
    if (gateway.sends_reports)
      message.report = {gateway.rate_kbit, gateway.clients.get_load(), gateway.is_draining};
    return home.review.handle_acceptance(now, id, message);
  }

  void change_gateway(Home& home, GatewayId id) {
    home.input.former_gateway = std::exchange(home.input.gateway, id);
    exchange_messages(home, home.input.former_gateway, SessionUse::kConnections);
    exchange_messages(home, id, SessionUse::kSelected);
  }

  /// Returns the number of changes. Each home renews its session every 5 s.
  int run_for(Duration duration) {
    int change_count = 0;
    std::map<GatewayId, std::uint32_t> costs;
    for (const auto& [id, gateway] : gateways) {
      if (gateway.has_offer) costs[id] = gateway.cost;
    }
    for (Home& home : homes) home.input.costs = costs;
    for (const Instant end = now + duration; now < end; now += 1s) {
      for (Home& home : homes) {
        const std::optional<GatewayId> id = home.review.poll(now, home.input);
        if ((now.time_since_epoch() / 1s + (&home - homes.data())) % 5 == 0)
          exchange_messages(home, home.input.gateway, SessionUse::kSelected);
        if (!id || !exchange_messages(home, *id, SessionUse::kProbe)) continue;
        change_gateway(home, *id);
        ++change_count;
      }
    }
    return change_count;
  }

  Instant now{1h};
  Random random{1};
  std::map<GatewayId, Gateway> gateways{{1, {}}, {2, {}}};
  std::vector<Home> homes;
};

TEST_F(GatewayReviewTest, HomesFollowTheUplinkRatesAndThenStay) {
  gateways[1].rate_kbit = 10'000;
  gateways[2].rate_kbit = 1'000'000;
  add_homes(6, 1);
  add_homes(2, 2);
  EXPECT_EQ(run_for(70s), 6);
  EXPECT_EQ(gateways[2].clients.get_load(), 8U);
  EXPECT_EQ(run_for(1h), 0);
}

TEST_F(GatewayReviewTest, ManyHomesSpreadWithoutOscillation) {
  gateways[1].rate_kbit = 100'000;
  gateways[2].rate_kbit = 300'000;
  add_homes(1000, 1);
  const int change_count = run_for(2min);
  EXPECT_NEAR(gateways[2].clients.get_load(), 750, 75);
  EXPECT_EQ(change_count, gateways[2].clients.get_load());
  EXPECT_EQ(run_for(10min), 0);
}

TEST_F(GatewayReviewTest, ReturnToAFailingGatewayTakesLongerEachTime) {
  gateways[2].cost = 6;
  add_homes(1, 1);
  run_for(1min);
  for (const Duration hold : {30s, 60s, 120s, 240s}) {
    change_gateway(homes[0], 2);
    EXPECT_EQ(run_for(hold), 0);
    EXPECT_EQ(homes[0].review.get_reason(), "failover");
    EXPECT_EQ(run_for(32s), 1);
  }
}

TEST_F(GatewayReviewTest, NearerGatewayMustBeKnownToDeliver) {
  gateways[1].cost = 6;
  gateways[2].is_health_checked = false;
  add_homes(1, 1);
  EXPECT_EQ(run_for(1h), 0);
  add_homes(1, 2);
  EXPECT_EQ(run_for(6min), 1);
  homes[0].review.record_dead_line(now, 2);
  change_gateway(homes[0], 1);
  EXPECT_EQ(run_for(29min), 0);
  // The other home has left too.
  homes.pop_back();
  gateways[2].clients = {};
  EXPECT_EQ(run_for(10h), 0);
}

TEST_F(GatewayReviewTest, GatewayWithoutReportsCompetesOnlyByItsPath) {
  gateways[2].sends_reports = false;
  add_homes(100, 1);
  EXPECT_EQ(run_for(10min), 0);
  gateways[1].cost = 6;
  EXPECT_EQ(run_for(1min), 100);
}

TEST_F(GatewayReviewTest, ThirdGatewayDoesNotDisplaceConnectionsExceptInADrain) {
  gateways[1].cost = 6;
  gateways[3].has_offer = false;
  add_homes(1, 1);
  homes[0].input.former_gateway = 3;
  EXPECT_EQ(run_for(1h), 0);
  gateways[1].is_draining = true;
  gateways[1].has_offer = false;
  EXPECT_EQ(run_for(7s), 1);
  EXPECT_EQ(homes[0].review.get_reason(), "drained");
}

TEST_F(GatewayReviewTest, FlowsLeaveAFormerGatewayAfterFiveMinutesOfItsDrain) {
  add_homes(1, 2);
  Home& home = homes[0];
  home.input.former_gateway = 1;
  const auto is_overdue_after = [&](Duration duration, bool is_draining) {
    gateways[1].is_draining = is_draining;
    gateways[1].has_offer = !is_draining;
    exchange_messages(home, 1, SessionUse::kConnections);
    run_for(duration);
    return home.review.is_former_drain_overdue(now);
  };
  EXPECT_FALSE(is_overdue_after(1h, false));
  EXPECT_FALSE(is_overdue_after(4min, true));
  EXPECT_FALSE(is_overdue_after(1s, false));
  EXPECT_FALSE(is_overdue_after(4min, true));
  EXPECT_TRUE(is_overdue_after(1min, true));
}

TEST_F(GatewayReviewTest, ClientBehindASlowLinkDisplacesAnIdleFormerGateway) {
  gateways[1].cost = 500;
  gateways[3].has_offer = false;
  add_homes(1, 1);
  homes[0].input.former_gateway = 3;
  homes[0].input.has_former_traffic = true;
  EXPECT_EQ(run_for(10min), 0);
  homes[0].input.has_former_traffic = false;
  EXPECT_EQ(run_for(1min), 1);
}

TEST_F(GatewayReviewTest, ReasonNeedsNoPoll) {
  add_homes(1, 1);
  homes[0].review.set_gateway(now, 1);
  EXPECT_EQ(homes[0].review.get_reason(), "nearest");
  homes[0].review.set_gateway(now, 2);
  EXPECT_EQ(homes[0].review.get_reason(), "failover");
}

TEST(ClientTableTest, CountsEachActiveClientOnce) {
  ClientTable table;
  const Instant start{1h};
  table.record_request(1, {.is_ipv4 = false}, start + 45s);
  table.record_request(1, {.is_ipv4 = true}, start + 45s);
  table.record_request(2, {.use = SessionUse::kProbe}, start + 45s);
  table.record_request(3, {.use = SessionUse::kConnections}, start + 40s + 45s);
  EXPECT_EQ(table.get_load(), 1U);
  EXPECT_EQ(table.get_clients().size(), 2U);
  table.remove_expired_sessions(start + 1min);
  EXPECT_EQ(table.get_load(), 0U);
  EXPECT_EQ(table.get_clients().size(), 1U);
}

}  // namespace
}  // namespace vento

// Which links get rapid probes. All times are simulated.
#include "link/probe_budget.hpp"

#include <gtest/gtest.h>

#include "link/test_network.hpp"

namespace vento::link_test {
namespace {

using link_detail::Liveness;

/// Both ends of a fast link of a hub, which sends `packet_rate` user packets a second.
struct HubLink {
  explicit HubLink(std::int64_t packet_rate) {
    hub_policy = {.busy_until = packet_rate > 0 ? kNever : Instant::min(), .user_packet_rate = packet_rate};
    for (Liveness* end : {&hub, &neighbor}) {
      end->set_leaf_link(false);
      end->set_capacity(1'000'000, 1);
    }
    exchange_probes();
  }

  void exchange_probes() {
    for (const auto& [sender, receiver] : {std::pair{&hub, &neighbor}, {&neighbor, &hub}}) {
      receiver->record_reception(kNow, {.busy_interval = sender->get_advertised_interval(kNow),
                                        .min_probe_interval = sender->get_min_probe_interval(kNow)});
    }
  }

  static constexpr Instant kNow{1h};
  link_detail::ProbePolicy hub_policy;
  link_detail::ProbePolicy neighbor_policy;
  link_detail::LinkQuality quality{kNow, 1ms};
  Liveness hub{kNow, true, hub_policy, quality};
  Liveness neighbor{kNow, false, neighbor_policy, quality};
};

/// Returns the probe interval of each link, on which both ends must agree.
std::vector<Duration> allocate_intervals(const std::vector<std::int64_t>& packet_rates) {
  std::deque<HubLink> links;
  std::vector<Liveness*> hub_ends;
  hub_ends.reserve(packet_rates.size());
  for (const std::int64_t packet_rate : packet_rates)
    hub_ends.push_back(&links.emplace_back(packet_rate).hub);
  link_detail::allocate_probe_budget(HubLink::kNow, hub_ends);
  std::vector<Duration> intervals;
  for (HubLink& link : links) {
    link.exchange_probes();
    intervals.push_back(link.hub.get_busy_interval(HubLink::kNow));
    EXPECT_EQ(link.neighbor.get_busy_interval(HubLink::kNow), intervals.back());
  }
  return intervals;
}

TEST(ProbeBudget, TheIntervalFollowsTheTraffic) {
  EXPECT_EQ(allocate_intervals({1, 10, 20, 5000}), (std::vector<Duration>{100ms, 50ms, 36ms, 36ms}));
}

TEST(ProbeBudget, TheBusiestLinksGetItAndTheSumStaysWithinIt) {
  Random random(1);
  for (const std::size_t link_count : {5, 12, 30, 60, 75}) {
    std::vector<std::int64_t> packet_rates(link_count);
    std::ranges::generate(packet_rates, [&] { return 1 + random.draw_below(1000); });
    const std::vector<Duration> intervals = allocate_intervals(packet_rates);
    double exchange_rate = 0;
    for (const Duration interval : intervals) exchange_rate += 1.0s / interval;
    EXPECT_LE(exchange_rate, link_detail::kMaxExchangeRate + 1) << link_count;
    EXPECT_EQ(intervals[std::ranges::max_element(packet_rates) - packet_rates.begin()], 36ms) << link_count;
    EXPECT_LE(std::ranges::max(intervals), link_detail::kBusyProbeInterval);
  }
}

/// Three routers of the radio profile on one segment.
class SharedRadioTest : public testing::TestWithParam<int> {
 protected:
  SharedRadioTest() {
    network.run_for(1s);
    for (const Host& host : network.hosts) {
      for (const NeighborStatus& neighbor : host.link->get_neighbors())
        host.link->set_leaf_link(neighbor.id, false);
    }
    network.run_busy_for(20s + network.draw_duration(1s));
  }

  Network network{static_cast<std::uint64_t>(GetParam()), {.delay = 2ms, .rate_kbit = 30'000}, 3};
};
INSTANTIATE_TEST_SUITE_P(Seeds, SharedRadioTest, testing::Range(0, 6));

TEST_P(SharedRadioTest, OnlyTheCutLinkIsLateWithin100Milliseconds) {
  const Host& hidden = network.hosts[2];
  network.can_hear = [&](const Host& sender, const Host& receiver) {
    return &sender == &network.right || &receiver == &network.right;
  };
  network.run_for(100ms);
  for (const NeighborStatus& neighbor : network.left.link->get_neighbors())
    EXPECT_EQ(neighbor.info.is_late, neighbor.info.address == hidden.interface.link_local_address);
  EXPECT_EQ(network.right.link->get_counters().late_link_count, 0U);
}

TEST_P(SharedRadioTest, AGrowingQueueStartsNoBursts) {
  const auto run_with_queue = [&](Duration delay) {
    for (Host& host : network.hosts) host.queue_empty_at = std::max(host.queue_empty_at, network.now + delay);
    network.run_busy_for(1ms);
  };
  for (Duration delay{}; delay < 10ms; delay += 10us) run_with_queue(delay);
  run_with_queue(150ms);
  network.run_busy_for(200ms);
  for (const Host& host : network.hosts) EXPECT_EQ(host.link->get_counters().late_link_count, 0U);
}

TEST_P(SharedRadioTest, TheOnlyUplinkOfAHubGetsNoRapidProbes) {
  network.can_hear = [&](const Host& sender, const Host& receiver) {
    return &sender == &network.left || &receiver == &network.left;
  };
  network.run_busy_for(15s);
  for (const Host* host : {&network.left, &network.right}) {
    for (const NeighborStatus& neighbor : host->link->get_neighbors())
      host->link->set_leaf_link(neighbor.id,
                                neighbor.info.address != network.hosts[2].interface.link_local_address);
  }
  const LinkCounters& counters = network.hosts[2].link->get_counters();
  network.run_busy_for(2s);
  const std::uint64_t initial_count = counters.sent_packet_count;
  network.run_busy_for(10s);
  // Four probes, two hellos and the challenges to a former neighbor in each second.
  EXPECT_LT(counters.sent_packet_count - initial_count, 100U);
}

}  // namespace
}  // namespace vento::link_test

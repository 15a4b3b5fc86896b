// The parts of the simulator that run without the protocol core.
#include <gtest/gtest.h>

#include "sim/core_guard.hpp"
#include "sim/model_clock.hpp"
#include "sim/model_kernel.hpp"
#include "sim/model_network.hpp"
#include "sim/settings.hpp"

namespace vento::sim {
namespace {

TEST(Scheduler, OrdersByTimeThenPriorityThenCall) {
  Scheduler scheduler;
  std::string order;
  scheduler.schedule_action(2s, [&] { order += 'd'; });
  scheduler.schedule_action(1s, [&] { order += 'b'; });
  scheduler.schedule_action(1s, [&] { order += 'c'; });
  scheduler.schedule_priority_action(1s, [&] { order += 'a'; });
  scheduler.schedule_action(3s, [&] { order += 'e'; });
  scheduler.run_until(2s);
  EXPECT_EQ(order, "abcd");
}

TEST(Timer, FiresOnceAtItsLastDeadline) {
  Scheduler scheduler;
  std::vector<Duration> times;
  Timer timer(scheduler, [&] { times.push_back(scheduler.get_time()); });
  for (const Duration deadline : {5s, 1s, 9s, 5s}) timer.set_deadline(deadline);
  scheduler.run_until(10s);
  timer.set_deadline(11s);
  timer.set_deadline(Duration::max());
  scheduler.run_until(20s);
  EXPECT_EQ(times, std::vector<Duration>{5s});
}

TEST(ModelClock, DriftsUnderOnePercentAndNeverWakesEarly) {
  Random random(1);
  std::vector<Duration> elapsed_times;
  for (int index = 0; index < 1000; ++index) {
    const ModelClock clock(random);
    elapsed_times.push_back(clock.to_local(1000s) - clock.to_local(0s));
    const Instant deadline = clock.to_local(1s) + Duration(random.draw_below(1ULL << 46U));
    EXPECT_GE(clock.to_local(clock.to_simulated(deadline)), deadline);
    EXPECT_LT(clock.to_local(clock.to_simulated(deadline) - 1us), deadline);
    EXPECT_EQ(clock.to_simulated(kNever), Duration::max());
  }
  const auto [slowest, fastest] = std::ranges::minmax(elapsed_times);
  EXPECT_GT(fastest - slowest, slowest / 200);
  EXPECT_LT(fastest - slowest, slowest / 100);
}

TEST(ModelKernel, MatchesTheLongestPrefixLikeALinearSearch) {
  const Scheduler scheduler;
  const Recorder recorder(scheduler);
  ModelKernel kernel(0, recorder);
  Random random(1);
  const auto draw_prefix = [&](int level) {
    Prefix prefix{.network_id = 1 + random.draw_below(2)};
    while (prefix.level > level) prefix = prefix.get_child(random.draw_below(2));
    return prefix.to_ipv6();
  };
  for (InterfaceIndex index = 1; index < 500; ++index) {
    kernel.replace_route({draw_prefix(random.draw_below(kTopLevel + 1)), index});
    kernel.remove_route(draw_prefix(random.draw_below(kTopLevel + 1)));
    const Ipv6Prefix destination = draw_prefix(0);
    KernelRoute expected;
    for (const KernelRoute& route : kernel.get_routes()) {
      if (route.prefix.contains(destination) && route.prefix.length > expected.prefix.length)
        expected = route;
    }
    EXPECT_EQ(kernel.find_output_interface(destination.address), expected.interface_index);
  }
}

TEST(ModelKernel, AddsBeforeRemovingAndExpiresAtTheDeadline) {
  const Scheduler scheduler;
  Recorder recorder(scheduler);
  std::vector<std::pair<int, bool>> changes;
  recorder.add_observer([&](const RecordEntry& entry) {
    const auto& address = std::get<AddressEntry>(entry.body);
    changes.emplace_back(address.address[0], address.present);
  });
  ModelKernel kernel(0, recorder);
  kernel.set_locators(Instant(0s), {{.address = {1}, .deadline = Instant(5s)}});
  kernel.set_locators(Instant(1s), {{.address = {2}, .deadline = Instant(5s)}});
  kernel.expire_locators(Instant(5s - 1us));
  EXPECT_TRUE(kernel.has_address({2}));
  kernel.expire_locators(kernel.get_next_expiry());
  EXPECT_EQ(changes, (decltype(changes){{1, true}, {2, true}, {1, false}, {2, false}}));
}

TEST(ModelInterface, SerializesAtItsRateAndBoundsItsQueue) {
  const ScenarioLink link{.rate_kbit = 256, .delay_ms = 25};
  ModelInterface interface(link, Random(1));
  for (int count = 1; count <= 16; ++count) {
    EXPECT_EQ(interface.transmit_frame(0s, 1024, false).at(0),
              count * 32ms + 25ms + ModelInterface::kBaseLatency);
  }
  EXPECT_TRUE(interface.transmit_frame(0s, 1024, false).empty());
}

std::vector<Duration> collect_arrivals(const ScenarioLink& link, bool is_multicast) {
  ModelInterface interface(link, Random(1));
  std::vector<Duration> arrivals;
  for (int index = 0; index < 10000; ++index) {
    for (const Duration time : interface.transmit_frame(index * 1ms, 100, is_multicast))
      arrivals.push_back(time);
  }
  return arrivals;
}

TEST(ModelInterface, AppliesEachImpairment) {
  EXPECT_NEAR(collect_arrivals({.loss_percent = 10, .multicast_loss_percent = 50}, false).size(), 9000, 150);
  EXPECT_NEAR(collect_arrivals({.loss_percent = 10, .multicast_loss_percent = 50}, true).size(), 4500, 200);
  EXPECT_NEAR(collect_arrivals({.duplicate_percent = 10}, false).size(), 11000, 150);
  EXPECT_TRUE(std::ranges::is_sorted(collect_arrivals({.delay_ms = 5}, false)));
  EXPECT_FALSE(std::ranges::is_sorted(collect_arrivals({.reorder_percent = 5}, false)));
}

struct CountingListener : NetworkListener {
  void handle_packet(ReceivedPacket /*packet*/) override { ++packet_count; }
  void handle_carrier_change(InterfaceIndex /*index*/) override { ++carrier_change_count; }

  int packet_count = 0;
  int carrier_change_count = 0;
};

TEST(ModelNetwork, AppliesLinkOperationsPerDirection) {
  const Scenario scenario{.nodes = {{0}, {1}}, .links = {{0, 1}}};
  Executor executor(1, 1ms);
  ModelNetwork network(scenario, 1, executor);
  // Returns the packets that nodes 0 and 1 receive, and the carrier changes of both.
  const auto exchange_packets_after = [&](OperationKind kind, bool one_way) {
    std::array<CountingListener, 2> listeners;
    for (const NodeIndex node : {0, 1}) network.set_listener(node, listeners[node]);
    network.apply_operation({kind, {}, {{0, 1}}, one_way});
    for (const NodeIndex node : {0, 1})
      network.send_packet(node, {1, get_link_local_address(1 - node), {42}});
    executor.run_until(executor.get_time() + 1s);
    return std::array{listeners[0].packet_count, listeners[1].packet_count,
                      listeners[0].carrier_change_count + listeners[1].carrier_change_count};
  };
  EXPECT_EQ(exchange_packets_after(OperationKind::kLinkCut, true), (std::array{0, 1, 0}));
  EXPECT_EQ(exchange_packets_after(OperationKind::kLinkCut, false), (std::array{0, 0, 0}));
  EXPECT_EQ(exchange_packets_after(OperationKind::kLinkDown, false), (std::array{0, 0, 2}));
  EXPECT_EQ(exchange_packets_after(OperationKind::kLinkUp, false), (std::array{1, 1, 2}));
}

TEST(SpinDetector, ReportsBusyLoopsButNotLoad) {
  const auto detects_spin = [](Duration interval, bool is_due_again) {
    SpinDetector detector;
    for (Duration now{}; now < 100s; now += interval) {
      if (!detector.count_poll(now, is_due_again, 2).empty()) return true;
    }
    return false;
  };
  EXPECT_FALSE(detects_spin(1ms, false));
  EXPECT_TRUE(detects_spin(1ms, true));
  EXPECT_TRUE(detects_spin(300us, false));
}

TEST(RunInput, SurvivesItsFileForm) {
  const RunInput input{
      {.nodes = {{7}}, .duration = 1s},
      {.seed = 9, .group_sizes = {4, 3, 2, 1, 1, 1}, .lease_duration = 20s, .max_expiry_delay = 500ms}};
  EXPECT_EQ(format_run_input(parse_run_input(format_run_input(input))), format_run_input(input));
  EXPECT_THROW(parse_run_input(R"({"nodes": [{"id": 0}], "links": [], "simulator": {"group_sizes": [0]}})"),
               InputError);
}

}  // namespace
}  // namespace vento::sim

// Prints the figures in docs/links.md: simulated times over 1,000 seeds, then the memory and CPU time of a
// hub.
#include <fmt/format.h>
#include <malloc.h>

#include "link/test_network.hpp"

namespace vento::link_test {
namespace {

constexpr std::size_t kSeedCount = 1000;
/// Above the seeds of the unit tests.
constexpr std::uint64_t kFirstSeed = 1000;

void print_row(std::string_view name, const Conditions& conditions,
               const std::function<double(Network&)>& measure) {
  std::vector<double> values;
  for (std::size_t index = 0; index < kSeedCount; ++index) {
    Network network(kFirstSeed + index, conditions);
    values.push_back(measure(network));
  }
  std::sort(values.begin(), values.end());
  fmt::print("| {} | {:.0f} | {:.0f} | {:.0f} |\n", name, values[kSeedCount / 2],
             values[kSeedCount * 99 / 100], values.back());
}

double to_milliseconds(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

double measure_first_message(Network& network) {
  const Instant start = network.now;
  network.run_until(1min, [&] { return network.left.neighbor != 0; });
  network.left.send_messages(Priority::kControl, 1, 100);
  network.wait_for_messages(network.right, Priority::kControl, 1, 1min);
  return to_milliseconds(network.now - start);
}

double measure_requests(Network& network) {
  network.wait_for_adjacency();
  const Instant start = network.now;
  network.right.echoes_messages = true;
  for (std::size_t count = 1; count <= 10; ++count) {
    network.left.send_messages(Priority::kControl, 1, 60);
    network.wait_for_messages(network.left, Priority::kControl, count, 1min);
  }
  return to_milliseconds(network.now - start);
}

double measure_transfer(Network& network, std::size_t kilobyte_count) {
  network.wait_for_adjacency();
  const Instant start = network.now;
  network.left.send_messages(Priority::kRouting, kilobyte_count, 1000);
  network.wait_for_messages(network.right, Priority::kRouting, kilobyte_count, 10min);
  return to_milliseconds(network.now - start);
}

/// Offers 50 kB over 2 s while each process stalls for up to 100 ms, and up to 50 ms before it sends.
double measure_overloaded_host(Network& network) {
  network.wait_for_adjacency();
  const Instant start = network.now;
  constexpr std::size_t kMessageCount = 500;
  for (std::size_t index = 0; network.right.messages[Priority::kRouting].size() < kMessageCount; ++index) {
    network.left.send_messages(Priority::kRouting, index < kMessageCount ? 1 : 0, 100);
    network.run_for(4ms);
    for (Host& host : network.hosts) {
      if (host.stalled_until < network.now) {
        host.send_delay = network.draw_duration(50ms);
        host.stalled_until = network.now + network.draw_duration(100ms);
      }
    }
  }
  return to_milliseconds(network.now - start);
}

double measure_cut(Network& network, bool is_busy) {
  for (Host& host : network.hosts) {
    host.config.max_stall_time = get_max_stall_time(300s);
    network.restart_host(host);
  }
  network.run_for(10s + network.draw_duration(10s));
  network.run_busy_for(is_busy ? 3s + network.draw_duration(1s) : 0s);
  network.set_loss(100);
  const Instant start = network.now;
  network.wait_for_failure(1min);
  return to_milliseconds(network.now - start);
}

double measure_heal(Network& network) {
  measure_cut(network, false);
  network.run_for(network.draw_duration(90s));
  network.set_loss(0);
  return measure_first_message(network);
}

double measure_bytes(Network& network, Duration duration) {
  const std::uint64_t initial_count = network.left.link->get_counters().sent_byte_count;
  network.run_for(duration);
  return static_cast<double>(network.left.link->get_counters().sent_byte_count - initial_count);
}

double measure_idle_rate(Network& network) {
  network.run_for(10s);
  return measure_bytes(network, 100s) / 100;
}

double count_flaps(Network& network) {
  network.run_busy_for(10min);
  return network.left.down_count;
}

void print_table() {
  const Conditions fast{.rate_kbit = 100'000};
  fmt::print("| Measure | Median | p99 | Worst |\n|---|--:|--:|--:|\n");
  print_row("Bridge: carrier-up to first message, ms", kBridge, measure_first_message);
  print_row("Bridge: 10 sequential requests, ms", kBridge, measure_requests);
  print_row("Bridge: 4 kB transfer, ms", kBridge,
            [](Network& network) { return measure_transfer(network, 4); });
  print_row("Bridge: bytes per direction in the first 5 s", kBridge,
            [](Network& network) { return measure_bytes(network, 5s); });
  print_row("Bridge: idle B/s per direction", kBridge, measure_idle_rate);
  print_row("Fast: idle B/s per direction", fast, measure_idle_rate);
  print_row("Fast: first 200 kB, ms", fast, [](Network& network) { return measure_transfer(network, 200); });
  print_row("Fast: 50 kB offered over 2 s, with process stalls of up to 100 ms, ms", fast,
            measure_overloaded_host);
  print_row("Fast: silent cut ends the adjacency, busy, ms", fast,
            [](Network& network) { return measure_cut(network, true); });
  print_row("Fast: silent cut ends the adjacency, idle, ms", fast,
            [](Network& network) { return measure_cut(network, false); });
  print_row("Fast: end of a cut of up to 90 s to first message, ms", fast, measure_heal);
  print_row("89% multicast loss: carrier-up to first message, ms", {.multicast_loss_percent = 89},
            measure_first_message);
  print_row("30% loss: adjacency failures in 10 busy minutes", {.loss_percent = 30}, count_flaps);
}

/// Passes the packets that `sender` has due to `receiver` without delay, and returns their count.
std::size_t transfer_packets(Instant now, const Host& sender, const Host& receiver) {
  std::vector<Packet> packets;
  sender.link->poll(now, packets);
  for (const Packet& packet : packets) {
    receiver.link->receive_packet(now, packet.interface_index, sender.interface.link_local_address,
                                  packet.payload);
  }
  return packets.size();
}

void print_hub_cost() {
  constexpr InterfaceIndex kNeighborCount = 600;
  Network network(kFirstSeed);
  const std::size_t initial_heap_size = mallinfo2().uordblks;
  for (Host& host : network.hosts) {
    for (host.interface.index = 1; host.interface.index <= kNeighborCount; ++host.interface.index) {
      host.link->set_interface(network.now, host.interface);
    }
  }
  std::size_t packet_count = 0;
  const auto start = std::chrono::steady_clock::now();
  for (Instant now = network.now; now < network.now + 1h;
       now = std::min(network.left.link->get_next_deadline(), network.right.link->get_next_deadline())) {
    packet_count += transfer_packets(now, network.left, network.right);
    packet_count += transfer_packets(now, network.right, network.left);
  }
  fmt::print(
      "\n{} neighbors: {} heap bytes per neighbor and its interface, {} ns to send and receive one idle "
      "packet\n",
      network.left.link->get_counters().neighbor_up_count,
      (mallinfo2().uordblks - initial_heap_size) / kNeighborCount / 2,
      (std::chrono::steady_clock::now() - start) / 1ns / std::max<std::size_t>(packet_count, 1));
}

}  // namespace
}  // namespace vento::link_test

int main() {
  vento::link_test::print_table();
  vento::link_test::print_hub_cost();
}

// Usage: first_packet_bench SCENARIO SEED LOOKUPS_PER_S [THREAD_COUNT]
// Simulates SCENARIO without a CPU limit in the cold start. From 8 s after time 0 until 4 s before the end,
// random nodes send first packets to random stable addresses. Prints their delays, less 30 ms, in round trips
// of the idle path.
#include <fmt/core.h>

#include "sim/simulation.hpp"

namespace vento::sim {
namespace {

class FirstPacketSender {
 public:
  FirstPacketSender(Simulation& simulation, std::uint64_t seed, double rate_per_s)
      : simulation_(simulation),
        mesh_(simulation.get_mesh()),
        random_(seed),
        interval_(std::llround(1e6 / rate_per_s)) {
    timer_.set_deadline(1s);
  }

  void print_results() {
    std::ranges::sort(ratios_);
    const auto get_percentile = [&](std::size_t percent) {
      return ratios_.at((ratios_.size() - 1) * percent / 100);
    };
    fmt::print(
        "{} first packets, {} failed; round trips: p50 {:.2f}, p90 {:.2f}, p99 {:.2f}; mean round trip "
        "{:.0f} ms\n",
        ratios_.size(), failure_count_, get_percentile(50), get_percentile(90), get_percentile(99),
        total_round_trip_ms_ / static_cast<double>(ratios_.size()));
  }

 private:
  struct Contact {
    NodeIndex source = 0;
    NodeIndex target = 0;
    Duration start_time{};
  };

  [[nodiscard]] bool has_route(const Contact& contact) const {
    const Ipv6Address address = get_stable_address(mesh_.get_host(contact.target).get_tunnel().get_id());
    return mesh_.get_host(contact.source).get_tunnel().find_locator(address).has_value();
  }

  /// Returns the delay of a small packet on the idle path.
  [[nodiscard]] double compute_path_delay_ms(NodeIndex source, NodeIndex target) const {
    constexpr double kPacketBits = 8 * 200;
    const Ipv6Address locator = mesh_.get_host(target).get_kernel().get_locators().at(0).address;
    double delay_ms = 0;
    for (std::size_t hop_count = 0; source != target; ++hop_count) {
      const InterfaceIndex index = mesh_.get_host(source).get_kernel().find_output_interface(locator);
      if (index == 0 || hop_count > kMaxPathLength) throw std::runtime_error("the mesh is not settled");
      const Port& port = mesh_.get_network().get_port(source, index);
      const ScenarioLink& link = mesh_.get_scenario().links[port.link];
      delay_ms += link.delay_ms + (link.rate_kbit > 0 ? kPacketBits / link.rate_kbit : 0);
      source = port.peer;
    }
    return delay_ms;
  }

  /// Returns true if `contact` has ended.
  bool poll_contact(const Contact& contact) {
    constexpr double kAllowanceMs = 30;
    const Duration age = mesh_.get_time() - contact.start_time;
    if (!has_route(contact) && age < kLookupTimeout) return false;
    if (!has_route(contact)) ++failure_count_;
    const double forward_ms = compute_path_delay_ms(contact.source, contact.target);
    const double round_trip_ms = forward_ms + compute_path_delay_ms(contact.target, contact.source);
    ratios_.push_back((std::chrono::duration<double, std::milli>(age).count() + forward_ms - kAllowanceMs) /
                      round_trip_ms);
    total_round_trip_ms_ += round_trip_ms;
    return true;
  }

  void poll() {
    const Duration now = mesh_.get_time();
    const Duration time_zero = simulation_.get_time_zero().value_or(now);
    std::erase_if(contacts_, [this](const Contact& contact) { return poll_contact(contact); });
    next_contact_ = std::max(next_contact_, time_zero + 8s);
    for (; next_contact_ <= std::min(now, time_zero + mesh_.get_scenario().duration - 4s);
         next_contact_ += interval_) {
      const auto draw_node = [this] {
        return static_cast<NodeIndex>(random_.draw_below(mesh_.get_hosts().size()));
      };
      const Contact contact{draw_node(), draw_node(), now};
      if (contact.source == contact.target || has_route(contact)) continue;
      Host& host = mesh_.get_host(contact.source);
      host.capture_packet({.source = host.get_tunnel().get_id(),
                           .destination = mesh_.get_host(contact.target).get_tunnel().get_id()});
      contacts_.push_back(contact);
    }
    timer_.set_deadline(now + (now < time_zero + 7s ? 100ms : 1ms));
  }

  Simulation& simulation_;
  Mesh& mesh_;
  Random random_;
  Duration interval_;
  Duration next_contact_{};
  std::vector<Contact> contacts_;
  std::vector<double> ratios_;
  double total_round_trip_ms_ = 0;
  std::size_t failure_count_ = 0;
  Timer timer_{mesh_.get_scheduler(), [this] { poll(); }};
};

int run_benchmark(const std::vector<std::string>& arguments) {
  RunInput input = load_run_input(arguments.at(1));
  const std::uint64_t seed = input.settings.seed = std::stoull(arguments.at(2));
  input.settings.has_unlimited_cold_start = true;
  if (arguments.size() > 4) input.settings.thread_count = std::stoul(arguments[4]);
  Simulation simulation(std::move(input));
  FirstPacketSender sender(simulation, seed, std::stod(arguments.at(3)));
  const Report report = simulation.run_scenario();
  sender.print_results();
  return report.at("passed") ? 0 : 1;
}

}  // namespace
}  // namespace vento::sim

int main(int argument_count, char** arguments) {
  try {
    return vento::sim::run_benchmark({arguments, arguments + argument_count});
  } catch (const std::exception& error) {
    fmt::print(stderr, "usage: first_packet_bench SCENARIO SEED LOOKUPS_PER_S [THREAD_COUNT]: {}\n",
               error.what());
    return 2;
  }
}

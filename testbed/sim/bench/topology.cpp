// Usage: topology_bench SCENARIO SEED START_S [THREAD_COUNT]
// Simulates SCENARIO with names and host reports, and without a CPU limit in the cold start. From START_S
// after time 0, one node after another collects the topology, and then resolves the name of the first node. A
// START_S beyond the duration gives the figures without either.
#include <fmt/core.h>

#include "names/name_service.hpp"
#include "sim/simulation.hpp"
#include "topology/topology_collector.hpp"

namespace vento::sim {
namespace {

class Operator {
 public:
  Operator(Simulation& simulation, Duration delay)
      : simulation_(simulation), mesh_(simulation.get_mesh()), delay_(delay) {
    timer_.set_deadline(Mesh::kStartInterval + kPollInterval);
  }

 private:
  enum class State : std::uint8_t { kNaming, kWaiting, kCollecting, kResolving };
  static constexpr Duration kPollInterval = 50ms;

  void set_host_names() {
    for (NodeIndex index = 0; index < mesh_.get_hosts().size(); ++index) {
      if (!mesh_.get_host(index).is_running()) continue;
      mesh_.get_host(index).run_command([index](Node& node) {
        node.get_name_service().set_host_name(fmt::format("router-{}", index));
        node.get_host_report() = {"0.4.0", 12, StableId{1} << 55, false, Location{13'546'420, 18'919'000}};
      });
    }
  }

  /// Returns true when the step of the current state has ended.
  bool poll_step(Node& node, Instant now) {
    const double elapsed_s = std::chrono::duration<double>(mesh_.get_time() - step_start_).count();
    if (state_ == State::kNaming) {
      set_host_names();
    } else if (state_ == State::kWaiting) {
      if (mesh_.get_time() < simulation_.get_time_zero().value_or(mesh_.get_time() + 1h) + delay_)
        return false;
      std::int64_t rate = 0;
      for (const NeighborStatus& neighbor : node.get_link_layer().get_neighbors())
        rate = std::max(rate, neighbor.cost_rate);
      fmt::print("the collector's fastest link has {} kbit/s\n", rate / 125);
      node.get_topology_collector().start_collection(now);
    } else if (state_ == State::kCollecting) {
      const auto progress = node.get_topology_collector().read_progress(now);
      if (!progress) return false;
      if (progress->is_complete || ++poll_count_ % (5s / kPollInterval) == 0) {
        fmt::print("{} of {} nodes {} {:.1f} s\n", progress->graph->get_reports().size(),
                   mesh_.get_hosts().size(), progress->is_complete ? "in" : "after", elapsed_s);
        std::fflush(stdout);
      }
      if (!progress->is_complete) return false;
    } else {
      const NameResolution resolution = node.get_name_service().resolve_name(now, "router-0");
      if (resolution.state == NameResolution::State::kPending) return false;
      fmt::print("{} owner of the name in {:.2f} s\n", resolution.nodes.size(), elapsed_s);
    }
    return true;
  }

  void poll() {
    Host& host =
        mesh_.get_host(mesh_.get_hosts().size() - 1 - collection_count_ * 997 % mesh_.get_hosts().size());
    host.run_command([&](Node& node) {
      if (!poll_step(node, host.get_local_time())) return;
      const bool is_done = state_ == State::kResolving;
      if (is_done) ++collection_count_;
      state_ = is_done ? State::kWaiting : static_cast<State>(static_cast<int>(state_) + 1);
      step_start_ = mesh_.get_time();
    });
    timer_.set_deadline(mesh_.get_time() + kPollInterval);
  }

  Simulation& simulation_;
  Mesh& mesh_;
  Duration delay_;
  State state_ = State::kNaming;
  Duration step_start_{};
  int poll_count_ = 0;
  std::size_t collection_count_ = 0;
  Timer timer_{mesh_.get_scheduler(), [this] { poll(); }};
};

int run_benchmark(const std::vector<std::string>& arguments) {
  RunInput input = load_run_input(arguments.at(1));
  input.settings.has_unlimited_cold_start = true;
  input.settings.seed = std::stoull(arguments.at(2));
  if (arguments.size() > 4) input.settings.thread_count = std::stoul(arguments[4]);
  Simulation simulation(std::move(input));
  Operator client(simulation, std::chrono::milliseconds(std::llround(1000 * std::stod(arguments.at(3)))));
  const Report report = simulation.run_scenario();
  for (const char* key : {"passed", "reachable_s", "settled_s", "renumbered_count",
                          "undelivered_packet_count", "max_outage_s", "stable_max_outage_s"})
    fmt::print("{} {}\n", key, report.value(key, Report()).dump());
  return 0;
}

}  // namespace
}  // namespace vento::sim

int main(int argument_count, char** arguments) {
  try {
    return vento::sim::run_benchmark({arguments, arguments + argument_count});
  } catch (const std::exception& error) {
    fmt::print(stderr, "usage: topology_bench SCENARIO SEED START_S [THREAD_COUNT]: {}\n", error.what());
    return 2;
  }
}

// vento-lab-traffic sends and receives the flows and probes of all nodes on this host. Its input carries the
// recorder's `address` and `stable_address` lines and the lab's `running`, `time_zero` and `end` commands.
#include <thread>

#include "traffic/flow_generator.hpp"
#include "traffic/locator_exchange.hpp"
#include "traffic/prober.hpp"
#include "traffic/upstream_server.hpp"

namespace vento::lab {
namespace {

using namespace std::chrono_literals;

constexpr std::chrono::milliseconds kFlowInterval = 1ms;

enum class Phase : std::uint8_t { kColdStart, kScenario, kEnded };

void run_traffic(Worker& worker) {
  LocatorTable locators;
  // First, because the others leave the host's namespace.
  LocatorExchange exchange(worker, locators);
  FlowGenerator flows(worker, locators);
  Prober prober(worker, locators);
  std::optional<UpstreamServer> upstream;
  if (!worker.get_config().at("upstream_namespace").is_null()) upstream.emplace(worker);
  Phase phase = Phase::kColdStart;
  worker.wait_for_origin();

  if (worker.get_config().at("has_flows")) {
    worker.schedule_periodic(kFlowInterval, [&] {
      if (phase != Phase::kScenario) return;
      const auto start = std::chrono::steady_clock::now();
      flows.send_due_packets(worker.get_time());
      // Packets that arrive meanwhile are read together, and wake no thread.
      std::this_thread::sleep_until(start + kFlowInterval);
    });
  }
  worker.schedule_periodic(1ms * worker.get_config().at("probe_interval_ms").get<int>(), [&] {
    if (phase != Phase::kEnded) prober.probe_next_pair();
  });
  worker.schedule_periodic(5ms, [&] {
    if (phase == Phase::kScenario) prober.probe_movers();
  });
  worker.schedule_periodic(200ms, [&] {
    flows.write_counts();
    prober.write_results();
  });
  worker.schedule_periodic(1s, [&] { exchange.publish_all_locators(); });

  worker.run_event_loop([&](const Json& command) {
    const std::string type = command.at("type");
    if (type == "address") {
      locators.update_address(command.at("node"), parse_address(command.at("address")).value(),
                              command.at("present"), command.at("preferred"), command.at("t"));
      exchange.publish_locator(command.at("node"));
    } else if (type == "stable_address") {
      locators.set_stable_address(command.at("node"), parse_address(command.at("address")).value());
      exchange.publish_locator(command.at("node"));
    } else if (type == "running") {
      prober.set_running(command.at("node"), command.at("running"));
    } else if (type == "time_zero") {
      phase = Phase::kScenario;
      flows.start_flows(worker.get_time());
    } else if (type == "end") {
      phase = Phase::kEnded;
    }
  });
  flows.write_counts();
  prober.write_results();
}

}  // namespace
}  // namespace vento::lab

int main() { return vento::lab::run_worker(vento::lab::run_traffic); }

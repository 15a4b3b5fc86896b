// Round-trip probes: between sampled pairs throughout the run, and to every mover after time 0.
#pragma once

#include <random>
#include <set>

#include "support/line_writer.hpp"
#include "traffic/locator_table.hpp"
#include "traffic/node_sockets.hpp"

namespace vento::lab {

class Prober {
 public:
  Prober(Worker& worker, const LocatorTable& locators);

  /// Only running nodes send probes and count as movers.
  void set_running(ScenarioNodeId node, bool is_running);
  void probe_next_pair();
  /// Sends the rounds that have become due since the previous call. The movers take turns.
  void probe_movers();
  /// Records the rounds that were answered or have timed out.
  void write_results();

 private:
  struct Round {
    const char* type;
    double sent_s;
    ScenarioNodeId source;
    ScenarioNodeId target;
    bool is_answered = false;
  };

  std::optional<ScenarioNodeId> choose_source(ScenarioNodeId mover);
  void send_round(const char* type, ScenarioNodeId source, ScenarioNodeId target,
                  const std::vector<Ipv6Address>& destinations);
  void handle_payload(const Payload& payload);

  const Worker& worker_;
  const LocatorTable& locators_;
  LineWriter record_;
  NodeSockets sockets_;
  double timeout_s_;
  double max_mover_rounds_per_s_;
  /// The time of the first call of probe_movers.
  double time_zero_s_ = std::numeric_limits<double>::infinity();
  double last_mover_call_s_ = 0;
  double due_round_count_ = 0;
  std::vector<std::pair<ScenarioNodeId, ScenarioNodeId>> pairs_;
  std::vector<ScenarioNodeId> nodes_;
  std::set<ScenarioNodeId> running_nodes_;
  std::map<std::uint64_t, Round> pending_rounds_;
  std::set<std::uint64_t> expired_rounds_;
  /// Expired rounds that were answered since the previous call of write_results.
  std::uint64_t late_round_count_ = 0;
  std::uint64_t round_count_ = 0;
  std::size_t pair_cursor_ = 0;
  ScenarioNodeId last_mover_ = 0;
  std::mt19937_64 generator_{std::random_device{}()};
};

}  // namespace vento::lab

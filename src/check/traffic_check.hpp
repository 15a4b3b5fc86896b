// `traffic_continuity`: flow loss, outages and mover probes.
//
// A lost packet is *outage* if a fault broke its flow's path or its ends were not yet routed; otherwise it is
// *loss*. A fault can hit a packet in flight, so entries wait in a queue before they are classified.
#pragma once

#include <deque>

#include "check/convergence_check.hpp"
#include "check/split_check.hpp"

namespace vento {

class TrafficCheck {
 public:
  TrafficCheck(const CheckContext& context, const ConvergenceCheck& convergence, const SplitCheck& splits);

  /// Opens or extends the migration window.
  void record_migration_activity() { last_migration_activity_ = context_.clock.now; }
  /// Finds the flows whose path is broken. Must be called both before and after an operation.
  void inspect_paths();
  void add_packets(const FlowEntry& entry);
  void add_mover_probe(const MoverProbeEntry& probe);
  void check_deadlines();
  void finish_run(Report& report);

 private:
  struct LossCounter {
    std::uint64_t sent_count = 0;
    std::uint64_t lost_count = 0;
    Duration first_loss_time{};
    std::string first_loss_walk;

    [[nodiscard]] double get_loss_percent() const;
  };

  struct FlowState {
    bool was_connected = true;
    LossCounter during_migration;
    LossCounter outside_migration;
    /// When the path last used a failed link or a node that was not running.
    Duration last_broken_time = kDistantPast;
    /// When the ends were last disconnected; reset by a delivery, or once all pairs have routes.
    Duration last_disconnected_time{};
    std::optional<Duration> outage_start;
    Duration max_outage{};
    std::uint64_t outage_packet_count = 0;
  };

  struct QueuedPackets {
    Duration time{};
    FlowEntry entry;
    bool is_during_migration = false;
    bool is_connected = false;
    /// Set only if packets were lost and no outage explained it at `time`.
    std::string walk;
  };

  struct UnansweredProbe {
    Duration time{};
    MoverProbeEntry probe;
    std::string walks;
  };

  void inspect_path(std::size_t flow);
  [[nodiscard]] bool is_outage(std::size_t flow, Duration send_time) const;
  void classify_packets(const QueuedPackets& packets);
  void classify_entries_before(Duration time);
  void check_loss(const ScenarioFlow& flow, const LossCounter& counter, std::string_view period);

  CheckContext context_;
  const ConvergenceCheck& convergence_;
  const SplitCheck& splits_;
  std::vector<FlowState> flows_;
  std::deque<QueuedPackets> queued_packets_;
  std::deque<UnansweredProbe> unanswered_probes_;
  Duration last_migration_activity_ = kDistantPast;
  std::uint64_t mover_probe_count_ = 0;
  std::uint64_t mover_probe_failure_count_ = 0;
};

}  // namespace vento

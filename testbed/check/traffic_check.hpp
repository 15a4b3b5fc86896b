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
  TrafficCheck(const CheckContext& context, const ConvergenceCheck& convergence, const SplitCheck& splits,
               AddressKind address_kind);

  /// Opens or extends the migration window.
  void record_migration_activity();
  /// Finds the flows whose path is broken. Must be called both before and after an operation.
  void inspect_paths();
  void add_packets(FlowEntry entry);
  void add_mover_probe(const MoverProbeEntry& probe);
  void check_deadlines();
  void finish_run(Report& report);

 private:
  struct LossCounter {
    std::uint64_t sent_count = 0;
    std::uint64_t lost_count = 0;
    Duration first_loss_time{};
    std::string first_loss_walk;

    void add_counts(const LossCounter& other);
    [[nodiscard]] double get_loss_percent() const;
  };

  struct FlowState {
    bool has_started = false;
    bool has_delivered = false;
    bool was_connected = true;
    /// The open migration window, the closed one with the highest loss, and the sum of the closed ones.
    LossCounter current_window;
    LossCounter worst_window;
    LossCounter during_migration;
    std::size_t window_index = 0;
    LossCounter outside_migration;
    /// When the path last used a failed link or a node that was not running.
    Duration last_broken_time = kDistantPast;
    /// When the ends were last disconnected; reset by a delivery, or for locators once all pairs have routes.
    Duration last_disconnected_time{};
    /// Since when all packets have been delivered, over a path that no fault affects.
    std::optional<Duration> delivery_start;
    /// Faults before this time explain no further loss.
    Duration recovery_time = kDistantPast;
    std::optional<Duration> outage_start;
    /// Since when every packet is missing, for whatever reason.
    std::optional<Duration> gap_start;
    Duration max_outage{};
    std::uint64_t outage_packet_count = 0;

    void close_window();
  };

  struct QueuedPackets {
    Duration time{};
    FlowEntry entry;
    bool is_during_migration = false;
    std::size_t window_index = 0;
    bool is_connected = false;
    /// Set only if packets were lost and no outage explained it at `time`.
    std::string walk;
  };

  struct UnansweredProbe {
    Duration time{};
    MoverProbeEntry probe;
    std::string walks;
    /// Faults before this time do not explain the failure.
    Duration recovery_time = kDistantPast;
  };

  void inspect_path(std::size_t flow);
  [[nodiscard]] bool is_window_open() const;
  /// True if an unrepaired split affects either node, or a walk from `source` to `target` has a failed hop.
  [[nodiscard]] bool is_path_affected(NodeIndex source, NodeIndex target) const;
  [[nodiscard]] Duration get_last_disruption_time(std::size_t flow) const;
  void update_recovery(const FlowEntry& entry);
  [[nodiscard]] bool is_outage(std::size_t flow, Duration send_time) const;
  void classify_packets(const QueuedPackets& packets);
  void classify_entries_before(Duration time);
  void check_loss(const ScenarioFlow& flow, const LossCounter& counter, std::string_view period);

  CheckContext context_;
  const ConvergenceCheck& convergence_;
  const SplitCheck& splits_;
  bool is_stable_;
  std::vector<FlowState> flows_;
  std::deque<QueuedPackets> queued_packets_;
  std::deque<UnansweredProbe> unanswered_probes_;
  Duration last_migration_activity_ = kDistantPast;
  std::size_t window_index_ = 0;
  /// By source and target: the last answered probe after a fault, over paths that the fault does not affect.
  std::map<std::pair<NodeIndex, NodeIndex>, Duration> answer_times_;
  std::uint64_t mover_probe_count_ = 0;
  std::uint64_t mover_probe_failure_count_ = 0;
};

}  // namespace vento

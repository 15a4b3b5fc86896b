// Delivery between connected nodes, without exemptions, and the time limits of an outage.
//
// An outage is a sequence of lost packets of one flow whose ends are connected. Its time limit counts from
// its start, or from a later fault on the flow's path or in the groups of its ends.
#pragma once

#include "check/split_check.hpp"

namespace vento {

class OutageCheck {
 public:
  OutageCheck(const CheckContext& context, const SplitCheck& splits);

  /// Must precede an operation.
  void record_link_loads();
  /// Both must follow an operation that changed `node` or `link`.
  void record_node_fault(NodeIndex node);
  void record_link_fault(LinkIndex link, OperationKind kind);
  /// Attributes the recorded faults to the flows. Must follow an operation.
  void finish_operation();
  /// Must follow SplitCheck::finish_step.
  void finish_step();
  void add_packets(const FlowEntry& entry);
  void finish_run(Report& report) const;

 private:
  /// The time of the last fault of each kind.
  struct FaultTimes {
    Duration carrier_loss = kDistantPast;
    Duration other = kDistantPast;

    void merge_times(const FaultTimes& times);
  };

  struct Outage {
    Duration start{};
    bool is_reported = false;
    bool is_reported_as_unconverged = false;
  };

  struct FlowState {
    FaultTimes faults;
    /// Of the packets to the locator, and of those to the stable address.
    std::array<std::optional<Outage>, 2> outages;
  };

  [[nodiscard]] std::optional<Walk> walk_flow(const ScenarioFlow& flow) const;
  void add_path_faults(std::size_t flow);
  /// True if only links that are saturated or lose many packets connect the ends of `flow`.
  [[nodiscard]] bool needs_degraded_link(const ScenarioFlow& flow) const;
  void check_outage(const FlowEntry& entry, Outage& outage);
  /// For a stable address, whose routes no walk shows.
  void check_convergence(const ScenarioFlow& flow, Outage& outage);

  CheckContext context_;
  const SplitCheck& splits_;
  std::vector<FlowState> flows_;
  std::vector<FaultTimes> node_faults_;
  std::vector<FaultTimes> link_faults_;
  /// By link: when the flows that were routed over it last exceeded its rate.
  std::vector<Duration> last_saturated_times_;
  /// By level-1 group: the faults of its holders, and of the links between them.
  std::map<GroupId, FaultTimes> operation_group_faults_;
  std::optional<FaultTimes> step_faults_;
  std::uint64_t sent_count_ = 0;
  std::uint64_t undelivered_count_ = 0;
  std::optional<std::uint64_t> stable_undelivered_count_;
  /// The time of the first packet.
  std::optional<Duration> start_time_;
};

}  // namespace vento

// The outages of internet flows, while a physical path leads from their source to a running gateway.
#pragma once

#include "check/check_context.hpp"

namespace vento {

class InternetMetrics {
 public:
  explicit InternetMetrics(const CheckContext& context);

  void add_packets(const InternetFlowEntry& entry);
  void finish_run(Report& report) const;

 private:
  struct FlowState {
    /// Of the first packet. The wait from it to the first reply is no outage, unless it never ends.
    std::optional<Duration> start_time;
    std::optional<Duration> outage_start;
    Duration max_outage{};
    /// The end of the last outage.
    Duration recovery_time{};
  };

  [[nodiscard]] bool has_path(const ScenarioFlow& flow) const;

  CheckContext context_;
  std::vector<NodeIndex> gateways_;
  std::vector<FlowState> flows_;
  std::vector<Duration> first_reply_delays_;
  std::uint64_t sent_count_ = 0;
  std::uint64_t lost_count_ = 0;
};

}  // namespace vento

// The scenario's flows. Each packet goes to the locator that its target prefers at that moment, or to its
// stable address. That of an `internet` flow goes to the upstream, which returns it; its target is its
// source.
//
// Source and target may be on different hosts, so each side logs its own packet count per batch (10 ms of
// one flow). vento_lab/verdict.py joins the counts into the record's `flow` lines.
#pragma once

#include "support/line_writer.hpp"
#include "traffic/locator_table.hpp"
#include "traffic/node_sockets.hpp"

namespace vento::lab {

class FlowGenerator {
 public:
  FlowGenerator(Worker& worker, const LocatorTable& locators);

  void start_flows(double now_s);
  void send_due_packets(double now_s);
  void write_counts();

 private:
  struct Flow {
    std::uint32_t index;
    ScenarioNodeId source;
    ScenarioNodeId target;
    double interval_s;
    bool is_stable;
    bool is_internet;
    /// From time 0.
    double start_s;
    double next_send_s = std::numeric_limits<double>::infinity();
    std::uint64_t sent_count = 0;
  };

  struct BatchCounts {
    double first_send_s = 0;
    int sent_count = 0;
    int received_count = 0;
    /// Included in `received_count`.
    int late_count = 0;
  };

  void detect_stall(double now_s);
  void count_arrival(const Payload& payload, double now_s);

  const LocatorTable& locators_;
  Ipv6Address upstream_address_;
  LineWriter output_;
  NodeSockets sockets_;
  std::vector<Flow> flows_;
  /// By flow, address kind and batch, since the previous call of write_counts.
  std::map<std::tuple<std::uint32_t, bool, std::uint32_t>, BatchCounts> counts_;
  /// By flow: the delay of its last packet to the locator. A packet to the stable address is late relative to
  /// it, which cancels the path, a stall of the relay and the offset between the hosts' clocks.
  std::map<std::uint32_t, double> locator_delays_s_;
  double last_activity_s_ = 0;
  /// A packet that was sent earlier may have waited for this process, so it is not late.
  double stall_end_s_ = 0;
};

}  // namespace vento::lab

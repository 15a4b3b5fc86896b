#include "traffic/flow_generator.hpp"

#include <fmt/format.h>

#include "support/ports.hpp"

namespace vento::lab {
namespace {

constexpr double kBatchDurationS = 0.01;
/// See kMaxStableDelay.
constexpr double kMaxStableDelayS = 0.25;
/// Bounds the burst after a stall, so that it cannot overflow the target's socket.
constexpr int kMaxBurstSize = 64;

}  // namespace

FlowGenerator::FlowGenerator(Worker& worker, const LocatorTable& locators)
    : locators_(locators),
      upstream_address_(parse_address(worker.get_config().at("upstream_address")).value()),
      output_(worker.get_config().at("flow_counts")),
      sockets_(worker, kFlowPort,
               [this, &worker](const Payload& payload) { count_arrival(payload, worker.get_time()); }) {
  for (const Json& flow : worker.get_config().at("flows")) {
    flows_.push_back({flow.at("index"), flow.at("source"), flow.at("target"),
                      1 / flow.at("rate_pps").get<double>(), flow.at("is_stable"), flow.at("is_internet"),
                      flow.at("start_s")});
  }
}

void FlowGenerator::detect_stall(double now_s) {
  if (now_s - last_activity_s_ > kMaxStableDelayS / 2) stall_end_s_ = now_s;
  last_activity_s_ = now_s;
}

void FlowGenerator::count_arrival(const Payload& payload, double now_s) {
  BatchCounts& counts = counts_[{payload.flow, payload.is_stable, payload.batch}];
  ++counts.received_count;
  const double delay_s = now_s - payload.batch * kBatchDurationS;
  detect_stall(now_s);
  if (now_s - delay_s < stall_end_s_) return;
  if (!payload.is_stable) {
    locator_delays_s_[payload.flow] = delay_s;
  } else if (const auto locator_delay = locator_delays_s_.find(payload.flow);
             locator_delay != locator_delays_s_.end() && delay_s > locator_delay->second + kMaxStableDelayS) {
    ++counts.late_count;
  }
}

void FlowGenerator::start_flows(double now_s) {
  double phase = 0;
  for (Flow& flow : flows_) {
    flow.next_send_s = now_s + flow.start_s + flow.interval_s * phase;
    phase += 1 / static_cast<double>(flows_.size());
  }
}

void FlowGenerator::send_due_packets(double now_s) {
  detect_stall(now_s);
  for (Flow& flow : flows_) {
    for (int count = 0; count < kMaxBurstSize && flow.next_send_s <= now_s; ++count) {
      const auto batch = static_cast<std::uint32_t>(now_s / kBatchDurationS);
      const Payload payload{.sequence_number = flow.sent_count++,
                            .target = flow.target,
                            .source = flow.source,
                            .flow = flow.index,
                            .batch = batch,
                            .is_stable = flow.is_stable,
                            .lag = create_lag_field(now_s - flow.next_send_s)};
      flow.next_send_s += flow.interval_s;
      BatchCounts& counts = counts_[{flow.index, flow.is_stable, batch}];
      if (counts.sent_count++ == 0) counts.first_send_s = now_s;
      if (flow.is_internet) {
        sockets_.send_payload(upstream_address_, kUpstreamPort, payload);
        continue;
      }
      const auto destination = flow.is_stable ? locators_.get_stable_address(flow.target)
                                              : locators_.get_preferred_locator(flow.target);
      if (destination) sockets_.send_payload(*destination, kFlowPort, payload);
    }
  }
}

void FlowGenerator::write_counts() {
  for (const auto& [key, counts] : counts_) {
    const auto [flow, is_stable, batch] = key;
    output_.write_line(fmt::format("{},{:d},{},{:.6f},{},{},{}", flow, is_stable, batch, counts.first_send_s,
                                   counts.sent_count, counts.received_count, counts.late_count));
  }
  counts_.clear();
  output_.flush_lines();
}

}  // namespace vento::lab

#include "traffic/flow_generator.hpp"

#include <fmt/format.h>

#include "support/ports.hpp"

namespace vento::lab {
namespace {

constexpr double kBatchDurationS = 0.1;
/// Bounds the burst after a stall, so that it cannot overflow the target's socket.
constexpr int kMaxBurstSize = 64;

}  // namespace

FlowGenerator::FlowGenerator(Worker& worker, const LocatorTable& locators)
    : locators_(locators),
      output_(worker.get_config().at("flow_counts")),
      sockets_(worker, kFlowPort, [this](const Payload& payload) {
        ++counts_[{payload.flow, payload.batch}].received_count;
      }) {
  for (const Json& flow : worker.get_config().at("flows")) {
    flows_.push_back(
        {flow.at("index"), flow.at("source"), flow.at("target"), 1 / flow.at("rate_pps").get<double>()});
  }
}

void FlowGenerator::start_flows(double now_s) {
  double phase = 0;
  for (Flow& flow : flows_) {
    flow.next_send_s = now_s + flow.interval_s * phase;
    phase += 1 / static_cast<double>(flows_.size());
  }
}

void FlowGenerator::send_due_packets(double now_s) {
  for (Flow& flow : flows_) {
    for (int count = 0; count < kMaxBurstSize && flow.next_send_s <= now_s; ++count) {
      flow.next_send_s += flow.interval_s;
      const auto batch = static_cast<std::uint32_t>(now_s / kBatchDurationS);
      const Payload payload{.sequence_number = flow.sent_count++,
                            .target = flow.target,
                            .source = flow.source,
                            .flow = flow.index,
                            .batch = batch};
      BatchCounts& counts = counts_[{flow.index, batch}];
      if (counts.sent_count++ == 0) counts.first_send_s = now_s;
      if (const auto locator = locators_.get_preferred_locator(flow.target)) {
        sockets_.send_payload(*locator, payload);
      }
    }
  }
}

void FlowGenerator::write_counts() {
  for (const auto& [key, counts] : counts_) {
    output_.write_line(fmt::format("{},{},{:.6f},{},{}", key.first, key.second, counts.first_send_s,
                                   counts.sent_count, counts.received_count));
  }
  counts_.clear();
  output_.flush_lines();
}

}  // namespace vento::lab

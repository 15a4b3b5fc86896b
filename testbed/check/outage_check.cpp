#include "check/outage_check.hpp"

#include <algorithm>

namespace vento {
namespace {

constexpr Duration kCarrierLossOutageLimit = 3s;
constexpr Duration kOutageLimit = 12s;
/// A move may cost a converged flow some packets, which the limit on loss judges.
constexpr Duration kMaxConvergedOutage = 1s;
constexpr double kDegradedLossPercent = 30;
/// 100 bytes of payload, with the UDP, IPv6 and Ethernet headers.
constexpr double kFlowPacketKbit = (100 + 8 + 40 + 14) * 8 / 1000.0;

std::optional<GroupId> find_lowest_group(const MeshState& mesh, NodeIndex node) {
  const auto& locators = mesh.get_kernel(node).get_locators();
  if (locators.empty() || locators.front().group_ids.front() == 0) return std::nullopt;
  return locators.front().group_ids.front();
}

}  // namespace

void OutageCheck::FaultTimes::merge_times(const FaultTimes& times) {
  carrier_loss = std::max(carrier_loss, times.carrier_loss);
  other = std::max(other, times.other);
}

OutageCheck::OutageCheck(const CheckContext& context, const SplitCheck& splits)
    : context_(context),
      splits_(splits),
      flows_(context.mesh.get_scenario().flows.size()),
      node_faults_(context.mesh.get_node_count()),
      link_faults_(context.mesh.get_scenario().links.size()),
      last_saturated_times_(link_faults_.size(), kDistantPast) {}

std::optional<Walk> OutageCheck::walk_flow(const ScenarioFlow& flow) const {
  const auto address = context_.mesh.get_kernel(flow.target).get_preferred_locator();
  if (!address) return std::nullopt;
  return context_.mesh.walk_routes(flow.source, *address);
}

void OutageCheck::record_link_loads() {
  const Scenario& scenario = context_.mesh.get_scenario();
  std::map<std::pair<LinkIndex, NodeIndex>, double> loads_kbit;
  for (const ScenarioFlow& flow : scenario.flows) {
    const Walk walk = walk_flow(flow).value_or(Walk{});
    for (const auto [link, sender] : walk.hops) {
      const double rate_kbit = scenario.links[link].rate_kbit;
      double& load_kbit = loads_kbit[{link, sender}];
      load_kbit += flow.rate_pps * kFlowPacketKbit;
      if (rate_kbit > 0 && load_kbit >= rate_kbit) last_saturated_times_[link] = context_.clock.now;
    }
  }
}

void OutageCheck::record_node_fault(NodeIndex node) {
  const FaultTimes fault{.other = context_.clock.now};
  node_faults_[node] = fault;
  if (const auto group = find_lowest_group(context_.mesh, node)) operation_group_faults_[*group] = fault;
  step_faults_ = fault;
}

void OutageCheck::record_link_fault(LinkIndex link, OperationKind kind) {
  FaultTimes fault;
  const ScenarioLink& ends = context_.mesh.get_scenario().links[link];
  (kind == OperationKind::kLinkDown && ends.segment == 0 ? fault.carrier_loss : fault.other) =
      context_.clock.now;
  link_faults_[link].merge_times(fault);
  const auto group = find_lowest_group(context_.mesh, ends.source);
  if (group && group == find_lowest_group(context_.mesh, ends.target))
    operation_group_faults_[*group].merge_times(fault);
  fault.merge_times(step_faults_.value_or(fault));
  step_faults_ = fault;
}

void OutageCheck::add_path_faults(std::size_t flow) {
  const MeshState& mesh = context_.mesh;
  const ScenarioFlow& ends = mesh.get_scenario().flows[flow];
  FaultTimes& faults = flows_[flow].faults;
  faults.merge_times(node_faults_[ends.source]);
  faults.merge_times(node_faults_[ends.target]);
  const auto address = mesh.get_kernel(ends.target).get_preferred_locator();
  if (!address) return;
  Walk walk = mesh.walk_routes(ends.source, *address);
  if (walk.outcome == WalkOutcome::kLinkFailed)
    walk.hops.push_back({mesh.get_kernel(walk.last_node).find_link(*address), walk.last_node});
  for (const auto [link, sender] : walk.hops) {
    faults.merge_times(link_faults_[link]);
    faults.merge_times(node_faults_[mesh.get_scenario().links[link].get_peer(sender)]);
  }
}

void OutageCheck::finish_operation() {
  const MeshState& mesh = context_.mesh;
  for (std::size_t flow = 0; flow < flows_.size(); ++flow) {
    add_path_faults(flow);
    const ScenarioFlow& ends = mesh.get_scenario().flows[flow];
    if (!mesh.are_connected(ends.source, ends.target)) flows_[flow].outages = {};
    for (const NodeIndex node : {ends.source, ends.target}) {
      const auto faults = operation_group_faults_.find(find_lowest_group(mesh, node).value_or(0));
      if (faults != operation_group_faults_.end()) flows_[flow].faults.merge_times(faults->second);
    }
  }
  operation_group_faults_.clear();
}

void OutageCheck::finish_step() {
  const auto faults = std::exchange(step_faults_, std::nullopt);
  if (!faults) return;
  for (std::size_t flow = 0; flow < flows_.size(); ++flow) {
    const ScenarioFlow& ends = context_.mesh.get_scenario().flows[flow];
    if (std::max(splits_.get_last_split_time(ends.source), splits_.get_last_split_time(ends.target)) ==
        context_.clock.now)
      flows_[flow].faults.merge_times(*faults);
  }
}

bool OutageCheck::needs_degraded_link(const ScenarioFlow& flow) const {
  const auto& [mesh, clock, verdicts] = context_;
  std::vector<bool> is_visited(mesh.get_node_count());
  is_visited[flow.source] = true;
  for (std::vector<NodeIndex> stack{flow.source}; !stack.empty();) {
    const NodeIndex node = stack.back();
    stack.pop_back();
    for (const auto& [peer, link] : mesh.get_graph().get_edges(node)) {
      const bool is_degraded = mesh.get_scenario().links[link].loss_percent >= kDegradedLossPercent ||
                               clock.now - last_saturated_times_[link] <= kConvergenceLimit;
      if (is_visited[peer] || is_degraded || !mesh.is_running(peer) || !mesh.get_graph().is_two_way(link))
        continue;
      is_visited[peer] = true;
      stack.push_back(peer);
    }
  }
  return !is_visited[flow.target];
}

void OutageCheck::check_outage(const FlowEntry& entry, Outage& outage) {
  const auto& [mesh, clock, verdicts] = context_;
  const std::size_t flow = entry.flow;
  add_path_faults(flow);
  const auto [carrier_loss_time, other_fault_time] = flows_[flow].faults;
  const Duration start = std::max({outage.start, carrier_loss_time, other_fault_time});
  const bool follows_carrier_loss =
      carrier_loss_time > other_fault_time && outage.start - carrier_loss_time <= kSplitRepairLimit;
  Duration limit = follows_carrier_loss
                       ? std::max(kCarrierLossOutageLimit, other_fault_time + kOutageLimit - start)
                       : kOutageLimit;
  if (clock.now <= start + limit + clock.tolerance) return;
  const ScenarioFlow& ends = mesh.get_scenario().flows[flow];
  record_link_loads();
  if (needs_degraded_link(ends)) limit = kConvergenceLimit;
  if (clock.now <= start + limit + clock.tolerance) return;
  outage.is_reported = true;
  verdicts.add_strict_violation(
      verdicts.traffic_continuity, start + limit, {ends.source, ends.target},
      fmt::format("{} has lost every packet since {} s, for over {} s after {}; {}",
                  mesh.describe_flow(ends, entry.is_stable), to_seconds(outage.start), to_seconds(limit),
                  follows_carrier_loss ? "a carrier loss" : "the last fault",
                  mesh.describe_walks(ends.source, ends.target)));
}

void OutageCheck::check_convergence(const ScenarioFlow& flow, Outage& outage) {
  const auto& [mesh, clock, verdicts] = context_;
  const Duration deadline = std::max(clock.last_change, start_time_.value_or(0s)) + kConvergenceLimit;
  if (clock.now <= std::max(deadline, outage.start + kMaxConvergedOutage) + clock.tolerance) return;
  outage.is_reported_as_unconverged = true;
  verdicts.add_strict_violation(verdicts.route_convergence, clock.now, {flow.source, flow.target},
                                fmt::format("after {} stable seconds, {} has lost every packet since {} s",
                                            to_seconds(clock.get_stable_duration()),
                                            mesh.describe_flow(flow, true), to_seconds(outage.start)));
}

void OutageCheck::add_packets(const FlowEntry& entry) {
  const auto& [mesh, clock, verdicts] = context_;
  const ScenarioFlow& ends = mesh.get_scenario().flows[entry.flow];
  FlowState& flow = flows_[entry.flow];
  start_time_ = start_time_.value_or(clock.now);
  if (!mesh.are_connected(ends.source, ends.target)) {
    // The operation that connects the ends gets the limit of a fault.
    flow.faults.other = clock.now;
    flow.outages = {};
    return;
  }
  if (entry.is_stable) {
    stable_undelivered_count_ = stable_undelivered_count_.value_or(0) + entry.lost_count + entry.late_count;
  } else {
    sent_count_ += entry.sent_count;
    undelivered_count_ += entry.lost_count;
  }
  verdicts.strict_checks.add_checks(entry.sent_count);
  std::optional<Outage>& outage = flow.outages[entry.is_stable ? 1 : 0];
  const std::uint32_t missing_count = entry.lost_count + entry.late_count;
  if (missing_count < entry.sent_count) outage.reset();
  if (missing_count == 0) return;
  if (!outage) outage = Outage{clock.now};
  if (!outage->is_reported) check_outage(entry, *outage);
  if (entry.is_stable && !outage->is_reported_as_unconverged) check_convergence(ends, *outage);
}

void OutageCheck::finish_run(Report& report) const {
  report["connected_packet_count"] = sent_count_;
  report["undelivered_packet_count"] = undelivered_count_;
  if (stable_undelivered_count_) report["stable_undelivered_packet_count"] = *stable_undelivered_count_;
  report["delivered_percent"] =
      sent_count_ == 0
          ? Report()
          : Report(100 - 100 * static_cast<double>(undelivered_count_) / static_cast<double>(sent_count_));
}

}  // namespace vento

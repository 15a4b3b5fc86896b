#include "check/restart_check.hpp"

#include <algorithm>
#include <unordered_set>
#include <utility>

namespace vento {
namespace {

/// Between operations, the nodes without a locator are checked at this interval.
constexpr Duration kUnaddressedCheckInterval = 100ms;

}  // namespace

RestartCheck::RestartCheck(const CheckContext& context) : context_(context) {
  for (const ScenarioNode& node : context.mesh.get_scenario().nodes) nodes_.push_back({.has_run = node.up});
}

void RestartCheck::record_start(NodeIndex node) {
  NodeState& state = nodes_[node];
  pending_starts_[node] = {context_.clock.now, state.has_run};
  if (state.has_run) {
    state.restart_time = context_.clock.now;
    ++restart_count_;
  }
  state.has_run = true;
}

void RestartCheck::complete_restart(NodeIndex node, PrefixKey address) {
  context_.verdicts.restart_safety.add_checks();
  if (nodes_[node].last_locator == address) ++reclaimed_count_;
}

void RestartCheck::update_locator(NodeIndex node, PrefixKey address) {
  const KernelModel& kernel = context_.mesh.get_kernel(node);
  if (!kernel.is_inside(address)) return;
  if (const auto start = pending_starts_.extract(node)) {
    const Duration latency = context_.clock.now - start.mapped().time;
    if (start.mapped().is_restart) {
      complete_restart(node, address);
      max_restart_latency_ = std::max(max_restart_latency_.value_or(0s), latency);
    } else {
      join_latencies_.push_back(latency);
    }
  }
  nodes_[node].last_locator = kernel.get_preferred_locator();
}

void RestartCheck::attribute_conflict(Duration start, const std::vector<NodeIndex>& nodes,
                                      const std::string& message) {
  const NodeIndex node =
      std::ranges::max(nodes, {}, [&](NodeIndex candidate) { return nodes_[candidate].restart_time; });
  if (start - nodes_[node].restart_time > kSplitRepairLimit) return;
  context_.verdicts.restart_safety.add_violation(
      start, nodes,
      fmt::format("after node {} restarted at {} s, {}", context_.mesh.get_id(node),
                  to_seconds(nodes_[node].restart_time), message));
}

void RestartCheck::update_node(NodeIndex node) {
  const MeshState& mesh = context_.mesh;
  if (mesh.is_running(node) && mesh.get_kernel(node).get_locators().empty() &&
      !mesh.get_scenario().may_exhaust) {
    unaddressed_nodes_.try_emplace(node);
  } else {
    unaddressed_nodes_.erase(node);
  }
}

void RestartCheck::check_unaddressed_nodes() {
  const auto& [mesh, clock, verdicts] = context_;
  const Duration step_time = std::exchange(step_time_, clock.now);
  if (unaddressed_nodes_.empty() || (clock.now < next_check_time_ && clock.last_change != step_time)) return;
  next_check_time_ = clock.now + kUnaddressedCheckInterval;
  std::unordered_set<PartLabel> addressed_components;
  for (NodeIndex node = 0; node < nodes_.size(); ++node) {
    if (!mesh.get_kernel(node).get_locators().empty()) addressed_components.insert(mesh.get_component(node));
  }
  for (auto& [node, start] : unaddressed_nodes_) {
    if (!addressed_components.contains(mesh.get_component(node))) {
      start.reset();
      continue;
    }
    start = start.value_or(step_time);
    if (clock.now <= *start + kConvergenceLimit + clock.tolerance) continue;
    verdicts.add_strict_violation(
        verdicts.restart_safety, *start + kConvergenceLimit, {node},
        fmt::format("node {} has no locator, although it has been connected to an addressed node since {} s",
                    mesh.get_id(node), to_seconds(*start)));
    start = clock.now;
  }
}

void RestartCheck::check_deadlines() {
  if (context_.mesh.uses_probes_only()) return;
  check_stable_deadline();
  check_unaddressed_nodes();
}

void RestartCheck::check_stable_deadline() {
  const auto& [mesh, clock, verdicts] = context_;
  if (clock.get_stable_duration() <= kConvergenceLimit + clock.tolerance ||
      checked_change_ == clock.last_change)
    return;
  checked_change_ = clock.last_change;
  for (const auto& [node, start] : pending_starts_) {
    if (!start.is_restart || mesh.get_component(node) == kNoPart ||
        !mesh.get_kernel(node).get_locators().empty())
      continue;
    verdicts.restart_safety.add_violation(clock.last_change + kConvergenceLimit, {node},
                                          fmt::format("node {} restarted at {} s and has no locator",
                                                      mesh.get_id(node), to_seconds(start.time)));
  }
}

void RestartCheck::finish_run(Report& report) {
  // A daemon that keeps the locator in its kernel need not produce any entry.
  for (const auto& [node, start] : pending_starts_) {
    const auto locator = context_.mesh.get_kernel(node).get_preferred_locator();
    if (start.is_restart && locator && context_.mesh.is_running(node)) complete_restart(node, *locator);
  }
  report["join_count"] = join_latencies_.size();
  report["join_latency_p50_s"] = get_percentile_seconds(join_latencies_, 50);
  report["join_latency_p99_s"] = get_percentile_seconds(join_latencies_, 99);
  report["join_latency_max_s"] = get_percentile_seconds(join_latencies_, 100);
  report["restart_count"] = restart_count_;
  report["reclaimed_count"] = reclaimed_count_;
  report["restart_latency_max_s"] =
      max_restart_latency_ ? Report(to_seconds(*max_restart_latency_)) : Report();
}

}  // namespace vento

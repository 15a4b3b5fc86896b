#include "check/phase_metrics.hpp"

#include <algorithm>
#include <map>
#include <ranges>
#include <utility>

#include "scenario/json_field.hpp"

namespace vento {

void PhaseMetrics::record_operation(OperationKind kind) {
  const bool was_starting = std::exchange(is_starting_, kind == OperationKind::kStart);
  if (kind == OperationKind::kLinkUp || (is_starting_ && !was_starting && !has_link_up_))
    origin_ = context_.clock.now;
  has_link_up_ |= kind == OperationKind::kLinkUp;
}

void PhaseMetrics::add_route(NodeIndex node, PrefixKey prefix) {
  NodeState& state = nodes_[node];
  if (prefix.get_level() <= kTopLevel && state.preferred_locator && !has_finished(state, kRouted) &&
      prefix.get_network() != state.preferred_locator->get_network())
    state.end_times[kRouted] = context_.clock.now;
}

void PhaseMetrics::update_node(NodeIndex node) {
  const KernelModel& kernel = context_.mesh.get_kernel(node);
  const Duration now = context_.clock.now;
  NodeState& state = nodes_[node];
  const std::size_t count = kernel.get_locators().size();
  const std::size_t previous_count = std::exchange(state.locator_count, count);
  const auto previous_locator = std::exchange(state.preferred_locator, kernel.get_preferred_locator());
  if (count == 0) return;
  if (previous_count == 0) {
    state.end_times[kFirstLocator] = now;
    return;
  }
  if (count != previous_count) state.end_times.at(count > previous_count ? kInstalled : kRemoved) = now;
  if (state.preferred_locator != previous_locator) state.end_times[kPreferred] = now;
}

void PhaseMetrics::finish_run(Report& report) const {
  constexpr std::array<const char*, kPhaseCount> kNames{"route_to_other_network", "first_locator",
                                                        "locator_installed", "locator_preferred",
                                                        "old_locator_removed"};
  constexpr std::size_t kLastNodeCount = 5;
  report["phase_origin_s"] = to_seconds(origin_);
  report["phases"] = Report::object();
  for (std::size_t phase = 0; phase < kPhaseCount; ++phase) {
    std::vector<Duration> times;
    std::multimap<Duration, std::int64_t, std::greater<>> last_nodes;
    for (NodeIndex node = 0; node < nodes_.size(); ++node) {
      if (!has_finished(nodes_[node], phase)) continue;
      times.push_back(nodes_[node].end_times.at(phase).value_or(origin_) - origin_);
      last_nodes.emplace(times.back(), context_.mesh.get_id(node));
    }
    if (times.empty()) continue;
    Report& row = report["phases"][kNames.at(phase)];
    row = {{"node_count", times.size()},
           {"p50_s", get_percentile_seconds(times, 50)},
           {"p90_s", get_percentile_seconds(times, 90)},
           {"max_s", get_percentile_seconds(times, 100)}};
    for (const auto& [time, id] : last_nodes | std::views::take(kLastNodeCount))
      row["last_nodes"].push_back(id);
  }
}

}  // namespace vento

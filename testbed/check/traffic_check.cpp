#include "check/traffic_check.hpp"

#include <algorithm>

namespace vento {
namespace {

constexpr double kLossLimitPercent = 1;
/// The migration window closes this long after the last change of a locator or identity.
constexpr Duration kMigrationWindowTail = 1s;
/// Missing packets count for `max_outage_s` without a fault that explains them, if none arrives for this
/// long.
constexpr Duration kMinUnexplainedOutage = 1s;

}  // namespace

double TrafficCheck::LossCounter::get_loss_percent() const {
  return sent_count == 0 ? 0 : 100 * static_cast<double>(lost_count) / static_cast<double>(sent_count);
}

void TrafficCheck::LossCounter::add_counts(const LossCounter& other) {
  if (lost_count == 0 && other.lost_count > 0) {
    first_loss_time = other.first_loss_time;
    first_loss_walk = other.first_loss_walk;
  }
  sent_count += other.sent_count;
  lost_count += other.lost_count;
}

void TrafficCheck::FlowState::close_window() {
  during_migration.add_counts(current_window);
  if (current_window.get_loss_percent() > worst_window.get_loss_percent()) worst_window = current_window;
  current_window = {};
}

TrafficCheck::TrafficCheck(const CheckContext& context, const ConvergenceCheck& convergence,
                           const SplitCheck& splits, AddressKind address_kind)
    : context_(context),
      convergence_(convergence),
      splits_(splits),
      is_stable_(address_kind == AddressKind::kStable),
      flows_(context.mesh.get_scenario().flows.size()) {}

void TrafficCheck::inspect_path(std::size_t flow) {
  const MeshState& mesh = context_.mesh;
  const ScenarioFlow& ends = mesh.get_scenario().flows[flow];
  if (ends.is_internet) return;
  if (!mesh.are_connected(ends.source, ends.target)) flows_[flow].last_disconnected_time = context_.clock.now;
  // The walk to a stopped end has no failed hop once its route is withdrawn.
  for (const NodeIndex node : {ends.source, ends.target}) {
    if (mesh.get_daemon_state(node) == ObservedState::kStopped)
      flows_[flow].last_broken_time = context_.clock.now;
  }
  // Without kernel routes the path is unknown, so any fault in the component may have broken it.
  if (mesh.uses_probes_only() &&
      mesh.get_last_fault_time(ends.source, ends.target) > flows_[flow].recovery_time)
    flows_[flow].last_broken_time = context_.clock.now;
  const auto address = mesh.get_kernel(ends.target).get_preferred_locator();
  if (!address) return;
  if (mesh.has_failed_hop(mesh.walk_routes(ends.source, *address)))
    flows_[flow].last_broken_time = context_.clock.now;
}

void TrafficCheck::inspect_paths() {
  for (std::size_t flow = 0; flow < flows_.size(); ++flow) inspect_path(flow);
}

bool TrafficCheck::is_window_open() const {
  return convergence_.get_moving_count() > 0 ||
         context_.clock.now - last_migration_activity_ <= kMigrationWindowTail;
}

void TrafficCheck::record_migration_activity() {
  if (!is_window_open()) ++window_index_;
  last_migration_activity_ = context_.clock.now;
}

bool TrafficCheck::is_path_affected(NodeIndex source, NodeIndex target) const {
  return splits_.is_in_unrepaired_split(source, target) || splits_.ends_at_separated_member(source, target) ||
         context_.mesh.has_fault_on_path(source, target);
}

Duration TrafficCheck::get_last_disruption_time(std::size_t flow) const {
  const ScenarioFlow& ends = context_.mesh.get_scenario().flows[flow];
  return std::max({flows_[flow].last_broken_time, flows_[flow].last_disconnected_time,
                   splits_.get_last_split_time(ends.source), splits_.get_last_split_time(ends.target)});
}

bool TrafficCheck::is_outage(std::size_t flow, Duration send_time) const {
  const Duration disruption_time = get_last_disruption_time(flow);
  return disruption_time >= flows_[flow].recovery_time && send_time <= disruption_time + kConvergenceLimit;
}

void TrafficCheck::update_recovery(const FlowEntry& entry) {
  const auto& [mesh, clock, verdicts] = context_;
  const ScenarioFlow& ends = mesh.get_scenario().flows[entry.flow];
  FlowState& flow = flows_[entry.flow];
  if (flow.delivery_start && *flow.delivery_start <= get_last_disruption_time(entry.flow))
    flow.delivery_start.reset();
  if (flow.delivery_start && clock.now - *flow.delivery_start > kRecoveryInterval + clock.tolerance &&
      !splits_.is_in_healed_split(ends.source, ends.target))
    flow.recovery_time = *flow.delivery_start;
  if (entry.lost_count > 0 || !is_outage(entry.flow, clock.now) ||
      is_path_affected(ends.source, ends.target)) {
    flow.delivery_start.reset();
  } else if (entry.sent_count > 0 && !flow.delivery_start) {
    flow.delivery_start = clock.now;
  }
}

void TrafficCheck::add_packets(FlowEntry entry) {
  const Duration now = context_.clock.now;
  // The first packets to a stable address wait for a lookup.
  if (!std::exchange(flows_[entry.flow].has_started, true) && is_stable_)
    flows_[entry.flow].last_disconnected_time = now;
  if (entry.late_count > 0 && is_outage(entry.flow, now)) entry.lost_count += entry.late_count;
  const ScenarioFlow& ends = context_.mesh.get_scenario().flows[entry.flow];
  QueuedPackets packets{.time = now,
                        .entry = entry,
                        .is_during_migration = is_window_open(),
                        .window_index = window_index_,
                        .is_connected = context_.mesh.are_connected(ends.source, ends.target)};
  Duration& last_disconnected_time = flows_[entry.flow].last_disconnected_time;
  // With may_exhaust, the ends become connected without an operation, when a node between them gets a
  // locator.
  if (!std::exchange(flows_[entry.flow].was_connected, packets.is_connected) &&
      context_.mesh.get_scenario().may_exhaust)
    last_disconnected_time = now;
  if (!is_stable_ && convergence_.get_last_reachable_time() >
                         std::max(last_disconnected_time, context_.clock.last_change + kMaxFlightTime)) {
    last_disconnected_time = kDistantPast;
  }
  update_recovery(entry);
  if (entry.lost_count > 0) {
    inspect_path(entry.flow);
    if (!is_outage(entry.flow, now)) packets.walk = context_.mesh.describe_walks(ends.source, ends.target);
  }
  if (entry.lost_count < entry.sent_count && packets.is_connected) last_disconnected_time = kDistantPast;
  queued_packets_.push_back(std::move(packets));
}

void TrafficCheck::classify_packets(const QueuedPackets& packets) {
  const auto [flow_index, sent_count, lost_count, late_count, is_stable] = packets.entry;
  FlowState& flow = flows_[flow_index];
  if (std::exchange(flow.window_index, packets.window_index) != packets.window_index) flow.close_window();
  LossCounter& counter = packets.is_during_migration ? flow.current_window : flow.outside_migration;
  const bool has_outage = lost_count > 0 && (packets.walk.empty() || is_outage(flow_index, packets.time));

  if (flow.outage_start) flow.max_outage = std::max(flow.max_outage, packets.time - *flow.outage_start);
  // The first lookup of a stable address interrupts nothing.
  if (has_outage && packets.is_connected && (flow.has_delivered || !is_stable)) {
    flow.outage_start = flow.outage_start.value_or(packets.time);
  } else if (sent_count > 0) {
    flow.outage_start.reset();
  }

  if (flow.gap_start && packets.time - *flow.gap_start > kMinUnexplainedOutage)
    flow.max_outage = std::max(flow.max_outage, packets.time - *flow.gap_start);
  if (lost_count + late_count < sent_count || !packets.is_connected) {
    flow.gap_start.reset();
  } else if (sent_count > 0) {
    flow.gap_start = flow.gap_start.value_or(packets.time);
  }

  flow.has_delivered |= lost_count + late_count < sent_count;

  if (has_outage) {
    flow.outage_packet_count += lost_count;
    counter.sent_count += sent_count - lost_count;
    return;
  }
  counter.add_counts({sent_count, lost_count, packets.time, packets.walk});
}

void TrafficCheck::add_mover_probe(const MoverProbeEntry& probe) {
  const auto& [mesh, clock, verdicts] = context_;
  if (!mesh.are_connected(probe.source, probe.target)) return;
  ++mover_probe_count_;
  const bool is_unaffected_after_fault =
      clock.now <= mesh.get_last_fault_time(probe.source, probe.target) + kConvergenceLimit &&
      !splits_.is_in_healed_split(probe.source, probe.target) &&
      !is_path_affected(probe.source, probe.target) && !is_path_affected(probe.target, probe.source);
  const std::pair ends(probe.source, probe.target);
  if (!is_unaffected_after_fault) answer_times_.erase(ends);
  if (probe.answered) {
    if (is_unaffected_after_fault) answer_times_[ends] = clock.now;
    return;
  }
  // A pair that a start or a merge has only just connected has no reachability to preserve.
  const auto source_locator = mesh.get_kernel(probe.source).get_preferred_locator();
  const auto target_locator = mesh.get_kernel(probe.target).get_preferred_locator();
  const bool spans_networks =
      source_locator && target_locator && source_locator->get_network() != target_locator->get_network();
  const Duration connection_time = spans_networks ? clock.last_change
                                                  : std::max(mesh.get_state_change_time(probe.source),
                                                             mesh.get_state_change_time(probe.target));
  if (convergence_.get_last_reachable_time() <= connection_time) return;
  unanswered_probes_.push_back(
      {clock.now, probe,
       fmt::format("{}; for the reply, {}", mesh.describe_walks(probe.source, probe.target),
                   mesh.describe_walks(probe.target, probe.source))});
  if (const auto answer = answer_times_.find(ends); answer != answer_times_.end())
    unanswered_probes_.back().recovery_time = answer->second - kRecoveryInterval - clock.tolerance;
}

void TrafficCheck::classify_entries_before(Duration time) {
  const auto& [mesh, clock, verdicts] = context_;
  for (; !queued_packets_.empty() && queued_packets_.front().time < time; queued_packets_.pop_front()) {
    classify_packets(queued_packets_.front());
  }
  for (; !unanswered_probes_.empty() && unanswered_probes_.front().time < time;
       unanswered_probes_.pop_front()) {
    const auto& [send_time, probe, walks, recovery_time] = unanswered_probes_.front();
    const Duration fault_time = mesh.get_last_fault_time(probe.source, probe.target);
    if (fault_time >= recovery_time && send_time <= fault_time + kConvergenceLimit) continue;
    ++mover_probe_failure_count_;
    verdicts.traffic_continuity.add_violation(
        send_time, {probe.source, probe.target},
        fmt::format("the migrating node {} answered node {} at none of its locators; {}",
                    mesh.get_id(probe.target), mesh.get_id(probe.source), walks));
  }
}

void TrafficCheck::check_deadlines() { classify_entries_before(context_.clock.now - kMaxFlightTime); }

void TrafficCheck::check_loss(const ScenarioFlow& flow, const LossCounter& counter, std::string_view period) {
  if (counter.get_loss_percent() < kLossLimitPercent) return;
  const auto& [mesh, clock, verdicts] = context_;
  const std::string message =
      fmt::format("{} lost {} of {} packets {}; at the first loss, {}", mesh.describe_flow(flow, is_stable_),
                  counter.lost_count, counter.sent_count, period, counter.first_loss_walk);
  if (is_stable_) {
    verdicts.add_strict_violation(verdicts.traffic_continuity, counter.first_loss_time,
                                  {flow.source, flow.target}, message);
  } else {
    verdicts.traffic_continuity.add_violation(counter.first_loss_time, {flow.source, flow.target}, message);
  }
}

void TrafficCheck::finish_run(Report& report) {
  classify_entries_before(Duration::max());
  context_.verdicts.traffic_continuity.add_checks(mover_probe_count_);
  double worst_loss_percent = 0;
  std::uint64_t total_lost_count = 0;
  std::vector<Duration> outages;
  Report rows = Report::array();
  for (std::size_t index = 0; index < flows_.size(); ++index) {
    FlowState& flow = flows_[index];
    const ScenarioFlow& ends = context_.mesh.get_scenario().flows[index];
    if (ends.is_internet) continue;
    flow.close_window();
    if (!is_stable_)
      context_.verdicts.traffic_continuity.add_checks(flow.during_migration.sent_count +
                                                      flow.outside_migration.sent_count);
    check_loss(ends, flow.worst_window, "during migrations in one window");
    check_loss(ends, flow.outside_migration, "outside migrations");
    worst_loss_percent = std::max({worst_loss_percent, flow.worst_window.get_loss_percent(),
                                   flow.outside_migration.get_loss_percent()});
    const std::uint64_t lost_count = flow.during_migration.lost_count + flow.outside_migration.lost_count;
    total_lost_count += lost_count;
    if (flow.max_outage > 0s) outages.push_back(flow.max_outage);
    rows.push_back({{"source", context_.mesh.get_id(ends.source)},
                    {"target", context_.mesh.get_id(ends.target)},
                    {"sent_count", flow.during_migration.sent_count + flow.outside_migration.sent_count +
                                       flow.outage_packet_count},
                    {"lost_count", lost_count},
                    {"migration_sent_count", flow.during_migration.sent_count},
                    {"migration_lost_count", flow.during_migration.lost_count},
                    {"outage_packet_count", flow.outage_packet_count},
                    {"max_outage_s", to_seconds(flow.max_outage)}});
  }
  if (is_stable_) {
    const bool is_tested = std::ranges::any_of(flows_, &FlowState::has_started);
    report["stable_addresses_tested"] = is_tested;
    if (!is_tested) return;
  }
  const std::string prefix = is_stable_ ? "stable_" : "";
  report[prefix + "worst_flow_loss_percent"] = worst_loss_percent;
  report[prefix + "lost_packet_count"] = total_lost_count;
  report[prefix + "max_outage_s"] = outages.empty() ? 0 : to_seconds(std::ranges::max(outages));
  report[prefix + "outage_p50_s"] = get_percentile_seconds(outages, 50);
  report[prefix + "flows"] = std::move(rows);
  if (is_stable_) return;
  report["mover_probe_count"] = mover_probe_count_;
  report["mover_probe_failure_count"] = mover_probe_failure_count_;
}

}  // namespace vento

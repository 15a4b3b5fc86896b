#include "sim/simulation.hpp"

#include <fmt/format.h>

#include "scenario/json_field.hpp"
#include "sim/control_meter.hpp"
#include "sim/permit_monitor.hpp"
#include "sim/state_dump.hpp"

namespace vento::sim {
namespace {

constexpr std::string_view kSlotFailureClass = "slot_freed_in_use";

void record_unfinished_work(Mesh& mesh) {
  std::size_t reservation_count = 0;
  std::size_t move_count = 0;
  for (const Host& host : mesh.get_hosts()) {
    if (!host.is_running()) continue;
    const NodeStatus status = host.get_node()->get_status();
    move_count += status.migrations.size();
    for (const CommitteeStatus& committee : status.committees)
      reservation_count += committee.reservation_count;
  }
  mesh.get_recorder().record_entry(MetricEntry{"reservation_count", static_cast<double>(reservation_count)});
  mesh.get_recorder().record_entry(MetricEntry{"unfinished_move_count", static_cast<double>(move_count)});
}

/// States where the model replaces code of the daemon that the run would have used.
void describe_model(const Scenario& scenario, Report& report) {
  if (std::ranges::none_of(scenario.nodes, [](const ScenarioNode& node) { return node.cpu_mips > 0; }))
    return;
  report["cpu_model"] =
      fmt::format("the protocol core {}; signatures, system calls and probers have constant costs",
                  kCountsInstructions ? "is counted" : "takes NO time in this build");
}

}  // namespace

Simulation::Simulation(RunInput input) : input_(std::move(input)) {
  mesh_.get_recorder().add_observer([this](const RecordEntry& entry) {
    checker_.add_entry(entry);
    slot_monitor_.add_entry(entry);
    has_changed_routes_ |= std::holds_alternative<RouteEntry>(entry.body);
  });
}

void Simulation::schedule_event(const ScenarioEvent& event) {
  if (!time_zero_) throw std::logic_error("schedule_event was called before time 0");
  mesh_.get_scheduler().schedule_priority_action(
      *time_zero_ + event.at, [this, operation = event.operation] { mesh_.apply_operation(operation); });
}

Report Simulation::run_scenario() {
  Report failure;
  mesh_.get_recorder().record_entry(RunEntry{.runner = "sim"});
  try {
    run_cold_start();
    run_events();
  } catch (const RunFailure& error) {
    failure = {{"class", error.get_class()}, {"message", error.what()}};
  }
  mesh_.get_recorder().record_entry(EndEntry{});
  if (!slot_monitor_.get_violation().empty())
    failure = {{"class", kSlotFailureClass}, {"message", slot_monitor_.get_violation()}};
  Report report = checker_.finish_run();
  report["seed"] = input_.settings.seed;
  describe_model(input_.scenario, report);
  if (!failure.is_null()) {
    report["passed"] = false;
    report["failure"] = failure;
  }
  return report;
}

bool Simulation::run_step(Duration end_time) {
  mesh_.run_until(std::min(mesh_.get_time() + kProgressInterval, end_time));
  check_freed_slots();
  check_permits();
  progress_ = checker_.get_progress();
  return progress_.settled && progress_.moving_count == 0;
}

void Simulation::check_permits() {
  constexpr std::size_t kMaxNodeCount = 500;
  if (!std::exchange(has_changed_routes_, false) || mesh_.get_hosts().size() > kMaxNodeCount) return;
  if (const std::string violation = find_permit_violation(collect_hops(mesh_)); !violation.empty())
    throw RunFailure("invalid_permit", fmt::format("at {} s, {}", to_seconds(mesh_.get_time()), violation));
}

void Simulation::run_cold_start() {
  mesh_.start_hosts();
  const Duration timeout = input_.settings.settle_timeout;
  for (Duration unsettled_at{}; mesh_.get_time() < std::min(unsettled_at + kSettledInterval, timeout);) {
    if (!run_step(timeout)) unsettled_at = mesh_.get_time();
  }
  if (progress_.settled) return;
  throw RunFailure("never_settled",
                   fmt::format("the initial topology did not settle within {} s: {}{}", to_seconds(timeout),
                               checker_.describe_unsettled_state(), describe_waiting_joins(mesh_)));
}

void Simulation::run_events() {
  time_zero_ = mesh_.get_time();
  mesh_.get_recorder().record_entry(TimeZeroEntry{});
  mesh_.get_network().set_region_stalls({input_, *time_zero_});
  for (NodeIndex node = 0; input_.settings.has_unlimited_cold_start && node < mesh_.get_hosts().size();
       ++node)
    mesh_.get_host(node).limit_cpu(input_.scenario.nodes[node].cpu_mips);
  const ScenarioEvent* merge_event = nullptr;
  for (const ScenarioEvent& event : input_.scenario.events) {
    if (event.at <= input_.settings.max_merge_time.value_or(Duration::max())) merge_event = &event;
  }
  for (const ScenarioEvent& event : input_.scenario.events) {
    if (&event == merge_event || traffic_.is_under_load()) {
      mesh_.get_scheduler().schedule_priority_action(
          *time_zero_ + event.at,
          [this, operation = event.operation] { traffic_.start_merge_probes(operation); });
    }
    schedule_event(event);
  }
  traffic_.start_sending();
  ControlMeter meter(mesh_);
  for (bool was_settled = true; should_continue(*time_zero_);) {
    const bool is_settled = run_step(*time_zero_ + input_.scenario.duration);
    meter.add_step(was_settled && is_settled);
    was_settled = is_settled;
  }
  meter.record_metrics();
  record_unfinished_work(mesh_);
}

void Simulation::check_freed_slots() const {
  if (!slot_monitor_.get_violation().empty())
    throw RunFailure(kSlotFailureClass, slot_monitor_.get_violation());
}

bool Simulation::should_continue(Duration time_zero) {
  const auto has_time_left = [&] { return mesh_.get_time() < time_zero + input_.scenario.duration; };
  if (end_handler_ && !has_time_left()) end_handler_();
  return has_time_left();
}

}  // namespace vento::sim

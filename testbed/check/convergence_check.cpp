#include "check/convergence_check.hpp"

#include <algorithm>
#include <utility>

namespace vento {
namespace {

/// With `may_exhaust`, progress counts a waiting join as refused once no locator has changed for this long.
constexpr Duration kExhaustionInterval = 10s;
/// Without kernel routes, progress needs this many answered probes in a row, or one for each running node.
constexpr std::size_t kSettledAnswerCount = 200;
/// One cycle could lack a failing pair, because probes that are still in flight at the end are not recorded.
constexpr std::size_t kMinAnsweredCycleCount = 2;

Report format_interval(Duration start, std::optional<Duration> end) {
  return end ? Report(to_seconds(std::max(*end, start) - start)) : Report();
}

}  // namespace

void ConditionTracker::update_condition(bool holds, const RunClock& clock) {
  if (holds == holds_) return;
  holds_ = holds;
  if (!holds) {
    end_ = clock.now;
  } else if (clock.now - end_ > clock.tolerance || end_ <= clock.last_change) {
    start_ = clock.now;
  }
}

std::optional<Duration> ConditionTracker::get_provisional_start(const RunClock& clock) const {
  const bool is_brief = end_ > clock.last_change && clock.now - end_ <= clock.tolerance;
  return holds_ || is_brief ? std::optional(start_) : std::nullopt;
}

ConvergenceCheck::ConvergenceCheck(const CheckContext& context, Reachability& reachability)
    : context_(context), reachability_(reachability), nodes_(context.mesh.get_node_count()) {}

void ConvergenceCheck::add_to_counts(const NodeState& state) {
  if (!state.is_running) return;
  ++running_count_;
  if (state.locator_count == 0) ++unaddressed_count_;
  if (state.locator_count > 1) ++moving_count_;
  if (state.component != kNoPart) ++member_counts_[state.component];
  if (!state.target) return;
  ++component_sizes_[state.target->component];
  ++network_sizes_[{state.target->component, state.target->address.get_network()}];
}

void ConvergenceCheck::remove_from_counts(const NodeState& state) {
  if (!state.is_running) return;
  --running_count_;
  if (state.locator_count == 0) --unaddressed_count_;
  if (state.locator_count > 1) --moving_count_;
  if (state.component != kNoPart) decrement_count(member_counts_, state.component);
  if (!state.target) return;
  decrement_count(component_sizes_, state.target->component);
  decrement_count(network_sizes_, {state.target->component, state.target->address.get_network()});
}

void ConvergenceCheck::update_node(NodeIndex node) {
  const auto& locators = context_.mesh.get_kernel(node).get_locators();
  const PartLabel component = context_.mesh.get_component(node);
  const NodeState& previous = nodes_[node];
  NodeState current{context_.mesh.is_running(node), locators.size(), std::nullopt,
                    previous.locator_change_time, component};
  if (component != previous.component) largest_component_.reset();
  if (component != kNoPart && !locators.empty()) current.target = {component, locators.front().address, node};
  if (current.locator_count != previous.locator_count) {
    last_locator_change_ = current.locator_change_time = context_.clock.now;
  }
  if (current.target != previous.target) {
    if (previous.target) reachability_.remove_target(*previous.target);
    if (current.target) reachability_.add_target(*current.target);
  }
  remove_from_counts(previous);
  add_to_counts(current);
  nodes_[node] = current;
  consecutive_answer_count_ = 0;
}

void ConvergenceCheck::update_first_reachable_time(Duration time) {
  if (first_reachable_time_ < context_.clock.last_change) first_reachable_time_ = time;
}

std::optional<Duration> ConvergenceCheck::get_reported_start(const ConditionTracker& tracker) const {
  if (uses_probes_only() && answered_cycle_count_ < kMinAnsweredCycleCount) return std::nullopt;
  // The tracker ignores a failure that is shorter than the tolerance, as that of a single probe can be.
  if (const auto start = tracker.get_start(); start && uses_probes_only())
    return std::max(*start, first_reachable_time_);
  return allows_nonatomic_replacement_ ? tracker.get_provisional_start(context_.clock) : tracker.get_start();
}

void ConvergenceCheck::update_answer_sequence(const ProbeEntry& probe) {
  if (!probe.answered || first_answer_time_ < context_.clock.last_change) consecutive_answer_count_ = 0;
  if (consecutive_answer_count_ == 0) answered_cycle_count_ = 0;
  if (!probe.answered) return;
  if (++consecutive_answer_count_ == 1) {
    first_answer_ = probe;
    first_answer_time_ = context_.clock.now;
  } else if (probe.source == first_answer_.source && probe.target == first_answer_.target) {
    if (++answered_cycle_count_ == kMinAnsweredCycleCount) update_first_reachable_time(first_answer_time_);
  }
}

void ConvergenceCheck::add_probe(const ProbeEntry& probe) {
  const auto& [mesh, clock, verdicts] = context_;
  if (!mesh.are_connected(probe.source, probe.target)) return;
  if (uses_probes_only()) update_answer_sequence(probe);
  if (probe.answered) {
    verdicts.route_convergence.add_checks();
  } else if (clock.get_stable_duration() > kConvergenceLimit) {
    const std::string message = fmt::format(
        "node {} did not answer a probe from node {}{}", mesh.get_id(probe.target), mesh.get_id(probe.source),
        uses_probes_only() ? "" : "; " + mesh.describe_walks(probe.source, probe.target));
    unanswered_probes_.push_back(
        {clock.now, {{probe.source, probe.target}, message}, walk_round_trip(probe)});
  }
}

std::vector<DirectedLink> ConvergenceCheck::walk_round_trip(const ProbeEntry& probe) const {
  std::vector<DirectedLink> hops;
  for (const auto& [source, target] :
       {std::pair(probe.source, probe.target), std::pair(probe.target, probe.source)}) {
    const auto locator = context_.mesh.get_kernel(target).get_preferred_locator();
    if (!locator) return {};
    const Walk walk = context_.mesh.walk_routes(source, *locator);
    if (walk.outcome != WalkOutcome::kDelivered || walk.last_node != target) return {};
    hops.insert(hops.end(), walk.hops.begin(), walk.hops.end());
  }
  return hops;
}

void ConvergenceCheck::report_probes_before(Duration time) {
  const Duration change_time = context_.clock.last_change;
  if (std::exchange(last_inspected_change_, change_time) != change_time) {
    const auto is_broken = [&](DirectedLink hop) { return !context_.mesh.find_receiver(hop); };
    std::erase_if(unanswered_probes_,
                  [&](const UnansweredProbe& probe) { return std::ranges::any_of(probe.hops, is_broken); });
  }
  for (; !unanswered_probes_.empty() && unanswered_probes_.front().time < time;
       unanswered_probes_.pop_front()) {
    const UnansweredProbe& probe = unanswered_probes_.front();
    ++probe_failure_count_;
    context_.verdicts.route_convergence.add_violation(probe.time, probe.finding.nodes, probe.finding.message);
  }
}

bool ConvergenceCheck::is_reachable() {
  if (uses_probes_only()) return consecutive_answer_count_ > 0;
  const bool may_be_exhausted =
      context_.mesh.get_scenario().may_exhaust && unaddressed_count_ < running_count_;
  return (unaddressed_count_ == 0 || may_be_exhausted) && !reachability_.find_failure();
}

void ConvergenceCheck::update_main_conditions(bool are_all_reachable) {
  if (!largest_component_) {
    const auto entry =
        std::ranges::max_element(member_counts_, {}, [](const auto& count) { return count.second; });
    largest_component_ = entry == member_counts_.end() ? kNoPart : entry->first;
  }
  const PartLabel component = *largest_component_;
  const auto network = network_sizes_.lower_bound({component, {}});
  const bool has_locators = network != network_sizes_.end() && network->first.first == component;
  const bool reachable =
      are_all_reachable || (has_locators && component_sizes_[component] == member_counts_[component] &&
                            !reachability_.find_failure_in(component));
  main_reachable_.update_condition(reachable, context_.clock);
  main_settled_.update_condition(
      reachable && (!has_locators || network->second == component_sizes_[component]), context_.clock);
}

void ConvergenceCheck::finish_step() {
  const bool reachable = is_reachable();
  if (reachable) context_.verdicts.route_convergence.add_checks();
  if (reachable && !uses_probes_only()) update_first_reachable_time(context_.clock.now);
  reachable_.update_condition(reachable, context_.clock);
  settled_.update_condition(reachable && has_one_network_per_component(), context_.clock);
  update_main_conditions(reachable);
}

void ConvergenceCheck::check_deadlines() {
  report_probes_before(context_.clock.now - kMaxFlightTime);
  if (uses_probes_only() || reachable_.get_start()) return;
  const RunClock& clock = context_.clock;
  const Duration violation_time = std::max(clock.last_change + kConvergenceLimit, reachable_.get_end());
  if (clock.now <= violation_time + clock.tolerance || violation_time == last_violation_time_) return;
  last_violation_time_ = violation_time;
  const Finding finding = describe_unreachable_state();
  context_.verdicts.route_convergence.add_violation(
      violation_time, finding.nodes,
      fmt::format("after {} stable seconds, {}", to_seconds(violation_time - clock.last_change),
                  finding.message));
}

Duration ConvergenceCheck::get_last_reachable_time() const {
  return reachable_.get_start() ? context_.clock.now : reachable_.get_end();
}

ConvergenceCheck::Finding ConvergenceCheck::describe_unreachable_state() {
  const MeshState& mesh = context_.mesh;
  if (unaddressed_count_ == 0 || mesh.get_scenario().may_exhaust) {
    if (const auto failure = reachability_.find_failure()) {
      const auto& [source, target] = *failure;
      return {{source, target.holder},
              fmt::format("node {} cannot reach node {}: {}", mesh.get_id(source), mesh.get_id(target.holder),
                          mesh.describe_walk(source, target.address))};
    }
  }
  for (NodeIndex node = 0; node < nodes_.size(); ++node) {
    if (!nodes_[node].is_running || nodes_[node].locator_count > 0) continue;
    return {{node},
            fmt::format("node {} has no locator ({} unaddressed in total)", mesh.get_id(node),
                        unaddressed_count_)};
  }
  return {};
}

ConvergenceCheck::Finding ConvergenceCheck::describe_second_network() const {
  const auto entry =
      std::ranges::adjacent_find(network_sizes_, {}, [](const auto& size) { return size.first.first; });
  const auto& first = *reachability_.find_target(entry->first.first, entry->first.second);
  const auto& second = *reachability_.find_target(entry->first.first, std::next(entry)->first.second);
  return {{first.holder, second.holder},
          fmt::format("a component has two network IDs: node {} prefers {} and node {} prefers {}",
                      context_.mesh.get_id(first.holder), first.address.to_string(),
                      context_.mesh.get_id(second.holder), second.address.to_string())};
}

Progress ConvergenceCheck::get_progress() {
  std::set<PrefixKey> networks;
  for (const auto& [key, size] : network_sizes_) networks.insert(key.second);
  Progress progress{.reachable = is_reachable(),
                    .running_count = running_count_,
                    .unaddressed_count = uses_probes_only() ? 0 : unaddressed_count_,
                    .moving_count = moving_count_,
                    .network_count = networks.size(),
                    .component_count = context_.mesh.get_component_count()};
  if (uses_probes_only()) {
    progress.reachable = consecutive_answer_count_ >= std::min(kSettledAnswerCount, running_count_);
  }
  if (allows_nonatomic_replacement_ && get_reported_start(reachable_)) progress.reachable = true;
  const bool is_join_waiting =
      progress.unaddressed_count > 0 && context_.clock.now - last_locator_change_ < kExhaustionInterval;
  progress.settled = progress.reachable && has_one_network_per_component() && !is_join_waiting;
  return progress;
}

std::string ConvergenceCheck::describe_unsettled_state() {
  const Progress progress = get_progress();
  if (progress.settled) return "";
  if (uses_probes_only())
    return fmt::format("only the last {} probes were answered", consecutive_answer_count_);
  if (progress.reachable && !has_one_network_per_component()) return describe_second_network().message;
  return describe_unreachable_state().message;
}

void ConvergenceCheck::check_remaining_locators() {
  const auto& [mesh, clock, verdicts] = context_;
  if (uses_probes_only() || clock.get_stable_duration() < kConvergenceLimit || !is_reachable()) return;
  for (const NodeState& state : nodes_) {
    if (!state.target || state.locator_count == 1 ||
        clock.now - state.locator_change_time < kConvergenceLimit)
      continue;
    for (const auto& locator : mesh.get_kernel(state.target->holder).get_locators()) {
      reachability_.add_target({state.target->component, locator.address, state.target->holder});
    }
  }
  if (is_reachable()) return;
  const Finding finding = describe_unreachable_state();
  verdicts.route_convergence.add_violation(clock.now, finding.nodes,
                                           "at a locator that is not preferred, " + finding.message);
}

void ConvergenceCheck::check_end_conditions() {
  const auto& [mesh, clock, verdicts] = context_;
  if (uses_probes_only() || clock.get_stable_duration() < kEndConditionLimit) return;
  verdicts.end_conditions.add_checks(running_count_ + component_sizes_.size());
  if (!has_one_network_per_component()) {
    const Finding finding = describe_second_network();
    verdicts.end_conditions.add_violation(clock.now, finding.nodes, finding.message);
  }
  for (NodeIndex node = 0; node < nodes_.size(); ++node) {
    if (!nodes_[node].is_running || nodes_[node].locator_count < 2) continue;
    const auto& locators = mesh.get_kernel(node).get_locators();
    verdicts.end_conditions.add_violation(
        clock.now, {node},
        fmt::format("node {} has held the old locator {} beside {} since {} s", mesh.get_id(node),
                    locators[1].address.to_string(), locators[0].address.to_string(),
                    to_seconds(nodes_[node].locator_change_time)));
  }
}

void ConvergenceCheck::finish_run(Report& report) {
  report_probes_before(Duration::max());
  const Progress progress = get_progress();
  report["node_count"] = progress.running_count;
  report["unaddressed_count"] = progress.unaddressed_count;
  report["network_count"] = progress.network_count;
  report["component_count"] = progress.component_count;
  report["cold_start_s"] = format_interval(0s, cold_start_);
  const Duration first_delay = first_reachable_time_ - context_.clock.last_change;
  report["first_reachable_s"] = first_delay < 0s ? Report() : Report(to_seconds(first_delay));
  report["reachable_s"] = format_interval(context_.clock.last_change, get_reported_start(reachable_));
  report["settled_s"] = format_interval(context_.clock.last_change, get_reported_start(settled_));
  const Duration main_origin = last_link_up_time_.value_or(context_.clock.last_change);
  report["main_reachable_s"] = format_interval(main_origin, get_reported_start(main_reachable_));
  report["main_settled_s"] = format_interval(main_origin, get_reported_start(main_settled_));
  report["unsettled_reason"] = get_reported_start(settled_) ? Report() : Report(describe_unsettled_state());
  report["sampled_probe_failure_count"] = probe_failure_count_;
  check_end_conditions();
  check_remaining_locators();
}

}  // namespace vento

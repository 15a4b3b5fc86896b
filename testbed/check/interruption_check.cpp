#include "check/interruption_check.hpp"

#include <algorithm>

namespace vento {
namespace {

/// Kernels change their routes one by one, so a walk may fail while an update is in flight. Shorter
/// interruptions are counted, and `traffic_continuity` limits the loss that they cause.
constexpr Duration kMaxInterruption = 1s;
/// A joiner's first route may be late, and a withdrawn route to its predecessor stays for up to 4 s.
constexpr Duration kMaxJoinerInterruption = 5s;

Duration get_max_interruption(bool is_joiner) {
  return is_joiner ? kMaxJoinerInterruption : kMaxInterruption;
}

bool share_group(const KernelModel& first, const KernelModel& second) {
  const auto has_same_network = [](const auto& left, const auto& right) {
    return left.group_ids.back() != 0 && left.group_ids.back() == right.group_ids.back();
  };
  return std::ranges::find_first_of(first.get_locators(), second.get_locators(), has_same_network) !=
         first.get_locators().end();
}

}  // namespace

bool InterruptionCheck::is_affected_by_fault(const Sample& sample) const {
  const auto& [mesh, clock, verdicts] = context_;
  const Duration fault_age = sample.time - mesh.get_last_fault_time(sample.source, sample.target);
  if (fault_age > kSplitRepairLimit) return false;
  return fault_age <= kRecoveryInterval + clock.tolerance ||
         splits_.is_in_unrepaired_split(sample.source, sample.target) ||
         splits_.is_in_healed_split(sample.source, sample.target) ||
         mesh.has_fault_on_path(sample.source, sample.target);
}

void InterruptionCheck::add_sample(const Sample& sample) {
  const MeshState& mesh = context_.mesh;
  if (sample.source != sample.target && mesh.are_connected(sample.source, sample.target) &&
      share_group(mesh.get_kernel(sample.source), mesh.get_kernel(sample.target)) &&
      mesh.can_reach(sample.source, sample.target) && !is_affected_by_fault(sample)) {
    step_samples_.push_back(sample);
  }
}

void InterruptionCheck::prepare_route_change(NodeIndex node, PrefixKey prefix, LinkIndex link) {
  const LinkIndex previous_link = context_.mesh.get_kernel(node).find_link(prefix);
  if (previous_link == kNoLink || previous_link == link) return;
  for (const auto* target = reachability_.find_target(context_.mesh.get_component(node), prefix);
       target != nullptr; target = reachability_.find_next_target(*target, prefix)) {
    // A joiner may have only the routes of its locator's previous holder, so it does not represent
    // `prefix`.
    const bool is_joiner = has_reused_locator(target->holder);
    add_sample({context_.clock.now, node, target->holder, node, prefix, is_joiner});
    if (!is_joiner) break;
  }
}

bool InterruptionCheck::has_reused_locator(NodeIndex node) const {
  const auto& locators = context_.mesh.get_kernel(node).get_locators();
  return locators.size() == 1 &&
         std::ranges::count(recent_removals_, locators.front().address, &Removal::address) > 0 &&
         std::ranges::count(recent_removals_, node, &Removal::node) == 0;
}

void InterruptionCheck::prepare_locator_removal(NodeIndex node, PrefixKey address) {
  recent_removals_.push_back({context_.clock.now, node, address});
  // The sources are a neighbor and one node of each enclosing group.
  std::set<NodeIndex> sources;
  if (const auto& edges = context_.mesh.get_graph().get_edges(node); !edges.empty())
    sources.insert(edges.front().peer);
  for (int level = 1; level <= kTopLevel; ++level) {
    const auto* const member =
        reachability_.find_target(context_.mesh.get_component(node), address.get_ancestor(level));
    if (member != nullptr) sources.insert(member->holder);
  }
  for (const NodeIndex source : sources) add_sample({context_.clock.now, source, node, node, address});
}

void InterruptionCheck::finish_step() {
  for (const Sample& sample : step_samples_) {
    context_.verdicts.group_connectivity.add_checks();
    if (context_.mesh.can_reach(sample.source, sample.target) || is_affected_by_fault(sample)) continue;
    ++interruption_count_;
    interruptions_.emplace(sample.time + get_max_interruption(sample.is_joiner), sample);
  }
  step_samples_.clear();
}

void InterruptionCheck::check_deadlines() {
  const auto& [mesh, clock, verdicts] = context_;
  while (!recent_removals_.empty() && clock.now > recent_removals_.front().time + kMaxInterruption)
    recent_removals_.pop_front();
  for (; !interruptions_.empty(); interruptions_.erase(interruptions_.begin())) {
    const auto& [deadline, sample] = *interruptions_.begin();
    const auto& [time, source, target, changed_node, prefix, is_joiner] = sample;
    if (clock.now <= deadline + clock.tolerance) return;
    if (mesh.can_reach(source, target) || is_affected_by_fault(sample)) continue;
    // The walk must work again once the separated member has had time to detect the fault.
    if (splits_.ends_at_separated_member(source, target)) {
      interruptions_.emplace(clock.now + kMaxInterruption,
                             Sample{clock.now, source, target, changed_node, prefix});
      continue;
    }
    verdicts.group_connectivity.add_violation(
        time, {source, target},
        fmt::format("without a fault on the path, node {} lost its route to node {} when node {} {} {}; {} s "
                    "later, {}",
                    mesh.get_id(source), mesh.get_id(target), mesh.get_id(changed_node),
                    changed_node == source ? "changed its route to" : "removed", prefix.to_string(),
                    to_seconds(deadline - time), mesh.describe_walks(source, target)));
  }
}

}  // namespace vento

#include "check/split_check.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>
#include <utility>

namespace vento {
namespace {

/// A node may leave a group on evidence that a fault has invalidated since. The record cannot tell this from
/// a wrong decision, so a disconnection this soon after a fault in the group is inconclusive.
constexpr Duration kFaultRaceInterval = 10s;
/// No daemon knows that a link has returned before its handshake.
constexpr Duration kHealRaceInterval = 200ms;
/// A move that switches this soon after a split was ordered before it.
constexpr Duration kMoveRaceInterval = 200ms;
/// Behind a detour, a split heals without a change in the group's part count, so it is polled.
constexpr Duration kDetourUpdateInterval = 200ms;
constexpr std::size_t kMaxRepairSampleCount = 100'000;
constexpr std::size_t kMaxDescribedPartCount = 4;
constexpr std::size_t kMaxDescribedHolderCount = 8;

/// Returns the prefixes of `group_id` under which `kernel` has a locator.
std::set<PrefixKey> list_prefixes(const KernelModel& kernel, GroupId group_id) {
  std::set<PrefixKey> prefixes;
  for (const auto& locator : kernel.get_locators()) {
    for (int level = 1; level <= kTopLevel; ++level) {
      if (locator.group_ids[level - 1] == group_id) prefixes.insert(locator.address.get_ancestor(level));
    }
  }
  return prefixes;
}

/// Returns the prefixes of `group_id` that more nodes hold in the part `label` than in any other of `parts`.
std::set<PrefixKey> list_plurality_prefixes(const MeshState& mesh, GroupId group_id,
                                            const std::map<PartLabel, std::vector<NodeIndex>>& parts,
                                            PartLabel label) {
  std::map<PrefixKey, std::map<PartLabel, std::size_t>> holder_counts;
  for (const auto& [part, nodes] : parts) {
    for (const NodeIndex node : nodes) {
      for (const PrefixKey& prefix : list_prefixes(mesh.get_kernel(node), group_id))
        ++holder_counts[prefix][part];
    }
  }
  std::set<PrefixKey> prefixes;
  for (auto& [prefix, counts] : holder_counts) {
    const std::size_t own_count = std::exchange(counts[label], 0);
    if (own_count > std::ranges::max(std::views::values(counts))) prefixes.insert(prefix);
  }
  return prefixes;
}

bool is_preferred(const KernelModel& kernel, GroupId group_id) {
  const auto& locators = kernel.get_locators();
  return !locators.empty() && std::ranges::count(locators.front().group_ids, group_id) > 0;
}

PartLabel find_largest_part(const GroupMembership::Group& group) {
  return std::ranges::max_element(group.holder_counts, {}, [](const auto& entry) { return entry.second; })
      ->first;
}

}  // namespace

SplitCheck::SplitCheck(const CheckContext& context, GroupMembership& membership, const DetourCheck& detours)
    : context_(context),
      membership_(membership),
      detours_(detours),
      split_times_(context.mesh.get_node_count(), kDistantPast) {}

void SplitCheck::finish_step() {
  for (const GroupId group_id : membership_.apply_changes()) update_group(group_id);
  if (context_.clock.last_change == context_.clock.now) record_new_outside_paths();
}

void SplitCheck::record_new_outside_paths() {
  for (const auto& [group_id, disconnection] : disconnections_) {
    const Group& group = *membership_.find_group(group_id);
    std::set<PartLabel> components;
    for (const NodeIndex node : std::views::keys(disconnection.separation_times)) {
      if (group.holders.contains(node)) components.insert(context_.mesh.get_component(node));
    }
    for (const NodeIndex node : group.holders) {
      if (split_times_[node] < disconnection.first_split_time &&
          components.contains(context_.mesh.get_component(node)))
        split_times_[node] = context_.clock.now;
    }
  }
}

void SplitCheck::update_group(GroupId group_id) {
  context_.verdicts.group_connectivity.add_checks();
  const Duration now = context_.clock.now;
  const Group* const group = membership_.find_group(group_id);
  const bool is_operation = group != nullptr && group->last_operation == now;
  const auto previous = disconnections_.find(group_id);
  const bool has_fewer_parts = group != nullptr && previous != disconnections_.end() &&
                               group->holder_counts.size() < previous->second.part_count;
  if (has_fewer_parts && is_operation)
    healed_splits_[group_id] = {previous->second.first_split_time, now, previous->second.holder_parts};
  if (group == nullptr || is_operation || has_fewer_parts) {
    for (LargerPart& part : larger_parts_) {
      if (part.group_id == group_id) update_smaller_parts(part);
    }
  }
  if (group == nullptr || group->holder_counts.size() <= 1) {
    const auto ended = disconnections_.extract(group_id);
    if (ended.empty() || is_operation || !ended.mapped().voluntary_cause.empty()) return;
    const Duration repair_time = now - ended.mapped().start;
    max_repair_time_ = std::max(max_repair_time_, repair_time);
    if (++repair_count_ <= kMaxRepairSampleCount) repair_time_samples_.push_back(repair_time);
    return;
  }
  Disconnection& disconnection = disconnections_[group_id];
  // A node that has renumbered into the largest part is no longer separated from it.
  if (const NodeIndex node = group->last_changed_node;
      !is_operation && group->members.get_label(node) == find_largest_part(*group))
    disconnection.separation_times.erase(node);
  if (is_operation && group->holder_counts.size() > disconnection.part_count) {
    disconnection = record_split(group_id, *group, disconnection);
  } else if (disconnection.part_count == 0) {
    disconnection = classify_disconnection(group_id, *group);
  } else if (is_operation && disconnection.deadline && disconnection.voluntary_cause.empty()) {
    update_deadline(disconnection, *group);
  }
  disconnection.part_count = group->holder_counts.size();
  disconnection.holder_parts.clear();
  for (const NodeIndex node : group->holders)
    disconnection.holder_parts.emplace_back(node, group->members.get_label(node));
  next_deadline_ = std::min(next_deadline_, disconnection.deadline.value_or(Duration::max()));
}

bool SplitCheck::has_divided_part(const HolderParts& previous, const Group& group) {
  std::map<PartLabel, PartLabel> current_labels;
  return std::ranges::any_of(previous, [&](const auto& entry) {
    const PartLabel label = group.members.get_label(entry.first);
    return group.holders.contains(entry.first) &&
           current_labels.try_emplace(entry.second, label).first->second != label;
  });
}

SplitCheck::Disconnection SplitCheck::classify_disconnection(GroupId group_id, const Group& group) {
  const auto& [mesh, clock, verdicts] = context_;
  const bool has_joined = group.holders.contains(group.last_changed_node);
  std::string cause = fmt::format("node {} {}", mesh.get_id(group.last_changed_node),
                                  has_joined ? "added a locator in it" : "left it");
  const Duration fault_age = clock.now - mesh.get_last_fault_time(group.last_changed_node);
  // A fault may have removed the path of a joining node before that node was a member.
  const bool may_race_with_fault =
      has_joined ? fault_age <= kConvergenceLimit
                 : fault_age <= kFaultRaceInterval && clock.now - group.last_operation <= kFaultRaceInterval;
  const auto healed = healed_splits_.find(group_id);
  const bool may_race_with_heal = healed != healed_splits_.end() &&
                                  clock.now - healed->second.heal_time <= kHealRaceInterval && !has_joined &&
                                  !has_divided_part(healed->second.holder_parts, group);
  if (!may_race_with_fault && !may_race_with_heal) {
    return {.start = clock.now,
            .deadline = clock.now + clock.tolerance + clock.identity_uncertainty,
            .voluntary_cause = std::move(cause),
            .first_split_time = clock.now};
  }
  std::vector<NodeIndex> nodes;
  const std::string description = describe_group(group_id, nodes);
  verdicts.group_connectivity.add_inconclusive(
      clock.now, nodes,
      fmt::format("a group was disconnected when {}, {} s after a fault: {}", cause, to_seconds(fault_age),
                  description));
  return record_split(group_id, group, {});
}

SplitCheck::Disconnection SplitCheck::record_split(GroupId group_id, const Group& group,
                                                   Disconnection previous) {
  const Duration now = context_.clock.now;
  ++split_count_;
  const auto largest = group.holder_counts.find(find_largest_part(group));
  std::vector<NodeIndex> largest_part;
  std::vector<NodeIndex> other_parts;
  std::ranges::partition_copy(
      group.holders, std::back_inserter(largest_part), std::back_inserter(other_parts),
      [&](NodeIndex node) { return group.members.get_label(node) == largest->first; });
  // Traffic for the largest part can be misrouted only into a part that it is still connected to.
  const bool has_outside_path = std::ranges::any_of(
      other_parts, [&](NodeIndex node) { return context_.mesh.are_connected(node, largest_part.front()); });
  for (const NodeIndex node : other_parts) split_times_[node] = now;
  if (has_outside_path) {
    for (const NodeIndex node : largest_part) split_times_[node] = now;
  }
  record_larger_part(group_id, group, previous);
  Disconnection disconnection{.first_split_time = previous.part_count == 0 ? now : previous.first_split_time,
                              .last_split_time = now,
                              .separation_times = std::move(previous.separation_times)};
  for (const NodeIndex node : other_parts) disconnection.separation_times.try_emplace(node, now);
  update_deadline(disconnection, group);
  return disconnection;
}

// A moving node has locators in two groups. It adds to the size of a part only in the one that it prefers.
void SplitCheck::record_larger_part(GroupId group_id, const Group& group, const Disconnection& previous) {
  std::map<PartLabel, std::vector<NodeIndex>> parts;
  for (const NodeIndex node : group.holders) {
    // A smaller part of an earlier split has to renumber, even if the rest has shrunk below its size since.
    if (previous.separation_times.contains(node)) continue;
    if (is_preferred(context_.mesh.get_kernel(node), group_id))
      parts[group.members.get_label(node)].push_back(node);
  }
  const auto get_size = [](const auto& entry) { return entry.second.size(); };
  const auto largest = std::ranges::max_element(parts, {}, get_size);
  if (largest == parts.end() || std::ranges::count(parts, get_size(*largest), get_size) > 1) return;
  LargerPart part{context_.clock.now, group_id, largest->second};
  for (const NodeIndex node : group.holders) {
    if (group.members.get_label(node) == largest->first) continue;
    part.smaller_part_holders.push_back(node);
  }
  part.prefixes = list_plurality_prefixes(context_.mesh, group_id, parts, largest->first);
  larger_parts_.push_back(std::move(part));
}

void SplitCheck::update_deadline(Disconnection& disconnection, const Group& group) const {
  const PartLabel largest_part = find_largest_part(group);
  std::erase_if(disconnection.separation_times, [&](const auto& entry) {
    return !group.holders.contains(entry.first) || group.members.get_label(entry.first) == largest_part;
  });
  disconnection.start = disconnection.last_split_time;
  for (const auto& [node, time] : disconnection.separation_times)
    disconnection.start = std::min(disconnection.start, time);
  disconnection.deadline = disconnection.start + kSplitRepairLimit + context_.clock.tolerance;
}

template <typename Split>
bool SplitCheck::is_in_split(NodeIndex node, const std::map<GroupId, Split>& splits) const {
  for (const auto& locator : context_.mesh.get_kernel(node).get_locators()) {
    for (const GroupId group_id : locator.group_ids) {
      const auto split = splits.find(group_id);
      if (split != splits.end() && split_times_[node] >= split->second.first_split_time) return true;
    }
  }
  return false;
}

bool SplitCheck::is_in_unrepaired_split(NodeIndex first, NodeIndex second) const {
  return is_in_split(first, disconnections_) || is_in_split(second, disconnections_);
}

bool SplitCheck::is_in_healed_split(NodeIndex first, NodeIndex second) const {
  return is_in_split(first, healed_splits_) || is_in_split(second, healed_splits_);
}

bool SplitCheck::ends_at_separated_member(NodeIndex source, NodeIndex target) const {
  const Duration min_time = context_.clock.now - kFaultRaceInterval;
  for (const auto& locator : context_.mesh.get_kernel(target).get_locators()) {
    for (const GroupId group_id : locator.group_ids) {
      const Group* const group = membership_.find_group(group_id);
      if (group == nullptr || group->members.get_part_count() <= 1 || group->last_operation < min_time)
        continue;
      // Holders in one part must reach each other inside it.
      if (group->holders.contains(source) &&
          group->members.get_label(source) == group->members.get_label(target))
        continue;
      const NodeIndex node = context_.mesh.walk_routes(source, locator.address).last_node;
      const auto separation = group->separation_times.find(node);
      const PartLabel part = group->members.get_label(node);
      if (separation != group->separation_times.end() && separation->second >= min_time && part != kNoPart &&
          part != group->members.get_label(target))
        return true;
    }
  }
  return false;
}

ConnectedParts SplitCheck::find_parts_without_detours(const Group& group, const LargerPart& part) const {
  ConnectedParts parts(context_.mesh.get_graph(), [](NodeIndex, PartLabel, PartLabel) {});
  for (NodeIndex node = 0; node < context_.mesh.get_node_count(); ++node)
    parts.set_membership(node, group.members.get_label(node) != kNoPart && !part.detour_nodes.contains(node));
  return parts;
}

void SplitCheck::update_smaller_parts(LargerPart& part) const {
  const Group* const group = membership_.find_group(part.group_id);
  if (group == nullptr) part.smaller_part_holders.clear();
  if (part.smaller_part_holders.empty()) return;
  part.detour_nodes.merge(detours_.list_detour_nodes(part.group_id));
  std::erase_if(part.detour_nodes, [&](NodeIndex node) { return group->holders.contains(node); });
  std::optional<ConnectedParts> parts_without_detours;
  if (!part.detour_nodes.empty()) parts_without_detours.emplace(find_parts_without_detours(*group, part));
  const ConnectedParts& parts = parts_without_detours ? *parts_without_detours : group->members;
  std::map<PartLabel, std::size_t> holder_counts;
  for (const NodeIndex node : group->holders) ++holder_counts[parts.get_label(node)];
  // Later faults may have reduced or divided the larger part. Its renumbered nodes still count.
  std::map<PartLabel, std::size_t> fragment_sizes;
  std::size_t renumbered_count = 0;
  std::size_t max_fragment_size = 0;
  for (const NodeIndex node : part.holders) {
    if (const PartLabel label = parts.get_label(node); label != kNoPart) {
      max_fragment_size = std::max(max_fragment_size, ++fragment_sizes[label]);
    } else if (context_.mesh.get_state_change_time(node) <= part.split_time) {
      ++renumbered_count;
    }
  }
  const bool has_later_operation = group->last_operation > part.split_time;
  const std::size_t larger_part_size =
      has_later_operation ? max_fragment_size + renumbered_count : part.holders.size();
  std::erase_if(part.rejoined_holders, [&](NodeIndex node) { return !group->holders.contains(node); });
  std::set<PartLabel> continuing_parts;
  for (const NodeIndex node : part.holders) {
    if (group->holders.contains(node)) continuing_parts.insert(parts.get_label(node));
  }
  for (const NodeIndex node : part.rejoined_holders) continuing_parts.insert(parts.get_label(node));
  std::ranges::copy_if(
      part.smaller_part_holders, std::back_inserter(part.rejoined_holders), [&](NodeIndex node) {
        return group->holders.contains(node) && continuing_parts.contains(parts.get_label(node));
      });
  std::erase_if(part.smaller_part_holders, [&](NodeIndex node) {
    const PartLabel label = parts.get_label(node);
    const bool has_prefix =
        std::ranges::any_of(list_prefixes(context_.mesh.get_kernel(node), part.group_id),
                            [&](const PrefixKey& prefix) { return part.prefixes.contains(prefix); });
    return !has_prefix || !group->holders.contains(node) || fragment_sizes.contains(label) ||
           continuing_parts.contains(label) || holder_counts.at(label) >= larger_part_size;
  });
}

void SplitCheck::check_smaller_parts(LargerPart& part) {
  update_smaller_parts(part);
  // A group that is still disconnected has its own deadline.
  if (part.smaller_part_holders.empty() || disconnections_.contains(part.group_id)) return;
  // DetourCheck judges a detour between two parts that both stayed.
  const std::set<NodeIndex>& holders = membership_.find_group(part.group_id)->holders;
  if (!part.detour_nodes.empty() &&
      std::ranges::any_of(part.holders, [&](NodeIndex node) { return holders.contains(node); }))
    return;
  std::vector<NodeIndex> nodes;
  const std::string description = describe_group(part.group_id, nodes);
  const std::string message = fmt::format(
      "a smaller part kept the prefix for {} s after a split at {} s, and the part of size {} left: {}",
      to_seconds(kSplitRepairLimit), to_seconds(part.split_time), part.holders.size(), description);
  Verdict& verdict = context_.verdicts.group_connectivity;
  if (const std::size_t mover_count = part.early_mover_count.value_or(0);
      mover_count > 0 && mover_count < part.holders.size() &&
      part.holders.size() - mover_count <= part.smaller_part_holders.size()) {
    verdict.add_inconclusive(part.split_time + kSplitRepairLimit, nodes, message);
  } else {
    verdict.add_violation(part.split_time + kSplitRepairLimit, nodes, message);
  }
}

void SplitCheck::evaluate_larger_part(const LargerPart& part) {
  const Group* const group = membership_.find_group(part.group_id);
  bool has_surviving_holder = false;
  for (const NodeIndex node : part.holders) {
    if (group != nullptr && group->holders.contains(node)) return;
    has_surviving_holder =
        has_surviving_holder || context_.mesh.get_state_change_time(node) <= part.split_time;
  }
  if (has_surviving_holder) ++larger_part_renumbered_count_;
}

void SplitCheck::check_deadlines() {
  const Duration now = context_.clock.now;
  std::erase_if(healed_splits_,
                [now](const auto& entry) { return now > entry.second.heal_time + kFaultRaceInterval; });
  for (LargerPart& part : larger_parts_ | std::views::reverse) {
    if (part.early_mover_count) break;
    if (now <= part.split_time + kMoveRaceInterval) continue;
    part.early_mover_count = std::ranges::count_if(part.holders, [&](NodeIndex node) {
      const KernelModel& kernel = context_.mesh.get_kernel(node);
      return !kernel.get_locators().empty() && !is_preferred(kernel, part.group_id);
    });
  }
  if (now >= next_detour_update_) {
    next_detour_update_ = now + kDetourUpdateInterval;
    for (LargerPart& part : larger_parts_) {
      if (!part.detour_nodes.empty()) update_smaller_parts(part);
    }
  }
  for (; !larger_parts_.empty() &&
         now > larger_parts_.front().split_time + kSplitRepairLimit + context_.clock.tolerance;
       larger_parts_.pop_front()) {
    check_smaller_parts(larger_parts_.front());
    evaluate_larger_part(larger_parts_.front());
  }
  if (now <= next_deadline_) return;
  next_deadline_ = Duration::max();
  for (auto& [group_id, disconnection] : disconnections_) {
    if (now > disconnection.deadline.value_or(Duration::max()) && disconnection.voluntary_cause.empty())
      update_deadline(disconnection, *membership_.find_group(group_id));
    const Duration deadline = disconnection.deadline.value_or(Duration::max());
    if (now <= deadline) {
      next_deadline_ = std::min(next_deadline_, deadline);
      continue;
    }
    disconnection.deadline.reset();
    disconnection.separation_times.clear();
    std::vector<NodeIndex> nodes;
    const std::string description = describe_group(group_id, nodes);
    Verdict& verdict = context_.verdicts.group_connectivity;
    if (disconnection.voluntary_cause.empty()) {
      verdict.add_violation(
          deadline, nodes,
          fmt::format("a split at {} s was not repaired within {} s: {}", to_seconds(disconnection.start),
                      to_seconds(kSplitRepairLimit), description));
    } else {
      verdict.add_violation(disconnection.start, nodes,
                            fmt::format("a group was disconnected without a fault when {}: {}",
                                        disconnection.voluntary_cause, description));
    }
  }
}

std::string SplitCheck::describe_group(GroupId group_id, std::vector<NodeIndex>& nodes) const {
  const Group& group = *membership_.find_group(group_id);
  std::string text = fmt::format("group {:016x}", group_id);
  for (const auto& locator : context_.mesh.get_kernel(*group.holders.begin()).get_locators()) {
    const auto level =
        static_cast<int>(std::ranges::find(locator.group_ids, group_id) - locator.group_ids.begin()) + 1;
    if (level > kTopLevel) continue;
    text += fmt::format(" (level {}, {})", level, locator.address.get_ancestor(level).to_string());
    break;
  }
  text += fmt::format(" has {} parts", group.holder_counts.size());
  for (const auto& [label, holder_count] : group.holder_counts) {
    if (nodes.size() == kMaxDescribedPartCount) break;
    std::vector<std::int64_t> ids;
    for (const NodeIndex node : group.holders) {
      if (ids.size() == kMaxDescribedHolderCount || group.members.get_label(node) != label) continue;
      if (ids.empty()) nodes.push_back(node);
      ids.push_back(context_.mesh.get_id(node));
    }
    text += fmt::format("; size {} with nodes {}", holder_count, fmt::join(ids, ", "));
  }
  return text;
}

std::size_t SplitCheck::check_redundant_identities() {
  const auto& [mesh, clock, verdicts] = context_;
  std::size_t redundant_count = 0;
  for (NodeIndex node = 0; node < mesh.get_node_count(); ++node) {
    for (const auto& group_ids : membership_.get_identities(node)) {
      // A node that waits for its first locator is attached to a group in order to join it.
      const bool is_joining = mesh.get_kernel(node).get_locators().empty();
      if (!mesh.is_running(node) || is_joining || membership_.is_identity_needed(node, group_ids)) continue;
      ++redundant_count;
      if (clock.get_stable_duration() < kEndConditionLimit) continue;
      verdicts.end_conditions.add_violation(clock.now, {node},
                                            fmt::format("node {} has a redundant identity in groups {:016x}",
                                                        mesh.get_id(node), fmt::join(group_ids, ", ")));
    }
  }
  return redundant_count;
}

void SplitCheck::finish_run(Report& report) {
  for (const LargerPart& part : larger_parts_) evaluate_larger_part(part);
  report["split_count"] = split_count_;
  report["larger_part_renumbered_count"] = larger_part_renumbered_count_;
  report["split_repair_count"] = repair_count_;
  report["split_repair_p50_s"] = get_percentile_seconds(repair_time_samples_, 50);
  report["split_repair_max_s"] = repair_count_ == 0 ? Report() : Report(to_seconds(max_repair_time_));
  report["connectivity_identity_count"] = membership_.get_identity_count();
  report["redundant_identity_count"] = check_redundant_identities();
}

}  // namespace vento

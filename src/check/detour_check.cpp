#include "check/detour_check.hpp"

#include <fmt/format.h>

#include <charconv>

namespace vento {

void DetourCheck::add_event(const EventEntry& entry) {
  if (entry.kind != "detour" && (entry.kind != "identity_retired" || detours_.empty())) return;
  const std::string id_text = entry.detail.substr(entry.detail.rfind(' ') + 1);
  GroupId group_id = 0;
  std::from_chars(id_text.data(), id_text.data() + id_text.size(), group_id, 16);
  for (auto& [key, detours] : detours_) {
    if (key.second != group_id) continue;
    // Either event shows that the node has left the group since.
    detours.nodes.erase(entry.node);
    detours.holders.erase(entry.node);
  }
  const GroupMembership::Group* const group = membership_.find_group(group_id);
  if (entry.kind != "detour" || group == nullptr) return;
  const Duration now = context_.clock.now;
  // Congestion can make a group fail without any operation.
  const Duration split_time = group->last_operation + kSplitRepairLimit > now ? group->last_operation : now;
  detours_.try_emplace({split_time, group_id}, Detours{split_time, {}, group->holders})
      .first->second.nodes.insert(entry.node);
}

void DetourCheck::check_deadlines() {
  while (!detours_.empty()) {
    const auto& [key, detours] = *detours_.begin();
    if (context_.clock.now <= detours.split_time + kSplitRepairLimit + context_.clock.tolerance) return;
    check_group(key.second, detours);
    detours_.erase(detours_.begin());
  }
}

void DetourCheck::check_group(GroupId group_id, const Detours& detours) {
  const GroupMembership::Group* const group = membership_.find_group(group_id);
  if (group == nullptr || detours.nodes.empty()) return;
  ConnectedParts parts(context_.mesh.get_graph(), [](NodeIndex, PartLabel, PartLabel) {});
  for (NodeIndex node = 0; node < context_.mesh.get_node_count(); ++node) {
    if (group->members.get_label(node) != kNoPart &&
        (!detours.nodes.contains(node) || group->holders.contains(node)))
      parts.set_membership(node, true);
  }
  // Parts that not even a detour connects have their deadline in SplitCheck.
  std::map<PartLabel, NodeIndex> first_holders;
  for (const NodeIndex node : detours.holders) {
    if (!group->holders.contains(node)) continue;
    const NodeIndex first = first_holders.try_emplace(group->members.get_label(node), node).first->second;
    if (parts.get_label(first) == parts.get_label(node)) continue;
    context_.verdicts.group_connectivity.add_violation(
        detours.split_time + kSplitRepairLimit, {first, node},
        fmt::format("{} s after a split at {} s, only a detour connects nodes {} and {} in group {:016x}",
                    to_seconds(kSplitRepairLimit), to_seconds(detours.split_time),
                    context_.mesh.get_id(first), context_.mesh.get_id(node), group_id));
    return;
  }
}

}  // namespace vento

#include "check/detour_check.hpp"

#include <fmt/format.h>

#include <charconv>
#include <ranges>

namespace vento {
namespace {

constexpr Duration kCheckInterval = 200ms;
/// A daemon may miss a cut this short, so a member may leave during it as if it were not needed.
constexpr Duration kMaxShortCut = 3s;

bool is_in_group(const KernelModel::HeldLocator& locator, GroupId group_id) {
  return std::ranges::count(locator.group_ids, group_id) > 0;
}

}  // namespace

void DetourCheck::add_event(const EventEntry& entry) {
  if (entry.kind != "detour" && entry.kind != "identity_retired") return;
  const std::string id_text = entry.detail.substr(entry.detail.rfind(' ') + 1);
  GroupId group_id = 0;
  std::from_chars(id_text.data(), id_text.data() + id_text.size(), group_id, 16);
  bool was_on_detour = false;
  for (auto& [key, detours] : detours_) {
    if (key.second != group_id) continue;
    // Either event shows that the node has left the group since.
    was_on_detour |= detours.nodes.erase(entry.node) > 0;
    detours.holders.erase(entry.node);
  }
  const GroupMembership::Group* const group = membership_.find_group(group_id);
  if (group == nullptr) return;
  if (entry.kind != "detour") {
    if (!was_on_detour && group->holder_counts.size() > 1) former_members_[group_id].insert(entry.node);
    return;
  }
  add_detour_node(group_id, *group, entry.node);
}

void DetourCheck::add_identities(const IdentitiesEntry& entry) {
  for (auto& [key, detours] : detours_) {
    if (detours.nodes.contains(entry.node) && is_holder(entry.node, key.second))
      detours.nodes.erase(entry.node);
  }
  for (const GroupId group_id : std::views::join(entry.identities)) {
    const GroupMembership::Group* const group = membership_.find_group(group_id);
    if (group != nullptr && group->holder_counts.size() > 1 &&
        group->members.get_label(entry.node) == kNoPart && !failed_members_[group_id].contains(entry.node))
      add_detour_node(group_id, *group, entry.node);
  }
}

bool DetourCheck::is_holder(NodeIndex node, GroupId group_id) const {
  const GroupMembership::Group* const group = membership_.find_group(group_id);
  return group != nullptr && group->holders.contains(node);
}

void DetourCheck::record_node_operation(NodeIndex node) {
  for (const GroupId group_id : membership_.list_groups(node)) failed_members_[group_id].insert(node);
}

void DetourCheck::add_final_identities(const IdentitiesEntry& entry) {
  for (const GroupId group_id : std::views::join(entry.identities)) {
    // A node that enters a group after its split is no former member of it.
    const GroupMembership::Group* const group = membership_.find_group(group_id);
    if (group == nullptr || group->holder_counts.size() <= 1) failed_members_[group_id].insert(entry.node);
  }
}

void DetourCheck::record_preferred_locator(NodeIndex node) {
  const auto& locators = context_.mesh.get_kernel(node).get_locators();
  const KernelModel::HeldLocator& preferred = locators.front();
  for (auto& [key, detours] : detours_) {
    if (const auto draining = detours.draining_locators.find(node);
        draining != detours.draining_locators.end()) {
      // The holder has undone its move.
      if (std::ranges::count(draining->second, preferred.address) > 0)
        detours.draining_locators.erase(draining);
    } else if (preferred.group_ids != GroupIds{} && !is_in_group(preferred, key.second)) {
      for (const auto& locator : locators) {
        if (is_in_group(locator, key.second)) detours.draining_locators[node].push_back(locator.address);
      }
    }
  }
}

void DetourCheck::record_locator_removal(NodeIndex node) {
  const auto& locators = context_.mesh.get_kernel(node).get_locators();
  if (locators.empty() || !context_.mesh.is_running(node)) return;
  for (auto& [key, detours] : detours_) {
    const auto draining = detours.draining_locators.find(node);
    const bool has_moved_out = draining != detours.draining_locators.end();
    const auto is_from_split = [&, group_id = key.second](const auto& locator) {
      return is_in_group(locator, group_id) &&
             (!has_moved_out || std::ranges::count(draining->second, locator.address) > 0);
    };
    if (std::ranges::none_of(locators, is_from_split)) detours.holders.erase(node);
  }
}

void DetourCheck::add_detour_node(GroupId group_id, const GroupMembership::Group& group, NodeIndex node) {
  if (former_members_[group_id].contains(node)) return;
  const Duration now = context_.clock.now;
  // Congestion can make a group fail without any operation.
  const Duration split_time = group.last_operation + kSplitRepairLimit > now ? group.last_operation : now;
  const auto [entry, is_new] = detours_.try_emplace({split_time, group_id});
  entry->second.nodes.insert(node);
  if (!is_new) return;
  for (const NodeIndex holder : group.holders)
    entry->second.holders[holder] = group.members.get_label(holder);
  for (NodeIndex member = 0; member < context_.mesh.get_node_count(); ++member) {
    if (group.members.get_label(member) != kNoPart) entry->second.initial_members.insert(member);
  }
}

std::set<NodeIndex> DetourCheck::list_detour_nodes(GroupId group_id) const {
  std::set<NodeIndex> nodes;
  for (const auto& [key, detours] : detours_) {
    if (key.second == group_id) nodes.insert(detours.nodes.begin(), detours.nodes.end());
  }
  return nodes;
}

void DetourCheck::check_deadlines() {
  const Duration now = context_.clock.now;
  if (now < next_check_) return;
  next_check_ = now + kCheckInterval;
  std::erase_if(former_members_, [&](const auto& entry) {
    const GroupMembership::Group* const group = membership_.find_group(entry.first);
    return group == nullptr || group->holder_counts.size() <= 1;
  });
  for (std::set<NodeIndex>& nodes : std::views::values(failed_members_)) {
    std::erase_if(nodes, [&](NodeIndex node) {
      return context_.mesh.is_running(node) &&
             now > context_.mesh.get_state_change_time(node) + kConvergenceLimit;
    });
  }
  std::erase_if(failed_members_, [&](const auto& entry) {
    // A group whose members have all failed may return with them.
    return std::ranges::none_of(entry.second, [&](NodeIndex node) {
      return membership_.find_group(entry.first) != nullptr ||
             now <= context_.mesh.get_state_change_time(node) + kConvergenceLimit;
    });
  });
  for (auto entry = detours_.begin(); entry != detours_.end();)
    entry = check_detours(entry->first.first, entry->first.second, entry->second) ? std::next(entry)
                                                                                  : detours_.erase(entry);
}

bool DetourCheck::check_detours(Duration split_time, GroupId group_id, Detours& detours) {
  std::erase_if(detours.nodes, [&](NodeIndex node) { return is_holder(node, group_id); });
  // Such a holder may return with the same locator.
  const auto is_absent = [&](const auto& entry) {
    return !context_.mesh.is_running(entry.first) ||
           context_.mesh.get_kernel(entry.first).get_locators().empty();
  };
  std::erase_if(detours.holders,
                [&](const auto& entry) { return !is_holder(entry.first, group_id) && !is_absent(entry); });
  const GroupMembership::Group* const group = membership_.find_group(group_id);
  if (detours.nodes.empty()) return false;
  // A group whose members are all absent may return with the same detours.
  std::optional<std::pair<NodeIndex, NodeIndex>> pair;
  if (group != nullptr) {
    unite_healed_parts(detours, [&](NodeIndex node) { return group->members.get_label(node) != kNoPart; });
    if (context_.clock.now <= split_time + kMaxShortCut) {
      unite_healed_parts(detours, [&](NodeIndex node) {
        return detours.initial_members.contains(node) && context_.mesh.is_running(node);
      });
    }
    pair = find_dependent_pair(*group, detours);
  }
  const bool has_absent_holder = std::ranges::any_of(detours.holders, is_absent);
  if (!pair && has_absent_holder)
    detours.suspended_time = std::min(detours.suspended_time + kCheckInterval, kSplitRepairLimit);
  if (context_.clock.now <=
      split_time + kSplitRepairLimit + detours.suspended_time + context_.clock.tolerance)
    return pair || has_absent_holder || (group != nullptr && group->holder_counts.size() > 1);
  if (!pair) return false;
  context_.verdicts.group_connectivity.add_violation(
      split_time + kSplitRepairLimit, {pair->first, pair->second},
      fmt::format("{} s after a split at {} s, only a detour connects nodes {} and {} in group {:016x}",
                  to_seconds(kSplitRepairLimit), to_seconds(split_time), context_.mesh.get_id(pair->first),
                  context_.mesh.get_id(pair->second), group_id));
  return false;
}

void DetourCheck::unite_healed_parts(Detours& detours,
                                     const std::function<bool(NodeIndex)>& is_member) const {
  ConnectedParts parts(context_.mesh.get_graph(), [](NodeIndex, PartLabel, PartLabel) {});
  for (NodeIndex node = 0; node < context_.mesh.get_node_count(); ++node) {
    if (is_member(node) && !detours.nodes.contains(node)) parts.set_membership(node, true);
  }
  std::map<PartLabel, NodeIndex> first_holders;
  for (const NodeIndex node : std::views::keys(detours.holders)) {
    if (parts.get_label(node) == kNoPart) continue;
    const PartLabel united =
        detours.holders.at(first_holders.try_emplace(parts.get_label(node), node).first->second);
    if (const PartLabel own = detours.holders.at(node); own != united)
      std::ranges::replace(std::views::values(detours.holders), own, united);
  }
}

std::optional<std::pair<NodeIndex, NodeIndex>> DetourCheck::find_dependent_pair(
    const GroupMembership::Group& group, const Detours& detours) {
  // Parts that not even a detour connects have their deadline in SplitCheck.
  std::map<PartLabel, NodeIndex> first_holders;
  for (const auto& [node, part] : detours.holders) {
    if (!group.holders.contains(node)) continue;
    const NodeIndex first = first_holders.try_emplace(group.members.get_label(node), node).first->second;
    if (detours.holders.at(first) != part) return std::pair(first, node);
  }
  return std::nullopt;
}

}  // namespace vento

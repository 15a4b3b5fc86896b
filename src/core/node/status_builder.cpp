#include "node/status_builder.hpp"

#include <fmt/core.h>

namespace vento {

std::vector<IdentityGroups> list_identity_groups(const GroupSet& groups) {
  std::vector<IdentityGroups> identities;
  const auto is_listed = [&](GroupId id) {
    return std::ranges::any_of(
               groups.get_own_addresses(),
               [&](const GroupAddress& address) { return contains(address.group_ids, id); }) ||
           std::ranges::any_of(
               identities, [&](const IdentityGroups& identity) { return contains(identity.supported, id); });
  };
  for (int level = 1; level <= kTopLevel; ++level) {
    for (const auto& [id, group] : groups.get_memberships()) {
      if (group.level != level) continue;
      IdentityGroups identity{id};
      const auto add_group = [&](GroupId supported) {
        if (supported != 0 && !is_listed(supported) && !contains(identity.supported, supported))
          identity.supported.push_back(supported);
      };
      for (const Membership* ancestor : groups.list_ancestors(group)) add_group(ancestor->id);
      // The levels above a root have IDs, but no memberships.
      for (const GroupAddress& address : group.addresses) std::ranges::for_each(address.group_ids, add_group);
      if (!identity.supported.empty()) identities.push_back(std::move(identity));
    }
  }
  return identities;
}

std::vector<IdentityStatus> describe_identities(const GroupSet& groups, const Retirement& retirement,
                                                const LinkLayer& links) {
  // Status reports call kRerouting "draining".
  constexpr std::array kStateNames{"needed", "retiring", "draining"};
  std::vector<IdentityStatus> identities;
  for (auto& [membership, group_ids] : list_identity_groups(groups)) {
    const Membership& group = *groups.find_group(membership);
    IdentityStatus& identity = identities.emplace_back(IdentityStatus{group.level, std::move(group_ids)});
    identity.state = group.is_ready ? kStateNames.at(static_cast<std::size_t>(retirement.get_state(group.id)))
                                    : "attaching";
    for (const auto& [neighbor, peer] : group.routes.get_peers())
      identity.connected_nodes.push_back(links.get_neighbor(neighbor).node_id);
  }
  return identities;
}

void describe_move(const Mover& mover, HolderId holder, int level, const HolderState& state,
                   std::vector<MigrationStatus>& migrations) {
  if (mover.get_state() == Mover::State::kIdle && state.bindings.size() <= 1) return;
  migrations.push_back({level, holder, mover.get_destination(), std::string(mover.get_step_name()),
                        std::string(get_reason_name(mover.get_reason()))});
}

void describe_committees(const CommitteeSet& committees, const GroupSet& groups, NodeStatus& status) {
  for (const auto& [id, entry] : committees.get_entries()) {
    const Membership* group = groups.find_group(id);
    if (group == nullptr || !entry.member.is_active()) continue;
    const Replica& replica = entry.member.get_replica();
    const auto table = decode_message<SlotTable>(replica.get_value());
    status.committees.push_back({id, group->level, entry.member.is_coordinator(), replica.get_voters().size(),
                                 table ? table->slots.size() : 0});
    status.committees.back().is_root = table && table->holder.is_root();
    if (entry.coordinator) {
      status.committees.back().reservation_count = entry.coordinator->count_reservations();
      describe_move(entry.coordinator->get_mover(), id, group->level, entry.coordinator->get_table().holder,
                    status.migrations);
    }
  }
}

std::string describe_join_delay(const Mover& mover, const GroupSet& groups) {
  if (!groups.get_own_addresses().empty()) return {};
  if (mover.was_refused()) return "refused: the address space is exhausted";
  if (mover.get_state() == Mover::State::kCommit) {
    return fmt::format("waiting for a slot in group {:016x}", mover.get_destination());
  }
  return groups.get_summaries().empty() ? "listening for neighbors"
                                        : "waiting for a neighbor with a working group";
}

std::string describe_renumbering(const Locator& previous, const Locator& current,
                                 const HolderState& own_state, const GroupSet& groups) {
  const auto get_position = [](const Locator& locator, int level) {
    return Prefix::from_ipv6({locator.address, 128}).value_or(Prefix{}).get_position(level);
  };
  int level = 0;
  while (level < kTopLevel && previous.group_ids[level] == current.group_ids[level] &&
         get_position(previous, level) == get_position(current, level))
    ++level;
  const Membership* group = level > 0 ? groups.find_group(current.group_ids[level - 1]) : nullptr;
  const auto& bindings = (group != nullptr ? group->view.holder : own_state).bindings;
  std::string cause;
  if (const LinkName link = bindings.empty() ? 0 : bindings.front().cause; link != 0) {
    cause = fmt::format(" {} the link from node {:08x} to {:08x}",
                        bindings.front().reason == MoveReason::kSplit ? "after the loss of" : "across",
                        link >> 32, link & UINT32_MAX);
  }
  return fmt::format("{} to {}: {} moved ({}){}", format_address(previous.address),
                     format_address(current.address),
                     group != nullptr ? fmt::format("level {} group {:016x}", level, group->id) : "this node",
                     bindings.empty() ? "unknown" : get_reason_name(bindings.front().reason), cause);
}

}  // namespace vento

#include "group/group_hierarchy.hpp"

namespace vento {

bool Ancestry::is_moving() const {
  return std::ranges::any_of(groups, [](const Membership* group) {
    return group->view.holder.find_binding(BindingState::kAnnounced) != nullptr;
  });
}

Membership* GroupHierarchy::find_group(GroupId id) {
  const auto group = memberships_.find(id);
  return group == memberships_.end() ? nullptr : &group->second;
}

const Membership* GroupHierarchy::find_group(GroupId id) const {
  const auto group = memberships_.find(id);
  return group == memberships_.end() ? nullptr : &group->second;
}

const Membership* GroupHierarchy::find_parent(const Binding& binding, int holder_level) const {
  const Membership* parent = find_group(binding.parent);
  return parent != nullptr && parent->level == holder_level + 1 ? parent : nullptr;
}

Ancestry GroupHierarchy::get_ancestry(HolderId holder) const {
  Ancestry ancestry;
  ancestry.groups.reserve(kTopLevel);
  const Membership* group = find_group(holder);
  if (group == nullptr && holder != context_.self) return ancestry;
  while (true) {
    const Binding* binding =
        (group != nullptr ? group->view.holder : own_state_).find_binding(BindingState::kActive);
    if (binding == nullptr || context_.has_reached(binding->deadline) ||
        !is_usable(*binding, group != nullptr ? group->level : 0))
      return ancestry;
    const Membership* parent = find_parent(*binding, group != nullptr ? group->level : 0);
    // A root that is getting a parent keeps its prefix, so it stays the root until that parent is ready.
    const bool awaits_parent = group != nullptr && parent != nullptr && !parent->is_ready &&
                               !parent->is_failed() && group->view.holder.is_adding_level(group->level);
    if ((binding->is_root() && group != nullptr) || awaits_parent) {
      const GroupView& view = group->view;
      ancestry.network = {view.rank_limit != 0 ? std::min(view.node_count, view.rank_limit) : view.node_count,
                          binding->network_id};
      if (is_waiting_for_hub_ && group->is_lone_root()) ancestry.network.node_count = 0;
      if (!is_waiting_for_hub_) ancestry.network.node_count = std::max(ancestry.network.node_count, 1U);
      return ancestry;
    }
    group = parent;
    if (group == nullptr || group->is_failed() || !group->is_ready) {
      ancestry.failed_group = group;
      return ancestry;
    }
    ancestry.groups.push_back(group);
  }
}

std::vector<const Membership*> GroupHierarchy::list_ancestors(const Membership& group) const {
  std::vector<const Membership*> ancestors;
  ancestors.reserve(kTopLevel);
  ancestors.push_back(&group);
  for (std::size_t index = 0; index < ancestors.size(); ++index) {
    const Membership& child = *ancestors[index];
    for (const Binding& binding : child.view.holder.bindings) {
      const Membership* parent = find_parent(binding, child.level);
      if (parent != nullptr && binding.state != BindingState::kDropped && !contains(ancestors, parent)) {
        ancestors.push_back(parent);
      }
    }
  }
  return ancestors;
}

const Membership* GroupHierarchy::find_former_root(const Membership& parent) const {
  for (const auto& [id, group] : memberships_) {
    const Binding* active = group.view.holder.find_binding(BindingState::kActive);
    if (active != nullptr && active->grant == parent.id && group.level < parent.level) return &group;
  }
  return nullptr;
}

bool GroupHierarchy::is_usable(const Binding& binding, int holder_level) const {
  // A root's prefix is also that of position 0 in each group founded above it, whose grant is that group's
  // ID.
  for (int level = holder_level + 1; binding.is_root() && !revoked_grants_.empty() && level <= kTopLevel;
       ++level) {
    if (contains(revoked_grants_, derive_group_id(binding.network_id, level))) return false;
  }
  return binding.state != BindingState::kDropped &&
         !context_.has_reached(binding.deadline + kExpiredRouteLifetime) &&
         !contains(revoked_grants_, binding.grant);
}

void GroupHierarchy::derive_addresses(const HolderState& holder, HolderId id, int level,
                                      std::vector<GroupAddress>& addresses) const {
  addresses.clear();
  // The locators that a node is removing must not displace those that it keeps.
  const auto count_uncapped = [&]() -> std::size_t {
    return level == 0 ? std::ranges::count(addresses, true, &GroupAddress::is_removing) : 0;
  };
  const auto add_address = [&](const Binding& binding, GroupAddress address) {
    address.deadline = std::min(address.deadline, binding.deadline);
    address.is_removing |= binding.state == BindingState::kRemoving || context_.has_reached(binding.deadline);
    address.is_draining |= binding.state == BindingState::kDraining && !binding.is_sealed;
    if (level > 0) address.group_ids[level - 1] = id;
    // A sealed root binding and position 0 in the new parent give the same prefix.
    const auto same = std::ranges::find(addresses, address.prefix, &GroupAddress::prefix);
    if (same != addresses.end()) {
      if (std::pair(!address.is_removing, address.deadline) > std::pair(!same->is_removing, same->deadline))
        *same = address;
    } else if (addresses.size() < kMaxAddressesPerGroup + count_uncapped()) {
      addresses.push_back(address);
    }
  };
  for (const Binding& binding : holder.bindings) {
    if (!is_usable(binding, level)) continue;
    if (binding.is_root()) {
      GroupAddress address{.prefix = Prefix{binding.network_id}.get_ancestor(level), .deadline = kNever};
      for (int upper = level + 1; upper <= kTopLevel; ++upper) {
        address.group_ids[upper - 1] = derive_group_id(binding.network_id, upper);
      }
      // A sealed binding may outlast the move of its new parent to another network.
      const Membership* parent =
          binding.is_sealed && level < kTopLevel ? find_group(address.group_ids[level]) : nullptr;
      address.is_removing = parent != nullptr && parent->has_left_network(binding.network_id);
      add_address(binding, address);
    } else if (const Membership* parent = find_parent(binding, level)) {
      for (GroupAddress address : parent->addresses) {
        address.prefix = address.prefix.get_child(binding.position);
        add_address(binding, address);
      }
    }
  }
}

bool GroupHierarchy::update_revoked_grants() {
  const std::vector<GrantId> previous = std::exchange(revoked_grants_, own_state_.revoked_grants);
  for (const auto& [id, group] : memberships_) {
    const auto& revoked = group.view.holder.revoked_grants;
    revoked_grants_.insert(revoked_grants_.end(), revoked.begin(), revoked.end());
  }
  return revoked_grants_ != previous;
}

}  // namespace vento

#include "group/group_set.hpp"

#include "group/group_health.hpp"
#include "group/route_origins.hpp"

namespace vento {

Membership* GroupSet::attach_group(GroupId id, int level, Duration pin_time) {
  Membership* group = find_group(id);
  if (group == nullptr) {
    if (id == 0 || id == context_.self || !is_group_level(level) || memberships_.size() >= kMaxMemberships)
      return nullptr;
    group =
        &memberships_.emplace(id, Membership{id, level, ++last_handle_, {context_, links_}}).first->second;
    group->attach_time = context_.now;
    if (context_.now < context_.start_time + kLostNodeLifetime) update_restored_flag(*group, false);
    group->split_time = context_.now - kFailureDelay;
    for (const auto& [neighbor, summary] : summaries_) {
      if (const auto* peer = summary.find_membership(id)) group->routes.set_peer(neighbor, peer->handle);
    }
    context_.request_pass();
  }
  group->pinned_until = std::max(group->pinned_until, context_.now + pin_time);
  return group->level == level ? group : nullptr;
}

Membership* GroupSet::found_group(GroupId id, int level) {
  Membership* group = attach_group(id, level, kGrantPinTime);
  if (group != nullptr && !std::exchange(group->is_ready, true)) group->routes.enable_export();
  return group;
}

void GroupSet::accept_former_memberships(FormerMemberships memberships) {
  // A clock that is ahead of this daemon's start is from before a reboot.
  const auto get_rank = [&](const FormerMemberships& list) {
    return std::pair(list.clock <= context_.start_time, list.clock);
  };
  if (!former_memberships_ || get_rank(*former_memberships_) < get_rank(memberships))
    former_memberships_ = std::move(memberships);
}

void GroupSet::update_restored_flag(Membership& group, bool default_value) const {
  group.is_restored = former_memberships_ ? contains(former_memberships_->groups, group.id) : default_value;
}

void GroupSet::detach_group(GroupId id) {
  if (const Membership* group = find_group(id)) history_.record_departure(*group, context_.now);
  memberships_.erase(id);
  context_.request_pass();
}

void GroupSet::accept_view(GroupView view, NeighborId source) {
  Membership* group = find_group(view.id);
  if (group == nullptr) return;
  if (source != 0) group->peer_versions[source] = std::max(group->peer_versions[source], view.version);
  if (view.version <= group->view.version) return;
  view.holder.merge_deadlines(group->view.holder);
  longest_lease_ =
      std::clamp(view.lease_duration, longest_lease_, std::max(longest_lease_, kMaxLeaseDuration));
  group->view = std::move(view);
  attach_parents(group->view.holder, group->level, false);
  for (const auto& [neighbor, peer] : group->routes.get_peers()) {
    if (neighbor != source) links_.request_transmission(neighbor);
  }
  context_.request_pass();
}

void GroupSet::set_summary(NeighborId neighbor, NodeSummary summary) {
  for (auto& [id, group] : memberships_) {
    // Links tend to return together, and the next may revive the group.
    if (group.is_failed && !summaries_.contains(neighbor)) attach_group(id, group.level, kGrantPinTime);
    const MembershipSummary* peer = summary.find_membership(id);
    if (peer != nullptr ? group.routes.set_peer(neighbor, peer->handle)
                        : group.routes.remove_peer(neighbor)) {
      group.peer_versions.erase(neighbor);
    }
  }
  if (!summaries_.contains(neighbor)) new_neighbor_time_ = context_.now;

  attach_new_roots(summaries_[neighbor] = std::move(summary));
  ++summary_version_;
}

// The view that names a new root may be delayed, or never arrive if the old root is split. The members of the
// old root would meanwhile have no route to its siblings, and would answer their waves.
void GroupSet::attach_new_roots(const NodeSummary& neighbor) {
  for (const auto& [id, group] : memberships_) {
    const NetworkId network_id = get_root_network(group);
    if (network_id == 0) continue;
    for (const MembershipSummary& other : neighbor.memberships) {
      if (other.level > group.level && other.id == derive_group_id(network_id, other.level))
        attach_group(other.id, other.level);
    }
  }
}

NetworkId GroupSet::get_root_network(const Membership& group) const {
  const Binding* active = group.view.holder.find_binding(BindingState::kActive);
  if (active == nullptr || active->network_id == 0) return 0;
  const Membership* parent = find_parent(*active, group.level);
  return parent == nullptr || !parent->has_view() ? active->network_id : 0;
}

const Membership* GroupSet::find_new_root(const Binding& binding, int holder_level) const {
  if (!binding.is_root() || binding.is_sealed) return nullptr;
  for (int level = holder_level + 1; level <= kTopLevel; ++level) {
    if (const Membership* root = find_group(derive_group_id(binding.network_id, level))) return root;
  }
  return nullptr;
}

void GroupSet::imply_new_roots(const Membership& group) {
  const NetworkId network_id = get_root_network(group);
  for (int level = group.level + 1; network_id != 0 && level <= kTopLevel; ++level) {
    if (Membership* root = find_group(derive_group_id(network_id, level))) {
      root->is_implied = true;
      root->is_real |= group.is_real;
    }
  }
}

void GroupSet::remove_neighbor(NeighborId neighbor) {
  summaries_.erase(neighbor);
  global_routes_.remove_peer(neighbor);
  for (auto& [id, group] : memberships_) {
    group.peer_versions.erase(neighbor);
    if (!group.routes.remove_peer(neighbor)) continue;
    history_.record_link_failure(group, links_.get_neighbor(neighbor), context_.now);
    // The neighbor may be restarting, and then needs this node in the group when it returns.
    attach_group(id, group.level, kLinkLossPinTime);
  }
}

// Only a daemon that was paused still has an expired binding. The positions that it knows may have been
// reused, and neighbors that were paused too would confirm its routes to them.
void GroupSet::leave_outdated_groups() {
  const Binding* active = own_state_.find_binding(BindingState::kActive);
  if (active == nullptr || context_.now <= active->deadline + kStaleRouteLifetime) return;
  own_state_.bindings.clear();
  memberships_.clear();
  history_ = MembershipHistory(context_.self);
  context_.log_event("lease_expired", "the daemon was paused past its lease, and leaves all its groups");
}

void GroupSet::poll() {
  leave_outdated_groups();
  global_routes_.poll();
  revoked_grants_ = own_state_.revoked_grants;
  for (auto& [id, group] : memberships_) {
    group.routes.poll();
    group.is_real = group.is_implied = false;
    const auto& revoked = group.view.holder.revoked_grants;
    revoked_grants_.insert(revoked_grants_.end(), revoked.begin(), revoked.end());
  }
  attach_parents(own_state_, 0, true);
  for (int level = 1; level < kTopLevel; ++level) {
    for (const auto& [id, group] : memberships_) {
      if (group.level != level) continue;
      attach_parents(group.view.holder, level, group.is_real);
      imply_new_roots(group);
    }
  }
  for (int level = kTopLevel; level >= 1; --level) {
    for (auto& [id, group] : memberships_) {
      if (group.level != level) continue;
      derive_addresses(group.view.holder, id, level, group.addresses);
      update_readiness(context_, *this, group);
      update_failure(context_, *this, group);
      update_history(group);
    }
  }
  if (!own_addresses_.empty() || can_install_first_locator()) update_own_addresses();
  if (!own_addresses_.empty()) {
    history_.set_preferred_groups(own_addresses_.front().group_ids, context_.now);
  } else if (inherited_locators_.empty()) {
    history_.set_preferred_groups({}, context_.now);
  }

  originate_routes();
}

void GroupSet::update_own_addresses() {
  const auto previous = own_addresses_.empty() ? std::nullopt : std::optional(own_addresses_.front().prefix);
  std::swap(own_addresses_, previous_addresses_);
  derive_addresses(own_state_, context_.self, 0, own_addresses_);
  // A group that the node is leaving may move. The new locator would make the node reachable only briefly.
  std::erase_if(own_addresses_, [&](const GroupAddress& own) {
    return own.is_draining && !previous_addresses_.empty() &&
           std::ranges::find(previous_addresses_, own.prefix, &GroupAddress::prefix) ==
               previous_addresses_.end() &&
           get_ancestry(context_.self).is_complete();
  });

  const bool awaits_successor = !std::ranges::all_of(own_addresses_, &GroupAddress::is_removing) &&
                                std::ranges::all_of(own_addresses_, [&](const GroupAddress& own) {
                                  return own.is_removing || !is_active(own);
                                });
  const bool awaits_first_activation = active_locators_ && active_locators_->empty();
  // The kernel may activate a first locator at any moment.
  const auto may_be_active = [&](const GroupAddress& own) {
    return awaits_first_activation ? own.prefix == previous : is_active(own);
  };
  // The barrier of a removal waits for the activation, so the old prefix stays routed meanwhile.
  std::erase_if(own_addresses_, [&](const GroupAddress& own) {
    return own.is_removing && !(awaits_successor && may_be_active(own) && context_.now < own.deadline);
  });
  const auto working = std::ranges::find_if(own_addresses_, may_be_active);
  if (working != own_addresses_.end()) std::rotate(own_addresses_.begin(), working, working + 1);
  // A node takes part in a move only once it has a locator that works.
  if (awaits_first_activation && own_addresses_.size() > 1) own_addresses_.resize(1);
}

bool GroupSet::is_active(const GroupAddress& own) const {
  return !active_locators_ || contains(*active_locators_, own.prefix.to_ipv6().address);
}

bool GroupSet::is_activation_pending() const {
  return !std::ranges::all_of(own_addresses_, [&](const GroupAddress& own) { return is_active(own); });
}

void GroupSet::set_active_locators(std::vector<Ipv6Address> locators) {
  std::ranges::sort(locators);
  if (active_locators_ != locators && is_activation_pending()) context_.request_pass();
  active_locators_ = std::move(locators);
}

// A sole locator would be preferred at once, so it is not installed while it is only announced, or while the
// node still lacks the routes of a group above it.
bool GroupSet::can_install_first_locator() const {
  if (own_state_.find_binding(BindingState::kActive) == nullptr) return false;
  const Membership* group = get_ancestry(context_.self).failed_group;
  return group == nullptr || group->is_failed || has_inherited_locators();
}

void GroupSet::attach_parents(const HolderState& holder, int level, bool is_real) {
  for (const Binding& binding : holder.bindings) {
    if (Membership* parent = attach_group(binding.parent, level + 1)) {
      parent->is_implied = true;
      parent->is_real |= is_real && binding.state != BindingState::kDropped;
    }
  }
}

bool GroupSet::is_usable(const Binding& binding, int holder_level) const {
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

void GroupSet::derive_addresses(const HolderState& holder, HolderId id, int level,
                                std::vector<GroupAddress>& addresses) {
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

void GroupSet::update_history(Membership& group) {
  const bool is_inherited = std::ranges::any_of(
      inherited_locators_, [&](const Prefix& locator) { return group.contains_locator(locator); });
  if (is_inherited && group.level == 1 && !group.was_holder && own_addresses_.empty())
    history_.set_preferred_groups(group.addresses.front().group_ids, Instant::min());
  if (is_inherited && !group.was_holder) history_.record_restart(group.id, context_.start_time);
  const bool is_holder = group.is_real || is_inherited;
  group.was_holder |= is_holder;
  group.is_detour &= !is_holder;
  if (std::exchange(group.is_holder, is_holder) != is_holder)
    history_.set_holder(group.id, is_holder, is_inherited ? Instant::min() : context_.now);
}

void GroupSet::originate_routes() {
  RouteOrigins origins(context_.self);
  for (const Binding& binding : own_state_.bindings) {
    if (is_usable(binding, 0)) origins.add_own_binding(binding);
  }
  for (const auto& [id, group] : memberships_) {
    const bool has_moved = group.is_failed && get_ancestry(context_.self).is_complete();
    for (const Binding& binding : group.view.holder.bindings) {
      if (!is_usable(binding, group.level)) continue;
      origins.add_group_binding(group, binding, has_moved);
      if (const Membership* root = find_new_root(binding, group.level))
        origins.add_former_root(group, binding.network_id, *root);
    }
    for (const Prefix& locator : inherited_locators_) {
      if (group.contains_locator(locator)) origins.add_inherited_locator(group, locator);
    }
  }
  origins.apply_origins(memberships_, network_routes_);
}

Membership* GroupSet::find_group(GroupId id) {
  const auto group = memberships_.find(id);
  return group == memberships_.end() ? nullptr : &group->second;
}

const Membership* GroupSet::find_group(GroupId id) const {
  const auto group = memberships_.find(id);
  return group == memberships_.end() ? nullptr : &group->second;
}

const Membership* GroupSet::find_parent(const Binding& binding, int holder_level) const {
  const Membership* parent = find_group(binding.parent);
  return parent != nullptr && parent->level == holder_level + 1 ? parent : nullptr;
}

Ancestry GroupSet::get_ancestry(HolderId holder) const {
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
    if (binding->is_root() && group != nullptr) {
      ancestry.network = {group->view.node_count, binding->network_id};
      return ancestry;
    }
    group = find_parent(*binding, group != nullptr ? group->level : 0);
    if (group == nullptr || group->is_failed || !group->is_ready) {
      ancestry.failed_group = group;
      return ancestry;
    }
    ancestry.groups.push_back(group);
  }
}

std::vector<const Membership*> GroupSet::list_ancestors(const Membership& group) const {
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

const Membership* GroupSet::find_former_root(const Membership& parent) const {
  for (const auto& [id, group] : memberships_) {
    const Binding* active = group.view.holder.find_binding(BindingState::kActive);
    if (active != nullptr && active->grant == parent.id && group.level < parent.level) return &group;
  }
  return nullptr;
}

bool GroupSet::is_address_expiring(HolderId holder, Duration interval) const {
  const Membership* group = find_group(holder);
  const auto& addresses = group != nullptr ? group->addresses : own_addresses_;
  return addresses.empty() || context_.has_reached(addresses.front().deadline - interval);
}

bool GroupSet::confirm_outside_routes(const Membership& group) {
  if (!group.is_ready) return true;
  bool is_confirmed = true;
  const auto confirm_route = [&](RouteScope& scope, Destination destination) {
    // A failed group may have no other origin.
    const Route* route = scope.find_route(destination);
    is_confirmed &=
        (group.is_failed || (route != nullptr && route->next_hop != 0)) && scope.confirm_route(destination);
  };
  for (const Binding& binding : group.view.holder.bindings) {
    if (!is_usable(binding, group.level)) continue;
    if (binding.is_root()) {
      confirm_route(global_routes_, {DestinationKind::kNetwork, binding.network_id});
    } else if (Membership* parent = find_group(binding.parent); parent != nullptr && parent->is_ready) {
      confirm_route(parent->routes, {DestinationKind::kChild, binding.position});
    }
  }
  return is_confirmed;
}

bool GroupSet::has_unready_peer(const Membership& group) const {
  const std::vector<const Membership*> ancestors = list_ancestors(group);
  return std::ranges::any_of(group.routes.get_peers(), [&](const auto& peer) {
    return std::ranges::any_of(ancestors, [&](const Membership* ancestor) {
      const MembershipSummary* other = summaries_.at(peer.first).find_membership(ancestor->id);
      return ancestor->is_ready && !ancestor->is_failed && (other == nullptr || !other->is_ready);
    });
  });
}

bool GroupSet::has_route_to_working_network() const {
  return std::ranges::any_of(global_routes_.list_routes(DestinationKind::kNetwork),
                             [](const Route* route) { return route->cost < kFailedGroupCost; });
}

bool GroupSet::has_dependent_leaf(const Membership& group) const {
  return std::ranges::any_of(group.routes.get_peers(), [&](const auto& peer) {
    const NodeSummary& summary = summaries_.at(peer.first);
    return summary.is_leaf && summary.find_membership(group.id)->is_preferred;
  });
}

}  // namespace vento

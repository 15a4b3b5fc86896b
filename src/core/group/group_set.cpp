#include "group/group_set.hpp"

#include "group/export_admission.hpp"
#include "group/group_health.hpp"
#include "group/new_roots.hpp"
#include "group/route_deferral.hpp"
#include "group/route_origins.hpp"
#include "group/shortcuts.hpp"
#include "routing/permit_table.hpp"

namespace vento {
namespace {

void set_previous_self(Context& context, GroupSet& groups, Incarnation incarnation) {
  if (std::exchange(context.previous_self, incarnation) == incarnation) return;
  groups.get_global_routes().select_all_routes();
  for (auto& [id, group] : groups.get_memberships()) group.routes.select_all_routes();
}

}  // namespace

GroupSet::GroupSet(Context& context, LinkLayer& links)
    : GroupHierarchy(context),
      links_(links),
      global_routes_(context, links),
      permits_(std::make_unique<PermitTable>(context, links, [this](NeighborId neighbor, GroupId scope) {
        const auto summary = summaries_.find(neighbor);
        if (summary == summaries_.end()) return scope == 0;
        // A leaf needs no permit from its hub.
        if (summary->second.is_leaf && summaries_.size() > 1) return false;
        if (scope == 0) return true;
        if (summary->second.find_membership(scope) == nullptr) return false;
        const Membership* group = find_group(scope);
        return group == nullptr || !defers_routes(*this, *group, neighbor);
      })) {
  global_routes_.enable_advertising();
}

GroupSet::~GroupSet() = default;

Membership* GroupSet::attach_group(GroupId id, int level, Duration pin_time) {
  Membership* group = find_group(id);
  if (group == nullptr) {
    if (id == 0 || id == context_.self || !is_group_level(level) || memberships_.size() >= kMaxMemberships)
      return nullptr;
    group =
        &memberships_.emplace(id, Membership{id, level, ++last_handle_, {context_, links_}}).first->second;
    group->attach_time = context_.now;
    ++shared_version_;
    if (context_.now < context_.start_time + kLostNodeLifetime) update_standing(*group, false);
    for (const auto& [neighbor, summary] : summaries_) {
      if (const auto* peer = summary.find_membership(id)) group->routes.set_peer(neighbor, peer->handle);
      group->routes.set_export_filter(neighbor, summary.export_filter);
    }
    context_.request_pass();
  }
  group->pinned_until = std::max(group->pinned_until, context_.now + pin_time);
  return group->level == level ? group : nullptr;
}

Membership* GroupSet::found_group(GroupId id, int level) {
  Membership* group = attach_group(id, level, kGrantPinTime);
  if (group == nullptr) return nullptr;
  group->is_founded_here = true;
  if (!std::exchange(group->is_ready, true)) group->routes.enable_advertising();
  return group;
}

void GroupSet::accept_former_memberships(FormerMemberships memberships) {
  // A clock that is ahead of this daemon's start is from before a reboot.
  const auto get_rank = [&](const FormerMemberships& list) {
    return std::pair(list.clock <= context_.start_time, list.clock);
  };
  if (!former_memberships_ || get_rank(*former_memberships_) < get_rank(memberships))
    former_memberships_ = std::move(memberships);
  if (context_.now < context_.start_time + kStartupPeriod)
    set_previous_self(context_, *this, former_memberships_->incarnation);
}

void GroupSet::update_standing(Membership& group, bool default_value) const {
  if (group.standing == Standing::kHolder) return;
  const bool is_restored =
      former_memberships_ ? contains(former_memberships_->groups, group.id) : default_value;
  group.standing = is_restored ? Standing::kRestored : Standing::kNew;
}

void GroupSet::attach_offered_groups(const MembershipSummary& group) {
  // The hub offers another group only to a leaf that is in none.
  if (!is_waiting_for_hub_ || group.free_slot_count == 0) return;
  for (const MembershipSummary& other : summaries_.begin()->second.memberships) {
    if (other.id == group.id || (other.is_preferred && other.level > group.level))
      attach_group(other.id, other.level, kRequestTimeout);
  }
}

void GroupSet::detach_group(GroupId id) {
  memberships_.erase(id);
  ++shared_version_;
  context_.request_pass();
}

void GroupSet::accept_view(GroupView view, NeighborId source) {
  Membership* group = find_group(view.id);
  if (group == nullptr) return;
  if (source != 0) group->peer_versions[source] = std::max(group->peer_versions[source], view.version);
  if (view.version <= group->view.version) return;
  group->gate.open();
  view.holder.merge_deadlines(group->view.holder);
  record_lease_duration(view.lease_duration);
  const GroupView previous = std::exchange(group->view, std::move(view));
  for (Binding binding : previous.holder.bindings) {
    if (!binding.is_root() || binding.is_sealed || binding.state >= BindingState::kRemoving ||
        std::ranges::count(group->view.holder.bindings, binding.grant, &Binding::grant) > 0)
      continue;
    binding.deadline = std::min(binding.deadline, context_.now);
    group->removed_root = binding;
  }
  attach_parents(group->view.holder, group->level, MemberRole::kIdentity);
  const bool is_deferrable = group->view.has_same_leases(previous) ||
                             (group->view.holder.is_adding_level(group->level) && previous.holder.is_root() &&
                              previous.holder.bindings.size() == 1 &&
                              previous.holder.bindings.front().deadline > context_.now + kMinUnfloodedLease);
  for (const auto& [neighbor, peer] : group->routes.get_peers()) {
    // On a shared segment, a flood grows with the pairs of nodes. A neighbor whose path to the coordinator
    // avoids this node gets a renewal along that path, and from here only together with another message.
    const auto anchors = group->routes.get_candidates(kAnchorDestination);
    const bool can_wait = links_.has_beacons(neighbor) &&
                          std::ranges::find(anchors, neighbor, &Route::next_hop) != anchors.end() &&
                          group->view.is_routine_renewal(previous, context_.now + kMinUnfloodedLease);
    if (neighbor == source || can_wait) continue;
    // A leaf whose routes are withheld gets the view together with them.
    const bool is_withheld =
        context_.has_join_backlog && !peer.is_complete && peer.export_filter == ExportFilter::kNone;
    if (is_withheld || (is_deferrable && group->routes.is_stub(neighbor))) {
      defer_transmission(context_, links_, neighbor);
    } else {
      links_.request_transmission(neighbor);
    }
  }
  context_.request_pass();
}

void GroupSet::select_deputy() {
  if (deputy_ != 0 || summaries_.empty()) return;
  const NetworkId network = get_ancestry(context_.self).network.id;
  const auto nearest = std::ranges::min_element(summaries_, {}, [&](const auto& entry) {
    const NeighborInfo& info = links_.get_neighbor(entry.first);
    return std::tuple(entry.second.network.id != network, info.is_suspect, info.cost, info.round_trip_time);
  });
  if (network == 0 || nearest->second.network.id != network) return;
  deputy_ = links_.get_neighbor(nearest->first).incarnation;
  context_.request_pass();
}

void GroupSet::keep_voter(Membership& group, Duration duration) const {
  if (group.deputy_until <= context_.now) {
    group.gate.open();
    context_.request_pass();
  }
  group.deputy_until = std::max(group.deputy_until, context_.now + duration);
}

void GroupSet::end_synchronization() {
  synchronization_ = Synchronization::kEnding;
  context_.request_pass();
}

void GroupSet::end_retention(NeighborId neighbor) {
  if (retention_ends_.erase(neighbor) == 0) return;
  NodeSummary summary = summaries_.at(neighbor);
  std::erase_if(summary.memberships,
                [](const MembershipSummary& group) { return group.handle == RouteScope::kRetainedHandle; });
  store_summary(neighbor, std::move(summary));
  global_routes_.end_retention(neighbor);
  for (auto& [id, group] : memberships_) group.routes.end_retention(neighbor);
}

void GroupSet::set_summary(NeighborId neighbor, NodeSummary summary) {
  for (const MembershipSummary& other : summary.memberships) {
    if (summary.deputy != context_.self || !other.is_preferred) continue;
    if (Membership* group = attach_group(other.id, other.level, kRepairHoldTime))
      keep_voter(*group, kRepairHoldTime);
  }
  const bool is_restarted = summary.is_restarted;
  if (is_restarted && retention_ends_.contains(neighbor) &&
      std::ranges::none_of(summary.memberships, &MembershipSummary::is_ready)) {
    for (const MembershipSummary& group : summaries_.at(neighbor).memberships) {
      if (group.handle == RouteScope::kRetainedHandle && summary.find_membership(group.id) == nullptr)
        summary.memberships.push_back(group);
    }
  }
  // A rebooted neighbor would otherwise get a withdrawal for each route of its previous daemon.
  if (!is_restarted) end_retention(neighbor);
  store_summary(neighbor, std::move(summary));
}

void GroupSet::store_summary(NeighborId neighbor, NodeSummary summary) {
  for (Membership* group : list_shared_groups(neighbor)) {
    if (summary.find_membership(group->id) == nullptr && group->routes.remove_peer(neighbor))
      group->peer_versions.erase(neighbor);
  }
  for (const MembershipSummary& other : summary.memberships) {
    Membership* group = find_group(other.id);
    // Of several entries for one group, the first counts.
    if (group == nullptr || summary.find_membership(other.id) != &other) continue;
    if (group->routes.set_peer(neighbor, other.handle)) group->peer_versions.erase(neighbor);
    group->routes.set_export_filter(neighbor, summary.export_filter);
  }
  global_routes_.set_export_filter(neighbor, summary.export_filter);
  const auto previous = summaries_.find(neighbor);
  if (summary.is_leaf != (previous != summaries_.end() && previous->second.is_leaf))
    permits_->update_interests();
  if (previous != summaries_.end()) {
    summary_index_.remove_summary(previous->second);
  } else {
    new_neighbor_time_ = context_.now;
    ++shared_version_;
    // Links tend to return together, and the next may revive the group.
    for (const auto& [id, group] : memberships_) {
      if (group.is_failed()) attach_group(id, group.level, kGrantPinTime);
    }
  }
  summary_index_.add_summary(summary);
  join_backlog_.update_neighbor(neighbor, summary);
  changed_summaries_.insert(neighbor);
  attach_new_roots(*this, summaries_[neighbor] = std::move(summary));
  ++summary_version_;
}

SharedGroups GroupSet::list_shared_groups(NeighborId neighbor) {
  SharedGroups shared;
  const auto summary = summaries_.find(neighbor);
  if (summary != summaries_.end() && summary->second.memberships.size() < memberships_.size()) {
    for (const MembershipSummary& other : summary->second.memberships) {
      if (Membership* group = find_group(other.id)) shared.push_back(group);
    }
  } else {
    for (auto& [id, group] : memberships_) {
      if (group.routes.get_peers().contains(neighbor)) shared.push_back(&group);
    }
  }
  return shared;
}

void GroupSet::remove_neighbor(NeighborId neighbor) {
  const bool is_retained = links_.get_neighbor(neighbor).is_restarting && summaries_.contains(neighbor);
  const auto end_exchange = [&](RouteScope& routes) {
    return is_retained ? routes.retain_peer(neighbor) : routes.remove_peer(neighbor);
  };
  if (is_retained) {
    auto& memberships = summaries_.at(neighbor).memberships;
    // A daemon that keeps exiting before it is ready must not keep the routes of its predecessor.
    if (std::ranges::any_of(memberships, [](const MembershipSummary& group) {
          return group.is_ready && group.handle != RouteScope::kRetainedHandle;
        }))
      retention_ends_.erase(neighbor);
    retention_ends_.try_emplace(neighbor, context_.now + kStaleRouteLifetime);
    for (MembershipSummary& group : memberships) group.handle = RouteScope::kRetainedHandle;
  } else if (summaries_.contains(neighbor)) {
    summary_index_.remove_summary(summaries_.at(neighbor));
    summaries_.erase(neighbor);
    join_backlog_.remove_neighbor(neighbor);
    changed_summaries_.erase(neighbor);
    retention_ends_.erase(neighbor);
    ++shared_version_;
  }
  end_exchange(global_routes_);
  for (auto& [id, group] : memberships_) {
    group.peer_versions.erase(neighbor);
    if (!end_exchange(group.routes)) continue;
    if (const Instant loss_time = context_.now - links_.get_neighbor(neighbor).silence;
        group.attach_time < loss_time)
      group.recent_loss.record_loss(loss_time, context_.now);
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
  context_.log_event("lease_expired", "the daemon was paused past its lease, and leaves all its groups");
}

void GroupSet::poll() {
  leave_outdated_groups();
  // A link that has moved here from another router names a daemon that is still running.
  if (context_.previous_self != 0 && context_.has_reached(context_.start_time + kStartupPeriod))
    set_previous_self(context_, *this, 0);
  if (synchronization_ == Synchronization::kEnding) {
    synchronization_ = Synchronization::kNone;
    for (const auto& [neighbor, peer] : global_routes_.get_peers()) links_.request_transmission(neighbor);
  }
  for (const auto& [neighbor, end] : NeighborMap<Instant>(retention_ends_)) {
    if (context_.has_reached(end)) end_retention(neighbor);
  }
  global_routes_.poll();
  const std::size_t neighbor_count = global_routes_.get_peers().size();
  const bool is_waiting = neighbor_count == 1 && summaries_.size() == 1 &&
                          summaries_.begin()->second.has_join_backlog &&
                          !context_.has_reached(new_neighbor_time_ + 2 * kMaxJoinTime);
  if (std::exchange(is_waiting_for_hub_, is_waiting) != is_waiting) ++shared_version_;
  if (is_waiting) hub_wait_time_ = context_.now;
  if (update_revoked_grants()) ++shared_version_;
  for (auto& [id, group] : memberships_) {
    group.routes.poll();
    group.role = MemberRole::kIdentity;
  }
  attach_parents(own_state_, 0, MemberRole::kReal);
  for (int level = 1; level < kTopLevel; ++level) {
    for (const auto& [id, group] : memberships_) {
      if (group.level != level) continue;
      attach_parents(group.view.holder, level, group.role);
      imply_new_roots(*this, group);
    }
  }
  for (int level = kTopLevel; level >= 1; --level) {
    for (auto& [id, group] : memberships_) {
      if (group.level == level) derive_state(group);
    }
  }
  for (auto& [id, group] : memberships_) {
    const GroupId merging_group = find_merging_group(context_, *this, group);
    if (std::exchange(group.merging_group, merging_group) == 0 || merging_group != 0) continue;
    for (const auto& [neighbor, peer] : group.routes.get_peers()) {
      if (!peer.is_complete) links_.request_batched_transmission(neighbor);
    }
  }
  own_addresses_.poll();
  record_locators();
  admit_exports(memberships_, global_routes_);
  originate_routes();
  const bool had_backlog = join_backlog_.is_active();
  // A reclaim suspends the join timeout of a restarted hub.
  const bool is_stalled = own_state_.bindings.empty() && has_inherited_locators() &&
                          context_.has_reached(context_.start_time + kJoinTimeout - kPublicationDelay);
  join_backlog_.poll(neighbor_count, get_ancestry(context_.self).network.id, !own_state_.bindings.empty(),
                     is_stalled);
  if (had_backlog == join_backlog_.is_active()) return;
  ++shared_version_;
  context_.request_pass();
}

void GroupSet::derive_state(Membership& group) {
  // In any other state, the group also depends on the summaries of its peers.
  const bool is_steady = group.is_ready && !group.view.is_closed && group.health == GroupHealth::kWorking &&
                         group.ownership.is_owner() && !has_inherited_locators();
  if (std::exchange(group.derived_role, group.role) != group.role || !is_steady) group.gate.open();
  // No term decreases unless the view changes, which opens the gate, or `shared_version_` does.
  std::uint64_t input_version = (shared_version_ << 32) + group.routes.get_version();
  for (const Binding& binding : group.view.holder.bindings) {
    const Membership* parent = binding.is_sealed && group.level < kTopLevel
                                   ? find_group(derive_group_id(binding.network_id, group.level + 1))
                                   : find_group(binding.parent);
    if (parent != nullptr) input_version += parent->version;
  }
  const auto step = [&] {
    update_addresses(group);
    update_readiness(context_, *this, group);
    update_failure(context_, *this, group);
    if (group.is_ready) group.ownership.update(context_, group.routes, group.is_failed());
    update_holder_time(group);
  };
  const auto get_state = [&] {
    return std::tuple(group.addresses, group.health, group.ownership.is_owner(), group.holder_time);
  };
  if (group.gate.poll(context_, input_version, step, get_state)) ++group.version;
}

void GroupSet::attach_parents(const HolderState& holder, int level, MemberRole role) {
  for (const Binding& binding : holder.bindings) {
    if (Membership* parent = attach_group(binding.parent, level + 1)) {
      const bool is_real = role == MemberRole::kReal && binding.state != BindingState::kDropped;
      parent->role = std::max(parent->role, is_real ? MemberRole::kReal : MemberRole::kImplied);
    }
  }
}

// The members behind this node missed the same removal wave, and keep their locators until they get the view.
void GroupSet::update_addresses(Membership& group) {
  if (!group.removed_root || context_.has_reached(group.removed_root->deadline + kDrainTime)) {
    derive_addresses(group.view.holder, group.id, group.level, group.addresses);
    return;
  }
  HolderState holder = group.view.holder;
  holder.bindings.push_back(*group.removed_root);
  derive_addresses(holder, group.id, group.level, group.addresses);
}

void GroupSet::update_holder_time(Membership& group) {
  const bool is_inherited = std::ranges::any_of(
      inherited_locators_, [&](const Prefix& locator) { return group.contains_locator(locator); });
  if (!is_inherited && !group.is_real()) {
    group.holder_time = kNever;
    return;
  }
  // The previous daemon's links have failed, and other nodes may have restarted together with it.
  if (is_inherited && group.standing != Standing::kHolder)
    group.recent_loss.record_loss(context_.start_time - kFailureDelay, context_.now);
  group.holder_time = is_inherited ? Instant::min() : std::min(group.holder_time, context_.now);
  if (group.standing == Standing::kNew && !is_inherited) group.lacks_locator = true;
  group.standing = Standing::kHolder;
}

// A node that joins a moving group is a real member of the old parent too, but gets no locator there.
void GroupSet::record_locators() {
  for (auto& [id, group] : memberships_) {
    if (!group.lacks_locator) continue;
    for (const GroupAddress& address : get_own_addresses()) {
      if (contains(address.group_ids, id)) group.lacks_locator = false;
    }
  }
}

// The nodes on the path of the grant attach before they know of the merge.
bool GroupSet::is_new_network(const Membership& root, const Binding& binding) const {
  const Instant end = root.attach_time + kMergeDrainTime;
  if (context_.now >= end) return false;
  const NetworkRank own = get_ancestry(context_.self).network;
  return (root.merging_group != 0 || (own.id != binding.network_id && own.node_count >= kSmallNetworkSize)) &&
         !context_.has_reached(end);
}

void GroupSet::originate_routes() {
  RouteOrigins origins(context_.self, memberships_, global_routes_);
  for (const Binding& binding : own_state_.bindings) {
    if (is_usable(binding, 0)) origins.add_own_binding(binding);
  }
  for (const auto& [id, group] : memberships_) {
    const bool has_moved = group.is_failed() && get_ancestry(context_.self).is_complete();
    for (const Binding& binding : group.view.holder.bindings) {
      if (!is_usable(binding, group.level)) continue;
      origins.add_group_binding(group, binding, has_moved,
                                binding.is_root() && is_new_network(group, binding));
      if (const Membership* root = find_new_root(*this, binding, group.level))
        origins.add_former_root(group, binding.network_id, *root);
    }
    for (const Prefix& locator : inherited_locators_) {
      if (group.contains_locator(locator)) origins.add_inherited_locator(group, locator);
    }
  }
  origins.apply_origins(network_routes_);
  // A router that reboots returns with the same version.
  if (summary_index_.has_legacy_router()) legacy_router_expiry_ = context_.now + context_.lease_duration;
  originate_shortcuts(global_routes_, memberships_, !context_.has_reached(legacy_router_expiry_));
}

bool GroupSet::is_address_expiring(HolderId holder, Duration interval) const {
  const Membership* group = find_group(holder);
  const auto& addresses = group != nullptr ? group->addresses : get_own_addresses();
  return addresses.empty() || context_.has_reached(addresses.front().deadline - interval);
}

bool GroupSet::is_repair_held(HolderId holder, const Membership* group) const {
  return group != nullptr && group->is_ready && group->is_failed() && !group->view.is_closed &&
         (is_waiting_for_hub() || !context_.has_reached(group->hold.get_end_time())) &&
         !is_address_expiring(holder, kRepairLeaseMargin) && !has_export_overflow() &&
         !has_fault_age(*group, kMaxRepairHoldTime);
}

bool GroupSet::has_fault_age(const Membership& group, Duration age) const {
  // A new locator of a leaf is unreachable until its late hub has merged it, which adds to the hub's work.
  if (is_waiting_for_hub() && links_.get_retry_pace(context_.now) > 0s) return false;
  return std::ranges::any_of(list_ancestors(group), [&](const Membership* ancestor) {
    return ancestor->hold.has_fault_age(context_, age);
  });
}

bool GroupSet::is_alone() const {
  const Ancestry ancestry = get_ancestry(context_.self);
  return summaries_.size() == 1 && ancestry.is_complete() && ancestry.groups.front()->is_lone_root() &&
         get_own_addresses().size() == 1 && !network_routes_.is_admitted(ancestry.network.id);
}

bool GroupSet::has_route_to_working_network() const {
  return std::ranges::any_of(global_routes_.list_routes(DestinationKind::kNetwork),
                             [](const Route* route) { return route->cost < kFailedGroupCost; });
}

bool GroupSet::has_export_overflow() const {
  return global_routes_.has_export_overflow() || std::ranges::any_of(memberships_, [](const auto& entry) {
           return entry.second.routes.has_export_overflow();
         });
}

bool GroupSet::has_dependent_leaf(const Membership& group) const {
  return std::ranges::any_of(group.routes.get_peers(), [&](const auto& peer) {
    const NodeSummary& summary = summaries_.at(peer.first);
    return summary.is_leaf && summary.find_membership(group.id)->is_preferred;
  });
}

}  // namespace vento

#include "node/bootstrap.hpp"

#include "group/restart_filter.hpp"

namespace vento {
namespace {

/// How long a starting node waits for a link that is known not to be marginal.
constexpr Duration kLinkProofTimeout = 200ms;
constexpr std::size_t kMaxStoredIdentities = 64;

Prefix to_prefix(const Locator& locator) {
  return Prefix::from_ipv6({locator.address, 128}).value_or(Prefix{});
}

/// Returns whether packets for the inherited `locator` arrive. Above level 1, its route is that of a whole
/// child, which must then have no other origin.
bool is_routed(const GroupSet& groups, const Prefix& locator) {
  const Membership* lowest = nullptr;
  for (const auto& [id, group] : groups.get_memberships()) {
    if (group.contains_locator(locator) && (lowest == nullptr || group.level < lowest->level))
      lowest = &group;
  }
  return lowest != nullptr &&
         (lowest->level == 1 ||
          (!groups.get_own_state().bindings.empty() &&
           lowest->routes.get_candidates({DestinationKind::kChild, locator.get_position(lowest->level - 1)})
               .empty()));
}

}  // namespace

std::vector<GroupId> list_stored_identities(const GroupSet& groups, Instant now,
                                            const std::optional<RestartHint>& hint) {
  std::vector<GroupId> ids;
  for (const auto& [id, group] : groups.get_memberships()) {
    if (group.is_holder() || group.is_detour || ids.size() == kMaxStoredIdentities) continue;
    // A group that the node has just left in a repair has a recent loss too.
    const bool is_pinned_by_loss = group.recent_loss.get_time(now) && now < group.pinned_until;
    if (is_pinned_by_loss || (hint && contains(hint->identity_groups, id))) ids.push_back(id);
  }
  return ids;
}

void Bootstrap::found_network() {
  founded_group_ = committees_.found_network();
  groups_.get_join_backlog().set_tree_coverage(!has_had_binding_ && election_.find_upstream() == nullptr);
}

bool Bootstrap::poll_replacement() {
  const Binding* active = groups_.get_own_state().find_binding(BindingState::kActive);
  drain_timer_.update(context_, !groups_.get_own_addresses().empty());
  if (active == nullptr || inherited_locators_.empty()) return false;
  // Once this incarnation holds an old slot, it answers for every locator under it. The previous daemon may
  // have been in a move, and the locators of its other slot still have to drain.
  std::erase_if(inherited_locators_, [&](const Locator& locator) {
    const Prefix prefix = to_prefix(locator);
    return inherited_groups_.contains(active->parent) && prefix.get_position(0) == active->position &&
           std::ranges::none_of(groups_.get_memberships(), [&](const auto& entry) {
             return entry.first != active->parent && entry.second.has_locator_prefix(prefix);
           });
  });
  return groups_.get_summaries().empty() || drain_timer_.has_lasted(context_, 2 * kDrainTime);
}

void Bootstrap::poll() {
  if (!groups_.get_summaries().empty()) contact_time_ = std::min(contact_time_, context_.now);
  const bool has_binding = groups_.get_own_state().find_binding(BindingState::kActive) != nullptr;
  const bool is_replaced = poll_replacement();
  std::erase_if(inherited_locators_, [&](const Locator& locator) {
    return is_replaced || context_.has_reached(locator.deadline) ||
           (!has_binding && !is_routed(groups_, to_prefix(locator)) && contact_time_ != kNever &&
            context_.has_reached(contact_time_ + kStaleRouteLifetime));
  });
  std::vector<Prefix> prefixes(inherited_locators_.size());
  std::ranges::transform(inherited_locators_, prefixes.begin(), to_prefix);
  // The groups of an inherited locator have to route it until a new locator works, even if they move.
  if (prefixes.empty()) inherited_groups_.clear();
  for (auto& [id, group] : groups_.get_memberships()) {
    for (const Prefix& locator : prefixes) {
      if (group.contains_locator(locator)) inherited_groups_.insert(id);
    }
    if (inherited_groups_.contains(id)) groups_.attach_group(id, group.level, kGrantPinTime);
  }
  Instant deadline{};
  for (const Locator& locator : inherited_locators_) deadline = std::max(deadline, locator.deadline);
  groups_.set_inherited_locators(std::move(prefixes), deadline);
  NeighborSet changed_neighbors = groups_.take_changed_summaries();
  for (const NeighborId neighbor : changed_neighbors) election_.observe_neighbor(neighbor);
  restore_memberships(std::move(changed_neighbors));
  if (founded_group_ != 0 && groups_.get_ancestry(founded_group_).is_complete()) {
    // The merge of this network would stall as the join did, so the whole mesh needs its route.
    if (const NetworkId network = groups_.get_ancestry(founded_group_).network.id;
        std::exchange(is_join_stalled_, false)) {
      groups_.get_network_routes().require_network(network);
      groups_.get_network_routes().publish_network(network);
    }
    // The founded group closes unless the node joins it at once.
    if (mover_.was_refused()) mover_.clear_backoff();
    mover_.handle_order({has_binding ? MoveReason::kSplit : MoveReason::kJoin, context_.self, 0,
                         std::exchange(founded_group_, 0)},
                        {});
    return;
  }

  poll_stalled_join();
  if (has_binding) {
    election_.leave_election();
    hint_.reset();
    has_had_binding_ = true;
    return;
  }
  if (!groups_.get_join_backlog().makes_offers()) election_.update_demand();
  // The leaves of a hub may appear after its request, which then waits for a needless division.
  if (mover_.get_state() == Mover::State::kCommit && committees_.get_join_planner().has_group_of_leaves() &&
      find_parent_target(select_target()))
    mover_.cancel_request();
  // A leaf may have asked a full group before its hub had a plan.
  if (mover_.get_state() == Mover::State::kCommit && groups_.is_waiting_for_hub()) {
    const NodeSummary& hub = groups_.get_summaries().begin()->second;
    const MembershipSummary* destination = hub.find_membership(mover_.get_destination());
    if (destination != nullptr && destination->is_preferred && !destination->is_joinable &&
        !groups_.has_inherited_locators() && select_target())
      mover_.cancel_request();
  }
  if (mover_.is_idle() && groups_.find_group(founded_group_) == nullptr && !try_reclaim()) poll_join();
}

void Bootstrap::poll_join() {
  JoinPlanner& planner = committees_.get_join_planner();
  if (planner.is_founding()) {
    if (const GroupId group = planner.take_own_group()) join_group(group, {});
    return;
  }
  auto target = select_target();
  const auto offered_target = find_offered_target(target);
  if (offered_target) target = offered_target;
  if (!target) {
    if (!election_.poll_election()) return;
    found_network();
    election_.restart_timer();
    return;
  }
  election_.restart_timer();
  if (!offered_target && is_awaiting_offer(*target)) return;
  if (target->is_unproven && !context_.has_reached(contact_time_ + kLinkProofTimeout)) return;
  // A leaf would coordinate the joins of all the others over its one link. Their summaries may still be
  // unread.
  if (target->summary->is_unplaced_leaf()) {
    const bool has_backlog = groups_.get_join_backlog().is_active();
    const bool may_be_hub =
        groups_.get_global_routes().get_peers().size() > 1 || links_.has_silent_interface();
    if (may_be_hub && !context_.has_reached(contact_time_ + kLinkProofTimeout)) return;
    if (has_backlog) {
      found_network();
      return;
    }
  }
  // The nodes behind a slow link form a network of their own, which crosses the link as one request.
  if (target->is_saturated || is_bottleneck(groups_, links_, *target)) {
    found_network();
    return;
  }
  if (const auto parent = offered_target ? std::nullopt : find_parent_target(target)) {
    has_accepted_offer_ = true;
    planner.accept_offer({parent->group->id, kTopLevel}, parent->group->level, parent->neighbor);
    return;
  }
  if (offered_target) {
    has_accepted_offer_ = true;
    groups_.get_join_backlog().set_tree_coverage(target->summary->is_planned);
    planner.accept_offer(target->summary->offer, target->group->level, target->neighbor);
  }
  if (target->group->level != 1) return;
  groups_.attach_offered_groups(*target->group);
  join_group(target->group->id, {target->neighbor});
}

void Bootstrap::join_group(GroupId group, Path path) {
  if (const auto hint = std::exchange(hint_, std::nullopt)) mover_.set_previous_locator({hint->locator});
  mover_.handle_order({MoveReason::kJoin, context_.self, 0, group, std::move(path)}, {});
}

std::optional<JoinTarget> Bootstrap::find_offered_target(const std::optional<JoinTarget>& best) const {
  const NodeSummary* upstream = election_.find_upstream();
  const MembershipSummary* group =
      upstream != nullptr ? upstream->find_membership(upstream->offer.group) : nullptr;
  if (group == nullptr || has_accepted_offer_ || (best && best->summary->network.id != upstream->network.id))
    return std::nullopt;
  const NeighborInfo& info = links_.get_neighbor(election_.get_boot_state().upstream);
  return JoinTarget{info.incarnation, upstream, group, info.round_trip_time, info.interface_index};
}

std::optional<JoinTarget> Bootstrap::select_target() const {
  return select_join_target(groups_, links_, 0, hint_ ? hint_->get_group() : 0, mover_.get_destination());
}

std::optional<JoinTarget> Bootstrap::find_parent_target(std::optional<JoinTarget> best) const {
  if (!best || best->group->free_slot_count > 0 || has_accepted_offer_ || groups_.has_inherited_locators() ||
      !committees_.get_join_planner().has_group_of_leaves())
    return std::nullopt;
  for (const MembershipSummary& group : best->summary->memberships) {
    best->group = &group;
    if (group.level == 2 && group.is_preferred) return best;
  }
  return std::nullopt;
}

bool Bootstrap::is_awaiting_offer(const JoinTarget& target) const {
  const NodeSummary* upstream = election_.find_upstream();
  const auto is_joinable = [](const MembershipSummary& group) {
    return group.level == 1 && group.is_joinable;
  };
  return target.summary->is_planned && upstream != nullptr && !has_accepted_offer_ &&
         std::ranges::none_of(upstream->memberships, is_joinable) && !join_timer_.has_stalled();
}

void Bootstrap::poll_stalled_join() {
  // Another network would need the same notification, and each attempt adds to the load that delays it.
  const bool is_notifying = mover_.get_state() == Mover::State::kNotify;
  // The slot that a restarted node lacks may be that of its previous daemon, which stays leased for minutes.
  const bool accepts_refusal = mover_.was_refused() && !had_previous_locator_;
  const bool has_timed_out =
      join_timer_.poll(groups_.get_own_addresses().empty() && !accepts_refusal && !is_notifying);
  if (is_reclaim_possible()) return;
  if (has_timed_out) {
    mover_.abandon_move();
    found_network();
    is_join_stalled_ = !groups_.is_waiting_for_hub();
  } else if (const Route* network = join_timer_.take_alternative_network()) {
    mover_.abandon_move();
    const NetworkId id = network->destination.id;
    mover_.handle_order(
        {MoveReason::kJoin, context_.self, 0, derive_group_id(id, 1), network->path, {.id = id}}, {});
  }
}

// Unless a neighbor lists its groups, the previous daemon may have connected any group of a neighbor.
// Memberships that turn out to be unnecessary retire like any other.
void Bootstrap::restore_memberships(NeighborSet neighbors) {
  if (contact_time_ == kNever) return;
  const auto& former = groups_.get_former_memberships();
  const bool is_starting = context_.now <= contact_time_ + kStartupPeriod;
  // A link may return late, and a part fails only after its adjacency with the previous daemon has ended.
  if (!is_starting && (!former || context_.now >= context_.start_time + kLostNodeLifetime)) {
    restored_groups_.clear();
    inherited_routes_ = {};
    return;
  }
  // The prefixes of a group arrive after the summary that names it.
  for (auto& [id, group] : groups_.get_memberships()) {
    if (restored_groups_.contains(id)) groups_.update_standing(group, has_membership_evidence(group));
  }
  if (former && former->groups != former_groups_) {
    former_groups_ = former->groups;
    for (const auto& [neighbor, summary] : groups_.get_summaries()) neighbors.insert(neighbor);
  }
  const bool is_list_known = !former_groups_.empty();
  for (const NeighborId neighbor : neighbors) {
    const NodeSummary& summary = groups_.get_summaries().at(neighbor);
    // After a long outage, the neighbors are in new networks, whose groups this node has never connected.
    const bool was_peer = std::ranges::any_of(inherited_locators_, [&](const Locator& locator) {
      return summary.network.id == 0 || summary.network.id == to_prefix(locator).network_id;
    });
    for (const MembershipSummary& other : summary.memberships) {
      if (restored_groups_.contains(other.id)) continue;
      const bool was_member = contains(former_groups_, other.id);
      // A neighbor in another network may be a connectivity identity in a former group.
      const bool is_working_former_group = was_member && !other.is_failed && !inherited_locators_.empty();
      const bool may_have_been_member =
          is_starting && (was_peer ? was_member || !is_list_known : is_working_former_group);
      if (!may_have_been_member && !(was_member && may_connect_parts(other.id))) continue;
      restored_groups_.insert(other.id);
      groups_.attach_group(other.id, other.level, kReclaimTimeout);
      if (Membership* group = groups_.find_group(other.id))
        groups_.update_standing(*group, has_membership_evidence(*group));
    }
  }
}

bool Bootstrap::may_connect_parts(GroupId group) const {
  std::size_t member_count = 0;
  bool has_failed = false;
  return std::ranges::any_of(groups_.get_summaries(), [&](const auto& entry) {
    const MembershipSummary* other = entry.second.find_membership(group);
    member_count += other != nullptr ? 1 : 0;
    has_failed |= other != nullptr && other->is_failed;
    return has_failed && member_count > 1;
  });
}

Instant Bootstrap::get_reclaim_deadline(Duration margin) const {
  const Instant expiry = inherited_locators_.front().deadline;
  return expiry - std::min(margin, (expiry - context_.start_time) / 2);
}

// An election or a backlog on slow links can take much longer than a request. The inherited locator works
// meanwhile.
bool Bootstrap::is_reclaim_possible() const {
  if (inherited_locators_.empty() || contact_time_ == kNever || has_had_binding_) return false;
  const Locator& locator = inherited_locators_.front();
  return !context_.has_reached(
             std::min(contact_time_ + kMaxJoinTime, get_reclaim_deadline(kRepairLeaseMargin))) &&
         std::ranges::any_of(groups_.get_memberships(), [&](const auto& entry) {
           const Membership& group = entry.second;
           if (!group.has_locator_prefix(to_prefix(locator))) return false;
           return (group.routes.has_quorum() && !group.is_failed() &&
                   groups_.get_ancestry(group.id).is_complete()) ||
                  is_awaiting_routes(group);
         });
}

// Across a link that user traffic fills, the handshake alone takes as long as kReclaimTimeout.
bool Bootstrap::is_awaiting_routes(const Membership& group) const {
  const auto has_pending_routes = [](const Membership* ancestor) {
    return std::ranges::any_of(ancestor->routes.get_peers(),
                               [](const auto& peer) { return !peer.second.is_synchronized; });
  };
  return !context_.has_reached(contact_time_ + kJoinTimeout) &&
         (!have_next_hops_returned(links_, groups_, inherited_routes_, true) ||
          std::ranges::any_of(groups_.list_ancestors(group), has_pending_routes));
}

// A member that connects two children has two next hops, and aggregation omits the routes of only one.
bool Bootstrap::has_membership_evidence(const Membership& group) const {
  const auto has_inner_route = [&](const GroupAddress& address) {
    const Ipv6Prefix prefix = address.prefix.to_ipv6();
    return std::ranges::any_of(inherited_routes_, [&](const KernelRoute& route) {
      return route.prefix != prefix && prefix.contains(route.prefix);
    });
  };
  return group.addresses.empty() || contains(stored_identity_groups_, group.id) ||
         std::ranges::any_of(group.addresses, has_inner_route);
}

bool Bootstrap::try_reclaim() {
  if (inherited_locators_.empty() || (has_tried_reclaim_ && !is_reclaim_possible())) return false;
  for (const auto& [id, group] : groups_.get_memberships()) {
    const bool is_working = !group.is_failed() && group.routes.find_coordinator() != nullptr &&
                            groups_.get_ancestry(id).is_complete();
    // The other voter of a paired committee regains the quorum through this request.
    const Route* partner = group.view.node_count == 2 ? group.routes.find_highest_voter() : nullptr;
    if (group.level != 1 || !group.is_ready || (!is_working && !group.may_await_reclaim())) continue;
    for (const Locator& locator : inherited_locators_) {
      if (!group.has_locator_prefix(to_prefix(locator))) continue;
      has_tried_reclaim_ = true;
      mover_.set_previous_locator({locator.address, locator.deadline});
      mover_.handle_order(
          {MoveReason::kJoin, context_.self, 0, id, partner != nullptr ? partner->path : Path()}, {});
      return true;
    }
  }
  if (is_reclaim_possible()) return true;
  // The time without a neighbor counts too, since nobody may route the inherited locators any more.
  return contact_time_ != kNever &&
         !context_.has_reached(
             std::min({contact_time_ + kReclaimTimeout, context_.start_time + kFounderTimeout + kFailureDelay,
                       get_reclaim_deadline(kLastRepairMargin)}));
}

}  // namespace vento

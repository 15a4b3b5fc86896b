#include "group/group_health.hpp"

namespace vento {
namespace {

/// Long enough for the routes and the default hop of a part that has regained its quorum.
constexpr Duration kRecoveryTime = 1s;

/// Returns the parent's route to the best part of `group`, or null unless the parent works.
const Route* find_parent_route(const GroupSet& groups, const Membership& group) {
  const Binding* active = group.view.holder.find_binding(BindingState::kActive);
  const Membership* parent = active != nullptr ? groups.find_parent(*active, group.level) : nullptr;
  return parent != nullptr && parent->routes.has_quorum()
             ? parent->routes.find_route({DestinationKind::kChild, active->position})
             : nullptr;
}

bool has_only_failed_parts(const GroupSet& groups, const Membership& group) {
  const Route* route = find_parent_route(groups, group);
  return route != nullptr && route->cost >= kFailedGroupCost;
}

bool has_outside_route(const GroupSet& groups, const Membership& group) {
  const Route* route = find_parent_route(groups, group);
  return route != nullptr && route->next_hop != 0;
}

bool has_failed_peer(const GroupSet& groups, const Membership& group) {
  return std::ranges::any_of(group.routes.get_peers(), [&](const auto& peer) {
    const auto summary = groups.get_summaries().find(peer.first);
    const MembershipSummary* other =
        summary != groups.get_summaries().end() ? summary->second.find_membership(group.id) : nullptr;
    return other != nullptr && other->is_failed;
  });
}

bool is_behind_detour(const Membership& group) {
  const Route* voter = group.routes.find_highest_voter();
  return voter != nullptr && voter->cost >= kFailedGroupCost;
}

QuorumState get_quorum_state(const Membership& group) {
  if (group.routes.has_quorum()) return QuorumState::kReachable;
  // Without peers there is no route or election to wait for.
  const bool is_isolated = group.is_ready && group.routes.get_peers().empty();
  return is_isolated || group.quorum_state == QuorumState::kIsolated ? QuorumState::kIsolated
                                                                     : QuorumState::kUnreachable;
}

GroupHealth get_failed_health(const Context& context, const GroupSet& groups, const Membership& group) {
  if (!group.routes.list_routes(DestinationKind::kChild).empty()) return GroupHealth::kFailed;
  // Children that disappear together with the quorum may only be restarting.
  const bool is_old_failure =
      group.view.is_closed || group.failure_timer.get_duration(context) >= kRejoinDelay;
  const bool is_abandoned = group.health == GroupHealth::kAbandoned ||
                            (!group.is_empty() && is_old_failure) || has_outside_route(groups, group);
  return is_abandoned ? GroupHealth::kAbandoned : GroupHealth::kEmpty;
}

void update_loss_time(Instant now, Membership& group, bool is_failed) {
  if (group.is_ready && group.is_real() && is_failed)
    group.recent_loss.record_loss(now - group.hold.get_failed_time(now), now);
  // The member next to a failed link may itself fail before it has reported the time of that loss.
  if (!group.ownership.is_owner() && now - group.ownership.get_export_start() >= kFailureDelay)
    group.suspected_loss.record_loss(group.ownership.get_export_start(), now);
}

}  // namespace

// A node that forwards in a group must know every prefix that its peers route by.
void update_readiness(Context& context, const GroupSet& groups, Membership& group) {
  if (group.is_ready || !group.routes.is_synchronized() || groups.is_synchronizing()) return;
  // With only the routes of a failed part, the node would attract and drop the traffic of a working one.
  if (!group.routes.has_quorum() && !group.failure_timer.has_lasted(context, kFailureDelay) &&
      !has_only_failed_parts(groups, group)) {
    for (const auto& [neighbor, peer] : group.routes.get_peers()) {
      if (!peer.is_synchronized && !groups.get_summaries().at(neighbor).find_membership(group.id)->is_failed)
        return;
    }
  }
  for (const Membership* ancestor : groups.list_ancestors(group)) {
    if (ancestor->has_view()) continue;
    for (const auto& [neighbor, peer] : ancestor->routes.get_peers()) {
      if (groups.get_summaries().at(neighbor).find_membership(ancestor->id)->is_ready) return;
    }
  }
  group.is_ready = true;
  group.routes.enable_advertising();
}

void update_failure(Context& context, const GroupSet& groups, Membership& group) {
  // However long the routes of a working peer take to arrive, a new member has no evidence of a failure.
  const bool is_synchronizing =
      !group.is_ready && std::ranges::any_of(group.routes.get_peers(), [&](const auto& peer) {
        const MembershipSummary* other = groups.get_summaries().at(peer.first).find_membership(group.id);
        return other->is_ready && !other->is_failed;
      });
  const bool has_quorum = group.routes.has_quorum();
  // A member that bypasses a detour in time must not fail: that would renew its loss, and so the detour.
  group.failure_timer.update(context, !is_synchronizing && (!has_quorum || is_behind_detour(group)));
  group.election_timer.update(context, !is_synchronizing && group.routes.find_coordinator() == nullptr);
  const bool had_failed = group.is_failed();
  group.quorum_state = get_quorum_state(group);
  const bool has_failed =
      group.quorum_state == QuorumState::kIsolated || group.view.is_closed ||
      group.failure_timer.has_lasted(context, kFailureDelay) ||
      group.election_timer.has_lasted(context, std::min(kMoveTimeout, context.lease_duration / 3));
  // A new member of a failed part has that part's routes before its own timer has expired.
  const bool is_in_failed_part = has_failed || (!has_quorum && has_failed_peer(groups, group));
  if (is_in_failed_part) group.recovery_end = kNever;
  if (!is_in_failed_part && group.recovery_end == kNever) group.recovery_end = context.now + kRecoveryTime;
  if (has_failed) {
    group.health = get_failed_health(context, groups, group);
  } else {
    group.health = context.has_reached(group.recovery_end) ? GroupHealth::kWorking : GroupHealth::kRecovering;
  }
  // A long failure may have no pass between its start and its end.
  update_loss_time(context.now, group, has_failed || had_failed);
  using enum RepairHold::State;
  const RepairHold::State failed_state = groups.get_summaries().empty() ? kIsolated : kFailed;
  const Instant suspicion_time =
      group.ownership.is_owner() ? context.now : group.ownership.get_export_start();
  group.hold.set_state(has_failed && group.is_ready ? failed_state : kConnected, context.now,
                       group.recent_loss.get_time(context.now).value_or(context.now),
                       context.now - suspicion_time);
}

}  // namespace vento

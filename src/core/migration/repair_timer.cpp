#include "migration/repair_timer.hpp"

namespace vento {
namespace {

/// How much longer a group waits if a working network is reachable but not adjacent.
constexpr Duration kAbsorptionTimeout = 8s;

/// Returns whether a group above `parent` has a working child, which founds a network earlier.
bool has_larger_founder(const GroupSet& groups, const Membership& parent) {
  return std::ranges::any_of(groups.list_ancestors(parent), [&](const Membership* ancestor) {
    return ancestor != &parent &&
           std::ranges::any_of(ancestor->routes.list_routes(DestinationKind::kChild),
                               [](const Route* route) { return route->cost < kFailedGroupCost; });
  });
}

}  // namespace

bool RepairTimer::poll() {
  const Ancestry ancestry = groups_.get_ancestry(holder_.id);
  // Bootstrap places a node that has no binding.
  const bool is_booting = holder_.level == 0 && holder_.state.find_binding(BindingState::kActive) == nullptr;
  const bool has_failed = !is_booting && !ancestry.is_complete() && ancestry.groups.empty() &&
                          !groups_.is_repair_held(holder_.id, ancestry.failed_group);
  failure_timer_.update(context_, has_failed);
  is_ordered_ = has_failed && (is_ordered_ || mover_.get_state() == Mover::State::kCommit ||
                               mover_.was_ordered_within(kRequestTimeout));
  order_timer_.update(context_, is_ordered_);
  const bool has_working_network = has_failed && groups_.has_route_to_working_network();
  network_timer_.update(context_, has_working_network);
  unrepaired_timer_.update(context_, ancestry.failed_group != nullptr && !ancestry.is_moving());
  if (!is_booting &&
      (is_repair_overdue(ancestry) || is_request_overdue(ancestry.failed_group) ||
       is_ancestor_stalled(ancestry)) &&
      context_.has_reached(next_founding_)) {
    mover_.cancel_request();
    return mover_.can_start() && start_founding();
  }
  if (!has_failed) {
    founding_time_ = kNever;
    return false;
  }

  if (founding_time_ == kNever && failure_timer_.has_lasted(context_, kFoundingDelay))
    founding_time_ = context_.now + get_rank_delay(ancestry.failed_group);
  const bool can_wait =
      ancestry.failed_group == nullptr || !groups_.has_fault_age(*ancestry.failed_group, kMaxRepairTime);
  // A holder with a network next to it would have to merge again. A node that was refused there would be
  // refused again.
  if (can_wait && mover_.was_ordered_within(kRequestTimeout + kMaxRetryInterval) &&
      !order_timer_.has_lasted(context_, std::min(kMaxFoundingDelay, context_.lease_duration / 4)))
    return false;
  if (!context_.has_reached(founding_time_) || !mover_.is_idle() || !mover_.can_start() ||
      (holder_.level == 0 && mover_.was_refused_within(kMoveTimeout))) {
    return false;
  }
  // A working network absorbs the failed groups hop by hop. Each further one would have to merge with it.
  // Nodes outnumber the admissions of the mesh, so they also wait for the networks that groups found.
  const bool has_absorber = has_working_network || (ancestry.failed_group != nullptr &&
                                                    has_larger_founder(groups_, *ancestry.failed_group));
  const Duration timeout = get_absorption_timeout(ancestry.failed_group);
  // After the failure of a root, the first working network appears late.
  const bool has_waited = context_.has_reached(founding_time_ + timeout) &&
                          (!has_working_network || network_timer_.has_lasted(context_, timeout));
  if (can_wait && has_absorber && !groups_.is_address_expiring(holder_.id) && !has_waited) return false;
  return start_founding();
}

// The absorption has to cross the highest failed group.
Duration RepairTimer::get_absorption_timeout(const Membership* parent) const {
  int level_count = holder_.level == 0 ? 2 : 1;
  if (parent == nullptr) return level_count * kAbsorptionTimeout;
  for (const Membership* ancestor : groups_.list_ancestors(*parent)) {
    if (ancestor->is_failed()) level_count = std::max(level_count, ancestor->level - holder_.level);
  }
  return level_count * kAbsorptionTimeout;
}

// Upper levels act earlier, so that whole groups move. A node acts last, but even if no failure has been
// detected.
bool RepairTimer::is_repair_overdue(const Ancestry& ancestry) const {
  if (groups_.is_address_expiring(holder_.id, {})) return false;
  if (ancestry.groups.empty() && ancestry.failed_group != nullptr && ancestry.failed_group->is_failed())
    return groups_.is_address_expiring(holder_.id,
                                       kLastRepairMargin + (holder_.level + 1) * kLastRepairLevelMargin);
  return holder_.level == 0 && groups_.is_address_expiring(holder_.id, kLastRepairMargin);
}

// A full destination may keep a request waiting for longer than a split may last.
bool RepairTimer::is_request_overdue(const Membership* parent) const {
  return mover_.get_state() == Mover::State::kCommit && mover_.get_reason() != MoveReason::kSplit &&
         parent != nullptr && order_timer_.has_lasted(context_, kFoundingDelay) &&
         (order_timer_.has_lasted(context_, kMaxFoundingDelay) ||
          groups_.has_fault_age(*parent, kMaxRepairHoldTime));
}

// A group whose voters are stalled still has routes to a quorum, but commits no move. Upper levels act
// earlier, so that the largest group that can commit moves as a whole.
bool RepairTimer::is_ancestor_stalled(const Ancestry& ancestry) const {
  const Duration level_delay = std::ssize(ancestry.groups) * kLastRepairLevelMargin;
  return !ancestry.groups.empty() && ancestry.failed_group != nullptr &&
         groups_.has_fault_age(*ancestry.failed_group, kMaxRepairTime + level_delay) &&
         unrepaired_timer_.has_lasted(context_, kRepairHoldTime + level_delay);
}

bool RepairTimer::start_founding() {
  next_founding_ = context_.now + kRetryInterval;
  failure_timer_.reset();
  order_timer_.reset();
  is_ordered_ = false;
  founding_time_ = kNever;
  return true;
}

Duration RepairTimer::get_rank_delay(const Membership* parent) const {
  const Duration random_delay = context_.random.add_jitter(kRepairRankDelay);
  if (parent == nullptr) return random_delay;
  const bool is_lowest = std::ranges::none_of(
      parent->routes.list_routes(DestinationKind::kChild),
      [&](const Route* route) { return route->cost < kFailedGroupCost && route->value < holder_.id; });
  return is_lowest && !has_larger_founder(groups_, *parent) ? Duration{} : random_delay;
}

}  // namespace vento

#include "migration/mover.hpp"

#include <fmt/core.h>

#include "base/invariant.hpp"

namespace vento {

using Operation = SlotRequest::Operation;

namespace {

/// Returns whether `order` is a merge into the same group, or through the same node, as `previous`.
bool is_repetition(const MoveOrder& order, const MoveOrder& previous) {
  return order.reason == MoveReason::kMerge && previous.reason == MoveReason::kMerge &&
         (order.destination == previous.destination ||
          (!order.path.empty() && !previous.path.empty() && order.path.back() == previous.path.back()));
}

}  // namespace

void Mover::handle_order(MoveOrder order, const Path& return_path) {
  // The group that a node has founded for itself closes unless the node joins it at once.
  if (order.reason == MoveReason::kSplit) {
    cancel_request();
    acquirer_.clear_backoff();
  }
  order.path = join_paths(context_.self, return_path, order.path);
  pending_order_ = std::move(order);
  order_time_ = context_.now;
  context_.request_pass();
}

bool Mover::can_start() const {
  return state_ == State::kIdle && holder_.state.bindings.size() < kMaxBindings &&
         holder_.state.find_binding(BindingState::kAnnounced) == nullptr;
}

void Mover::poll(NodeCounts counts) {
  if (holder_.state.find_binding(BindingState::kRemoving) != nullptr) poll_removal();
  if (const Binding* announced = holder_.state.find_binding(BindingState::kAnnounced);
      state_ == State::kIdle && announced != nullptr) {
    is_merge_ = announced->reason == MoveReason::kMerge;
    order_.reason = announced->reason;
    enter_state(State::kAttach);
  } else if (state_ == State::kIdle && drain_state_ == DrainState::kNone &&
             holder_.state.find_binding(BindingState::kDraining) != nullptr) {
    drain_guard_.repeat_notification();
    enter_state(State::kSwitch);
  }
  if (pending_order_) {
    poll_order();
    // Other state machines wait until the mover is idle, even if it has only discarded the order.
    if (!pending_order_) context_.request_pass();
  }
  switch (state_) {
    case State::kIdle:
      break;
    case State::kCommit:
      poll_commit(counts);
      break;
    case State::kAttach:
    case State::kAnnounce:
    case State::kConfirm:
    case State::kNotify:
      poll_announcement();
      break;
    case State::kSwitch:
      poll_switch();
      break;
  }
  poll_drain(counts.lost);
}

void Mover::poll_order() {
  // The sender repeats its order along current routes, while a node on the path of the request may have
  // failed.
  if (state_ == State::kCommit && is_repetition(*pending_order_, order_)) {
    if (std::exchange(order_.path, pending_order_->path) != pending_order_->path)
      acquirer_.change_path(order_.path);
    pending_order_.reset();
    return;
  }
  if (is_applicable(*pending_order_)) leave_switch();
  const bool redirects_request = state_ == State::kCommit && pending_order_->source == order_.destination;
  if (!redirects_request && !(can_start() && context_.has_reached(acquirer_.get_next_request_time()))) {
    if (!was_ordered_within(kRequestTimeout)) pending_order_.reset();
    return;
  }
  MoveOrder order = *std::exchange(pending_order_, std::nullopt);
  if (redirects_request) {
    acquirer_.withdraw_request();
    order.reason = order_.reason;
    order.purpose = order_.purpose;
  } else if (!is_applicable(order)) {
    return;
  }
  order_ = std::move(order);

  const bool must_move = order_.reason == MoveReason::kJoin || order_.reason == MoveReason::kMerge;
  SlotRequest request{must_move ? Operation::kJoin : Operation::kJoinIfFree, order_.destination, holder_.id,
                      static_cast<std::uint8_t>(holder_.level), context_.random.draw_id()};
  request.source = get_source();
  request.accepts_ancestor = holder_.level > 0;
  request.purpose = order_.purpose;
  if (holder_.level == 0 && order_.reason == MoveReason::kJoin) {
    if (const auto& former = groups_.get_former_memberships()) request.previous_holder = former->incarnation;
    request.is_remote = order_.network.id != 0;
  }
  acquirer_.start_request(std::move(request), order_.path);
  enter_state(State::kCommit);
}

GroupId Mover::get_source() const {
  if (const Binding* active = holder_.state.find_binding(BindingState::kActive)) return active->parent;
  const auto inherited = std::ranges::find_if(groups_.get_memberships(), [](const auto& entry) {
    return entry.second.level == 1 && entry.second.is_holder();
  });
  return holder_.level == 0 && inherited != groups_.get_memberships().end() ? inherited->first : 0;
}

bool Mover::is_applicable(const MoveOrder& order) const {
  const Binding* active = holder_.state.find_binding(BindingState::kActive);
  if (active != nullptr && active->parent == order.destination) return false;
  switch (order.reason) {
    case MoveReason::kJoin:
      return !groups_.get_ancestry(holder_.id).is_complete();
    case MoveReason::kSplit:
      return !groups_.get_ancestry(holder_.id).is_complete() ||
             groups_.is_address_expiring(holder_.id, kLastRepairMargin);
    case MoveReason::kMerge: {
      const NetworkRank network = groups_.get_ancestry(holder_.id).network;
      return network.id != order.network.id && network < order.network;
    }
    case MoveReason::kMigrationPath:
    case MoveReason::kDivision:
    case MoveReason::kCoalescing:
      return active != nullptr && active->parent == order.source;
    default:
      return false;
  }
}

void Mover::poll_commit(NodeCounts counts) {
  // A group refuses holders of a greater network, but a node whose lease is ending has to enter its own.
  acquirer_.poll(counts.reachable, [&] {
    return order_.reason == MoveReason::kSplit ? NetworkRank{} : groups_.get_ancestry(holder_.id).network;
  });
  if (acquirer_.get_state() == SlotAcquirer::State::kIdle) enter_state(State::kIdle);
}

void Mover::cancel_request() {
  if (state_ != State::kCommit) return;
  acquirer_.withdraw_request();
  enter_state(State::kIdle);
}

void Mover::abandon_move() {
  cancel_request();
  if (state_ == State::kIdle || state_ == State::kSwitch) return;
  context_.log_event("move_abandoned", fmt::format("level {} holder {:016x} in step {}", holder_.level,
                                                   holder_.id, get_step_name()));
  // The members of the destination have to reach the holder at its old address again.
  notifier_.announce_old_networks(holder_.state, holder_.level);
  drop_bindings(BindingState::kAnnounced);
  enter_state(State::kIdle);
}

void Mover::handle_reply(const SlotReply& reply, const Path& return_path) {
  const bool had_refusal = was_refused();
  if (acquirer_.handle_reply(reply, return_path, holder_.state)) {
    accept_grant(reply, had_refusal);
  } else if (state_ == State::kCommit && acquirer_.get_state() == SlotAcquirer::State::kIdle) {
    enter_state(State::kIdle);
  }
}

void Mover::accept_grant(const SlotReply& reply, bool had_refusal) {
  const SlotRequest& request = acquirer_.get_request();
  // A node's first locator has no predecessor to keep. A new group must be routed before it takes children.
  const bool is_first = holder_.level == 0 && holder_.state.find_binding(BindingState::kActive) == nullptr;
  // A delayed node is admitted long after the last topology change, when every locator has to be routed.
  const bool is_late_join = had_refusal || context_.now - groups_.get_new_neighbor_time() >
                                               (groups_.is_waiting_for_hub() ? kMaxJoinTime : kMoveTimeout);
  // A restarted node that gets another slot keeps its inherited locator until the new one is routed.
  const bool is_immediate = is_first && !is_late_join && !reply.is_group_moving &&
                            (!groups_.has_inherited_locators() || request.operation == Operation::kReclaim);
  skips_confirmation_ =
      !reply.is_group_moving &&
      (holder_.level == 0
           ? !is_late_join && (is_first || (groups_.is_waiting_for_hub() && groups_.is_alone()))
           : order_.purpose == GroupPurpose::kUnroutedJoiners);
  if (skips_confirmation_ && holder_.level > 0) mark_unconfirmed();
  order_.destination = request.group;
  unrouted_grant_ = reply.is_position_unrouted ? reply.grant : 0;
  // The holder of a split repair has no network.
  is_merge_ = order_.reason == MoveReason::kMerge && request.network.id != 0;
  // A mass start has hundreds of small networks, which the distant members of the destination do not route.
  const bool is_routed = request.source != 0 ? !is_merge_ || request.network.node_count >= kSmallNetworkSize
                                             : order_.purpose == GroupPurpose::kRoutedJoiners;
  ancestor_confirmation_.begin_move(holder_.id, is_routed);
  const bool is_split_repair =
      order_.reason == MoveReason::kSplit || (order_.reason == MoveReason::kMerge && !is_merge_);
  holder_.state.add_binding({.parent = request.group,
                             .position = reply.position,
                             .grant = reply.grant,
                             .state = is_immediate ? BindingState::kActive : BindingState::kAnnounced,
                             .reason = is_split_repair ? MoveReason::kSplit : order_.reason,
                             .deadline = reply.send_time + reply.lease_duration,
                             .cause = is_split_repair ? get_split_link() : order_.cause});
  // User traffic starts to fill the link of a merge only after the commit.
  const Duration base_timeout = is_merge_ ? 3 * kMoveTimeout : kMoveTimeout;
  move_timeout_ = std::min(base_timeout + 8 * (context_.now - reply.send_time), 4 * kMoveTimeout);
  enter_state(is_immediate ? State::kIdle : State::kAttach);
}

void Mover::found_network() {
  assert_invariant(can_start(), "a holder founds a network only between moves");
  order_ = {MoveReason::kSplit};
  holder_.state.add_binding({.network_id = context_.random.draw_id(),
                             .grant = context_.random.draw_id(),
                             .state = BindingState::kAnnounced,
                             .reason = order_.reason,
                             .cause = get_split_link()});
  enter_state(State::kAttach);
}

void Mover::replace_active_binding(const Binding& binding) {
  assert_invariant(can_start(), "a root gets a parent only between moves");
  order_ = {.reason = MoveReason::kRedirect, .destination = binding.parent};
  holder_.state.change_state(BindingState::kActive, BindingState::kDraining);
  holder_.state.add_binding(binding);
  enter_state(State::kSwitch);
}

void Mover::drop_all_bindings() {
  for (const BindingState state :
       {BindingState::kActive, BindingState::kDraining, BindingState::kAnnounced}) {
    if (holder_.state.find_binding(state) != nullptr) drop_bindings(state);
  }
}

void Mover::poll_announcement() {
  const Binding* binding = holder_.state.find_binding(BindingState::kAnnounced);
  const Membership* destination = binding != nullptr ? groups_.find_group(binding->parent) : nullptr;
  const bool has_failed = destination != nullptr && has_destination_failed(*destination);
  failure_timer_.update(context_, has_failed);
  if (has_failed) notifier_.prepare_return(holder_.state, holder_.level);
  // A node that is still waiting for the routes of its destination could not found a network in time.
  const bool is_overdue = state_ == State::kAttach && holder_.level == 0 &&
                          groups_.get_own_addresses().size() == 1 &&
                          groups_.is_address_expiring(holder_.id, kLastRepairMargin / 2) &&
                          context_.has_reached(state_time_ + kFailureDelay);
  const bool is_last_resort = binding != nullptr && !has_failed && has_no_alternative(*binding);
  const bool has_timed_out =
      !is_last_resort &&
      (context_.has_reached(deadline_) || (order_.reason != MoveReason::kSplit && is_repair_overdue()));
  if (binding == nullptr || is_overdue || (state_ != State::kNotify && has_timed_out) ||
      failure_timer_.has_lasted(context_, kRejoinDelay)) {
    abandon_move();
    return;
  }
  order_.destination = binding->parent;
  if (state_ == State::kAttach && (destination == nullptr || destination->is_ready))
    enter_state(State::kAnnounce);
  if (state_ == State::kAnnounce && run_wave(holder_.id, binding->parent)) enter_state(State::kConfirm);
  // In a merge, the round trip over the new link overlaps the members' kernel updates.
  const bool confirms_early = state_ == State::kAnnounce && is_merge_;
  if (confirms_early && !skips_confirmation_ && early_confirm_wave_ == 0)
    early_confirm_wave_ = start_confirm_wave();
  const bool is_notified =
      (confirms_early || state_ >= State::kConfirm) && notifier_.poll(holder_.state, holder_.level);
  const bool skips_confirmation =
      skips_confirmation_ && (holder_.level > 0 || !groups_.has_inherited_locators());
  // A node that has lost its inherited locators meanwhile joins as one that had none.
  const bool is_first = skips_confirmation && holder_.level == 0 &&
                        holder_.state.find_binding(BindingState::kActive) == nullptr;
  if (state_ == State::kConfirm && (skips_confirmation || (ancestor_confirmation_.poll(binding->parent) &&
                                                           run_wave(binding->parent, binding->parent))))
    enter_state(State::kNotify);
  const bool can_switch = state_ == State::kNotify && !has_failed &&
                          ((is_notified && (can_prefer(destination) || context_.has_reached(deadline_))) ||
                           is_first || is_notification_overdue() || is_drain_due());
  // Members that keep stalling delay each wave. They get the new prefix with the view.
  if (can_switch || (is_last_resort && is_notification_overdue())) {
    if (!can_switch) drain_guard_.repeat_notification();
    drain_guard_.adopt_notification(notifier_);
    holder_.state.prefer_announced_binding();
    enter_state(State::kSwitch);
  }
}

bool Mover::has_no_alternative(const Binding& binding) const {
  if (binding.is_root()) return !groups_.get_ancestry(holder_.id).is_complete();
  return holder_.level == 0 && state_ != State::kAttach && !groups_.get_own_addresses().empty() &&
         holder_.state.find_binding(BindingState::kActive) == nullptr;
}

// While the old address works, nothing is gained by preferring one that some node cannot reach.
bool Mover::is_notification_overdue() const {
  return is_repair_overdue() ||
         (context_.has_reached(deadline_) &&
          (!groups_.get_ancestry(holder_.id).is_complete() || groups_.is_address_expiring(holder_.id) ||
           context_.has_reached(state_time_ + context_.lease_duration)));
}

// If the old locator expired while it is preferred, no correspondent could be told in time.
bool Mover::is_drain_due() const {
  constexpr Duration kMargin = kMergeDrainTime + kDrainTime;
  const bool is_expiring = holder_.state.find_binding(BindingState::kActive) != nullptr
                               ? groups_.is_address_expiring(holder_.id, kMargin)
                               : holder_.level == 0 && groups_.are_inherited_locators_expiring(kMargin);
  return is_expiring && context_.has_reached(state_time_ + kWaveSuspicionTimeout);
}

bool Mover::is_repair_overdue() const {
  const Membership* group = groups_.get_ancestry(holder_.id).failed_group;
  return group != nullptr && groups_.has_fault_age(*group, kMaxRepairTime) &&
         context_.has_reached(state_time_ + kMinRepairHoldTime);
}

// A wave that waited for a dead node completes when that node is dropped, before its groups count as failed.
bool Mover::can_prefer(const Membership* destination) const {
  if (destination == nullptr || !groups_.get_ancestry(holder_.id).is_complete()) return true;
  const Ancestry ancestry = groups_.get_ancestry(destination->id);
  const auto has_quorum = [](const Membership* group) { return group->routes.has_quorum(); };
  return ancestry.is_complete() && has_quorum(destination) &&
         std::ranges::all_of(ancestry.groups, has_quorum);
}

bool Mover::has_destination_failed(const Membership& destination) const {
  const auto has_failed = [](const Membership* group) {
    return group != nullptr && group->is_failed() && (group->is_ready || group->routes.get_peers().empty());
  };
  // A holder whose address works must not exchange it for one below a failed group.
  return has_failed(&destination) || (has_failed(groups_.get_ancestry(destination.id).failed_group) &&
                                      groups_.get_ancestry(holder_.id).is_complete());
}

void Mover::poll_switch() {
  const Binding* active = holder_.state.find_binding(BindingState::kActive);
  const Membership* parent = active != nullptr ? groups_.find_group(active->parent) : nullptr;
  // An isolated node has notified nobody, so its drain must not last until a neighbor appears.
  const bool is_isolated = groups_.get_global_routes().get_peers().empty();
  if (active == nullptr || is_isolated || (parent != nullptr && parent->is_failed()) ||
      drain_guard_.poll_switch_wave() ||
      (drain_guard_.has_old_fault_age(kMaxRepairTime) &&
       context_.has_reached(state_time_ + kMinRepairHoldTime)) ||
      context_.has_reached(deadline_)) {
    begin_drain(get_drain_time());
    enter_state(State::kIdle);
  }
}

void Mover::leave_switch() {
  // With kMaxBindings, the drain would wait for nobody.
  if (state_ != State::kSwitch || holder_.state.bindings.size() + 1 >= kMaxBindings ||
      !context_.has_reached(state_time_ + kDrainTime))
    return;
  begin_drain(get_drain_time());
  enter_state(State::kIdle);
}

void Mover::begin_drain(Duration drain_time) {
  drain_state_ = DrainState::kApplying;
  drain_time_ = drain_time;
  drain_start_ = context_.now;
}

Duration Mover::get_drain_time() const {
  // A neighbor that appeared during the drain would route the old locator, but not the new network.
  if (groups_.get_global_routes().get_peers().empty()) return {};
  // The waves of this move measured how long packets take to cross the groups involved.
  const Duration transit_time = std::min(context_.now - grant_time_, kDrainTime);
  if (!drain_guard_.has_established_member()) return kStartupDrainTime + transit_time;
  // Only the packets of the last correspondents are still in flight at the end of a slow Switch wave.
  return std::max(merge_drain_end_, context_.now + kDrainTime) - context_.now + transit_time;
}

bool Mover::is_block_move() const {
  // A part of a split group shares its old prefix with the other part.
  const bool is_rearranging = order_.reason == MoveReason::kMigrationPath ||
                              order_.reason == MoveReason::kDivision ||
                              order_.reason == MoveReason::kCoalescing;
  return ((holder_.level > 0 && is_merge_) || (holder_.level > 1 && is_rearranging)) &&
         context_.now >= context_.start_time + kStartupPeriod;
}

void Mover::poll_drain(std::uint32_t lost_count) {
  if (drain_state_ == DrainState::kNone) return;
  if (!drain_guard_.poll(lost_count)) {
    drain_state_ = DrainState::kWaiting;
    return;
  }
  if (drain_state_ == DrainState::kWaiting) begin_drain(std::max(drain_time_, 2 * kDrainTime));
  // Only a later poll proves that the kernel prefers the new locator. A stall before it is no drain time.
  if (drain_state_ == DrainState::kApplying && context_.has_reached(drain_start_ + kKernelUpdateTime)) {
    drain_state_ = DrainState::kDraining;
    drain_start_ = context_.now - kKernelUpdateTime;
  }
  if (!context_.has_reached(drain_start_ + drain_time_)) return;
  // Exports keep a locator in a failed group reachable. Otherwise an old one may be the only one that works.
  const Ancestry ancestry = groups_.get_ancestry(holder_.id);
  const bool is_routed =
      ancestry.is_complete() || (ancestry.failed_group != nullptr && ancestry.failed_group->is_ready &&
                                 !groups_.is_address_expiring(holder_.id));
  // A move in progress already has its binding.
  const bool needs_capacity = state_ == State::kIdle && holder_.state.bindings.size() >= kMaxBindings;
  if (!is_routed && !needs_capacity) return;
  drain_state_ = DrainState::kNone;
  drop_bindings(BindingState::kDraining);
}

void Mover::drop_bindings(BindingState state) {
  holder_.state.change_state(state, holder_.level == 0 ? BindingState::kDropped : BindingState::kRemoving);
  removal_wave_ = 0;
  context_.request_pass();
}

// A prefix stays routed until the members have removed their locators, so an installed locator always works.
void Mover::poll_removal() {
  HolderState& state = holder_.state;
  if (removal_wave_ == 0) removal_wave_ = waves_.start_wave(holder_.id, WaveKind::kBarrier);
  if (const auto result = waves_.take_result(removal_wave_); !result || result->is_provisional) return;
  const auto is_removing = [](const Binding& binding) { return binding.state == BindingState::kRemoving; };
  std::erase_if(state.bindings,
                [&](const Binding& binding) { return is_removing(binding) && binding.is_root(); });
  for (const Binding& binding : state.bindings) {
    if (is_removing(binding)) state.record_revocation(binding.grant);
  }
  state.change_state(BindingState::kRemoving, BindingState::kDropped);
}

bool Mover::run_wave(GroupId group, GroupId required_group) {
  if (wave_ != 0) {
    const auto result = waves_.take_result(wave_);
    if (!result) return false;
    if (!result->has_failed) return true;
  }
  wave_ = state_ == State::kConfirm
              ? start_confirm_wave()
              : waves_.start_wave({.group = group, .required_group = required_group, .is_merge = is_merge_});
  return false;
}

WaveId Mover::start_confirm_wave() {
  const Binding& binding = *holder_.state.find_binding(BindingState::kAnnounced);
  // A stub may still have an `unreachable` route for a previous holder of the position.
  return waves_.start_wave({.group = binding.parent,
                            .required_group = binding.parent,
                            .holder = holder_.id,
                            .position = binding.position,
                            .skips_stubs = binding.grant == unrouted_grant_,
                            .is_merge = binding.reason == MoveReason::kMerge});
}

void Mover::enter_state(State state) {
  state_ = state;
  state_time_ = context_.now;
  wave_ = state == State::kConfirm ? early_confirm_wave_ : 0;
  early_confirm_wave_ = 0;
  deadline_ = context_.now + move_timeout_;
  if (state == State::kAttach) {
    grant_time_ = context_.now;
    failure_timer_.reset();
    notifier_.reset();
  }
  if (state == State::kSwitch) {
    drain_state_ = DrainState::kNone;
    if (is_merge_) merge_drain_end_ = context_.now + kMergeDrainTime;
    drain_guard_.begin_switch(is_block_move());
  }
  if (state == State::kIdle) is_merge_ = false;
  context_.request_pass();
  if (state == State::kIdle || state == State::kNotify) return;
  context_.log_event(
      "move_step",
      fmt::format("{}: level {} holder {:016x} to group {:016x} ({})", get_step_name(), holder_.level,
                  holder_.id, order_.destination, get_reason_name(order_.reason)),
      holder_.level);
}

bool Mover::was_refused_within(Duration interval) const {
  return was_refused() && !context_.has_reached(*acquirer_.get_refusal_time() + interval);
}

std::string_view Mover::get_step_name() const {
  constexpr std::array kNames{"drain", "commit", "attach", "announce", "confirm", "confirm", "switch"};
  return kNames.at(static_cast<std::size_t>(state_));
}

}  // namespace vento

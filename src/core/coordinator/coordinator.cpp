#include "coordinator/coordinator.hpp"

#include <fmt/core.h>

#include "base/invariant.hpp"

namespace vento {
namespace {

/// Returns whether `next` only announces a granted slot, or only prefers the announced one of `committed`.
/// The members may act on that before the quorum round ends. A successor that lacks the step repeats the
/// switch, or never names the grant, whose slot then expires.
bool is_move_step(HolderState committed, const HolderState& next) {
  const Binding* announced = next.find_binding(BindingState::kAnnounced);
  if (committed.find_binding(BindingState::kAnnounced) != nullptr) {
    committed.prefer_announced_binding();
  } else if (announced != nullptr && !announced->is_root()) {
    committed.add_binding(*announced);
  } else {
    return false;
  }
  return committed.bindings == next.bindings;
}

}  // namespace

Coordinator::Coordinator(const Services& services, CoordinatorHost& host, CommitteeMember& member,
                         const Membership& group, SlotTable table)
    : services_(services),
      context_(services.context),
      host_(host),
      replica_(member.get_replica()),
      group_(group),
      term_(replica_.get_term()),
      table_(table),
      committed_table_(std::move(table)),
      allocator_(services, group, table_),
      split_detector_(services, group, table_, allocator_),
      planner_(services, group, table_, allocator_),
      coalescer_(services, group, table_, allocator_),
      mover_(services, {group.id, group.level, table_.holder}),
      lease_keeper_(services, {group.id, group.level, table_.holder},
                    [this](GrantId grant) {
                      return allocator_.is_confirmed(table_, grant) &&
                             allocator_.is_confirmed(committed_table_, grant);
                    }),
      repair_timer_(services, {group.id, group.level, table_.holder}, mover_),
      voter_manager_(context_, services.groups, member, [this](GroupId id) { return list_children(id); }),
      publisher_(context_, services.groups, group, term_) {
  table_.holder.merge_deadlines(group.view.holder);
  if (group.view.is_unconfirmed) mover_.mark_unconfirmed();
  services.groups.record_lease_duration(std::chrono::seconds(table_.longest_lease_seconds));
}

void Coordinator::handle_request(const SlotRequest& request, const Path& return_path) {
  if (!request.is_join()) {
    if (!table_.is_closed) allocator_.handle_request(request, return_path);
    return;
  }
  const NetworkRank network = services_.groups.get_ancestry(group_.id).network;
  const bool is_open = !table_.is_closed && table_.holder.find_binding(BindingState::kActive) != nullptr &&
                       network.id != 0 && !group_.is_failed();
  // Each of two networks may briefly rank itself as the lesser.
  if (!is_open || (request.network.id != network.id && request.network > network) ||
      request.holder_level + 1 < group_.level) {
    allocator_.send_result(request, return_path, SlotReply::Result::kUnavailable);
  } else if (request.holder_level + 1 == group_.level) {
    allocator_.handle_request(request, return_path);
  } else if (Joiner joiner{request, return_path, context_.now + kRequestTimeout};
             redirected_requests_.size() < get_max_queue_length(joiner.count_ids())) {
    redirected_requests_.push_back(std::move(joiner));
  }
}

void Coordinator::handle_reply(const SlotReply& reply, const Path& return_path) {
  mover_.handle_reply(reply, return_path);
  lease_keeper_.handle_reply(reply);
}

void Coordinator::poll(bool is_shutting_down) {
  poll_state_machines(is_shutting_down);
  is_steady_ = !has_external_inputs();
}

bool Coordinator::is_filling() const {
  return context_.has_join_backlog && group_.is_founded_here &&
         replica_.get_voters().size() <= kMinRedundantVoters &&
         !context_.has_reached(group_.attach_time + 2 * kMaxJoinTime);
}

bool Coordinator::has_external_inputs() const {
  const auto is_moving = [](const Membership* group) { return group->view.holder.bindings.size() != 1; };
  return !mover_.is_idle() || table_.holder.bindings.size() != 1 || !planner_.is_idle() ||
         !allocator_.list_unserved_joiners().empty() || coalescer_.is_surveying() ||
         split_detector_.get_counts().lost > 0 || split_detector_.is_undecided() || table_.rank_limit != 0 ||
         (group_.level > 1 && is_filling()) || !redirected_requests_.empty() ||
         !services_.groups.get_ancestry(group_.id).is_complete() ||
         std::ranges::any_of(services_.groups.list_ancestors(group_), is_moving);
}

void Coordinator::poll_state_machines(bool is_shutting_down) {
  if (round_ && replica_.is_committed()) finish_round(*std::exchange(round_, std::nullopt));
  allocator_.poll();
  split_detector_.poll(committed_table_);
  const bool is_ahead = is_move_step(committed_table_.holder, table_.holder);
  if (is_ahead || table_.holder == committed_table_.holder) published_holder_ = table_.holder;
  // After a publication, the derived state of the group is out of date until the next pass.
  if (!publisher_.offer_view(build_view()) && !table_.is_closed) {
    if (is_ahead) {
      mover_.poll(split_detector_.get_awaited_counts());
    } else if (table_.holder == committed_table_.holder &&
               (!round_ || round_->table.holder == table_.holder)) {
      poll_holder();
    }
    redirect_requests();
    planner_.poll(!split_detector_.is_undecided());
    if (!split_detector_.is_undecided()) coalescer_.poll();
  }
  if (round_ || !replica_.is_committed()) return;

  const bool is_idle =
      allocator_.is_idle() && planner_.is_idle() && mover_.is_idle() && table_.holder.bindings.size() <= 1;
  const bool is_round_needed = needs_round();
  Duration hand_over_delay = is_idle || is_shutting_down ? Duration{} : kRequestTimeout;
  if (is_round_needed) hand_over_delay = kMoveTimeout;
  // A successor would restart the hold.
  const bool is_deciding = split_detector_.is_undecided() || table_.is_closed != committed_table_.is_closed;
  if (is_deciding && !is_shutting_down) hand_over_delay = kMaxLeaseDuration;
  // Each further voter of a hub's new groups would add to the messages that its leaves wait behind.
  voter_manager_.poll(group_, hand_over_delay,
                      is_filling() && !is_shutting_down ? kMinRedundantVoters : kMaxVoters);
  // A successor that is farther away than the quorum never catches up with rounds that follow each other.
  successor_timer_.update(context_, is_round_needed && voter_manager_.is_successor_lagging());
  if (voter_manager_.is_successor_lagging() &&
      !successor_timer_.has_lasted(context_,
                                   std::min(kRequestTimeout, context_.lease_duration / kRenewalsPerLease)))
    return;
  if (is_round_needed && replica_.is_committed()) start_round();
}

void Coordinator::poll_holder() {
  // Each of these acts only on committed bindings, so the first that changes them ends the sequence.
  const auto is_unchanged = [&] { return table_.holder == committed_table_.holder; };
  NodeCounts counts = split_detector_.get_reported_counts();
  counts.full_levels = allocator_.get_full_levels();
  const auto has_route = [&](const Slot& slot) { return find_holder_route(group_, slot) != nullptr; };
  lease_keeper_.poll(counts, group_.level == 1 && std::ranges::all_of(table_.slots, has_route));
  if (is_unchanged()) mover_.poll(split_detector_.get_awaited_counts());
  if (is_unchanged() && !group_.is_failed() && !table_.slots.empty() && repair_timer_.poll())
    mover_.found_network();
  if (is_unchanged()) poll_closure();
}

void Coordinator::poll_closure() {
  const bool is_unused = split_detector_.count_reachable_children() == 0 && allocator_.is_idle() &&
                         !allocator_.has_arriving_holder(kMoveTimeout) &&
                         (mover_.is_idle() || !table_.slots.empty());
  unused_timer_.update(context_, is_unused);
  // An orphaned slot cannot be reused before it expires, but the children of a closed root move to a new
  // network, in which every slot is free.
  const bool is_blocked = group_.level > 1 && table_.holder.is_root() && allocator_.is_blocked_by_orphan();
  if (!is_blocked &&
      !unused_timer_.has_lasted(context_, table_.slots.empty() ? kEmptyGroupTimeout : kRepairHoldTime))
    return;
  if (table_.slots.empty()) mover_.drop_all_bindings();
  table_.is_closed = !table_.slots.empty() || table_.holder.bindings.empty();
  if (table_.is_closed)
    context_.log_event("group_closed", fmt::format("level {} group {:016x}", group_.level, group_.id));
}

bool Coordinator::needs_round() {
  const Duration min_remaining = context_.lease_duration - context_.lease_duration / kRenewalsPerLease;
  return table_ != committed_table_ || context_.has_reached(allocator_.get_round_deadline()) ||
         std::ranges::any_of(table_.holder.bindings, [&](const Binding& binding) {
           return binding.is_root() && !binding.is_sealed &&
                  context_.has_reached(binding.deadline - min_remaining);
         });
}

void Coordinator::start_round() {
  assert_invariant(!round_ && replica_.get_term() == term_,
                   "a coordinator runs one round at a time, in its own term");
  table_.longest_lease_seconds = to_lease_seconds(services_.groups.get_longest_lease());
  successor_timer_.reset();
  round_ = {table_, allocator_.take_deferred_replies(), context_.now};
  for (Binding& binding : round_->table.holder.bindings) binding.deadline = {};
  replica_.propose_value(encode_message(round_->table));
}

void Coordinator::finish_round(Round round) {
  for (const Slot& slot : committed_table_.slots) {
    if (round.table.find_slot(&Slot::position, slot.position) != nullptr) continue;
    context_.log_event("slot_freed", fmt::format("level {} group {:016x}, term {}, slot {}", group_.level,
                                                 group_.id, term_, slot.position));
  }
  committed_table_ = std::move(round.table);
  // A root has a lease too, from its own quorum, so that it ends in every kernel once the root gets a parent.
  const Instant deadline = round.start_time + context_.lease_duration;
  for (Binding& binding : table_.holder.bindings) {
    if (binding.is_root() && !binding.is_sealed &&
        deadline - binding.deadline >= context_.lease_duration / kRenewalsPerLease) {
      binding.deadline = deadline;
    }
  }
  for (const auto& [path, reply] : round.replies) {
    const bool is_grant = reply.result == SlotReply::Result::kGranted;
    services_.relay.send_message(
        path, reply,
        is_grant ? RelayOptions{0, group_.id, static_cast<std::uint8_t>(group_.level)} : RelayOptions{});
  }
  if (must_found_parent_ && committed_table_.holder == table_.holder) found_parent();
}

void Coordinator::add_parent_level() {
  auto& bindings = table_.holder.bindings;
  const Binding* active = table_.holder.find_binding(BindingState::kActive);
  if (active == nullptr || !active->is_root() || !context_.has_parent_level(group_.level)) return;
  mover_.leave_switch();
  if (!mover_.can_start()) return;
  const GroupId parent = derive_group_id(active->network_id, group_.level + 1);
  const Binding child{
      .parent = parent, .network_id = active->network_id, .grant = parent, .deadline = active->deadline};
  bindings.front().is_sealed = true;
  mover_.replace_active_binding(child);
  must_found_parent_ = true;
}

void Coordinator::found_parent() {
  must_found_parent_ = false;
  const Binding& child = table_.holder.bindings.front();
  // An earlier coordinator, or a former root below this group, may have had a longer root lease.
  const Duration lease = std::max(services_.groups.get_longest_lease(), child.deadline - context_.now);
  host_.found_group(
      child.parent, group_.level + 1,
      {.slots = {{0, group_.id, child.grant, to_lease_seconds(lease), split_detector_.get_reported_counts()}},
       .holder = {{{.network_id = child.network_id, .grant = context_.random.draw_id()}}},
       .next_position = 1,
       .longest_lease_seconds = to_lease_seconds(lease),
       .decided_lost_count =
           std::min(table_.decided_lost_count, split_detector_.get_reported_counts().lost)});
}

void Coordinator::redirect_requests() {
  if (redirected_requests_.empty()) return;
  add_parent_level();
  const Ancestry ancestry = services_.groups.get_ancestry(group_.id);
  const bool has_parent = ancestry.is_complete() && !ancestry.groups.empty();
  Coordinator* parent = has_parent ? host_.find_coordinator(ancestry.groups.front()->id) : nullptr;
  std::erase_if(redirected_requests_, [&](const Joiner& joiner) {
    // The founder of a new root is its first coordinator, so a merge needs no second request.
    if (parent != nullptr && joiner.request.accepts_ancestor && parent->allocator_.is_idle() &&
        parent->allocator_.count_free_slots() > 0) {
      SlotRequest request = joiner.request;
      request.group = parent->group_.id;
      parent->handle_request(request, joiner.path);
      context_.request_pass();
    } else if (has_parent) {
      services_.relay.send_message(joiner.path, MoveOrder{MoveReason::kRedirect, joiner.request.holder,
                                                          group_.id, ancestry.groups.front()->id});
    }
    return has_parent || context_.has_reached(joiner.expiry);
  });
}

std::map<Position, VoterManager::Child> Coordinator::list_children(GroupId id) const {
  std::map<Position, VoterManager::Child> children;
  for (const Slot& slot : id == group_.id ? table_.slots : host_.list_slots(id))
    children[slot.position] = {slot.counts.reachable, allocator_.get_request_path(slot.grant)};
  return children;
}

GroupView Coordinator::build_view() const {
  GroupView view{.id = group_.id,
                 .holder = published_holder_,
                 .node_count = split_detector_.get_counts().reachable,
                 .free_slot_count = static_cast<std::uint16_t>(allocator_.count_free_slots()),
                 .is_sparse = is_sparse(),
                 .is_closed = committed_table_.is_closed,
                 .lease_duration = services_.groups.get_longest_lease(),
                 .was_refused = mover_.was_refused_within(2 * kMoveTimeout),
                 .rank_limit = committed_table_.rank_limit};
  view.is_switching = mover_.is_switching() && view.holder.find_binding(BindingState::kDraining) != nullptr;
  view.is_unconfirmed = mover_.is_unconfirmed();
  if (view.holder.is_root()) view.full_levels = allocator_.get_full_levels();
  view.holder.merge_deadlines(table_.holder);
  return view;
}

bool Coordinator::is_sparse() const {
  const std::uint64_t node_count = split_detector_.get_counts().reachable;
  if (group_.level == 1) return 3 * node_count < context_.get_capacity(1) || node_count < 2;
  // Division leaves each level about half full, so this many nodes would have needed a group of this level.
  return split_detector_.count_reachable_children() < 2 ||
         node_count <= context_.get_node_capacity(group_.level - 1) >> (group_.level - 1);
}

}  // namespace vento

#include "placement/migration_path.hpp"

#include <fmt/core.h>

namespace vento {
namespace {

/// The joiner of a failed path waits until its reservation expires, which has to take under 30 s.
constexpr int kMaxPathTimeoutFactor = 2;

}  // namespace

MigrationPath::MigrationPath(const Services& services, int level, SlotAllocator& allocator,
                             std::vector<PathHop> hops, std::set<HolderId>& busy_children)
    : context_(services.context),
      relay_(services.relay),
      allocator_(allocator),
      busy_children_(busy_children),
      level_(level),
      timeout_factor_(std::min(allocator.get_timeout_factor(), kMaxPathTimeoutFactor)),
      hops_(std::move(hops)),
      id_{hops_.front().group, context_.random.draw_id()} {
  update_plan();
}

void MigrationPath::update_plan() {
  for (const PathStep& step : steps_) {
    if (hops_[step.holder_index].child != denied_child_) busy_children_.erase(hops_[step.holder_index].child);
  }
  const auto old_steps = std::exchange(steps_, plan_steps(hops_, level_, busy_children_));
  pending_groups_.clear();
  for (const PathStep& step : steps_) {
    busy_children_.insert(hops_[step.holder_index].child);
    pending_groups_.insert(hops_[step.group_index].group);
  }
  for (const PathStep& step : old_steps) {
    const PathHop& hop = hops_[step.group_index];
    if (!pending_groups_.contains(hop.group)) send_request(hop, {id_, hop.group});
  }
  // A joiner that is to enter another group needs no further path, and no slot here.
  if (steps_.front().group_index != 0) {
    allocator_.handle_reservation({id_, id_.origin, 0, hops_.front().child, plan_index_,
                                   (kRequestTimeout + kReservationTime) * timeout_factor_});
  }
  denied_child_ = 0;
  deadline_ = context_.now + kRequestTimeout * timeout_factor_;
  retry_timer_ = {};
}

void MigrationPath::handle_reply(const ReservationReply& reply, const Path& return_path) {
  using enum ReservationReply::Result;
  if (state_ != State::kReserving || reply.search != id_ || reply.plan_index != plan_index_ ||
      !pending_groups_.contains(reply.group))
    return;
  const auto step = std::ranges::find(steps_, reply.group,
                                      [&](const PathStep& other) { return hops_[other.group_index].group; });
  if (reply.result == kReserved) {
    // The member that the survey found may leave the group while the holder still repeats its request.
    hops_[step->group_index].path = return_path;
    // The same holds for the member of a child group, which would drop the order.
    if (level_ > 1 && step + 1 != steps_.end())
      hops_[step[1].holder_index].child_path = join_paths(context_.self, return_path, reply.outgoing_path);
    pending_groups_.erase(reply.group);
    return;
  }
  if (reply.result != kOutdated) {
    context_.log_event("migration_conflict",
                       fmt::format("another path has reserved the slot in group {:016x}", reply.group));
  }
  denied_child_ = get_outgoing_child(static_cast<std::size_t>(step - steps_.begin()));
  ++plan_index_;
  if (denied_child_ == 0) abort_path();
  context_.request_pass();
}

MigrationPath::State MigrationPath::poll() {
  if (denied_child_ != 0) update_plan();
  if (state_ == State::kReserving && retry_timer_.take_attempt(context_)) {
    for (std::size_t index = 0; index < steps_.size() && denied_child_ == 0; ++index) {
      if (pending_groups_.contains(hops_[steps_[index].group_index].group)) request_reservation(index);
    }
  }
  if (state_ != State::kReserving) return state_;
  if (pending_groups_.empty()) {
    send_orders();
  } else if (context_.has_reached(deadline_)) {
    abort_path();
  }
  return state_;
}

HolderId MigrationPath::get_outgoing_child(std::size_t step_index) const {
  return step_index + 1 < steps_.size() ? hops_[steps_[step_index + 1].holder_index].child : 0;
}

void MigrationPath::request_reservation(std::size_t step_index) {
  const PathStep& step = steps_[step_index];
  const PathHop& hop = hops_[step.group_index];
  const auto later_count = static_cast<std::uint8_t>(steps_.size() - 1 - step_index);
  send_request(hop, {id_, hop.group, hops_[step.holder_index].child, get_outgoing_child(step_index),
                     plan_index_, kReservationTime * timeout_factor_ * (later_count + 1),
                     step_index == 0 ? later_count : std::uint8_t{0}});
}

void MigrationPath::send_request(const PathHop& hop, const ReservationRequest& request) {
  if (hop.group == id_.origin) {
    handle_reply(allocator_.answer_reservation(request), {});
  } else {
    relay_.send_message(hop.path, request, {.coordinator_of = hop.group});
  }
}

void MigrationPath::send_orders() {
  state_ = State::kStarted;
  for (const auto& [holder_index, group_index] : steps_) {
    if (group_index == 0) continue;
    const PathHop& holder = hops_[holder_index];
    const PathHop& destination = hops_[group_index];
    const GroupId source = holder_index == 0 ? id_.origin : hops_[holder_index - 1].group;
    send_order(relay_, holder.child_path, level_ - 1,
               {MoveReason::kMigrationPath, holder.child, source, destination.group, destination.path});
  }
}

void MigrationPath::abort_path() {
  state_ = State::kAborted;
  allocator_.handle_reservation({id_, id_.origin});
  for (const auto& [holder_index, group_index] : steps_) {
    busy_children_.erase(hops_[holder_index].child);
    send_request(hops_[group_index], {id_, hops_[group_index].group});
  }
}

}  // namespace vento

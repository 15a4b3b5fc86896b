#include "placement/slot_allocator.hpp"

#include <fmt/core.h>

#include "base/invariant.hpp"

namespace vento {
namespace {

using Operation = SlotRequest::Operation;
using Result = SlotReply::Result;

/// A group fills fast if it made this many unreserved grants within kStartupPeriod.
constexpr std::size_t kFastGrantCount = 6;
/// The timeout factor returns to 1 after this long without a timeout.
constexpr Duration kTimeoutFactorLifetime = 60s;

}  // namespace

void SlotAllocator::handle_request(const SlotRequest& request, const Path& return_path) {
  const std::size_t reply_id_count =
      return_path.size() + (request.is_join() ? table_.holder.revoked_grants.size() : 0);
  if (deferred_replies_.size() >= get_max_queue_length(reply_id_count)) return;
  Slot* slot = table_.find_slot(&Slot::grant, request.grant);
  const SlotReply not_held{Result::kNotHeld, request.holder, request.grant, request.send_time};
  switch (request.operation) {
    case Operation::kJoin:
    case Operation::kJoinIfFree:
    case Operation::kReclaim:
      if (slot != nullptr) {
        renew_lease(*slot, request, return_path, Result::kGranted);
      } else if (request.operation != Operation::kReclaim || !reclaim_slot(request, return_path)) {
        handle_join(request, return_path);
      }
      break;
    case Operation::kRenew:
    case Operation::kRenewNow:
      if (slot == nullptr) {
        defer_reply(return_path, not_held);
      } else if (!has_left(request.grant)) {
        if (find_holder_route(group_, *slot) != nullptr || slot->counts.reachable > 0)
          slot->counts = request.counts;
        renew_lease(*slot, request, return_path, Result::kRenewed);
      }
      break;
    case Operation::kLeave:
      if (slot != nullptr) {
        slot->counts = {};
        leases_.try_emplace(request.grant, Lease{context_.now}).first->second.has_left = true;
      }
      break;
    case Operation::kRelease:
      std::erase_if(joiners_, [&](const Joiner& joiner) { return joiner.request.grant == request.grant; });
      for (Reservation& reservation : reservations_) {
        if (request.is_withdrawal() && reservation.beneficiary == request.holder) reservation.beneficiary = 0;
        // The holder may already be waiting to return, as a step of another path.
        if (slot != nullptr && reservation.outgoing == slot->holder) reservation.outgoing = 0;
      }
      if (slot != nullptr) vacancy_times_[slot->position] = context_.now;
      std::erase_if(table_.slots, [&](const Slot& held) { return held.grant == request.grant; });
      leases_.erase(request.grant);
      if (!request.is_withdrawal()) defer_reply(return_path, not_held);
      break;
  }
}

void SlotAllocator::handle_join(const SlotRequest& request, const Path& return_path) {
  const Joiner joiner{request, return_path,
                      context_.now + std::max(kRequestTimeout, request.retry_delay * 3 / 2)};
  const auto queued =
      std::ranges::find(joiners_, request.holder, [](const Joiner& other) { return other.request.holder; });
  if (queued != joiners_.end()) {
    *queued = joiner;
    send_result(request, return_path, Result::kWaiting);
  } else if (can_grant(request.holder) && (joiners_.empty() || is_reserved(request.holder))) {
    grant_slot(joiner);
  } else if (joiners_.size() < get_max_queue_length(joiner.count_ids()) &&
             (request.operation != Operation::kJoinIfFree || is_reserved(request.holder))) {
    joiners_.push_back(joiner);
  } else {
    send_result(request, return_path, Result::kUnavailable);
  }
}

// A locator in the requester's kernel proves that no other node has it, but only at the time of sending.
// The request therefore names the grant to replace, and fails if the slot has another holder by now.
bool SlotAllocator::reclaim_slot(const SlotRequest& request, const Path& return_path) {
  const auto position = get_previous_position(request);
  Slot* slot = position ? table_.find_slot(&Slot::position, *position) : nullptr;
  if (slot == nullptr) return false;
  if (slot->grant != request.replaced_grant) {
    relay_.send_message(return_path, SlotReply{.result = Result::kOccupied,
                                               .holder = request.holder,
                                               .grant = request.grant,
                                               .current_grant = slot->grant});
    return true;
  }
  leases_.erase(slot->grant);
  vacancy_times_[*position] = context_.now;
  *slot = {*position, request.holder, request.grant, slot->lease_seconds};
  renew_lease(*slot, request, return_path, Result::kGranted);
  return true;
}

std::optional<Position> SlotAllocator::get_previous_position(const SlotRequest& request) const {
  const auto locator =
      request.previous_locator ? Prefix::from_ipv6({*request.previous_locator, 128}) : std::nullopt;
  const bool is_inside =
      locator && group_.level == 1 && locator->get_position(0) < context_.get_capacity(1) &&
      std::ranges::any_of(group_.addresses,
                          [&](const GroupAddress& address) { return address.prefix.contains(*locator); });
  return is_inside ? std::optional(locator->get_position(0)) : std::nullopt;
}

void SlotAllocator::grant_slot(const Joiner& joiner) {
  assert_invariant(table_.slots.size() < context_.get_capacity(group_.level), "a full group grants no slot");
  const SlotRequest& request = joiner.request;
  std::optional<Position> position = get_previous_position(request);
  // A stored locator may be outdated or cloned, and a link that has moved names a daemon that still runs.
  if (const Slot* previous = table_.find_slot(&Slot::holder, request.previous_holder);
      previous != nullptr && previous->position == position) {
    if (const auto lease = leases_.find(previous->grant); lease != leases_.end())
      lease->second.has_rejoined = true;
  }
  if (request.is_remote && table_.rank_limit == 0 && table_.holder.is_root())
    table_.rank_limit = static_cast<std::uint32_t>(table_.slots.size());
  while (!position || table_.find_slot(&Slot::position, *position) != nullptr) {
    position = table_.next_position;
    table_.next_position =
        static_cast<Position>((table_.next_position + 1) % context_.get_capacity(group_.level));
  }
  table_.slots.push_back(
      {*position, request.holder, request.grant, to_lease_seconds(request.lease_duration)});
  renew_lease(table_.slots.back(), request, joiner.path, Result::kGranted);
  first_holder_deadline_ = {};

  const auto reservation = std::ranges::find(reservations_, request.holder, &Reservation::beneficiary);
  if (reservation == reservations_.end()) {
    grant_times_.push_back(context_.now);
    if (grant_times_.size() > kFastGrantCount) grant_times_.pop_front();
    return;
  }
  if (reservation->search != SearchId{}) contention_end_ = context_.now + kLazyPublishDelay;
  if (reservation->path_length > 0 && has_free_slot(*reservation)) {
    context_.log_event("migration_path",
                       fmt::format("freed a slot in level {} group {:016x}", group_.level, group_.id),
                       static_cast<std::int64_t>(reservation->path_length));
  }
  reservation->beneficiary = 0;
}

void SlotAllocator::renew_lease(Slot& slot, const SlotRequest& request, const Path& path, Result result) {
  const std::uint32_t lease_seconds = to_lease_seconds(request.lease_duration);
  const Duration lease = std::chrono::seconds(lease_seconds);
  const Instant reuse_time = context_.now + get_reuse_delay(lease);
  Lease& entry = leases_[slot.grant];
  const Instant previous_reuse_time =
      std::min(entry.reuse_time, context_.now + get_reuse_delay(std::chrono::seconds(slot.lease_seconds)));
  // The slot has to outlast a longer lease that is still running.
  if (reuse_time >= previous_reuse_time) slot.lease_seconds = lease_seconds;
  entry = {context_.now, request.confirmed_revocations, request.counts, path,
           std::max(reuse_time, previous_reuse_time)};
  next_expiry_ = std::min(next_expiry_, context_.now + get_reuse_delay(lease));
  SlotReply reply{result, request.holder, request.grant, request.send_time, lease, slot.position};
  if (result == Result::kGranted) {
    reply.revoked_grants = table_.holder.revoked_grants;
    reply.is_group_moving = group_.addresses.size() > 1;
    reply.group = group_.id;
    const auto vacancy = vacancy_times_.find(slot.position);
    reply.is_position_unrouted =
        (vacancy != vacancy_times_.end() ? vacancy->second : start_time_) + kMoveTimeout < context_.now;
  }
  defer_reply(path, std::move(reply),
              request.operation == Operation::kRenew ? lease / kRenewalBatchDivisor : Duration{});
}

void SlotAllocator::defer_reply(const Path& path, SlotReply reply, Duration max_delay) {
  deferred_replies_.push_back({path, std::move(reply)});
  round_deadline_ = std::min(round_deadline_, context_.schedule_pass(max_delay));
}

std::vector<DeferredReply> SlotAllocator::take_deferred_replies() {
  round_deadline_ = kNever;
  return std::exchange(deferred_replies_, {});
}

void SlotAllocator::send_result(const SlotRequest& request, const Path& path, Result result) {
  relay_.send_message(path, SlotReply{result, request.holder, request.grant, request.send_time});
}

ReservationReply::Result SlotAllocator::handle_reservation(const ReservationRequest& request) {
  using enum ReservationReply::Result;
  std::erase_if(reservations_,
                [&](const Reservation& reservation) { return reservation.search == request.search; });
  if (request.lifetime == Duration{} || reservations_.size() >= kMaxQueueLength) return kOutdated;
  if (request.outgoing != 0) {
    if (std::ranges::find(reservations_, request.outgoing, &Reservation::outgoing) != reservations_.end())
      return kChildReserved;
    if (request.beneficiary != 0 && table_.find_slot(&Slot::holder, request.outgoing) == nullptr)
      return kOutdated;
  } else if (count_free_slots() == 0) {
    const bool is_taken =
        table_.slots.size() < context_.get_capacity(group_.level) || context_.now < contention_end_;
    return is_taken ? kFreeSlotTaken : kOutdated;
  }
  reservations_.push_back({request.beneficiary, request.outgoing, context_.schedule_pass(request.lifetime),
                           request.search, request.move_count});
  reservations_.back().start_time = context_.now;
  return kReserved;
}

void SlotAllocator::add_reservation(Reservation reservation) {
  reservation.start_time = context_.now;
  if (table_.find_slot(&Slot::holder, reservation.beneficiary) == nullptr)
    reservations_.push_back(std::move(reservation));
}

ReservationReply SlotAllocator::answer_reservation(const ReservationRequest& request) {
  const Slot* slot = table_.find_slot(&Slot::holder, request.outgoing);
  const Route* route = slot != nullptr ? find_holder_route(group_, *slot) : nullptr;
  ReservationReply reply{request.search, request.group, ReservationReply::Result::kOutdated,
                         request.plan_index};
  if (slot == nullptr || route != nullptr) reply.result = handle_reservation(request);
  if (route != nullptr) reply.outgoing_path = route->path;
  return reply;
}

void SlotAllocator::refuse_joiners(std::span<const Joiner* const> joiners) {
  refusal_time_ = context_.now;
  std::vector<GrantId> refused;
  for (const Joiner* joiner : joiners) {
    send_result(joiner->request, joiner->path, Result::kExhausted);
    refused.push_back(joiner->request.grant);
  }
  std::erase_if(joiners_, [&](const Joiner& joiner) { return contains(refused, joiner.request.grant); });
}

void SlotAllocator::dismiss_joiners() {
  for (const Joiner& joiner : std::exchange(joiners_, {}))
    send_result(joiner.request, joiner.path, Result::kUnavailable);
}

void SlotAllocator::poll() {
  expire_rank_limit();
  if (context_.has_reached(next_expiry_)) {
    next_expiry_ = kNever;
    std::erase_if(table_.slots, [&](const Slot& slot) {
      const Lease& lease = leases_.try_emplace(slot.grant, Lease{context_.now}).first->second;
      const Instant expiry = lease.renewal_time + get_reuse_delay(std::chrono::seconds(slot.lease_seconds));
      if (context_.has_reached(expiry)) return leases_.erase(slot.grant) > 0;
      next_expiry_ = std::min(next_expiry_, expiry);
      return false;
    });
  }
  const auto has_expired = [&](const auto& entry) { return context_.has_reached(entry.expiry); };
  if (std::erase_if(joiners_, has_expired) + std::erase_if(reservations_, has_expired) > 0) record_timeout();
  std::erase_if(reservations_, [&](const Reservation& reservation) {
    return reservation.beneficiary == 0 && table_.find_slot(&Slot::holder, reservation.outgoing) == nullptr &&
           std::ranges::none_of(
               joiners_, [&](const Joiner& joiner) { return joiner.request.holder == reservation.outgoing; });
  });
  std::erase_if(joiners_, [&](const Joiner& joiner) {
    const bool is_granted = can_grant(joiner.request.holder);
    if (is_granted) grant_slot(joiner);
    return is_granted;
  });
  for (Reservation& reservation : reservations_) {
    if (!reservation.order || !context_.has_reached(reservation.repeat_time)) continue;
    reservation.repeat_time = context_.schedule_pass(kMaxRetryInterval);
    const Slot* slot = table_.find_slot(&Slot::holder, reservation.outgoing);
    if (const Route* route = slot != nullptr ? find_holder_route(group_, *slot) : nullptr)
      send_order(relay_, route->path, group_.level - 1, *reservation.order);
  }
}

// The limit protects the stalled network, which has a route even while it is failed, and which recovers or
// repairs itself within kMaxRepairTime.
void SlotAllocator::expire_rank_limit() {
  rank_limit_timer_.update(context_, table_.rank_limit != 0);
  if (table_.rank_limit == 0) return;
  const NetworkId own_network = groups_.get_ancestry(group_.id).network.id;
  const bool has_foreign_route =
      std::ranges::any_of(groups_.get_global_routes().list_routes(DestinationKind::kNetwork),
                          [&](const Route* route) { return route->destination.id != own_network; });
  if (!has_foreign_route || rank_limit_timer_.has_lasted(context_, kMaxRepairTime)) table_.rank_limit = 0;
}

void SlotAllocator::record_timeout() {
  // The reservations of one attempt expire at about the same time, and count once.
  if (timeout_factor_ > 1 && context_.now < last_timeout_ + kRequestTimeout) return;
  timeout_factor_ = std::min(2 * get_timeout_factor(), kMaxPlacementTimeoutFactor);
  last_timeout_ = context_.now;
}

int SlotAllocator::get_timeout_factor() const {
  return context_.now < last_timeout_ + kTimeoutFactorLifetime ? timeout_factor_ : 1;
}

bool SlotAllocator::has_free_slot(const Reservation& reservation) const {
  return reservation.beneficiary != 0 &&
         (reservation.outgoing == 0 || table_.find_slot(&Slot::holder, reservation.outgoing) == nullptr);
}

bool SlotAllocator::can_grant(HolderId holder) const {
  if (table_.slots.size() >= context_.get_capacity(group_.level)) return false;
  for (const Reservation& reservation : reservations_) {
    if (reservation.outgoing == holder) return false;
    if (reservation.beneficiary == holder && has_free_slot(reservation)) return true;
  }
  return count_free_slots() > 0;
}

std::size_t SlotAllocator::count_free_slots() const {
  const std::size_t used_count =
      table_.slots.size() + std::ranges::count_if(reservations_, [&](const Reservation& reservation) {
        return has_free_slot(reservation);
      });
  return context_.get_capacity(group_.level) - std::min(used_count, context_.get_capacity(group_.level));
}

std::uint8_t SlotAllocator::get_full_levels() const {
  const std::uint8_t own_mask = to_level_mask(group_.level);
  std::uint8_t full_levels = table_.slots.empty() ? 0 : own_mask - 1;
  for (const Slot& slot : table_.slots) full_levels &= slot.counts.full_levels;
  // Joiners have to keep arriving at a group with an orphaned slot, for is_blocked_by_orphan.
  const bool is_full = count_free_slots() == 0 && (group_.level == 1 || !has_orphan());
  return is_full ? full_levels | own_mask : full_levels;
}

std::vector<const Joiner*> SlotAllocator::list_unserved_joiners() const {
  std::vector<const Joiner*> unserved;
  if (joiners_.empty()) return unserved;
  // A child that is slow to leave may be cut off, so joiners wait for its slot only briefly.
  auto freed_count = std::ranges::count_if(reservations_, [&](const Reservation& reservation) {
    return reservation.beneficiary == 0 && table_.find_slot(&Slot::holder, reservation.outgoing) != nullptr &&
           !context_.has_reached(reservation.start_time + kReservationTime);
  });
  for (const Joiner& joiner : joiners_) {
    if (!is_reserved(joiner.request.holder) && freed_count-- <= 0) unserved.push_back(&joiner);
  }
  return unserved;
}

bool SlotAllocator::is_reserved(HolderId holder) const {
  return std::ranges::any_of(reservations_, [&](const Reservation& reservation) {
    return reservation.outgoing == holder || reservation.beneficiary == holder;
  });
}

bool SlotAllocator::is_confirmed(const SlotTable& table, GrantId grant) const {
  return std::ranges::all_of(table.slots, [&](const Slot& slot) {
    const auto lease = leases_.find(slot.grant);
    return lease != leases_.end() && contains(lease->second.confirmed_revocations, grant);
  });
}

bool SlotAllocator::is_blocked_by_orphan() const {
  return refusal_time_ != kNever && context_.now <= refusal_time_ + kRefusalLifetime && has_orphan();
}

bool SlotAllocator::has_orphan() const {
  return std::ranges::any_of(table_.slots, [&](const Slot& slot) {
    const auto lease = slot.counts == NodeCounts{} ? leases_.find(slot.grant) : leases_.end();
    if (lease == leases_.end()) return false;
    const Instant renewal_time = lease->second.renewal_time;
    const Instant reuse_time = renewal_time + get_reuse_delay(std::chrono::seconds(slot.lease_seconds));
    return context_.has_reached(renewal_time + kLostNodeLifetime) &&
           !context_.has_reached(reuse_time - kMaxOrphanWait);
  });
}

bool SlotAllocator::is_filling_fast() const {
  return grant_times_.size() == kFastGrantCount && context_.now - grant_times_.front() < kStartupPeriod;
}

bool SlotAllocator::has_left(GrantId grant) const {
  const auto lease = leases_.find(grant);
  return lease != leases_.end() && lease->second.has_left;
}

bool SlotAllocator::has_rejoined(Position position) const {
  const Slot* slot = table_.find_slot(&Slot::position, position);
  const auto lease = slot != nullptr ? leases_.find(slot->grant) : leases_.end();
  return lease != leases_.end() && lease->second.has_rejoined;
}

bool SlotAllocator::is_arriving(const Slot& slot, Duration max_age) const {
  const auto lease = leases_.find(slot.grant);
  return slot.counts == NodeCounts{} && lease != leases_.end() && !lease->second.has_left &&
         !lease->second.request_path.empty() && !context_.has_reached(lease->second.renewal_time + max_age);
}

bool SlotAllocator::has_arriving_holder(Duration max_age) const {
  return std::ranges::any_of(table_.slots, [&](const Slot& slot) { return is_arriving(slot, max_age); });
}

Path SlotAllocator::get_request_path(GrantId grant) const {
  const auto lease = leases_.find(grant);
  return lease != leases_.end() ? lease->second.request_path : Path();
}

NodeCounts SlotAllocator::get_reported_counts(GrantId grant) const {
  const auto lease = leases_.find(grant);
  return lease != leases_.end() && lease->second.counts.reachable > 0 ? lease->second.counts : NodeCounts{1};
}

}  // namespace vento

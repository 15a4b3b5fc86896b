#include "migration/slot_acquirer.hpp"

#include "base/invariant.hpp"

namespace vento {

using Operation = SlotRequest::Operation;
using Result = SlotReply::Result;

namespace {

/// A request, its quorum round and a retransmission of each may all cross the saturated link.
constexpr int kSaturatedLinkRoundTrips = 4;

}  // namespace

void SlotAcquirer::start_request(SlotRequest request, Path path) {
  state_ = State::kPending;
  request_ = std::move(request);
  path_ = std::move(path);
  if (const auto previous = std::exchange(next_previous_locator_, std::nullopt)) {
    request_.previous_locator = previous->address;
    reclaim_deadline_ = previous->kernel_deadline;
    if (context_.now < reclaim_deadline_) request_.operation = Operation::kReclaim;
  }
  retry_delay_ = {};
  retry_timer_ = {};
  start_time_ = context_.now;
  deadline_ = context_.now + timeout_.get_interval();
}

void SlotAcquirer::poll(std::uint32_t node_count, const std::function<NetworkRank()>& get_network) {
  // A withdrawal voids a grant that is only delayed.
  const Duration transit_time =
      std::min(kRequestRoundTrips * relay_.estimate_round_trip(path_, request_.group), 2 * kRequestTimeout) +
      kSaturatedLinkRoundTrips * relay_.get_saturated_round_trip();
  // A late hub probably has the request, and a copy or a withdrawal would only delay its answer.
  const bool is_queued = groups_.is_waiting_for_hub();
  const Duration queue_time =
      is_queued && request_.replaced_grant == 0 ? std::min(transit_time, kRequestTimeout) : Duration{};
  if (!relay_.can_send(path_)) {
    withdraw_request();
    next_request_ = context_.now + kRetryInterval / 4;
  } else if (context_.has_reached(deadline_ + transit_time + (is_queued ? kMoveTimeout : Duration{}))) {
    withdraw_request();
    timeout_.increase();
  } else if (context_.has_reached(request_.send_time + std::max(request_.retry_delay, queue_time)) &&
             retry_timer_.take_attempt(context_)) {
    request_.send_time = context_.now;
    request_.retry_delay = std::exchange(retry_delay_, {});
    request_.lease_duration = context_.lease_duration;
    if (request_.operation == Operation::kReclaim) request_.uptime = context_.now - context_.start_time;
    request_.counts = {node_count};
    request_.network = get_network();
    sender_.send_request(path_, request_);
  }
}

void SlotAcquirer::withdraw_request() {
  if (std::exchange(state_, State::kIdle) == State::kIdle) return;
  if (withdrawals_.size() == kMaxBindings) withdrawals_.erase(withdrawals_.begin());
  withdrawals_.push_back(
      {Operation::kRelease, request_.group, request_.holder, request_.holder_level, request_.grant});
  if (request_.operation == Operation::kReclaim)
    withdrawals_.back().previous_locator = request_.previous_locator;
  sender_.send_request(path_, withdrawals_.back());
}

// A delayed copy of a reclaim can still put its grant into the slot of the inherited locator. The release of
// another position under the same grant would then free that slot.
bool SlotAcquirer::is_position_acceptable(Position position) const {
  if (request_.replaced_grant == 0 || !request_.previous_locator) return true;
  const auto reclaimed = Prefix::from_ipv6({*request_.previous_locator, 128});
  return reclaimed && reclaimed->get_position(0) == position;
}

bool SlotAcquirer::handle_reply(const SlotReply& reply, const Path& return_path, HolderState& holder) {
  // The withdrawal may have been lost, and the slot would then stay unused until it expires.
  const auto withdrawal = std::ranges::find(withdrawals_, reply.grant, &SlotRequest::grant);
  if (withdrawal != withdrawals_.end() && reply.result == Result::kGranted) {
    if (reply.group != 0) withdrawal->group = reply.group;
    sender_.send_request(return_path, *withdrawal);
  }
  if (state_ != State::kPending || reply.grant != request_.grant) return false;
  if (reply.group != 0) request_.group = reply.group;
  if (reply.result == Result::kGranted && is_position_acceptable(reply.position) &&
      holder.merge_revocations(reply.revoked_grants)) {
    assert_invariant(std::ranges::find(withdrawals_, reply.grant, &SlotRequest::grant) == withdrawals_.end(),
                     "a holder accepts no grant that it has withdrawn");
    state_ = State::kIdle;
    refusal_time_.reset();
    timeout_.reset();
    return true;
  }
  if (reply.result == Result::kWaiting) {
    // The member at the end of the original path may leave the group before the slot is free.
    path_ = return_path;
    // The repeated requests of a join burst can saturate a slow link, and displace its placement messages.
    if (reply.send_time != Instant{})
      retry_delay_ = std::min(kJoinRetryRoundTrips * (context_.now - reply.send_time), kMaxJoinRetryDelay);
    deadline_ = std::min(context_.now + request_.retry_delay + timeout_.get_interval(),
                         start_time_ + 2 * kMoveTimeout);
  } else if (reply.result == Result::kOccupied && context_.now < reclaim_deadline_) {
    request_.replaced_grant = reply.current_grant;
    retry_timer_ = {};
  } else if (reply.result == Result::kUnavailable && request_.operation == Operation::kReclaim) {
    // The absence of this daemon may have made the group fail. Any other request would end the inherited
    // locator, so this one is repeated until `deadline_`.
    const Duration margin = std::min(kLastRepairMargin, (reclaim_deadline_ - start_time_) / 2);
    deadline_ = std::min(deadline_, reclaim_deadline_ - margin);
    return false;
  } else {
    if (reply.result == Result::kExhausted) {
      if (!refusal_time_) context_.log_event("join_refused", "the address space is exhausted");
      refusal_time_ = context_.now;
    }
    withdraw_request();
    next_request_ =
        context_.now + context_.random.add_jitter(reply.result == Result::kExhausted ? kRefusalLifetime
                                                                                     : kRetryInterval / 4);
  }
  return false;
}

}  // namespace vento

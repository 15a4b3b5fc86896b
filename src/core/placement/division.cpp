#include "placement/division.hpp"

#include <fmt/core.h>

namespace vento {

Division::Division(const Services& services, const Membership& group, Path founder_path, int timeout_factor,
                   GroupPurpose purpose)
    : context_(services.context),
      relay_(services.relay),
      level_(group.level),
      reply_timeout_(kRequestTimeout * timeout_factor),
      reservation_time_(kReservationTime * level_ * timeout_factor),
      id_{group.id, context_.random.draw_id()},
      founder_path_(std::move(founder_path)),
      start_time_(context_.now),
      deadline_(context_.now + reply_timeout_),
      purpose_(purpose) {
  context_.request_pass();
}

void Division::handle_reply(const SiblingReply& reply) {
  if (reply.division != id_ || last_reply_.progress != SiblingProgress::kPending) return;
  last_reply_ = reply;
  deadline_ = std::min(context_.now + reply_timeout_ + kMaxRetryInterval, start_time_ + kDivisionTimeout);
}

SiblingProgress Division::poll() {
  if (last_reply_.progress != SiblingProgress::kPending) return last_reply_.progress;
  if (context_.has_reached(deadline_)) return SiblingProgress::kFailed;
  if (retry_timer_.take_attempt(context_))
    relay_.send_message(founder_path_, SiblingRequest{id_, reservation_time_, false, {}, purpose_});
  return SiblingProgress::kPending;
}

void Division::order_moves(const std::vector<DivisionItem>& movers, SlotAllocator& allocator) {
  SiblingRequest request{id_, reservation_time_, true};
  for (const DivisionItem& mover : movers) request.beneficiaries.push_back(mover.holder);
  const bool is_first_call = !std::exchange(has_sent_last_request_, true);
  if (is_first_call) relay_.send_message(founder_path_, request);
  if (movers.empty()) return;
  const Instant expiry = context_.schedule_pass(request.reservation_time);
  for (const DivisionItem& mover : movers) {
    const MoveOrder order{MoveReason::kDivision, mover.holder, id_.origin, last_reply_.sibling,
                          founder_path_};
    send_order(relay_, mover.path, level_ - 1, order);
    // A group loses an order if its coordinator changes.
    allocator.add_reservation({.outgoing = mover.holder,
                               .expiry = expiry,
                               .order = level_ > 1 ? std::optional(order) : std::nullopt,
                               .repeat_time = context_.now + kMaxRetryInterval / 2});
  }
  if (!is_first_call) return;
  const bool is_overflow = purpose_ != GroupPurpose::kDivision;
  context_.log_event(
      is_overflow ? "overflow" : "division",
      fmt::format("{} {} of level {} group {:016x} move to {:016x}", movers.size(),
                  is_overflow ? "joiners" : "children", level_, id_.origin, last_reply_.sibling));
}

}  // namespace vento

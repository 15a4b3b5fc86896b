#include "placement/coalescer.hpp"

#include <fmt/core.h>

namespace vento {

void Coalescer::poll() {
  if (std::exchange(slot_count_, table_.slots.size()) != table_.slots.size()) survey_ = 0;
  if (survey_ != 0) {
    const auto result = services_.waves.take_result(survey_);
    if (!result) return;
    survey_ = 0;
    order_moves(result->contacts);
  }
  if (4 * slot_count_ > context_.get_capacity(group_.level)) {
    earliest_attempt_ = attempt_time_ = kNever;
    return;
  }
  if (earliest_attempt_ == kNever)
    earliest_attempt_ = context_.now + context_.random.add_jitter(kCoalesceDelay);

  const Ancestry ancestry = services_.groups.get_ancestry(group_.id);
  // The end of a lease changes none of these counts.
  std::uint64_t count_sum = services_.groups.get_summaries().size() + group_.view.node_count;
  for (const Membership* ancestor : ancestry.groups) count_sum += ancestor->view.node_count;
  if (std::exchange(count_sum_, count_sum) != count_sum && context_.now >= earliest_attempt_)
    attempt_time_ = std::min(attempt_time_, context_.now + context_.random.add_jitter(kCoalesceEventDelay));
  if (!context_.has_reached(attempt_time_)) return;
  attempt_time_ = kNever;
  if (ancestry.is_complete() && !ancestry.groups.empty() && allocator_.is_idle()) {
    earliest_attempt_ = kNever;
    survey_ = services_.waves.start_wave(group_.id, WaveKind::kSurvey);
  }
}

void Coalescer::order_moves(const std::vector<Contact>& contacts) {
  const std::size_t capacity = context_.get_capacity(group_.level);
  const Contact* target = nullptr;
  for (const Contact& contact : contacts) {
    const std::size_t free_count = contact.free_slot_count;
    // The ID breaks ties, so that two groups never move into each other.
    const bool is_fuller =
        std::pair(free_count, contact.group) < std::pair(capacity - slot_count_, group_.id);
    const bool keeps_free_slots = free_count >= slot_count_ + (capacity + 7) / 8;
    if (!contact.is_slow && is_fuller && keeps_free_slots &&
        (target == nullptr || free_count > target->free_slot_count))
      target = &contact;
  }
  if (target == nullptr) return;
  for (const Slot& slot : table_.slots) {
    if (const Route* route = find_holder_route(group_, slot)) {
      allocator_.add_reservation(
          {.outgoing = slot.holder, .expiry = context_.schedule_pass(kReservationTime)});
      send_order(services_.relay, route->path, group_.level - 1,
                 {MoveReason::kCoalescing, slot.holder, group_.id, target->group, target->path});
    }
  }
  context_.log_event("coalescing", fmt::format("level {} group {:016x} moves its children to {:016x}",
                                               group_.level, group_.id, target->group));
}

}  // namespace vento

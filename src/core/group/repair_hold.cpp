#include "group/repair_hold.hpp"

namespace vento {

void RepairHold::set_state(State state, Instant now, Instant loss_time) {
  if (state == state_) return;
  failed_time_ = get_failed_time(now);
  if (state_ == State::kConnected && failed_time_ == Duration{}) {
    // Only an isolated node has seen every failed link. A pause of a neighbor can double the delay.
    detection_delay_ = std::clamp<Duration>(
        now - loss_time, state == State::kIsolated ? 0s : kMaxDetectionDelay, 2 * kMaxDetectionDelay);
  }
  state_ = state;
  state_time_ = now;
}

Duration RepairHold::get_failed_time(Instant now) const {
  if (state_ != State::kConnected) return failed_time_ + (now - state_time_);
  return now - state_time_ < kRepairHoldTime ? failed_time_ : Duration{};
}

Duration RepairHold::get_remaining_time(Instant now) const {
  return std::max(kRepairHoldTime - get_failed_time(now), kMinRepairHoldTime);
}

Instant RepairHold::get_end_time() const {
  if (state_ == State::kConnected) return kNever;
  const Duration max_time = kMaxRepairHoldTime - detection_delay_ - failed_time_;
  return state_time_ +
         (state_ == State::kIsolated ? max_time : std::min(get_remaining_time(state_time_), max_time));
}

}  // namespace vento

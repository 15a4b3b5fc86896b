#include "group/repair_hold.hpp"

namespace vento {

void RepairHold::set_state(State state, Instant now, Instant loss_time, Duration suspected_time) {
  if (state == state_) return;
  // A connection ended when its links fell silent. An older `loss_time` is that of another fault.
  failed_time_ =
      get_failed_time(state_ == State::kConnected ? std::max(loss_time, now - kMaxDetectionDelay) : now);
  // A pause of a neighbor can double the delay.
  const Duration loss_age = std::min<Duration>(now - loss_time, 2 * kMaxDetectionDelay);
  if (state_ == State::kConnected && failed_time_ == Duration{})
    detection_delay_ = std::max(loss_age, kMaxDetectionDelay);
  // The lost neighbors can no longer report a split that preceded their loss.
  if (state == State::kIsolated)
    detection_delay_ = std::max(detection_delay_, loss_age + kMaxUnreportedSplitAge - failed_time_);
  if (state_ == State::kConnected) suspected_time_ = std::max(suspected_time - kFailureDelay, Duration{});
  if (state == State::kConnected) suspected_time_ = {};
  state_ = state;
  state_time_ = now;
}

Duration RepairHold::get_failed_time(Instant now) const {
  if (state_ != State::kConnected) return failed_time_ + (now - state_time_);
  return now - state_time_ < kRepairHoldTime ? failed_time_ : Duration{};
}

Duration RepairHold::get_remaining_time(Instant now) const {
  return std::max(kRepairHoldTime - get_failed_time(now) - suspected_time_, kMinRepairHoldTime);
}

Instant RepairHold::get_end_time() const {
  if (state_ == State::kConnected) return kNever;
  const Duration max_time = kMaxRepairHoldTime - detection_delay_ - failed_time_;
  return state_time_ +
         (state_ == State::kIsolated ? max_time : std::min(get_remaining_time(state_time_), max_time));
}

}  // namespace vento

// Delays the renumbering of a failed part, whose traffic exports carry meanwhile. Most faults end sooner.
//
// The time that the part has spent failed adds up, so a flapping link cannot postpone a repair indefinitely.
// It returns to zero after kRepairHoldTime without a failure.
#pragma once

#include "protocol/context.hpp"

namespace vento {

/// How old a split can be before a member of a part with the quorum learns of it: the part closes the group
/// only after its hold.
inline constexpr Duration kMaxUnreportedSplitAge = kMaxDetectionDelay + kRepairHoldTime;

class RepairHold {
 public:
  enum class State : std::uint8_t {
    kConnected,
    kFailed,
    kIsolated,  ///< The node has no neighbor. It can wait longer, because its move is immediate.
  };

  /// `loss_time` is when the links that this node has recently lost fell silent, or else `now`.
  /// `suspected_time` is for how long the part has reached its quorum only over suspect links, if at all.
  void set_state(State state, Instant now, Instant loss_time, Duration suspected_time = {});
  /// Returns from when the part may renumber, which is kNever in State::kConnected.
  [[nodiscard]] Instant get_end_time() const;
  /// Returns how much of kRepairHoldTime the latest failures have left.
  [[nodiscard]] Duration get_remaining_time(Instant now) const;
  /// Returns for how long the latest failures have lasted in total.
  [[nodiscard]] Duration get_failed_time(Instant now) const;
  /// Returns whether the part has failed, and its fault may have lasted for `age`.
  [[nodiscard]] bool has_fault_age(Context& context, Duration age) const {
    return state_ != State::kConnected &&
           context.has_reached(state_time_ + age - detection_delay_ - failed_time_);
  }

 private:
  State state_ = State::kConnected;
  Instant state_time_{};
  /// As of `state_time_`.
  Duration failed_time_{};
  /// The suspicion before the latest failure, which counts towards the hold but never starts one.
  Duration suspected_time_{};
  /// The time from the fault until the first of these failures, at most.
  Duration detection_delay_{};
};

}  // namespace vento

// Delays the renumbering of a failed part, whose traffic exports carry meanwhile. Most faults end sooner.
//
// The time that the part has spent failed adds up, so a flapping link cannot postpone a repair indefinitely.
// It returns to zero after kRepairHoldTime without a failure.
#pragma once

#include "protocol/context.hpp"

namespace vento {

class RepairHold {
 public:
  enum class State : std::uint8_t {
    kConnected,
    kFailed,
    kIsolated,  ///< The node has no neighbor. It can wait longer, because its move is immediate.
  };

  void set_state(State state, Instant now);
  /// Returns from when the part may renumber, which is kNever in State::kConnected.
  [[nodiscard]] Instant get_end_time() const;
  /// Returns how much of kRepairHoldTime the latest failures have left.
  [[nodiscard]] Duration get_remaining_time(Instant now) const;
  /// Returns for how long the latest failures have lasted in total.
  [[nodiscard]] Duration get_failed_time(Instant now) const;

 private:
  State state_ = State::kConnected;
  Instant state_time_{};
  /// As of `state_time_`.
  Duration failed_time_{};
};

}  // namespace vento

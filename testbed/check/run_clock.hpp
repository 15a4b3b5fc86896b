// The times that the checks measure from, and the time limits of the promises.
#pragma once

#include <optional>

#include "base/types.hpp"

namespace vento {

inline constexpr Duration kConvergenceLimit = 30s;
inline constexpr Duration kSplitRepairLimit = 60s;
inline constexpr Duration kEndConditionLimit = 120s;
/// Route updates that a fault caused may be in flight for this long, so a working path can still break.
inline constexpr Duration kRecoveryInterval = 2s;
/// A fault can hit a packet or its answer for this long after it was sent.
inline constexpr Duration kMaxFlightTime = 2s;
/// The time of something that has not happened, chosen so that differences do not overflow.
inline constexpr Duration kDistantPast = Duration::min() / 2;

struct RunClock {
  Duration now{};
  bool is_after_time_zero = false;
  /// The last operation that changed the state of a node or link; initially the start of the daemons.
  Duration last_change{};
  /// The order of two entries at most this far apart is unknown: twice the timestamp uncertainty.
  Duration tolerance{};
  /// The part of `tolerance` that is the offset between the clocks of two hosts.
  Duration max_clock_offset{};
  Duration identity_uncertainty{};

  [[nodiscard]] Duration get_stable_duration() const { return now - last_change; }
};

}  // namespace vento

// The times that the checks measure from, and the time limits of the promises.
#pragma once

#include <optional>

#include "base/types.hpp"

namespace vento {

inline constexpr Duration kConvergenceLimit = 30s;
inline constexpr Duration kSplitRepairLimit = 60s;
inline constexpr Duration kEndConditionLimit = 120s;
/// The time of something that has not happened, chosen so that differences do not overflow.
inline constexpr Duration kDistantPast = Duration::min() / 2;

struct RunClock {
  Duration now{};
  bool is_after_time_zero = false;
  /// The last operation that changed the state of a node or link; initially the start of the daemons.
  Duration last_change{};
  /// The last such operation other than `link_up` and the first `start` of a node.
  Duration last_fault = kDistantPast;
  /// The order of two entries at most this far apart is unknown: twice the timestamp uncertainty.
  Duration tolerance{};
  Duration identity_uncertainty{};

  [[nodiscard]] Duration get_stable_duration() const { return now - last_change; }
  [[nodiscard]] bool has_fault_within(Duration interval) const { return now - last_fault <= interval; }
};

}  // namespace vento

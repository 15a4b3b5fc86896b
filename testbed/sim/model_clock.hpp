// The elapsed-time clock of one machine: simulated time with an offset and a constant drift.
#pragma once

#include <algorithm>

#include "base/random.hpp"

namespace vento::sim {

class ModelClock {
 public:
  /// Any two clocks run within 1% of each other.
  static constexpr std::int64_t kMaxDriftPerMille = 4;

  explicit ModelClock(Random& random)
      : origin_(Duration(random.draw_below(Duration(kMaxOffset).count()))),
        rate_per_mille_(1000 - kMaxDriftPerMille +
                        static_cast<std::int64_t>(random.draw_below(2 * kMaxDriftPerMille + 1))) {}

  [[nodiscard]] Instant to_local(Duration time) const { return origin_ + time * rate_per_mille_ / 1000; }

  /// Returns the first simulated time at which the clock reads at least `instant`; Duration::max() for
  /// kNever.
  [[nodiscard]] Duration to_simulated(Instant instant) const {
    if (instant > origin_ + kMaxDeadline) return Duration::max();
    return ((std::max(instant, origin_) - origin_) * 1000 + Duration(rate_per_mille_ - 1)) / rate_per_mille_;
  }

 private:
  static constexpr auto kMaxOffset = 1000h;
  /// Later deadlines would overflow the conversion.
  static constexpr std::chrono::years kMaxDeadline{200};

  Instant origin_;
  std::int64_t rate_per_mille_;
};

}  // namespace vento::sim

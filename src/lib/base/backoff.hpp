// An interval that grows exponentially with each failure, up to a limit.
#pragma once

#include <algorithm>

#include "base/types.hpp"

namespace vento {

class Backoff {
 public:
  /// Starts at `minimum`. Each increase multiplies the interval by `factor`.
  constexpr Backoff(Duration minimum, Duration maximum, double factor = 2)
      : minimum_(minimum), maximum_(maximum), interval_(minimum), percent_(static_cast<int>(100 * factor)) {}

  [[nodiscard]] Duration get_interval() const { return interval_; }
  /// Returns the interval, and increases it.
  Duration take_interval() {
    const Duration interval = interval_;
    increase();
    return interval;
  }
  void increase() { set_interval(interval_ * percent_ / 100); }
  void reset() { interval_ = minimum_; }
  /// Continues from `interval`, clamped to the limits.
  void set_interval(Duration interval) { interval_ = std::clamp(interval, minimum_, maximum_); }

 private:
  Duration minimum_;
  Duration maximum_;
  Duration interval_;
  int percent_;
};

}  // namespace vento

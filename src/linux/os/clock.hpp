// CLOCK_BOOTTIME, the clock of every timer and lease.
#pragma once

#include <ctime>

#include "base/types.hpp"

namespace vento {

Instant read_clock();
timespec to_timespec(Duration duration);

inline double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

/// The kernel sends SIGKILL to this process, even a stopped one, if the guard outlives `timeout`.
class KillGuard {
 public:
  explicit KillGuard(Duration timeout);
  KillGuard(const KillGuard&) = delete;
  KillGuard& operator=(const KillGuard&) = delete;
  ~KillGuard();

 private:
  timer_t timer_{};
};

}  // namespace vento

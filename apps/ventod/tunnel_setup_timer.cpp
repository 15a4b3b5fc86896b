#include "tunnel_setup_timer.hpp"

#include <algorithm>

#include "protocol/constants.hpp"

namespace vento {
namespace {

/// A kernel that takes longer to activate the first interface has a contended RTNL lock.
constexpr Duration kContentionThreshold = 50ms;
/// The devices then wait for a random multiple of that time, between this factor and three times it.
constexpr int kSetupDelayFactor = 5;
/// After this multiple, one idle probe is enough. A slow router therefore waits only briefly.
constexpr int kSettleTimeoutFactor = 100;
constexpr Duration kMaxSettleTimeout = 90s;
/// After this multiple, the lock is ignored.
constexpr int kSetupTimeoutFactor = 250;
constexpr Duration kMaxSetupTimeout = 240s;

constexpr Duration kSetupRetryInterval = 1s;
constexpr Duration kMaxTimerDelay = 5ms;

}  // namespace

bool TunnelSetupTimer::poll(Instant now, bool are_routes_settled) {
  if (now < next_check_) return false;
  const Duration uptime = now - start_time_;
  if (next_check_ == start_time_) {
    if (uptime <= kContentionThreshold) return true;
    interface_delay_ = uptime;
    const Duration delay = std::min(kSetupDelayFactor * uptime, kMaxSettleTimeout / 3);
    next_check_ = start_time_ + delay + draw_delay(2 * delay);
    return false;
  }
  if (uptime >= std::min(kSetupTimeoutFactor * interface_delay_, kMaxSetupTimeout)) return true;
  const bool is_overdue = uptime >= std::min(kSettleTimeoutFactor * interface_delay_, kMaxSettleTimeout);

  // On a saturated host the lock is often free, because the process that it was released to waits for a CPU.
  const bool is_cpu_idle = now - next_check_ <= kMaxTimerDelay;
  if (((are_routes_settled && is_cpu_idle) || is_overdue) && !is_lock_contended_()) {
    next_check_ = now + kLockProbeInterval;
    return ++uncontended_probe_count_ >= kLockProbeCount || is_overdue;
  }
  uncontended_probe_count_ = 0;
  // The delay is not limited to kMaxSetupTimeout, since all daemons would then reach that together.
  next_check_ = now + kSetupRetryInterval + draw_delay(uptime / 4);
  return false;
}

}  // namespace vento

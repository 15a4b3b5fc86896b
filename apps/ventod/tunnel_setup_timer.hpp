// Decides when a new daemon creates its tunnel devices.
//
// That holds the RTNL lock, which all network namespaces of a host share, for a time that grows with their
// number. The kernel activates addresses one at a time and queues for that lock each time, so a queue of
// daemons that create devices stops every join on the host. See journal/overloaded-hosts.md.
#pragma once

#include <functional>

#include "base/random.hpp"

namespace vento {

class TunnelSetupTimer {
 public:
  /// `is_lock_contended` probes the RTNL lock once.
  TunnelSetupTimer(Instant start_time, std::uint64_t seed, std::function<bool()> is_lock_contended)
      : start_time_(start_time), random_(seed), is_lock_contended_(std::move(is_lock_contended)) {}

  /// Returns true if the devices are to be created now. The first call must follow the activation of the
  /// first interface.
  bool poll(Instant now, bool are_routes_settled);
  [[nodiscard]] Instant get_next_deadline() const { return next_check_; }

 private:
  Duration draw_delay(Duration bound) { return Duration(random_.draw_below(bound.count())); }

  Instant start_time_;
  Random random_;
  std::function<bool()> is_lock_contended_;
  Instant next_check_ = start_time_;
  Duration interface_delay_{};
  int uncontended_probe_count_ = 0;
};

}  // namespace vento

// The state of the daemon process that the protocol depends on. Node writes it, and state machines only read
// it.
#pragma once

#include "base/types.hpp"

namespace vento {

struct DaemonState {
  /// A previous daemon left a locator in the kernel.
  bool is_restarted = false;
  /// The kernel does not deliver packets to every locator yet, so no announcement may be confirmed.
  bool is_activation_pending = false;
  /// The daemon is about to exit, so nothing new may depend on it.
  bool is_shutting_down = false;
  /// Until then, the routes from before a stall of the daemon may be stale, and must not attract traffic.
  Instant stall_recovery_end = Instant::min();
};

}  // namespace vento

// The state of the daemon process that the protocol depends on. Node writes it, and state machines only read
// it.
#pragma once

#include "base/types.hpp"

namespace vento {

/// The upper halves of the node IDs at the two ends of a link, or 0. It only serves the log.
using LinkName = std::uint64_t;

inline LinkName make_link_name(NodeId node_id, NodeId neighbor_id) {
  return node_id >> 32 << 32 | neighbor_id >> 32;
}

struct DaemonState {
  NodeId node_id = 0;
  /// A previous daemon left a locator in the kernel.
  bool is_restarted = false;
  /// The kernel does not deliver packets to every locator yet, so no announcement may be confirmed.
  bool is_activation_pending = false;
  /// The daemon is about to exit, so nothing new may depend on it.
  bool is_shutting_down = false;
  /// Until then, the routes from before a stall of the daemon may be stale, and must not attract traffic.
  Instant stall_recovery_end = Instant::min();
  /// A link that a failed group of this node has lost. See SplitReporter.
  LinkName split_link = 0;
  Instant split_link_expiry = Instant::min();
};

}  // namespace vento

// A route that a node wants in its kernel. PermitTable decides when it is installed.
#pragma once

#include "address/kernel_state.hpp"

namespace vento {

struct SelectedRoute {
  KernelRoute route;
  /// The prefix is a locator of this node, and needs no kernel route.
  bool is_local = false;
  /// The group whose members may want to forward the prefix to this node, or 0 for all neighbors.
  GroupId scope = 0;
  /// The node may drop the packets that match no longer prefix, since the route is a default hop or
  /// inherited.
  bool is_optional = false;
  /// The route was withdrawn, so the node only keeps the next hop that it has installed, and only until a
  /// user needs another. The last selections before a withdrawal often form a cycle, which would block
  /// requests.
  bool is_stale = false;
  /// A link of the path is suspect, so a first permit may never arrive.
  bool is_suspect = false;
  /// The enclosing route delivers the same packets, so nothing waits for this one.
  bool is_shortcut = false;

  bool operator==(const SelectedRoute&) const = default;
};

/// The routes that the result of a wave reports as installed.
struct ConfirmedRoutes {
  /// The route to this prefix is waited for as long as a move may take.
  Ipv6Prefix prefix;
  /// The longer routes inside `prefix` that were selected by this time are included.
  Instant selection_time = Instant::min();
  /// The node has just learned of `prefix`, so none of those replaces a route to a previous holder.
  bool is_new = false;

  bool operator==(const ConfirmedRoutes&) const = default;
};

}  // namespace vento

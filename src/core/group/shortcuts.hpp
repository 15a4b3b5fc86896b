// Routes that take the traffic between homes and gateways along the cheapest path, where the hierarchy would
// enter each group at its nearest member and stay inside it. See journal/gateway-shortcuts.md.
//
// Outbound, each node routes the locator that a gateway announces by the next hop of that announcement.
// For the return, the members of a level-1 group originate its prefix as a kShortcut, which spreads
// only along their paths to the gateways. A next hop has selected the same shortcut in both cases.
//
// No locator needs them to be reachable, so a node drops one whose path is suspect or expensive. They have
// permits like all routes. A router with version 0.3.0 has none, so one of those suspends all shortcuts.
#pragma once

#include "group/membership.hpp"

namespace vento {

struct Shortcut {
  Ipv6Prefix prefix;
  const Route* route = nullptr;
};

/// Replaces the kShortcut origins of `global_routes`.
void originate_shortcuts(RouteScope& global_routes, const std::map<GroupId, Membership>& memberships,
                         bool has_legacy_router);
/// Returns the shortcuts to forward by, sorted by prefix.
std::vector<Shortcut> list_shortcuts(const RouteScope& global_routes);

}  // namespace vento

// Collects the routes that a node originates in one pass, and hands them to their scopes.
#pragma once

#include "group/membership.hpp"
#include "group/network_routes.hpp"

namespace vento {

class RouteOrigins {
 public:
  explicit RouteOrigins(Incarnation self) : self_(self) { children_.reserve(kTopLevel + kMaxBindings); }

  void add_own_binding(const Binding& binding);
  /// `has_moved` is whether `group` has failed and the node has a working address elsewhere.
  void add_group_binding(const Membership& group, const Binding& binding, bool has_moved);
  /// `root` was founded above `group`, which therefore is at its position 0.
  void add_former_root(const Membership& group, NetworkId network_id, const Membership& root);
  /// `locator` is inside `group`, and was left in the kernel by a previous daemon.
  void add_inherited_locator(const Membership& group, const Prefix& locator);
  /// Replaces the origins of every scope.
  void apply_origins(std::map<GroupId, Membership>& memberships, NetworkRoutes& network_routes);

 private:
  Incarnation self_;
  /// Each with the group in which it is originated.
  std::vector<std::pair<GroupId, Route>> children_;
  std::vector<OwnNetwork> networks_;
};

}  // namespace vento

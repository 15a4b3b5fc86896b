// Collects the routes that a node originates in one pass, and hands them to their scopes.
#pragma once

#include "group/membership.hpp"
#include "group/network_routes.hpp"

namespace vento {

class RouteOrigins {
 public:
  RouteOrigins(Incarnation self, std::map<GroupId, Membership>& memberships, RouteScope& global_routes);

  void add_own_binding(const Binding& binding);
  /// `has_moved` is whether `group` has failed and the node has a working address elsewhere. With
  /// `is_new_network`, the node keeps the route that it has to the network of a root `binding`, so that no
  /// change of it is flooded.
  void add_group_binding(const Membership& group, const Binding& binding, bool has_moved,
                         bool is_new_network);
  /// `root` was founded above `group`, which therefore is at its position 0.
  void add_former_root(const Membership& group, NetworkId network_id, const Membership& root);
  /// `locator` is inside `group`, and was left in the kernel by a previous daemon.
  void add_inherited_locator(const Membership& group, const Prefix& locator);
  /// Replaces the origins of every scope.
  void apply_origins(NetworkRoutes& network_routes);

 private:
  /// Each route with the group in which it is originated, or 0 for the global scope.
  using ScopedRoutes = std::vector<std::pair<GroupId, Route>>;

  /// Adds the exports for this node's locator at `position` of the level-1 group with the address `parent`.
  void add_exports(const GroupAddress& parent, Position position);
  /// Returns the level of the highest scope above `prefix` that has an export of it, or 0.
  [[nodiscard]] int find_exported_level(const Prefix& prefix, const GroupIds& group_ids) const;
  /// Returns whether this node owns the prefix of the parent of `binding`, and of each group above it.
  [[nodiscard]] bool owns_all_ancestors(const Binding& binding) const;
  [[nodiscard]] const Membership* find_group(GroupId id) const;

  Incarnation self_;
  std::map<GroupId, Membership>& memberships_;
  RouteScope& global_routes_;
  bool has_exporting_group_;
  ScopedRoutes children_;
  ScopedRoutes exports_;
  std::vector<OwnNetwork> networks_;
};

}  // namespace vento

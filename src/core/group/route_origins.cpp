#include "group/route_origins.hpp"

#include "group/export_route.hpp"

namespace vento {
namespace {

bool is_cut_off_from_holders(const RouteScope& routes) {
  return !routes.has_quorum() &&
         std::ranges::all_of(routes.list_routes(DestinationKind::kChild),
                             [](const Route* route) { return route->cost >= kFailedGroupCost; });
}

std::uint32_t get_origin_cost(const Membership& group) {
  if (group.is_failed() || is_cut_off_from_holders(group.routes))
    return kFailedGroupCost + (group.is_rerouting ? kFailedGroupCost : 0);
  if (!group.ownership.is_owner()) return kFallbackCost + (group.is_rerouting ? kReroutePenalty : 0);
  // An identity whose peers are all behind marginal links has to yield to them too.
  if (const auto& peers = group.routes.get_peers(); group.is_rerouting && !peers.empty()) {
    const std::uint32_t link_cost = std::ranges::min_element(peers, {}, [](const auto& peer) {
                                      return peer.second.link_cost;
                                    })->second.link_cost;
    if (link_cost > kReroutePenalty) return kReroutePenalty + link_cost;
  }
  return group.is_rerouting || group.health == GroupHealth::kRecovering ? kReroutePenalty : 0;
}

// A failed part without holders would only attract the traffic of the other parts.
bool can_originate(const Membership& group) { return group.is_ready && !group.is_empty(); }

/// Originates in `scope` the first of the `origins` of `group` for each destination.
void set_origins(RouteScope& scope, DestinationKind kind, GroupId group,
                 std::span<const std::pair<GroupId, Route>> origins) {
  std::vector<Route> selected;
  for (const auto& [id, route] : origins) {
    if (id == group && std::ranges::find(selected, route.destination, &Route::destination) == selected.end())
      selected.push_back(route);
  }
  scope.set_origins(kind, selected);
}

}  // namespace

RouteOrigins::RouteOrigins(Incarnation self, std::map<GroupId, Membership>& memberships,
                           RouteScope& global_routes)
    : self_(self),
      memberships_(memberships),
      global_routes_(global_routes),
      has_exporting_group_(std::ranges::any_of(
          memberships, [](const auto& entry) { return entry.second.ownership.exports_children(); })) {
  children_.reserve(kTopLevel + kMaxBindings);
}

const Membership* RouteOrigins::find_group(GroupId id) const {
  const auto group = memberships_.find(id);
  return group != memberships_.end() ? &group->second : nullptr;
}

int RouteOrigins::find_exported_level(const Prefix& prefix, const GroupIds& group_ids) const {
  if (global_routes_.find_route(make_export_route(prefix, kGlobalLevel).destination) != nullptr)
    return kGlobalLevel;
  for (int level = kTopLevel; level > prefix.level; --level) {
    const Membership* group = find_group(group_ids[level - 1]);
    if (group != nullptr && group->routes.find_route(make_export_route(prefix, level).destination) != nullptr)
      return level;
  }
  return 0;
}

void RouteOrigins::add_exports(const GroupAddress& parent, Position position) {
  if (!has_exporting_group_) return;
  const Prefix locator = parent.prefix.get_child(position);
  std::vector<EnclosingGroup> groups;
  for (int level = kTopLevel; level >= 1; --level) {
    const Membership* group = find_group(parent.group_ids[level - 1]);
    if (group == nullptr || !group->is_ready) continue;
    groups.push_back({level, group->ownership.is_owner(), group->ownership.exports_children(),
                      find_exported_level(locator.get_ancestor(level), parent.group_ids)});
  }
  if (groups.empty() || groups.back().level != 1) return;
  for (const Export& item : select_exports(groups)) {
    const Prefix prefix = locator.get_ancestor(item.prefix_level);
    // An export keeps its scope. The exports that raised it usually end just before it does.
    const int scope_level = std::max(item.scope_level, find_exported_level(prefix, parent.group_ids));
    Route route = make_export_route(prefix, scope_level);
    const Membership* enclosing = find_group(parent.group_ids[item.prefix_level]);
    route.is_overlapping = enclosing != nullptr && enclosing->is_ready && enclosing->ownership.is_owner();
    exports_.emplace_back(scope_level == kGlobalLevel ? 0 : parent.group_ids[scope_level - 1],
                          std::move(route));
  }
}

void RouteOrigins::add_own_binding(const Binding& binding) {
  children_.emplace_back(binding.parent, Route{{DestinationKind::kChild, binding.position}, 0, self_});
  const Membership* parent = find_group(binding.parent);
  if (parent == nullptr || parent->level != 1) return;
  for (const GroupAddress& address : parent->addresses) add_exports(address, binding.position);
}

void RouteOrigins::add_group_binding(const Membership& group, const Binding& binding, bool has_moved,
                                     bool is_new_network) {
  if (!can_originate(group)) return;
  const std::uint32_t cost = get_origin_cost(group);
  if (binding.is_root()) {
    // Of several failed parts, one whose nodes have no other address needs the traffic most.
    networks_.push_back({binding.network_id, cost + (has_moved ? kFailedGroupCost / 2 : 0),
                         group.view.node_count, !group.routes.get_peers().empty(),
                         binding.is_sealed || is_new_network});
    return;
  }
  // Only holders export a prefix. Without them, the other parts of `group` would not learn that this one
  // attracts their packets.
  const std::uint32_t added_cost =
      cost < kFallbackCost && !group.is_holder() && !owns_all_ancestors(binding) ? kFallbackCost : 0;
  children_.emplace_back(binding.parent,
                         Route{{DestinationKind::kChild, binding.position}, cost + added_cost, group.id});
}

bool RouteOrigins::owns_all_ancestors(const Binding& binding) const {
  const Membership* parent = find_group(binding.parent);
  if (!has_exporting_group_ || parent == nullptr) return true;
  return std::ranges::all_of(parent->addresses, [&](const GroupAddress& address) {
    return std::ranges::all_of(address.group_ids, [&](GroupId id) {
      const Membership* ancestor = find_group(id);
      return ancestor == nullptr || ancestor->ownership.is_owner();
    });
  });
}

void RouteOrigins::add_former_root(const Membership& group, NetworkId network_id, const Membership& root) {
  if (!can_originate(group)) return;
  const HolderId holder =
      root.level == group.level + 1 ? group.id : derive_group_id(network_id, root.level - 1);
  children_.emplace_back(root.id, Route{{DestinationKind::kChild, 0}, get_origin_cost(group), holder});
}

void RouteOrigins::add_inherited_locator(const Membership& group, const Prefix& locator) {
  // Above level 1 this is a last resort, for a child whose members all restarted and have only inherited
  // routes.
  children_.emplace_back(group.id, Route{{DestinationKind::kChild, locator.get_position(group.level - 1)},
                                         group.level == 1 ? 0 : 2 * kFailedGroupCost,
                                         self_});
  for (const GroupAddress& address : group.addresses) {
    if (address.prefix == locator.get_ancestor(1)) add_exports(address, locator.get_position(0));
  }
}

void RouteOrigins::apply_origins(NetworkRoutes& network_routes) {
  network_routes.poll(networks_);
  // Of several origins for one destination, the cheapest counts.
  std::ranges::stable_sort(children_, {}, [](const auto& origin) {
    return std::tuple(origin.second.cost, origin.second.destination, ~origin.second.value);
  });
  for (auto& [id, group] : memberships_) {
    set_origins(group.routes, DestinationKind::kChild, id, children_);
    set_origins(group.routes, DestinationKind::kExport, id, exports_);
  }
  set_origins(global_routes_, DestinationKind::kExport, 0, exports_);
}

}  // namespace vento

#include "group/route_origins.hpp"

namespace vento {
namespace {

/// Ranks the failed parts of a group by their voters, so that all have a route, and a detour, to the first.
std::uint32_t get_failed_part_cost(const RouteScope& routes) {
  constexpr std::uint32_t kTieBreakCount = 16;
  const auto voters = routes.list_routes(DestinationKind::kVoter);
  const auto rank = (kMaxVoters - std::min(kMaxVoters, voters.size())) * kTieBreakCount +
                    (voters.empty() ? 0 : voters.front()->destination.id % kTieBreakCount);
  return kFailedGroupCost + static_cast<std::uint32_t>(rank) * kDrainPenalty;
}

bool is_cut_off_from_holders(const RouteScope& routes) {
  return !routes.has_quorum() &&
         std::ranges::all_of(routes.list_routes(DestinationKind::kChild),
                             [](const Route* route) { return route->cost >= kFailedGroupCost; });
}

std::uint32_t get_origin_cost(const Membership& group) {
  if (group.is_failed() || is_cut_off_from_holders(group.routes))
    return get_failed_part_cost(group.routes) + (group.is_draining ? kFailedGroupCost : 0);
  return group.is_draining || group.health == GroupHealth::kRecovering ? kDrainPenalty : 0;
}

// A failed part without holders would only attract the traffic of the other parts.
bool can_originate(const Membership& group) { return group.is_ready && !group.is_empty(); }

}  // namespace

void RouteOrigins::add_own_binding(const Binding& binding) {
  children_.emplace_back(binding.parent, Route{{DestinationKind::kChild, binding.position}, 0, self_});
}

void RouteOrigins::add_group_binding(const Membership& group, const Binding& binding, bool has_moved) {
  if (!can_originate(group)) return;
  const std::uint32_t cost = get_origin_cost(group);
  if (binding.is_root()) {
    // Of several failed parts, one whose nodes have no other address needs the traffic most.
    networks_.push_back({binding.network_id, cost + (has_moved ? kFailedGroupCost / 2 : 0),
                         group.view.node_count, !group.routes.get_peers().empty(), binding.is_sealed});
  } else {
    children_.emplace_back(binding.parent,
                           Route{{DestinationKind::kChild, binding.position}, cost, group.id});
  }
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
}

void RouteOrigins::apply_origins(std::map<GroupId, Membership>& memberships, NetworkRoutes& network_routes) {
  network_routes.poll(networks_);
  // Of several origins for one destination, the cheapest counts.
  std::ranges::sort(children_, {}, [](const auto& origin) {
    return std::tuple(origin.second.cost, origin.second.destination, ~origin.second.value);
  });
  std::vector<Route> selected;
  for (auto& [id, group] : memberships) {
    selected.clear();
    for (const auto& [parent, route] : children_) {
      if (parent == id &&
          std::ranges::find(selected, route.destination, &Route::destination) == selected.end())
        selected.push_back(route);
    }
    group.routes.set_origins(DestinationKind::kChild, selected);
  }
}

}  // namespace vento

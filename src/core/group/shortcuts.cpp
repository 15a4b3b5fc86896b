#include "group/shortcuts.hpp"

#include "group/export_route.hpp"
#include "group/gateway_routes.hpp"

namespace vento {
namespace {

// A leaf's packets pass its hub, which is a member of the same groups.
bool can_use_shortcuts(const RouteScope& global_routes) {
  return global_routes.has_gateway() && global_routes.get_peers().size() > 1 &&
         global_routes.find_route(kLegacyDestination) == nullptr;
}

// A prefix that a group is leaving may soon have another holder.
bool can_originate_shortcut(const Membership& group) {
  return group.level == 1 && group.is_ready && group.health == GroupHealth::kWorking &&
         group.ownership.is_owner() && !group.is_rerouting && !group.addresses.empty() &&
         !group.addresses.front().is_draining && !group.addresses.front().is_removing;
}

}  // namespace

void originate_shortcuts(RouteScope& global_routes, const std::map<GroupId, Membership>& memberships,
                         bool has_legacy_router) {
  std::vector<Route> origins;
  if (has_legacy_router) {
    origins.push_back({kLegacyDestination});
  } else if (can_use_shortcuts(global_routes)) {
    for (const auto& [id, group] : memberships) {
      // Without a third level, every node has a route to the group already.
      if (!can_originate_shortcut(group) || !memberships.contains(group.addresses.front().group_ids[2]))
        continue;
      origins.push_back(make_export_route(group.addresses.front().prefix, kGlobalLevel));
      origins.back().destination.kind = DestinationKind::kShortcut;
      origins.back().gateway_mask = UINT64_MAX;
    }
  }
  global_routes.set_origins(DestinationKind::kShortcut, origins);
}

std::vector<Shortcut> list_shortcuts(const RouteScope& global_routes) {
  std::vector<Shortcut> shortcuts;
  if (!can_use_shortcuts(global_routes)) return shortcuts;
  for (const DestinationKind kind : {DestinationKind::kGateway, DestinationKind::kShortcut}) {
    for (const Route* route : global_routes.list_routes(kind)) {
      if (route->next_hop == 0 || !route->is_short()) continue;
      const std::optional<Prefix> prefix = kind == DestinationKind::kGateway
                                               ? parse_gateway_locator(*route)
                                               : parse_global_export_route(*route);
      if (prefix) shortcuts.push_back({prefix->to_ipv6(), route});
    }
  }
  // A gateway that moves its offers has two destinations, and all nodes must follow the same one.
  std::ranges::sort(shortcuts, [](const Shortcut& first, const Shortcut& second) {
    return std::tie(first.prefix, first.route->destination) <
           std::tie(second.prefix, second.route->destination);
  });
  shortcuts.erase(std::ranges::unique(shortcuts, {}, &Shortcut::prefix).begin(), shortcuts.end());
  return shortcuts;
}

}  // namespace vento

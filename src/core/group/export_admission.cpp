#include "group/export_admission.hpp"

#include "group/export_route.hpp"

namespace vento {
namespace {

bool is_redundant_export(const std::map<GroupId, Membership>& memberships, const Route& route,
                         const std::optional<Prefix>& prefix) {
  if (!prefix) return false;
  return std::ranges::any_of(memberships, [&](const auto& entry) {
    const Membership& parent = entry.second;
    if (parent.level != prefix->level + 1 || !parent.is_forwarding() || !parent.ownership.is_owner() ||
        !parent.contains_locator(*prefix))
      return false;
    const Route* child =
        parent.routes.find_route({DestinationKind::kChild, prefix->get_position(prefix->level)});
    return child != nullptr && child->cost < kFallbackCost && (!child->is_suspect || route.is_suspect);
  });
}

}  // namespace

void admit_exports(std::map<GroupId, Membership>& memberships, RouteScope& global_routes) {
  global_routes.admit_exports([&](const Route& route) {
    return !is_redundant_export(memberships, route, parse_global_export_route(route));
  });
  for (auto& [id, group] : memberships) {
    group.routes.admit_exports([&, &addresses = group.addresses](const Route& route) {
      return addresses.empty() ||
             !is_redundant_export(memberships, route, parse_export_route(route, addresses.front().prefix));
    });
  }
}

}  // namespace vento

#include "group/route_deferral.hpp"

namespace vento {

GroupId find_merging_group(Context& context, const GroupHierarchy& groups, const Membership& ancestor) {
  const Instant end = ancestor.attach_time + kMergeDrainTime;
  if (context.now >= end) return 0;
  const auto enters_ancestor = [&](const Binding& binding) {
    const Membership* parent =
        binding.reason == MoveReason::kMerge ? groups.find_group(binding.parent) : nullptr;
    return parent != nullptr && contains(groups.list_ancestors(*parent), &ancestor);
  };
  for (const auto& [id, group] : groups.get_memberships()) {
    const auto& bindings = group.view.holder.bindings;
    if (group.level < ancestor.level && group.view.node_count >= kSmallNetworkSize && bindings.size() > 1 &&
        std::ranges::any_of(bindings, enters_ancestor) && !context.has_reached(end))
      return id;
  }
  return 0;
}

bool defers_routes(const GroupHierarchy& groups, const Membership& ancestor, NeighborId neighbor) {
  const Membership* mover = ancestor.merging_group != 0 ? groups.find_group(ancestor.merging_group) : nullptr;
  if (mover == nullptr) return false;
  const auto peer = ancestor.routes.get_peers().find(neighbor);
  const Route* anchor = mover->routes.find_route(kAnchorDestination);
  // A neighbor whose path to the coordinator leads through this node advertises none.
  return (peer == ancestor.routes.get_peers().end() || !peer->second.is_complete) && anchor != nullptr &&
         anchor->next_hop != neighbor && mover->routes.has_candidate(kAnchorDestination, neighbor);
}

}  // namespace vento

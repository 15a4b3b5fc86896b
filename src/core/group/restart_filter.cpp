#include "group/restart_filter.hpp"

namespace vento {
namespace {

/// A former next hop that has not returned this long after the last other neighbor is taken to be gone.
constexpr Duration kNextHopTimeout = 1s;
/// From the first neighbor on. It leaves time for a reclaim within kReclaimTimeout.
constexpr Duration kSynchronizationTimeout = 2s;

}  // namespace

bool have_next_hops_returned(const LinkLayer& links, const GroupSet& groups,
                             std::span<const KernelRoute> routes, bool requires_carrier) {
  const auto& summaries = groups.get_summaries();
  if (summaries.empty()) return false;
  std::set<std::pair<InterfaceIndex, Ipv6Address>> next_hops;
  for (const auto& [neighbor, summary] : summaries) {
    const NeighborInfo& info = links.get_neighbor(neighbor);
    next_hops.emplace(info.interface_index, info.address);
  }
  return std::ranges::all_of(routes, [&](const KernelRoute& route) {
    return route.interface_index == 0 || (requires_carrier && !links.has_interface(route.interface_index)) ||
           next_hops.contains({route.interface_index, route.gateway});
  });
}

RestartFilter::RestartFilter(Context& context, const LinkLayer& links, const GroupSet& groups,
                             std::vector<KernelRoute> inherited_routes)
    : context_(context),
      links_(links),
      groups_(groups),
      inherited_routes_(std::move(inherited_routes)),
      state_(inherited_routes_.empty() ? State::kFinished : State::kRejoining) {
  std::ranges::stable_sort(inherited_routes_, std::greater(), &KernelRoute::prefix);
}

bool RestartFilter::poll() {
  if (state_ == State::kFinished) return false;
  if (context_.has_reached(context_.start_time + kStaleRouteLifetime)) {
    state_ = State::kFinished;
    inherited_routes_ = {};
    return true;
  }
  const std::set<NeighborId> previous_peers = std::exchange(pending_peers_, {});
  for (const auto& [id, group] : groups_.get_memberships()) {
    if (group.is_ready) continue;
    for (const auto& [neighbor, peer] : group.routes.get_peers()) pending_peers_.insert(neighbor);
  }
  if (state_ != State::kRejoining || !has_rejoined()) return pending_peers_ != previous_peers;
  state_ = State::kLearning;
  return true;
}

bool RestartFilter::poll_synchronization() {
  const auto& summaries = groups_.get_summaries();
  contact_timer_.update(context_, !summaries.empty());
  if (state_ == State::kFinished || !groups_.has_inherited_locators() ||
      !groups_.get_own_state().bindings.empty() ||
      contact_timer_.has_lasted(context_, kSynchronizationTimeout))
    return false;
  return !have_next_hops_returned(links_, groups_, inherited_routes_, true) ||
         !std::ranges::all_of(summaries, [&](const auto& entry) {
           return has_all_routes(entry.first, entry.second) && !links_.get_neighbor(entry.first).is_unproven;
         });
}

// A neighbor that is synchronizing too has no group that is ready.
bool RestartFilter::has_all_routes(NeighborId neighbor, const NodeSummary& summary) const {
  const auto is_synchronized = [&](const RouteScope& routes) {
    return routes.get_peers().at(neighbor).is_synchronized;
  };
  return std::ranges::all_of(summary.memberships, [&](const MembershipSummary& other) {
    const Membership* group = groups_.find_group(other.id);
    return !other.is_ready || (is_synchronized(groups_.get_global_routes()) &&
                               (group == nullptr || is_synchronized(group->routes)));
  });
}

void RestartFilter::remove_next_hops(const std::set<PeerAddress>& next_hops) {
  std::erase_if(inherited_routes_, [&](const KernelRoute& route) {
    return next_hops.contains({route.interface_index, route.gateway});
  });
}

bool RestartFilter::has_rejoined() {
  const auto& summaries = groups_.get_summaries();
  if (std::exchange(neighbor_count_, summaries.size()) < summaries.size()) no_new_neighbor_timer_.reset();
  no_new_neighbor_timer_.update(context_, !summaries.empty());
  if (no_new_neighbor_timer_.has_lasted(context_, kNextHopTimeout)) return true;
  return pending_peers_.empty() && have_next_hops_returned(links_, groups_, inherited_routes_, false);
}

bool RestartFilter::has_new_prefix(const Membership& group, const Ipv6Prefix& prefix) const {
  const auto address = std::ranges::find(group.addresses, prefix,
                                         [](const GroupAddress& other) { return other.prefix.to_ipv6(); });
  if (address == group.addresses.end()) return false;
  if (group.is_founded_here && !group.view.holder.is_root() && address == group.addresses.begin())
    return true;
  const auto has_inherited_route = [&](const GroupAddress& other) {
    return std::ranges::any_of(inherited_routes_, [outer = other.prefix.to_ipv6()](const KernelRoute& route) {
      return outer.contains(route.prefix);
    });
  };
  return !has_inherited_route(*address) && std::ranges::any_of(group.addresses, has_inherited_route);
}

bool RestartFilter::is_postponed(const KernelRoute& route, NeighborId origin) const {
  if (state_ == State::kFinished || route.prefix.length == 128 || !kLocatorSpace.contains(route.prefix))
    return false;
  // No inherited route serves a new prefix, and the neighbors need a permit for it.
  if (std::ranges::any_of(groups_.get_memberships(),
                          [&](const auto& entry) { return has_new_prefix(entry.second, route.prefix); }))
    return false;
  // The members of a group that this node is rejoining may still forward through it.
  // If they did, the kernel has a route inside that group.
  const auto is_inside = [&](const KernelRoute& inherited) {
    return inherited.prefix != route.prefix && route.prefix.contains(inherited.prefix);
  };
  if (route.interface_index != 0 &&
      (!pending_peers_.contains(origin) || std::ranges::none_of(inherited_routes_, is_inside)))
    return false;
  // In descending order, the first match is the longest.
  const auto inherited = std::ranges::find_if(inherited_routes_, [&](const KernelRoute& candidate) {
    return kLocatorSpace.contains(candidate.prefix) && candidate.prefix.contains(route.prefix);
  });
  return inherited != inherited_routes_.end() && inherited->interface_index != 0;
}

}  // namespace vento

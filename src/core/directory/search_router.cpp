#include "directory/search_router.hpp"

#include "directory/limits.hpp"
#include "directory/rendezvous.hpp"

namespace vento {
namespace {

constexpr int kMaxQueriedNeighbors = 4;

}  // namespace

void SearchRouter::start_search(const Query& query) {
  // A former clone keeps its node ID until it restarts, and a search for clones has no second attempt.
  if (send_to_adjacent_owner(query) && query.attempt == 0 && query.target != query.requester) return;
  const auto routes = groups_.get_global_routes().list_routes(DestinationKind::kNetwork);
  std::size_t max_length = 0;
  for (const Route* route : routes) max_length = std::max(max_length, route->path.size());
  search_foreign_networks(query, routes, static_cast<std::uint8_t>(std::min(2 * max_length, kMaxPathLength)));
  search_network(query);
  search_nearby_groups(query);
}

void SearchRouter::search_foreign_networks(const Query& query, const std::vector<const Route*>& routes,
                                           std::uint8_t hop_limit) {
  std::map<NeighborId, std::vector<NetworkId>> networks;
  for (const Route* route : routes) {
    if (route->path.empty()) continue;
    if (hop_limit > 0 && std::ranges::count(routes, route->next_hop, &Route::next_hop) > 1) {
      networks[route->next_hop].push_back(route->destination.id);
    } else {
      forwarder_.send_search(route->path, Search{query, 0, Search::kWholeNetwork});
    }
  }
  for (auto& [neighbor, ids] : networks) {
    forwarder_.send_search({links_.get_neighbor(neighbor).incarnation},
                           Search{query, 0, 0, std::move(ids), static_cast<std::uint8_t>(hop_limit - 1)});
  }
}

void SearchRouter::forward_search(const Search& search) {
  if (const Membership* group = search.is_for_exporter ? find_own_group(groups_, 1) : nullptr)
    search_group(search.query, *group, true);
  // Two adjacent clones would otherwise pass it back and forth forever.
  if (search.level == Search::kOwner) return;
  send_to_adjacent_owner(search.query);
  std::vector<const Route*> routes;
  for (const NetworkId id : search.networks) {
    const Route* route = groups_.get_global_routes().find_route({DestinationKind::kNetwork, id});
    if (route != nullptr && !contains(routes, route)) routes.push_back(route);
  }
  search_foreign_networks(search.query, routes, search.hop_limit);
  const bool is_for_own_network =
      search.level == Search::kWholeNetwork ||
      std::ranges::any_of(routes, [](const Route* route) { return route->path.empty(); });
  if (search.level > 0 || is_for_own_network) search_exporters(search.query, groups_.get_global_routes());
  if (is_for_own_network) {
    if (const Membership* group = find_own_group(groups_, 1)) search_group(search.query, *group, true);
    search_network(search.query);
  } else if (const Membership* group = groups_.find_group(search.group);
             group != nullptr && group->level == search.level) {
    search_group(search.query, *group, true);
  }
}

// The route to a split group leads to one part only. Exports keep the locators of the others reachable.
void SearchRouter::search_exporters(const Query& query, const RouteScope& scope) {
  if (query.attempt < kFirstExtendedAttempt) return;
  const auto routes = scope.list_routes(DestinationKind::kExport);
  if (routes.empty()) return;
  // One exporter for each attempt at most doubles the searches that this node sends. The other nodes that
  // pass the attempt on start at other exports.
  const std::uint64_t offset = (query.nonce ^ self_) >> 8;
  const Path& path = routes[(offset + query.attempt) % routes.size()]->path;
  if (!path.empty())
    forwarder_.send_search(path, {.query = query, .level = Search::kOwner, .is_for_exporter = true});
}

bool SearchRouter::send_to_adjacent_owner(const Query& query) {
  const std::pair version(groups_.get_summary_version(), groups_.get_summaries().size());
  if (std::exchange(summary_version_, version) != version) {
    neighbors_.clear();
    for (const auto& [neighbor, summary] : groups_.get_summaries()) {
      const NeighborInfo& info = links_.get_neighbor(neighbor);
      neighbors_.emplace_back(to_stable_id(info.node_id), info.incarnation);
    }
  }
  bool has_sent = false;
  for (const auto& [id, incarnation] : neighbors_) {
    if (id != query.target) continue;
    forwarder_.send_search({incarnation}, Search{query, 0, Search::kOwner});
    has_sent = true;
  }
  return has_sent;
}

// The detour to a replica matters most where the path to the owner is short.
void SearchRouter::search_nearby_groups(const Query& query) {
  std::vector<GroupId> searched_groups;
  if (const Membership* group = find_own_group(groups_, 1)) {
    search_group(query, *group, true);
    searched_groups.push_back(group->id);
  }
  int neighbor_count = 0;
  for (const auto& [neighbor, summary] : groups_.get_summaries()) {
    if (summary.is_leaf) continue;
    if (++neighbor_count > kMaxQueriedNeighbors) break;
    Search search{query};
    for (const MembershipSummary& group : summary.memberships) {
      if (group.level != 1 || !group.is_preferred || contains(searched_groups, group.id)) continue;
      search = {query, group.id, group.level};
      searched_groups.push_back(group.id);
    }
    forwarder_.send_search({links_.get_neighbor(neighbor).incarnation}, search);
  }
}

void SearchRouter::search_network(const Query& query) {
  for (const auto& [id, group] : groups_.get_memberships()) {
    // A network whose root has level 1 has no home group. This node attracts its searches even after a move.
    const bool is_other_root = &group != find_own_group(groups_, 1) &&
                               std::ranges::any_of(group.view.holder.bindings, &Binding::is_root);
    if (group.level >= kHomeLevel || is_other_root) search_group(query, group, false);
  }
}

void SearchRouter::search_group(const Query& query, const Membership& group, bool includes_own_children) {
  const auto child_level = static_cast<std::uint8_t>(group.level - 1);
  if (group.level > 1) search_exporters(query, group.routes);
  if (group.level > kHomeLevel) {
    for (const Route* route : group.routes.list_routes(DestinationKind::kChild)) {
      if (includes_own_children || !route->path.empty())
        forwarder_.send_search(route->path, Search{query, route->value, child_level});
    }
    return;
  }
  if (group.level > 1) {
    for (const Route* route : select_searched_groups(group, query.target, query.attempt))
      forwarder_.send_search(route->path, Search{query, route->value, child_level});
  } else if (const auto replicas = select_holders(group, query.target); !replicas.empty()) {
    // Attempts alternate, because a replica may have died without its route being withdrawn yet.
    forwarder_.send_search(replicas[query.attempt % replicas.size()]->path, Search{query});
  }
}

}  // namespace vento

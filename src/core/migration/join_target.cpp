#include "migration/join_target.hpp"

namespace vento {
namespace {

bool is_saturated_link(const GroupSet& groups, const LinkLayer& links, NeighborId neighbor,
                       const MembershipSummary& group) {
  const NeighborInfo& info = links.get_neighbor(neighbor);
  // On a shared segment, a group per node would cost more than it saves.
  const auto shares_interface = [&](const auto& other) {
    return other.first != neighbor && links.get_neighbor(other.first).interface_index == info.interface_index;
  };
  return (is_saturated_slow_link(links, neighbor) || group.is_behind_saturated_link) &&
         std::ranges::none_of(groups.get_summaries(), shares_interface);
}

}  // namespace

std::optional<JoinTarget> select_join_target(const GroupSet& groups, const LinkLayer& links,
                                             NetworkId excluded_network, GroupId preferred_group,
                                             GroupId avoided_group, Duration max_round_trip) {
  std::optional<JoinTarget> best;
  if (groups.get_summary_index().get_greatest_network(excluded_network).id == 0) return best;
  std::tuple<NetworkRank, bool, bool, bool, bool, std::int64_t, bool, int> best_rank;
  for (const auto& [neighbor, summary] : groups.get_summaries()) {
    if (summary.network.id == 0 || summary.network.id == excluded_network) continue;
    const NeighborInfo& info = links.get_neighbor(neighbor);
    for (const MembershipSummary& group : summary.memberships) {
      if (group.level != 1 || !group.is_joinable || info.round_trip_time > max_round_trip) continue;
      // Two members of one network may have different node counts for a moment.
      const NetworkRank network =
          summary.network.id == std::get<0>(best_rank).id ? std::get<0>(best_rank) : summary.network;
      const decltype(best_rank) rank{network,
                                     group.id == preferred_group,
                                     !info.is_unproven && !info.is_marginal,
                                     group.free_slot_count > 0,
                                     group.id != avoided_group,
                                     -std::int64_t{info.cost},
                                     group.is_preferred,
                                     group.free_slot_count};
      if (best && rank <= best_rank) continue;
      best = {info.incarnation,
              &summary,
              &group,
              info.round_trip_time,
              info.interface_index,
              is_saturated_link(groups, links, neighbor, group),
              info.is_unproven};
      best_rank = rank;
    }
  }
  return best;
}

bool is_bottleneck(const GroupSet& groups, const LinkLayer& links, const JoinTarget& target) {
  // No further node can be behind a leaf, and the backlog of a hub makes its link look slow.
  if (target.summary->is_leaf && groups.get_join_backlog().is_active()) return false;
  return target.round_trip_time >= kSlowRoundTrip &&
         std::ranges::any_of(groups.get_summaries(), [&](const auto& neighbor) {
           const NeighborInfo& info = links.get_neighbor(neighbor.first);
           return neighbor.second.network.id != target.summary->network.id &&
                  info.interface_index != target.interface_index &&
                  4 * info.round_trip_time < target.round_trip_time;
         });
}

}  // namespace vento

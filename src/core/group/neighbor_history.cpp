#include "group/neighbor_history.hpp"

namespace vento {

std::optional<FormerMemberships> NeighborHistory::add_neighbor(const NeighborInfo& neighbor, Instant now) {
  const auto found = entries_.find(get_link_address(neighbor));
  if (found == entries_.end() || found->second.expiry <= now) return std::nullopt;
  Entry& entry = found->second;
  if (entry.memberships.incarnation == neighbor.incarnation) {
    entries_.erase(found);
    return std::nullopt;
  }
  // By now the groups have repaired the loss of the neighbor, which may also have left them.
  if (now > entry.loss_time + kMaxRepairHoldTime) entry.memberships.groups.clear();
  entry.memberships.has_outdated_routes = now > entry.loss_time + kRepairHoldTime;
  // The daemon may exit again before it has restored its memberships.
  entry.expiry = now + kStartupPeriod;
  return entry.memberships;
}

void NeighborHistory::remove_neighbor(const NeighborInfo& neighbor, const NodeSummary& summary,
                                      Instant remote_time, Instant now, Duration lifetime) {
  std::erase_if(entries_, [&](const auto& item) { return item.second.expiry <= now; });
  if (entries_.size() >= get_max_queue_length(summary.memberships.size())) return;
  Entry& entry = entries_[get_link_address(neighbor)];
  entry.memberships.incarnation = neighbor.incarnation;
  entry.loss_time = now;
  entry.expiry = now + lifetime;
  entry.memberships.clock = remote_time;
  auto& groups = entry.memberships.groups;

  for (const MembershipSummary& group : summary.memberships) {
    if (!group.is_detour && groups.size() < kMaxMemberships && !contains(groups, group.id))
      groups.push_back(group.id);
  }
}

}  // namespace vento

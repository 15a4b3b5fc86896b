#include "group/neighbor_history.hpp"

namespace vento {
namespace {

void add_former_group(std::vector<GroupId>& groups, GroupId id) {
  if (groups.size() < kMaxMemberships && !contains(groups, id)) groups.push_back(id);
}

}  // namespace

std::optional<FormerMemberships> NeighborHistory::add_neighbor(const NeighborInfo& neighbor, Instant now) {
  const auto found = entries_.find(get_link_address(neighbor));
  if (found == entries_.end() || found->second.expiry <= now) return find_by_node_id(neighbor, now);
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

std::optional<FormerMemberships> NeighborHistory::find_by_node_id(const NeighborInfo& neighbor,
                                                                  Instant now) const {
  FormerMemberships memberships;
  for (const auto& [address, entry] : entries_) {
    if (address.first != neighbor.interface_index || entry.node_id != neighbor.node_id ||
        entry.memberships.incarnation == neighbor.incarnation || now > entry.loss_time + kMaxRepairHoldTime)
      continue;
    memberships.clock = std::max(memberships.clock, entry.memberships.clock);
    for (const GroupId id : entry.memberships.groups) add_former_group(memberships.groups, id);
  }
  if (memberships.groups.empty()) return std::nullopt;
  return memberships;
}

void NeighborHistory::remove_neighbor(const NeighborInfo& neighbor, const NodeSummary& summary,
                                      Instant remote_time, Instant now, Duration lifetime) {
  std::erase_if(entries_, [&](const auto& item) { return item.second.expiry <= now; });
  if (entries_.size() >= get_max_queue_length(summary.memberships.size())) return;
  Entry& entry = entries_[get_link_address(neighbor)];
  entry.memberships.incarnation = neighbor.incarnation;
  entry.node_id = neighbor.node_id;
  entry.loss_time = now;
  entry.expiry = now + lifetime;
  entry.memberships.clock = remote_time;
  for (const MembershipSummary& group : summary.memberships) {
    if (!group.is_detour) add_former_group(entry.memberships.groups, group.id);
  }
}

}  // namespace vento

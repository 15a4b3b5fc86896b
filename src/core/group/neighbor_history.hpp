// The groups that each lost neighbor was a member of. When its daemon restarts, it learns from this list
// which groups it may have connected.
#pragma once

#include <map>

#include "group/group_view.hpp"
#include "link/link_types.hpp"

namespace vento {

using LinkAddress = std::pair<InterfaceIndex, MacAddress>;

inline LinkAddress get_link_address(const NeighborInfo& neighbor) {
  return {neighbor.interface_index, neighbor.mac_address};
}

struct FormerMemberships {
  std::vector<GroupId> groups;
  /// The clock of that daemon in its last message. A neighbor that was cut off or paused has an older list.
  Instant clock{};
  Incarnation incarnation = 0;
  /// The sender lost that daemon over a hold ago, so nodes may have renumbered since.
  bool has_outdated_routes = false;

  [[nodiscard]] bool is_valid() const { return groups.size() <= kMaxMemberships; }
  VENTO_FIELDS(groups, clock, incarnation, has_outdated_routes)
};

class NeighborHistory {
 public:
  /// Returns the groups of the previous daemon at the address of `neighbor`, if one is known.
  std::optional<FormerMemberships> add_neighbor(const NeighborInfo& neighbor, Instant now);
  /// Returns the groups of recently lost daemons with the node ID of `neighbor` on its interface, for a node
  /// whose MAC address changes in a reboot. They may have been clones, so the result names no incarnation.
  [[nodiscard]] std::optional<FormerMemberships> find_by_node_id(const NeighborInfo& neighbor,
                                                                 Instant now) const;
  /// Keeps the groups in `summary` for `lifetime`.
  void remove_neighbor(const NeighborInfo& neighbor, const NodeSummary& summary, Instant remote_time,
                       Instant now, Duration lifetime);

 private:
  struct Entry {
    FormerMemberships memberships;
    NodeId node_id = 0;
    Instant loss_time{};
    Instant expiry{};
  };

  /// By MAC address, because a node that has lost its state has another node ID.
  std::map<LinkAddress, Entry> entries_;
};

}  // namespace vento

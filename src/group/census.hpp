// A census is a wave that finds the connected parts of a group and counts the nodes in each.
//
// It refers to a time in the recent past, and also crosses the nodes that have left the group since. The
// moves that repair a split therefore do not change its result. A detour, or any other identity that has
// attached since, carries the wave but connects no parts.
#pragma once

#include <map>

#include "group/membership.hpp"

namespace vento {

struct CensusPart {
  /// The nodes at which the wave started or entered the part.
  std::vector<Incarnation> entry_nodes;
  /// The nodes that had a slot in or below the group at the time of the census, and those that have one now.
  std::uint32_t former_count = 0;
  std::uint32_t node_count = 0;
  /// The working children that have a node in the part.
  std::vector<Position> positions;

  bool operator==(const CensusPart&) const = default;
  VENTO_FIELDS(entry_nodes, former_count, node_count, positions)
};

/// Adds `part` to `parts`, and unites those that share an entry node. Keeps the kMaxCensusParts largest.
void merge_part(std::vector<CensusPart>& parts, CensusPart part);

/// When this node was a member of each group and had a slot there, for kMaxCensusAge after it has left.
class MembershipHistory {
 public:
  /// Call when the node gains or loses its last slot in or below `group`.
  void set_holder(GroupId group, bool is_holder, Instant time);
  void record_departure(GroupId group, Instant entry_time, Instant now);

  [[nodiscard]] bool was_holder_at(GroupId group, Instant time) const;
  /// Considers only memberships that have ended.
  [[nodiscard]] bool was_member_at(GroupId group, Instant time) const;

 private:
  struct Entry {
    Instant holder_start = kNever;
    Instant holder_end = Instant::min();
    Instant entry_time = kNever;
    Instant departure_time = Instant::min();
  };

  std::map<GroupId, Entry> entries_;
};

}  // namespace vento

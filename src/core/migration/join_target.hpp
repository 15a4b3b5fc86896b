// Selects the neighbor and the group through which a node enters another network.
#pragma once

#include "group/group_set.hpp"

namespace vento {

/// A neighbor, and a group that can be joined through it.
struct JoinTarget {
  Incarnation neighbor = 0;
  const NodeSummary* summary = nullptr;
  const MembershipSummary* group = nullptr;
  Duration round_trip_time{};
  InterfaceIndex interface_index = 0;
  /// User traffic saturates the link, so only a whole group crosses it. Inside a level-1 group, the link
  /// would carry the join, the route and the renewals of each node.
  bool is_saturated = false;
  bool is_unproven = false;
};

/// Returns whether the link to `target` is slow, and much slower than one to a neighbor outside its network.
/// Neighbors on the same interface do not count: their round trips differ by the time spent in one shared
/// queue.
bool is_bottleneck(const GroupSet& groups, const LinkLayer& links, const JoinTarget& target);

/// Returns the best level-1 group in the greatest adjacent network other than `excluded_network`.
/// `preferred_group` wins within its network, and `avoided_group` loses.
std::optional<JoinTarget> select_join_target(const GroupSet& groups, const LinkLayer& links,
                                             NetworkId excluded_network, GroupId preferred_group,
                                             GroupId avoided_group,
                                             Duration max_round_trip = Duration::max());

}  // namespace vento

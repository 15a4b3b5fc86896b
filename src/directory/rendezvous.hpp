// Rendezvous hashing over the reachable children of a group. It hashes their IDs and not their positions, so
// renumbering moves no record, and a child that appears or disappears moves only its own share.
#pragma once

#include "directory/record.hpp"
#include "group/group_set.hpp"

namespace vento {

/// Returns the routes to at most kReplicaCount distinct children of `group`, best first.
std::vector<const Route*> select_replicas(const Membership& group, StableId id);

/// Returns the group of `level` that holds this node's preferred locator, or null.
const Membership* find_own_group(const GroupSet& groups, int level);

}  // namespace vento

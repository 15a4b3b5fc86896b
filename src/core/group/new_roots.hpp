// Makes the members of a root join a group that was founded above it as soon as a neighbor is ready in it.
//
// The view that names a new root may be delayed, or never arrive if the old root is split. The members of the
// old root would meanwhile have no route to its siblings, and would answer their waves.
#pragma once

#include "group/group_set.hpp"

namespace vento {

/// Attaches to the groups of `neighbor` that were founded above a root of this node.
void attach_new_roots(GroupSet& groups, const NodeSummary& neighbor);
/// Keeps the memberships that attach_new_roots added above `group`.
void imply_new_roots(GroupHierarchy& groups, const Membership& group);
/// Returns the lowest group above the root `binding` that the binding's view does not name yet, or null.
const Membership* find_new_root(const GroupHierarchy& groups, const Binding& binding, int holder_level);

}  // namespace vento

// Lets the members of a large merging group exchange the routes of their new ancestors only along a tree
// until the merge is over. Otherwise a hub would read them from each of its routers, several times, before
// it could answer the announcement.
//
// The tree is that of the group's anchor routes. Its root, the coordinator, has the routes from the path of
// the grant. A link that has begun its exchange is never deferred, so no neighbor keeps a stale route.
#pragma once

#include "group/group_hierarchy.hpp"

namespace vento {

/// Returns the large group whose merge has made this node a member of `ancestor` within kMergeDrainTime, or
/// 0.
GroupId find_merging_group(Context& context, const GroupHierarchy& groups, const Membership& ancestor);

/// Returns whether `neighbor` gets no routes of `ancestor` from this node yet.
bool defers_routes(const GroupHierarchy& groups, const Membership& ancestor, NeighborId neighbor);

}  // namespace vento

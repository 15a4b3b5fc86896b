// Decides which exports a node installs and advertises.
//
// A part exports its children as soon as it lacks the quorum, even if its only way out is the link that
// leads back to the owner: a suspect link, or one that has just returned. Such an export ends at the first
// owner of the enclosing group that reaches the child itself. The nodes beyond follow the group's prefix.
// An admission lasts as long as the route, so that the end of a suspicion withdraws nothing early.
#pragma once

#include "group/membership.hpp"

namespace vento {

/// Admits each export in any scope, unless a route to a child of an owned group is as good.
void admit_exports(std::map<GroupId, Membership>& memberships, RouteScope& global_routes);

}  // namespace vento

// Decides when this node may forward in a group, and when that group has failed.
#pragma once

#include "group/group_set.hpp"

namespace vento {

/// Sets `group.is_ready` and starts to export its routes, once they and its prefixes are known.
void update_readiness(Context& context, const GroupSet& groups, Membership& group);
/// Updates `group.health` and the timers that it depends on.
void update_failure(Context& context, const GroupSet& groups, Membership& group);

}  // namespace vento

// The kExport routes. Each names its prefix relative to the scope, so a move of the scope needs no update.
#pragma once

#include "group/export_rule.hpp"
#include "routing/route_scope.hpp"

namespace vento {

/// Returns the route by which a node originates `prefix` in its enclosing scope of `scope_level`.
Route make_export_route(const Prefix& prefix, int scope_level);
/// Returns the prefix that `route` names in a group with the prefix `scope`, or no value if it is malformed.
std::optional<Prefix> parse_export_route(const Route& route, const Prefix& scope);
/// The same for a route in the global scope.
std::optional<Prefix> parse_global_export_route(const Route& route);

}  // namespace vento

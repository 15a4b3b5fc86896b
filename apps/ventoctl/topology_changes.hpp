// What has gone or degraded between two collections of the topology.
#pragma once

#include "control/json.hpp"

namespace vento {

/// Adds the nodes and links that only `baseline` has to `graph`, with the property "is_gone". Also adds the
/// array "changes", with routers first. Each has "change", "router_id", "neighbor_id", "before" and "now".
void merge_baseline(Json& graph, const Json& baseline);
/// Returns the changes of a result of merge_baseline, with the names of their routers.
Json describe_changes(const Json& graph);

}  // namespace vento

// The graph of the whole mesh, as NetJSON and as a page.
#pragma once

#include "control/json.hpp"

namespace vento {

/// Waits for the daemon's collection, with progress on standard error. Returns a NetJSON NetworkGraph with
/// one link per direction. A node that did not reply has the property "has_replied": false.
Json collect_topology(const std::string& socket_path);
/// Writes `graph`, a result of collect_topology, as a replay page of one instant.
void write_topology_page(const Json& graph, const std::string& path);

}  // namespace vento

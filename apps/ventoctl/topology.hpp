// The graph of the whole mesh, as NetJSON and as a page.
#pragma once

#include "control/json.hpp"

namespace vento {

/// Routers that started from one state file share a node ID until they restart.
class GraphIdAllocator {
 public:
  /// Returns `node_id`, with a suffix if an earlier call had it too.
  Json allocate_id(const Json& node_id);

 private:
  std::map<Json, int> router_counts_;
};

/// Waits for the daemon's collection, with progress on standard error. Returns a NetJSON NetworkGraph with
/// one link per direction. A node that did not reply has the property "has_replied": false.
Json collect_topology(const std::string& socket_path);
/// Writes `graph`, a result of collect_topology, as a replay page of one instant.
void write_topology_page(const Json& graph, const std::string& path);

}  // namespace vento

// The graph of the whole mesh, as NetJSON.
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
/// Reads a saved result of collect_topology. Throws std::invalid_argument that names `option`.
Json load_topology(const char* option, const std::string& path);

/// Returns a property of a node or link, or null. A collection of release 0.3.0 lacks most.
Json get_property(const Json& item, const char* name);
bool has_replied(const Json& node);
/// Returns the index of each node by its ID.
std::map<Json, std::size_t> index_nodes(const Json& graph);
/// Returns the name of each node, or its unique name if others share that.
std::vector<std::string> list_labels(const Json& graph);

}  // namespace vento

// The graph of the whole mesh as a page.
#pragma once

#include "control/json.hpp"

namespace vento {

/// Writes `graph`, a result of collect_topology or merge_baseline, as a replay page of one instant.
void write_topology_page(Json graph, const std::string& path);

}  // namespace vento

// The graph of the whole mesh in the Prometheus text format.
#pragma once

#include "control/json.hpp"

namespace vento {

/// Prints `graph`, a result of collect_topology or merge_baseline, to standard output. The text of a large
/// mesh has megabytes, and is never held whole.
void print_mesh_metrics(const Json& graph);

}  // namespace vento

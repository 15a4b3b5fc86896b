// The state of simulated nodes as text. Reading it does not change the run.
#pragma once

#include <set>

#include "sim/mesh.hpp"

namespace vento::sim {

/// Returns the status, neighbors and routes of the nodes with the scenario IDs `node_ids`; all if it is
/// empty.
std::string format_state_dump(Mesh& mesh, const std::set<std::int64_t>& node_ids);

/// Returns one indented line, after a newline, for each reason for which nodes wait for a locator.
std::string describe_waiting_joins(const Mesh& mesh);

}  // namespace vento::sim

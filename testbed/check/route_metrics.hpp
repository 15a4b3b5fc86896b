// Report fields about the final routes and addresses.
#pragma once

#include "check/checker.hpp"
#include "check/mesh_state.hpp"

namespace vento {

/// Writes `route_count_mean`, `route_count_max`, `stretch_mean` and `levels_in_use`.
void write_route_metrics(const MeshState& mesh, Report& report);
/// Writes `airtime_stretch_mean` and `gateway_airtime_stretch_mean`.
void write_airtime_metrics(const MeshState& mesh, Report& report);

}  // namespace vento

// The peak profile: routers' CPUs, shared sectors, gateways and the evening's traffic, applied to a finished
// scenario. docs/simulator.md lists its values.
#pragma once

#include "base/random.hpp"
#include "scenario/scenario.hpp"

namespace vento::sim {

/// Keeps the topology and the flows of `scenario`, and delays its events until the new flows have started.
void apply_peak_profile(Scenario& scenario, Random& random);

/// Draws `gateway_count` gateways from the tenth of the nodes with the most links. Throws InputError if there
/// are fewer nodes.
void add_hub_gateways(Scenario& scenario, std::size_t gateway_count, Random& random);

/// Sets `background_percent` on the tenth of the rate-limited links and shared segments that carry the most
/// flow packets on shortest paths. Links that start down, such as bridges, carry none.
void add_background_load(Scenario& scenario, double percent);

}  // namespace vento::sim

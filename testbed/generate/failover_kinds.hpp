// The scenario kinds that measure how fast traffic recovers from faults. See scenario_kinds.hpp.
#pragma once

#include "generate/scenario_kinds.hpp"

namespace vento::sim {

/// Large hubs lose power in turn. The ends of every flow stay physically connected.
Scenario build_hub_reboots(const GeneratorOptions& options, Random& random);
/// Leaves that are the targets of flows lose power at once, and most return at another neighbor.
Scenario build_endpoint_reboots(const GeneratorOptions& options, Random& random);
/// The largest hub loses power once.
Scenario build_hub_return(const GeneratorOptions& options, Random& random);
/// The redundant links that the most flows cross fail in turn.
Scenario build_link_faults(const GeneratorOptions& options, Random& random);
/// Nodes reboot and links flap at random times.
Scenario build_radio_churn(const GeneratorOptions& options, Random& random);

}  // namespace vento::sim

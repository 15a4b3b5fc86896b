// Random faults, each with the events that undo it.
#pragma once

#include "generate/scenario_edits.hpp"
#include "sim/settings.hpp"

namespace vento::sim {

/// Both return events in time order, the first at `at`. A tenth of the faults are permanent.
std::vector<ScenarioEvent> draw_node_fault(const RunInput& input, const NodeList& nodes, Duration at,
                                           Random& random);
std::vector<ScenarioEvent> draw_link_fault(const RunInput& input, LinkList links, Duration at,
                                           Random& random);

}  // namespace vento::sim

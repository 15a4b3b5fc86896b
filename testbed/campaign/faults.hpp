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

/// Pauses `nodes` in turn for longer than the timeout of a move step. A pause that ends an adjacency
/// fails a wave, whose repetition then waits for the next paused node.
std::vector<ScenarioEvent> draw_overlapping_pauses(const NodeList& nodes, Duration at, Random& random);
/// Kills and starts `node` one to five times. The last outage may outlast the move.
std::vector<ScenarioEvent> draw_repeated_restarts(NodeIndex node, Duration at, Random& random);
/// Restarts `node` at once, and kills it again before it may have replaced its inherited locators.
std::vector<ScenarioEvent> draw_interrupted_restart(NodeIndex node, Duration at, Random& random);

}  // namespace vento::sim

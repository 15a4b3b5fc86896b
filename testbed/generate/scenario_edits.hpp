// The steps from which generated scenarios are assembled.
#pragma once

#include <set>

#include "generate/graph.hpp"
#include "scenario/scenario.hpp"

namespace vento::sim {

using NodeList = std::vector<NodeIndex>;
using LinkList = std::vector<DirectedLink>;

NodeList list_all_nodes(const Scenario& scenario);
/// Returns the graph of all nodes and links, whether up or down. Edge i is link i.
Graph extract_graph(const Scenario& scenario);
/// Returns `node_count` connected nodes at the periphery of the component of `start`, or all of the
/// component.
NodeList find_peripheral_region(const Scenario& scenario, NodeIndex start, std::size_t node_count);
/// Returns the links that are the operand of an event.
std::set<LinkIndex> list_changed_links(const Scenario& scenario);
/// Returns the links with exactly one end in `region`, directed outwards.
LinkList find_boundary_links(const Scenario& scenario, const NodeList& region);

/// Appends `graph` under unused node IDs and returns the new nodes.
NodeList add_graph(Scenario& scenario, const Graph& graph);
DirectedLink add_link(Scenario& scenario, const ScenarioLink& link);
/// Adds flows among `nodes`. A few targets get most flows, and rates vary from 0.25 to 2.5 times
/// `mean_rate_pps`.
void add_uneven_flows(Scenario& scenario, const NodeList& nodes, std::size_t flow_count, double mean_rate_pps,
                      Random& random);

/// All three insert after the events of the same or an earlier time, and skip an operation without targets.
void add_event(Scenario& scenario, ScenarioEvent event);
void add_node_event(Scenario& scenario, Duration at, OperationKind kind, NodeList nodes);
void add_link_event(Scenario& scenario, Duration at, OperationKind kind, LinkList links,
                    bool one_way = false);

}  // namespace vento::sim

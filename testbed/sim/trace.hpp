// Record entries as readable lines: time, node and change.
#pragma once

#include <set>

#include "sim/mesh.hpp"

namespace vento::sim {

struct TraceFilter {
  /// Scenario node IDs; empty for all nodes. Operations are always shown.
  std::set<std::int64_t> node_ids;
  bool includes_routes = false;
};

/// Returns one line with its newline, or an empty string for an entry that the trace omits.
std::string format_trace_line(Mesh& mesh, const RecordEntry& entry, const TraceFilter& filter);

std::string format_ids(std::span<const std::uint64_t> ids);
/// Returns "via node ID" for the peer on the interface `index`, or "unreachable" for index 0.
std::string format_next_hop(Mesh& mesh, NodeIndex node, InterfaceIndex index);

}  // namespace vento::sim

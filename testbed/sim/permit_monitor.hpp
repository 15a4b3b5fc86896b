// Checks the invariant of the permits on each hop, also where its violation has not caused a loop: the next
// hop has a route for the same prefix, with a lower rank.
#pragma once

#include <map>

#include "routing/permitted_hop.hpp"
#include "sim/mesh.hpp"

namespace vento::sim {

struct DaemonHops {
  std::int64_t scenario_id = 0;
  /// Sorted by prefix.
  std::vector<PermittedHop> hops;
  /// The daemons whose permits this one still has to remember.
  std::vector<Incarnation> neighbors;
};

std::map<Incarnation, DaemonHops> collect_hops(const Mesh& mesh);
/// Returns a description of the first violation, or an empty string.
std::string find_permit_violation(const std::map<Incarnation, DaemonHops>& daemons);

}  // namespace vento::sim

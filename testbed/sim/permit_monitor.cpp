#include "sim/permit_monitor.hpp"

#include <fmt/format.h>

namespace vento::sim {

std::map<Incarnation, DaemonHops> collect_hops(const Mesh& mesh) {
  std::map<Incarnation, DaemonHops> daemons;
  for (NodeIndex index = 0; index < mesh.get_hosts().size(); ++index) {
    const Host& host = mesh.get_hosts()[index];
    if (!host.is_running()) continue;
    Node& node = *host.get_node();
    DaemonHops& daemon = daemons[node.get_incarnation()];
    daemon = {mesh.get_scenario().nodes[index].id, node.list_permitted_hops()};
    for (const NeighborStatus& neighbor : node.get_link_layer().get_neighbors())
      daemon.neighbors.push_back(neighbor.info.incarnation);
  }
  return daemons;
}

std::string find_permit_violation(const std::map<Incarnation, DaemonHops>& daemons) {
  for (const auto& [incarnation, user] : daemons) {
    for (const PermittedHop& hop : user.hops) {
      const auto next = daemons.find(hop.next_hop);
      if (hop.rank == kInfiniteRank || next == daemons.end() ||
          std::ranges::count(next->second.neighbors, incarnation) == 0)
        continue;
      const std::vector<PermittedHop>& hops = next->second.hops;
      const auto next_hop = std::ranges::lower_bound(hops, hop.prefix, {}, &PermittedHop::prefix);
      const bool has_route = next_hop != hops.end() && next_hop->prefix == hop.prefix;
      if (has_route && (next_hop->rank < hop.rank || next_hop->is_renewing)) continue;
      return fmt::format("node {} forwards {} with rank {} to node {}, which has {}", user.scenario_id,
                         format_prefix(hop.prefix), hop.rank, next->second.scenario_id,
                         has_route ? fmt::format("rank {}", next_hop->rank) : "no route for that prefix");
    }
  }
  return {};
}

}  // namespace vento::sim

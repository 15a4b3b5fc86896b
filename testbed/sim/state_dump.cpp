#include "sim/state_dump.hpp"

#include <fmt/format.h>

#include <map>

#include "scenario/json_field.hpp"
#include "sim/trace.hpp"

namespace vento::sim {
namespace {

constexpr std::array kStateNames{"exited", "running", "paused", "stopping"};

std::string format_status(const NodeStatus& status) {
  std::string text =
      fmt::format("  node_id {:016x} incarnation {:016x}\n", status.node_id, status.incarnation);
  if (!status.join_delay_reason.empty()) text += fmt::format("  join waits: {}\n", status.join_delay_reason);
  for (const IdentityStatus& identity : status.connectivity_identities) {
    text += fmt::format("  identity level {} {} groups {} connects {}\n", identity.level, identity.state,
                        format_ids(identity.group_ids), format_ids(identity.connected_nodes));
  }
  for (const MigrationStatus& migration : status.migrations) {
    text += fmt::format("  migration level {} mover {:016x} to {:016x} step {}: {}\n", migration.level,
                        migration.mover_id, migration.destination_group_id, migration.step, migration.reason);
  }
  for (const CommitteeStatus& committee : status.committees) {
    text += fmt::format("  committee level {} group {:016x} {}, {} voters, {} held slots\n", committee.level,
                        committee.group_id, committee.is_coordinator ? "coordinator" : "voter",
                        committee.voter_count, committee.held_slot_count);
  }
  return text;
}

std::string format_host(Mesh& mesh, NodeIndex index) {
  const Host& host = mesh.get_host(index);
  std::string text = fmt::format("node {} {}\n", mesh.get_scenario().nodes[index].id,
                                 kStateNames.at(static_cast<std::size_t>(host.get_state())));
  std::map<Ipv6Prefix, std::uint32_t> route_costs;
  if (Node* node = host.get_node()) {
    text += format_status(node->get_status());
    for (const NeighborStatus& neighbor : node->get_link_layer().get_neighbors()) {
      text += fmt::format("  neighbor {} {} cost {}, {} bytes queued\n", neighbor.id,
                          format_next_hop(mesh, index, neighbor.info.interface_index), neighbor.info.cost,
                          neighbor.queued_byte_count);
    }
    for (const RouteStatus& status : node->get_routes()) route_costs[status.route.prefix] = status.cost;
  }
  for (const Locator& locator : host.get_kernel().get_locators()) {
    text += fmt::format("  locator {} {}, expires in {:.1f} s, groups {}\n", format_address(locator.address),
                        locator.preferred ? "preferred" : "deprecated",
                        to_seconds(locator.deadline - host.get_local_time()), format_ids(locator.group_ids));
  }
  for (const KernelRoute& route : host.get_kernel().get_routes()) {
    const auto cost = route_costs.extract(route.prefix);
    text += fmt::format("  route {} {} {}\n", format_prefix(route.prefix),
                        format_next_hop(mesh, index, route.interface_index),
                        cost ? fmt::format("cost {}", cost.mapped()) : "only in the kernel");
  }
  for (const auto& [prefix, cost] : route_costs)
    text += fmt::format("  route {} cost {} not in the kernel\n", format_prefix(prefix), cost);
  return text;
}

}  // namespace

std::string format_state_dump(Mesh& mesh, const std::set<std::int64_t>& node_ids) {
  std::string text = fmt::format("state at t={:.6f} s\n", to_seconds(mesh.get_time()));
  for (NodeIndex index = 0; index < mesh.get_hosts().size(); ++index) {
    if (node_ids.empty() || node_ids.contains(mesh.get_scenario().nodes[index].id))
      text += format_host(mesh, index);
  }
  return text;
}

std::string describe_waiting_joins(const Mesh& mesh) {
  constexpr std::size_t kMaxListedCount = 8;
  std::map<std::string, std::vector<std::int64_t>> node_ids_by_reason;
  for (NodeIndex index = 0; index < mesh.get_hosts().size(); ++index) {
    const Host& host = mesh.get_hosts()[index];
    if (!host.is_running() || !host.get_kernel().get_locators().empty()) continue;
    node_ids_by_reason[host.get_node()->get_status().join_delay_reason].push_back(
        mesh.get_scenario().nodes[index].id);
  }
  std::string text;
  for (const auto& [reason, ids] : node_ids_by_reason) {
    text += fmt::format("\n  {} without a locator, such as node {}: {}", ids.size(),
                        fmt::join(std::span(ids).first(std::min(ids.size(), kMaxListedCount)), ", "), reason);
  }
  return text;
}

}  // namespace vento::sim

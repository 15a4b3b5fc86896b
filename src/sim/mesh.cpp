#include "sim/mesh.hpp"

namespace vento::sim {

Mesh::Mesh(const RunInput& input)
    : input_(input), network_(input.scenario, input.settings.seed, scheduler_, recorder_) {
  for (NodeIndex node = 0; node < input.scenario.nodes.size(); ++node) {
    hosts_.emplace_back(node, input, scheduler_, recorder_, network_);
  }
}

void Mesh::start_hosts() {
  for (NodeIndex node = 0; node < hosts_.size(); ++node) {
    for (InterfaceIndex index = 1; index <= network_.get_interface_count(node); ++index) {
      recorder_.record_entry(InterfaceEntry{node, index, network_.get_port(node, index).link});
    }
    if (!input_.scenario.nodes[node].up) continue;
    Random random =
        derive_random(input_.settings.seed, RandomStream::kStartTime, input_.scenario.nodes[node].id);
    scheduler_.schedule_action(Duration(random.draw_below(kStartInterval.count())),
                               [this, node] { hosts_[node].apply_operation(OperationKind::kStart); });
  }
}

void Mesh::apply_operation(const Operation& operation) {
  recorder_.record_entry(operation);
  if (is_link_operation(operation.kind)) {
    network_.apply_operation(operation);
    return;
  }
  for (const NodeIndex node : operation.nodes) {
    hosts_[node].apply_operation(operation.kind, hosts_[operation.nodes.front()].get_disk());
  }
}

}  // namespace vento::sim

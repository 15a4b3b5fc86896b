#include "sim/mesh.hpp"

namespace vento::sim {
namespace {

Duration get_min_link_latency(const Scenario& scenario) {
  Duration latency = 1s;
  for (const ScenarioLink& link : scenario.links)
    latency = std::min(latency, ModelInterface::get_latency(link));
  return latency;
}

}  // namespace

Mesh::Mesh(const RunInput& input)
    : input_(input),
      executor_(input.settings.thread_count, get_min_link_latency(input.scenario)),
      network_(input.scenario, input.settings.seed, executor_) {
  network_.set_stall_time(input.settings.link_stall_time);
  for (NodeIndex node = 0; node < input.scenario.nodes.size(); ++node) {
    hosts_.emplace_back(node, input, executor_.get_scheduler(node), executor_.get_recorder(node), network_);
  }
}

void Mesh::start_hosts() {
  for (NodeIndex node = 0; node < hosts_.size(); ++node) {
    for (InterfaceIndex index = 1; index <= network_.get_interface_count(node); ++index) {
      get_recorder().record_entry(InterfaceEntry{node, index, network_.get_port(node, index).link});
    }
    if (!input_.scenario.nodes[node].up) continue;
    Random random =
        derive_random(input_.settings.seed, RandomStream::kStartTime, input_.scenario.nodes[node].id);
    get_scheduler().schedule_action(Duration(random.draw_below(kStartInterval.count())),
                                    [this, node] { hosts_[node].apply_operation(OperationKind::kStart); });
  }
}

void Mesh::apply_operation(const Operation& operation) {
  get_recorder().record_entry(operation);
  if (is_link_operation(operation.kind)) {
    network_.apply_operation(operation);
    return;
  }
  for (const NodeIndex node : operation.nodes) {
    hosts_[node].apply_operation(operation.kind, hosts_[operation.nodes.front()].get_disk());
  }
}

}  // namespace vento::sim

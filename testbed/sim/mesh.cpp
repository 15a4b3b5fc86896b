#include "sim/mesh.hpp"

#include <boost/pending/disjoint_sets.hpp>

namespace vento::sim {
namespace {

Duration get_min_link_latency(const Scenario& scenario) {
  Duration latency = 1s;
  for (const ScenarioLink& link : scenario.links)
    latency = std::min(latency, ModelInterface::get_latency(link));
  return latency;
}

/// The nodes of a shared segment use its medium without a delay, so they get one key.
std::vector<NodeIndex> assign_shard_keys(const Scenario& scenario) {
  std::map<std::uint32_t, std::optional<NodeIndex>> first_members;
  for (const ScenarioSegment& segment : scenario.segments) first_members.try_emplace(segment.id);
  boost::disjoint_sets_with_storage<> sets(scenario.nodes.size());
  for (const ScenarioLink& link : scenario.links) {
    const auto entry = first_members.find(link.segment);
    if (entry == first_members.end()) continue;
    const NodeIndex first_member = entry->second.emplace(entry->second.value_or(link.source));
    sets.union_set(first_member, link.source);
    sets.union_set(first_member, link.target);
  }
  std::vector<NodeIndex> keys(scenario.nodes.size());
  for (NodeIndex node = 0; node < keys.size(); ++node) keys[node] = sets.find_set(node);
  return keys;
}

}  // namespace

Mesh::Mesh(const RunInput& input)
    : input_(input),
      executor_(input.settings.thread_count, get_min_link_latency(input.scenario),
                assign_shard_keys(input.scenario)),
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
  Operation immediate = operation;
  std::erase_if(immediate.nodes, [&](NodeIndex node) { return hosts_[node].defers_entry(operation.kind); });
  if (!immediate.nodes.empty() || operation.nodes.empty()) get_recorder().record_entry(std::move(immediate));
  if (is_link_operation(operation.kind)) {
    network_.apply_operation(operation);
    return;
  }
  for (const NodeIndex node : operation.nodes) {
    hosts_[node].apply_operation(operation.kind, hosts_[operation.nodes.front()].get_disk());
  }
}

}  // namespace vento::sim

#include "campaign/fault_injector.hpp"

#include <set>

#include "campaign/faults.hpp"
#include "generate/sampling.hpp"
#include "generate/scenario_kinds.hpp"

namespace vento::sim {
namespace {

NodeList find_running_nodes(const Mesh& mesh, const std::function<bool(const NodeStatus&)>& matches) {
  NodeList nodes;
  for (NodeIndex node = 0; node < mesh.get_hosts().size(); ++node) {
    const Host& host = mesh.get_hosts()[node];
    if (host.is_running() && matches(host.get_node()->get_status())) nodes.push_back(node);
  }
  return nodes;
}

}  // namespace

FaultInjector::FaultInjector(Trial trial, Simulation& simulation, InjectionHandler handle_injection)
    : trial_(std::move(trial)),
      simulation_(simulation),
      handle_injection_(std::move(handle_injection)),
      random_(derive_random(trial_.input.settings.seed, RandomStream::kFaults)) {
  simulation.get_mesh().get_recorder().add_observer([this](const RecordEntry& entry) {
    const auto* event = std::get_if<EventEntry>(&entry.body);
    if (event != nullptr && event->kind == "move_step" && simulation_.get_time_zero())
      handle_move_step(*event);
  });
}

void FaultInjector::handle_move_step(const EventEntry& event) {
  const Duration offset = simulation_.get_mesh().get_time() - *simulation_.get_time_zero();
  std::erase_if(trial_.aimed_faults, [&](const AimedFault& fault) {
    return offset >= fault.armed_at && event.detail.starts_with(fault.step) &&
           inject_fault(fault, event.node, offset + fault.delay);
  });
}

bool FaultInjector::inject_fault(const AimedFault& fault, NodeIndex mover, Duration at) {
  const NodeList targets = find_targets(fault.target, mover);
  if (targets.empty()) return false;
  Scenario& scenario = trial_.input.scenario;
  for (const ScenarioEvent& event :
       draw_node_fault(trial_.input, {draw_element(random_, targets)}, at, random_)) {
    simulation_.schedule_event(event);
    add_event(scenario, event);
  }
  scenario.duration = get_default_duration(scenario);
  simulation_.set_duration(scenario.duration);
  handle_injection_(fault, trial_.input);
  return true;
}

NodeList FaultInjector::find_targets(FaultTarget target, NodeIndex mover) const {
  Mesh& mesh = simulation_.get_mesh();
  const NodeStatus mover_status = mesh.get_host(mover).get_node()->get_status();
  std::set<GroupId> group_ids;
  switch (target) {
    case FaultTarget::kMover:
      return {mover};
    case FaultTarget::kMoverNeighbor:
      return build_adjacency_lists(extract_graph(mesh.get_scenario()))[mover];
    case FaultTarget::kWaitingNode:
      return find_running_nodes(mesh, [](const NodeStatus& status) { return status.locators.empty(); });
    case FaultTarget::kSourceCoordinator:
      for (const Locator& locator : mover_status.locators)
        group_ids.insert(locator.group_ids.begin(), locator.group_ids.end());
      break;
    case FaultTarget::kDestinationCoordinator:
      for (const MigrationStatus& migration : mover_status.migrations)
        group_ids.insert(migration.destination_group_id);
      break;
  }
  return find_running_nodes(mesh, [&](const NodeStatus& status) {
    return std::ranges::any_of(status.committees, [&](const CommitteeStatus& committee) {
      return committee.is_coordinator && group_ids.contains(committee.group_id);
    });
  });
}

}  // namespace vento::sim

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
  const std::vector<ScenarioEvent>& events = trial_.input.scenario.events;
  trial_.input.settings.max_merge_time = events.empty() ? Duration{} : events.back().at;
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
           event.value >= fault.min_level && inject_fault(fault, event, offset + fault.delay);
  });
}

bool FaultInjector::inject_fault(const AimedFault& fault, const EventEntry& step, Duration at) {
  const NodeList targets = find_targets(fault.target, step);
  if (targets.empty()) return false;
  Scenario& scenario = trial_.input.scenario;
  for (const ScenarioEvent& event : draw_events(fault.pattern, targets, at)) {
    simulation_.schedule_event(event);
    add_event(scenario, event);
  }
  scenario.duration = get_default_duration(scenario);
  simulation_.set_duration(scenario.duration);
  handle_injection_(fault, trial_.input);
  return true;
}

std::vector<ScenarioEvent> FaultInjector::draw_events(FaultPattern pattern, const NodeList& targets,
                                                      Duration at) {
  switch (pattern) {
    case FaultPattern::kOverlappingPauses:
      return draw_overlapping_pauses(targets, at, random_);
    case FaultPattern::kRepeatedRestarts:
      return draw_repeated_restarts(draw_element(random_, targets), at, random_);
    case FaultPattern::kInterruptedRestart:
      return draw_interrupted_restart(draw_element(random_, targets), at, random_);
    case FaultPattern::kIsolation:
      return draw_link_fault(trial_.input, find_boundary_links(trial_.input.scenario, targets), at, random_);
    case FaultPattern::kSingle:
      break;
  }
  return draw_node_fault(trial_.input, {draw_element(random_, targets)}, at, random_);
}

NodeList FaultInjector::find_targets(FaultTarget target, const EventEntry& step) const {
  const NodeIndex mover = step.node;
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
    case FaultTarget::kSourceMember:
    case FaultTarget::kSourceNonVoter:
      for (const Locator& locator : mover_status.locators)
        group_ids.insert(locator.group_ids.at(std::max<std::int64_t>(step.value, 1) - 1));
      break;
    case FaultTarget::kDestinationMember:
    case FaultTarget::kDestinationCoordinator:
      for (const MigrationStatus& migration : mover_status.migrations)
        group_ids.insert(migration.destination_group_id);
      break;
  }
  return find_running_nodes(mesh, [&](const NodeStatus& status) {
    if (target == FaultTarget::kSourceNonVoter && !status.committees.empty()) return false;
    if (target != FaultTarget::kSourceCoordinator && target != FaultTarget::kDestinationCoordinator) {
      return std::ranges::any_of(status.locators, [&](const Locator& locator) {
        return std::ranges::find_first_of(locator.group_ids, group_ids) != locator.group_ids.end();
      });
    }
    return std::ranges::any_of(status.committees, [&](const CommitteeStatus& committee) {
      return committee.is_coordinator && group_ids.contains(committee.group_id);
    });
  });
}

}  // namespace vento::sim

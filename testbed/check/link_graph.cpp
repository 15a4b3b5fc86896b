#include "check/link_graph.hpp"

namespace vento {

LinkGraph::LinkGraph(const Scenario& scenario) : scenario_(scenario), edges_(scenario.nodes.size()) {
  for (LinkIndex index = 0; index < scenario.links.size(); ++index) {
    const ScenarioLink& link = scenario.links[index];
    edges_[link.source].push_back({link.target, index});
    edges_[link.target].push_back({link.source, index});
    const bool is_up = link.up && link.loss_percent < 100;
    directions_.push_back({is_up, is_up});
  }
}

bool LinkGraph::apply_operation(const Operation& operation, DirectedLink link) {
  auto& directions = directions_[link.link];
  const auto previous = directions;
  if (operation.one_way) {
    directions[get_direction(link)] = false;
  } else {
    directions.fill(operation.kind == OperationKind::kLinkUp &&
                    scenario_.links[link.link].loss_percent < 100);
  }
  return directions != previous;
}

}  // namespace vento

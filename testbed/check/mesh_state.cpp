#include "check/mesh_state.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <unordered_set>
#include <utility>

namespace vento {
namespace {

/// Truncates a walk that has looped at the first repeated node.
void truncate_loop(Walk& walk) {
  walk.outcome = WalkOutcome::kLoop;
  std::unordered_set<NodeIndex> senders;
  const auto repeated =
      std::ranges::find_if(walk.hops, [&](DirectedLink hop) { return !senders.insert(hop.sender).second; });
  if (repeated != walk.hops.end()) walk.last_node = repeated->sender;
  walk.hops.erase(repeated, walk.hops.end());
}

}  // namespace

MeshState::MeshState(const Scenario& scenario)
    : scenario_(scenario),
      graph_(scenario),
      nodes_(scenario.nodes.size()),
      components_(graph_, [this](NodeIndex node, PartLabel /*previous*/, PartLabel current) {
        nodes_[node].component = current;
        relabeled_nodes_.push_back(node);
      }) {
  for (NodeIndex node = 0; node < nodes_.size(); ++node) {
    if (scenario.nodes[node].up) set_daemon_state(node, ObservedState::kRunning, 0s);
  }
}

void MeshState::set_daemon_state(NodeIndex node, ObservedState state, Duration now) {
  nodes_[node].is_restarting |= nodes_[node].state == ObservedState::kStopped;
  nodes_[node].state = state;
  nodes_[node].state_change_time = now;
  if (state == ObservedState::kPoweredOff) nodes_[node].kernel = {};
  update_membership(node);
}

bool MeshState::apply_link_operation(const Operation& operation, DirectedLink link) {
  if (!graph_.apply_operation(operation, link)) return false;
  const ScenarioLink& ends = scenario_.links[link.link];
  components_.update_link(ends.source, ends.target, graph_.is_two_way(link.link));
  return true;
}

void MeshState::update_membership(NodeIndex node) {
  const bool is_exempt = scenario_.may_exhaust && get_kernel(node).get_locators().empty();
  components_.set_membership(node, is_running(node) && !is_exempt);
}

void MeshState::propagate_fault_times() {
  std::unordered_map<PartLabel, Duration> fault_times;
  for (const NodeState& node : nodes_) {
    Duration& time = fault_times.try_emplace(node.component, kDistantPast).first->second;
    time = std::max(time, node.last_fault_time);
  }
  // With may_exhaust, a running node outside the true graph may enter any component without an operation.
  Duration latest_time = kDistantPast;
  for (const auto& [component, time] : fault_times) latest_time = std::max(latest_time, time);
  fault_times[kNoPart] = latest_time;
  for (NodeState& node : nodes_) {
    if (node.state == ObservedState::kRunning) node.last_fault_time = fault_times.at(node.component);
  }
}

std::vector<NodeIndex> MeshState::take_relabeled_nodes() { return std::exchange(relabeled_nodes_, {}); }

std::optional<NodeIndex> MeshState::find_receiver(DirectedLink link) const {
  if (link.link == kNoLink || !graph_.can_send(link)) return std::nullopt;
  const NodeIndex receiver = scenario_.links[link.link].get_peer(link.sender);
  if (nodes_[receiver].state == ObservedState::kPoweredOff) return std::nullopt;
  return receiver;
}

Walk MeshState::walk_routes(NodeIndex source, PrefixKey address) const {
  Walk walk{WalkOutcome::kDelivered, source};
  LoopDetector loop_detector;
  while (!get_kernel(walk.last_node).is_inside(address)) {
    if (loop_detector.add_node(walk.last_node)) {
      truncate_loop(walk);
      break;
    }
    const DirectedLink hop{get_kernel(walk.last_node).find_link(address), walk.last_node};
    const auto receiver = find_receiver(hop);
    if (!receiver) {
      walk.outcome = hop.link == kNoLink ? WalkOutcome::kNoRoute : WalkOutcome::kLinkFailed;
      break;
    }
    walk.hops.push_back(hop);
    walk.last_node = *receiver;
  }
  return walk;
}

bool MeshState::can_reach(NodeIndex source, NodeIndex target) const {
  return std::ranges::any_of(get_kernel(target).get_locators(), [&](const auto& locator) {
    const Walk walk = walk_routes(source, locator.address);
    return walk.outcome == WalkOutcome::kDelivered && walk.last_node == target;
  });
}

bool MeshState::has_failed_hop(const Walk& walk) const {
  return walk.outcome == WalkOutcome::kLinkFailed || std::ranges::any_of(walk.hops, [&](DirectedLink hop) {
           const ScenarioLink& link = scenario_.links[hop.link];
           return !is_running(link.source) || !is_running(link.target) || !graph_.is_two_way(hop.link);
         });
}

bool MeshState::has_fault_on_path(NodeIndex source, NodeIndex target) const {
  const auto is_restarting = [this](NodeIndex node) { return nodes_[node].is_restarting; };
  if (is_restarting(source) || is_restarting(target)) return true;
  return std::ranges::any_of(get_kernel(target).get_locators(), [&](const auto& locator) {
    const Walk walk = walk_routes(source, locator.address);
    return has_failed_hop(walk) || is_restarting(walk.last_node) ||
           std::ranges::any_of(walk.hops, is_restarting, &DirectedLink::sender);
  });
}

std::string MeshState::describe_walk(NodeIndex source, PrefixKey address) const {
  // In the order of WalkOutcome.
  constexpr std::array kOutcomeNames{"is delivered", "has no route", "uses a failed link", "loops"};
  const Walk walk = walk_routes(source, address);
  const auto format_node = [&](NodeIndex node) {
    return fmt::format("{}{}", get_id(node), is_running(node) ? "" : " (not running)");
  };
  std::string path;
  for (const DirectedLink hop : walk.hops) path += format_node(hop.sender) + " > ";
  path += format_node(walk.last_node);
  if (walk.outcome == WalkOutcome::kLinkFailed) {
    const LinkIndex link = get_kernel(walk.last_node).find_link(address);
    path += ", next hop " + format_node(scenario_.links[link].get_peer(walk.last_node));
  }
  return fmt::format("the walk to {} {}: {}", address.to_string(),
                     kOutcomeNames.at(static_cast<std::size_t>(walk.outcome)), path);
}

std::string MeshState::describe_flow(const ScenarioFlow& flow, bool is_stable) const {
  return fmt::format("the flow from node {} to {}node {}", get_id(flow.source),
                     is_stable ? "the stable address of " : "", get_id(flow.target));
}

std::string MeshState::describe_walks(NodeIndex source, NodeIndex target) const {
  if (uses_probes_only_) return "the daemon has no kernel routes to walk";
  std::vector<std::string> walks;
  for (const auto& locator : get_kernel(target).get_locators())
    walks.push_back(describe_walk(source, locator.address));
  if (walks.empty()) return fmt::format("node {} has no locator", get_id(target));
  return fmt::format("{}", fmt::join(walks, "; "));
}

}  // namespace vento

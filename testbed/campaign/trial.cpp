#include "campaign/trial.hpp"

#include "campaign/faults.hpp"
#include "generate/radio_links.hpp"
#include "generate/sampling.hpp"
#include "generate/scenario_kinds.hpp"

namespace vento::sim {
namespace {

using enum OperationKind;

/// Joins, merges and faults begin within this time after time 0.
constexpr Duration kActiveInterval = 40s;
constexpr std::size_t kFlowCount = 3;
constexpr double kFlowRatePps = 20;
constexpr double kInternetRatePps = 2;
constexpr double kLargeMeshPercent = 5;
constexpr std::uint32_t kMinLargeMeshNodeCount = 200;
constexpr std::uint32_t kMaxLargeMeshNodeCount = 500;
constexpr std::array<std::string_view, 5> kMoveSteps{"attach", "commit", "announce", "confirm", "switch"};

Settings draw_settings(std::uint64_t seed, Random& random) {
  constexpr std::array<GroupSizes, 6> kGroupSizeChoices{kDefaultGroupSizes, {8, 8, 8, 8, 8, 8},
                                                        {4, 4, 4, 4, 4, 4}, {4, 4, 4, 4, 4, 4},
                                                        {6, 3, 4, 4, 4, 4}, {4, 4, 4, 1, 1, 1}};
  return {.seed = seed,
          .group_sizes = draw_element(random, kGroupSizeChoices),
          .lease_duration = draw_element(random, std::array{20s, 30s, 60s, 300s}),
          .max_expiry_delay = draw_element(random, std::array{0s, 0s, 1s, 7s})};
}

void impair_link(ScenarioLink& link, Random& random) {
  link.rate_kbit = draw_element(random, std::array{0, 0, 256, 2000});
  link.delay_ms = draw_element(random, std::array{1, 5, 25, 60});
  link.loss_percent = draw_element(random, std::array{0, 0, 1, 5, 10});
  link.multicast_loss_percent = draw_element(random, std::array{0, 0, 10, 40});
  link.reorder_percent = draw_element(random, std::array{0, 0, 10});
  link.duplicate_percent = draw_element(random, std::array{0, 0, 5});
}

/// Adds `min_island_count` to three islands, and the bridges that merge them.
void add_islands(Scenario& scenario, std::uint32_t node_count, std::uint32_t min_island_count,
                 Random& random) {
  constexpr std::array kShapes{Shape::kHubs,   Shape::kHubs,     Shape::kDense, Shape::kDense,
                               Shape::kLeaves, Shape::kRooftops, Shape::kStar};
  for (std::uint32_t island_count =
           std::max(min_island_count, draw_element(random, std::array{1U, 1U, 2U, 3U}));
       island_count > 0; --island_count) {
    const std::uint32_t size =
        island_count == 1 ? node_count : draw_between(random, 1, node_count - island_count + 1);
    node_count -= size;
    const NodeList nodes = add_graph(scenario, generate_graph(draw_element(random, kShapes), size, random));
    if (nodes.front() == 0) continue;
    const DirectedLink bridge =
        add_link(scenario, {draw_between(random, 0, nodes.front() - 1), draw_element(random, nodes), false});
    add_link_event(scenario, draw_duration(random, 0s, kActiveInterval), kLinkUp, {bridge});
  }
}

/// Adds links that close cycles later, so that connectivity identities can retire.
void add_bypass_links(Scenario& scenario, Random& random) {
  for (std::uint32_t count = draw_between(random, 0, 3); count > 0; --count) {
    const NodeIndex source = random.draw_below(scenario.nodes.size());
    const NodeIndex target = random.draw_below(scenario.nodes.size());
    if (search_breadth_first(build_adjacency_lists(extract_graph(scenario)), source).distances[target] < 2)
      continue;
    const DirectedLink link = add_link(scenario, {source, target, false});
    add_link_event(scenario, draw_duration(random, 0s, kActiveInterval), kLinkUp, {link});
  }
}

/// Returns the nodes that still run from the beginning.
NodeList add_late_starts(Scenario& scenario, Random& random) {
  const double late_percent = draw_element(random, std::array{0, 15, 30, 60});
  const Duration spread = draw_element(random, std::array<Duration, 3>{100ms, 2s, kActiveInterval});
  const Duration begin = draw_duration(random, 0s, kActiveInterval - spread);
  NodeList initial_nodes{0};
  for (NodeIndex node = 1; node < scenario.nodes.size(); ++node) {
    scenario.nodes[node].up = !draw_chance(random, late_percent);
    if (scenario.nodes[node].up) {
      initial_nodes.push_back(node);
    } else {
      add_node_event(scenario, begin + draw_duration(random, 0s, spread), kStart, {node});
    }
  }
  return initial_nodes;
}

std::vector<ScenarioEvent> draw_timed_fault(const RunInput& input, Random& random) {
  const Scenario& scenario = input.scenario;
  const Duration at = draw_duration(random, 0s, kActiveInterval);
  if (draw_chance(random, 30)) {
    const LinkIndex link = random.draw_below(scenario.links.size());
    return draw_link_fault(input, {{link, scenario.links[link].source}}, at, random);
  }
  const NodeIndex node = random.draw_below(scenario.nodes.size());
  if (draw_chance(random, 70)) return draw_node_fault(input, {node}, at, random);
  return draw_node_fault(
      input, find_peripheral_region(scenario, node, draw_between(random, 2, scenario.nodes.size() / 2)), at,
      random);
}

AimedFault draw_aimed_fault(const Scenario& scenario, Random& random) {
  return {draw_element(random, kMoveSteps),
          draw_chance(random, 50) ? 0s : draw_element(random, scenario.events).at,
          draw_element(random, std::array<Duration, 5>{1us, 1us, 300us, 3ms, 50ms}),
          draw_element(random, std::array{FaultTarget::kMover, FaultTarget::kMover,
                                          FaultTarget::kMoverNeighbor, FaultTarget::kSourceCoordinator,
                                          FaultTarget::kDestinationCoordinator, FaultTarget::kWaitingNode})};
}

void add_radio_links(Scenario& scenario, Random& random) {
  const std::size_t node_count = scenario.nodes.size();
  if (draw_chance(random, 40))
    add_segments(scenario, draw_between(random, 1, 1 + node_count / 20), draw_between(random, 3, 12), random);
  apply_radio_profile(scenario, random);
  if (draw_chance(random, 50))
    add_marginal_links(scenario, draw_between(random, 1, 1 + node_count / 7), random);
}

void add_slow_cpus(Scenario& scenario, Random& random) {
  // Four times what a busy neighbor costs, so that every node could keep up.
  constexpr double kMinMipsPerNeighbor = 4;
  const AdjacencyLists adjacency = build_adjacency_lists(extract_graph(scenario));
  const double slow_percent = draw_element(random, std::array{5, 30, 100});
  for (NodeIndex node = 0; node < scenario.nodes.size(); ++node) {
    const double cpu_mips = draw_chance(random, slow_percent)
                                ? draw_element(random, std::array{15, 40, 100})
                                : draw_element(random, std::array{250, 400, 10'000});
    scenario.nodes[node].cpu_mips =
        std::max(cpu_mips, kMinMipsPerNeighbor * static_cast<double>(adjacency[node].size()));
  }
  for (std::uint32_t id = std::ranges::max(scenario.links, {}, &ScenarioLink::segment).segment; id > 0; --id)
    scenario.segments.push_back({id, 1000.0 * draw_between(random, 15, 150)});
}

void add_gateway_faults(RunInput& input, Random& random) {
  Scenario& scenario = input.scenario;
  // A node without a locator has no Internet.
  if (input.settings.group_sizes.back() == 1) input.settings.group_sizes = kDefaultGroupSizes;
  for (std::uint32_t count = draw_between(random, 1, 4); count > 0; --count)
    scenario.nodes[random.draw_below(scenario.nodes.size())].is_gateway = true;
  for (NodeIndex node = 0; node < scenario.nodes.size(); ++node) {
    if (!scenario.nodes[node].is_gateway && draw_chance(random, 50))
      scenario.flows.push_back(
          {node, node, kInternetRatePps, draw_duration(random, 0s, kActiveInterval), true});
  }
  for (std::uint32_t count = draw_between(random, 1, 3); count > 0; --count) {
    const NodeIndex gateway = draw_element(random, list_gateways(scenario));
    const Duration at = draw_duration(random, 0s, kActiveInterval);
    for (ScenarioEvent& event : draw_node_fault(input, {gateway}, at, random))
      add_event(scenario, std::move(event));
  }
}

void add_move_faults(Trial& trial, TrialKind kind, Random& random) {
  using enum FaultTarget;
  using enum FaultPattern;
  const bool targets_revocations = kind == TrialKind::kMoveRestarts && draw_chance(random, 50);
  // A slow link prolongs every wave, so that a restart fits between two steps.
  for (ScenarioLink& link : trial.input.scenario.links) {
    if (draw_chance(random, targets_revocations ? 25 : 10))
      link.delay_ms = draw_element(random, std::array{100, 300});
  }
  if (targets_revocations) {
    // A revocation follows the drain of a group, and needs the confirmation of every other member.
    for (Duration armed_at{}; armed_at < 60s; armed_at += 5s) {
      trial.aimed_faults.push_back(
          {"switch", armed_at, draw_duration(random, 1s, 5s), kSourceMember, kInterruptedRestart, 1});
    }
    return;
  }
  for (std::uint32_t count = draw_between(random, 1, 2); count > 0; --count) {
    const std::string_view step = draw_element(random, kMoveSteps);
    const int min_level = draw_chance(random, 75) ? 1 : 0;
    const auto add_fault = [&](FaultPattern pattern, FaultTarget target, Duration max_delay) {
      trial.aimed_faults.push_back(
          {step, 0s, 1us + draw_duration(random, 0s, max_delay), target, pattern, min_level});
    };
    add_fault(kRepeatedRestarts, kSourceMember, 4s);
    if (kind == TrialKind::kMoveRestarts) {
      add_fault(kRepeatedRestarts, kSourceMember, 4s);
      add_fault(kRepeatedRestarts, draw_element(random, std::array{kMover, kSourceMember}), 1s);
      continue;
    }
    add_fault(kOverlappingPauses,
              draw_element(random, std::array{kSourceNonVoter, kSourceNonVoter, kSourceMember,
                                              kDestinationMember, kMoverNeighbor}),
              1us);
    if (draw_chance(random, 50)) add_fault(kIsolation, kSourceMember, 10s);
  }
}

}  // namespace

Trial draw_trial(std::uint64_t seed, std::uint32_t max_node_count, TrialKind kind) {
  const bool targets_moves = kind == TrialKind::kMoveTimeouts || kind == TrialKind::kMoveRestarts;
  Random random(seed);
  Trial trial{{{}, draw_settings(seed, random)}, {}};
  Scenario& scenario = trial.input.scenario;
  const bool is_large = kind == TrialKind::kRadio && draw_chance(random, kLargeMeshPercent);
  if (is_large) {
    max_node_count = std::max(max_node_count, kMaxLargeMeshNodeCount);
    trial.input.settings.group_sizes = kDefaultGroupSizes;
  }
  add_islands(scenario,
              draw_between(random, is_large ? kMinLargeMeshNodeCount : kMinTrialNodeCount, max_node_count),
              targets_moves ? 2 : 1, random);
  add_bypass_links(scenario, random);
  const bool has_radio_links =
      kind == TrialKind::kRadio || kind == TrialKind::kSlowCpus || kind == TrialKind::kGateways;
  const double impaired_percent = has_radio_links ? 0 : draw_element(random, std::array{0, 0, 10, 50});
  for (ScenarioLink& link : scenario.links) {
    if (draw_chance(random, impaired_percent)) impair_link(link, random);
  }
  if (has_radio_links) add_radio_links(scenario, random);
  if (kind == TrialKind::kSlowCpus) add_slow_cpus(scenario, random);
  const NodeList initial_nodes = add_late_starts(scenario, random);
  add_uneven_flows(scenario, initial_nodes, kFlowCount, kFlowRatePps, random);
  // A later `restore_state` brings back this state, stale by then.
  add_node_event(scenario, 0s, kSnapshotState, initial_nodes);
  for (std::uint32_t count = draw_between(random, 0, 5); count > 0; --count) {
    for (ScenarioEvent& event : draw_timed_fault(trial.input, random)) add_event(scenario, std::move(event));
  }
  for (std::uint32_t count = draw_between(random, 0, 3); count > 0; --count) {
    trial.aimed_faults.push_back(draw_aimed_fault(scenario, random));
  }
  if (kind == TrialKind::kGateways) add_gateway_faults(trial.input, random);
  if (targets_moves) add_move_faults(trial, kind, random);
  if (kind == TrialKind::kFailedRemovals)
    trial.input.settings.max_removal_delay = draw_element(random, std::array<Duration, 3>{200ms, 5s, 40s});
  scenario.may_exhaust = trial.input.settings.group_sizes.back() == 1;
  scenario.duration = get_default_duration(scenario);
  return trial;
}

}  // namespace vento::sim

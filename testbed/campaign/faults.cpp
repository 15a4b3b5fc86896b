#include "campaign/faults.hpp"

#include "generate/sampling.hpp"
#include "protocol/constants.hpp"

namespace vento::sim {
namespace {

using enum OperationKind;

constexpr double kPermanentPercent = 10;

Duration draw_outage(const Settings& settings, Random& random) {
  // The last range ends after the expiry of the lease, either before or after the reuse of the slot.
  const std::array<std::pair<Duration, Duration>, 5> ranges{
      {{1ms, 500ms},
       {500ms, 5s},
       {5s, 30s},
       {15s, 45s},
       {settings.lease_duration, settings.lease_duration + 45s}}};
  const auto [minimum, maximum] = draw_element(random, ranges);
  return draw_duration(random, minimum, maximum);
}

}  // namespace

std::vector<ScenarioEvent> draw_link_fault(const RunInput& input, LinkList links, Duration at,
                                           Random& random) {
  if (links.empty()) return {};
  if (draw_chance(random, 50)) {
    for (DirectedLink& link : links) link.sender = input.scenario.links[link.link].get_peer(link.sender);
  }
  const OperationKind kind = draw_chance(random, 40) ? kLinkDown : kLinkCut;
  std::vector<ScenarioEvent> events{{at, {kind, {}, links, kind == kLinkCut && draw_chance(random, 30)}}};
  if (!draw_chance(random, kPermanentPercent))
    events.push_back({at + draw_outage(input.settings, random), {kLinkUp, {}, links}});
  return events;
}

std::vector<ScenarioEvent> draw_node_fault(const RunInput& input, const NodeList& nodes, Duration at,
                                           Random& random) {
  const OperationKind kind =
      draw_element(random, std::array{kKill, kKill, kPause, kPause, kStop, kPowerOff, kLinkCut, kLinkCut});
  if (kind == kLinkCut) return draw_link_fault(input, find_boundary_links(input.scenario, nodes), at, random);
  std::vector<ScenarioEvent> events{{at, {kind, nodes}}};
  if (draw_chance(random, kPermanentPercent)) return events;

  const Duration repair_time = at + draw_outage(input.settings, random);
  if (kind != kPause && draw_chance(random, 50)) {
    Operation damage{draw_element(random, std::array{kWipeState, kRestoreState, kCorruptState, kCloneState}),
                     nodes};
    if (damage.kind == kCloneState) {
      const NodeIndex source = random.draw_below(input.scenario.nodes.size());
      std::erase(damage.nodes, source);
      damage.nodes.insert(damage.nodes.begin(), source);
    }
    if (damage.kind != kCloneState || damage.nodes.size() > 1) events.push_back({repair_time, damage});
  }
  events.push_back({repair_time, {kind == kPause ? kResume : kStart, nodes}});
  return events;
}

std::vector<ScenarioEvent> draw_overlapping_pauses(const NodeList& nodes, Duration at, Random& random) {
  // The steps of a merge have three times the timeout.
  const Duration end = at + kMoveTimeout * draw_element(random, std::array{2, 4});
  const Duration pause_time = draw_duration(random, 4s, 14s);
  const Duration interval =
      std::max(draw_duration(random, 2s, pause_time * 3 / 4), Duration(pause_time / std::ssize(nodes) + 1ms));
  std::vector<ScenarioEvent> events;
  for (std::size_t index = random.draw_below(nodes.size()); at < end; at += interval, ++index) {
    const NodeIndex node = nodes[index % nodes.size()];
    events.push_back({at, {kPause, {node}}});
    events.push_back({at + pause_time, {kResume, {node}}});
  }
  return events;
}

std::vector<ScenarioEvent> draw_repeated_restarts(NodeIndex node, Duration at, Random& random) {
  const Duration max_interval = draw_element(random, std::array<Duration, 3>{100ms, 700ms, 2s});
  std::vector<ScenarioEvent> events;
  for (std::uint32_t count = draw_between(random, 1, 5); count > 0; --count) {
    events.push_back({at, {kKill, {node}}});
    at += draw_duration(random, 1ms, count == 1 && draw_chance(random, 30) ? 30s : max_interval);
    if (draw_chance(random, 20)) events.push_back({at, {kWipeState, {node}}});
    events.push_back({at, {kStart, {node}}});
    at += draw_duration(random, 1ms, max_interval);
  }
  return events;
}

std::vector<ScenarioEvent> draw_interrupted_restart(NodeIndex node, Duration at, Random& random) {
  const Duration second_kill_time = at + draw_duration(random, 100ms, 1s);
  return {{at, {kKill, {node}}},
          {at + 1ms, {kStart, {node}}},
          {second_kill_time, {kKill, {node}}},
          {second_kill_time + draw_duration(random, 1s, 10s), {kStart, {node}}}};
}

}  // namespace vento::sim

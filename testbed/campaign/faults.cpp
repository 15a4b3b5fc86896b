#include "campaign/faults.hpp"

#include "generate/sampling.hpp"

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

}  // namespace vento::sim

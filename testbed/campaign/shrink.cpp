#include "campaign/shrink.hpp"

#include <algorithm>
#include <array>

#include "generate/scenario_kinds.hpp"

namespace vento::sim {
namespace {

struct IndexRange {
  std::size_t begin = 0;
  std::size_t end = 0;

  [[nodiscard]] bool contains(std::size_t index) const { return index >= begin && index < end; }
  /// Updates `index` for the removal of this range.
  void shift_index(std::uint32_t& index) const {
    if (index >= end) index -= end - begin;
  }
  void erase_from(auto& elements) const { elements.erase(elements.begin() + begin, elements.begin() + end); }
};

void remove_links(Scenario& scenario, IndexRange range) {
  range.erase_from(scenario.links);
  for (ScenarioEvent& event : scenario.events) {
    std::erase_if(event.operation.links, [&](const DirectedLink& link) { return range.contains(link.link); });
    for (DirectedLink& link : event.operation.links) range.shift_index(link.link);
  }
}

void remove_nodes(Scenario& scenario, IndexRange range) {
  const auto has_removed_end = [&](const auto& pair) {
    return range.contains(pair.source) || range.contains(pair.target);
  };
  const auto shift_ends = [&](auto& pair) {
    range.shift_index(pair.source);
    range.shift_index(pair.target);
  };
  range.erase_from(scenario.nodes);
  for (std::size_t index = scenario.links.size(); index-- > 0;) {
    if (has_removed_end(scenario.links[index])) remove_links(scenario, {index, index + 1});
  }
  std::erase_if(scenario.flows, has_removed_end);
  std::ranges::for_each(scenario.links, shift_ends);
  std::ranges::for_each(scenario.flows, shift_ends);
  for (ScenarioEvent& event : scenario.events) {
    std::erase_if(event.operation.nodes, [&](NodeIndex node) { return range.contains(node); });
    for (NodeIndex& node : event.operation.nodes) range.shift_index(node);
    for (DirectedLink& link : event.operation.links) range.shift_index(link.sender);
  }
}

void remove_impairments(Scenario& scenario, IndexRange range) {
  for (std::size_t index = range.begin; index < range.end; ++index) {
    ScenarioLink& link = scenario.links[index];
    link = {link.source, link.target, link.up};
  }
}

/// Drops operations that lost their targets, and the stable time beyond kStableTail.
void normalize_scenario(Scenario& scenario) {
  std::erase_if(scenario.events, [](const ScenarioEvent& event) {
    const Operation& operation = event.operation;
    return operation.nodes.size() + operation.links.size() <
           (operation.kind == OperationKind::kCloneState ? 2U : 1U);
  });
  scenario.duration = std::min(scenario.duration, get_default_duration(scenario));
}

class Shrinker {
 public:
  Shrinker(Scenario scenario, const FailurePredicate& still_fails, std::size_t max_attempt_count)
      : scenario_(std::move(scenario)),
        still_fails_(still_fails),
        remaining_attempt_count_(max_attempt_count) {}

  Scenario run_passes() {
    do {
      has_progress_ = false;
      reduce_ranges(scenario_.events,
                    [](Scenario& scenario, IndexRange range) { range.erase_from(scenario.events); });
      reduce_ranges(scenario_.flows,
                    [](Scenario& scenario, IndexRange range) { range.erase_from(scenario.flows); });
      reduce_ranges(scenario_.links, remove_impairments);
      reduce_ranges(scenario_.nodes, remove_nodes);
      reduce_ranges(scenario_.links, remove_links);
    } while (has_progress_);
    return scenario_;
  }

 private:
  /// Tries `reduce` on ranges of halving length. `elements` is a member of scenario_ and shrinks with it.
  void reduce_ranges(const auto& elements, void (*reduce)(Scenario&, IndexRange)) {
    for (std::size_t length = elements.size(); length > 0; length /= 2) {
      for (std::size_t end = elements.size(); end > 0 && remaining_attempt_count_ > 0;) {
        const std::size_t begin = end - std::min(end, length);
        Scenario candidate = scenario_;
        reduce(candidate, {begin, end});
        try_candidate(std::move(candidate));
        end = begin;
      }
    }
  }

  void try_candidate(Scenario candidate) {
    normalize_scenario(candidate);
    if (candidate.nodes.empty() || format_scenario(candidate) == format_scenario(scenario_)) return;
    --remaining_attempt_count_;
    if (!still_fails_(candidate)) return;
    scenario_ = std::move(candidate);
    has_progress_ = true;
  }

  Scenario scenario_;
  const FailurePredicate& still_fails_;
  std::size_t remaining_attempt_count_;
  bool has_progress_ = false;
};

}  // namespace

Scenario shrink_scenario(Scenario scenario, const FailurePredicate& still_fails,
                         std::size_t max_attempt_count) {
  return Shrinker(std::move(scenario), still_fails, max_attempt_count).run_passes();
}

}  // namespace vento::sim

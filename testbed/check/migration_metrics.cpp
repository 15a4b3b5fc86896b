#include "check/migration_metrics.hpp"

#include <algorithm>
#include <map>

namespace vento {
namespace {

/// True if one prefix replaced the common prefix of all old locators, and the positions below it stayed.
bool is_block_move(const std::vector<Renumbering>& renumberings) {
  PrefixKey block = renumberings.front().before;
  for (const auto& [before, after] : renumberings) block = block.get_common_ancestor(before);
  const int level = block.get_level();
  const PrefixKey destination = renumberings.front().after.get_ancestor(level);
  return std::ranges::all_of(renumberings, [&](const Renumbering& node) {
    return destination.contains(node.after) &&
           node.before.get_positions_below(level) == node.after.get_positions_below(level);
  });
}

}  // namespace

void MigrationMetrics::update_node(NodeIndex node) {
  const auto locator = context_.mesh.get_kernel(node).get_preferred_locator();
  if (!locator) return;
  NodeState& state = nodes_[node];
  if (context_.clock.is_after_time_zero && state.last_locator && state.last_locator != locator) {
    ++state.change_count;
    if (!state.first_network_change && state.last_locator->get_network() != locator->get_network()) {
      state.first_network_change = {*state.last_locator, *locator};
    }
  }
  state.last_locator = locator;
}

void MigrationMetrics::add_event(const EventEntry& event) {
  if (!context_.clock.is_after_time_zero) return;
  if (event.kind == "migration_conflict") ++conflict_count_;
  if (event.kind == "migration_path") {
    ++path_count_;
    max_path_length_ = std::max(max_path_length_, event.value);
  }
}

Report MigrationMetrics::evaluate_block_moves() const {
  std::map<PrefixKey, std::vector<Renumbering>> networks;
  for (const NodeState& state : nodes_) {
    if (const auto& change = state.first_network_change)
      networks[change->before.get_network()].push_back(*change);
  }
  if (networks.empty()) return nullptr;
  return std::ranges::all_of(networks, [](const auto& network) { return is_block_move(network.second); });
}

void MigrationMetrics::finish_run(Report& report) const {
  std::size_t change_count = 0;
  for (const NodeState& state : nodes_) change_count += state.change_count;
  report["renumbered_count"] =
      std::ranges::count_if(nodes_, [](const NodeState& state) { return state.change_count > 0; });
  report["locator_change_count"] = change_count;
  report["moved_as_block"] = evaluate_block_moves();
  report["migration_path_count"] = path_count_;
  report["max_migration_path_length"] = max_path_length_;
  report["migration_conflict_count"] = conflict_count_;
}

}  // namespace vento

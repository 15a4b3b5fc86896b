#include "traffic/locator_table.hpp"

#include <algorithm>

namespace vento::lab {

void LocatorTable::update_address(std::int64_t node, const Ipv6Address& address, bool is_present,
                                  bool is_preferred, double now_s) {
  Node& state = nodes_[node];
  const auto entry = std::ranges::find(state.entries, address, &Entry::address);
  if (entry == state.entries.end()) {
    if (state.entries.empty()) state.addressed_since_s = now_s;
    if (is_present) state.entries.push_back({address, is_preferred});
  } else if (is_present) {
    entry->is_preferred = is_preferred;
  } else {
    state.entries.erase(entry);
    if (!state.entries.empty()) state.move_ended_s = now_s;
  }
}

void LocatorTable::set_remote_locator(std::int64_t node, const Ipv6Address& address) {
  nodes_[node].entries = {{address, true}};
}

std::vector<Ipv6Address> LocatorTable::get_locators(std::int64_t node) const {
  std::vector<Ipv6Address> locators;
  const auto state = nodes_.find(node);
  if (state == nodes_.end()) return locators;
  for (const bool is_preferred : {true, false}) {
    for (const Entry& entry : state->second.entries) {
      if (entry.is_preferred == is_preferred) locators.push_back(entry.address);
    }
  }
  return locators;
}

std::optional<Ipv6Address> LocatorTable::get_preferred_locator(std::int64_t node) const {
  const auto locators = get_locators(node);
  return locators.empty() ? std::nullopt : std::optional(locators.front());
}

std::optional<Ipv6Address> LocatorTable::get_stable_address(std::int64_t node) const {
  const auto state = nodes_.find(node);
  return state == nodes_.end() ? std::nullopt : state->second.stable_address;
}

double LocatorTable::get_addressed_duration(std::int64_t node, double now_s) const {
  const auto state = nodes_.find(node);
  return state == nodes_.end() || state->second.entries.empty() ? 0 : now_s - state->second.addressed_since_s;
}

std::vector<std::int64_t> LocatorTable::get_movers(double now_s) const {
  std::vector<std::int64_t> movers;
  for (const auto& [node, state] : nodes_) {
    if (state.entries.size() > 1 || (state.move_ended_s && now_s < *state.move_ended_s + kMoverTailS)) {
      movers.push_back(node);
    }
  }
  return movers;
}

}  // namespace vento::lab

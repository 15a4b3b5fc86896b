#include "sim/slot_monitor.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <iterator>
#include <set>
#include <sstream>
#include <utility>

#include "scenario/json_field.hpp"

namespace vento::sim {

void SlotMonitor::add_entry(const RecordEntry& entry) {
  if (!commits_.empty() &&
      (entry.time > commits_.back().time || std::holds_alternative<EndEntry>(entry.body))) {
    for (const Commit& commit : std::exchange(commits_, {})) check_commit(commit);
  }
  if (const auto* groups = std::get_if<GroupsEntry>(&entry.body)) {
    if (groups->group_ids != GroupIds{}) add_locator(entry.time, *groups);
  } else if (const auto* address = std::get_if<AddressEntry>(&entry.body)) {
    if (!address->present) remove_locator({address->node, address->address});
  } else if (const auto* event = std::get_if<EventEntry>(&entry.body)) {
    if (event->kind == "slot_freed" || event->kind == "coordinator") commits_.push_back({entry.time, *event});
  } else if (const auto* operation = std::get_if<Operation>(&entry.body);
             operation != nullptr && operation->kind == OperationKind::kPowerOff) {
    for (const NodeIndex node : operation->nodes) {
      auto locator = slots_by_locator_.lower_bound({node, {}});
      while (locator != slots_by_locator_.end() && locator->first.first == node)
        remove_locator((locator++)->first);
    }
  }
}

void SlotMonitor::add_locator(Duration time, const GroupsEntry& entry) {
  remove_locator({entry.node, entry.address});
  const Prefix prefix = Prefix::from_ipv6({entry.address, 128}).value_or(Prefix{});
  auto& [record_time, slots] = slots_by_locator_[{entry.node, entry.address}];
  record_time = time;
  for (int level = 0; level < kTopLevel; ++level) {
    slots.at(level) = {entry.group_ids.at(level), prefix.get_position(level)};
    ++locator_counts_[slots.at(level)];
  }
}

void SlotMonitor::remove_locator(LocatorKey locator) {
  const auto removed = slots_by_locator_.extract(locator);
  if (removed.empty()) return;
  for (const SlotKey& slot : removed.mapped().slots) {
    if (--locator_counts_.at(slot) == 0) locator_counts_.erase(slot);
  }
}

// The detail is "level L group ID, term T, " and then "slot FREED" or "slots [HELD...]".
void SlotMonitor::check_commit(const Commit& commit) {
  std::istringstream detail(commit.event.detail);
  std::string word;
  int level = 0;
  GroupId group = 0;
  std::uint64_t term = 0;
  detail >> word >> level >> word >> std::hex >> group >> word >> word >> std::dec >> term >> word >> word;
  if (!detail) throw std::invalid_argument("malformed event detail: " + commit.event.detail);
  // A deposed coordinator can learn of its last commit after its successor has granted the slot again.
  std::uint64_t& latest_term = latest_terms_[group];
  if (term < latest_term) return;
  latest_term = term;

  const bool lists_held_slots = word == "slots";
  detail.ignore(lists_held_slots ? 2 : 1);
  const std::set<int> positions{std::istream_iterator<int>(detail), {}};
  for (auto used = locator_counts_.lower_bound({group, 0});
       used != locator_counts_.end() && used->first.first == group; ++used) {
    if (positions.contains(used->first.second) != lists_held_slots) check_free_slot(commit, used->first);
  }
}

void SlotMonitor::check_free_slot(const Commit& commit, SlotKey slot) {
  // A sole voter can grant the slot to itself within the same poll.
  const auto found = std::ranges::find_if(slots_by_locator_, [&](const auto& entry) {
    return entry.second.record_time < commit.time && std::ranges::count(entry.second.slots, slot) > 0;
  });
  if (found == slots_by_locator_.end() || !violation_.empty()) return;
  const LocatorKey& locator = found->first;
  violation_ = fmt::format(
      "node {} at t={:.6f} s committed a table without slot {} ({}: {}) while the kernel of node {} has {}",
      scenario_.nodes[commit.event.node].id, to_seconds(commit.time), slot.second, commit.event.kind,
      commit.event.detail, scenario_.nodes[locator.first].id, format_address(locator.second));
}

}  // namespace vento::sim

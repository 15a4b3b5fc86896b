#include "group/census.hpp"

namespace vento {
namespace {

template <typename Value>
void add_missing_values(std::vector<Value>& target, const std::vector<Value>& values) {
  for (const Value value : values) {
    if (target.size() < kMaxDestinationsPerScope && !contains(target, value)) target.push_back(value);
  }
}

}  // namespace

void merge_part(std::vector<CensusPart>& parts, CensusPart part) {
  std::erase_if(parts, [&](const CensusPart& other) {
    if (std::ranges::find_first_of(other.entry_nodes, part.entry_nodes) == other.entry_nodes.end())
      return false;
    add_missing_values(part.entry_nodes, other.entry_nodes);
    add_missing_values(part.positions, other.positions);
    part.former_count += other.former_count;
    part.node_count += other.node_count;
    return true;
  });
  parts.push_back(std::move(part));
  if (parts.size() > kMaxCensusParts)
    parts.erase(std::ranges::min_element(parts, {}, &CensusPart::former_count));
}

void MembershipHistory::set_holder(GroupId group, bool is_holder, Instant time) {
  Entry& entry = entries_[group];
  if (is_holder) entry.holder_start = time;
  entry.holder_end = is_holder ? kNever : time;
}

void MembershipHistory::record_departure(GroupId group, Instant entry_time, Instant now) {
  Entry& entry = entries_[group];
  entry.entry_time = std::min(entry.entry_time, entry_time);
  entry.departure_time = now;
  std::erase_if(entries_, [&](const auto& item) {
    return std::max(item.second.holder_end, item.second.departure_time) < now - kMaxCensusAge;
  });
}

bool MembershipHistory::was_holder_at(GroupId group, Instant time) const {
  const auto entry = entries_.find(group);
  return entry != entries_.end() && entry->second.holder_start <= time && time < entry->second.holder_end;
}

bool MembershipHistory::was_member_at(GroupId group, Instant time) const {
  const auto entry = entries_.find(group);
  return entry != entries_.end() && entry->second.entry_time <= time && time <= entry->second.departure_time;
}

}  // namespace vento

#include "group/membership_history.hpp"

namespace vento {
namespace {

constexpr Duration kRetention = kMaxCensusAge + kMaxDetectionDelay;
/// A census cannot tell more intervals apart.
constexpr std::size_t kMaxIntervalCount = kCensusSampleCount;

}  // namespace

void MembershipHistory::append_interval(std::vector<Interval>& intervals, Interval interval) {
  for (; !intervals.empty() && intervals.back().end >= interval.start; intervals.pop_back())
    interval.start = std::min(interval.start, intervals.back().start);
  std::erase_if(intervals, [&](const Interval& old) { return old.end + kRetention < interval.start; });
  if (intervals.size() == kMaxIntervalCount) {
    intervals[1].start = intervals[0].start;
    intervals.erase(intervals.begin());
  }
  intervals.push_back(interval);
}

Instant MembershipHistory::Entry::get_end_time() const {
  const auto get_end = [](const std::vector<Interval>& intervals) {
    return intervals.empty() ? Instant::min() : intervals.back().end;
  };
  return std::max({holder.end, departure_time, get_end(preferences), get_end(link_failures)});
}

MembershipHistory::Entry& MembershipHistory::add_entry(GroupId group) {
  if (entries_.size() >= kMaxGroupCount && !entries_.contains(group)) {
    entries_.erase(std::ranges::min_element(entries_, {}, [&](const auto& item) {
      return std::pair(contains(preferred_groups_, item.first), item.second.get_end_time());
    }));
  }
  return entries_[group];
}

void MembershipHistory::set_holder(GroupId group, bool is_holder, Instant time) {
  Interval& holder = add_entry(group).holder;
  holder = is_holder ? Interval{time, kNever} : Interval{holder.start, time};
}

void MembershipHistory::set_preferred_groups(const GroupIds& groups, Instant time) {
  for (std::size_t index = 0; index < groups.size(); ++index) {
    const GroupId previous = std::exchange(preferred_groups_[index], groups[index]);
    if (previous == groups[index]) continue;
    if (previous != 0) entries_.at(previous).preferences.back().end = time;
    if (groups[index] != 0) append_interval(add_entry(groups[index]).preferences, {time, kNever});
  }
}

void MembershipHistory::record_link_failure(const Membership& group, const NeighborInfo& peer, Instant now) {
  const auto add_failure = [&](GroupId id) {
    Entry& entry = add_entry(id);
    append_interval(entry.link_failures, {now - peer.silence, now});
    std::erase_if(entry.lost_peers, [&](const auto& lost) { return lost.second < now - kRetention; });
    if (entry.lost_peers.size() < kMaxPeerCount) entry.lost_peers[peer.incarnation] = now;
  };
  add_failure(group.id);

  // The root may get a parent before the split is detected.
  for (const GroupAddress& address : group.addresses) {
    for (int level = group.level + 1; level <= kTopLevel; ++level) add_failure(address.group_ids[level - 1]);
  }
}

void MembershipHistory::record_restart(GroupId group, Instant start_time) {
  std::vector<Interval>& failures = add_entry(group).link_failures;
  if (failures.empty()) failures.push_back({start_time - kFailureDelay, start_time});
}

void MembershipHistory::record_departure(const Membership& group, Instant now) {
  Entry& entry = add_entry(group.id);
  entry.departure_time = now;
  if (!group.is_detour) entry.member = {std::min(entry.member.start, group.get_part_entry_time()), now};
  if (!group.is_detour && group.routes.get_peers().size() > 1) entry.transit_end = now;
  std::erase_if(entries_, [&](const auto& item) {
    return !contains(preferred_groups_, item.first) && item.second.get_end_time() < now - kRetention;
  });
}

bool MembershipHistory::was_member_at(GroupId group, Instant time) const {
  const auto entry = entries_.find(group);
  return entry != entries_.end() && entry->second.member.contains(time);
}

bool MembershipHistory::has_left_since(GroupId group, Instant time) const {
  const auto entry = entries_.find(group);
  return entry != entries_.end() && entry->second.departure_time >= time;
}

CensusPart MembershipHistory::count_self(GroupId group, Instant time, Instant now) const {
  const auto found = entries_.find(group);
  if (found == entries_.end()) return {.intact_samples = kAllSamples};
  const Entry& entry = found->second;
  // `time` is not exact, and a node that joined just before a split is no newcomer.
  const Instant latest_time = std::min(time + kRouteHoldTime, now);
  // Neither is a member of a root that has got a parent since.
  const bool was_holder = entry.holder.contains(time) || entry.holder.contains(latest_time) ||
                          std::ranges::any_of(entry.preferences, [&](const Interval& interval) {
                            return interval.contains(time);
                          });
  CensusPart part{.former_count = was_holder ? 1U : 0U, .intact_samples = kAllSamples};
  Instant sample_time = now;
  for (std::size_t sample = 0; sample < kCensusSampleCount; ++sample, sample_time -= kCensusSampleInterval) {
    const auto contains_sample = [&](const Interval& interval) { return interval.contains(sample_time); };
    const std::uint32_t size = std::ranges::any_of(entry.preferences, contains_sample) ? 1 : 0;
    if (const std::uint32_t later_size = part.get_size(sample); size != later_size) {
      part.sizes.resize(sample, later_size);
      part.sizes.push_back(size);
    }
    const Instant earlier_time =
        sample + 1 < kCensusSampleCount ? sample_time - kCensusSampleInterval : now - kRetention;
    const auto is_near = [&](const Interval& failure) {
      return failure.start < sample_time + kCensusSampleInterval && earlier_time < failure.end;
    };
    if (std::ranges::any_of(entry.link_failures, is_near)) part.intact_samples &= ~(1ULL << sample);
    if (earlier_time < entry.transit_end && entry.transit_end <= time)
      part.uncertain_samples |= 1ULL << sample;
  }
  for (const auto& [peer, loss_time] : entry.lost_peers) {
    if (loss_time < now - kRetention) continue;
    ++part.link_end_count;
    part.link_end_sum += self_ - peer;
  }
  return part;
}

}  // namespace vento

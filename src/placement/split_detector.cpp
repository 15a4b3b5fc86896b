#include "placement/split_detector.hpp"

namespace vento {

void SplitDetector::handle_report(const PresenceReport& report) {
  if (presences_.size() >= kMaxQueueLength) return;
  Presence& presence = presences_.try_emplace(report.holder, Presence{context_.now}).first->second;
  presence = {presence.first_report_time, context_.now, report};
}

std::uint64_t SplitDetector::apply_reports(std::map<HolderId, std::uint32_t> lost_counts) {
  std::erase_if(presences_, [&](const auto& entry) {
    return context_.now >= entry.second.first_report_time + kLostNodeLifetime ||
           !lost_counts.contains(entry.second.report.child);
  });
  std::uint64_t founder_count = 0;
  for (const auto& [holder, presence] : presences_) {
    std::uint32_t& lost_count = lost_counts[presence.report.child];
    const std::uint32_t node_count = std::min(presence.report.node_count, lost_count);
    lost_count -= node_count;
    counts_.lost -= node_count;
    // Any other holder that no longer reports has moved, and its new parent counts it.
    if (presence.report.is_final) {
      founder_count += node_count;
    } else if (!context_.has_reached(presence.last_report_time + 3 * kPresenceInterval / 2)) {
      counts_.reachable += node_count;
    }
  }
  return founder_count;
}

void SplitDetector::poll(std::uint64_t evicted_count) {
  std::map<GrantId, Instant> loss_times;
  std::uint64_t unrouted_count = 0;
  std::map<HolderId, std::uint32_t> lost_counts;
  std::uint32_t newcomer_count = 0;
  counts_ = {};
  reachable_child_count_ = 0;
  for (Slot& slot : table_.slots) {
    const Route* route = find_holder_route(group_, slot);
    if (route != nullptr) ++reachable_child_count_;
    if (route != nullptr && route->cost < kFailedGroupCost) {
      if (slot.counts == NodeCounts{} && !allocator_.has_left(slot.grant))
        slot.counts = allocator_.get_reported_counts(slot.grant);
      counts_.reachable += slot.counts.reachable;
      counts_.lost += slot.counts.lost;
      if (slot.counts.lost > 0) lost_counts[slot.holder] += slot.counts.lost;
    } else if (slot.counts != NodeCounts{}) {
      const Instant loss_time = loss_times[slot.grant] =
          loss_times_.try_emplace(slot.grant, context_.now).first->second;
      if (!is_minority_ && context_.has_reached(loss_time + kLostNodeLifetime)) slot.counts = {};
      counts_.lost += slot.counts.reachable + slot.counts.lost;
      lost_counts[slot.holder] += slot.counts.reachable + slot.counts.lost;
      if (route == nullptr) unrouted_count += slot.counts.reachable + slot.counts.lost;
    } else if (group_.level == 1 && allocator_.is_arriving(slot, kLostNodeLifetime)) {
      ++newcomer_count;
    }
  }
  // A node uses its first locator at once, so a split may come between that and the arrival of its route.
  if (counts_.lost > 0) counts_.lost += newcomer_count;
  const std::uint64_t founder_count = apply_reports(std::move(lost_counts));
  loss_times_ = std::move(loss_times);
  const std::uint64_t seen_count = counts_.reachable + evicted_count + founder_count;
  // A lost node that rejoins through another child is in both counts, so the earlier total decides.
  // A minority keeps that total, because its children forget their lost nodes before it has renumbered.
  if (counts_.lost <= seen_count && !is_minority_) {
    total_at_split_.reset();
  } else if (!total_at_split_) {
    total_at_split_ = seen_count + counts_.lost;
  }
  const bool has_lost_majority = 2 * seen_count < total_at_split_.value_or(0);
  direct_timer_.update(context_,
                       2 * std::min<std::uint64_t>(unrouted_count, counts_.lost) > seen_count + counts_.lost);
  indirect_timer_.update(context_, has_lost_majority);
  is_minority_ = (has_lost_majority && group_.view.is_minority) ||
                 direct_timer_.has_lasted(context_, kMinorityDelay) ||
                 indirect_timer_.has_lasted(context_, kIndirectMinorityDelay);
}

}  // namespace vento

#include "placement/split_detector.hpp"

namespace vento {

void SplitDetector::poll(std::uint64_t evicted_count) {
  std::map<GrantId, Instant> loss_times;
  std::uint64_t unrouted_count = 0;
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
    } else if (slot.counts != NodeCounts{}) {
      const Instant loss_time = loss_times[slot.grant] =
          loss_times_.try_emplace(slot.grant, context_.now).first->second;
      if (!is_minority_ && context_.has_reached(loss_time + kLostNodeLifetime)) slot.counts = {};
      counts_.lost += slot.counts.reachable + slot.counts.lost;
      if (route == nullptr) unrouted_count += slot.counts.reachable + slot.counts.lost;
    }
  }
  loss_times_ = std::move(loss_times);
  const std::uint64_t seen_count = counts_.reachable + evicted_count;
  // A lost node that rejoins through another child is in both counts, so the earlier total decides.
  // A minority keeps that total, because its children forget their lost nodes before it has renumbered.
  if (counts_.lost <= seen_count && !is_minority_) {
    total_at_split_.reset();
  } else if (!total_at_split_) {
    total_at_split_ = seen_count + counts_.lost;
  }
  const bool has_lost_majority = 2 * seen_count < total_at_split_.value_or(0);
  direct_timer_.update(context_, 2 * unrouted_count > seen_count + counts_.lost);
  indirect_timer_.update(context_, has_lost_majority);
  is_minority_ = (has_lost_majority && group_.view.is_minority) ||
                 direct_timer_.has_lasted(context_, kMinorityDelay) ||
                 indirect_timer_.has_lasted(context_, kIndirectMinorityDelay);
}

}  // namespace vento

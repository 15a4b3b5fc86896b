#include "placement/split_detector.hpp"

#include <fmt/core.h>

namespace vento {

void SplitDetector::update_counts() {
  std::map<GrantId, Instant> loss_times;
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
    } else if (slot.counts != NodeCounts{}) {
      const Instant loss_time = loss_times[slot.grant] =
          loss_times_.try_emplace(slot.grant, context_.now).first->second;
      if (!is_minority() && context_.has_reached(loss_time + kLostNodeLifetime)) slot.counts = {};
      counts_.lost += slot.counts.reachable;
    } else if (group_.level == 1 && allocator_.is_arriving(slot, kLostNodeLifetime)) {
      ++newcomer_count;
    }
    if (slot.counts.lost > 0) {
      child_losses_[slot.grant] = {slot.counts.lost, context_.now};
    } else if (!child_losses_.empty() && !allocator_.has_left(slot.grant)) {
      child_losses_.erase(slot.grant);
    }
  }
  loss_times_ = std::move(loss_times);
  std::erase_if(child_losses_, [&](const auto& entry) {
    return context_.has_reached(entry.second.report_time + kLostNodeLifetime);
  });
  for (const auto& [grant, loss] : child_losses_) counts_.lost += loss.node_count;
  // A node uses its first locator at once, so a split may come between that and the arrival of its route.
  if (counts_.lost > 0) counts_.lost += newcomer_count;
  hidden_count_ = std::min(hidden_count_, counts_.lost);
}

void SplitDetector::hide_examined_loss() {
  if (state_ != State::kIntact && has_majority_result_ && !is_minority_)
    hidden_count_ = std::min(examined_counts_.lost, counts_.lost);
}

void SplitDetector::poll() {
  update_counts();

  const bool has_large_loss = kLargeLossRatio * std::uint64_t{counts_.lost} > counts_.reachable;
  loss_timer_.update(context_, has_large_loss);
  if (!has_large_loss && !is_minority_) {
    state_ = State::kIntact;
    return;
  }
  examined_counts_ = {std::min(examined_counts_.reachable, counts_.reachable),
                      std::min(examined_counts_.lost, counts_.lost)};
  const bool has_majority_left = counts_.reachable == 0 && reference_count_ > 0;
  const bool may_have_changed = is_minority_ ? counts_.reachable > examined_counts_.reachable
                                             : counts_.lost > examined_counts_.lost || has_majority_left;
  if (state_ == State::kIntact &&
      (group_.view.is_minority || loss_timer_.has_lasted(context_, kMinorityDelay))) {
    // The decision of a previous coordinator stands until the census ends.
    is_minority_ = group_.view.is_minority;
    has_majority_result_ = false;
    reference_time_ = context_.now;
    reference_count_ = margin_ =
        std::max<std::int64_t>(std::int64_t{counts_.reachable} + counts_.lost, group_.view.split_node_count);
    start_census();
  } else if (state_ == State::kDecided && may_have_changed &&
             context_.has_reached(census_time_ + kCensusInterval)) {
    recent_count_ = std::int64_t{counts_.reachable} + counts_.lost - examined_counts_.lost;
    start_census();
  }
  if (state_ == State::kCounting) poll_census();
}

void SplitDetector::start_census() {
  if (std::exchange(state_, State::kCounting) != State::kCounting) census_time_ = context_.now;
  examined_counts_ = counts_;
  wave_ = waves_.start_census(group_.id, reference_time_, has_majority_result_);
}

void SplitDetector::poll_census() {
  const auto result = waves_.take_result(wave_);
  if (result && !result->has_failed) {
    apply_census(result->parts);
    return;
  }
  is_minority_ |= counts_.lost > counts_.reachable && context_.has_reached(census_time_ + kCensusTimeout);
  if (result) start_census();
}

// The census also finds parts that have left, and those that only former members lead to.
bool SplitDetector::can_keep_prefix(const CensusPart& part) const {
  return contains(part.entry_nodes, context_.self)
             ? part.node_count > 0
             : std::ranges::any_of(table_.slots, [&](const Slot& slot) {
                 return contains(part.positions, slot.position) && find_holder_route(group_, slot) != nullptr;
               });
}

void SplitDetector::apply_census(const std::vector<CensusPart>& parts) {
  std::int64_t former_count = 0;
  std::int64_t node_count = 0;
  for (const CensusPart& part : parts) {
    former_count += part.former_count;
    node_count += part.node_count;
  }
  // Nodes that move between children count twice for a while.
  const bool may_be_split = has_link_failure(parts, {});
  const std::int64_t expected_count =
      has_all_link_ends(parts) ? std::min(reference_count_, get_peak_size(parts)) : reference_count_;
  const std::int64_t missing_count =
      may_be_split ? std::max<std::int64_t>(expected_count - former_count, 0) : 0;
  const Duration max_age = context_.now - reference_time_ + (has_majority_result_ ? 0s : kMaxDetectionDelay);
  const LargestPart largest = find_largest_part(parts, context_.self, max_age);
  const std::int64_t largest_count = largest.min_size;
  context_.log_event(
      "census", fmt::format("level {} group {:016x}: the largest part has {} of {} nodes, and {} are missing",
                            group_.level, group_.id, largest_count, reference_count_, missing_count));
  const std::int64_t margin = std::min(margin_, largest_count) - missing_count;
  const bool may_be_smaller = largest.part == nullptr || !can_keep_prefix(*largest.part) || margin < 0 ||
                              (has_majority_result_ && recent_count_ - node_count > largest_count);
  // The children of a minority are leaving already, so only a majority that has not renumbered ends it.
  is_minority_ = (may_be_split && may_be_smaller) ||
                 (is_minority_ && 2 * std::min(node_count, largest_count) < reference_count_);
  state_ = State::kDecided;
  context_.request_pass();
  if (is_minority_) return;
  has_majority_result_ = true;
  margin_ = margin;
  reference_time_ = context_.now;
  reference_count_ = node_count;
}

}  // namespace vento

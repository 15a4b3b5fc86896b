#include "placement/split_detector.hpp"

#include <fmt/core.h>

namespace vento {

void SplitDetector::update_slot(Slot& slot) {
  const Route* route = find_holder_route(group_, slot);
  if (route != nullptr) ++reachable_child_count_;
  if (route != nullptr && route->cost < kFailedGroupCost) {
    if (slot.counts == NodeCounts{} && !allocator_.has_left(slot.grant))
      slot.counts = allocator_.get_reported_counts(slot.grant);
    counts_.reachable += slot.counts.reachable;
    lost_children_.erase(slot.position);
  } else if (slot.counts != NodeCounts{}) {
    Loss& loss = lost_children_.try_emplace(slot.position, Loss{0, context_.now}).first->second;
    loss.node_count = slot.counts.reachable;
    if (!is_undecided() && context_.has_reached(loss.time + kLostNodeLifetime)) slot.counts = {};
  }
  if (slot.counts.lost > 0) {
    child_losses_[slot.grant] = {slot.counts.lost, context_.now};
  } else if (!child_losses_.empty() && !allocator_.has_left(slot.grant)) {
    child_losses_.erase(slot.grant);
  }
}

void SplitDetector::update_counts() {
  counts_ = {};
  reachable_child_count_ = 0;
  for (Slot& slot : table_.slots) update_slot(slot);
  const auto has_expired = [&](const auto& entry) {
    return !is_undecided() && context_.has_reached(entry.second.time + kLostNodeLifetime);
  };
  std::erase_if(child_losses_, has_expired);
  std::erase_if(lost_children_, [&](const auto& entry) {
    // The route of a child that moves away ends shortly before its slot. One behind a detour leaves later.
    const Slot* slot = table_.find_slot(&Slot::position, entry.first);
    const bool has_left = slot == nullptr || slot->counts == NodeCounts{};
    return has_expired(entry) || (has_left && context_.now < entry.second.time + kMinRepairHoldTime);
  });
  for (const auto& [position, loss] : lost_children_) counts_.lost += loss.node_count;
  for (const auto& [grant, loss] : child_losses_) counts_.lost += loss.node_count;
}

// A node uses its first locator at once, so a split may come between that and the arrival of its route.
std::uint32_t SplitDetector::count_arriving_nodes() const {
  if (counts_.lost == 0 || group_.level > 1) return 0;
  return static_cast<std::uint32_t>(std::ranges::count_if(
      table_.slots, [&](const Slot& slot) { return allocator_.is_arriving(slot, kLostNodeLifetime); }));
}

void SplitDetector::update_returned_count() {
  const std::uint32_t total_count = counts_.reachable + counts_.lost;
  std::uint32_t peak_count = table_.baseline != 0 ? table_.baseline : total_count;
  if (const auto previous = std::exchange(previous_counts_, counts_)) {
    // A node that joins and is lost between two reports of a child has never counted as reachable.
    const std::uint32_t known_count = std::min(previous->reachable, counts_.reachable) + counts_.lost;
    peak_count = std::max(previous->reachable + previous->lost, known_count) - returned_count_;
  } else {
    inherited_baseline_ = table_.baseline;
  }
  returned_count_ = std::min(total_count - std::min(peak_count, total_count), counts_.lost);
}

void SplitDetector::poll() {
  const std::uint32_t previous_lost_count = counts_.lost;
  update_counts();
  update_returned_count();
  counts_.lost += count_arriving_nodes();
  if (table_.is_closed) return;
  const std::uint32_t peak_count = counts_.reachable + counts_.lost - returned_count_;
  const bool has_large_loss = kLargeLossRatio * std::uint64_t{counts_.lost} > counts_.reachable;
  loss_timer_.update(context_, has_large_loss);
  min_returned_count_ = has_large_loss && counts_.lost == previous_lost_count
                            ? std::min(min_returned_count_, returned_count_)
                            : returned_count_;
  if (!has_large_loss) {
    state_ = State::kIntact;
    inherited_baseline_ = 0;
    table_.baseline = returned_count_ > 0 ? peak_count : 0;
    return;
  }
  examined_lost_count_ = std::min(examined_lost_count_, counts_.lost);
  switch (state_) {
    case State::kIntact:
      // The count takes the nodes that have joined during kCountDelay for former holders.
      if (loss_timer_.has_lasted(context_, kCountDelay))
        begin_hold(std::max(inherited_baseline_, peak_count + returned_count_ - min_returned_count_));
      break;
    case State::kMajority:
      table_.baseline = peak_count;
      if (counts_.lost > examined_lost_count_ && context_.has_reached(baseline_time_ + kCountDelay))
        begin_hold(peak_count);
      break;
    case State::kMinority:
      if (context_.has_reached(hold_end_)) start_count(State::kRecounting);
      break;
    case State::kCounting:
    case State::kRecounting:
      poll_count();
      break;
  }
}

void SplitDetector::begin_hold(std::uint32_t baseline) {
  table_.baseline = baseline_ = baseline;
  baseline_time_ = context_.now;
  hold_end_ = context_.now + group_.hold.get_remaining_time(context_.now) - kCountDelay;
  start_count(State::kCounting);
}

void SplitDetector::start_count(State state) {
  state_ = state;
  examined_lost_count_ = counts_.lost;
  wave_ = waves_.start_count(group_.id, baseline_time_);
}

void SplitDetector::poll_count() {
  const auto result = waves_.take_result(wave_);
  const bool is_overdue = context_.has_reached(hold_end_ + kCountTimeout);
  if (!result) {
    if (is_overdue && counts_.lost >= counts_.reachable) close_group();
    return;
  }
  // A failed wave may have missed holders, so it can only prove a majority.
  holder_count_ = result->holder_count;
  missing_count_ = baseline_ - std::min(baseline_, result->former_holder_count);
  // A successor cannot tell the joiners from the former holders.
  table_.baseline = holder_count_ + missing_count_ + result->joiner_count;
  context_.log_event("holder_count",
                     fmt::format("level {} group {:016x} has {} nodes, and {} of {} are missing",
                                 group_.level, group_.id, holder_count_, missing_count_, baseline_));
  context_.request_pass();
  if (holder_count_ > missing_count_ + result->joiner_count) {
    state_ = State::kMajority;
  } else if (state_ == State::kCounting) {
    state_ = State::kMinority;
  } else if (result->has_failed && !is_overdue) {
    start_count(State::kRecounting);
  } else {
    close_group();
  }
}

void SplitDetector::close_group() {
  state_ = State::kIntact;
  table_.is_closed = true;
  context_.log_event("group_closed", fmt::format("level {} group {:016x} may be the smaller part of a split",
                                                 group_.level, group_.id));
}

}  // namespace vento

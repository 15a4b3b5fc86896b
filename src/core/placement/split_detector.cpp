#include "placement/split_detector.hpp"

#include <fmt/core.h>

namespace vento {

void SplitDetector::update_slot(Slot& slot, bool is_superseded) {
  const Route* route = find_holder_route(group_, slot);
  if (route != nullptr) ++reachable_child_count_;
  if (route != nullptr && route->cost < kFailedGroupCost) {
    if (slot.counts == NodeCounts{} && !allocator_.has_left(slot.grant))
      slot.counts = allocator_.get_reported_counts(slot.grant);
    counts_.reachable += is_superseded ? 0 : slot.counts.reachable;
    lost_children_.erase(slot.position);
  } else if (slot.counts != NodeCounts{}) {
    Loss& loss = lost_children_.try_emplace(slot.position, Loss{0, context_.now}).first->second;
    loss.has_returned |= is_superseded;
    loss.node_count = loss.has_returned ? 0 : slot.counts.reachable;
    if (!is_undecided() && context_.has_reached(loss.time + kLostNodeLifetime)) slot.counts = {};
  }
  if (slot.counts.lost > 0) {
    child_losses_[slot.grant] = {is_superseded ? 0 : slot.counts.lost, context_.now};
  } else if (!child_losses_.empty() && !allocator_.has_left(slot.grant)) {
    child_losses_.erase(slot.grant);
  }
}

void SplitDetector::update_counts() {
  counts_ = {};
  reachable_child_count_ = 0;
  // A holder that returns while it drains its previous locators has several slots, the newest one last.
  std::vector<HolderId> counted_holders;
  counted_holders.reserve(table_.slots.size());
  for (auto slot = table_.slots.rbegin(); slot != table_.slots.rend(); ++slot) {
    update_slot(*slot, contains(counted_holders, slot->holder));
    if (slot->counts != NodeCounts{}) counted_holders.push_back(slot->holder);
  }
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
// A grant that is committed after a loss is no part of that loss.
void SplitDetector::update_arriving_grants(const SlotTable& committed_table) {
  if (group_.level > 1) return;
  const std::uint32_t previous_lost_count = previous_counts_.value_or(NodeCounts{}).lost;
  const bool has_new_loss = counts_.lost > previous_lost_count;
  if (has_new_loss) {
    arriving_grants_.clear();
    for (const Slot& slot : committed_table.slots) arriving_grants_.push_back(slot.grant);
  }
  std::erase_if(arriving_grants_, [&](GrantId grant) {
    const Slot* slot = table_.find_slot(&Slot::grant, grant);
    return counts_.lost == 0 || slot == nullptr || !allocator_.is_arriving(*slot, kLostNodeLifetime);
  });
  if (!has_new_loss || state_ != State::kMajority) return;
  // Each replaces a node of the decided loss, as it would if its route had arrived.
  const std::size_t missing_count = previous_lost_count - returned_count_;
  arriving_grants_.resize(arriving_grants_.size() - std::min(arriving_grants_.size(), missing_count));
}

NodeCounts SplitDetector::get_awaited_counts() const {
  NodeCounts counts = counts_;
  for (const auto& [position, loss] : lost_children_)
    counts.lost -= allocator_.has_rejoined(position) ? loss.node_count : 0;
  return counts;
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
    min_returned_count_ = counts_.lost;
  }
  returned_count_ = std::min(total_count - std::min(peak_count, total_count), counts_.lost);
}

void SplitDetector::poll(const SlotTable& committed_table) {
  update_counts();
  // The children forget their losses after kLostNodeLifetime, which a delayed decision outlasts.
  if (std::chrono::seconds(table_.hold_seconds) >= kMinRepairHoldTime)
    counts_.lost = std::max(counts_.lost, table_.baseline - std::min(table_.baseline, counts_.reachable));
  update_arriving_grants(committed_table);
  update_returned_count();
  counts_.lost += static_cast<std::uint32_t>(arriving_grants_.size());
  const std::uint32_t peak_count = counts_.reachable + counts_.lost - returned_count_;
  const bool has_large_loss = kLargeLossRatio * std::uint64_t{counts_.lost} > counts_.reachable;
  loss_timer_.update(context_, has_large_loss);
  min_returned_count_ = has_large_loss && state_ != State::kMajority
                            ? std::min(min_returned_count_, returned_count_)
                            : returned_count_;
  if (table_.is_closed) return;
  if (!has_large_loss) {
    state_ = State::kIntact;
    inherited_baseline_ = table_.hold_seconds = table_.decided_lost_count = 0;
    table_.baseline = returned_count_ > 0 ? peak_count : 0;
    return;
  }
  examined_lost_count_ = std::min(examined_lost_count_, counts_.lost);
  switch (state_) {
    case State::kIntact:
      if (counts_.lost <= table_.decided_lost_count) {
        // Another count would miss the nodes that have moved to other groups since the predecessor's.
        state_ = State::kMajority;
        examined_lost_count_ = counts_.lost;
      } else if (loss_timer_.has_lasted(context_, std::chrono::seconds(table_.hold_seconds) > kCountDelay
                                                      ? Duration{}
                                                      : kCountDelay)) {
        // The count takes the nodes that have joined during kCountDelay for former holders.
        begin_hold(std::max(inherited_baseline_, peak_count + returned_count_ - min_returned_count_));
      }
      break;
    case State::kMajority:
      table_.baseline = peak_count;
      table_.decided_lost_count = examined_lost_count_;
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
  if (is_undecided()) update_hold_seconds();
}

void SplitDetector::update_hold_seconds() {
  const Instant hold_start = hold_end_ - kRepairHoldTime;
  while (std::chrono::seconds(table_.hold_seconds) < kRepairHoldTime + kCountTimeout &&
         context_.has_reached(hold_start + std::chrono::seconds(table_.hold_seconds + 1)))
    ++table_.hold_seconds;
}

void SplitDetector::begin_hold(std::uint32_t baseline) {
  table_.baseline = baseline_ = baseline;
  baseline_time_ = context_.now;
  table_.decided_lost_count = 0;
  // A successor continues the hold of its predecessor.
  hold_end_ = context_.now + std::min<Duration>(group_.hold.get_remaining_time(context_.now) - kCountDelay,
                                                kRepairHoldTime - std::chrono::seconds(table_.hold_seconds));
  start_count(State::kCounting);
}

void SplitDetector::start_count(State state) {
  state_ = state;
  examined_lost_count_ = counts_.lost;
  wave_ = waves_.start_count(group_.id, baseline_time_);
}

void SplitDetector::poll_count() {
  const auto result = waves_.take_result(wave_);
  const bool is_overdue =
      context_.has_reached(std::max(hold_end_ + kCountTimeout, baseline_time_ + kCountDelay));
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
    table_.hold_seconds = 0;
    table_.decided_lost_count = examined_lost_count_;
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

// Decides when a coordinator moves its voters towards the center of a group that has changed.
//
// Each change of a voter is flooded to every member, so a larger group is rebalanced less often.
#pragma once

#include "protocol/context.hpp"

namespace vento {

class RebalanceTimer {
 public:
  void record_change(Instant now) {
    if (due_time_ == kNever) limit_ = now + 2 * kRebalanceDelay;
    due_time_ = std::min(now + kRebalanceDelay, limit_);
  }

  /// Returns whether a group of `node_count` nodes is due, and if so counts it as rebalanced.
  bool take_rebalance(Context& context, std::int64_t node_count) {
    if (!context.has_reached(due_time_)) return false;
    const bool has_similar_size = 4 * std::abs(node_count - last_node_count_) < last_node_count_;
    const Duration interval = std::min(node_count * kRebalanceIntervalPerNode, kMaxRebalanceInterval);
    if (has_similar_size && !context.has_reached(last_time_ + interval)) return false;
    due_time_ = kNever;
    last_time_ = context.now;
    last_node_count_ = node_count;
    return true;
  }

 private:
  Instant due_time_ = kNever;
  /// Further changes postpone `due_time_` up to this time.
  Instant limit_ = kNever;
  Instant last_time_{};
  std::int64_t last_node_count_ = 0;
};

}  // namespace vento

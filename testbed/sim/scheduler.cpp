#include "sim/scheduler.hpp"

#include <algorithm>

namespace vento::sim {

void Scheduler::schedule_action(Duration time, Action action) {
  constexpr std::uint64_t kOrdinaryOrderBase = 1ULL << 63U;
  push_entry(time, kOrdinaryOrderBase + scheduled_count_++, std::move(action));
}

void Scheduler::schedule_priority_action(Duration time, Action action) {
  push_entry(time, scheduled_count_++, std::move(action));
}

void Scheduler::schedule_periodic_action(Duration time, Duration interval, Action action) {
  schedule_action(time, [this, interval, action = std::move(action)]() mutable {
    action();
    schedule_periodic_action(now_ + interval, interval, std::move(action));
  });
}

void Scheduler::push_entry(Duration time, std::uint64_t order, Action action) {
  if (free_indexes_.empty()) {
    free_indexes_.push_back(actions_.size());
    actions_.emplace_back();
  }
  actions_[free_indexes_.back()] = std::move(action);
  queue_.push({std::max(time, now_), order, free_indexes_.back()});
  free_indexes_.pop_back();
}

void Scheduler::run_until(Duration time) {
  while (!queue_.empty() && queue_.top().time <= time) {
    const QueueEntry entry = queue_.top();
    queue_.pop();
    const Action action = std::move(actions_[entry.action_index]);
    free_indexes_.push_back(entry.action_index);
    now_ = entry.time;
    action();
  }
  advance_time(time);
}

void Timer::set_deadline(Duration deadline) {
  deadline_ = std::max(deadline, scheduler_.get_time());
  if (deadline_ >= earliest_wakeup_) return;
  earliest_wakeup_ = deadline_;
  scheduler_.schedule_action(deadline_, [this] { handle_wakeup(); });
}

void Timer::handle_wakeup() {
  if (scheduler_.get_time() != earliest_wakeup_) return;
  earliest_wakeup_ = Duration::max();
  if (deadline_ > scheduler_.get_time()) {
    set_deadline(deadline_);
    return;
  }
  deadline_ = Duration::max();
  action_();
}

}  // namespace vento::sim

// The event queue. Simulated time is the Duration since the daemons were started.
#pragma once

#include <functional>
#include <queue>

#include "base/types.hpp"

namespace vento::sim {

class Scheduler {
 public:
  using Action = std::function<void()>;

  [[nodiscard]] Duration get_time() const { return now_; }
  /// Actions with equal times run in the order of these calls. A time in the past counts as the current time.
  void schedule_action(Duration time, Action action);
  /// Runs `action` before every ordinary action of the same time, whenever either was scheduled. A fault
  /// injected during a run therefore replays identically from a scenario file.
  void schedule_priority_action(Duration time, Action action);
  /// Runs `action` every `interval`, starting at `time`.
  void schedule_periodic_action(Duration time, Duration interval, Action action);
  /// Runs all actions up to and including `time`.
  void run_until(Duration time);
  /// Returns Duration::max() if the queue is empty.
  [[nodiscard]] Duration get_next_time() const {
    return queue_.empty() ? Duration::max() : queue_.top().time;
  }
  /// Runs no action. `time` must not exceed get_next_time().
  void advance_time(Duration time) { now_ = std::max(now_, time); }

 private:
  struct QueueEntry {
    Duration time;
    std::uint64_t order;
    std::size_t action_index;

    bool operator>(const QueueEntry& other) const {
      return time != other.time ? time > other.time : order > other.order;
    }
  };

  void push_entry(Duration time, std::uint64_t order, Action action);

  Duration now_{};
  std::uint64_t scheduled_count_ = 0;
  std::priority_queue<QueueEntry, std::vector<QueueEntry>, std::greater<>> queue_;
  /// Kept outside the heap, so that sifting moves only small entries.
  std::vector<Action> actions_;
  std::vector<std::size_t> free_indexes_;
};

/// A deadline that changes often. Postponing it adds nothing to the queue.
class Timer {
 public:
  Timer(Scheduler& scheduler, Scheduler::Action action) : scheduler_(scheduler), action_(std::move(action)) {}

  /// Duration::max() cancels the timer.
  void set_deadline(Duration deadline);
  [[nodiscard]] Duration get_deadline() const { return deadline_; }

 private:
  void handle_wakeup();

  Scheduler& scheduler_;
  Scheduler::Action action_;
  Duration deadline_ = Duration::max();
  Duration earliest_wakeup_ = Duration::max();
};

}  // namespace vento::sim

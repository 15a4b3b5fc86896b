// What every state machine of one node shares: configuration, time, randomness and the event log.
//
// State machines are level-triggered. A pass polls all of them; each compares its state with its inputs and
// tests its timers with has_reached, which also schedules the next pass. There is no timer to cancel.
#pragma once

#include <algorithm>
#include <utility>

#include "address/prefix.hpp"
#include "base/backoff.hpp"
#include "base/event.hpp"
#include "base/invariant.hpp"
#include "base/random.hpp"
#include "protocol/constants.hpp"

namespace vento {

class Context {
 public:
  Context(Instant start, const GroupSizes& sizes, Duration lease, const Random::Seed& seed);

  /// Returns whether `deadline` has passed. If it has not, a pass runs when it does.
  bool has_reached(Instant deadline) {
    if (deadline <= now) return true;
    schedule_pass_at(deadline);
    return false;
  }
  /// Schedules a pass after `delay` and returns its time.
  Instant schedule_pass(Duration delay) {
    schedule_pass_at(now + delay);
    return now + delay;
  }
  /// Call after changing state that another state machine reads.
  void request_pass() { schedule_pass_at(now); }
  /// Returns whether a pass is due, and if so clears the schedule, which the pass rebuilds.
  bool begin_pass();
  [[nodiscard]] Instant get_next_pass() const { return next_pass_; }
  /// Calls `step`, and returns the earliest pass that it requests instead of scheduling that. Aborts at a
  /// request for a pass before `min_time`.
  template <typename Step>
  Instant capture_next_pass(const Step& step, Instant min_time = Instant::min()) {
    const Instant scheduled_pass = std::exchange(next_pass_, kNever);
    min_pass_time_ = min_time;
    step();
    min_pass_time_ = Instant::min();
    return std::exchange(next_pass_, scheduled_pass);
  }

  /// Returns the number of slots of a group of `level`.
  [[nodiscard]] std::size_t get_capacity(int level) const { return group_sizes_[level - 1]; }
  /// Returns whether the configuration has a level above `level`.
  [[nodiscard]] bool has_parent_level(int level) const {
    return level < kTopLevel && get_capacity(level + 1) > 1;
  }
  /// Returns the number of locators in a group of `level`.
  [[nodiscard]] std::uint64_t get_node_capacity(int level) const;

  void log_event(std::string_view kind, std::string detail, std::int64_t value = 0);
  std::vector<Event> take_events() { return std::exchange(events_, {}); }

  Random random;
  const Incarnation self;
  /// Shortly after a restart, the daemon that a neighbor last saw on its link to this node. Otherwise 0.
  Incarnation previous_self = 0;
  const Duration lease_duration;
  const Instant start_time;
  Instant now;
  /// The latest poll that was kLatePollDelay after its deadline, so that the host lacks CPU time.
  Instant late_poll_time = Instant::min();
  /// Set by JoinBacklog.
  bool has_join_backlog = false;
  /// See PollGate::poll.
  bool verifies_skipped_polls = false;

 private:
  void schedule_pass_at(Instant time) {
    if (time >= next_pass_) return;
    assert_invariant(time >= min_pass_time_, "a skipped poll requests no earlier pass");
    next_pass_ = time;
  }

  GroupSizes group_sizes_;
  Instant next_pass_;
  Instant min_pass_time_ = Instant::min();
  std::vector<Event> events_;
};

/// Measures for how long a condition has been true without interruption.
class ConditionTimer {
 public:
  void update(const Context& context, bool condition) {
    since_ = condition ? std::min(since_, context.now) : kNever;
  }
  void reset() { since_ = kNever; }
  [[nodiscard]] Duration get_duration(const Context& context) const {
    return context.now - std::min(since_, context.now);
  }
  bool has_lasted(Context& context, Duration duration) const {
    return since_ != kNever && context.has_reached(since_ + duration);
  }

 private:
  Instant since_ = kNever;
};

/// Schedules the transmissions of a request, with exponential backoff. The first is due at once.
class RetryTimer {
 public:
  /// Returns whether a transmission is due, and if so schedules the next.
  bool take_attempt(Context& context);

 private:
  Instant next_attempt_{};
  Backoff backoff_{kRetryInterval, kMaxRetryInterval, 1.5};
};

inline bool is_group_level(unsigned level) { return level >= 1 && level <= kTopLevel; }

/// Returns the time after a renewal from which no kernel can hold an address under that lease.
inline Duration get_reuse_delay(Duration lease) { return lease + lease / kClockDriftDivisor + kReuseMargin; }

template <typename Range, typename Value>
bool contains(const Range& range, const Value& value) {
  return std::find(range.begin(), range.end(), value) != range.end();
}

}  // namespace vento

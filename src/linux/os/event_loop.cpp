#include "os/event_loop.hpp"

#include <algorithm>
#include <utility>

#include "os/clock.hpp"
#include "os/file_descriptor.hpp"

namespace vento {
namespace {

/// A shorter wait may not have blocked, and a wakeup that is later than its deadline by more was delayed.
constexpr Duration kMaxWakeupLatency = 20ms;
constexpr Duration kTimeSlice = 10ms;

}  // namespace

EventLoop::EventLoop() : wakeup_time_(read_clock()) {}

void EventLoop::set_watch(int descriptor, std::int16_t events, std::function<void()> handler,
                          EventPriority priority) {
  watches_[descriptor] = {events, std::move(handler), priority};
  has_changed_ = true;
}

void EventLoop::remove_watch(int descriptor) { has_changed_ |= watches_.erase(descriptor) > 0; }

bool EventLoop::is_time_slice_over() const { return read_clock() >= handler_start_ + kTimeSlice; }

bool EventLoop::dispatch_events(Instant deadline) {
  if (std::exchange(has_changed_, false)) {
    poll_set_.clear();
    for (const EventPriority priority :
         {EventPriority::kKernel, EventPriority::kLink, EventPriority::kDefault}) {
      for (const auto& [descriptor, watch] : watches_) {
        if (watch.priority == priority) poll_set_.push_back({descriptor, watch.events, 0});
      }
    }
  }
  const Instant now = read_clock();
  const timespec timeout = to_timespec(std::clamp<Instant>(deadline, now, now + 1h) - now);
  const int ready_count = ppoll(poll_set_.data(), poll_set_.size(), &timeout, nullptr);
  if (ready_count < 0 && errno == EINTR) return true;
  check_system_call(ready_count, "ppoll");
  previous_wakeup_time_ = wakeup_time_;
  earliest_event_time_ = wakeup_time_ = read_clock();
  if (wakeup_time_ - kMaxWakeupLatency < now || wakeup_time_ - kMaxWakeupLatency > deadline)
    earliest_event_time_ = previous_wakeup_time_;
  // A stop before this call may have come between the previous ppoll and its reading of the clock.
  const Instant previous_sleep_time = std::exchange(sleep_time_, now);
  earliest_stop_time_ = wakeup_time_ - kMaxWakeupLatency < now ? previous_sleep_time : previous_wakeup_time_;
  bool has_other_event = false;
  for (const pollfd& entry : poll_set_) {
    if (entry.revents == 0) continue;
    const auto watch = watches_.find(entry.fd);
    if (watch == watches_.end() || (entry.revents & (watch->second.events | POLLERR | POLLHUP)) == 0)
      continue;
    const auto handler = watch->second.handler;  // A copy, because the handler may remove its own watch.
    has_other_event |= watch->second.priority != EventPriority::kLink;
    handler_start_ = has_other_event ? read_clock() : wakeup_time_;
    handler();
  }
  return has_other_event;
}

}  // namespace vento

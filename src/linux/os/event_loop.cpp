#include "os/event_loop.hpp"

#include <algorithm>

#include "os/clock.hpp"
#include "os/file_descriptor.hpp"

namespace vento {
namespace {

/// A shorter wait may not have blocked, and a wakeup that is later than its deadline by more was delayed.
constexpr Duration kMaxWakeupLatency = 20ms;

}  // namespace

EventLoop::EventLoop() : wakeup_time_(read_clock()) {}

void EventLoop::set_watch(int descriptor, std::int16_t events, std::function<void()> handler) {
  watches_[descriptor] = {events, std::move(handler)};
}

void EventLoop::dispatch_events(Instant deadline) {
  poll_set_.clear();
  for (const auto& [descriptor, watch] : watches_) poll_set_.push_back({descriptor, watch.events, 0});
  const Instant now = read_clock();
  const timespec timeout = to_timespec(std::clamp<Instant>(deadline, now, now + 1h) - now);
  const int ready_count = ppoll(poll_set_.data(), poll_set_.size(), &timeout, nullptr);
  if (ready_count < 0 && errno == EINTR) return;
  check_system_call(ready_count, "ppoll");
  previous_wakeup_time_ = wakeup_time_;
  earliest_event_time_ = wakeup_time_ = read_clock();
  if (wakeup_time_ - kMaxWakeupLatency < now || wakeup_time_ - kMaxWakeupLatency > deadline) report_stall();
  for (const pollfd& entry : poll_set_) {
    const auto watch = watches_.find(entry.fd);
    if (watch == watches_.end() || (entry.revents & (watch->second.events | POLLERR | POLLHUP)) == 0)
      continue;
    const auto handler = watch->second.handler;  // A copy, because the handler may remove its own watch.
    handler();
  }
}

}  // namespace vento

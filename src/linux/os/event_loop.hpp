// Waits for a few file descriptors and one deadline. The descriptor count does not grow with the interfaces.
#pragma once

#include <poll.h>

#include <functional>
#include <map>

#include "base/types.hpp"

namespace vento {

class EventLoop {
 public:
  EventLoop();

  /// Adds or replaces the watch on `descriptor`, which must be non-blocking. `handler` also runs on errors
  /// and hang-ups, and may change any watch.
  void set_watch(int descriptor, std::int16_t events, std::function<void()> handler);
  void remove_watch(int descriptor) { watches_.erase(descriptor); }
  /// Sleeps until a descriptor is ready or `deadline` passes, then runs the handlers of the ready
  /// descriptors.
  void dispatch_events(Instant deadline);
  /// Returns a lower bound on the time of the events that are being dispatched.
  [[nodiscard]] Instant get_earliest_event_time() const { return earliest_event_time_; }
  /// Reports that the process was stopped at some time since the previous wakeup.
  void report_stall() { earliest_event_time_ = previous_wakeup_time_; }

 private:
  struct Watch {
    std::int16_t events = 0;
    std::function<void()> handler;
  };

  std::map<int, Watch> watches_;
  std::vector<pollfd> poll_set_;
  Instant wakeup_time_{};
  Instant previous_wakeup_time_{};
  Instant earliest_event_time_{};
};

}  // namespace vento

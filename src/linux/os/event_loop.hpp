// Waits for a few file descriptors and one deadline. The descriptor count does not grow with the interfaces.
#pragma once

#include <poll.h>

#include <functional>
#include <map>

#include "base/types.hpp"

namespace vento {

/// The handlers of one iteration run in this order.
enum class EventPriority : std::uint8_t { kKernel, kLink, kDefault };

class EventLoop {
 public:
  EventLoop();

  /// Adds or replaces the watch on `descriptor`, which must be non-blocking. `handler` also runs on errors
  /// and hang-ups, and may change any watch.
  void set_watch(int descriptor, std::int16_t events, std::function<void()> handler,
                 EventPriority priority = EventPriority::kDefault);
  void remove_watch(int descriptor);
  /// Sleeps until a descriptor is ready or `deadline` passes, then runs the handlers of the ready
  /// descriptors. Returns whether any of them had another priority than kLink.
  bool dispatch_events(Instant deadline);
  /// Returns whether the running handler has used up its share of the iteration. A handler whose inputs can
  /// be expensive then returns, and runs again after the timers and the other descriptors.
  [[nodiscard]] bool is_time_slice_over() const;
  /// Returns a lower bound on the time of the events that are being dispatched.
  [[nodiscard]] Instant get_earliest_event_time() const { return earliest_event_time_; }
  /// Reports that the process was stopped at some time since the previous dispatch.
  void report_stall() { earliest_event_time_ = earliest_stop_time_; }

 private:
  struct Watch {
    std::int16_t events = 0;
    std::function<void()> handler;
    EventPriority priority = EventPriority::kDefault;
  };

  std::map<int, Watch> watches_;
  /// Ordered by priority, and outdated if `has_changed_`.
  std::vector<pollfd> poll_set_;
  bool has_changed_ = false;
  Instant handler_start_{};
  Instant wakeup_time_{};
  Instant previous_wakeup_time_{};
  /// When the latest ppoll was called.
  Instant sleep_time_{};
  Instant earliest_stop_time_{};
  Instant earliest_event_time_{};
};

}  // namespace vento

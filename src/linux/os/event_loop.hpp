// Waits for a few file descriptors and one deadline. The descriptor count does not grow with the interfaces.
#pragma once

#include <poll.h>

#include <functional>
#include <map>

#include "base/types.hpp"

namespace vento {

class EventLoop {
 public:
  /// Adds or replaces the watch on `descriptor`, which must be non-blocking. `handler` also runs on errors
  /// and hang-ups, and may change any watch.
  void set_watch(int descriptor, std::int16_t events, std::function<void()> handler);
  void remove_watch(int descriptor) { watches_.erase(descriptor); }
  /// Sleeps until a descriptor is ready or `deadline` passes, then runs the handlers of the ready
  /// descriptors.
  void dispatch_events(Instant deadline);

 private:
  struct Watch {
    std::int16_t events = 0;
    std::function<void()> handler;
  };

  std::map<int, Watch> watches_;
  std::vector<pollfd> poll_set_;
};

}  // namespace vento

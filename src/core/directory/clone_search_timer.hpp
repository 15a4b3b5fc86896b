// Decides when a node repeats the search for a clone, which a partition may have hidden from earlier
// searches.
//
//   kDelay --after the delay--> kJitter --search; the delay grows--> kDelay
//
// The jitter is proportional to the node count, so the search rate of a network does not depend on its size.
// It is drawn after the delay, when the node count includes both sides of a merge.
#pragma once

#include "directory/endpoint.hpp"

namespace vento {

class CloneSearchTimer {
 public:
  explicit CloneSearchTimer(Context& context) : context_(context) {}

  /// Starts the timer with the shortest interval.
  void restart_backoff();
  /// Restarts the backoff if `network_id` replaces a different ID.
  void set_network_id(NetworkId network_id);
  /// Call at the deadline. `node_count` is 0 if it is unknown. Returns true if a search is due.
  bool handle_timeout(std::int64_t node_count);
  [[nodiscard]] Instant get_next_deadline() const { return deadline_; }

 private:
  enum class State : std::uint8_t { kDelay, kJitter };

  void start_delay();

  Context& context_;
  State state_ = State::kDelay;
  Backoff delay_{kCloneRepeatDelay, kMaxCloneRepeatDelay, 4};
  Instant deadline_ = kNever;
  std::optional<NetworkId> network_id_;
};

}  // namespace vento

// How long a coordinator waits for the voter route of a node that it has invited.
//
// A timeout causes a dismissal and another invitation, each with the whole slot table. With a fixed timeout,
// these messages keep a slow link congested, so that every later invitation times out too.
#pragma once

#include <algorithm>

#include "protocol/constants.hpp"

namespace vento {

class InvitationTimeout {
 public:
  static constexpr Duration kMaxTimeout = 8 * kRequestTimeout;

  void record_timeout() { timeout_ = std::min(2 * timeout_, kMaxTimeout); }
  /// `delay` is the time from an invitation until the route arrived. An answer over a fast link at most
  /// halves the timeout, since other invitations may be crossing a slow one.
  void record_answer(Duration delay) {
    timeout_ = std::clamp(std::max(4 * delay, timeout_ / 2), kRequestTimeout, kMaxTimeout);
  }

  [[nodiscard]] Duration get_timeout() const { return timeout_; }

 private:
  Duration timeout_ = kRequestTimeout;
};

}  // namespace vento

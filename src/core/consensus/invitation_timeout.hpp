// How long a coordinator waits for the voter route of a node that it has invited.
//
// A timeout causes a dismissal and another invitation, each with the whole slot table. With a fixed timeout,
// these messages keep a slow link congested, so that every later invitation times out too.
#pragma once

#include <algorithm>

#include "base/backoff.hpp"
#include "protocol/constants.hpp"

namespace vento {

class InvitationTimeout {
 public:
  static constexpr Duration kMaxTimeout = 8 * kRequestTimeout;

  void record_timeout() { timeout_.increase(); }
  /// `delay` is the time from an invitation until the route arrived. An answer over a fast link at most
  /// halves the timeout, since other invitations may be crossing a slow one.
  void record_answer(Duration delay) { timeout_.set_interval(std::max(4 * delay, get_timeout() / 2)); }

  [[nodiscard]] Duration get_timeout() const { return timeout_.get_interval(); }

 private:
  Backoff timeout_{kRequestTimeout, kMaxTimeout};
};

}  // namespace vento

// Drops early retries of a request in front of a slow link. Their sender does not know the round trip, and
// the link delivers the first attempt reliably, so they would only cause duplicate replies.
#pragma once

#include "link/link_types.hpp"

namespace vento {

struct RequestAttempt {
  /// Equal in all attempts of one request. 0 exempts the message from filtering.
  std::uint64_t request_id = 0;
  /// Equal in the copies of one attempt, which may have several receivers.
  std::uint64_t attempt_id = 0;
};

class RetryFilter {
 public:
  /// A further request replaces the oldest, whose retries then pass.
  static constexpr std::size_t kMaxRequestCount = 256;

  /// Returns false if another attempt of the request was sent to `neighbor` less than `timeout` ago.
  bool admit_attempt(Instant now, NeighborId neighbor, const RequestAttempt& attempt, Duration timeout);

 private:
  struct Entry {
    NeighborId neighbor = 0;
    RequestAttempt attempt;
    Instant send_time;
  };

  /// One per request and neighbor, oldest first.
  std::vector<Entry> entries_;
};

}  // namespace vento

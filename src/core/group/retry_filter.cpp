#include "group/retry_filter.hpp"

#include <algorithm>

namespace vento {

bool RetryFilter::admit_attempt(Instant now, NeighborId neighbor, const RequestAttempt& attempt,
                                Duration timeout) {
  if (attempt.request_id == 0) return true;
  const auto previous = std::ranges::find_if(entries_, [&](const Entry& entry) {
    return entry.neighbor == neighbor && entry.attempt.request_id == attempt.request_id;
  });
  if (previous != entries_.end()) {
    if (previous->attempt.attempt_id == attempt.attempt_id) return true;
    if (now < previous->send_time + timeout) return false;
    entries_.erase(previous);
  } else if (entries_.size() == kMaxRequestCount) {
    entries_.erase(entries_.begin());
  }
  entries_.push_back({neighbor, attempt, now});
  return true;
}

}  // namespace vento

// A token bucket, which starts full.
#pragma once

#include <algorithm>

#include "base/types.hpp"

namespace vento {

class RateLimiter {
 public:
  constexpr RateLimiter(Duration interval, int burst_size) : interval_(interval), burst_size_(burst_size) {}

  /// Returns false if the bucket is empty.
  bool take_token(Instant now) {
    if (now < get_next_token_time()) return false;
    full_at_ = std::max(full_at_, now) + interval_;
    return true;
  }

  /// Returns a time in the past unless the bucket is empty.
  [[nodiscard]] Instant get_next_token_time() const { return full_at_ - (burst_size_ - 1) * interval_; }

 private:
  Duration interval_;
  int burst_size_;
  Instant full_at_{};
};

}  // namespace vento

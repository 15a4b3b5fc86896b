// Follows the median of noisy samples of a link's rate, so that outliers in either direction and a rate that
// wanders do not change routes.
#pragma once

#include <algorithm>

#include "link/link_types.hpp"

namespace vento::link_detail {

/// 8 Mbit/s in bytes per second. A clean link of this rate has kBaseCost.
inline constexpr std::int64_t kReferenceRate = 1'000'000;
/// 1 Gbit/s. No link is cheaper than one of this rate.
inline constexpr std::int64_t kMaxCostRate = 125'000'000;
/// Forwarding a packet takes about as long as sending it at this rate, which is 500 Mbit/s.
inline constexpr std::int64_t kForwardingRate = kMaxCostRate / 2;

/// Returns the time that a hop of `rate` bytes per second takes, as a multiple of that at kReferenceRate.
inline float compute_relative_airtime(std::int64_t rate) {
  constexpr float kForwardingTime = static_cast<float>(kReferenceRate) / kForwardingRate;
  const float airtime = kReferenceRate / static_cast<float>(std::min(rate, kMaxCostRate));
  // The reference rate includes the forwarding.
  return airtime + kForwardingTime * std::max(1 - airtime, 0.0F);
}

/// Returns whether both rates are known, and their airtimes differ by less than a factor of 1.5.
inline bool is_similar_rate(std::int64_t first, std::int64_t second) {
  const auto [lower, higher] = std::minmax(first, second);
  return lower > 0 && 2 * compute_relative_airtime(lower) < 3 * compute_relative_airtime(higher);
}

class RateFilter {
 public:
  /// `sample` is in bytes per second, and positive. It replaces the rate until two consecutive samples are
  /// similar. After that the rate moves towards it by at most a third, at a speed that grows with the error.
  void record_sample(Instant now, std::int64_t sample) {
    sample = std::min(sample, kMaxCostRate);
    is_settled_ = is_similar_rate(sample, rate_);
    const Duration step_time = std::max(sample, rate_) < 3 * std::min(sample, rate_) ? 20s : 10s;
    const std::int64_t step = rate_ * std::min(now - sampled_at_, step_time) / (3 * step_time) + 1;
    rate_ = is_confirmed_ ? std::clamp(sample, rate_ * rate_ / (rate_ + step), rate_ + step) : sample;
    is_confirmed_ |= is_settled_;
    sampled_at_ = now;
  }

  /// In bytes per second; 0 before the first sample.
  [[nodiscard]] std::int64_t get_rate() const { return rate_; }
  /// Returns whether the latest sample was similar to the rate before it.
  [[nodiscard]] bool is_settled() const { return is_settled_; }

 private:
  Instant sampled_at_{};
  std::int64_t rate_ = 0;
  bool is_confirmed_ = false;
  bool is_settled_ = false;
};

}  // namespace vento::link_detail

// Follows the median of noisy samples of a link's rate, so that outliers in either direction and a rate that
// wanders do not change routes.
#pragma once

#include <algorithm>
#include <utility>

#include "link/link_timers.hpp"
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
  /// similar. After that the rate moves slowly towards each, or jumps if all are far off for
  /// kRateSampleInterval.
  void record_sample(Instant now, std::int64_t sample) {
    sample = std::min(sample, kMaxCostRate);
    is_settled_ = is_similar_rate(sample, rate_);
    if (!is_confirmed_) {
      rate_ = sample;
    } else if (extend_outlier_run(now, sample)) {
      rate_ = std::exchange(outliers_, {}).nearest_sample;
    } else {
      const std::int64_t step =
          rate_ * std::min(now - sampled_at_, kRateSampleInterval) / (6 * kRateSampleInterval) + 1;
      rate_ = std::clamp(sample, rate_ * rate_ / (rate_ + step), rate_ + step);
    }
    is_confirmed_ |= is_settled_;
    sampled_at_ = now;
  }

  /// In bytes per second; 0 before the first sample.
  [[nodiscard]] std::int64_t get_rate() const { return rate_; }
  /// Returns whether the latest sample was similar to the rate before it.
  [[nodiscard]] bool is_settled() const { return is_settled_; }

 private:
  /// Consecutive samples that are all above twice the rate, or all below half of it.
  struct OutlierRun {
    Instant start_time;
    std::int64_t nearest_sample = 0;
    int sample_count = 0;
  };

  /// Returns whether the run is now long enough to replace the rate.
  bool extend_outlier_run(Instant now, std::int64_t sample) {
    constexpr int kMinSampleCount = 3;
    const bool is_outlier = sample > 2 * rate_ || 2 * sample < rate_;
    std::int64_t& nearest = outliers_.nearest_sample;
    if (!is_outlier || outliers_.sample_count == 0 || (sample > rate_) != (nearest > rate_))
      outliers_ = {now, sample};
    if (!is_outlier) return false;
    nearest = sample > rate_ ? std::min(nearest, sample) : std::max(nearest, sample);
    return ++outliers_.sample_count >= kMinSampleCount && now >= outliers_.start_time + kRateSampleInterval;
  }

  OutlierRun outliers_;
  Instant sampled_at_{};
  std::int64_t rate_ = 0;
  bool is_confirmed_ = false;
  bool is_settled_ = false;
};

}  // namespace vento::link_detail

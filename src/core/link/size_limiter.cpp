#include "link/size_limiter.hpp"

#include "link/link_timers.hpp"

namespace vento::link_detail {
namespace {

/// Consecutive losses of large packets on a congested link that start the limit. Random loss must not
/// start it, because the headers of small packets can themselves overload the link.
constexpr std::uint32_t kMinLargeLossCount = 5;
/// The full queue of a fast link is too short to count as congestion. It shows as this many times more
/// consecutive losses than a small segment needs copies, which random loss does not cause.
constexpr std::size_t kShortQueueLossFactor = 4;
constexpr Duration kShortQueueLimitDuration = 2s;
/// Above this delay the queue is probably full, so fewer losses suffice.
constexpr Duration kLongCongestionDelay = 3s;
constexpr std::uint32_t kMinLongQueueLossCount = 2;
constexpr float kSevereRoundTripLoss = 0.5F;
/// The limit lasts for this multiple of the congestion delay.
constexpr int kLimitDurationFactor = 8;
/// The same without a loss. It covers the interval between two probes.
constexpr int kLongQueueLimitFactor = 3;
/// If small packets are lost this often, the queue is still overloaded and the limit is extended.
constexpr float kOverloadLossRatio = 0.25F;
constexpr float kSmallLossGain = 1.0F / 8;
/// Copies reduce the probability that a segment needs another round trip to this value.
constexpr float kResidualLossRatio = 0.02F;
constexpr std::size_t kMaxCopyCount = 8;
constexpr Duration kMinSmallPacketInterval = 36ms;
/// Below this round trip, the interval shrinks with it, since a shorter full queue means a faster link.
constexpr Duration kFullIntervalRoundTrip = 550ms;
constexpr PacketNumber kJitterRangeMilliseconds = 29;

}  // namespace

void SizeLimiter::record_outcome(Instant now, bool is_large, bool has_arrived) {
  if (is_large) {
    large_loss_count_ = has_arrived ? 0 : large_loss_count_ + 1;
    latest_large_time_ = now;
  } else {
    small_loss_ratio_ += ((has_arrived ? 0.0F : 1.0F) - small_loss_ratio_) * kSmallLossGain;
  }
  if (quality_.get_queueing_delay() > kLongCongestionDelay) {
    // The loss of a large packet would show only after two such round trips.
    limited_until_ = std::max(limited_until_, now + kLongQueueLimitFactor * quality_.get_congestion_delay());
  }
  const bool is_severe = quality_.get_congestion_delay() > kSevereCongestionDelay &&
                         quality_.get_round_trip_loss() > kSevereRoundTripLoss;
  std::uint32_t min_loss_count =
      quality_.get_congestion_delay() > kLongCongestionDelay ? kMinLongQueueLossCount : kMinLargeLossCount;
  if (is_severe) min_loss_count = 1;
  if (is_large ? large_loss_count_ >= min_loss_count
               : is_limited(now) && small_loss_ratio_ >= kOverloadLossRatio) {
    limited_until_ = now + kLimitDurationFactor * quality_.get_congestion_delay();
  }
  if (large_loss_count_ >= kShortQueueLossFactor * std::max<std::size_t>(get_copy_count(), 2))
    limited_until_ = std::max(limited_until_, latest_large_time_ + kShortQueueLimitDuration);
}

void SizeLimiter::record_transmission(Instant now, PacketNumber number) {
  // The interval varies, so that the packets do not stay in phase with a periodic flow.
  const std::chrono::milliseconds jitter(number * number % kJitterRangeMilliseconds);
  release_time_ = is_limited(now) ? now + scale_interval(kMinSmallPacketInterval + jitter) : Instant::min();
}

Duration SizeLimiter::scale_interval(Duration interval) const {
  const Duration round_trip =
      std::clamp<Duration>(quality_.get_latest_round_trip(), 1ms, kFullIntervalRoundTrip);
  return interval * round_trip.count() / kFullIntervalRoundTrip.count();
}

std::int64_t SizeLimiter::get_data_rate() const {
  constexpr std::int64_t kFullIntervalDataRate = 600;
  return Duration(kFullIntervalDataRate * 1s) / scale_interval(1s);
}

Instant SizeLimiter::get_release_time(Priority priority) const {
  return release_time_ +
         (priority == Priority::kDirectory ? quality_.get_congestion_delay() : Duration::zero());
}

std::size_t SizeLimiter::get_copy_count() const {
  std::size_t copy_count = 1;
  // std::pow would load libm, which adds 330 KiB of resident memory.
  for (float loss_ratio = small_loss_ratio_; copy_count < kMaxCopyCount && loss_ratio > kResidualLossRatio;
       loss_ratio *= small_loss_ratio_) {
    ++copy_count;
  }
  return copy_count;
}

}  // namespace vento::link_detail

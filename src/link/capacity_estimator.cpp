#include "link/capacity_estimator.hpp"

#include <algorithm>
#include <utility>

namespace vento::link_detail {
namespace {

constexpr std::int64_t kShaperBurstSize = 4096;
constexpr Duration kMaxTrainGap = 2ms;
constexpr Duration kMinTrainDuration = 200us;
constexpr int kTrialPacketCount = 5;
constexpr Duration kMinTrialInterval = 1s;
constexpr Duration kMinTrialBackoff = 30ms;
constexpr Duration kMaxTrialBackoff = 60s;
constexpr std::size_t kLargePacketSize = 400;
constexpr Duration kStandingQueueDelay = 100ms;
constexpr Duration kStandingQueuePeriod = 500ms;
constexpr std::uint32_t kStandingQueueSampleCount = 6;
constexpr int kCapacityReductionFactor = 8;

}  // namespace

void CapacityEstimator::record_delivery(Instant returned_at, Instant sent_at, std::size_t size,
                                        Duration min_round_trip) {
  if (sent_at > std::exchange(previous_sent_at_, sent_at) + min_round_trip + kMaxTrainGap) {
    start_train(sent_at);
  }
  if (sent_at < train_start_) {
    return;
  }
  train_byte_count_ += static_cast<std::int64_t>(size);
  // The second term bounds the error when `min_round_trip` is too high.
  const Duration duration =
      std::max({returned_at - train_start_ - min_round_trip, min_round_trip / 8, kMinTrainDuration});
  const std::int64_t rate = (train_byte_count_ - kShaperBurstSize) * 1s / duration;
  if (rate > capacity_ * 5 / 4) {
    capacity_ = std::min(rate, kMaxCapacity);
    trial_backoff_ = {};
    next_trial_at_ = std::min(next_trial_at_, returned_at + min_round_trip);
  }
}

void CapacityEstimator::record_excess_delay(Instant now, std::size_t size, Duration excess_delay) {
  detect_standing_queue(now, excess_delay);
  if (size < kLargePacketSize) {
    return;
  }
  was_large_packet_slow_ = excess_delay * (2 * kDefaultCapacity) >= static_cast<std::int64_t>(size) * 1s;
  if (was_large_packet_slow_) {
    trial_backoff_ = std::clamp(3 * trial_backoff_, kMinTrialBackoff, kMaxTrialBackoff);
    next_trial_at_ = std::max(next_trial_at_, now + trial_backoff_);
  }
}

int CapacityEstimator::start_trial(Instant now) {
  if (was_large_packet_slow_ || now < next_trial_at_) {
    return 0;
  }
  trial_backoff_ = std::clamp(2 * trial_backoff_, kMinTrialInterval, kMaxTrialBackoff);
  next_trial_at_ = now + trial_backoff_;
  start_train(now);
  return kTrialPacketCount;
}

void CapacityEstimator::start_train(Instant now) {
  train_start_ = std::max(train_start_, now);
  train_byte_count_ = 0;
}

void CapacityEstimator::detect_standing_queue(Instant now, Duration excess_delay) {
  if (excess_delay < kStandingQueueDelay) {
    queued_sample_count_ = 0;
  } else if (++queued_sample_count_ == 1) {
    queue_seen_at_ = now;
  } else if (queued_sample_count_ >= kStandingQueueSampleCount &&
             now - queue_seen_at_ >= kStandingQueuePeriod) {
    capacity_ = std::max(capacity_ / kCapacityReductionFactor, kDefaultCapacity);
    queued_sample_count_ = 0;
    start_train(now);
  }
}

}  // namespace vento::link_detail

#include "link/capacity_estimator.hpp"

#include <algorithm>
#include <utility>

#include "link/link_timers.hpp"

namespace vento::link_detail {
namespace {

constexpr std::int64_t kShaperBurstSize = 4096;
/// A train with a lower rate counts as slow.
constexpr std::int64_t kMinMeasuredCapacity = kDefaultCapacity * 3 / 2;
constexpr std::int64_t kMinTrainSize = 400;
/// Fewer large packets may all have met one queue.
constexpr int kMinLargePacketCount = 3;
/// A large packet counts if its excess delay is this many times that of the small packet before it.
constexpr int kMinLargePacketDelayFactor = 4;
constexpr Duration kMinTrainDuration = 50us;
constexpr Duration kMaxTrainDuration = 10s;
constexpr Duration kShortRoundTrip = 5ms;
constexpr int kFullTrialPacketCount = 5;
/// Successful trials take about 5% of the link's time.
constexpr std::int64_t kBytesBetweenTrials = 100 * kFullPacketSize;
constexpr Duration kShortTrialInterval = 500ms;
constexpr Duration kMinSlowTrainBackoff = 100ms;
constexpr int kBackoffRoundTripCount = 120;
/// Longer than the pacer's 5 s window, which has capacity for one full trial.
constexpr Duration kMinFullTrialBackoff = 6s;
constexpr Duration kMaxTrialBackoff = 60s;
constexpr Duration kStandingQueuePeriod = 500ms;
constexpr std::uint32_t kStandingQueueSampleCount = 6;
constexpr int kCapacityReductionFactor = 8;
/// The time of two full packets at 2 Mbit/s.
constexpr Duration kMaxLossGap = 10ms;
constexpr int kReportRepeatCount = 2;
/// The interval after a full trial without a result doubles this often, up to kMinFullTrialBackoff.
constexpr int kMaxBrokenTrialCount = 8;
constexpr int kMaxSparePacketCount = 3;

std::int64_t compute_excess_rate(const TrainReport& train, Duration min_round_trip) {
  // The jitter of a link with a long delay can compress a train.
  const Duration min_duration = std::max(min_round_trip / 16, kMinTrainDuration);
  const std::int64_t size = train.size - kShaperBurstSize;
  // The second estimate leaves out the longest gap, in which the sender may have been preempted.
  return std::max(size * 1s / std::max(train.duration, min_duration),
                  (size - kFullPacketSize) * 1s / std::max(train.duration - train.longest_gap, min_duration));
}

}  // namespace

bool is_similar_round_trip(Duration first, Duration second) {
  return 4 * std::max(first, second) < 5 * std::min(first, second);
}

bool is_fast(const TrainReport& train) { return train.duration * (2 * kDefaultCapacity) < train.size * 1s; }

std::int64_t compute_sustained_rate(const TrainReport& train, Duration min_round_trip) {
  if (train.size < kShaperBurstSize + kFullPacketSize) return 0;
  // At least one full packet lay beyond the burst, and took no longer than the longest gap.
  const Duration gap = std::max({train.longest_gap, min_round_trip / 32, kMinTrainDuration});
  return std::max<std::int64_t>(compute_excess_rate(train, min_round_trip), kMinFullPacketSize * 1s / gap);
}

void TrainMeter::record_packet(Instant arrived_at, std::size_t size, bool continues_train,
                               bool follows_loss) {
  const Instant previous_arrival = std::exchange(previous_arrival_, arrived_at);
  // If the first packet of a train was lost, the time since the previous arrival says nothing about the link.
  const bool may_lack_start = follows_loss && arrived_at - previous_arrival > kMaxLossGap;
  if (!continues_train || may_lack_start || arrived_at < previous_arrival ||
      arrived_at - previous_arrival + current_.duration > kMaxTrainDuration) {
    current_ = {};
    return;
  }
  const Duration gap = arrived_at - previous_arrival;
  current_ = {current_.size + static_cast<std::uint32_t>(size), current_.duration + gap,
              std::max(current_.longest_gap, gap), current_.peak_rate};
  const std::int64_t shaped_size =
      std::min<std::int64_t>(current_.size - kShaperBurstSize, static_cast<std::int64_t>(size));
  if (shaped_size >= kFullPacketSize / 2) {
    current_.peak_rate = static_cast<std::uint32_t>(std::clamp<std::int64_t>(
        shaped_size * 1s / std::max(gap, kMinTrainDuration), current_.peak_rate, kMaxPeakRate));
  }
  if (current_.size >= longest_.size) {
    longest_ = current_;
  }
}

TrainReport TrainMeter::take_report() {
  if (longest_.size > kShaperBurstSize) {
    repeated_ = longest_;
    repeat_count_ = is_fast(longest_) ? kReportRepeatCount : 0;
  } else if (repeat_count_ > 0) {
    --repeat_count_;
    longest_ = repeated_;
  }
  return std::exchange(longest_, {});
}

void CapacityEstimator::record_train(Instant now, const TrainReport& train, Duration min_round_trip,
                                     bool is_shared) {
  // A slow bridge on a fast segment has a longer round trip than the neighbor that was measured.
  uses_shared_result_ =
      !is_measured_ && (min_round_trip < kMaxRadioRoundTrip ||
                        (is_shared && is_similar_round_trip(min_round_trip, schedule_.round_trip)));
  shared_result_limit_ =
      min_round_trip < kMaxRadioRoundTrip ? kMaxCapacity : compute_shared_result_limit(min_round_trip);
  // While the neighbor stalls, no round trip is short.
  if (2 * min_round_trip < limiting_round_trip_) {
    limiting_round_trip_ = schedule_.backoff = {};
    schedule_.next_trial_at = now;
  }
  const std::int64_t size = train.size;
  if (size < kMinTrainSize) {
    return;
  }
  const std::int64_t train_rate =
      std::max(compute_excess_rate(train, min_round_trip), compute_sustained_rate(train, min_round_trip));
  // A sender that is preempted several times leaves only single short gaps. They are weak evidence, so they
  // count half, and only on a short link. One standing queue undoes the result.
  const std::int64_t rate =
      std::max<std::int64_t>(train_rate, min_round_trip < kShortRoundTrip ? train.peak_rate / 2 : 0);
  was_last_train_fast_ = is_fast(train);
  if (train.duration * capacity_ < 2 * size * 1s) {
    // The link is as fast as estimated, so this channel does not cause the delay.
    queued_sample_count_ = 0;
  }
  if (rate > kMinMeasuredCapacity) {
    if (rate > capacity_ * 5 / 4) {
      capacity_ = std::min(rate, kMaxCapacity);
    }
    const bool is_complete = size >= kShaperBurstSize + kFullPacketSize;
    is_measured_ |= is_complete;
    // A preempted sender leaves one gap that is much longer than the others.
    if (is_complete && train.longest_gap * size < 2 * train.duration * kFullPacketSize)
      exact_until_ = now + kRateSampleInterval;
    schedule_ = {
        .next_trial_at = std::min(schedule_.next_trial_at, now + Duration(1s) * kBytesBetweenTrials / rate),
        // The limit of this neighbor does not apply to the others.
        .capacity = std::max(capacity_, uses_shared_result_ ? schedule_.capacity : 0),
        .round_trip = min_round_trip};
  } else if (size >= kShaperBurstSize + kFullPacketSize ||
             (schedule_.broken_trial_count > 0 && !is_fast(train))) {
    schedule_.broken_trial_count = 0;
    is_measured_ = true;
    schedule_.postpone_trials(now, kMinFullTrialBackoff);
    if (compute_sustained_rate(train, 0s) > kMinMeasuredCapacity) limiting_round_trip_ = min_round_trip;
  } else if (!was_last_train_fast_) {
    schedule_.postpone_trials(
        now, std::clamp(kBackoffRoundTripCount * min_round_trip, kMinSlowTrainBackoff, kMinFullTrialBackoff));
  }
  if (is_measured_ || !was_last_train_fast_)
    schedule_.capacity = std::max(schedule_.capacity, kDefaultCapacity);
  uses_shared_result_ &= !is_measured_;
  has_result_ |= capacity_ > kDefaultCapacity || schedule_.backoff > 0s;
}

std::int64_t CapacityEstimator::PacketSample::compute_rate(Duration min_round_trip) const {
  return size * 1s / std::max(round_trip - min_round_trip, Duration(1us));
}

void CapacityEstimator::record_packet(std::int64_t size, Duration round_trip, Duration min_round_trip) {
  // The first small packet after a large one may have waited for it.
  if (size < kMinTrainSize / 2)
    small_packet_delay_ = small_packet_delay_ ? round_trip - min_round_trip : Duration{};
  if (size < kMinTrainSize) return;
  // A queue or a busy host delays small packets too, and says nothing about the rate of the link.
  const Duration queue_delay = std::exchange(small_packet_delay_, std::nullopt).value_or(Duration{});
  if (kMinLargePacketDelayFactor * queue_delay <= round_trip - min_round_trip)
    large_packet_count_ = std::min(large_packet_count_ + 1, kMinLargePacketCount);
  const PacketSample sample{size, round_trip};
  if (sample.compute_rate(min_round_trip) > fastest_packet_.compute_rate(min_round_trip))
    fastest_packet_ = sample;
}

std::int64_t CapacityEstimator::compute_shared_result_limit(Duration min_round_trip) const {
  if (large_packet_count_ < kMinLargePacketCount) return kMaxCapacity;
  const std::int64_t rate = fastest_packet_.compute_rate(min_round_trip);
  return rate > kMinMeasuredCapacity ? rate : kDefaultCapacity;
}

bool CapacityEstimator::may_be_fast(Duration min_round_trip) const {
  return min_round_trip < kShortRoundTrip && !has_result_;
}

int CapacityEstimator::start_trial(Instant now, Duration retry_timeout) {
  if (now < schedule_.next_trial_at) {
    return 0;
  }
  if (std::exchange(was_last_train_fast_, false)) {
    // Only a slow result increases the backoff. A train that loss or reordering broke has no result,
    // so the next follows soon and has spare packets.
    const int broken_count = schedule_.broken_trial_count;
    schedule_.broken_trial_count = std::min(broken_count + 1, kMaxBrokenTrialCount);
    const Duration retry_interval = std::min(retry_timeout * (1 << broken_count), kMinFullTrialBackoff);
    schedule_.next_trial_at = now + std::max(schedule_.backoff, retry_interval);
    return kFullTrialPacketCount + std::min(2 * broken_count, kMaxSparePacketCount);
  }
  return start_short_trial(now, retry_timeout);
}

int CapacityEstimator::start_short_trial(Instant now, Duration retry_timeout) {
  if (now < std::max(schedule_.next_trial_at, schedule_.next_short_trial_at)) {
    return 0;
  }
  schedule_.next_short_trial_at =
      now + (has_result_ ? kShortTrialInterval : std::min(retry_timeout, kShortTrialInterval));
  return 1;
}

void TrialSchedule::postpone_trials(Instant now, Duration min_backoff) {
  backoff = std::clamp(3 * backoff, min_backoff, kMaxTrialBackoff);
  next_trial_at = now + backoff;
}

void CapacityEstimator::record_excess_delay(Instant now, Duration excess_delay) {
  if (excess_delay < kMinQueueRoundTrip) {
    queued_sample_count_ = 0;
  } else if (++queued_sample_count_ == 1) {
    queue_seen_at_ = now;
  } else if (queued_sample_count_ >= kStandingQueueSampleCount &&
             now - queue_seen_at_ >= kStandingQueuePeriod) {
    capacity_ = std::max(get_capacity() / kCapacityReductionFactor, kDefaultCapacity);
    exact_until_ = Instant::min();
    schedule_.capacity = std::min(schedule_.capacity, capacity_);
    queued_sample_count_ = 0;
  }
}

}  // namespace vento::link_detail

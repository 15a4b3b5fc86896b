#include "link/link_quality.hpp"

#include <cmath>
#include <utility>

#include "link/link_timers.hpp"

namespace vento::link_detail {
namespace {

/// A longer gap is an outage, which says little about the loss ratio.
constexpr std::uint64_t kMaxCountedGap = 6;
/// Below this ratio, random loss causes such a gap once in 15,000 packets.
constexpr float kMaxOutageLossRatio = 0.2F;
constexpr float kMinLossSampleCount = 12;
constexpr Duration kMinDeviationMargin = 5ms;
/// Limits how far one long stall of this process can raise the retransmission and failure timeouts.
constexpr Duration kMaxResponseTimeStep = 1s;
constexpr int kQueueMarginFactor = 4;
constexpr Duration kMaxCongestionMargin = 500ms;
constexpr int kCoalescingDivisor = 8;
/// Above this delay the queue is filling, and headers are most of what this channel adds to it.
constexpr Duration kShortQueueingDelay = 500ms;
/// Below kMaxEncodedAckDelay.
constexpr Duration kMaxCongestedAckDelay = 900ms;
constexpr Duration kMinimumPeriod = 30s;
constexpr std::uint32_t kMinimumPeriodSampleCount = 16;
constexpr float kLossDecayPerUpdate = 31.0F / 32;
/// Loss has ended after a run of packets that is this improbable, and has lasted about 20 s.
constexpr float kMaxEndedRunProbability = 1e-5F;
constexpr int kMinLossFreeUpdateCount = 4;

Duration to_congestion_delay(Duration round_trip) {
  return std::clamp(round_trip - kMinQueueRoundTrip, Duration::zero(), kMaxLinkRoundTrip);
}

}  // namespace

void LossEstimator::record_change(const WindowChange& change) {
  const auto sent_count =
      static_cast<float>(std::min(change.sent_count, change.arrived_count + kMaxCountedGap));
  sent_count_ += sent_count;
  lost_count_ = std::max(0.0F, lost_count_ + sent_count - static_cast<float>(change.arrived_count));
  if (sent_count_ > history_size_) {
    scale_history(0.75F);
  }
  if (std::cmp_greater(change.sent_count, change.arrived_count)) {
    run_ = {.initial_ratio = get_ratio_lower_bound()};
    return;
  }
  for (std::uint64_t count = 0; count < change.sent_count; ++count)
    run_.probability *= 1 - run_.initial_ratio;
}

WindowChange LossEstimator::remove_outage(const WindowChange& change) const {
  const bool is_outage = change.get_lost_count() >= kMaxCountedGap && sent_count_ >= kMinLossSampleCount &&
                         get_ratio() < kMaxOutageLossRatio;
  return is_outage ? WindowChange{static_cast<std::uint64_t>(change.arrived_count) + 1, change.arrived_count}
                   : change;
}

bool LossEstimator::discard_ended_loss() {
  run_.update_count = std::min(run_.update_count + 1, kMinLossFreeUpdateCount);
  if (run_.update_count < kMinLossFreeUpdateCount || run_.probability > kMaxEndedRunProbability) return false;
  lost_count_ = 0;
  sent_count_ = std::min(sent_count_, kMinLossSampleCount);
  run_ = {};
  return true;
}

void LossEstimator::age_history() { scale_history(kLossDecayPerUpdate); }

void LossEstimator::scale_history(float factor) {
  sent_count_ *= factor;
  lost_count_ *= factor;
}

float LossEstimator::get_ratio() const { return lost_count_ / std::max(sent_count_, 1.0F); }

float LossEstimator::get_ratio_lower_bound() const {
  const float deviation = std::sqrt(lost_count_ * std::max(0.0F, 1 - get_ratio()));
  return std::max(0.0F, lost_count_ - 1 - deviation) / std::max(sent_count_, kMinLossSampleCount);
}

LinkQuality::LinkQuality(Instant now, Duration handshake_round_trip_time)
    : smoothed_round_trip_(handshake_round_trip_time),
      round_trip_deviation_(handshake_round_trip_time / 16),
      current_minimum_(handshake_round_trip_time),
      previous_minimum_(handshake_round_trip_time),
      min_congestion_delay_(to_congestion_delay(handshake_round_trip_time)),
      minimum_period_start_(now),
      aged_at_(now) {}

void LinkQuality::record_response_time(Duration sample) {
  sample = std::min(sample, 2 * smoothed_round_trip_ + kMaxResponseTimeStep);
  if (2 * sample < smoothed_round_trip_) {
    // A stall has ended. Samples are too rare on a quiet link to forget it at the usual gain.
    smoothed_round_trip_ = (smoothed_round_trip_ + sample) / 2;
    round_trip_deviation_ /= 2;
  } else {
    round_trip_deviation_ += (std::chrono::abs(sample - smoothed_round_trip_) - round_trip_deviation_) / 4;
    smoothed_round_trip_ += (sample - smoothed_round_trip_) / 8;
  }
}

void LinkQuality::record_congestion_sample(Duration sample) {
  congestion_delay_ = to_congestion_delay(std::min(latest_round_trip_, sample));
  min_congestion_delay_ = std::min(min_congestion_delay_, to_congestion_delay(sample));
  latest_round_trip_ = sample;
}

void LinkQuality::record_round_trip(Instant now, Duration sample, bool is_loaded) {
  current_minimum_ = std::min(current_minimum_, sample);
  if (is_loaded) return;
  ++period_sample_count_;
  const Duration period = now - minimum_period_start_;
  // The samples of the first seconds may all come from a host that a mass start overloads.
  if (period_sample_count_ >= kMinimumPeriodSampleCount / 2 && period >= kMinimumPeriod / 3) {
    has_round_trip_estimate_ = true;
  }
  if (period_sample_count_ >= kMinimumPeriodSampleCount && period >= kMinimumPeriod) {
    previous_minimum_ = current_minimum_;
    current_minimum_ = sample;
    period_sample_count_ = 0;
    minimum_period_start_ = now;
  }
}

void LinkQuality::age_estimates(Instant now) {
  if (now - aged_at_ < kEstimateUpdateInterval) return;
  aged_at_ = now;
  for (LossEstimator* estimator : {&inbound_loss_, &outbound_loss_}) {
    estimator->age_history();
    estimator->discard_ended_loss();
  }
}

Duration LinkQuality::get_queue_margin() const {
  const Duration excess =
      std::max(latest_round_trip_ - kMinQueueRoundTrip, get_min_round_trip() - kMaxFastRoundTrip);
  return std::clamp(kQueueMarginFactor * excess, Duration::zero(), kMaxCongestionMargin);
}

Duration LinkQuality::get_slow_round_trip() const {
  const Duration margin = get_queue_margin();
  return margin > 0s ? std::max(latest_round_trip_, get_min_round_trip()) + margin : 0s;
}

// The margin can be small, because an early timeout costs only one short packet.
Duration LinkQuality::get_round_trip_margin() const {
  return std::max({std::min(4 * round_trip_deviation_, smoothed_round_trip_ / 2), kMinDeviationMargin,
                   get_queue_margin()});
}

Duration LinkQuality::get_probe_timeout() const {
  return std::max(smoothed_round_trip_, kMinDeviationMargin) + get_round_trip_margin();
}

Duration LinkQuality::get_retransmission_timeout() const {
  return std::clamp(
      (congestion_delay_ > 0s ? std::max(smoothed_round_trip_, latest_round_trip_) : smoothed_round_trip_) +
          get_round_trip_margin() + get_congested_ack_delay(),
      kMinLinkRetryInterval, kMaxLinkRoundTrip);
}

Duration LinkQuality::get_coalescing_delay() const {
  return congestion_delay_ / kCoalescingDivisor + std::clamp((get_queueing_delay() - kShortQueueingDelay) / 2,
                                                             Duration::zero(), kMaxCongestedAckDelay);
}

Duration LinkQuality::get_congested_ack_delay() const {
  return kAckDelay + std::min(congestion_delay_ / 2, kMaxCongestedAckDelay);
}

Duration LinkQuality::get_ack_delay() const {
  return std::max(get_congested_ack_delay(),
                  kMinLinkRetryInterval - kMinDeviationMargin - smoothed_round_trip_ * 3 / 2);
}

float LinkQuality::get_round_trip_loss() const {
  return 1 - (1 - inbound_loss_.get_ratio()) * (1 - outbound_loss_.get_ratio());
}

bool LinkQuality::has_loss_estimate() const {
  return inbound_loss_.get_sample_count() + outbound_loss_.get_sample_count() >= 2 * kMinLossSampleCount;
}

}  // namespace vento::link_detail

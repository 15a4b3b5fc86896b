#include "link/liveness.hpp"

namespace vento::link_detail {
namespace {

constexpr Duration kBusyFailureTimeout = 1s;
constexpr Duration kIdleFailureTimeout = 2400ms;
/// Multiplied by the round-trip loss and added to the failure timeout.
constexpr Duration kLossTimeoutScale = 16s;
/// 24 exchanges all fail with probability 1e-7 at 30% loss each way, so an unmeasured link is safe too.
constexpr int kRetriesPerTimeout = 24;
constexpr std::uint32_t kMinRetryCount = 20;
/// Two kernel probes lie between kFirstStallRetry and kMinRetryCount, and two follow each answer, so one may
/// be lost.
constexpr std::uint32_t kRetriesPerKernelProbe = 4;
constexpr std::uint32_t kFirstStallRetry = kMinRetryCount - 2 * kRetriesPerKernelProbe;
constexpr std::uint32_t kMinHeardPacketCount = 3;
constexpr std::uint32_t kRetriesPerDoubling = 3;
constexpr std::uint32_t kMaxDoublingCount = 4;
/// Behind a long queue, only early probes can be answered before the failure timeout.
constexpr Duration kMaxFirstRetryDelay = 800ms;
constexpr Duration kMaxRetryInterval = 200ms;
constexpr int kAdvanceDivisor = 32;
/// An exchange on a marginal link takes about 20 packets.
constexpr int kStandbyIntervalFactor = 8;
constexpr std::uint32_t kSpacedRetryCount = 3;
constexpr Duration kMinSpacedRetryInterval = 500ms;
/// Busy probes take 4.5% of 64 kbit/s, so their interval grows to this multiple of the congestion delay.
constexpr int kCongestedProbeFactor = 10;
constexpr Duration kMaxCongestedProbeInterval = 5s;
/// A probe has about 90 bytes, so one for this many bytes of capacity takes less than 1%.
constexpr std::int64_t kBytesPerRapidProbe = 10'000;
constexpr Duration kRemoteBusyDuration = 2s;
constexpr Duration kVerificationTime = 1s;
constexpr Duration kMaxBeaconTimeout = 14s;
constexpr Duration kBeaconMargin = 1s;
constexpr int kMaxMissedBeaconCount = 3;

}  // namespace

void Liveness::record_reception(Instant now, Duration busy_interval) {
  ++reception_count_;
  if (busy_interval == 0s) return;
  remote_interval_ = busy_interval;
  remote_busy_until_ = now + kRemoteBusyDuration;
}

void Liveness::record_beacon(Instant now, Duration interval) {
  if (retry_count_ > 0) return;
  beacon_at_ = now;
  beacon_timeout_ = std::clamp(interval + kBeaconMargin, kIdleProbeInterval, kMaxBeaconTimeout);
}

bool Liveness::has_beacons(Instant now) const {
  return now < beacon_at_ + kMaxMissedBeaconCount * beacon_timeout_;
}

void Liveness::set_capacity(std::int64_t capacity) {
  capacity_interval_ = std::min(Duration(1s) * kBytesPerRapidProbe / capacity, kBusyProbeInterval);
}

bool Liveness::start_verification(Instant now) {
  if (now < verification_end_) return false;
  verification_end_ = now + kVerificationTime;
  return true;
}

void Liveness::record_transmission(Instant now) {
  if (!is_waiting()) {
    waiting_since_ = probed_at_ = now;
    reception_count_ = 0;
    retry_at_ = now + std::min(get_retry_timeout(), get_max_first_retry_delay());
  }
}

void Liveness::record_progress(Instant now, Instant oldest_sent_at) {
  starts_next_exchange_ = !is_waiting();
  progress_at_ = probed_at_ = now;
  suspicion_.record_answer(now);
  retry_count_ = stall_retry_limit_ = 0;
  reception_count_ = 0;
  waiting_since_ = kNever;
  if (oldest_sent_at != kNever) {
    const Duration timeout = get_retry_timeout();
    waiting_since_ = now;
    retry_at_ =
        std::min(std::max(oldest_sent_at + timeout, now + timeout / 2), now + get_max_first_retry_delay());
  }
}

void Liveness::record_probe(Instant now) {
  if (!is_waiting()) {
    return;
  }
  ++retry_count_;
  const bool is_urgent = now < std::max({policy_.busy_until, remote_busy_until_, verification_end_});
  ProbeReason reason = is_urgent ? ProbeReason::kTraffic : ProbeReason::kIdle;
  if (now < verification_end_) reason = ProbeReason::kHint;
  suspicion_.record_timeout(now, std::exchange(probed_at_, now), reason);
  const bool is_suspicion_near = is_urgent && !is_suspect() && quality_.get_congestion_delay() == 0s;
  is_kernel_probe_due_ = !is_on_standby_ && (is_suspicion_near || retry_count_ % kRetriesPerKernelProbe == 0);
  const Duration timeout = get_retry_timeout();
  const Duration backoff = timeout * (1U << std::min(retry_count_ / kRetriesPerDoubling, kMaxDoublingCount));
  const Duration limit = is_stalled(now)
                             ? kMaxRetryInterval
                             : std::min(get_failure_timeout() / kRetriesPerTimeout, kMaxRetryInterval);
  // Frequent retries would continue for a whole round trip, and lengthen the queue that delays their answers.
  const Duration congestion_delay = retry_count_ <= kSpacedRetryCount ? quality_.get_congestion_delay() : 0s;
  const Duration congestion_interval =
      congestion_delay > 0s ? std::max(congestion_delay * 2 / 3, kMinSpacedRetryInterval) : 0s;
  // Behind a queue, the remaining retries are spread over the rest of the timeout.
  const bool spreads_retries = quality_.get_congestion_delay() > 0s && retry_count_ < kRetriesPerTimeout;
  const Duration spread_interval =
      spreads_retries ? (waiting_since_ + get_failure_timeout() - now) / (kRetriesPerTimeout - retry_count_)
                      : 0s;
  retry_at_ =
      now + std::min(backoff,
                     std::max({limit, spread_interval, policy_.shared_retry_interval, congestion_interval}));
}

void Liveness::record_kernel_answer(Instant now, Duration max_stall_time) {
  suspicion_.record_answer(now);
  // Earlier, the probes were more likely lost.
  if (retry_count_ < kFirstStallRetry) return;
  stall_retry_limit_ = retry_count_ + 3 * kRetriesPerKernelProbe;
  stall_deadline_ = get_alive_time() + max_stall_time;
}

Instant Liveness::get_deadline() const {
  if (is_waiting()) {
    return retry_at_;
  }
  Duration interval = policy_.idle_interval;
  if (is_on_standby_) {
    interval *= kStandbyIntervalFactor;
  } else if (progress_at_ + policy_.busy_interval < policy_.busy_until || is_suspect()) {
    interval = get_busy_interval();
  } else if (progress_at_ + remote_interval_ < remote_busy_until_) {
    interval = std::max(get_busy_interval(), remote_interval_);
  } else if (has_beacons(progress_at_)) {
    return get_alive_time() + beacon_timeout_;
  }
  const int advance_count = (starts_next_exchange_ ? 2 : 0) + (is_primary_ ? 1 : 0);
  return progress_at_ + interval - advance_count * interval / kAdvanceDivisor;
}

Duration Liveness::get_busy_interval() const {
  return std::clamp(kCongestedProbeFactor * quality_.get_congestion_delay(),
                    std::max(policy_.busy_interval, is_leaf_link_ ? kBusyProbeInterval : capacity_interval_),
                    kMaxCongestedProbeInterval);
}

Duration Liveness::get_advertised_interval(Instant now) const {
  const Duration interval = get_busy_interval();
  return now < policy_.busy_until && interval <= kBusyProbeInterval && !is_leaf_link_ ? interval : 0s;
}

bool Liveness::has_failed(Instant now) const {
  return retry_count_ >= kMinRetryCount && now - waiting_since_ >= get_failure_timeout() && !is_stalled(now);
}

Duration Liveness::get_max_first_retry_delay() const {
  return kMaxFirstRetryDelay + quality_.get_congestion_delay();
}

Duration Liveness::get_failure_timeout() const {
  // While the neighbor is still heard, the link is either one-way or its outbound queue has just filled.
  const bool is_silent = reception_count_ < kMinHeardPacketCount;
  Duration timeout = kIdleFailureTimeout;
  if (is_silent && waiting_since_ >= policy_.busy_until) {
    // No traffic is at risk, so a stalled neighbor gets the whole detection time of an idle link.
    timeout += std::max(Duration::zero(), kIdleProbeInterval - (waiting_since_ - get_alive_time()));
  } else if (is_silent && quality_.has_loss_estimate()) {
    timeout = kBusyFailureTimeout;
  }
  return timeout + 3 * quality_.get_retransmission_timeout() + quality_.get_congestion_delay() +
         std::chrono::duration_cast<Duration>(kLossTimeoutScale * quality_.get_round_trip_loss());
}

}  // namespace vento::link_detail

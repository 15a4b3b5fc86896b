#include "link/liveness.hpp"

#include "link/link_timers.hpp"

namespace vento::link_detail {
namespace {

/// The least failure timeout, for leases so short that `max_stall_time_` is shorter.
constexpr Duration kMinFailureTimeout = 2400ms;
/// Multiplied by the round-trip loss and added to the failure timeout.
constexpr Duration kLossTimeoutScale = 16s;
/// 24 exchanges all fail with probability 1e-7 at 30% loss each way, so an unmeasured link is safe too.
constexpr int kRetriesPerTimeout = 24;
constexpr std::uint32_t kMinRetryCount = 20;
constexpr std::uint32_t kRetriesPerKernelProbe = 4;
/// On a busy link without loss, retries are at most this far apart until it is suspect.
constexpr Duration kUrgentRetryInterval = 42ms;
/// While the neighbor's kernel answers, its daemon is late, and each retry only adds to its work.
/// Except on a stub link, a cut during the stall must become suspect within a second.
constexpr Duration kMaxStallRetryInterval = 600ms;
/// A single answer more likely follows a lost retry.
constexpr std::uint32_t kMinStallAnswerCount = 2;
constexpr std::uint32_t kRetriesPerDoubling = 3;
constexpr std::uint32_t kMaxDoublingCount = 4;
/// Behind a long queue, only early probes can be answered before the failure timeout.
constexpr Duration kMaxFirstRetryDelay = 800ms;
constexpr int kAdvanceDivisor = 32;
constexpr int kLeafAdvanceCount = 3;
/// An exchange on a marginal link takes 10 packets or more, and a late hub can have hundreds of leaves. Their
/// probes are as rare as kMinFinalRetryTime allows.
constexpr int kUnusedIntervalPercent = 260;
/// That lasts this long after the hub was late, or their probes would make it late again.
constexpr Duration kLateHubMemory = 1min;
constexpr std::uint32_t kSpacedRetryCount = 3;
constexpr Duration kMinSpacedRetryInterval = 500ms;
/// Busy probes take 4.5% of 64 kbit/s, so their interval grows to this multiple of the congestion delay.
constexpr int kCongestedProbeFactor = 10;
/// A probe has about 100 bytes, so one for this many bytes of capacity takes less than 1%.
constexpr std::int64_t kBytesPerRapidProbe = 12'500;
/// A probe that follows a user packet more closely than half of their spacing saves few of them.
constexpr std::int64_t kProbesPerUserPacket = 2;
/// An exchange takes a radio 0.3 ms. So many a second, for all pairs of a segment, take 5% of its airtime.
constexpr std::int64_t kMaxSegmentExchangeRate = 166;
/// Long enough for each probe of a burst to get its own acknowledgment.
constexpr Duration kBurstProbeInterval = 2ms;
/// A link with more loss than this count allows for is not late before it is suspect.
constexpr std::uint32_t kMaxLateProbeCount = 10;
constexpr Duration kMaxBeaconTimeout = 14s;
constexpr int kMaxMissedBeaconCount = 3;
/// A total silence ends the adjacency, whatever the failure timeout. The rest of 12 s is for telling the
/// neighbor.
constexpr Duration kMaxTotalSilence = 11300ms;
/// The final retries begin after this silence. They must span kMinFinalRetryTime, in which this process ran.
constexpr Duration kFinalRetrySilence = 7500ms;
constexpr Duration kMinFinalRetryTime = 2500ms;
/// One of them for this many bytes of capacity takes less than 10%. The longest interval stays below
/// kMinRate.
constexpr std::int64_t kBytesPerFinalRetry = 1000;
constexpr Duration kMaxFinalRetryInterval = 400ms;
/// While the neighbor hears this end, a new handshake replaces a closed session before this many retries.
constexpr std::uint32_t kClosedSessionRetryCount = 3;
/// The bytes of 1,000 full packets, which is the default queue length of Linux.
constexpr std::int64_t kSharedQueueSize = 1'500'000;
constexpr std::uint32_t kMaxUnreceivedPacketCount = 3;
/// A queue is tolerated for this multiple of `max_stall_time_`: 57 s, or 1,200 full packets at 256 kbit/s.
constexpr int kQueueTimeFactor = 6;
/// Echo replies share the queue of acknowledgments. So many without one show that the daemon does not run.
constexpr std::uint32_t kStallAnswerCount = 6;
/// A daemon may take 4 s to restart, and the handshake follows that.
constexpr Duration kRestartTimeout = 4500ms;
/// Limits that to this multiple of `max_stall_time_`, which is a quarter of a short lease.
constexpr int kRestartTimeFactor = 4;

Duration get_traffic_interval(const ProbePolicy& policy) {
  return std::clamp(Duration(1s) / std::max<std::int64_t>(kProbesPerUserPacket * policy.user_packet_rate, 1),
                    kRapidProbeInterval, kFastProbeInterval);
}

}  // namespace

void Liveness::record_reception(Instant now, const ChannelFields& fields) {
  unreceived_packet_count_ = 0;
  heard_at_ = now;
  if (fields.has_traffic_report && is_waiting()) {
    // That exceeds the longest interval between the probes that carry a report.
    outbound_queue_deadline_ = std::min(now + kMaxLinkRoundTrip + kMinIdleSilence,
                                        waiting_since_ + kQueueTimeFactor * max_stall_time_);
  }
  if (fields.segments.empty())
    remote_budget_interval_ = fields.min_probe_interval > 0s
                                  ? std::min(fields.min_probe_interval, kBusyProbeInterval)
                                  : kFastProbeInterval;
  if (fields.busy_interval == 0s) return;
  remote_interval_ = fields.busy_interval;
  remote_busy_until_ = now + kRemoteTrafficLifetime;
}

void Liveness::record_inbound_traffic(Instant now, TrafficKind kind) {
  if (!is_waiting()) return;
  if (kind == TrafficKind::kLinkPacket) ++unreceived_packet_count_;
  if (kind == TrafficKind::kLinkPacket || unreceived_packet_count_ >= kMaxUnreceivedPacketCount) return;
  heard_at_ = now;
  const bool is_daemon_running =
      kind == TrafficKind::kMesh && has_kernel_answered_ && kernel_answer_count_ < kStallAnswerCount;
  const Instant limit = waiting_since_ + (is_daemon_running ? kQueueTimeFactor : 1) * max_stall_time_;
  inbound_queue_deadline_ =
      std::max(inbound_queue_deadline_,
               std::min(now + kRemoteTrafficLifetime + quality_.get_congestion_delay(), limit));
}

bool Liveness::is_unresponsive(Instant now) const {
  return retry_count_ > 0 && now - waiting_since_ >= kLinkRetryInterval && !has_exited_ && !is_on_standby_;
}

void Liveness::record_beacon(Instant now, Duration interval) {
  if (retry_count_ > 0) {
    // It must not keep an adjacency whose unicast fails.
    heard_at_ = std::max(heard_at_, waiting_since_);
    return;
  }
  beacon_at_ = now;
  beacon_timeout_ = std::clamp(interval + kMinIdleSilence, kIdleProbeInterval, kMaxBeaconTimeout);
}

bool Liveness::has_beacons(Instant now) const {
  return now < beacon_at_ + kMaxMissedBeaconCount * beacon_timeout_;
}

void Liveness::set_capacity(std::int64_t capacity, std::int64_t share_count) {
  min_final_retry_interval_ =
      std::min(Duration(1s) * kBytesPerFinalRetry * share_count / capacity, kMaxFinalRetryInterval);
  const Duration dequeue_time = std::min(Duration(1s) * kSharedQueueSize / capacity, kMaxTotalSilence);
  shared_queue_delay_ = share_count > 1 && dequeue_time > 1s ? dequeue_time : 0s;
  capacity_interval_ = std::min(Duration(1s) * kBytesPerRapidProbe / capacity, kBusyProbeInterval);
}

bool Liveness::start_verification(Instant now, bool is_suspected_elsewhere) {
  is_suspected_elsewhere_ = is_suspected_elsewhere || (is_suspected_elsewhere_ && now < verification_end_);
  if (is_suspected_elsewhere && is_late()) retry_at_ = std::min(retry_at_, now);
  if (now < verification_end_) return false;
  verification_end_ = now + kMinIdleSilence;
  return true;
}

void Liveness::record_transmission(Instant now, bool is_probe) {
  if (!is_waiting()) {
    waiting_since_ = probed_at_ = now;
    const Duration timeout = is_probe && uses_bursts(now) ? get_burst_timeout() : get_retry_timeout();
    retry_at_ = now + std::max(std::min(timeout, get_max_first_retry_delay()), retry_pace_);
  }
}

void Liveness::record_progress(Instant now, Instant oldest_sent_at, std::uint64_t lost_count) {
  starts_next_exchange_ = !is_waiting();
  progress_at_ = probed_at_ = now;
  suspicion_.record_answer(now);
  suspicion_.classify_silence(now, lost_count);
  retry_count_ = final_retry_count_ = kernel_answer_count_ = burst_probe_count_ = 0;
  has_exited_ = has_rebooted_ = has_sent_burst_ = false;
  waiting_since_ = kNever;
  if (oldest_sent_at != kNever) {
    const Duration timeout = get_retry_timeout();
    waiting_since_ = now;
    retry_at_ =
        std::min(std::max(oldest_sent_at + timeout, now + timeout / 2), now + get_max_first_retry_delay());
    retry_at_ = std::max(retry_at_, now + retry_pace_);
  }
}

bool Liveness::uses_bursts(Instant now) const {
  // The queue of a segment delays the probes of all its pairs, and their bursts would fill it.
  if (policy_.transit_link_count > 1 && policy_.queue_delay > kBurstProbeInterval * 5 / 2) return false;
  return is_urgent(now) && !may_be_leaf_link() && !is_on_standby_ &&
         get_link_interval() <= kBusyProbeInterval && capacity_interval_ <= kFastProbeInterval &&
         quality_.get_queue_margin() == 0s;
}

void Liveness::schedule_burst_probe(Instant now) {
  has_sent_burst_ = burst_probe_count_ == 0;
  retry_at_ = now + (has_sent_burst_ ? get_burst_timeout() : kBurstProbeInterval);
}

// On a shared interface, the packets for other neighbors can be in front of a probe.
Duration Liveness::get_burst_timeout() const {
  if (policy_.min_retry_interval == 0s) return quality_.get_probe_timeout();
  return std::max(quality_.get_probe_timeout() + 2 * policy_.queue_delay,
                  std::min(policy_.min_retry_interval, kUrgentRetryInterval));
}

bool Liveness::record_probe(Instant now) {
  if (!is_waiting()) return false;
  if (burst_probe_count_ > 0) {
    // The daemon may be stalled, and the first echo lost.
    is_kernel_probe_due_ = --burst_probe_count_ < 2;
    schedule_burst_probe(now);
    return false;
  }
  ++retry_count_;
  ProbeReason reason = is_urgent(now) ? ProbeReason::kTraffic : ProbeReason::kIdle;
  if (now < verification_end_ && is_suspected_elsewhere_) reason = ProbeReason::kHint;
  if (has_sent_burst_) suspicion_.record_burst_timeout(now);
  suspicion_.record_timeout(now, std::exchange(probed_at_, now), reason, has_outdated_routes());
  const bool is_suspicion_near = is_urgent(now) && !is_suspect() && quality_.get_congestion_delay() == 0s;
  is_kernel_probe_due_ = !is_on_standby_ && (is_suspicion_near || has_exited_ || is_kernel_answering() ||
                                             is_paced() || retry_count_ % kRetriesPerKernelProbe == 0);
  if (retry_count_ == 1 && uses_bursts(now) && !is_suspect()) {
    const std::uint32_t probe_count = get_suspicion_probe_count(suspicion_.get_assumed_loss());
    if (probe_count <= kMaxLateProbeCount) {
      // With the missed probe and this retry, that is one more, since rapid probes are more frequent.
      burst_probe_count_ = probe_count - 1;
      schedule_burst_probe(now);
      return true;
    }
  }
  const Duration timeout = get_retry_timeout();
  const Duration backoff = timeout * (1U << std::min(retry_count_ / kRetriesPerDoubling, kMaxDoublingCount));
  const Duration limit =
      is_suspicion_near && !has_exited_
          ? std::min(kUrgentRetryInterval + get_timeout_margin() / kRetriesPerTimeout, kLinkRetryInterval)
          : std::min(get_failure_timeout() / kRetriesPerTimeout, kLinkRetryInterval);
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
  retry_at_ = std::max(retry_at_, now + retry_pace_);
  schedule_final_retry(now);
  return true;
}

Duration Liveness::get_final_retry_interval() const {
  const std::uint32_t retry_count = 2 * get_suspicion_probe_count(quality_.get_round_trip_loss());
  return std::max(std::min(kMinFinalRetryTime / retry_count, kFastProbeInterval), min_final_retry_interval_);
}

void Liveness::schedule_final_retry(Instant now) {
  const Duration silence = get_total_silence(now);
  const Duration interval = get_final_retry_interval();
  final_retry_count_ = silence >= kFinalRetrySilence ? final_retry_count_ + 1 : 0;
  // Only an echo reply lets a stalled neighbor outlast the limit, and a lossy link delivers few.
  is_kernel_probe_due_ |= final_retry_count_ > kMinRetryCount && interval < kFastProbeInterval;
  if (silence == 0s) return;
  retry_at_ = std::min(retry_at_, now + std::max(interval, kFinalRetrySilence - silence));
  if (silence < kMaxTotalSilence) retry_at_ = std::min(retry_at_, now + kMaxTotalSilence - silence);
}

void Liveness::record_kernel_answer(Instant now) {
  has_kernel_answered_ = true;
  if (has_outdated_routes()) return;
  heard_at_ = now;
  if (retry_count_ > 0) ++kernel_answer_count_;
  suspicion_.record_answer(now);
  if (std::exchange(burst_probe_count_, 0) > 0) retry_at_ = now + get_retry_timeout();
  has_sent_burst_ = false;
  answered_retry_count_ = retry_count_;
  if (has_exited_ || kernel_answer_count_ < kMinStallAnswerCount) return;
  // The latest retry has probably arrived, and waits in the neighbor's socket.
  const Duration interval = std::min(probed_at_ - waiting_since_,
                                     stub_role_ == StubRole::kNone ? kMaxStallRetryInterval : kMaxRetryPace);
  retry_at_ = std::max(retry_at_, std::min(probed_at_ + interval, waiting_since_ + get_failure_timeout()));
}

bool Liveness::is_kernel_answering() const {
  return kernel_answer_count_ > 0 && retry_count_ < answered_retry_count_ + kRetriesPerKernelProbe;
}

Instant Liveness::get_deadline() const {
  if (is_waiting()) {
    return retry_at_;
  }
  Duration interval = policy_.idle_interval;
  Instant start = progress_at_;
  if (is_on_standby_) {
    // A slow link has no time for enough final retries.
    if (quality_.get_queue_margin() == 0s) interval = interval * kUnusedIntervalPercent / 100;
    start = std::max(start, heard_at_);
  } else if (progress_at_ + std::min(policy_.busy_interval, get_link_interval()) < get_busy_end() ||
             is_suspect()) {
    interval = get_busy_interval(progress_at_);
  } else if (stub_role_ != StubRole::kNone && quality_.get_queue_margin() == 0s) {
    // Only the sender of a probe measures the round trip, so the ends take turns while that is long.
    if (progress_at_ < paced_at_ + kLateHubMemory) interval = interval * kUnusedIntervalPercent / 100;
    return start + interval -
           (stub_role_ == StubRole::kLeaf ? kLeafAdvanceCount : 0) * interval / kAdvanceDivisor;
  } else if (progress_at_ + remote_interval_ < remote_busy_until_) {
    interval = std::max(get_busy_interval(progress_at_), remote_interval_);
  } else if (has_beacons(progress_at_)) {
    return get_alive_time() + beacon_timeout_;
  }
  const int advance_count = (starts_next_exchange_ ? 2 : 0) + (is_primary_ ? 1 : 0);
  return start + interval - advance_count * interval / kAdvanceDivisor;
}

std::int64_t Liveness::get_user_packet_rate(Instant now) const {
  return std::max<std::int64_t>(now < policy_.busy_until ? policy_.user_packet_rate : 0,
                                now < remote_busy_until_ ? 1s / remote_interval_ / kProbesPerUserPacket : 0);
}

Duration Liveness::get_link_interval() const {
  Duration interval =
      std::max(policy_.busy_interval, is_leaf_link() ? kBusyProbeInterval : capacity_interval_);
  if (!may_be_leaf_link() && capacity_interval_ <= kFastProbeInterval) {
    // The leaves of a segment take no share, and its other nodes may all be neighbors of each other.
    const std::int64_t count = std::max<std::int64_t>(policy_.transit_link_count, 1);
    interval = std::min(interval, std::max(Duration(1s) * (count * (count + 1) / 2) / kMaxSegmentExchangeRate,
                                           capacity_interval_ * count));
  }
  return std::clamp(kCongestedProbeFactor * quality_.get_congestion_delay(), interval, kMaxLinkRoundTrip);
}

Duration Liveness::get_busy_interval(Instant now) const {
  if (may_be_leaf_link() || is_suspect()) return std::max(get_link_interval(), kFastProbeInterval);
  const Duration requested_interval =
      std::min(now < policy_.busy_until ? get_traffic_interval(policy_) : kFastProbeInterval,
               now < remote_busy_until_ ? remote_interval_ : kFastProbeInterval);
  return std::max({get_link_interval(), requested_interval, budget_interval_, remote_budget_interval_});
}

Duration Liveness::get_advertised_interval(Instant now) const {
  if (now >= policy_.busy_until || is_leaf_link()) return {};
  const Duration interval =
      std::max(get_link_interval(), may_be_leaf_link() ? kFastProbeInterval : get_traffic_interval(policy_));
  return interval <= kBusyProbeInterval ? interval : 0s;
}

Duration Liveness::get_min_probe_interval(Instant now) const {
  if (!is_transit_link_busy(now)) return {};
  const Duration link_interval = get_link_interval();
  if (link_interval >= std::max(budget_interval_, kFastProbeInterval)) return {};
  return std::max(link_interval, budget_interval_);
}

Duration Liveness::get_total_silence(Instant now) const {
  if (quality_.get_congestion_delay() > kSevereCongestionDelay && !is_loaded_) return {};
  return now - std::max(get_alive_time(), heard_at_);
}

bool Liveness::has_failed(Instant now) const {
  if ((is_closed_remotely_ || has_rebooted_) && retry_count_ >= kClosedSessionRetryCount) return true;
  if (get_total_silence(now) >= kMaxTotalSilence &&
      final_retry_count_ * get_final_retry_interval() >= kMinFinalRetryTime)
    return true;
  // The counts show that this process ran.
  return (retry_count_ >= kMinRetryCount || kernel_answer_count_ >= kStallAnswerCount) &&
         now >= std::max({waiting_since_ + get_failure_timeout(), inbound_queue_deadline_,
                          outbound_queue_deadline_});
}

// A first retry follows a single loss, so those of a fast sector do not add up as after its failure.
Duration Liveness::get_retry_timeout() const {
  const bool is_prompt =
      retry_count_ == 0 && stub_role_ != StubRole::kNone && capacity_interval_ < kUrgentRetryInterval;
  return std::max(quality_.get_retransmission_timeout(),
                  std::min(policy_.min_retry_interval, is_prompt ? kUrgentRetryInterval : Duration::max()));
}

Duration Liveness::get_max_first_retry_delay() const {
  return kMaxFirstRetryDelay + quality_.get_congestion_delay();
}

Duration Liveness::get_timeout_margin() const {
  return 3 * quality_.get_retransmission_timeout() + quality_.get_congestion_delay() +
         std::chrono::duration_cast<Duration>(kLossTimeoutScale * quality_.get_round_trip_loss());
}

Duration Liveness::get_failure_timeout() const {
  const Duration restart_time =
      is_kernel_answering() ? std::min(kRestartTimeout, kRestartTimeFactor * max_stall_time_) : 0s;
  // One poll of a late hub can outlast a stall. Its leaf has no other link, and a new adjacency adds work.
  const bool is_hub_late = is_leaf_link() && stub_role_ != StubRole::kHub && is_kernel_answering() &&
                           paced_at_ + kDelayMemory > waiting_since_;
  const Duration stall_time = has_exited_ ? restart_time : max_stall_time_ * (is_hub_late ? 2 : 1);
  return std::max(stall_time, kMinFailureTimeout + get_timeout_margin());
}

}  // namespace vento::link_detail

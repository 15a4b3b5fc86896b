#include "link/suspicion.hpp"

#include <utility>

#include "link/link_timers.hpp"

namespace vento::link_detail {
namespace {

constexpr std::uint32_t kMinProbeCount = 3;
constexpr std::uint32_t kMaxProbeCount = 64;
constexpr float kExchangesPerHour = 36'000;
constexpr float kUnmeasuredRoundTripLoss = 0.2F;
/// One long stall must not slow the detection for minutes. A longer queue raises the retry timeout instead.
constexpr Duration kMaxPeakRoundTrip = 600ms;
/// One burst of messages multiplies the round trip of a slow link.
constexpr int kSlowRoundTripCount = 4;
/// A longer silence outlasts every threshold, so it was an outage, and the next must be found as quickly.
constexpr Duration kMaxStallSilence = kMaxPeakRoundTrip * 3 / 2;
/// A single packet may be lost at random during a stall.
constexpr std::uint64_t kMinCutLossCount = 2;

Duration get_min_silence(ProbeReason reason) {
  if (reason == ProbeReason::kHint) return {};
  return reason == ProbeReason::kTraffic ? kMinBusySilence : kMinIdleSilence;
}

}  // namespace

std::uint32_t get_suspicion_probe_count(float round_trip_loss) {
  std::uint32_t probe_count = 0;
  for (float failure_count = kExchangesPerHour; failure_count > 1 && probe_count < kMaxProbeCount;
       failure_count *= round_trip_loss) {
    ++probe_count;
  }
  return std::max(probe_count, kMinProbeCount);
}

void PeakDuration::record_sample(Instant now, Duration sample) {
  if (sample < get_peak(now)) return;
  peak_ = std::min(sample, kMaxPeakRoundTrip);
  measured_at_ = now;
}

Duration PeakDuration::get_peak(Instant now) const {
  return Duration(peak_.count() >> std::min<std::int64_t>((now - measured_at_) / kDelayMemory, 32));
}

float Suspicion::get_assumed_loss() const {
  return std::max(quality_.get_round_trip_loss(),
                  quality_.has_loss_estimate() ? 0 : kUnmeasuredRoundTripLoss);
}

void Suspicion::record_answer(Instant now) {
  if ((std::exchange(is_late_, false) || is_suspect()) && timeout_count_ > 0) {
    ended_silence_ = now - silent_since_;
    // The route changes of false suspicions must not add to the overload that causes them.
    if (is_suspect() && ended_silence_ <= kMaxStallSilence)
      suspect_silences_.record_sample(now, ended_silence_);
  }
  timeout_count_ = 0;
  if (!is_suspect()) return;
  const bool is_repeated = suspected_at_ < trusted_at_ + kRepetitionWindow;
  if (is_repeated && now < suspected_at_ + kMinSuspicionTime) return;
  suspected_at_ = kNever;
  trusted_at_ = now;
}

void Suspicion::classify_silence(Instant now, std::uint64_t lost_count) {
  const Duration silence = std::exchange(ended_silence_, {});
  if (silence == 0s) return;
  if (lost_count >= kMinCutLossCount) {
    has_interruption_ = true;
  } else if (silence <= kMaxStallSilence) {
    record_round_trip(now, silence);
  }
}

void Suspicion::record_timeout(Instant now, Instant sent_at, ProbeReason reason, bool is_daemon_absent) {
  if (++timeout_count_ == 1) silent_since_ = sent_at;
  // A queue that user traffic has saturated before may grow again faster than the retry timeout adapts.
  const Duration min_silence =
      std::max({std::max(round_trips_.get_peak(now), suspect_silences_.get_peak(now)) * 3 / 2,
                kSlowRoundTripCount * quality_.get_slow_round_trip(),
                get_min_silence(now < postponement_end_ ? ProbeReason::kIdle : reason)});
  // A queue drops probes in bursts, and no echo requests accompany them.
  const std::uint32_t probe_count = get_suspicion_probe_count(is_daemon_absent ? 0 : get_assumed_loss()) *
                                    (quality_.get_congestion_delay() > 0s ? 2 : 1);
  // A burst has more probes than that.
  if ((timeout_count_ >= probe_count || (is_late_ && reason == ProbeReason::kHint)) &&
      now - silent_since_ >= min_silence)
    suspected_at_ = std::min(suspected_at_, now);
}

void Suspicion::record_burst_timeout(Instant now) {
  is_late_ |= now >= postponement_end_ && now - silent_since_ >= round_trips_.get_peak(now) * 3 / 2;
}

}  // namespace vento::link_detail

#include "link/rate_meter.hpp"

#include "link/link_timers.hpp"

namespace vento::link_detail {
namespace {

constexpr Duration kConfirmationInterval = 1s;
/// An idle link is measured after this many probes, which take 15 min.
constexpr int kIdleProbeCount = 273;
/// A padded packet per kRateSampleInterval takes 0.2% of this rate.
constexpr std::int64_t kMinBusyRate = 2 * kDefaultCapacity;

/// The load of the interface must be below this fraction of a result that lowers a rate above kReferenceRate.
constexpr int kIdleLoadDivisor = 4;

}  // namespace

void RateMeter::record_train(Instant now, const TrainReport& train, bool has_loss, std::int64_t load) {
  // A report is repeated, and must not confirm itself.
  if (train.size < kMaxPacketSize || (get_rate() != 0 && now < result_time_ + kConfirmationInterval)) return;
  const std::int64_t mean_rate = std::int64_t{train.size} * 1s / std::max<Duration>(train.duration, 1us);
  if (const std::int64_t sustained_rate = compute_sustained_rate(train, {}); sustained_rate > 0) {
    sustained_rate_ = has_loss ? std::max(sustained_rate_, sustained_rate) : sustained_rate;
    const std::int64_t rate = std::max<std::int64_t>(
        sustained_rate, kMinFullPacketSize * 1s / std::max<Duration>(train.longest_gap, 1us));
    // Loss can join two trains, and the time between them would count.
    if (!has_loss || rate >= get_cost_rate() || is_similar_rate(rate, get_cost_rate()) || !is_fast(train)) {
      record_rate(now, rate, load);
    } else if (rate >= kReferenceRate) {
      record_rate(now, get_cost_rate(), load);
    }
  } else if (!is_fast(train)) {
    record_rate(now, mean_rate, load);
  } else if (is_similar_rate(mean_rate, get_cost_rate())) {
    record_rate(now, get_cost_rate(), load);
  } else if (!std::exchange(needs_full_trial_, true)) {
    // A traffic shaper may have passed so short a train at once.
    is_confirmed_ = false;
    retry_at_ = now;
  }
}

void RateMeter::record_rate(Instant now, std::int64_t rate, std::int64_t load) {
  // A fair queue puts the packets of other flows between those of a train.
  const std::int64_t limit = rate < kReferenceRate ? 2 * rate : rate / kIdleLoadDivisor;
  if (load > limit) rate = std::max(rate, get_cost_rate());
  if (get_rate() < kReferenceRate) fast_rate_ = {};
  if (rate >= kReferenceRate) fast_rate_.record_sample(now, rate);
  previous_rate_ = std::exchange(latest_rate_, std::clamp<std::int64_t>(rate, 1, kReferenceRate));
  is_confirmed_ = latest_rate_ == kReferenceRate || is_similar_rate(latest_rate_, previous_rate_);
  needs_full_trial_ = false;
  result_time_ = now;
  if (is_confirmed_) retry_backoff_.reset();
}

Instant RateMeter::get_deadline(Duration min_round_trip, const ProbePolicy& policy, std::int64_t share_count,
                                bool is_stub_link) const {
  const Instant busy_until = policy.busy_until;
  const bool is_short = min_round_trip < kMaxRadioRoundTrip;
  const Instant busy_deadline = result_time_ + kRateSampleInterval * share_count;
  Instant deadline = result_time_ + (is_short ? kConfirmationInterval : kSlowLinkMeasurementDelay);
  if (get_rate() == 0) {
    deadline = start_time_ + (is_short ? 0s : kSlowLinkMeasurementDelay);
  } else if (is_confirmed_) {
    const bool is_busy = !is_stub_link && busy_deadline < busy_until && get_rate() >= kMinBusyRate;
    const bool is_unsettled = get_rate() == kReferenceRate && !fast_rate_.is_settled();
    deadline =
        is_busy || is_unsettled ? busy_deadline : result_time_ + kIdleProbeCount * policy.idle_interval;
  }
  // Padding would displace the user traffic of a slow bridge.
  return std::max({deadline, retry_at_, is_short || get_rate() >= kMinBusyRate ? deadline : busy_until});
}

}  // namespace vento::link_detail

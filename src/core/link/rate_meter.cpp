#include "link/rate_meter.hpp"

namespace vento::link_detail {
namespace {

/// A link with a long round trip may be a slow bridge, whose first seconds belong to the merge.
constexpr Duration kLongLinkDelay = 5s;
constexpr Duration kConfirmationInterval = 1s;
constexpr Duration kBusyTrialInterval = 10s;
/// An idle link is measured after this many probes, which take 15 min.
constexpr int kIdleProbeCount = 273;
/// A padded packet per kBusyTrialInterval takes 0.2% of this rate.
constexpr std::int64_t kMinBusyRate = 2 * kDefaultCapacity;

bool is_similar(std::int64_t first, std::int64_t second) {
  return 2 * std::max(first, second) < 3 * std::min(first, second);
}

}  // namespace

void RateMeter::record_train(Instant now, const TrainReport& train, bool has_loss) {
  // A report is repeated, and must not confirm itself.
  if (train.size < kMaxPacketSize || (get_rate() != 0 && now < result_time_ + kConfirmationInterval)) return;
  const std::int64_t mean_rate = std::int64_t{train.size} * 1s / std::max<Duration>(train.duration, 1us);
  if (const std::int64_t sustained_rate = compute_sustained_rate(train, {}); sustained_rate > 0) {
    sustained_rate_ = has_loss ? std::max(sustained_rate_, sustained_rate) : sustained_rate;
    // Loss can join two trains, and the time between them would count.
    if (!has_loss || sustained_rate >= get_rate() || !is_fast(train)) record_rate(now, sustained_rate);
  } else if (!is_fast(train)) {
    record_rate(now, mean_rate);
  } else if (is_similar(std::min(mean_rate, kReferenceRate), get_rate())) {
    record_rate(now, get_rate());
  } else if (!std::exchange(needs_full_trial_, true)) {
    // A traffic shaper may have passed so short a train at once.
    is_confirmed_ = false;
    retry_at_ = now;
  }
}

void RateMeter::record_rate(Instant now, std::int64_t rate) {
  previous_rate_ = std::exchange(latest_rate_, std::clamp<std::int64_t>(rate, 1, kReferenceRate));
  is_confirmed_ = latest_rate_ == kReferenceRate || is_similar(latest_rate_, previous_rate_);
  needs_full_trial_ = false;
  result_time_ = now;
  if (is_confirmed_) retry_backoff_.reset();
}

Instant RateMeter::get_deadline(Duration min_round_trip, const ProbePolicy& policy, std::int64_t share_count,
                                bool is_stub_link) const {
  const Instant busy_until = policy.busy_until;
  const bool is_short = min_round_trip < kMaxRadioRoundTrip;
  const Instant busy_deadline = result_time_ + kBusyTrialInterval * share_count;
  Instant deadline = result_time_ + (is_short ? kConfirmationInterval : kLongLinkDelay);
  if (get_rate() == 0) {
    deadline = start_time_ + (is_short ? 0s : kLongLinkDelay);
  } else if (is_confirmed_) {
    const bool is_busy = !is_stub_link && busy_deadline < busy_until && get_rate() >= kMinBusyRate;
    deadline = is_busy ? busy_deadline : result_time_ + kIdleProbeCount * policy.idle_interval;
  }
  // Padding would displace the user traffic of a slow bridge.
  return std::max({deadline, retry_at_, is_short || get_rate() >= kMinBusyRate ? deadline : busy_until});
}

}  // namespace vento::link_detail

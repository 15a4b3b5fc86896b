// The rate of one link for its routing cost, and when to measure it.
//
// The spacing of a train does not depend on the queue in front of it, so neither does this rate. A preempted
// sender only stretches a train, so the higher of the latest two results counts. Above kReferenceRate a train
// is so short that a preempted receiver or relay can also compress it, so a RateFilter follows those results.
#pragma once

#include "base/backoff.hpp"
#include "link/capacity_estimator.hpp"
#include "link/liveness.hpp"
#include "link/rate_filter.hpp"

namespace vento::link_detail {

class RateMeter {
 public:
  explicit RateMeter(Instant now) : start_time_(now) {}

  /// With `has_loss`, one of the latest packets did not arrive. See ChannelPolicy for `load`.
  void record_train(Instant now, const TrainReport& train, bool has_loss, std::int64_t load);
  /// Records that user traffic saturates the link. Without a result, it then counts as slow until it is idle.
  void record_saturation() { latest_rate_ = get_rate() == 0 ? kDefaultCapacity : latest_rate_; }
  /// Records that the load is near get_unlimited_rate, so the next trial must be long enough to verify that.
  void record_load() { needs_full_trial_ |= get_rate() == kReferenceRate; }
  /// Records that get_deadline has passed, whether or not a trial could start.
  void record_attempt(Instant now) { retry_at_ = now + retry_backoff_.take_interval(); }

  /// Returns when the next trial is due.
  [[nodiscard]] Instant get_deadline(Duration min_round_trip, const ProbePolicy& policy,
                                     std::int64_t share_count, bool is_stub_link) const;
  /// Returns whether one padded packet has not been enough.
  [[nodiscard]] bool needs_full_trial() const { return needs_full_trial_; }
  /// In bytes per second, at most kReferenceRate. 0 before the first result.
  [[nodiscard]] std::int64_t get_rate() const { return std::max(latest_rate_, previous_rate_); }
  /// Like get_rate, up to kMaxCostRate.
  [[nodiscard]] std::int64_t get_cost_rate() const {
    return get_rate() < kReferenceRate ? get_rate() : std::max(kReferenceRate, fast_rate_.get_rate());
  }
  /// Like get_rate, with the latest result above the limit.
  [[nodiscard]] std::int64_t get_unlimited_rate() const {
    return get_rate() < kReferenceRate ? get_rate() : std::max(kReferenceRate, sustained_rate_);
  }

 private:
  void record_rate(Instant now, std::int64_t rate, std::int64_t load);

  RateFilter fast_rate_;
  Instant start_time_;
  Instant result_time_;
  Instant retry_at_ = Instant::min();
  Backoff retry_backoff_{50ms, 15min};
  std::int64_t latest_rate_ = 0;
  std::int64_t previous_rate_ = 0;
  /// That of the latest train that exceeded a shaper's burst.
  std::int64_t sustained_rate_ = 0;
  bool needs_full_trial_ = false;
  /// The latest result is kReferenceRate, or similar to the previous one.
  bool is_confirmed_ = false;
};

}  // namespace vento::link_detail

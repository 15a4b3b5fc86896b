// Limits the lowest priority of a channel while it shares a queue with user traffic.
//
// The rate falls as the congestion delay grows, and above 1 s with its square. The queue therefore stops
// growing where the rate equals what the user traffic leaves unused.
#pragma once

#include "link/link_quality.hpp"
#include "link/link_timers.hpp"

namespace vento::link_detail {

class DirectoryThrottle {
 public:
  /// The bytes per congestion delay. A packet that has this many takes no further segment.
  static constexpr std::size_t kBurstSize = 300;

  /// Messages that are not urgent yield at this fraction of the queueing delay at which urgent ones do.
  static constexpr int kBackgroundFactor = 96;

  DirectoryThrottle(Instant now, const LinkQuality& quality)
      : quality_(quality), detection_end_(now + kTrafficDetectionTime) {}

  /// `busy_until` is that of the interface's ProbePolicy.
  [[nodiscard]] bool is_active(Instant now, Instant busy_until) const {
    return now < detection_end_ ? quality_.get_queue_margin() > 0s
                                : quality_.get_congestion_delay() > 0s && now < busy_until;
  }

  /// Records `segment_size` bytes that one packet carried while the throttle was active.
  void record_transmission(Instant now, std::size_t segment_size) {
    sent_at_ = now;
    sent_size_ = static_cast<std::int64_t>(segment_size + kPacketOverhead);
  }

  /// The result follows the current delay, so the limit ends as soon as the queue is empty.
  [[nodiscard]] Instant get_release_time(bool is_urgent) const {
    const Duration delay = quality_.get_congestion_delay();
    // A burst on a new slow link would precede both the measurement of its queue and the merge.
    const Instant earliest_time =
        !is_urgent && quality_.get_queue_margin() > 0s ? detection_end_ : Instant::min();
    const Duration weight =
        std::max<Duration>({delay, 1s, is_urgent ? 0s : kBackgroundFactor * quality_.get_queueing_delay()});
    const Duration burst_interval = delay * weight.count() / Duration(1s).count();
    return std::max(earliest_time, sent_at_ + burst_interval * sent_size_ / std::int64_t{kBurstSize});
  }

 private:
  const LinkQuality& quality_;
  Instant detection_end_;
  Instant sent_at_ = Instant::min();
  std::int64_t sent_size_ = 0;
};

}  // namespace vento::link_detail

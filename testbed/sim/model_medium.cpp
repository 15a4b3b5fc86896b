#include "sim/model_medium.hpp"

#include <cmath>

#include "generate/sampling.hpp"

namespace vento::sim {

ModelMedium::ModelMedium(const ScenarioLink& link, const Random& random)
    : rate_kbit_(link.rate_kbit),
      background_percent_(link.background_percent),
      max_backlog_(rate_kbit_ > 0 ? get_airtime(kQueueByteCount, rate_kbit_) : 0s),
      random_(background_percent_ > 0 ? std::make_unique<Random>(random) : nullptr) {}

ModelMedium::ModelMedium(const ScenarioSegment& segment, const Random& random)
    : rate_kbit_(segment.rate_kbit),
      background_percent_(segment.background_percent),
      frame_overhead_(ScenarioSegment::kFrameOverhead),
      max_backlog_(kSegmentQueueFrameCount * frame_overhead_ + get_airtime(kQueueByteCount, rate_kbit_)),
      random_(background_percent_ > 0 ? std::make_unique<Random>(random) : nullptr) {}

Duration ModelMedium::get_airtime(std::size_t byte_count, double rate_kbit) const {
  return frame_overhead_ + Duration(std::llround(static_cast<double>(byte_count) * 8000 / rate_kbit));
}

void ModelMedium::add_background_frames(Duration now) {
  // Earlier frames hardly affect the current backlog.
  constexpr std::int64_t kHistoryFrameCount = 256;
  const Duration airtime = std::max<Duration>(1us, get_airtime(kBackgroundFrameSize, rate_kbit_));
  const double mean_gap_us = static_cast<double>(airtime.count()) * 100 / background_percent_;
  next_background_time_ = std::max(next_background_time_, now - kHistoryFrameCount * airtime);
  while (next_background_time_ <= now) {
    if (busy_until_ - next_background_time_ <= max_backlog_ / 2)
      busy_until_ = std::max(busy_until_, next_background_time_) + airtime;
    const double gap_us = -mean_gap_us * std::log1p(-draw_fraction(*random_));
    next_background_time_ += Duration(std::llround(std::min(gap_us, 1e15)));
  }
}

std::optional<Duration> ModelMedium::enqueue_frame(Duration now, std::size_t byte_count, double rate_kbit) {
  if (rate_kbit == 0) return now;
  if (random_) add_background_frames(now);
  const Duration sent_at = std::max(now, busy_until_) + get_airtime(byte_count, rate_kbit);
  if (sent_at - now > max_backlog_) return std::nullopt;
  busy_until_ = sent_at;
  return sent_at;
}

}  // namespace vento::sim

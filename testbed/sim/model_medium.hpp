// What carries one frame at a time: a direction of a rate-limited link, or all links of a shared segment.
#pragma once

#include "base/random.hpp"
#include "scenario/scenario.hpp"

namespace vento::sim {

class ModelMedium {
 public:
  /// The transmit queue of a link.
  static constexpr std::size_t kQueueByteCount = 16384;
  /// The queues of all stations of a segment, which the model serves in the order of arrival.
  static constexpr std::int64_t kSegmentQueueFrameCount = 512;
  static constexpr std::size_t kBackgroundFrameSize = 1500;

  /// `random` is used only for background frames.
  ModelMedium(const ScenarioLink& link, const Random& random);
  ModelMedium(const ScenarioSegment& segment, const Random& random);

  /// Returns when the frame has been sent, or no value if the queue is full. It is sent at `rate_kbit`.
  std::optional<Duration> enqueue_frame(Duration now, std::size_t byte_count, double rate_kbit);
  [[nodiscard]] double get_rate_kbit() const { return rate_kbit_; }

 private:
  [[nodiscard]] Duration get_airtime(std::size_t byte_count, double rate_kbit) const;
  /// Adds the background frames that have arrived until `now`. Like TCP, they do not fill the queue.
  void add_background_frames(Duration now);

  double rate_kbit_;
  double background_percent_;
  Duration frame_overhead_{};
  Duration max_backlog_{};
  Duration busy_until_{};
  Duration next_background_time_{};
  /// Null without background frames.
  std::unique_ptr<Random> random_;
};

}  // namespace vento::sim

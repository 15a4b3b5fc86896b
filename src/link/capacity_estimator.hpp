// A lower bound on the capacity of a link without a configured rate.
//
// The evidence is a *train*: consecutive packets whose acknowledged bytes exceed the burst of a traffic
// shaper. A short round trip alone proves nothing, because a shaper passes single packets at full speed.
// When messages use up the budget without forming a train, a *trial* pads a few packets to make one.
#pragma once

#include "link/link_types.hpp"

namespace vento::link_detail {

/// 256 kbit/s in bytes per second.
inline constexpr std::int64_t kDefaultCapacity = 32'000;
inline constexpr std::int64_t kMaxCapacity = 125'000'000;

class CapacityEstimator {
 public:
  /// Records the acknowledgment of a packet of `size` bytes. `returned_at` excludes the processes' delays.
  void record_delivery(Instant returned_at, Instant sent_at, std::size_t size, Duration min_round_trip);
  /// Records by how much the round trip of a packet of `size` bytes exceeded the minimum.
  void record_excess_delay(Instant now, std::size_t size, Duration excess_delay);
  /// Returns how many full packets to send at once: 0 if the link is known to be slow, or was tried recently.
  int start_trial(Instant now);

  /// In bytes per second.
  [[nodiscard]] std::int64_t get_capacity() const { return capacity_; }

 private:
  void start_train(Instant now);
  void detect_standing_queue(Instant now, Duration excess_delay);

  std::int64_t capacity_ = kDefaultCapacity;
  std::int64_t train_byte_count_ = 0;
  Instant train_start_;
  Instant previous_sent_at_ = Instant::min();
  Instant next_trial_at_ = Instant::min();
  Duration trial_backoff_{};
  Instant queue_seen_at_;
  std::uint32_t queued_sample_count_ = 0;
  bool was_large_packet_slow_ = false;
};

}  // namespace vento::link_detail

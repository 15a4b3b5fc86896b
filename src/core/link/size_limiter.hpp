// Detects that a link loses large packets and delivers small ones, and then schedules small packets.
//
// An overloaded queue with a limit in bytes has capacity only for packets as small as those that fill it, and
// only for the first of a burst. A packet is *large* if it has more than kMaxDataSize bytes of segment data,
// or more than kFragmentSize bytes and is not compact.
#pragma once

#include "link/link_quality.hpp"

namespace vento::link_detail {

class SizeLimiter {
 public:
  /// Keeps a compact packet at about 170 bytes with its headers.
  static constexpr std::size_t kMaxDataSize = 80;

  explicit SizeLimiter(const LinkQuality& quality) : quality_(quality) {}

  /// Records what an acknowledgment said about one packet.
  void record_outcome(Instant now, bool is_large, bool has_arrived);
  /// Records a packet with segments.
  void record_transmission(Instant now, PacketNumber number);

  [[nodiscard]] bool is_limited(Instant now) const { return now < limited_until_; }
  /// Returns the earliest time for the next packet with segments of `priority`.
  [[nodiscard]] Instant get_release_time(Priority priority) const;
  /// Returns how many copies of a segment may be in flight while the limit applies.
  [[nodiscard]] std::size_t get_copy_count() const;
  /// Returns the bytes of messages per second that small packets deliver at best.
  [[nodiscard]] std::int64_t get_data_rate() const;

 private:
  [[nodiscard]] Duration scale_interval(Duration interval) const;

  const LinkQuality& quality_;
  Instant limited_until_ = Instant::min();
  Instant release_time_ = Instant::min();
  /// When the outcome of a large packet was last recorded.
  Instant latest_large_time_{};
  /// A moving average over the small packets.
  float small_loss_ratio_ = 0;
  /// Since the last large packet that arrived.
  std::uint32_t large_loss_count_ = 0;
};

}  // namespace vento::link_detail

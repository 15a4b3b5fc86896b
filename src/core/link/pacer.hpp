// A token bucket that keeps control traffic under 20% of a link's capacity in any 5 s.
//
// Lower priorities stop at a higher fill level and a smaller flight size, so a bulk transfer leaves both
// tokens and a short queue for the next urgent message.
#pragma once

#include "link/link_types.hpp"

namespace vento::link_detail {

/// Exceeds the rate of idle probes, so that messages progress at any configured rate.
inline constexpr std::int64_t kMinRate = 400;

class Pacer {
 public:
  /// `capacity` is in bytes per second, here and below. The bucket starts full.
  Pacer(Instant now, std::int64_t capacity);

  void set_capacity(Instant now, std::int64_t capacity);
  void charge_packet(Instant now, std::size_t size);
  /// For acknowledgments and probes, which never wait. They take at most half of the tokens that a low bucket
  /// gains, or a neighbor with a higher rate could stop all messages of this end.
  void charge_unpaced_packet(Instant now, std::size_t size);
  /// Continues the bucket of an earlier adjacency, which is full at `full_time`.
  void restore_full_time(Instant full_time) { full_at_ = std::max(full_at_, full_time); }

  [[nodiscard]] Instant get_full_time() const { return full_at_; }
  /// Returns the earliest time at which a packet of `priority` may be sent.
  [[nodiscard]] Instant get_release_time(Priority priority) const;
  /// Returns the unacknowledged byte count at which `priority` stops sending.
  [[nodiscard]] std::size_t get_flight_limit(Priority priority, Duration round_trip) const;
  /// The sustained rate in bytes per second.
  [[nodiscard]] std::int64_t get_rate() const { return rate_; }

 private:
  [[nodiscard]] Duration get_refill_time(std::int64_t size) const { return Duration(1s) * size / rate_; }

  std::int64_t capacity_ = 0;
  std::int64_t rate_ = 1;
  std::int64_t burst_size_ = 0;
  std::int64_t routing_burst_size_ = 0;
  /// When the bucket will be full if nothing more is sent.
  Instant full_at_;
  Instant unpaced_packet_time_;
};

/// The sum of the budgets of an interface's channels that are paced at kMinRate. Each may borrow what the
/// others leave unused, because at kMinRate one slot table takes longer than the timeout of a request.
class SharedBudget {
 public:
  /// `rate` is the sum, in bytes per second.
  void charge_packet(Instant now, std::size_t size, std::int64_t rate);
  [[nodiscard]] Instant get_release_time(Priority priority) const;

 private:
  Instant full_at_{};
};

}  // namespace vento::link_detail

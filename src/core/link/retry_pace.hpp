// Receiver-driven pacing, as in RFC 4222: a hub that is late asks its peers for a longer retry interval.
//
// A retry cannot overtake the packet that waits in the hub's socket. It only adds to the hub's work.
#pragma once

#include <algorithm>

#include "base/types.hpp"
#include "link/link_timers.hpp"

namespace vento::link_detail {

/// An interval ends after this multiple of itself.
inline constexpr int kPaceDecayFactor = 2;

/// The hub's side: the interval follows its backlog, and falls by half of the time that passes.
class LoadMeter {
 public:
  /// A handshake is about to begin. It takes a router about 1 ms.
  void record_link_start(Instant now) { set_interval(now, get_exact_interval(now) + 1ms); }
  /// A packet or a timer has waited for `delay`.
  void record_delay(Instant now, Duration delay) {
    if (2 * delay >= kMinProcessDelay) set_interval(now, std::max(get_exact_interval(now), 2 * delay));
  }
  /// Returns 0 without a backlog.
  [[nodiscard]] Duration get_interval(Instant now) const {
    return now + kPaceDecayFactor * kMinProcessDelay <= idle_at_ ? get_exact_interval(now) : 0s;
  }

 private:
  [[nodiscard]] Duration get_exact_interval(Instant now) const {
    return (std::max(idle_at_, now) - now) / kPaceDecayFactor;
  }
  void set_interval(Instant now, Duration interval) {
    idle_at_ = now + kPaceDecayFactor * std::min(interval, kMaxRetryPace);
  }

  Instant idle_at_ = Instant::min();
};

/// The peer's side. While the hub leaves a handshake unanswered, its backlog has probably grown, and so does
/// the interval.
class RemotePace {
 public:
  /// `interval` is PacketFields::retry_interval of the hub's latest packet.
  void record_packet(Instant now, Duration interval) {
    heard_at_ = now;
    interval_ = std::min(interval, kMaxRetryPace);
  }
  /// Returns the latest interval, which a late hub may not renew for several rounds.
  [[nodiscard]] Duration get_advertised_interval(Instant now) const {
    return now < heard_at_ + kDelayMemory ? interval_ : 0s;
  }
  /// For a session, in which the hub may be silent because it is idle. Returns 0 once its backlog should be
  /// over.
  [[nodiscard]] Duration get_session_interval(Instant now) const {
    return now < heard_at_ + kPaceDecayFactor * interval_ ? interval_ : 0s;
  }
  /// For hellos and challenges, which the hub would answer at once. Returns 0 unless it has asked for an
  /// interval.
  [[nodiscard]] Duration get_interval(Instant now) const {
    if (get_advertised_interval(now) == 0s) return {};
    return std::min(std::max(interval_, now - heard_at_), kMaxRetryPace);
  }

 private:
  Instant heard_at_{};
  Duration interval_{};
};

}  // namespace vento::link_detail

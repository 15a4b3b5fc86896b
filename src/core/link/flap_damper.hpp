// Delays the next adjacency with a peer that keeps failing, and keeps traffic off its link meanwhile.
#pragma once

#include <algorithm>

#include "link/suspicion.hpp"

namespace vento::link_detail {

/// Each failure adds a penalty that decays in real time. Three failures in a row are free, and so is one
/// every 20 s. The longest suppression is 10 s, which leaves time to converge within 30 s of the last change.
class FlapDamper {
 public:
  /// Returns true if this failure suppresses the peer.
  bool record_failure(Instant now) {
    penalty_end_ = std::min(std::max(penalty_end_, now) + kPenaltyPerFailure,
                            now + kMaxFailureCount * kPenaltyPerFailure);
    release_time_ = now + (penalty_end_ - now - kFreeFailureCount * kPenaltyPerFailure) / kSuppressionDivisor;
    // The suppression is no evidence of a stable link.
    if (is_unstable(now)) unstable_until_ = std::max(unstable_until_, release_time_ + kRepetitionWindow);
    return release_time_ > now;
  }

  /// Records a carrier loss, or the end of a short cut.
  void record_interruption(Instant now) {
    if (is_unstable(now) || now < interrupted_at_ + kRepetitionWindow)
      unstable_until_ = now + kRepetitionWindow;
    interrupted_at_ = now;
  }
  /// Returns whether the link was interrupted repeatedly, so that traffic should stay on its detour.
  [[nodiscard]] bool is_unstable(Instant now) const { return now < unstable_until_; }

  /// Ends the suppression, but keeps the penalty.
  void release_peer() { release_time_ = Instant::min(); }

  [[nodiscard]] Instant get_release_time() const { return release_time_; }

 private:
  static constexpr Duration kPenaltyPerFailure = 20s;
  static constexpr int kFreeFailureCount = 3;
  static constexpr int kMaxFailureCount = 6;
  static constexpr int kSuppressionDivisor = 6;

  Instant penalty_end_ = Instant::min();
  Instant release_time_ = Instant::min();
  Instant interrupted_at_ = Instant::min();
  Instant unstable_until_ = Instant::min();
};

}  // namespace vento::link_detail

// Separates the offers of two gateways that have chosen one destination. It does no I/O.
//
// Neither can see that, because each route hides the other. A random time after each change, a gateway
// therefore moves its offers to destinations that are free by then. They have both meanwhile, so that no
// client misses them.
#pragma once

#include "address/announcement.hpp"
#include "base/random.hpp"

namespace vento {

class OfferMover {
 public:
  explicit OfferMover(Random& random) : random_(random) {}

  /// Schedules a move. Call when an offer begins, and when the node moves.
  void schedule_move(Instant now);
  /// Returns true if it has changed `announcements`.
  bool poll(Instant now, GatewayAnnouncements& announcements);
  [[nodiscard]] Instant get_next_deadline() const { return std::min(move_start_, move_end_); }

 private:
  Random& random_;
  Instant move_start_ = kNever;
  Instant move_end_ = kNever;
};

}  // namespace vento

#include "gateway/offer_mover.hpp"

namespace vento {
namespace {

/// The time in which an offer crosses the mesh.
constexpr Duration kOfferPropagationTime = 2s;

}  // namespace

void OfferMover::schedule_move(Instant now) {
  move_start_ = now + kOfferPropagationTime + Duration(random_.draw_below(2 * kOfferPropagationTime.count()));
}

bool OfferMover::poll(Instant now, GatewayAnnouncements& announcements) {
  if (now < get_next_deadline()) return false;
  announcements.is_moving_offers = now < move_end_;
  move_end_ = kNever;
  if (announcements.is_moving_offers) {
    announcements.offer_offset += 1 + random_.draw_below(kOfferDestinationCount - 1);
    move_start_ = kNever;
    move_end_ = now + kOfferPropagationTime;
  }
  return true;
}

}  // namespace vento

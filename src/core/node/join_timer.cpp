#include "node/join_timer.hpp"

namespace vento {

bool JoinTimer::poll(bool is_waiting) {
  const auto& summaries = groups_.get_summaries();
  is_waiting &= !summaries.empty();
  const auto is_member = [](const auto& neighbor) { return !neighbor.second.memberships.empty(); };
  is_at_edge_ = is_waiting && (is_at_edge_ || std::ranges::any_of(summaries, is_member));
  wait_timer_.update(context_, is_waiting);
  edge_timer_.update(context_, is_at_edge_);
  // An inherited locator carries the node's traffic meanwhile.
  const bool has_timed_out = wait_timer_.has_lasted(context_, kMaxJoinTime) ||
                             (is_at_edge_ && !groups_.has_inherited_locators() &&
                              edge_timer_.has_lasted(context_, get_edge_timeout()));
  if (has_timed_out) {
    wait_timer_.reset();
    edge_timer_.reset();
  }
  return has_timed_out;
}

// A network is useless until the mesh admits its route, so many stalled nodes found theirs at that rate.
Duration JoinTimer::get_edge_timeout() const {
  const auto network_count = std::ssize(groups_.get_global_routes().list_routes(DestinationKind::kNetwork));
  return kJoinTimeout - Duration(context_.self % kJoinTimeoutSpread.count()) +
         std::max<std::ptrdiff_t>(network_count - kNetworkAdmissionBurst, 0) * kNetworkAdmissionInterval;
}

}  // namespace vento

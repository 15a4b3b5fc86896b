#include "node/join_timer.hpp"

namespace vento {
namespace {

/// Single joins elsewhere do not add this many nodes within a timeout.
constexpr std::uint64_t kMassJoinNodeCount = 64;
/// The routes to the existing networks arrive within this time.
constexpr Duration kRouteExchangeTime = 2s;

}  // namespace

bool JoinTimer::poll(bool is_waiting) {
  const auto& summaries = groups_.get_summaries();
  is_waiting &= !summaries.empty();
  const auto is_member = [](const auto& neighbor) { return !neighbor.second.memberships.empty(); };
  is_at_edge_ = is_waiting && (is_at_edge_ || std::ranges::any_of(summaries, is_member));
  wait_timer_.update(context_, is_waiting);
  if (is_at_edge_) restart_on_growth();
  arrival_timer_.update(context_, is_at_edge_);
  if (is_at_edge_ && arrival_timer_.get_duration(context_) < kRouteExchangeTime)
    initial_network_count_ = count_networks();
  edge_timer_.update(context_, is_at_edge_);
  const bool has_timed_out = wait_timer_.has_lasted(context_, kMaxJoinTime) ||
                             (is_at_edge_ && edge_timer_.has_lasted(context_, get_edge_timeout()));
  if (has_timed_out) {
    wait_timer_.reset();
    edge_timer_.reset();
  }
  return has_timed_out;
}

// In a mass start the join is queued, not stalled. A new network would add a merge to the same queue.
void JoinTimer::restart_on_growth() {
  for (const auto& [neighbor, summary] : groups_.get_summaries()) {
    if (summary.network.node_count < adjacent_node_count_ + kMassJoinNodeCount) continue;
    adjacent_node_count_ = summary.network.node_count;
    edge_timer_.reset();
  }
}

std::ptrdiff_t JoinTimer::count_networks() const {
  return std::ssize(groups_.get_global_routes().list_routes(DestinationKind::kNetwork));
}

// A network is useless until the mesh admits its route, so many stalled nodes found theirs at that rate.
Duration JoinTimer::get_edge_timeout() const {
  // The earlier networks have been admitted, and compete only for the limit of kMaxForeignNetworks.
  const auto network_count =
      count_networks() -
      std::min<std::ptrdiff_t>(initial_network_count_, kMaxForeignNetworks - kNetworkAdmissionBurst);
  return kJoinTimeout - Duration(context_.self % kJoinTimeoutSpread.count()) +
         std::max<std::ptrdiff_t>(network_count - kNetworkAdmissionBurst, 0) * kNetworkAdmissionInterval;
}

}  // namespace vento

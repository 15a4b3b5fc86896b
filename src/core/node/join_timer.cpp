#include "node/join_timer.hpp"

#include "consensus/replica.hpp"

namespace vento {
namespace {

/// Single joins elsewhere do not add this many nodes within a timeout.
constexpr std::uint64_t kMassJoinNodeCount = 64;
/// The routes to the existing networks arrive within this time.
constexpr Duration kRouteExchangeTime = 2s;
/// From this round trip on, a few joins in a row take longer than kJoinTimeout.
constexpr Duration kLongRoundTrip = 100ms;

}  // namespace

bool JoinTimer::poll(bool is_waiting) {
  const auto& summaries = groups_.get_summaries();
  is_waiting &= !summaries.empty();
  const auto is_member = [](const auto& neighbor) { return !neighbor.second.memberships.empty(); };
  is_at_edge_ = is_waiting && (is_at_edge_ || groups_.is_waiting_for_hub() ||
                               std::ranges::any_of(summaries, is_member) || is_on_slow_path());
  wait_timer_.update(context_, is_waiting);
  if (is_at_edge_) restart_on_growth();
  arrival_timer_.update(context_, is_at_edge_);
  if (is_at_edge_ && arrival_timer_.get_duration(context_) < kRouteExchangeTime)
    initial_network_count_ = count_networks();
  // A late hub delays the elections and quorum rounds that it waits for. A network of its own would end the
  // wait of its leaves, which would then found one each.
  if (context_.has_join_backlog && links_.get_retry_pace(context_.now) > 0s) edge_timer_.reset();
  edge_timer_.update(context_, is_at_edge_);
  const bool has_timed_out = wait_timer_.has_lasted(context_, kMaxJoinTime) ||
                             (is_at_edge_ && edge_timer_.has_lasted(context_, get_edge_timeout()) &&
                              !is_awaiting_partner() && has_hub_released());
  if (has_timed_out) {
    wait_timer_.reset();
    edge_timer_.reset();
  }
  return has_timed_out;
}

const Route* JoinTimer::take_alternative_network() {
  if (!edge_timer_.has_lasted(context_, get_base_timeout()) ||
      !context_.has_reached(next_alternative_time_) || !has_hub_released())
    return nullptr;
  next_alternative_time_ = context_.schedule_pass(kRequestTimeout);
  auto routes = groups_.get_global_routes().list_routes(DestinationKind::kNetwork);
  std::erase_if(routes, [&](const Route* route) {
    const auto is_member = [&](const auto& neighbor) {
      return neighbor.second.network.id == route->destination.id;
    };
    return route->value != kSmallNetwork || route->cost >= kFailedGroupCost || route->is_suspect ||
           route->path.empty() || std::ranges::any_of(groups_.get_summaries(), is_member);
  });
  if (routes.empty()) return nullptr;
  // The crowd spreads over the nearest networks, since GroupView::rank_limit applies only to a level-1 root.
  const auto get_distance = [](const Route* route) { return std::max<std::size_t>(route->path.size(), 2); };
  const std::size_t min_distance = get_distance(std::ranges::min(routes, {}, get_distance));
  std::erase_if(routes, [&](const Route* route) { return get_distance(route) > min_distance; });
  return routes[context_.random.draw_below(routes.size())];
}

// The end of a backlog lets the leaves ask any group of their hub.
bool JoinTimer::has_hub_released() const {
  return !groups_.is_waiting_for_hub() &&
         context_.has_reached(groups_.get_hub_wait_time() + kPublicationDelay);
}

// The joins along a path are serial, so a timeout that started with the neighbor's join would add to theirs.
bool JoinTimer::is_on_slow_path() const {
  const Route* nearest = nullptr;
  for (const Route* route : groups_.get_global_routes().list_routes(DestinationKind::kNetwork)) {
    if (route->cost < kFailedGroupCost && (nearest == nullptr || route->path.size() < nearest->path.size()))
      nearest = route;
  }
  if (nearest == nullptr) return false;
  // The n-th join takes a round trip over n hops.
  const std::ptrdiff_t hop_count = std::ssize(nearest->path);
  return std::ranges::any_of(groups_.get_summaries(), [&](const auto& neighbor) {
    const Duration round_trip = links_.get_neighbor(neighbor.first).round_trip_time;
    return round_trip >= kLongRoundTrip || (neighbor.first == nearest->next_hop &&
                                            hop_count * (hop_count + 1) / 2 * round_trip >= kJoinTimeout);
  });
}

// After a quick reboot in a network of two, the other node grants a slot only once the takeover lease of the
// previous daemon has expired. A network of this node would be as large, and might absorb it.
bool JoinTimer::is_awaiting_partner() const {
  const auto& former = groups_.get_former_memberships();
  const auto is_partner = [&](const auto& neighbor) {
    const NodeSummary& summary = neighbor.second;
    return summary.network.node_count <= 2 &&
           std::ranges::any_of(summary.memberships, [&](const MembershipSummary& group) {
             return group.is_joinable && contains(former->groups, group.id);
           });
  };
  return former && std::ranges::any_of(groups_.get_summaries(), is_partner) &&
         !context_.has_reached(context_.start_time + Replica::kTakeoverLease + kMaxRetryInterval);
}

// In a mass start the join is queued, not stalled. A new network would add a merge to the same queue.
void JoinTimer::restart_on_growth() {
  const std::uint32_t node_count = groups_.get_summary_index().get_greatest_network().node_count;
  if (node_count < adjacent_node_count_ + kMassJoinNodeCount) return;
  adjacent_node_count_ = node_count;
  edge_timer_.reset();
}

std::ptrdiff_t JoinTimer::count_networks() const {
  return std::ssize(groups_.get_global_routes().list_routes(DestinationKind::kNetwork));
}

Duration JoinTimer::get_base_timeout() const {
  return kJoinTimeout - Duration(context_.self % kJoinTimeoutSpread.count());
}

// A network is useless until the mesh admits its route, so many stalled nodes found theirs at that rate.
Duration JoinTimer::get_edge_timeout() const {
  // The earlier networks have been admitted, and compete only for the limit of kMaxForeignNetworks.
  const auto network_count =
      count_networks() -
      std::min<std::ptrdiff_t>(initial_network_count_, kMaxForeignNetworks - kNetworkAdmissionBurst);
  return get_base_timeout() +
         std::max<std::ptrdiff_t>(network_count - kNetworkAdmissionBurst, 0) * kNetworkAdmissionInterval;
}

}  // namespace vento

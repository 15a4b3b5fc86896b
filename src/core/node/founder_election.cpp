#include "node/founder_election.hpp"

#include <bit>

namespace vento {
namespace {

/// A kernel that is slow to activate this node's first interface takes far longer for all those of a hub.
constexpr int kHubDelayFactor = 100;
constexpr float kMaxCountedLoss = 0.4F;
/// A network at fewer hops is about to arrive.
constexpr std::size_t kMinFoundingDistance = 5;
constexpr Duration kMinApproachTimeout = 2s;
constexpr Duration kApproachTimeoutSpread = 4s;

/// The density grows exponentially, so among 10 or 1,000 nodes only a few time out before they hear the
/// first.
Duration draw_approach_timeout(Random& random) {
  constexpr int kSlotCount = 10;
  constexpr Duration kSlotTime = kApproachTimeoutSpread / kSlotCount;
  const int slot = static_cast<int>(std::bit_width(random.draw_below(1U << (kSlotCount - 1))));
  return kMinApproachTimeout + slot * kSlotTime + Duration(random.draw_below(kSlotTime.count()));
}

/// Returns whether so many neighbors share a slow link that their ranks take longer than kFounderDelay.
bool has_slow_segment(const LinkLayer& links) {
  constexpr std::uint32_t kMinPacingRateKbit = 3;
  return std::ranges::any_of(links.get_neighbors(), [](const NeighborStatus& neighbor) {
    return neighbor.pacing_rate_kbit <= kMinPacingRateKbit;
  });
}

}  // namespace

void FounderElection::leave_election() {
  boot_ = {};
  lossy_neighbors_.clear();
  interface_delay_ = Duration{};
  restart_timer();
}

void FounderElection::observe_neighbor(NeighborId neighbor) {
  if (links_.get_round_trip_loss(neighbor) >= kMaxCountedLoss) lossy_neighbors_.insert(neighbor);
}

std::size_t FounderElection::count_neighbors() {
  for (const NeighborId neighbor : std::exchange(lossy_neighbors_, {})) {
    if (groups_.get_summaries().contains(neighbor)) observe_neighbor(neighbor);
  }
  return groups_.get_summaries().size() - lossy_neighbors_.size();
}

bool FounderElection::poll_election() {
  if (!interface_delay_) interface_delay_ = context_.now - context_.start_time;
  const auto& summaries = groups_.get_summaries();
  const std::size_t neighbor_count = count_neighbors();
  // A leaf ranks last, because all requests to the first coordinator would share its one link.
  const Incarnation own_rank = context_.self >> 1 | Incarnation{neighbor_count <= 1} << 63;
  Incarnation founder = boot_.founder_rank != 0 ? std::min(boot_.founder_rank, own_rank) : own_rank;
  const auto networks = groups_.get_global_routes().list_routes(DestinationKind::kNetwork);
  BootState adjacent = groups_.get_summary_index().get_boot_state();
  // The hub would get its own silence back, and late.
  if (groups_.is_waiting_for_hub()) adjacent.silence_proximity = 0;
  if (adjacent.founder_rank != 0) founder = std::min(founder, adjacent.founder_rank);
  const int silence_proximity =
      std::max(links_.has_silent_interface() ? kSilenceRadius : 0, adjacent.silence_proximity - 1);
  boot_.silence_proximity = static_cast<std::uint8_t>(silence_proximity);
  const bool has_new_neighbor = std::exchange(neighbor_count_, neighbor_count) < neighbor_count;
  if (std::exchange(boot_.founder_rank, founder) != founder || has_new_neighbor) {
    quiet_timer_.reset();
    // If this node was slow to start, so are the others. A restarted one has waited for its reclaim instead.
    if (context_.now < context_.start_time + 2 * kStartupPeriod && !groups_.has_inherited_locators())
      startup_time_ = context_.now - context_.start_time;
  }
  quiet_timer_.update(context_, !groups_.has_route_to_working_network());
  if (poll_distant_networks(networks)) return true;
  if (!quiet_timer_.has_lasted(context_, kFounderDelay) || groups_.is_waiting_for_hub()) return false;

  // The lowest node may have died, so every node has a timeout, spread by its ID.
  Duration delay = kFounderTimeout / 2 + Duration(context_.self % kFounderTimeout.count());
  // A silent interface nearby probably leads to a node that is still starting, and to more nodes behind it.
  // A failed network may yet recover, or repair itself.
  // The winner may have become a leaf since.
  if (founder << 1 == own_rank << 1 && networks.empty())
    delay = summaries.empty() || silence_proximity > 0 || has_slow_segment(links_) ? kLoneFounderDelay
                                                                                   : kFounderDelay;
  if (delay > kFounderDelay)
    delay += std::max(startup_time_, std::min(kHubDelayFactor * *interface_delay_, 2 * kStartupPeriod));
  if (groups_.has_inherited_locators() && summaries.empty()) delay = kFounderTimeout;
  return quiet_timer_.has_lasted(context_, delay);
}

bool FounderElection::poll_distant_networks(const std::vector<const Route*>& networks) {
  std::size_t distance = SIZE_MAX;
  for (const Route* route : networks) {
    if (route->cost < kFailedGroupCost) distance = std::min(distance, route->path.size());
  }
  if (distance == SIZE_MAX || distance < kMinFoundingDistance) {
    network_distance_ = SIZE_MAX;
    return false;
  }
  if (2 * distance <= network_distance_) {
    network_distance_ = distance;
    approach_deadline_ = context_.now + draw_approach_timeout(context_.random);
  }
  return context_.has_reached(approach_deadline_);
}

}  // namespace vento

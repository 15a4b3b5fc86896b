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
  upstream_ = {};
  tree_size_ = 0;
  lossy_neighbors_.clear();
  interface_delay_ = Duration{};
  restart_timer();
}

void FounderElection::observe_neighbor(NeighborId neighbor) {
  observe_loss(neighbor);
  const BootState& other = groups_.get_summaries().at(neighbor).boot;
  if (other.distance == 0 || other.founder_rank << 1 == context_.self >> 1 << 1) return;
  const std::pair best(upstream_.rank, upstream_.distance);
  // The neighbor has left the election and entered it again, so its path may lead through this node.
  if (neighbor == upstream_.neighbor && std::pair(other.founder_rank, other.distance) >= best)
    upstream_.neighbor = boot_.upstream = 0;
  const std::uint32_t link_cost =
      lossy_neighbors_.contains(neighbor) ? kReroutePenalty : links_.get_neighbor(neighbor).cost;
  const std::uint32_t distance = std::min(other.distance, kMaxCost) + link_cost;
  if (std::pair(other.founder_rank, distance) < best) upstream_ = {other.founder_rank, distance, neighbor};
}

const NodeSummary* FounderElection::find_upstream() const {
  const auto summary = groups_.get_summaries().find(boot_.upstream);
  return summary != groups_.get_summaries().end() ? &summary->second : nullptr;
}

void FounderElection::update_demand() {
  SlotDemand demand;
  // The hub of a leaf counts it without a report.
  if (groups_.get_summaries().size() > 1) {
    demand = groups_.get_join_backlog().get_demand();
    demand.add_demand(SlotDemand::from_node_count(1));
    demand.add_groups(context_, demand.select_founded_level(context_));
  }
  if (demand == boot_.demand || !context_.has_reached(next_report_time_)) return;
  next_report_time_ = context_.now + kReportInterval;
  boot_.demand = std::move(demand);
}

bool FounderElection::is_demand_growing() {
  if (const std::uint32_t size = boot_.demand.get_node_count(); size > tree_size_ + tree_size_ / 16) {
    tree_size_ = size;
    growth_time_ = context_.now;
  }
  return tree_size_ >= JoinBacklog::kMinSize && !context_.has_reached(growth_time_ + kFounderDelay / 2);
}

void FounderElection::observe_loss(NeighborId neighbor) {
  if (links_.get_round_trip_loss(neighbor) >= kMaxCountedLoss) lossy_neighbors_.insert(neighbor);
}

std::size_t FounderElection::count_neighbors() {
  for (const NeighborId neighbor : std::exchange(lossy_neighbors_, {})) {
    if (groups_.get_summaries().contains(neighbor)) observe_loss(neighbor);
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
  const bool is_winner = founder << 1 == own_rank << 1;
  boot_.upstream = upstream_.rank == founder ? upstream_.neighbor : 0;
  boot_.distance = upstream_.rank == founder ? upstream_.distance : std::uint32_t{is_winner};
  const bool awaits_demand = is_winner && is_demand_growing();
  // A late hub has not read its neighbors' summaries yet, or delays the recovery of their network.
  if (links_.get_retry_pace(context_.now) > 0s && context_.now < context_.start_time + kMaxJoinTime &&
      neighbor_count != 1 && (summaries.empty() || !networks.empty()))
    quiet_timer_.reset();
  quiet_timer_.update(context_, !groups_.has_route_to_working_network());
  if (poll_distant_networks(networks)) return true;
  if (!quiet_timer_.has_lasted(context_, kFounderDelay) || groups_.is_waiting_for_hub()) return false;

  // The lowest node may have died, so every node has a timeout, spread by its ID.
  Duration delay = kFounderTimeout / 2 + Duration(context_.self % kFounderTimeout.count());
  // A silent interface nearby probably leads to a node that is still starting, and to more nodes behind it.
  // A failed network may yet recover, or repair itself.
  // The winner may have become a leaf since.
  if (is_winner && networks.empty())
    delay = summaries.empty() || awaits_demand || silence_proximity > 0 || has_slow_segment(links_)
                ? kLoneFounderDelay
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

#include "group/link_standby.hpp"

namespace vento {
namespace {

/// Covers the time between two reasons for a link, such as a join and the first route of the group.
constexpr Duration kNeedLifetime = 1s;
/// A network that keeps growing, or a join that keeps waiting, keeps a link on standby for at most this long.
constexpr Duration kMaxWakeDelay = 15s;

bool is_standby_epoch(std::uint64_t epoch) { return epoch % 2 == 1; }

/// An identity without further peers connects nothing. It retires once the link is on standby.
bool serves_nodes(const Membership& group, std::size_t excluded_peer_count) {
  return group.is_holder() || group.routes.get_peers().size() > excluded_peer_count;
}

}  // namespace

void LinkStandby::update_neighbor(NeighborId neighbor) {
  if (links_.get_neighbor(neighbor).is_marginal) states_.try_emplace(neighbor);
}

bool LinkStandby::handle_report(NeighborId neighbor, const StandbyReport& report) {
  State& state = states_[neighbor];
  state.remote = report;
  // A new epoch withdraws the routes before the next poll.
  if (carries_foreign_route(neighbor)) state.needed_until = kNever;
  return std::exchange(state.local.epoch, std::max(state.local.epoch, report.epoch)) < report.epoch;
}

std::optional<StandbyReport> LinkStandby::take_report(NeighborId neighbor) {
  const auto state = states_.find(neighbor);
  if (state == states_.end() || state->second.sent == state->second.local) return std::nullopt;
  return state->second.sent = state->second.local;
}

std::vector<NeighborId> LinkStandby::poll() {
  update_network();
  std::vector<NeighborId> changed;
  for (auto& [neighbor, state] : states_) {
    StandbyReport& local = state.local;
    local.stable_network = has_address_ && context_.has_reached(stable_time_) ? network_.id : 0;
    if (is_needed(neighbor, state)) {
      state.needed_until = kNever;
    } else if (state.needed_until == kNever) {
      state.needed_until = context_.now + kNeedLifetime;
    }
    local.needs_link =
        !links_.get_neighbor(neighbor).is_marginal || !context_.has_reached(state.needed_until);
    if (is_standby_epoch(local.epoch) ? local.needs_link
                                      : !local.needs_link && !is_needed_by_neighbor(neighbor, state)) {
      ++local.epoch;
      changed.push_back(neighbor);
    }
    if (state.sent != local) links_.request_transmission(neighbor);
  }
  return changed;
}

void LinkStandby::update_network() {
  const Ancestry ancestry = groups_.get_ancestry(context_.self);
  has_address_ = ancestry.is_complete();
  unaddressed_timer_.update(context_, !has_address_);
  quorum_loss_timer_.update(context_, std::ranges::any_of(groups_.get_memberships(), [](const auto& entry) {
                              const Membership& group = entry.second;
                              return group.is_ready && !group.routes.has_quorum() && serves_nodes(group, 0) &&
                                     !group.routes.list_routes(DestinationKind::kChild).empty();
                            }));
  has_been_stable_ |= network_.id != 0 && context_.now >= stable_time_;
  const bool is_new = ancestry.network.id != network_.id;
  const bool is_growing = context_.now < stable_time_ && ancestry.network.node_count > network_.node_count;
  if (!has_address_ || (!is_new && !is_growing)) return;
  if (is_new) entry_time_ = context_.now;
  network_ = ancestry.network;
  stable_time_ = std::min(context_.now + kGrowthTimeout, entry_time_ + kMaxWakeDelay);
}

bool LinkStandby::is_needed(NeighborId neighbor, const State& state) {
  // A few losses make a new adjacency look marginal, and the routes from before a restart may use it.
  const bool is_restarting =
      (!has_address_ && groups_.has_inherited_locators()) || groups_.has_retained_routes(neighbor);
  if (is_restarting && !is_standby_epoch(state.local.epoch)) return true;
  const bool is_in_anchor_tree = std::ranges::any_of(groups_.get_memberships(), [&](const auto& entry) {
    const Route* anchor = entry.second.routes.find_route(kAnchorDestination);
    return anchor != nullptr && anchor->next_hop == neighbor && serves_nodes(entry.second, 1);
  });
  if (is_in_anchor_tree || quorum_loss_timer_.has_lasted(context_, kFailureDelay / 2) ||
      unaddressed_timer_.has_lasted(context_, kMaxWakeDelay))
    return true;
  if (carries_foreign_route(neighbor)) return true;
  // A network that is still starting would wait for this link in each of its moves.
  const NetworkId other_network = state.remote ? state.remote->stable_network : 0;
  if (other_network == 0) return false;
  if (!has_address_) {
    return groups_.has_inherited_locators() ||
           std::ranges::all_of(groups_.get_summaries(), [&](const auto& entry) {
             return links_.get_neighbor(entry.first).is_marginal;
           });
  }
  const Route* route = groups_.get_global_routes().find_route({DestinationKind::kNetwork, other_network});
  // An admission outlasts its route for as long as the kernel does, so traffic may still cross the link.
  const bool is_routed = has_been_stable_ && groups_.get_network_routes().is_admitted(other_network);
  return (state.local.stable_network != 0 || is_routed) && other_network != network_.id &&
         (route == nullptr || route->next_hop == neighbor || route->cost >= kFailedGroupCost);
}

// A route uses a marginal link only if it has no other path.
bool LinkStandby::carries_foreign_route(NeighborId neighbor) const {
  return has_been_stable_ &&
         std::ranges::any_of(groups_.get_global_routes().list_routes(DestinationKind::kNetwork),
                             [&](const Route* route) {
                               return route->next_hop == neighbor && route->destination.id != network_.id;
                             });
}

bool LinkStandby::is_needed_by_neighbor(NeighborId neighbor, const State& state) const {
  if (state.remote) return state.remote->needs_link;
  return std::ranges::any_of(groups_.get_memberships(), [&](const auto& entry) {
    const auto& peers = entry.second.routes.get_peers();
    const auto peer = peers.find(neighbor);
    return peer != peers.end() && peer->second.is_synchronized;
  });
}

bool LinkStandby::is_active(NeighborId neighbor) const {
  const auto state = states_.find(neighbor);
  return state == states_.end() || !is_standby_epoch(state->second.local.epoch);
}

bool LinkStandby::accepts_messages(NeighborId neighbor) const {
  const auto state = states_.find(neighbor);
  return state == states_.end() ||
         (is_active(neighbor) &&
          state->second.remote.value_or(StandbyReport{}).epoch == state->second.local.epoch);
}

}  // namespace vento

#include "consensus/voter_manager.hpp"

#include "base/invariant.hpp"

#include "consensus/voter_placement.hpp"

namespace vento {
namespace {

/// Node counts are scaled, because a child's count is divided among its own children.
constexpr std::uint64_t kWeightScale = 1024;

bool has_peer(const Membership& group, Incarnation node) {
  return std::ranges::any_of(group.routes.get_peers(),
                             [&](const auto& peer) { return peer.second.incarnation == node; });
}

}  // namespace

void VoterManager::poll(const Membership& group, Duration hand_over_delay, std::size_t voter_limit) {
  needs_selection_ |= std::exchange(voter_limit_, voter_limit) != voter_limit;
  update_selection(group);
  dismiss_former_voters(group.routes);
  hand_over_timer_.update(context_, !selected_paths_.empty() && !selected_paths_.front().empty());
  if (!selected_paths_.empty())
    apply_selection(group, hand_over_timer_.has_lasted(context_, hand_over_delay));
}

void VoterManager::update_selection(const Membership& group) {
  const bool exclusion_ended = std::erase_if(excluded_nodes_, [&](const auto& entry) {
                                 return context_.has_reached(entry.second);
                               }) > 0;
  std::uint64_t route_version =
      group.routes.get_forwarding_version() + (std::uint64_t{group.view.node_count} << 32);
  // The first candidates appear inside the children, which the node count shows only later.
  if (voter_limit_ < kMaxVoters && selected_paths_.size() == 1) {
    for (const auto& [id, other] : groups_.get_memberships()) {
      if (other.level < group.level) route_version += other.routes.get_forwarding_version();
    }
  }
  const bool have_routes_changed = std::exchange(route_version_, route_version) != route_version;
  // A connectivity identity declines every invitation, so an unchanged group asks it less and less often.
  if (exclusion_ended && !selected_paths_.empty()) exclusion_time_.increase();
  // A departing coordinator that has no successor keeps asking.
  if (have_routes_changed || selected_paths_.empty()) {
    exclusion_time_.reset();
    for (auto& [node, end] : excluded_nodes_) {
      if (end > context_.now + kMinExclusionTime) end = context_.schedule_pass(kMinExclusionTime);
    }
  }
  if (have_routes_changed || exclusion_ended) {
    rebalance_timer_.record_change(context_.now);
    needs_selection_ |= selected_paths_.size() < voter_limit_;
  }
  for (const Path& path : selected_paths_) {
    const Incarnation node = get_node(path);
    const Route* route = group.routes.find_route({DestinationKind::kVoter, node});
    ConditionTimer& absence_timer = absence_timers_[node];
    const bool is_voter = contains(replica_.get_voters(), node);
    // The adjacencies of a dead voter end only seconds after they have become suspect.
    if (route != nullptr && route->is_suspect) route = nullptr;
    if (const Duration delay = absence_timer.get_duration(context_);
        route != nullptr && !is_voter && delay > Duration{})
      invitation_timeout_.record_answer(delay);
    absence_timer.update(context_, route == nullptr);
    if (route != nullptr ? VoterState::from_value(route->value).is_departing
                         : absence_timer.has_lasted(
                               context_, is_voter ? kVoterTimeout : invitation_timeout_.get_timeout())) {
      if (route == nullptr && !is_voter && !excluded_nodes_.contains(node))
        invitation_timeout_.record_timeout();
      excluded_nodes_[node] = context_.schedule_pass(exclusion_time_.get_interval());
      needs_selection_ = true;
      if (route != nullptr) next_selection_ = {};
    }
  }
  needs_selection_ |= selected_paths_.empty() && is_deputy_available(group);
  const bool is_rebalance =
      voter_limit_ == kMaxVoters && rebalance_timer_.take_rebalance(context_, group.view.node_count);
  if (!is_rebalance && !(needs_selection_ && context_.has_reached(next_selection_))) return;
  needs_selection_ = false;

  select_committee(group, !is_rebalance);
  // A committee of one survives no failure, so it grows at the first opportunity.
  next_selection_ = context_.now + (selected_paths_.size() > 1 ? kVoterSelectionInterval : Duration{});
  std::erase_if(absence_timers_, [&](const auto& entry) { return !is_selected(entry.first); });
  context_.request_pass();
}

// The map shows only the nearest node of each child, so this node's own child is replaced by its children.
void VoterManager::add_children(const Membership& group, std::uint64_t total_weight, PathTree& tree,
                                std::map<std::size_t, Endpoint>& endpoints) const {
  const auto routes = group.routes.list_routes(DestinationKind::kChild);
  auto children = list_children_(group.id);
  const bool has_counts = !children.empty();
  std::vector<Path> request_paths;
  for (const Route* route : routes) {
    if (route->cost >= kFailedGroupCost) continue;
    const auto& [node_count, request_path] = children[static_cast<Position>(route->destination.id)];
    const std::uint64_t weight =
        std::max<std::uint64_t>(1, has_counts ? kWeightScale * node_count : total_weight / routes.size());
    if (group.level > 1 && !request_path.empty()) request_paths.push_back(request_path);
    const Membership* child = route->path.empty() ? groups_.find_group(route->value) : nullptr;
    if (child != nullptr && child->level < group.level) {
      add_children(*child, weight, tree, endpoints);
    } else {
      Endpoint& endpoint = endpoints[tree.add_path(route->path, weight)];
      endpoint = {std::max(endpoint.level, group.level), route->cost, route->is_suspect};
    }
  }
  for (const Path& path : request_paths) tree.add_path(path, 0);
}

void VoterManager::select_committee(const Membership& group, bool keeps_incumbents) {
  PathTree tree(context_.self);
  std::map<std::size_t, Endpoint> endpoints;
  add_children(group, 0, tree, endpoints);
  // Every other cost includes this node's link, so a node behind a slow link would take itself for the
  // nearest.
  if (const auto& peers = group.routes.get_peers(); peers.size() == 1)
    endpoints[0].cost = 2 * peers.begin()->second.link_cost;
  std::vector<Incarnation> incumbents;
  for (const Route* route : group.routes.list_routes(DestinationKind::kVoter)) {
    if (VoterState::from_value(route->value).is_departing) {
      if (excluded_nodes_.size() < kMaxQueueLength)
        excluded_nodes_[route->destination.id] = context_.schedule_pass(exclusion_time_.get_interval());
    } else if (has_voter_route(group.routes, route->destination.id)) {
      excluded_nodes_.erase(route->destination.id);
      tree.add_path(route->path, 0);
      incumbents.push_back(route->destination.id);
    }
  }

  // Another coordinator would see another tree, so this one stays unless it is clearly off center.
  // Two nodes may each see the other at the center, so a node that gets the role back keeps it.
  const bool is_central = 3 * get_largest_component(tree, 0) <= 2 * tree.get_vertices()[0].weight ||
                          member_.has_handed_over(group.view.node_count);
  const bool keeps_role = !excluded_nodes_.contains(context_.self) && (keeps_incumbents || is_central);
  std::vector<VoterCandidate> candidates;
  for (std::size_t vertex = 0; vertex < tree.get_vertices().size(); ++vertex) {
    const Incarnation node = tree.get_vertices()[vertex].node;
    const bool is_incumbent = contains(incumbents, node) || is_selected(node);
    const bool is_unfit = endpoints[vertex].is_suspect || (group.level == 1 && endpoints[vertex].level == 0);
    if (excluded_nodes_.contains(node) || (!is_incumbent && is_unfit)) continue;
    // Above level 1, nodes of different level-1 groups come first, so that a local power cut spares the
    // quorum.
    const int tier = endpoints[vertex].level >= std::min(group.level, 2) ? 1 : 2;
    candidates.push_back(
        {vertex, keeps_incumbents && is_incumbent ? 0 : tier, is_incumbent, endpoints[vertex].cost});
    if (vertex == 0 && keeps_role) candidates.back().tier = -1;
  }
  if (candidates.empty() && is_deputy_available(group))
    candidates.push_back({tree.add_path({groups_.get_deputy()}, 0)});
  // A small group is cheap to renumber, and its committee would be most of its control traffic.
  const std::uint64_t node_count = tree.get_vertices()[0].weight / kWeightScale;
  const std::size_t max_count = std::min<std::uint64_t>(voter_limit_, 3 + node_count / 6);
  std::vector<std::size_t> selected = select_voters(tree, candidates, max_count);
  // The table of a stable group of two must outlive the crash of either daemon.
  if (candidates.size() == 2 && group.view.node_count == 2 && (!keeps_incumbents || replica_.is_paired()))
    selected.push_back(candidates[candidates.front().vertex == selected.front() ? 1 : 0].vertex);

  if (!selected.empty() && keeps_role) {
    if (std::erase(selected, 0) == 0) selected.pop_back();
    selected.insert(selected.begin(), 0);
  }
  selected_paths_.clear();
  for (const std::size_t vertex : selected) selected_paths_.push_back(tree.get_path(vertex));
}

void VoterManager::apply_selection(const Membership& group, bool may_hand_over) {
  const RouteScope& routes = group.routes;
  const auto& voters = replica_.get_voters();
  const auto is_reachable = [&](Incarnation node) { return has_voter_route(routes, node); };
  Incarnation successor = get_node(selected_paths_.front());
  // A coordinator cannot remove itself, so a full committee may never have capacity for the preferred
  // successor.
  if (voters.size() >= kMaxVoters && !is_selected(context_.self)) {
    const auto first_voter = std::ranges::find_if(selected_paths_, [&](const Path& path) {
      return contains(voters, get_node(path)) && is_reachable(get_node(path));
    });
    if (first_voter != selected_paths_.end()) successor = get_node(*first_voter);
  }
  if (successor != context_.self && may_hand_over && contains(voters, successor) && is_reachable(successor)) {
    if (replica_.has_caught_up(successor)) member_.hand_over(successor, group.view.node_count);
    return;
  }

  Incarnation addition = 0;
  bool has_learner = false;
  for (const Path& path : selected_paths_) {
    const Incarnation node = get_node(path);
    if (contains(voters, node)) continue;
    has_learner = true;
    if (!replica_.has_follower(node)) {
      member_.set_path(path);
      replica_.add_learner(node);
      learners_.push_back(node);
    } else if (addition == 0 && replica_.has_caught_up(node) && is_reachable(node)) {
      addition = node;
    }
  }
  const Incarnation removal = select_removal(routes);
  const bool is_removal_due =
      addition != 0 || !has_learner || (has_surplus_voter() && !is_reachable(removal));
  const bool keeps_quorum =
      2 * std::ranges::count_if(voters,
                                [&](Incarnation voter) { return voter != removal && is_reachable(voter); }) >=
      std::ssize(voters);
  // An addition before this removal would raise the quorum, so that it might need the new voter.
  const bool must_remove_first = removal != 0 && !is_reachable(removal) && keeps_quorum && voters.size() > 2;
  assert_invariant(replica_.is_committed(), "the voters change by one for each committed round");
  if (const bool is_pair = voters.size() == 2 && selected_paths_.size() == 2 && !has_learner;
      is_pair != replica_.is_paired()) {
    replica_.set_paired(is_pair);
  } else if (addition != 0 && voters.size() < kMaxVoters && !must_remove_first) {
    replica_.toggle_voter(addition);
  } else if (removal != 0 && keeps_quorum && is_removal_due) {
    replica_.toggle_voter(removal);
    learners_.push_back(removal);
  }
}

Incarnation VoterManager::select_removal(const RouteScope& routes) const {
  const auto is_reachable = [&](Incarnation node) {
    return node == context_.self || has_voter_route(routes, node);
  };
  const auto& voters = replica_.get_voters();
  Incarnation removal = 0;
  for (const Incarnation voter : voters) {
    // A departing voter may have exited although it still has a route, so it goes before a healthy one.
    const bool goes_first =
        removal == 0 || !is_reachable(voter) || (excluded_nodes_.contains(voter) && is_reachable(removal));
    if (voter != context_.self && !is_selected(voter) && goes_first) removal = voter;
  }
  // The selection keeps a lost voter for kVoterTimeout, but a healthy one must not leave in its place.
  const bool is_healthy = removal != 0 && is_reachable(removal) && !excluded_nodes_.contains(removal);
  const auto lost_voter = std::ranges::find_if_not(voters, is_reachable);
  return is_healthy && has_surplus_voter() && lost_voter != voters.end() ? *lost_voter : removal;
}

bool VoterManager::has_surplus_voter() const {
  const std::size_t voter_count = replica_.get_voters().size();
  return voter_count > 2 && voter_count % 2 == 0;
}

void VoterManager::dismiss_former_voters(const RouteScope& routes) {
  const auto is_former = [&](Incarnation node) {
    return !is_selected(node) && !contains(replica_.get_voters(), node);
  };
  std::erase_if(learners_, [&](Incarnation node) {
    if (!is_former(node)) return contains(replica_.get_voters(), node);
    replica_.dismiss_learner(node);
    if (next_dismissal_ <= context_.now) next_dismissal_ = context_.now + kMaxRetryInterval;
    return true;
  });
  // A node that missed its dismissal still announces itself.
  for (const Route* route : routes.list_routes(DestinationKind::kVoter)) {
    if (is_former(route->destination.id) && context_.has_reached(next_dismissal_)) {
      learners_.push_back(route->destination.id);
      context_.request_pass();
    }
  }
}

bool VoterManager::is_successor_lagging() const {
  if (selected_paths_.empty() || !excluded_nodes_.contains(context_.self) ||
      hand_over_timer_.get_duration(context_) < kMoveTimeout)
    return false;
  const Incarnation successor = get_node(selected_paths_.front());
  return replica_.has_follower(successor) && !replica_.has_caught_up(successor);
}

bool VoterManager::has_voter_route(const RouteScope& routes, Incarnation node) const {
  const Route* route = routes.find_route({DestinationKind::kVoter, node});
  return route != nullptr &&
         (!route->is_suspect || (contains(replica_.get_voters(), node) && !excluded_nodes_.contains(node)));
}

bool VoterManager::is_deputy_available(const Membership& group) const {
  // It may be in excluded_nodes_, from a time when it was an ordinary identity.
  const Route* voter = group.routes.find_route({DestinationKind::kVoter, groups_.get_deputy()});
  return has_peer(group, groups_.get_deputy()) &&
         (voter == nullptr || !VoterState::from_value(voter->value).is_departing);
}

bool VoterManager::is_selected(Incarnation node) const {
  return std::ranges::any_of(selected_paths_, [&](const Path& path) { return get_node(path) == node; });
}

}  // namespace vento

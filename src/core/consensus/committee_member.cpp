#include "consensus/committee_member.hpp"

namespace vento {
namespace {

constexpr Duration kMaxElectionTransitTime = 10s;

}  // namespace

void CommitteeMember::handle_message(const ReplicaMessage& message, const Path& return_path) {
  if (return_path.empty()) return;
  set_path(return_path);
  replica_.handle_message(return_path.back(), message);
  // An election that makes progress may take several round trips, each as long as the election delay.
  using enum ReplicaMessage::Kind;
  if (message.term == replica_.get_term() && (message.kind == kVoteRequest || message.kind == kAppend))
    election_timer_.reset();
  if (message.kind == kHandOver) hand_over_delay_ = message.election_delay;
}

void CommitteeMember::poll(bool is_shutting_down) {
  Membership* group = groups_.find_group(group_);
  is_active_ = group != nullptr && replica_.get_role() != Replica::Role::kDismissed;
  inactivity_timer_.update(context_, !is_active_);
  is_coordinator_ = false;
  if (group == nullptr) {
    replica_.step_down();
    send_messages(nullptr, is_shutting_down);
    return;
  }
  RouteScope& routes = group->routes;
  // An isolated node has nobody to serve, and its hold is longer than that of a coordinator in a minority.
  const bool is_self_sufficient = replica_.is_pair_leader() && !groups_.get_summaries().empty();
  if (is_self_sufficient) replica_.remove_silent_partner();
  const bool has_quorum = is_self_sufficient || replica_.has_majority([&](Incarnation voter) {
    return voter == context_.self ||
           (routes.find_route({DestinationKind::kVoter, voter}) != nullptr && replica_.may_get_vote(voter));
  });
  // A leader that was paused or cut off for long may have voters that have since forgotten a later term.
  if (context_.now - last_quorum_time_ > kReplicaRetention / 2 && observed_term_ == replica_.get_term())
    replica_.step_down();
  poll_election(routes, has_quorum);
  replica_.poll();
  send_messages(&routes, is_shutting_down);

  if (replica_.is_committed()) committed_term_ = replica_.get_term();
  is_coordinator_ =
      has_quorum && replica_.get_role() == Replica::Role::kLeader && committed_term_ == replica_.get_term();
  if (is_coordinator_ && replica_.is_committed()) {
    last_quorum_time_ = context_.now;
    context_.schedule_pass(kReplicaRetention / 3);
  }
  const bool is_departing =
      is_shutting_down || (!group->is_real() && context_.has_reached(group->deputy_until));
  const VoterState state{is_coordinator_ ? replica_.get_term() : 0, is_departing, has_quorum};
  Route origin{{DestinationKind::kVoter, context_.self}, 0, state.to_value()};
  if (is_coordinator_)
    origin.detail =
        encode_committee(replica_.is_pair_leader() ? std::vector{context_.self} : replica_.get_voters());
  routes.set_origin(origin, is_active_);
}

void CommitteeMember::poll_election(const RouteScope& routes, bool has_quorum) {
  const Route* coordinator = routes.find_coordinator();
  const bool is_remote = coordinator != nullptr && !coordinator->path.empty();
  const std::uint64_t coordinator_term =
      is_remote ? VoterState::from_value(coordinator->value).coordinator_term : 0;
  replica_.observe_term(coordinator_term);
  if (std::exchange(observed_term_, replica_.get_term()) != replica_.get_term()) {
    election_timer_.reset();
    last_quorum_time_ = context_.now;
    election_backoff_ =
        context_.random.add_jitter(std::min(2 * election_backoff_ + initial_backoff_, 2 * kRequestTimeout));
  }
  // The adjacencies of a dead coordinator end only seconds after they have become suspect.
  suspicion_timer_.update(
      context_, is_remote && coordinator->is_suspect && replica_.has_majority([&](Incarnation voter) {
        const Route* route = routes.find_route({DestinationKind::kVoter, voter});
        return route != nullptr && !route->is_suspect;
      }));
  const bool has_leader = replica_.get_role() == Replica::Role::kLeader ||
                          (coordinator_term == replica_.get_term() &&
                           !suspicion_timer_.has_lasted(context_, kCoordinatorSuspicionTimeout));
  if (has_leader && election_backoff_ > Duration{})
    initial_backoff_ = std::max(kVoterTimeout, 2 * std::exchange(election_backoff_, {}) / 3);
  if (has_leader) hand_over_delay_ = {};

  const auto& voters = replica_.get_voters();
  const auto own_entry = std::ranges::find(voters, context_.self);
  election_timer_.update(context_, is_active_ && own_entry != voters.end() && has_quorum && !has_leader);
  const auto rank = std::count_if(voters.begin(), own_entry, [&](Incarnation voter) {
    return routes.find_route({DestinationKind::kVoter, voter}) != nullptr;
  });
  // A first candidate has no election to wait for.
  const Duration saturated_link_delay =
      election_backoff_ > Duration{} ? 2 * relay_.get_saturated_round_trip() : 0s;
  const Duration transit_time =
      std::min(std::max(hand_over_delay_, saturated_link_delay), kMaxElectionTransitTime);
  // The vote request of a lower rank must arrive first, or the votes split.
  const Duration rank_delay = std::max(kElectionRankDelay, relay_.get_hub_delay() / 2);
  if (election_timer_.has_lasted(context_,
                                 kElectionDelay + rank * rank_delay + election_backoff_ + transit_time)) {
    replica_.start_election();
    context_.request_pass();
  }
}

void CommitteeMember::send_messages(const RouteScope* routes, bool is_shutting_down) {
  // A connectivity identity cannot retire before it has a successor on the committee.
  const auto has_departing_voter = [routes] {
    return routes != nullptr &&
           std::ranges::any_of(routes->list_routes(DestinationKind::kVoter), [](const Route* route) {
             return VoterState::from_value(route->value).is_departing;
           });
  };
  for (auto& [receiver, message] : replica_.take_messages()) {
    const Route* route =
        routes != nullptr ? routes->find_route({DestinationKind::kVoter, receiver}) : nullptr;
    const Path& path = route != nullptr ? route->path : paths_[receiver];
    // Invitations and dismissals carry the whole table, and would delay the rounds that place a join burst.
    const RelayOptions options{.is_deferrable = message.kind == ReplicaMessage::Kind::kAppend &&
                                                !contains(replica_.get_voters(), receiver) &&
                                                (route == nullptr || message.is_dismissal) &&
                                                !is_shutting_down && !has_departing_voter()};
    if (!path.empty()) relay_.send_message(path, ConsensusMessage{group_, std::move(message)}, options);
  }
  std::erase_if(paths_, [&](const auto& entry) { return !replica_.has_follower(entry.first); });
}

}  // namespace vento

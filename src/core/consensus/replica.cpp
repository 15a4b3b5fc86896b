#include "consensus/replica.hpp"

#include "base/invariant.hpp"

namespace vento {

using Kind = ReplicaMessage::Kind;

void Replica::found_committee(Bytes value) {
  value_ = std::move(value);
  voters_ = {context_.self};
  start_election();
}

void Replica::start_election() {
  observe_term(term_ + 1);
  role_ = Role::kCandidate;
  voted_for_ = context_.self;
  received_votes_ = {context_.self};
  for (const Incarnation voter : voters_) {
    if (voter != context_.self) send_message(voter, {Kind::kVoteRequest});
  }
  count_votes();
}

void Replica::count_votes() {
  if (!has_majority([&](Incarnation voter) { return contains(received_votes_, voter); })) return;
  role_ = Role::kLeader;
  stamp_ = {term_, stamp_.second + 1};
  newer_voters_.clear();
  value_index_ = stamp_.second;
  for (const Incarnation voter : voters_) {
    if (voter != context_.self) followers_[voter] = {};
  }
  context_.request_pass();
}

void Replica::observe_term(std::uint64_t term) {
  if (term <= term_) return;
  term_ = term;
  voted_for_ = 0;
  step_down();
}

void Replica::step_down() {
  if (role_ != Role::kDismissed) role_ = Role::kFollower;
  followers_.clear();
  lessee_ = 0;
}

void Replica::handle_message(Incarnation sender, const ReplicaMessage& message) {
  observe_term(message.term);
  if (message.term < term_) {
    if (message.kind == Kind::kAppend || message.kind == Kind::kPatch || message.kind == Kind::kVoteRequest)
      send_message(sender, {Kind::kAppendReply});
    return;
  }
  switch (message.kind) {
    case Kind::kAppend:
      step_down();
      role_ = message.is_dismissal && message.stamp >= stamp_ ? Role::kDismissed : Role::kFollower;
      if (message.stamp > stamp_ && (!message.value.empty() || stamp_.first == term_)) {
        stamp_ = message.stamp;
        newer_voters_.clear();
        voters_ = message.voters;
        is_paired_ = message.is_paired;
        // Copy assignment would keep the capacity of a larger previous value.
        if (!message.value.empty()) value_ = Bytes(message.value);
      }
      send_message(sender, {Kind::kAppendReply});
      break;
    case Kind::kPatch:
      apply_patch(message);
      send_message(sender, {Kind::kAppendReply});
      break;
    case Kind::kAppendReply:
      if (message.stamp > stamp_ && contains(voters_, sender)) newer_voters_.insert(sender);
      if (const auto follower = followers_.find(sender);
          follower != followers_.end() && message.stamp.first == term_) {
        handle_acknowledgment(follower->second, message.stamp.second);
      }
      break;
    case Kind::kVoteRequest:
      handle_vote_request(sender, message.stamp);
      break;
    case Kind::kVoteGranted:
      if (role_ == Role::kCandidate && contains(voters_, sender) && !contains(received_votes_, sender)) {
        received_votes_.push_back(sender);
        count_votes();
      }
      break;
    case Kind::kHandOver:
      // The other voters enter the next term too, so that they wait for its election.
      if (contains(message.voters, context_.self) && contains(voters_, context_.self)) {
        start_election();
      } else {
        observe_term(term_ + 1);
      }
      break;
    case Kind::kLeaseRequest:
      grant_lease(sender, message);
      break;
    case Kind::kLeaseGranted:
      lessor_ = sender;
      held_lease_end_ = message.request_time;
      break;
  }
}

void Replica::handle_vote_request(Incarnation candidate, Stamp stamp) {
  if (stamp < stamp_) {
    send_message(candidate, {Kind::kAppendReply});
    return;
  }
  // On slow paths, candidates start before they hear of each other. Only this node has counted its own vote,
  // so it can give that to a better candidate.
  if (role_ == Role::kCandidate &&
      (stamp > stamp_ || std::ranges::find(voters_, candidate) < std::ranges::find(voters_, context_.self))) {
    step_down();
    voted_for_ = candidate;
  }
  if (voted_for_ != 0 && voted_for_ != candidate) return;
  voted_for_ = candidate;
  send_message(candidate, {Kind::kVoteGranted});
}

void Replica::grant_lease(Incarnation sender, const ReplicaMessage& request) {
  if (role_ != Role::kLeader || !is_paired_ || !contains(voters_, sender)) return;
  lessee_ = sender;
  const Duration lease = std::min(kTakeoverLease, context_.lease_duration / 2);
  granted_lease_end_ = context_.now + lease + lease / kClockDriftDivisor;
  send_message(sender, {.kind = Kind::kLeaseGranted, .request_time = request.request_time + lease});
}

void Replica::request_lease() {
  if (!is_paired_ || role_ != Role::kFollower || !contains(voters_, context_.self) ||
      !context_.has_reached(next_lease_request_))
    return;
  next_lease_request_ = context_.schedule_pass(kTakeoverRenewalInterval);
  for (const Incarnation voter : voters_) {
    if (voter != context_.self)
      send_message(voter, {.kind = Kind::kLeaseRequest, .request_time = context_.now});
  }
}

void Replica::handle_acknowledgment(Follower& follower, std::uint64_t index) const {
  if (index <= follower.acknowledged_index) return;
  follower.acknowledged_index = index;
  if (index < follower.sent_index || follower.send_time == kNever) return;
  const Duration round_trip_time = context_.now - std::exchange(follower.send_time, kNever);
  follower.retry_backoff.set_interval(2 * round_trip_time);
  // The quorum did not need a follower that lags, so its appends leave most of a slow link to other messages.
  const bool is_lagging = index < stamp_.second;
  follower.next_append =
      context_.now + (is_lagging ? std::min(2 * round_trip_time, kVoterTimeout) : Duration{});
}

void Replica::poll() {
  request_lease();
  for (auto& [node, follower] : followers_) {
    if (follower.acknowledged_index == stamp_.second) continue;
    if (!context_.has_reached(follower.next_append)) continue;
    follower.next_append =
        context_.schedule_pass(context_.random.add_jitter(follower.retry_backoff.take_interval()));
    follower.send_time = std::min(follower.send_time, context_.now);
    send_message(node, make_append(follower));
    follower.sent_index = stamp_.second;
    follower.sent_value = value_;
  }
}

ReplicaMessage Replica::make_append(const Follower& follower) const {
  if (follower.acknowledged_index >= value_index_) return {.kind = Kind::kAppend, .voters = voters_};
  // A retransmission has the whole value, since the follower's state is unknown.
  if (follower.sent_index == 0 || follower.acknowledged_index != follower.sent_index)
    return {.kind = Kind::kAppend, .voters = voters_, .value = value_};
  const auto [begin, base_begin] = std::ranges::mismatch(value_, follower.sent_value);
  const auto end = std::mismatch(value_.rbegin(), std::reverse_iterator(begin), follower.sent_value.rbegin(),
                                 std::reverse_iterator(base_begin))
                       .first.base();
  return {.kind = Kind::kPatch,
          .voters = voters_,
          .value = {begin, end},
          .base_index = follower.sent_index,
          .prefix_size = static_cast<std::uint32_t>(begin - value_.begin()),
          .suffix_size = static_cast<std::uint32_t>(value_.end() - end)};
}

void Replica::apply_patch(const ReplicaMessage& patch) {
  if (stamp_ != Stamp{term_, patch.base_index} || patch.stamp <= stamp_ ||
      std::uint64_t{patch.prefix_size} + patch.suffix_size > value_.size())
    return;
  const auto gap = value_.erase(value_.begin() + patch.prefix_size, value_.end() - patch.suffix_size);
  value_.insert(gap, patch.value.begin(), patch.value.end());
  value_.shrink_to_fit();
  stamp_ = patch.stamp;
  voters_ = patch.voters;
  is_paired_ = patch.is_paired;
  newer_voters_.clear();
  step_down();
  role_ = Role::kFollower;
}

void Replica::propose_value(Bytes value) {
  assert_invariant(role_ == Role::kLeader, "only a leader proposes a value");
  ++stamp_.second;
  if (value != value_) value_index_ = stamp_.second;
  value_ = std::move(value);
  context_.request_pass();
}

void Replica::set_paired(bool is_paired) {
  assert_invariant(voters_.size() == 2, "only a committee of two is paired");
  is_paired_ = is_paired;
  propose_value(value_);
}

void Replica::remove_exited_partner(Incarnation node, Instant exit_time) {
  if (node == context_.self || !contains(voters_, node) || !contains(voters_, context_.self)) return;
  if (node == lessee_) {
    remove_lessee();
  } else if (is_paired_ && (role_ == Role::kLeader || (node == lessor_ && exit_time < held_lease_end_))) {
    is_paired_ = false;
    found_committee(value_);
  }
}

void Replica::remove_silent_partner() {
  if (is_pair_leader() && !is_committed() && context_.has_reached(granted_lease_end_)) remove_lessee();
}

void Replica::remove_lessee() {
  is_paired_ = false;
  toggle_voter(lessee_);
}

void Replica::toggle_voter(Incarnation node) {
  assert_invariant(!is_paired_, "the voters of a paired committee do not change");
  lessee_ = 0;
  if (std::erase(voters_, node) == 0) {
    voters_.push_back(node);
    add_learner(node);
  } else {
    followers_.erase(node);
  }
  propose_value(value_);
}

void Replica::add_learner(Incarnation node) {
  followers_.try_emplace(node);
  context_.request_pass();
}

void Replica::dismiss_learner(Incarnation node) {
  followers_.erase(node);
  send_message(node, {.kind = Kind::kAppend, .voters = voters_, .value = value_, .is_dismissal = true});
  context_.request_pass();
}

Duration Replica::hand_over(Incarnation voter) {
  Duration delay{};
  for (const auto& [node, follower] : followers_) {
    if (has_caught_up(node))
      delay = std::max(delay, 2 * (follower.retry_backoff.get_interval() - kRetryInterval));
  }
  for (const auto& [node, follower] : followers_)
    send_message(node, {.kind = Kind::kHandOver, .voters = {voter}, .election_delay = delay});
  observe_term(term_ + 1);
  context_.request_pass();
  return delay;
}

bool Replica::is_committed() const {
  return role_ == Role::kLeader && has_majority([&](Incarnation voter) { return has_caught_up(voter); });
}

bool Replica::has_caught_up(Incarnation node) const {
  const auto follower = followers_.find(node);
  return node == context_.self ||
         (follower != followers_.end() && follower->second.acknowledged_index == stamp_.second);
}

void Replica::send_message(Incarnation receiver, ReplicaMessage message) {
  message.term = term_;
  message.stamp = stamp_;
  message.is_paired = is_paired_;
  outbox_.emplace_back(receiver, std::move(message));
}

}  // namespace vento

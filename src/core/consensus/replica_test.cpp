#include "consensus/replica.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>

namespace vento {
namespace {

/// Replicas on a network that loses, reorders and duplicates messages. Each proposal appends a byte to the
/// value, so the committed values must be prefixes of each other.
class Committee {
 public:
  struct Member {
    explicit Member(std::uint8_t number) : context({}, kDefaultGroupSizes, 300s, {number}) {}

    Context context;
    Replica replica{context};
    bool is_paused = false;
  };

  explicit Committee(std::uint64_t seed) : random_(seed), members_(3 + seed % 5) {
    for (auto& member : members_) member.emplace(++start_count_);
    members_[0]->replica.found_committee({0});
  }

  void run_faulty_step() {
    auto& member = draw_member();
    const auto choice = random_.draw_below(1000);
    if (choice < 1) {
      if (random_.draw_below(10) == 0) member.emplace(++start_count_);
    } else if (choice < 15) {
      member->is_paused = choice < 4;
    } else if (choice < 22) {
      if (contains(member->replica.get_voters(), member->context.self)) member->replica.start_election();
    } else if (choice < 350) {
      if (member->replica.is_committed()) act_as_leader(*member);
      poll_member(*member, 100ms);
    } else if (!messages_.empty()) {
      std::swap(messages_[random_.draw_below(messages_.size())], messages_.back());
      const Member* receiver = find_member(messages_.back().receiver);
      if (receiver != nullptr && receiver->is_paused) return;
      if (random_.draw_below(10) != 0) deliver_message(messages_.back());
      if (random_.draw_below(10) != 0) messages_.pop_back();
    }
    check_member(*member);
  }

  /// Delivers every message, in order, until the replicas are idle.
  void run_reliably() {
    for (int round = 0; round < 10; ++round) {
      for (auto& member : members_) poll_member(*member, kMaxRetryInterval);
      for (const Message& message : std::exchange(messages_, {})) deliver_message(message);
    }
  }

  Replica& get_replica(std::size_t index) { return members_[index]->replica; }
  Incarnation get_id(std::size_t index) { return members_[index]->context.self; }
  void set_paused(std::size_t index, bool is_paused) { members_[index]->is_paused = is_paused; }

  Bytes committed_value;
  std::map<std::uint64_t, Incarnation> leaders;

 private:
  struct Message {
    Incarnation sender = 0;
    Incarnation receiver = 0;
    ReplicaMessage body;
  };

  std::optional<Member>& draw_member() { return members_[random_.draw_below(members_.size())]; }

  Member* find_member(Incarnation id) {
    const auto found =
        std::ranges::find(members_, id, [](const auto& member) { return member->context.self; });
    return found == members_.end() ? nullptr : &**found;
  }

  void act_as_leader(Member& leader) {
    Replica& replica = leader.replica;
    const Incarnation other = draw_member()->context.self;
    const bool is_voter = contains(replica.get_voters(), other);
    const auto choice = random_.draw_below(20);
    const Incarnation voter = replica.get_voters()[random_.draw_below(replica.get_voters().size())];
    if (find_member(voter) == nullptr) {
      replica.toggle_voter(voter);
    } else if (choice < 8 || other == leader.context.self) {
      Bytes value = replica.get_value();
      value.push_back(random_.draw_below(256));
      replica.propose_value(value);
    } else if (choice < 17) {
      replica.toggle_voter(other);
    } else if (is_voter) {
      if (choice == 17) replica.hand_over(other);
    } else if (replica.has_follower(other)) {
      replica.dismiss_learner(other);
    } else {
      replica.add_learner(other);
    }
  }

  void poll_member(Member& member, Duration elapsed) {
    member.context.now += elapsed;
    if (member.is_paused) return;
    member.replica.poll();
    for (auto& [receiver, body] : member.replica.take_messages()) {
      messages_.push_back({member.context.self, receiver, std::move(body)});
    }
  }

  void deliver_message(const Message& message) {
    Member* receiver = find_member(message.receiver);
    if (receiver == nullptr || receiver->is_paused) return;
    receiver->replica.handle_message(message.sender, message.body);
    check_member(*receiver);
  }

  void check_member(const Member& member) {
    const Replica& replica = member.replica;
    if (replica.get_role() != Replica::Role::kLeader) return;
    ASSERT_EQ(leaders.try_emplace(replica.get_term(), member.context.self).first->second, member.context.self)
        << "term " << replica.get_term() << " has two leaders";
    if (!replica.is_committed()) return;
    const Bytes& value = replica.get_value();
    const auto [known_end, new_end] = std::ranges::mismatch(committed_value, value);
    ASSERT_TRUE(known_end == committed_value.end() || new_end == value.end()) << "committed values diverge";
    committed_value.insert(committed_value.end(), new_end, value.end());
  }

  Random random_;
  std::vector<std::optional<Member>> members_;
  std::vector<Message> messages_;
  std::uint8_t start_count_ = 0;
};

TEST(Replica, CommitsOneHistoryUnderFaultsAndMembershipChanges) {
  constexpr std::uint64_t kSeedCount = 200;
  std::size_t commit_count = 0;
  std::size_t term_count = 0;
  for (std::uint64_t seed = 0; seed < kSeedCount; ++seed) {
    Committee committee(seed);
    for (int step = 0; step < 20000 && !HasFailure(); ++step) committee.run_faulty_step();
    ASSERT_FALSE(HasFailure()) << "seed " << seed;
    commit_count += committee.committed_value.size();
    term_count += committee.leaders.size();
  }
  EXPECT_GT(commit_count, 10 * kSeedCount);
  EXPECT_GT(term_count, 3 * kSeedCount);
}

class ThreeVoters : public testing::Test, public Committee {
 public:
  ThreeVoters() : Committee(0) {
    for (const std::size_t index : {1, 2}) {
      leader.toggle_voter(get_id(index));
      run_reliably();
    }
  }

  Replica& leader = get_replica(0);
};

TEST_F(ThreeVoters, VoterThatMissedACommitLosesTheElection) {
  set_paused(2, true);
  leader.propose_value({0, 1});
  run_reliably();
  ASSERT_TRUE(leader.is_committed());

  set_paused(0, true);
  set_paused(2, false);
  get_replica(2).start_election();
  run_reliably();
  EXPECT_EQ(get_replica(2).get_role(), Replica::Role::kCandidate);
  EXPECT_FALSE(get_replica(2).may_get_vote(get_id(1)));

  get_replica(1).start_election();
  run_reliably();
  EXPECT_TRUE(get_replica(1).is_committed());
  EXPECT_EQ(get_replica(2).get_value(), (Bytes{0, 1}));
  EXPECT_TRUE(get_replica(2).may_get_vote(get_id(1)));
}

// A renewal is a round with an unchanged value.
TEST_F(ThreeVoters, DeposedLeaderCannotConfirmAnUnchangedValue) {
  set_paused(0, true);
  get_replica(1).start_election();
  run_reliably();

  set_paused(0, false);
  set_paused(1, true);
  leader.propose_value(leader.get_value());
  EXPECT_FALSE(leader.is_committed());
  run_reliably();
  EXPECT_EQ(leader.get_role(), Replica::Role::kFollower);
}

TEST_F(ThreeVoters, HandOverElectsTheSuccessorWhichThenSendsNothing) {
  leader.hand_over(get_id(2));
  run_reliably();
  EXPECT_TRUE(get_replica(2).is_committed());
  get_replica(2).poll();
  EXPECT_TRUE(get_replica(2).take_messages().empty());
}

class PairTest : public testing::Test {
 public:
  PairTest() {
    leader.found_committee({1});
    leader.toggle_voter(follower_context.self);
    exchange_messages();
    leader.set_paired(true);
    exchange_messages();
    exchange_messages();
  }

  void exchange_messages() {
    leader.poll();
    follower.poll();
    for (int round = 0; round < 2; ++round) {
      for (const auto& [node, message] : leader.take_messages())
        follower.handle_message(leader_context.self, message);
      for (const auto& [node, message] : follower.take_messages())
        leader.handle_message(follower_context.self, message);
    }
  }

  Context leader_context{Instant(1h), kDefaultGroupSizes, 300s, {1}};
  Context follower_context{Instant(2h), kDefaultGroupSizes, 300s, {2}};
  Replica leader{leader_context};
  Replica follower{follower_context};
};

TEST_F(PairTest, LeaderCommitsAloneOnlyAfterTheTakeoverLease) {
  leader.propose_value({2});
  leader_context.now += Replica::kTakeoverLease;
  leader.remove_silent_partner();
  EXPECT_FALSE(leader.is_committed());
  leader_context.now += Replica::kTakeoverLease / kClockDriftDivisor;
  leader.remove_silent_partner();
  EXPECT_TRUE(leader.is_committed());
}

TEST_F(PairTest, FollowerTakesOverOnlyFromALeaderThatExitedWithinTheLease) {
  const Instant lease_end = follower_context.now + Replica::kTakeoverLease;
  follower_context.now += 2 * Replica::kTakeoverLease;
  follower.remove_silent_partner();
  follower.remove_exited_partner(leader_context.self, lease_end);
  EXPECT_FALSE(follower.is_committed());
  follower.remove_exited_partner(leader_context.self, lease_end - 1ms);
  EXPECT_TRUE(follower.is_committed());
}

TEST_F(PairTest, SimultaneousCandidatesElectOneInTheSameTerm) {
  leader.start_election();
  follower.start_election();
  const std::uint64_t term = leader.get_term();
  exchange_messages();
  EXPECT_EQ(leader.get_role(), Replica::Role::kLeader);
  EXPECT_EQ(follower.get_role(), Replica::Role::kFollower);
  EXPECT_EQ(leader.get_term(), term);
}

TEST(Replica, SendsOnlyTheChangedBytesAndTheWholeValueAfterALoss) {
  Context leader_context{Instant(1h), {4, 4, 4, 4, 4, 4}, 300s, {1}};
  Context follower_context{Instant(1h), {4, 4, 4, 4, 4, 4}, 300s, {2}};
  Replica leader(leader_context);
  Replica follower(follower_context);
  const auto deliver_append = [&] {
    leader.poll();
    const ReplicaMessage append = leader.take_messages().at(0).second;
    for (int copy = 0; copy < 2; ++copy) follower.handle_message(leader_context.self, append);
    leader.handle_message(follower_context.self, follower.take_messages().at(0).second);
    EXPECT_EQ(follower.get_value(), leader.get_value());
    return append.value.size();
  };
  Bytes value(500);
  leader.found_committee(value);
  leader.add_learner(follower_context.self);
  EXPECT_EQ(deliver_append(), value.size());
  Random random(1);
  for (int round = 0; round < 200; ++round) {
    const auto position = value.begin() + static_cast<int>(random.draw_below(value.size() - 2));
    value.insert(value.erase(position, position + round % 3), random.draw_below(3), round % 2);
    leader.propose_value(value);
    EXPECT_LE(deliver_append(), 2U);
  }
  value.push_back(7);
  leader.propose_value(value);
  leader.poll();
  leader.take_messages();
  leader_context.now += 2 * kMaxRetryInterval;
  EXPECT_EQ(deliver_append(), value.size());
}

}  // namespace
}  // namespace vento

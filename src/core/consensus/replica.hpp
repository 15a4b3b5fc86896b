// One voter's copy of a small replicated value: Raft with a log of one entry.
//
// The leader proposes a whole new state, stamped (term, index), once the previous one is committed. A
// proposal adds or removes at most one voter, and a new leader first commits the state that it has under its
// own term. Nothing is stored on disk: a restarted daemon is a new incarnation and never votes as its former
// self.
#pragma once

#include <map>
#include <set>

#include "protocol/context.hpp"
#include "wire/codec.hpp"

namespace vento {

/// The term in which a state was proposed, and its index.
using Stamp = std::pair<std::uint64_t, std::uint64_t>;

struct ReplicaMessage {
  enum class Kind : std::uint8_t {
    kAppend,
    kAppendReply,
    kVoteRequest,
    kVoteGranted,
    kHandOver,
    kPatch,
    kLeaseRequest,  ///< See Replica::kTakeoverLease.
    kLeaseGranted,
  };

  Kind kind{};
  std::uint64_t term = 0;
  /// The sender's newest state.
  Stamp stamp;
  std::vector<Incarnation> voters;
  /// Empty if the receiver has acknowledged the same value.
  Bytes value;
  /// The receiver is neither a voter nor about to become one.
  bool is_dismissal = false;
  /// kPatch is an append whose `value` omits the first and last bytes that it shares with the state
  /// `base_index` of the same term.
  std::uint64_t base_index = 0;
  std::uint32_t prefix_size = 0;
  std::uint32_t suffix_size = 0;
  /// For kHandOver: by how much slow paths may delay the election of the successor.
  Duration election_delay{};
  /// Part of the state, like `voters`. See Replica::set_paired.
  bool is_paired = false;
  /// When the kLeaseRequest was sent, on the follower's clock. kLeaseGranted adds the length of the lease.
  Instant request_time{};

  [[nodiscard]] bool is_valid() const { return voters.size() <= kMaxVoters; }
  VENTO_FIELDS(kind, term, stamp.first, stamp.second, voters, value, is_dismissal, base_index, prefix_size,
               suffix_size, election_delay, is_paired, request_time)
};

class Replica {
 public:
  enum class Role : std::uint8_t {
    kDismissed,  ///< Only answers, so that it never contradicts an earlier vote.
    kFollower,   ///< A voter, or a learner that is catching up to become one.
    kCandidate,
    kLeader,
  };

  /// The leader of a pair commits nothing without its follower for this long after each kLeaseRequest. The
  /// follower therefore has every committed state of a leader that exits within that time. A leader grants
  /// at most half of its own address lease, which it cannot renew meanwhile.
  static constexpr Duration kTakeoverLease = 8s;
  static constexpr Duration kTakeoverRenewalInterval = 1s;

  explicit Replica(Context& context) : context_(context) {}

  /// Starts a new replicated value with this node as its only voter.
  void found_committee(Bytes value);
  void start_election();
  /// Makes this node the only voter if it is paired with `node`, and `node` cannot have committed alone. The
  /// caller has proof that `node` exited before `exit_time`.
  void remove_exited_partner(Incarnation node, Instant exit_time);
  /// Makes this leader the only voter if its partner delays a commit, and the takeover lease has expired.
  void remove_silent_partner();
  /// Reports a term that was learned outside the consensus messages.
  void observe_term(std::uint64_t term);
  /// Gives up leadership or candidacy.
  void step_down();
  void handle_message(Incarnation sender, const ReplicaMessage& message);
  /// Retransmits, and renews the takeover lease.
  void poll();
  std::vector<std::pair<Incarnation, ReplicaMessage>> take_messages() { return std::exchange(outbox_, {}); }

  // These six require is_committed(). `value` is never empty.
  void propose_value(Bytes value);
  /// Adds `node` to the voters, or removes it if it is one. `node` is not the leader. Requires !is_paired().
  void toggle_voter(Incarnation node);
  /// A paired committee has two voters, and gets no other before both have stored that it is unpaired or one
  /// has removed the other.
  void set_paired(bool is_paired);
  void add_learner(Incarnation node);
  void dismiss_learner(Incarnation node);
  /// Returns ReplicaMessage::election_delay.
  Duration hand_over(Incarnation voter);

  /// Returns whether this node leads and a majority has its newest state.
  [[nodiscard]] bool is_committed() const;
  [[nodiscard]] bool has_caught_up(Incarnation node) const;
  [[nodiscard]] bool has_follower(Incarnation node) const { return followers_.contains(node); }
  /// Returns false if `voter` has a newer state, and so will not elect this node.
  [[nodiscard]] bool may_get_vote(Incarnation voter) const { return !newer_voters_.contains(voter); }
  [[nodiscard]] bool is_paired() const { return is_paired_; }
  /// Returns whether this node leads a pair, and so needs no other voter once the takeover lease has expired.
  [[nodiscard]] bool is_pair_leader() const { return lessee_ != 0; }
  [[nodiscard]] Role get_role() const { return role_; }
  [[nodiscard]] std::uint64_t get_term() const { return term_; }
  [[nodiscard]] const Bytes& get_value() const { return value_; }
  [[nodiscard]] const std::vector<Incarnation>& get_voters() const { return voters_; }

  template <typename Predicate>
  [[nodiscard]] bool has_majority(Predicate predicate) const {
    return 2 * static_cast<std::size_t>(std::ranges::count_if(voters_, predicate)) > voters_.size();
  }

 private:
  struct Follower {
    std::uint64_t acknowledged_index = 0;
    /// One append is in flight at a time, so a slow follower gets only the newest state.
    std::uint64_t sent_index = 0;
    Bytes sent_value;
    /// When the oldest unanswered append was sent.
    Instant send_time = kNever;
    Instant next_append{};
    /// Follows the round-trip time, and doubles with each unanswered append.
    Backoff retry_backoff{kRetryInterval, kMaxAppendInterval};
  };

  void count_votes();
  void handle_vote_request(Incarnation candidate, Stamp stamp);
  void remove_lessee();
  void grant_lease(Incarnation sender, const ReplicaMessage& request);
  void request_lease();
  void apply_patch(const ReplicaMessage& patch);
  [[nodiscard]] ReplicaMessage make_append(const Follower& follower) const;
  void handle_acknowledgment(Follower& follower, std::uint64_t index) const;
  void send_message(Incarnation receiver, ReplicaMessage message);

  Context& context_;
  Role role_ = Role::kDismissed;
  std::uint64_t term_ = 0;
  Incarnation voted_for_ = 0;
  Stamp stamp_;
  std::vector<Incarnation> voters_;
  bool is_paired_ = false;
  /// The other voter, once this leader has granted it a takeover lease in this term. Otherwise 0.
  Incarnation lessee_ = 0;
  /// The end of all takeover leases that this node has granted.
  Instant granted_lease_end_{};
  /// The leader and the end of the takeover lease that this node holds.
  Incarnation lessor_ = 0;
  Instant held_lease_end_{};
  Instant next_lease_request_{};
  Bytes value_;
  std::vector<Incarnation> received_votes_;
  /// The voters that are known to have a stamp above stamp_.
  std::set<Incarnation> newer_voters_;
  /// The first index of this term at which the value was value_.
  std::uint64_t value_index_ = 0;
  std::map<Incarnation, Follower> followers_;
  std::vector<std::pair<Incarnation, ReplicaMessage>> outbox_;
};

}  // namespace vento

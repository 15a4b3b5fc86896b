// Connects one replica to its group. Voters are destinations in the group's scope, so the route map is the
// failure detector and an idle committee sends nothing. The map only decides when to try; Replica keeps it
// safe.
#pragma once

#include "consensus/replica.hpp"
#include "group/relay.hpp"

namespace vento {

struct ConsensusMessage {
  static constexpr MessageType kType = MessageType::kConsensus;
  GroupId group = 0;
  ReplicaMessage body;

  [[nodiscard]] std::uint64_t get_subject() const { return group + static_cast<std::uint64_t>(body.kind); }
  VENTO_FIELDS(group, body)
};

class CommitteeMember {
 public:
  CommitteeMember(Context& context, GroupSet& groups, Relay& relay, GroupId group)
      : context_(context), groups_(groups), relay_(relay), group_(group), replica_(context) {}

  void handle_message(const ReplicaMessage& message, const Path& return_path);
  /// Sets the path to a node that is not a destination yet.
  void set_path(const Path& path) { paths_[path.back()] = path; }
  void poll(bool is_shutting_down);

  Replica& get_replica() { return replica_; }
  [[nodiscard]] const Replica& get_replica() const { return replica_; }
  /// Returns whether the node is a voter or learner of a group that it is a member of.
  [[nodiscard]] bool is_active() const { return is_active_; }
  /// Returns whether the node has committed in its own term and has routes to a majority.
  [[nodiscard]] bool is_coordinator() const { return is_coordinator_; }
  /// Returns whether the member has been inactive for so long that it may be forgotten.
  [[nodiscard]] bool has_expired() const { return inactivity_timer_.has_lasted(context_, kReplicaRetention); }
  /// Passes the coordinator role to `successor`, in a group that has `node_count` nodes.
  void hand_over(Incarnation successor, std::uint32_t node_count) {
    hand_over_node_count_ = node_count;
    hand_over_delay_ = replica_.hand_over(successor);
  }
  /// Returns whether the group had `node_count` nodes when this node last passed the role on.
  [[nodiscard]] bool has_handed_over(std::uint32_t node_count) const {
    return hand_over_node_count_ == node_count;
  }

 private:
  void poll_election(const RouteScope& routes, bool has_quorum);
  void send_messages(const RouteScope* routes, bool is_shutting_down);

  Context& context_;
  GroupSet& groups_;
  Relay& relay_;
  GroupId group_;
  Replica replica_;
  std::map<Incarnation, Path> paths_;
  ConditionTimer election_timer_;
  ConditionTimer suspicion_timer_;
  ConditionTimer inactivity_timer_;
  std::uint64_t observed_term_ = 0;
  std::uint64_t committed_term_ = 0;
  /// When the term began, or this node last led with everything committed.
  Instant last_quorum_time_{};
  /// Added to the election delay; grows with each term that had no coordinator.
  Duration election_backoff_{};
  /// The backoff of the first such term. It stays high after a slow election, or no hand-over would succeed.
  Duration initial_backoff_ = kVoterTimeout;
  /// Added too, from a hand-over until the next coordinator. An earlier candidate would defeat the successor.
  Duration hand_over_delay_{};
  std::optional<std::uint32_t> hand_over_node_count_;
  bool is_active_ = true;
  bool is_coordinator_ = false;
};

}  // namespace vento

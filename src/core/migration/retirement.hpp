// Ends the memberships that a node keeps only for the connectivity of a group, on fresh evidence.
//
//   kNeeded    The node adds a penalty to the anchor route, so its peers avoid it wherever they can. When
//              all of them do, the map suggests that the identity is redundant.
//   kRetiring  The node is marked and relays no probe. Its own probes follow each peer's path towards the
//              anchor, up to the first node on all of them. A new peer voids the attempt, and so does the
//              probe of a node with a lower ID.
//   kRerouting All probes returned, or there is only one peer. The node advertises a high cost, inside the
//              group and for the group. It leaves once no peer routes via it and its neighbors have
//              acknowledged its new route to the group.
//
// Marking precedes probing, so of two identities that are each other's only bypass at most one retires.
#pragma once

#include <functional>

#include "group/services.hpp"

namespace vento {

/// Travels one hop at a time, because every node on the path has to accept it.
struct Probe {
  static constexpr MessageType kType = MessageType::kProbe;
  GroupId group = 0;
  std::uint64_t nonce = 0;
  Path remaining_path;
  /// From the sender of this hop, inclusive, back to the prober.
  Path return_path;
  /// An identity that entered its part of the group more recently refuses the probe. It could become a detour
  /// through a loss that the prober bridges.
  Duration min_member_age{};

  [[nodiscard]] bool is_valid() const {
    return !return_path.empty() && return_path.size() <= kMaxPathLength + 1;
  }
  /// A probe replaces that of an earlier attempt along the same path.
  [[nodiscard]] std::uint64_t get_subject() const {
    std::uint64_t subject = group;
    for (const Incarnation node : return_path) subject = 31 * subject + node;
    return subject;
  }
  VENTO_FIELDS(group, nonce, remaining_path, return_path, min_member_age)
};

struct ProbeReply {
  static constexpr MessageType kType = MessageType::kProbeReply;
  GroupId group = 0;
  std::uint64_t nonce = 0;
  bool has_arrived = false;
  /// That of the probe, so that the replies of attempts that timed out do not pile up. Not on the wire.
  std::uint64_t subject = 0;

  [[nodiscard]] std::uint64_t get_subject() const { return subject; }
  VENTO_FIELDS(group, nonce, has_arrived)
};

class Retirement {
 public:
  enum class State : std::uint8_t { kNeeded, kRetiring, kRerouting };

  /// The node cannot leave a group for which `is_committee_member` returns true.
  Retirement(const Services& services, std::function<bool(GroupId)> is_committee_member);

  void poll();
  [[nodiscard]] State get_state(GroupId group) const;

 private:
  struct Identity {
    State state = State::kNeeded;
    /// Random, so that the peers of two parallel identities all choose the same one.
    std::uint32_t anchor_penalty = 0;
    /// Applies in kRerouting. After a timeout it exceeds the cost of the bypass.
    std::uint32_t transit_penalty = kReroutePenalty;
    /// The peers, with their handles, when the attempt began.
    std::map<NeighborId, std::uint32_t> peers;
    std::set<std::uint64_t> pending_nonces;
    /// In kNeeded, the end of a backoff; otherwise the timeout.
    Instant deadline{};
    /// From this time the penalty is raised briefly, to reveal bypasses through other identities.
    Instant solicit_time{};
    Duration retry_interval = kRetryInterval / 2;
    Backoff solicit_backoff{kMinSolicitInterval, kMaxSolicitInterval};
    /// Doubles with each timeout, or a congested link would make every reply arrive too late.
    int timeout_factor = 1;
    ConditionTimer empty_timer;
  };

  void handle_probe(Probe probe);
  void handle_reply(const ProbeReply& reply);
  /// Returns whether the node may leave `group` now.
  bool poll_identity(Membership& group, Identity& identity);
  /// `state` is kRetiring or kRerouting.
  void enter_state(const Membership& group, Identity& identity, State state);
  void start_probes(const Membership& group, Identity& identity);
  [[nodiscard]] std::uint32_t get_anchor_penalty(const Membership& group, Identity& identity);
  void cancel_attempt(Identity& identity);
  void set_rerouting(Membership& group, bool is_rerouting);

  Context& context_;
  const DaemonState& daemon_;
  GroupSet& groups_;
  Relay& relay_;
  std::function<bool(GroupId)> is_committee_member_;
  std::map<GroupId, Identity> identities_;
};

}  // namespace vento

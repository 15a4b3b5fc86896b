// Acknowledged floods (the echo algorithm), inside a group or among the nodes that route a network.
//
// A wave leaves a node only after all its pending views and routes for that neighbor, and a host sends
// packets only after updating the kernel. A completed wave therefore proves that every connected member has
// applied what the initiator knew when it started the wave. It passes RouteScope::Peer::background, and the
// routes that a merge defers; Confirm waits for its route explicitly.
//
// An announcement does not wait for stubs: see is_paused.
//
// A wave does not wait for a silent neighbor that has been suspect for kWaveSuspicionTimeout. It reaches that
// node over any other link. In a large group, some link is always between its failure and the end of its
// adjacency. A result that allows a removal is then *provisional*. A final one follows once
// the neighbor has answered or is lost.
//
// A wave that exceeds a memory limit fails, at once or by its timeout. No limit makes it succeed.
#pragma once

#include <boost/container/flat_set.hpp>

#include <deque>
#include <set>

#include "group/group_set.hpp"
#include "protocol/daemon_state.hpp"
#include "routing/selected_route.hpp"

namespace vento {

using WaveId = std::uint64_t;

enum class WaveKind : std::uint8_t {
  kBarrier,  ///< Each member first becomes ready in `required_group` and the groups above it.
  kSurvey,   ///< Collects the adjacent groups of the same level and network.
  kSwitch,   ///< A barrier that each member answers only after it has updated its correspondents.
  /// Has no group. Each node that has admitted the old network first gets a route to the new one.
  kNetworkChange,
  /// Tells the same nodes that a kNetworkChange wave has completed.
  kNetworkConfirmed,
  /// Travels one hop, from a node that admitted the old network after the kNetworkChange wave had passed.
  kNetworkNotice,
  // Value 6 is reserved.
  /// Counts the holders that are connected without a detour.
  kCount = 7,
};

/// An adjacent group, and a child of the surveyed group that could move there.
struct Contact {
  GroupId group = 0;
  std::uint16_t free_slot_count = 0;
  /// Leads to a member of `group`.
  Path path;
  HolderId child = 0;
  /// The first `child_distance` nodes of `path` lead to a member of `child`.
  std::uint8_t child_distance = 0;
  /// The move would probably leave a connectivity identity.
  bool needs_identity = false;
  /// The last link of `path` is slow, so a move would put it inside a group.
  bool is_slow = false;

  [[nodiscard]] bool is_valid() const {
    return child_distance <= path.size() && path.size() <= kMaxPathLength;
  }
  VENTO_FIELDS(group, free_slot_count, path, child, child_distance, needs_identity, is_slow)
};

struct WaveRequest {
  WaveId id = 0;
  GroupId group = 0;
  WaveKind kind{};
  GroupId required_group = 0;

  /// If set, each member also waits until its route to `position` of `required_group` leads to this holder.
  HolderId holder = 0;
  Position position = 0;
  NetworkChange change;
  /// For kCount.
  Duration age{};
  /// A stub forwards by its default hops whether or not it has applied the wave, so none is asked.
  bool skips_stubs = false;
  /// In a merge. The mover's members reach the destination by the route to its network, so they answer
  /// without the routes of `required_group`.
  bool is_merge = false;

  VENTO_FIELDS(id, group, kind, required_group, holder, position, change.old_network, change.new_network, age,
               kReservedField, kReservedField, skips_stubs, is_merge)
};

struct WaveResult {
  WaveId id = 0;
  /// A link failed or the wave timed out, so some members may have been missed.
  bool has_failed = false;
  std::vector<Contact> contacts;
  /// For kSwitch: a member has had a locator for longer than kStartupPeriod, so it may have correspondents.
  bool has_established_member = false;
  /// For kCount: the members that are holders, and those that have been for WaveRequest::age.
  std::uint32_t holder_count = 0;
  std::uint32_t former_holder_count = 0;
  /// The other holders, except members that have restarted.
  std::uint32_t joiner_count = 0;
  /// Some node has not applied the wave yet, and a second result follows.
  bool is_provisional = false;
  /// Not on the wire. The result is sent only once these routes are installed.
  std::optional<ConfirmedRoutes> routes;

  VENTO_FIELDS(id, has_failed, contacts, has_established_member, kReservedField, holder_count,
               former_holder_count, joiner_count, is_provisional)
};

struct WaveBatch {
  std::vector<WaveRequest> requests;
  std::vector<WaveResult> results;
};

class Waves {
 public:
  /// `own_summary` is what this node currently tells its neighbors.
  Waves(Context& context, const DaemonState& daemon, LinkLayer& links, GroupSet& groups,
        const NodeSummary& own_summary)
      : context_(context), daemon_(daemon), links_(links), groups_(groups), own_summary_(own_summary) {}

  /// Ignores `request.id`.
  WaveId start_wave(WaveRequest request);
  WaveId start_wave(GroupId group, WaveKind kind, GroupId required_group = 0);
  WaveId start_wave(WaveKind kind, NetworkChange change);
  WaveId start_count(GroupId group, Instant baseline_time);
  /// Every wave has a final result within kWaveTimeout. Call again after a provisional one.
  std::optional<WaveResult> take_result(WaveId id);
  /// Returns whether this node accepts a further wave that another node requests.
  [[nodiscard]] bool has_capacity() const {
    return waves_.size() < kMaxQueueLength && seen_ids_.size() < kMaxRecentWaves;
  }

  void handle_batch(NeighborId neighbor, WaveBatch batch);
  /// Ends the wait of an announcement for `neighbor`, if that is a stub. Call when it is sent `request`
  /// together with the view of that group, which brings the views above it.
  void pause_stub(NeighborId neighbor, const WaveRequest& request);
  /// Returns whether no message may go to the stub `neighbor`. The view of the switch must not reach it
  /// before its answer to the announcement, which brings the permit for its new locator. The routes of the
  /// new parent wait for that view, so that a hub serves its routers first.
  [[nodiscard]] bool is_paused(NeighborId neighbor) const { return paused_stubs_.contains(neighbor); }
  /// Returns whether a neighbor's announcement of a merge has been waiting here for less than kRetryInterval.
  /// The limit is for members with version 0.3.0, which answer only once they have the new routes.
  [[nodiscard]] bool is_relaying_merge() const;
  /// Returns at most what fits in one message.
  WaveBatch take_batch(NeighborId neighbor);

  /// Repeats the recent changes of network to `neighbor`, which may have been cut off or not running.
  void add_neighbor(NeighborId neighbor);
  /// Call for each summary of `neighbor`, with its network.
  void observe_network(NeighborId neighbor, NetworkRank network) {
    first_networks_.try_emplace(neighbor, network.node_count >= kSmallNetworkSize ? network.id : 0);
  }
  void remove_neighbor(NeighborId neighbor);
  void set_suspect(NeighborId neighbor, bool is_suspect);
  /// This node answers a kSwitch wave no earlier than `earliest_switch_answer`.
  void poll(Instant earliest_switch_answer = {});

 private:
  using NeighborSet = boost::container::flat_set<NeighborId>;

  struct Wave {
    WaveRequest request;
    /// 0 at the initiator.
    NeighborId parent = 0;
    Instant deadline;
    bool is_forwarded = false;
    /// Before forwarding, the neighbors that have the wave already; afterwards, those yet to answer.
    NeighborSet neighbors;
    WaveResult result;
    /// The share of `result` in `partial_result_size_`.
    std::size_t result_size = 0;
    /// The neighbors that only the final result waits for.
    NeighborSet late_neighbors;
    bool has_provisional_result = false;
  };

  struct PausedStub {
    /// The announcement, or 0 once the stub has answered.
    WaveId wave = 0;
    Instant start_time;
  };

  struct Outbox {
    WaveBatch batch;
    /// The memory of the records in `batch`, in bytes.
    std::size_t size = 0;
  };

  /// Returns whether this node has the groups and the route that `request` requires.
  [[nodiscard]] bool is_ready(const WaveRequest& request) const;
  [[nodiscard]] bool can_answer_announcement(const Wave& wave) const;
  /// Applies a wave that has no group, and forwards it once this node has the route.
  void poll_network_wave(Wave& wave);
  /// Returns whether `neighbor` was in the large new network before it got its only route to the old one from
  /// this member of that.
  [[nodiscard]] bool ends_network_change(NeighborId neighbor, NetworkChange change) const;
  void forward_to_peers(Wave& wave, const RouteScope& scope, const NeighborSet& senders, bool skips_stubs);
  void resume_stubs();
  void forward_wave(Wave& wave);
  void skip_silent_neighbors(Wave& wave);
  /// Returns whether `neighbor`, which is suspect, is the only next hop to a child of some group.
  [[nodiscard]] bool is_only_next_hop(NeighborId neighbor) const;
  void send_provisional_result(Wave& wave);
  void send_result(NeighborId parent, WaveResult result);
  void finish_wave(Wave& wave);
  void add_local_contacts(const Membership& group, std::vector<Contact>& contacts);
  void merge_contact(std::vector<Contact>& contacts, Contact contact);
  /// Call after adding to the result of `wave`. Fails the wave if kMaxPartialResultSize is exceeded.
  void update_result_size(Wave& wave);
  /// Returns the outbox to which the caller adds a record of `size` bytes, or null if it is full.
  WaveBatch* reserve_outbox(NeighborId neighbor, std::size_t size);
  /// Returns false if the outbox is full.
  [[nodiscard]] bool enqueue_request(NeighborId neighbor, const WaveRequest& request);
  /// Drops `result` if the outbox is full. The wave then times out at `neighbor`.
  void enqueue_result(NeighborId neighbor, WaveResult result);

  Context& context_;
  const DaemonState& daemon_;
  LinkLayer& links_;
  GroupSet& groups_;
  const NodeSummary& own_summary_;
  std::map<WaveId, Wave> waves_;
  std::map<WaveId, WaveResult> results_;
  /// Waves seen recently, and the same in order of expiry.
  std::set<WaveId> seen_ids_;
  std::deque<std::pair<Instant, WaveId>> expiries_;
  /// Since when each suspect neighbor has been so.
  NeighborMap<Instant> suspicion_times_;
  NeighborMap<PausedStub> paused_stubs_;
  /// The network in the first summary of each neighbor if that was large, and otherwise 0.
  NeighborMap<NetworkId> first_networks_;
  std::map<NeighborId, Outbox> outboxes_;
  std::size_t total_outbox_size_ = 0;
  std::size_t partial_result_size_ = 0;
};

}  // namespace vento

// The routing-priority stream between two neighbors: summary, views, routes and waves, in that order.
//
// A lease deadline crosses a link on the receiver's clock. The sender converts it with a reading of that
// clock that it received earlier, so delay in either direction only shortens the lease.
#pragma once

#include "group/failure_hints.hpp"
#include "group/gateway_deferral.hpp"
#include "group/link_standby.hpp"
#include "group/neighbor_history.hpp"
#include "group/summary_change.hpp"
#include "group/waves.hpp"
#include "routing/permit_batch.hpp"

namespace vento {

struct GossipMessage {
  Instant clock{};
  std::optional<NodeSummary> summary;
  std::vector<GroupView> views;
  std::vector<ScopeUpdate> updates;
  WaveBatch waves;
  /// Those of the previous daemon of the receiver. Only in the first message.
  std::optional<FormerMemberships> former_memberships;
  std::optional<StandbyReport> standby;
  std::vector<FailureHint> hints;
  std::optional<PermitBatch> permits;
  /// With a summary. See GatewayDeferral.
  bool has_deferred_gateways = false;

  VENTO_FIELDS(clock, summary, views, updates, waves.requests, waves.results, former_memberships, standby,
               hints, permits, has_deferred_gateways)
};

class Gossip {
 public:
  Gossip(Context& context, const DaemonState& daemon, LinkLayer& links, GroupSet& groups)
      : context_(context),
        daemon_(daemon),
        links_(links),
        groups_(groups),
        waves_(context, daemon, links, groups, summary_) {}

  void add_neighbor(NeighborId neighbor);
  void remove_neighbor(NeighborId neighbor);
  void update_link_cost(NeighborId neighbor);
  /// Moves marginal links into and out of standby.
  void poll();
  /// Returns false if `bytes` is malformed.
  bool handle_message(NeighborId neighbor, ByteSpan bytes);
  /// Returns no bytes if `neighbor` is up to date.
  Bytes produce_message(NeighborId neighbor);
  /// Call after the last pass and before produce_message.
  void update_summary(const BootState& boot);

  Waves& get_waves() { return waves_; }
  FailureHints& get_hints() { return hints_; }

 private:
  struct NeighborState {
    /// Still to be sent.
    std::optional<FormerMemberships> former_memberships;
    Instant start_time{};
    /// No value if the neighbor has the current summary.
    std::optional<Urgency> summary_urgency = Urgency::kImmediate;
    /// The last summary had the group of find_offer as the only joinable one.
    bool has_offer = false;
    bool needs_clock = false;
    int partial_message_count = 0;
    Instant last_send_time{};
    /// The neighbor's clock showed at least `remote_time` when the local clock showed `local_time`.
    Instant remote_time{};
    Instant local_time = kNever;

    /// Returns a lower bound of the neighbor's clock.
    [[nodiscard]] Instant estimate_clock(Instant now, const NeighborInfo& info) const;
  };

  void begin_exchange(NeighborId neighbor);
  void end_exchange(NeighborId neighbor);
  void begin_epoch(NeighborId neighbor);
  void record_loss(NeighborId neighbor);
  /// Lists the groups of `lost` for a neighbor that has replaced it under another MAC address.
  void inform_successors(const NeighborInfo& lost);
  void update_leaf_link(NeighborId neighbor);
  void handle_summary(NeighborId neighbor, NodeSummary summary);
  /// Returns the group that JoinBacklog offers to `neighbor`, which may be a leaf while its summary is
  /// unknown.
  [[nodiscard]] std::optional<GroupId> find_offer(NeighborId neighbor) const;
  [[nodiscard]] NodeSummary make_summary(NeighborId neighbor) const;
  void request_summary(NeighborId neighbor, NeighborState& state, Urgency urgency);
  /// Replaces `summary_`, and tells the neighbors.
  void publish_summary(NodeSummary summary);
  [[nodiscard]] bool lacks_view(NeighborId neighbor) const;
  /// Returns whether the routes of the shared `group` wait for the end of a merge. See route_deferral.hpp.
  [[nodiscard]] bool is_deferred(NeighborId neighbor, const Membership& group) const;
  /// Returns whether `view` is the switch of a large merge, which is complete only with its last member.
  [[nodiscard]] bool is_merge_step(const GroupView& view) const;
  void update_busy_hub();
  /// Returns whether routes that were deferred are due before the end of the merge.
  [[nodiscard]] bool lacks_routes(NeighborId neighbor) const;
  /// Returns the sum of RouteScope::Peer::route_size over all scopes.
  [[nodiscard]] std::size_t get_route_size(NeighborId neighbor) const;
  /// Returns whether this node has rebooted next to many leaves, and has no slot yet. Until then only the
  /// voters among them get the routes of their groups, so that the elections do not queue behind the others.
  [[nodiscard]] bool is_returning_hub() const;
  /// Returns whether `neighbor` may be a leaf that waits in this node's backlog, and needs no routes yet.
  [[nodiscard]] bool is_queued_leaf(NeighborId neighbor) const;
  [[nodiscard]] bool is_voter(NeighborId neighbor) const;
  /// Appends one batch of routes. Returns false if some did not fit.
  bool collect_updates(NeighborId neighbor, std::vector<ScopeUpdate>& updates);
  /// Appends one batch of the first scope that has any.
  void collect_background_routes(NeighborId neighbor, std::vector<ScopeUpdate>& updates);
  void collect_views(NeighborId neighbor, Instant remote_now, std::vector<GroupView>& views);

  Context& context_;
  const DaemonState& daemon_;
  LinkLayer& links_;
  GroupSet& groups_;
  NodeSummary summary_;
  Waves waves_;
  LinkStandby standby_{context_, links_, groups_};
  FailureHints hints_{context_, links_, groups_};
  GatewayDeferral gateway_deferral_{context_, links_, groups_, summary_};
  /// Without those on standby.
  NeighborMap<NeighborState> neighbors_;
  /// The latest neighbor at each address.
  std::map<LinkAddress, NeighborId> neighbors_by_address_;
  NeighborHistory history_;
  /// From this time on, a leaf may ask for fewer exports.
  Instant export_filter_start_{};
  /// This node has many neighbors, and answers the announcement of a merge before it sends them its routes.
  bool is_busy_hub_ = false;
};

}  // namespace vento

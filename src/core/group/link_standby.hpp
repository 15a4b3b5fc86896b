// Decides which marginal links are on standby.
//
// Waves, joins and retirements wait for every peer, so a link that loses most packets would set their speed.
// On standby it carries only StandbyReports, and the groups treat the neighbor as absent. Entering and
// leaving standby are therefore an ordinary loss and arrival of a neighbor.
//
// A marginal link is active while either end needs it. Each change advances an epoch. Either end may do so,
// and the other adopts the higher epoch, so both discard their state of the exchange equally often.
#pragma once

#include "group/group_set.hpp"

namespace vento {

struct StandbyReport {
  /// Odd on standby. It applies to the rest of its message and to all later ones.
  std::uint64_t epoch = 0;
  bool needs_link = false;
  /// The sender's network once that has stopped growing, otherwise 0.
  NetworkId stable_network = 0;

  bool operator==(const StandbyReport&) const = default;
  VENTO_FIELDS(epoch, needs_link, stable_network)
};

class LinkStandby {
 public:
  LinkStandby(Context& context, LinkLayer& links, GroupSet& groups)
      : context_(context), links_(links), groups_(groups) {}

  /// Call when `neighbor` comes up, and when its cost changes.
  void update_neighbor(NeighborId neighbor);
  void remove_neighbor(NeighborId neighbor) { states_.erase(neighbor); }
  /// Returns whether `report` began a new epoch.
  bool handle_report(NeighborId neighbor, const StandbyReport& report);
  /// Returns the report for `neighbor` if it has changed since the last call.
  std::optional<StandbyReport> take_report(NeighborId neighbor);
  /// Returns the neighbors for which a new epoch has begun.
  std::vector<NeighborId> poll();

  [[nodiscard]] bool is_active(NeighborId neighbor) const;
  /// Returns whether the link is active, and the messages from `neighbor` belong to the current epoch.
  [[nodiscard]] bool accepts_messages(NeighborId neighbor) const;

 private:
  struct State {
    StandbyReport local;
    std::optional<StandbyReport> sent;
    std::optional<StandbyReport> remote;
    Instant needed_until = Instant::min();
  };

  void update_network();
  /// Returns whether this node may have no other path to the nodes behind `neighbor`.
  bool is_needed(NeighborId neighbor, const State& state);
  /// Returns whether the route to another network leads through `neighbor`. False in a cold start.
  [[nodiscard]] bool carries_foreign_route(NeighborId neighbor) const;
  /// Returns whether `neighbor` has said that it needs the link or, without a report, may route over it.
  [[nodiscard]] bool is_needed_by_neighbor(NeighborId neighbor, const State& state) const;

  Context& context_;
  LinkLayer& links_;
  GroupSet& groups_;
  /// Only for links that either end has found marginal.
  NeighborMap<State> states_;
  /// This node's network, with the largest node count that it has had, and when it counts as stable.
  NetworkRank network_;
  Instant entry_time_{};
  Instant stable_time_ = kNever;
  /// The node has been in a stable network, so it is past its cold start and may carry traffic.
  bool has_been_stable_ = false;
  bool has_address_ = false;
  ConditionTimer unaddressed_timer_;
  ConditionTimer quorum_loss_timer_;
};

}  // namespace vento

// Spreads the cause of a route change ahead of it, and makes the other neighbors of a suspect probe it.
//
// Idle links are probed every few seconds, so after a hub has failed, traffic would find each of them in
// turn. No node has a list of the hub's neighbors. A hint therefore spreads among the nodes that have a path
// through the hub, which are those whose routes may change anyway. It makes no route suspect: a node believes
// only its own probes.
#pragma once

#include "routing/route_scope.hpp"

namespace vento {

class GroupSet;

struct FailureHint {
  FailedLink link;
  /// The number of times that the hint has been sent.
  std::uint8_t hop_count = 0;
  /// The link is only late. Until a second link of the suspect is, each needs the usual silence to become
  /// suspect.
  bool is_early = false;

  VENTO_FIELDS(link.reporter, link.suspect, hop_count, is_early)
};

class FailureHints {
 public:
  FailureHints(Context& context, LinkLayer& links, GroupSet& groups)
      : context_(context), links_(links), groups_(groups) {}

  /// Starts a hint about the link to `neighbor`. Call before its routes change.
  void report_failure(NeighborId neighbor);
  void handle_hint(NeighborId source, FailureHint hint);
  /// Returns the hints that are to be sent to `neighbor`.
  std::vector<FailureHint> take_hints(NeighborId neighbor);

 private:
  struct PendingHint {
    FailureHint hint;
    Instant expiry;
    boost::container::flat_set<NeighborId> neighbors;
  };

  Context& context_;
  LinkLayer& links_;
  GroupSet& groups_;
  FailedLinks known_links_;
  /// At most one for each of `known_links_`.
  std::vector<PendingHint> pending_hints_;
};

}  // namespace vento

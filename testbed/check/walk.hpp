// The result of following kernel routes hop by hop.
#pragma once

#include "scenario/scenario.hpp"

namespace vento {

enum class WalkOutcome : std::uint8_t {
  /// `last_node` holds the address.
  kDelivered,
  /// `last_node` has no matching route, or an `unreachable` one.
  kNoRoute,
  /// The route of `last_node` uses a link that is down or cut, or leads to a node without power.
  kLinkFailed,
  /// `last_node` was visited twice.
  kLoop,
};

struct Walk {
  WalkOutcome outcome = WalkOutcome::kNoRoute;
  NodeIndex last_node = 0;
  /// The links traversed, in order.
  std::vector<DirectedLink> hops;
};

}  // namespace vento

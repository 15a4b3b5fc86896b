// An installed route with its permit, for a check of the rules of permit_table.hpp across nodes.
#pragma once

#include "routing/permit_batch.hpp"

namespace vento {

struct PermittedHop {
  Ipv6Prefix prefix;
  /// 0 unless the node forwards the packets to a current neighbor.
  Incarnation next_hop = 0;
  /// -kRankLimit if the node delivers or drops the packets, and kInfiniteRank without a permit.
  Rank rank = kInfiniteRank;
  /// The route is from an earlier adjacency or daemon, so `rank` is not yet that of its permit.
  bool is_renewing = false;
};

}  // namespace vento

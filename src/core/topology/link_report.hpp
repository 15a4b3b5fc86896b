// What a node tells an operator elsewhere about one of its links.
#pragma once

#include "names/name_service.hpp"

namespace vento {

struct LinkReport {
  Incarnation neighbor = 0;
  NodeId neighbor_id = 0;
  std::uint32_t cost = 0;
  /// Of a round trip.
  std::uint8_t loss_percent = 0;
  /// In a NodeReport: the level 1 group of the neighbor, if it differs from that of the sender.
  GroupId neighbor_group = 0;

  static LinkReport from_status(const NeighborStatus& status) {
    return {status.info.incarnation, status.info.node_id, status.info.cost,
            static_cast<std::uint8_t>(status.loss_percent)};
  }
  VENTO_FIELDS(neighbor, neighbor_id, cost, loss_percent, neighbor_group)
};

}  // namespace vento

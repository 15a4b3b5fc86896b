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
  /// 0 if it is unknown.
  std::uint32_t rate_kbit = 0;
  /// Of the whole interface, in its busier direction.
  std::uint32_t traffic_kbit = 0;

  static LinkReport from_status(const NeighborStatus& status) {
    const auto convert_rate = [](std::int64_t byte_rate) {
      return static_cast<std::uint32_t>(byte_rate / 125);
    };
    return {.neighbor = status.info.incarnation,
            .neighbor_id = status.info.node_id,
            .cost = status.info.cost,
            .loss_percent = static_cast<std::uint8_t>(status.loss_percent),
            .rate_kbit = convert_rate(status.cost_rate),
            .traffic_kbit = convert_rate(status.load)};
  }
  VENTO_FIELDS(neighbor, neighbor_id, cost, loss_percent, neighbor_group, rate_kbit, traffic_kbit)
};

}  // namespace vento

#include "group/gateway_deferral.hpp"

namespace vento {

void GatewayDeferral::add_neighbor(NeighborId neighbor) {
  if (own_summary_.network.node_count < kSmallNetworkSize ||
      links_.get_neighbor(neighbor).round_trip_time < kSlowRoundTrip)
    return;
  borders_[neighbor] = {context_.now + kMergeDrainTime};
  groups_.get_global_routes().set_gateway_need(neighbor, false);
}

void GatewayDeferral::handle_summary(NeighborId neighbor, NetworkId network, bool has_gateways) {
  const auto border = borders_.find(neighbor);
  if (border == borders_.end() || std::exchange(border->second.has_summary, true)) return;
  if (!has_gateways || network == own_summary_.network.id) border->second.end_time = {};
}

void GatewayDeferral::poll() {
  for (const auto& [neighbor, border] : NeighborMap<Border>(borders_)) {
    if (!context_.has_reached(border.end_time)) continue;
    borders_.erase(neighbor);
    groups_.get_global_routes().set_gateway_need(neighbor, true);
  }
}

bool GatewayDeferral::has_deferred_gateways(NeighborId neighbor) const {
  return borders_.contains(neighbor) &&
         !groups_.get_global_routes().list_routes(DestinationKind::kGateway).empty();
}

}  // namespace vento

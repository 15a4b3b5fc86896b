// The routes of DestinationKind::kGateway.
//
// The route to an announced prefix has the prefix in `detail`, a hash of it as its `id`, and the GatewayId of
// its origin as its `value`. All gateways to one prefix thus originate the same destination.
#pragma once

#include "address/announcement.hpp"
#include "routing/route_scope.hpp"

namespace vento {

Route make_gateway_route(const Ipv6Prefix& prefix, GatewayId gateway_id);
/// Returns no value unless `route` has a prefix that a gateway may announce.
std::optional<Ipv6Prefix> parse_gateway_route(const Route& route);
bool is_gateway_route_accepted(const Route& route, const GatewayPolicy& policy);

}  // namespace vento

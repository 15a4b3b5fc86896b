// The routes of DestinationKind::kGateway.
//
// The route to an announced prefix has the prefix in `detail`, a hash of it as its `id`, and the GatewayId of
// its origin as its `value`. All gateways to one prefix thus originate the same destination. Bit 56 of
// `value` is GatewayPrefix::needs_locator.
//
// A default gateway also originates an offer for each IP version: a route with its epoch in `detail`, whose
// `id` is one of a fixed number. A node thus knows the nearest gateway and some alternatives, however many
// there are.
//
// The route of a RebootNotice has its owner as its `id` and its `value`. Version 0.3.0 refuses it.
#pragma once

#include "address/announcement.hpp"
#include "routing/route_scope.hpp"

namespace vento {

Route make_gateway_route(const Ipv6Prefix& prefix, GatewayId gateway_id);
/// Returns whether `destination` is that of an announced prefix.
inline bool is_gateway_prefix(Destination destination) {
  return destination.kind == DestinationKind::kGateway && destination.id >= 3 * kOfferDestinationCount;
}
/// Returns no value unless `route` has a prefix that a gateway may announce.
std::optional<Ipv6Prefix> parse_gateway_route(const Route& route);
void originate_gateway_routes(RouteScope& scope, const GatewayAnnouncements& announcements,
                              const std::optional<RebootNotice>& reboot = {});
/// Returns those of the other nodes.
std::vector<RebootNotice> list_reboot_notices(const RouteScope& scope);
GatewayView find_default_gateways(const RouteScope& scope, bool is_ipv4);
/// Returns the locator that `route` announces, or no value if it is another route of a gateway.
std::optional<Prefix> parse_gateway_locator(const Route& route);
/// Returns the gateway of the selected route to exactly `prefix`, or 0.
GatewayId find_prefix_origin(const RouteScope& scope, const Ipv6Prefix& prefix);
/// `policy` applies to the routes that the node forwards by. Every offer passes, since the packets of a
/// session follow the route to a locator.
bool is_gateway_route_accepted(const Route& route, const GatewayPolicy& policy);
/// Returns whether `allows_prefix` lets the origin of `route` announce its prefix. That of an offer is the
/// default prefix of its IP version, and the details of an offer need either.
bool is_gateway_route_allowed(const Route& route,
                              const std::function<bool(GatewayId, const Ipv6Prefix&)>& allows_prefix);

}  // namespace vento

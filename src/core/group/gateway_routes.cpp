#include "group/gateway_routes.hpp"

#include <sodium.h>

namespace vento {

Route make_gateway_route(const Ipv6Prefix& prefix, GatewayId gateway_id) {
  Route route{.destination = {DestinationKind::kGateway},
              .value = gateway_id,
              .detail = {prefix.address.begin(), prefix.address.end()}};
  route.detail.push_back(prefix.length);
  std::array<std::uint8_t, crypto_generichash_BYTES_MIN> hash{};
  crypto_generichash(hash.data(), hash.size(), route.detail.data(), route.detail.size(), nullptr, 0);
  for (const std::uint8_t byte : hash) route.destination.id = route.destination.id << 8 | byte;
  return route;
}

std::optional<Ipv6Prefix> parse_gateway_route(const Route& route) {
  Ipv6Prefix prefix;
  if (route.detail.size() != prefix.address.size() + 1 || route.detail.back() > 128) return std::nullopt;
  std::copy_n(route.detail.begin(), prefix.address.size(), prefix.address.begin());
  prefix.length = route.detail.back();
  if (kLocatorSpace.contains(prefix) || kStableSpace.contains(prefix)) return std::nullopt;
  if (is_too_short_to_announce(prefix)) return std::nullopt;
  return prefix;
}

bool is_gateway_route_accepted(const Route& route, const GatewayPolicy& policy) {
  const std::optional<Ipv6Prefix> prefix = parse_gateway_route(route);
  return prefix && policy.accepts_prefix(*prefix) && policy.accepts_gateway(route.value);
}

}  // namespace vento

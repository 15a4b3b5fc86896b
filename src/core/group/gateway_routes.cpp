#include "group/gateway_routes.hpp"

#include <sodium.h>

#include "address/ipv4.hpp"

namespace vento {
namespace {

/// In the `value` of the route to a prefix, above the GatewayId.
constexpr std::uint64_t kNeedsLocatorBit = std::uint64_t{1} << 56;

bool is_offer(const Route& route) {
  return route.destination.id < 2 * kOfferDestinationCount && route.value != 0 && route.value >> 56 == 0 &&
         route.detail.size() == sizeof(GatewayAnnouncements::epoch);
}

/// Version 0.3.0 refuses an offer of another size, so OfferDetails has a route of its own.
constexpr std::uint64_t kFirstDetailsDestination = 2 * kOfferDestinationCount;
constexpr std::size_t kDetailsSize = sizeof(Ipv6Address) + 2 * sizeof(std::uint32_t);

bool is_details_route(const Route& route) {
  return route.destination.id >= kFirstDetailsDestination &&
         route.destination.id < kFirstDetailsDestination + kOfferDestinationCount &&
         route.detail.size() >= kDetailsSize;
}

Bytes encode_details(const OfferDetails& details) {
  Bytes bytes(kDetailsSize);
  boost::endian::store_big_u32(bytes.data(), details.rate_kbit);
  boost::endian::store_big_u32(&bytes[sizeof(std::uint32_t)], details.client_count);
  std::ranges::copy(details.locator, bytes.end() - sizeof(Ipv6Address));
  return bytes;
}

OfferDetails decode_details(const Bytes& bytes) {
  OfferDetails details{.rate_kbit = boost::endian::load_big_u32(bytes.data()),
                       .client_count = boost::endian::load_big_u32(&bytes[sizeof(std::uint32_t)])};
  std::copy_n(&bytes[2 * sizeof(std::uint32_t)], details.locator.size(), details.locator.begin());
  return details;
}

constexpr std::size_t kNoticeSize = sizeof(Incarnation) + sizeof(std::uint32_t) + sizeof(Ipv6Address);

bool is_reboot_route(const Route& route) {
  return route.destination.id == route.value && route.detail.size() == kNoticeSize;
}

Route make_reboot_route(const RebootNotice& notice) {
  Bytes bytes(kNoticeSize);
  boost::endian::store_big_u64(bytes.data(), notice.incarnation);
  boost::endian::store_big_u32(&bytes[sizeof(Incarnation)], notice.correspondent_count);
  std::ranges::copy(notice.locator, bytes.end() - sizeof(Ipv6Address));
  return {.destination = {DestinationKind::kGateway, notice.owner}, .value = notice.owner, .detail = bytes};
}

/// Keeps the node's present destination among those from `first_id` on. Otherwise it prefers one that no
/// other gateway originates.
void append_offers(const RouteScope& scope, const GatewayAnnouncements& announcements, std::uint64_t first_id,
                   const Bytes& detail, std::vector<Route>& routes) {
  const GatewayId gateway_id = announcements.gateway_id;
  const auto get_destination = [&](std::uint64_t offset) {
    return Destination{
        DestinationKind::kGateway,
        first_id + (gateway_id + announcements.offer_offset + offset) % kOfferDestinationCount};
  };
  std::vector<Destination> destinations;
  std::optional<Destination> free_destination;
  for (std::uint64_t offset = 0; offset < kOfferDestinationCount; ++offset) {
    const Route* route = scope.find_route(get_destination(offset));
    if (route == nullptr && !free_destination) free_destination = get_destination(offset);
    if (route != nullptr && route->next_hop == 0) destinations.push_back(get_destination(offset));
  }
  if (free_destination || destinations.empty())
    destinations.push_back(free_destination.value_or(get_destination(0)));
  destinations.resize(std::min<std::size_t>(destinations.size(), announcements.is_moving_offers ? 2 : 1));
  for (const Destination destination : destinations)
    routes.push_back({.destination = destination, .value = gateway_id, .detail = detail});
}

/// Returns GatewayView::prefixes.
std::vector<GatewayPrefix> select_locator_prefixes(std::vector<GatewayPrefix> prefixes) {
  // In ascending order, a prefix directly precedes those inside it.
  std::ranges::stable_sort(prefixes, {}, &GatewayPrefix::prefix);
  std::vector<GatewayPrefix> selected;
  std::optional<Ipv6Prefix> enclosing;
  for (const GatewayPrefix& entry : prefixes) {
    if (!enclosing || !enclosing->contains(entry.prefix))
      enclosing = entry.needs_locator ? std::optional(entry.prefix) : std::nullopt;
    if (enclosing) selected.push_back(entry);
  }
  std::ranges::reverse(selected);
  return selected;
}

}  // namespace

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
  if (!is_gateway_prefix(route.destination) || route.detail.size() != prefix.address.size() + 1 ||
      route.detail.back() > 128)
    return std::nullopt;
  std::copy_n(route.detail.begin(), prefix.address.size(), prefix.address.begin());
  prefix.length = route.detail.back();
  if (kLocatorSpace.contains(prefix) || kStableSpace.contains(prefix)) return std::nullopt;
  if (is_too_short_to_announce(prefix)) return std::nullopt;
  return prefix;
}

void originate_gateway_routes(RouteScope& scope, const GatewayAnnouncements& announcements,
                              const std::optional<RebootNotice>& reboot) {
  std::vector<Route> routes;
  routes.reserve(announcements.prefixes.size() + 2);
  for (const Ipv6Prefix& prefix : announcements.prefixes)
    routes.push_back(make_gateway_route(
        prefix, announcements.gateway_id | (announcements.needs_locator ? kNeedsLocatorBit : 0)));
  Bytes epoch(sizeof(announcements.epoch));
  boost::endian::store_big_u32(epoch.data(), announcements.epoch);
  if (announcements.offers_ipv6) append_offers(scope, announcements, 0, epoch, routes);
  if (announcements.offers_ipv4) append_offers(scope, announcements, kOfferDestinationCount, epoch, routes);
  if ((announcements.offers_ipv6 || announcements.offers_ipv4) &&
      announcements.details.locator != Ipv6Address{})
    append_offers(scope, announcements, kFirstDetailsDestination, encode_details(announcements.details),
                  routes);
  if (reboot) routes.push_back(make_reboot_route(*reboot));
  scope.set_origins(DestinationKind::kGateway, routes);
}

std::vector<RebootNotice> list_reboot_notices(const RouteScope& scope) {
  std::vector<RebootNotice> notices;
  for (const Route* route : scope.list_routes(DestinationKind::kGateway)) {
    if (route->next_hop == 0 || !is_reboot_route(*route)) continue;
    const Bytes& bytes = route->detail;
    notices.push_back({route->value,
                       boost::endian::load_big_u64(bytes.data()),
                       {},
                       boost::endian::load_big_u32(&bytes[sizeof(Incarnation)])});
    std::copy(bytes.end() - sizeof(Ipv6Address), bytes.end(), notices.back().locator.begin());
  }
  return notices;
}

GatewayView find_default_gateways(const RouteScope& scope, bool is_ipv4) {
  std::vector<const Route*> routes = scope.list_routes(DestinationKind::kGateway);
  std::ranges::stable_sort(routes, {}, &Route::get_fine_cost);
  GatewayView view;
  std::vector<GatewayPrefix> prefixes;
  for (const Route* route : routes) {
    if (route->next_hop == 0) continue;
    if (is_details_route(*route)) {
      view.details.try_emplace(route->value, decode_details(route->detail));
    } else if (!is_offer(*route)) {
      const std::optional<Ipv6Prefix> prefix = parse_gateway_route(*route);
      if (is_ipv4 || !prefix) continue;
      if (prefix->length == 0) view.routed_gateway = route->value & ~kNeedsLocatorBit;
      prefixes.push_back({*prefix, (route->value & kNeedsLocatorBit) != 0});
    } else if ((route->destination.id >= kOfferDestinationCount) == is_ipv4 &&
               !view.epochs.contains(route->value)) {
      view.candidates.push_back(route->value);
      view.costs[route->value] = route->cost;
      if (route->is_suspect) view.suspect_ids.push_back(route->value);
      view.epochs[route->value] = boost::endian::load_big_u32(route->detail.data());
    }
  }
  view.prefixes = select_locator_prefixes(std::move(prefixes));
  return view;
}

std::optional<Prefix> parse_gateway_locator(const Route& route) {
  return is_details_route(route) ? Prefix::from_ipv6({decode_details(route.detail).locator, 128})
                                 : std::nullopt;
}

GatewayId find_prefix_origin(const RouteScope& scope, const Ipv6Prefix& prefix) {
  const Route* route =
      kLocatorSpace.contains(prefix) ? nullptr : scope.find_route(make_gateway_route(prefix, 0).destination);
  return route == nullptr ? 0 : route->value & ~kNeedsLocatorBit;
}

bool is_gateway_route_allowed(const Route& route,
                              const std::function<bool(GatewayId, const Ipv6Prefix&)>& allows_prefix) {
  if (is_details_route(route))
    return allows_prefix(route.value, {}) || allows_prefix(route.value, kIpv4Space);
  if (is_reboot_route(route)) return true;
  if (is_offer(route))
    return allows_prefix(route.value,
                         route.destination.id < kOfferDestinationCount ? Ipv6Prefix{} : kIpv4Space);
  const std::optional<Ipv6Prefix> prefix = parse_gateway_route(route);
  return prefix && allows_prefix(route.value & ~kNeedsLocatorBit, *prefix);
}

bool is_gateway_route_accepted(const Route& route, const GatewayPolicy& policy) {
  if (is_offer(route) || is_details_route(route) || is_reboot_route(route)) return true;
  const std::optional<Ipv6Prefix> prefix = parse_gateway_route(route);
  return prefix && policy.accepts_prefix(*prefix) && policy.accepts_gateway(route.value & ~kNeedsLocatorBit);
}

}  // namespace vento

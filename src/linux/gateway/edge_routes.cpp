#include "gateway/edge_routes.hpp"

#include "gateway/gateway_route_table.hpp"
#include "kernel/transit_rules.hpp"

namespace vento {
namespace {

constexpr std::uint32_t kEdgeRouteMetric = 1024;
/// Just below that of a learned route, so that any route of another program wins.
constexpr std::uint32_t kSiteOverrideMetric = 1'999'999'998;
/// Identifies the `throw` routes of announced prefixes.
constexpr std::uint32_t kAnnouncementMetric = 1;
/// Identifies the `throw` route of a withdrawn default prefix.
constexpr std::uint32_t kWithdrawalMetric = 2;
/// No rule refers to this table. The metric of a route says what it records.
constexpr std::uint32_t kTranslationRecordTable = 126;
constexpr std::uint32_t kTranslatedPrefixMetric = 1;
constexpr std::uint32_t kUntranslatedPrefixMetric = 2;

IpRoute make_throw_route(const Ipv6Prefix& prefix, std::uint32_t metric) {
  return {.prefix = prefix,
          .table = kFixedPrefixTable,
          .metric = metric,
          .interface_index = is_ipv4_prefix(prefix) ? 0 : kLoopbackIndex,
          .type = RTN_THROW};
}

}  // namespace

std::vector<IpRoute> list_fixed_prefix_routes(const KernelRouteTable& route_table, const LinkMap& links) {
  const auto& learned_routes = route_table.get_routes();
  std::vector<IpRoute> routes;
  const auto add_route = [&](const auto& entry) {
    const KernelRoute& route = entry.second;
    const auto link = links.find(route.interface_index);
    if (route.prefix == kDefaultPrefix || link == links.end() || !link->second.is_up) return;
    routes.push_back({.prefix = route.prefix,
                      .table = kFixedPrefixTable,
                      .metric = kEdgeRouteMetric,
                      .interface_index = route.interface_index,
                      .next_hop = route.gateway,
                      .mtu = route_table.get_next_hop_mtu({route.interface_index, route.gateway})});
  };
  std::for_each(learned_routes.begin(), learned_routes.lower_bound(kLocatorSpace), add_route);
  std::for_each(learned_routes.lower_bound(kLocatorSpaceEnd), learned_routes.end(), add_route);
  return routes;
}

void append_uplink_routes(const Ipv6Prefix& prefix, bool is_announced, const UplinkTable& uplink_table,
                          const std::vector<IpRoute>& fixed_prefix_routes, std::vector<IpRoute>& routes) {
  const IpRoute* uplink = uplink_table.find_route(prefix);
  if (prefix == kDefaultPrefix && (uplink == nullptr || !is_announced))
    routes.push_back(make_throw_route(prefix, kWithdrawalMetric));
  if (uplink == nullptr) return;
  if (is_announced) routes.push_back(make_throw_route(prefix, kAnnouncementMetric));
  // A learned route that encloses the prefix would win over a shorter own one, and lead back into the mesh.
  const bool is_too_short =
      is_announced && uplink->prefix.length < prefix.length && !uplink_table.is_rejected(prefix, *uplink);
  if (applies_to_mesh(*uplink) && !is_too_short) return;
  std::vector<Ipv6Prefix> sources(kMeshSpaces.begin(), kMeshSpaces.end());
  for (const IpRoute& route : fixed_prefix_routes) {
    if (!kUniqueLocalSpace.contains(route.prefix)) continue;
    if (applies_to_mesh(*uplink)) {
      sources.push_back(route.prefix);
    } else if (is_announced && prefix != kDefaultPrefix && !uplink->source.contains(route.prefix)) {
      // The uplink refuses the addresses of that site, which are not masqueraded.
      routes.push_back({.prefix = prefix,
                        .source = route.prefix,
                        .metric = kEdgeRouteMetric,
                        .interface_index = kLoopbackIndex,
                        .type = RTN_UNREACHABLE});
    }
  }
  const auto overrides_uplink = [&](const IpRoute& route) {
    return covers_prefix(route.prefix, prefix) && route.prefix.length > uplink->prefix.length;
  };
  // The learned default route takes only unique local sources, but a learned fixed prefix takes all.
  if (applies_to_mesh(*uplink) && std::ranges::any_of(fixed_prefix_routes, overrides_uplink))
    sources.insert(sources.end(), {kUniqueLocalSpace, kGlobalSpace});
  for (const Ipv6Prefix& source : sources) {
    routes.push_back({.prefix = prefix,
                      .source = source,
                      .metric = kEdgeRouteMetric,
                      .interface_index = uplink->interface_index,
                      .next_hop = uplink->next_hop,
                      .mtu = uplink->mtu,
                      .flags = uplink->flags});
  }
}

std::vector<IpRoute> list_site_overrides(const std::vector<IpRoute>& fixed_prefix_routes,
                                         const UplinkTable& uplink_table) {
  std::vector<IpRoute> overrides;
  std::vector<IpRoute> site_routes = uplink_table.list_site_routes();
  std::ranges::stable_sort(
      site_routes, {}, [](const IpRoute& route) { return std::pair(-route.prefix.length, route.metric); });
  for (const IpRoute& learned : fixed_prefix_routes) {
    const auto own = std::ranges::find_if(
        site_routes, [&](const IpRoute& route) { return covers_prefix(route.prefix, learned.prefix); });
    if (own == site_routes.end() || own->prefix == learned.prefix) continue;
    overrides.push_back({.prefix = learned.prefix,
                         .metric = kSiteOverrideMetric,
                         .interface_index = own->interface_index,
                         .next_hop = own->next_hop,
                         .mtu = own->mtu,
                         .flags = own->flags});
  }
  return overrides;
}

void append_transit_routes(const std::vector<IpRoute>& fixed_prefix_routes, const Config& config,
                           std::vector<IpRoute>& routes) {
  const auto exclude_prefix = [&](const Ipv6Prefix& prefix) {
    const auto encloses_prefix = [&](const IpRoute& route) {
      return route.prefix != prefix && route.prefix.contains(prefix);
    };
    if (std::ranges::any_of(fixed_prefix_routes, encloses_prefix))
      routes.push_back(make_throw_route(prefix, kEdgeRouteMetric));
  };
  std::ranges::for_each(kMeshSpaces, exclude_prefix);
  std::ranges::for_each(config.exposed_prefixes, exclude_prefix);
  std::ranges::copy(fixed_prefix_routes, back_inserter(routes));
}

std::set<Ipv6Prefix> list_announced_prefixes(const std::vector<IpRoute>& routes) {
  std::set<Ipv6Prefix> prefixes;
  for (const IpRoute& route : routes) {
    if (route.table == kFixedPrefixTable && route.metric == kAnnouncementMetric)
      prefixes.insert(route.prefix);
  }
  return prefixes;
}

void append_translation_records(const std::vector<GatewayPrefix>& prefixes, const Ipv6Address& locator,
                                std::vector<IpRoute>& routes) {
  for (const auto& [prefix, needs_locator] : prefixes) {
    IpRoute& route = routes.emplace_back(
        make_throw_route(prefix, needs_locator ? kTranslatedPrefixMetric : kUntranslatedPrefixMetric));
    route.source = {locator, 128};
    route.table = kTranslationRecordTable;
  }
}

std::pair<std::vector<GatewayPrefix>, Ipv6Address> parse_translation_records(
    const std::vector<IpRoute>& routes) {
  std::vector<GatewayPrefix> prefixes;
  Ipv6Address locator{};
  for (const IpRoute& route : routes) {
    if (route.table != kTranslationRecordTable) continue;
    prefixes.push_back({route.prefix, route.metric == kTranslatedPrefixMetric});
    locator = route.source.address;
  }
  std::ranges::stable_sort(prefixes, std::greater(), &GatewayPrefix::prefix);
  return {prefixes, locator};
}

RuleEntry make_edge_rule(const Ipv6Prefix& source, const std::string& interface_name, std::uint8_t table) {
  return {.priority = kEdgeRulePriority,
          .source = source,
          .input_interface = interface_name,
          .table = table,
          .protocol = kGatewayRouteProtocol};
}

RuleEntry make_own_prefix_rule(const Ipv6Prefix& stable_prefix, const std::string& lan_interface) {
  RuleEntry rule = make_edge_rule(stable_prefix, lan_interface, RT_TABLE_MAIN);
  rule.priority = kTransitExceptionPriority;
  return rule;
}

std::vector<RuleEntry> list_fixed_prefix_rules(const std::vector<IpRoute>& fixed_prefix_routes,
                                               const KernelInterfaceTable& interface_table,
                                               const UplinkTable& uplink_table, bool has_source_check) {
  const auto& interfaces = interface_table.get_interfaces();
  // kDefaultPrefix stands for the routes of a routing daemon, which may lie in any fixed prefix.
  const auto is_overridden = [&](const Ipv6Prefix& prefix) {
    return prefix == kDefaultPrefix || std::ranges::any_of(fixed_prefix_routes, [&](const IpRoute& route) {
             return covers_prefix(route.prefix, prefix);
           });
  };
  const bool has_other_protocol = std::ranges::any_of(interfaces, [&](const auto& entry) {
    return std::ranges::any_of(uplink_table.list_shared_prefixes(entry.first), is_overridden);
  });
  const auto sources = has_other_protocol ? std::span<const Ipv6Prefix>(kMeshSpaces)
                                          : std::span<const Ipv6Prefix>(&kUniqueLocalSpace, 1);
  std::vector<RuleEntry> rules;
  for (const auto& [index, interface] : interfaces) {
    for (const Ipv6Prefix& source : sources) {
      rules.push_back(make_edge_rule(source, interface.link.name, kFixedPrefixTable));
      if (has_source_check) rules.back().mark_mask = kSourceCheckMark;
    }
  }
  return rules;
}

}  // namespace vento

#include "gateway/gateway_route_table.hpp"

#include "kernel/transit_rules.hpp"
#include "tunnel/devices.hpp"

namespace vento {

std::vector<IpRoute> GatewayRouteTable::load_routes() {
  std::vector<IpRoute> installed;
  const auto add_routes = [&](const nlmsghdr& message) {
    for (const IpRoute& route : parse_routes(message)) {
      if (route.protocol == kGatewayRouteProtocol) installed.push_back(route);
    }
  };
  dump_both_families(client_, RTM_GETROUTE, kGatewayRouteProtocol, add_routes, [&] { installed.clear(); });
  routes_.clear();
  for (const IpRoute& route : installed) routes_[route.get_key()] = route;
  is_stale_ = false;
  return installed;
}

void GatewayRouteTable::set_routes(const std::vector<IpRoute>& routes) {
  RouteMap previous_routes = std::exchange(routes_, {});
  for (const IpRoute& route : routes) {
    if (!routes_.emplace(route.get_key(), route).second) continue;
    const auto previous = previous_routes.extract(route.get_key());
    if (!previous || previous.mapped() != route) queue_route_request(client_, RTM_NEWROUTE, route);
  }
  for (const auto& [key, route] : previous_routes) queue_route_request(client_, RTM_DELROUTE, route);
  commit_changes();
}

void GatewayRouteTable::replace_route(const IpRoute& route) {
  if (std::exchange(routes_[route.get_key()], route) == route) return;
  queue_route_request(client_, RTM_NEWROUTE, route);
  commit_changes();
}

void GatewayRouteTable::set_rules(const std::vector<RuleEntry>& rules) {
  if (rules_ == rules) return;
  rules_.reset();
  Rtnetlink rtnetlink;
  if (const auto installed = rtnetlink.dump_entries<RuleEntry>()) {
    replace_rules(rtnetlink, *installed, rules, [](const RuleEntry& rule) {
      return rule.protocol == kGatewayRouteProtocol &&
             (rule.priority == kEdgeRulePriority || rule.priority == kClosingRulePriority);
    });
  }
  if (const auto failure = rtnetlink.take_failure()) throw std::system_error(*failure);
  rules_ = rules;
}

void GatewayRouteTable::commit_changes() {
  const bool was_stale = std::exchange(is_stale_, true);
  execute_requests(client_, "cannot set a gateway route", ESRCH);
  is_stale_ = was_stale;
}

void GatewayRouteTable::apply_notification(const nlmsghdr& message) {
  if (routes_.empty() || message.nlmsg_pid == port_id_) return;
  if (message.nlmsg_type == RTM_DELRULE) mark_stale();
  // The kernel removes IPv4 routes silently with their interface, or with its last address.
  if (message.nlmsg_type == RTM_DELLINK) is_stale_ = true;
  if (message.nlmsg_type == RTM_DELADDR && get_header<ifaddrmsg>(message).ifa_family == AF_INET)
    is_stale_ = true;
  if (message.nlmsg_type != RTM_NEWROUTE && message.nlmsg_type != RTM_DELROUTE) return;
  for (const IpRoute& route : parse_routes(message)) is_stale_ |= routes_.contains(route.get_key());
}

}  // namespace vento

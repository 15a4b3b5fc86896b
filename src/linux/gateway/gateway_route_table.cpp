#include "gateway/gateway_route_table.hpp"

#include "kernel/transit_rules.hpp"

namespace vento {
namespace {

bool is_closing_route(const IpRoute& route) {
  return route.table == kClosedTunnelTable || route.table == kClosedLanTable;
}

}  // namespace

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
  if (rule_families_.size() < 2) load_rule_families();
  is_stale_ = false;
  return installed;
}

void GatewayRouteTable::load_rule_families() {
  Rtnetlink rtnetlink;
  for (const RuleEntry& rule : rtnetlink.dump_entries<RuleEntry>().value_or(std::vector<RuleEntry>{})) {
    if (rule.table == RT_TABLE_LOCAL) rule_families_.insert(rule.is_ipv4);
  }
  if (const auto failure = rtnetlink.take_failure()) throw std::system_error(*failure);
}

std::error_code GatewayRouteTable::set_routes(const std::vector<IpRoute>& routes) {
  RouteMap previous_routes = std::exchange(routes_, {});
  std::map<std::size_t, IpRoute> closing_routes;
  std::size_t request_count = 0;
  for (const IpRoute& route : routes) {
    // A kernel without policy routing would put the route into the main table.
    if (is_closing_route(route) && !rule_families_.contains(is_ipv4_prefix(route.prefix))) continue;
    if (!routes_.emplace(route.get_key(), route).second) continue;
    const auto previous = previous_routes.extract(route.get_key());
    if (previous && previous.mapped() == route) continue;
    if (is_closing_route(route)) closing_routes[request_count] = route;
    queue_route_request(client_, RTM_NEWROUTE, route);
    ++request_count;
  }
  for (const auto& [key, route] : previous_routes) queue_route_request(client_, RTM_DELROUTE, route);
  return commit_changes(closing_routes);
}

void GatewayRouteTable::replace_route(const IpRoute& route) {
  if (std::exchange(routes_[route.get_key()], route) == route) return;
  queue_route_request(client_, RTM_NEWROUTE, route);
  std::ignore = commit_changes();
}

void GatewayRouteTable::set_rules(const std::vector<RuleEntry>& rules) {
  if (rules_ == rules) return;
  rules_.reset();
  Rtnetlink rtnetlink;
  if (const auto installed = rtnetlink.dump_entries<RuleEntry>()) {
    replace_rules(rtnetlink, *installed, rules, [](const RuleEntry& rule) {
      return rule.protocol == kGatewayRouteProtocol &&
             (rule.priority == kEdgeRulePriority || rule.priority == kClosingRulePriority ||
              rule.priority == kTransitExceptionPriority);
    });
  }
  if (const auto failure = rtnetlink.take_failure()) throw std::system_error(*failure);
  rules_ = rules;
}

std::error_code GatewayRouteTable::commit_changes(const std::map<std::size_t, IpRoute>& closing_routes) {
  const bool was_stale = std::exchange(is_stale_, true);
  const std::vector<int> errors = client_.send_requests();
  std::error_code error;
  for (std::size_t index = 0; index < errors.size(); ++index) {
    if (errors[index] == 0 || errors[index] == ESRCH) continue;
    error.assign(errors[index], std::generic_category());
    const auto found = closing_routes.find(index);
    if (found == closing_routes.end()) throw std::system_error(error, "cannot set a gateway route");
    routes_.erase(found->second.get_key());
  }
  is_stale_ = was_stale;
  return error;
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

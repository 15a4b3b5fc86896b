// Keeps the kernel's routes of kGatewayRouteProtocol, and its rules of the two priorities below, equal to
// the desired ones.
#pragma once

#include <map>

#include "gateway/route_message.hpp"

namespace vento {

/// Before the rules of ConnectionPinner and the transit rules.
inline constexpr std::uint32_t kEdgeRulePriority = 32762;
/// See closing_routes.hpp.
inline constexpr std::uint32_t kClosingRulePriority = 32761;

/// Every member throws std::system_error.
class GatewayRouteTable {
 public:
  GatewayRouteTable() { client_.enable_dump_filters(); }

  /// Reads the installed routes, which the next set_routes corrects, and returns them.
  std::vector<IpRoute> load_routes();
  /// Of several routes with one key, the first counts.
  void set_routes(const std::vector<IpRoute>& routes);
  void replace_route(const IpRoute& route);
  /// Also corrects the changes of other programs, so call it periodically.
  void set_rules(const std::vector<RuleEntry>& rules);
  void apply_notification(const nlmsghdr& message);
  void mark_stale() {
    is_stale_ |= !routes_.empty();
    if (rules_ && !rules_->empty()) rules_.reset();
  }
  /// The installed routes may differ from the last ones that were loaded or set.
  [[nodiscard]] bool is_stale() const { return is_stale_; }

 private:
  using RouteMap = std::map<decltype(IpRoute().get_key()), IpRoute>;

  void commit_changes();

  NetlinkClient client_{NETLINK_ROUTE};
  const std::uint32_t port_id_ = client_.get_port_id();
  RouteMap routes_;
  /// No value if the installed rules are unknown.
  std::optional<std::vector<RuleEntry>> rules_;
  bool is_stale_ = true;
};

}  // namespace vento

// Keeps the kernel's routes of kGatewayRouteProtocol, and its rules except those of ConnectionPinner,
// equal to the desired ones.
#pragma once

#include <map>
#include <set>

#include "gateway/route_message.hpp"

namespace vento {

/// Before the rules of ConnectionPinner and the transit rules.
inline constexpr std::uint32_t kEdgeRulePriority = 32762;
/// See closing_routes.hpp.
inline constexpr std::uint32_t kClosingRulePriority = 32761;
/// A route lookup with this mark skips the table of the fixed prefixes. A packet has it only while the edge
/// firewall checks its source address.
inline constexpr std::uint32_t kSourceCheckMark = 1U << 30;
/// For the packets from the tunnel, and for those to the LAN.
inline constexpr std::uint8_t kClosedTunnelTable = 129;
inline constexpr std::uint8_t kClosedLanTable = 130;

/// Every member throws std::system_error.
class GatewayRouteTable {
 public:
  GatewayRouteTable() { client_.enable_dump_filters(); }

  /// Reads the installed routes, which the next set_routes corrects, and returns them.
  std::vector<IpRoute> load_routes();
  /// Of several routes with one key, the first counts. The routes of the two closing tables are optional: it
  /// returns the error of one that the kernel refuses, and the next call requests that route again.
  std::error_code set_routes(const std::vector<IpRoute>& routes);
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

  void load_rule_families();
  /// `closing_routes` has the closing routes among the queued requests, by the index of their request.
  std::error_code commit_changes(const std::map<std::size_t, IpRoute>& closing_routes = {});

  NetlinkClient client_{NETLINK_ROUTE};
  const std::uint32_t port_id_ = client_.get_port_id();
  RouteMap routes_;
  /// The values of RuleEntry::is_ipv4 for which the kernel has policy routing.
  std::set<bool> rule_families_;
  /// No value if the installed rules are unknown.
  std::optional<std::vector<RuleEntry>> rules_;
  bool is_stale_ = true;
};

}  // namespace vento

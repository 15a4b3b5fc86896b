#include "drivers/name_conflict_table.hpp"

#include <boost/container_hash/hash.hpp>

#include "tunnel/devices.hpp"

namespace vento {
namespace {

/// No rule refers to this table.
constexpr std::uint32_t kNameConflictTable = 127;

/// The kernel replaces a metric of 0.
std::uint32_t compute_name_metric(const std::string& host_name) {
  return static_cast<std::uint32_t>(boost::hash_value(host_name)) | 1U;
}

}  // namespace

void NameConflictTable::load_route() {
  route_.reset();
  NetlinkClient client(NETLINK_ROUTE);
  client.enable_dump_filters();
  const auto read_route = [this](const nlmsghdr& message) {
    for (const IpRoute& route : parse_routes(message)) {
      if (route.table == kNameConflictTable && route.protocol == kTunnelRouteProtocol) route_ = route;
    }
  };
  dump_both_families(
      client, RTM_GETROUTE, kTunnelRouteProtocol, read_route, [] {}, kNameConflictTable);
}

void NameConflictTable::restore_conflict() {
  load_route();
  std::optional<StableId> owner = file_.load_owner(names_.get_host_name());
  if (route_) {
    const bool is_current =
        route_->type == RTN_UNREACHABLE && route_->metric == compute_name_metric(names_.get_host_name());
    owner = is_current ? parse_stable_id(route_->prefix.address) : std::nullopt;
  }
  if (owner) names_.restore_conflict(*owner);
}

void NameConflictTable::update_route(Instant now, bool is_stopping) {
  if (route_ && now >= check_at_) {
    check_at_ = now + kKernelCheckInterval;
    load_route();
  }
  std::optional<IpRoute> route;
  const StableId owner = names_.get_conflicting_owner();
  if (owner != 0) {
    route = IpRoute{.prefix = get_stable_prefix(owner),
                    .table = kNameConflictTable,
                    .metric = compute_name_metric(names_.get_host_name()),
                    .interface_index = kLoopbackIndex,
                    .protocol = kTunnelRouteProtocol,
                    .type = static_cast<std::uint8_t>(is_stopping ? RTN_PROHIBIT : RTN_UNREACHABLE)};
  }
  if (route != route_) replace_route(route);
  file_.store_owner(now, names_.get_host_name(), owner);
}

void NameConflictTable::replace_route(const std::optional<IpRoute>& route) {
  NetlinkClient client(NETLINK_ROUTE);
  if (route_) queue_route_request(client, RTM_DELROUTE, *route_);
  if (route) queue_route_request(client, RTM_NEWROUTE, *route);
  route_ = route;
  execute_requests(client, "cannot store the name conflict", ESRCH);
}

}  // namespace vento

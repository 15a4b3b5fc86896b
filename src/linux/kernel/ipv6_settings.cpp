#include "kernel/ipv6_settings.hpp"

#include <algorithm>

#include "os/procfs.hpp"
#include "os/special_prefixes.hpp"

namespace vento {
namespace {

constexpr int kAcceptUnlessForwarding = 1;
constexpr int kAcceptAlways = 2;
/// The kernel only tests this setting for zero. kIntendedValue tells the next daemon that accept_ra is not
/// left over from a time when the interface was neither a mesh nor a LAN interface.
constexpr const char* kIntentSetting = "accept_ra_defrtr";
constexpr int kIntendedValue = 2;

bool is_accept_ra_intended(const std::string& interface_name) {
  try {
    return read_ipv6_setting(interface_name, kIntentSetting) == kIntendedValue;
  } catch (const std::system_error&) {
    return false;
  }
}

bool is_advertised_default_route(const LinkEntry& link, const RouteEntry& route) {
  return route.interface_index == link.index && route.protocol == RTPROT_RA && route.prefix == kDefaultPrefix;
}

/// Before the first reconciliation, that means that `link` was a mesh or LAN interface of the previous
/// daemon.
bool has_daemon_address(const LinkEntry& link, const std::vector<RouteEntry>& routes) {
  return std::ranges::any_of(routes, [&](const RouteEntry& route) {
    const bool is_router_address =
        kStableSpace.contains(route.prefix) && boost::endian::load_big_u64(&route.prefix.address[8]) == 1;
    return route.interface_index == link.index && route.type == RTN_LOCAL &&
           (is_router_address || kDaemonLinkLocalSpace.contains(route.prefix));
  });
}

}  // namespace

bool KernelIpv6Settings::has_advertised_route(const LinkEntry& link,
                                              const std::vector<RouteEntry>& routes) const {
  return std::ranges::any_of(routes, [&](const RouteEntry& route) {
    // Two mesh routers on one LAN would be each other's uplink.
    const bool is_mesh_router = link.name == lan_interface_ && route.is_from_mesh_router();
    return is_advertised_default_route(link, route) && !is_mesh_router;
  });
}

bool KernelIpv6Settings::is_routed(const LinkEntry& link) const {
  return link.name == lan_interface_ || interface_table_.matches_link(link);
}

bool KernelIpv6Settings::is_managed(const LinkEntry& link) const {
  return link.index == kLoopbackIndex || link.is_tunnel_device() || is_routed(link);
}

void KernelIpv6Settings::enable_ipv6(const LinkEntry& link) {
  const bool is_in_use = link.index == kLoopbackIndex || (link.is_up && !link.is_port && is_managed(link));
  if (is_in_use && link.ipv6 && link.ipv6->is_disabled) replace_setting(link.name, "disable_ipv6", 1, 0);
}

bool KernelIpv6Settings::update_link(const LinkEntry& link) {
  if (!link.ipv6 || link.is_port) {
    remove_link(link.index);
    return false;
  }
  if (!is_managed(link)) {
    if (owns_forwarding_.value_or(false)) raise_accept_ra(link);
    return false;
  }
  enable_ipv6(link);
  return uplinks_.contains(link.index) || (is_routed(link) && !link.ipv6->is_forwarding);
}

void KernelIpv6Settings::reconcile_settings(const std::vector<LinkEntry>& links,
                                            const std::vector<RouteEntry>& routes) {
  const bool is_forwarding =
      rtnetlink_.is_forwarding_enabled() || read_ipv6_setting("all", "forwarding") != 0;
  const bool is_restart = is_forwarding && !owns_forwarding_.has_value();
  if (!is_forwarding) {
    // The kernel does not use this value. It tells the next daemon who enabled forwarding.
    replace_setting("all", "accept_ra", kAcceptUnlessForwarding, kAcceptAlways);
    owns_forwarding_ = true;
  } else if (!owns_forwarding_.has_value()) {
    owns_forwarding_ = read_ipv6_setting("all", "accept_ra") == kAcceptAlways;
  }

  // Without its own forwarding flag, an interface tells its neighbors that this node is no router.
  std::vector<std::string> non_forwarding_names;
  const auto previous_uplinks = std::exchange(uplinks_, {});
  for (const LinkEntry& link : links) {
    if (update_link(link)) non_forwarding_names.push_back(link.name);
    if (!link.ipv6 || link.is_port || !is_routed(link) || link.ipv6->accept_ra != kAcceptAlways) continue;
    const bool was_raised = previous_uplinks.contains(link.index) ||
                            (is_restart && owns_forwarding_ == true && !is_accept_ra_intended(link.name) &&
                             !has_daemon_address(link, routes));
    if (was_raised && !has_advertised_route(link, routes)) {
      replace_setting(link.name, "accept_ra", kAcceptAlways, kAcceptUnlessForwarding);
      for (const RouteEntry& route : routes) {
        if (is_advertised_default_route(link, route)) rtnetlink_.queue_change(Change::kRemove, route);
      }
      rtnetlink_.commit_changes();
    } else if (owns_forwarding_ == true) {
      replace_setting(link.name, kIntentSetting, 1, kIntendedValue);
    }
  }
  if (!is_forwarding) non_forwarding_names = {"all"};
  if (non_forwarding_names.empty()) return;

  // Enabling forwarding on any interface removes the advertised routes of all whose accept_ra is not 2.
  for (const LinkEntry& link : links) {
    if (has_advertised_route(link, routes)) raise_accept_ra(link);
  }
  for (const std::string& name : non_forwarding_names) write_ipv6_setting(name, "forwarding", 1);
}

void KernelIpv6Settings::restore_accept_ra() {
  for (const auto& [index, link] : uplinks_) {
    if (link.is_up) replace_setting(link.name, "accept_ra", kAcceptUnlessForwarding, kAcceptAlways);
  }
}

void KernelIpv6Settings::raise_accept_ra(const LinkEntry& link) {
  if (!is_managed(link) && uplinks_.insert_or_assign(link.index, link).second)
    replace_setting(link.name, kIntentSetting, kIntendedValue, 1);
  if (is_routed(link)) replace_setting(link.name, kIntentSetting, 1, kIntendedValue);
  if (link.ipv6 && link.ipv6->accept_ra == kAcceptUnlessForwarding)
    replace_setting(link.name, "accept_ra", kAcceptUnlessForwarding, kAcceptAlways);
}

void KernelIpv6Settings::replace_setting(const std::string& interface_name, const char* setting,
                                         int expected_value, int value) {
  try {
    if (read_ipv6_setting(interface_name, setting) == expected_value)
      write_ipv6_setting(interface_name, setting, value);
  } catch (const std::system_error& error) {
    // ENOENT: the interface was removed or renamed, and a notification follows.
    if (error.code().value() != ENOENT)
      rtnetlink_.record_failure(error.code().value(),
                                "cannot set net.ipv6.conf." + interface_name + "." + setting);
  }
}

}  // namespace vento

#include "kernel/kernel.hpp"

#include <linux/netconf.h>

#include <algorithm>

#include "kernel/transit_rules.hpp"
#include "os/clock.hpp"
#include "os/special_prefixes.hpp"

namespace vento {
namespace {

constexpr Duration kFirstDumpTimeout = 60s;
/// The delay doubles while reconciliations follow each other, so a lasting failure or another program is
/// cheap.
/// The limit after a foreign change, which has to be corrected within 3 s.
constexpr Duration kMaxRepairDelay = 1s;
constexpr Duration kPeriodicReconcileInterval = 10min;
/// Interfaces that become usable within this time share one dump of the routes.
constexpr Duration kRouteVerificationDelay = 200ms;
/// Inherited routes use the neighbor entries of the previous daemon until the adjacencies are up again.
constexpr Duration kInheritedNeighborLifetime = 60s;
/// The checks of the nftables tables also rely on this wakeup, to repair a table within 2 s.
constexpr Duration kSettingsPollInterval = 1s;
constexpr std::uint32_t kNotificationGroups = RTMGRP_LINK | RTMGRP_NEIGH | RTMGRP_IPV4_IFADDR |
                                              RTMGRP_IPV4_ROUTE | RTMGRP_IPV4_RULE | RTMGRP_IPV6_IFADDR |
                                              RTMGRP_IPV6_ROUTE | 1U << (RTNLGRP_IPV6_RULE - 1) |
                                              1U << (RTNLGRP_IPV6_NETCONF - 1) | 1U << (RTNLGRP_NEXTHOP - 1);

}  // namespace

Kernel::Kernel()
    : subscription_(kNotificationGroups, rtnetlink_.get_port_id(), RTM_NEWNEIGH), started_at_(read_clock()) {}

InheritedState Kernel::adopt_state(std::vector<std::string> interface_globs,
                                   const std::string& lan_interface) {
  set_interfaces(started_at_, std::move(interface_globs), lan_interface);
  std::optional<Snapshot> snapshot;
  // An interrupted dump may lack an inherited locator. While the interfaces of a hub come up, all dumps are.
  while (true) {
    // The queued notifications are older than the dumps, and would undo what those show.
    subscription_.receive_notifications([](const nlmsghdr&) {});
    snapshot = dump_tables();
    if (snapshot) break;
    const std::system_error failure = rtnetlink_.take_failure().value();
    if (failure.code().value() != EINTR || read_clock() > started_at_ + kFirstDumpTimeout)
      throw std::system_error(failure);
  }
  InheritedState state{locator_table_.adopt_locators(started_at_, snapshot->addresses),
                       route_table_.adopt_routes(snapshot->routes)};
  if (!state.routes.empty()) neighbor_cache_.adopt_entries(started_at_ + kInheritedNeighborLifetime);
  reconcile_tables(started_at_, *snapshot);
  if (rtnetlink_.get_failure_code() == EPERM) {
    throw std::system_error(EPERM, std::generic_category(),
                            "cannot configure the network (ventod needs CAP_NET_ADMIN)");
  }
  ipv6_settings_.reconcile_settings(snapshot->links, snapshot->routes);
  return state;
}

void Kernel::set_interfaces(Instant now, std::vector<std::string> globs, const std::string& lan_interface) {
  ipv6_settings_.set_lan_interface(lan_interface);
  tunnel_monitor_.set_lan_interface(lan_interface);
  interface_table_.set_globs(std::move(globs));
  reconcile_at_ = now;
}

void Kernel::receive_notifications(Instant now) {
  bool has_notification = false;
  const bool is_complete = subscription_.receive_notifications([&](const nlmsghdr& message) {
    has_notification = true;
    if (observer_) observer_(message);
    if (apply_notification(message)) schedule_reconciliation(now, kMaxRepairDelay);
  });
  interface_table_.commit_addresses();
  if (has_notification) schedule_route_verification(now);
  update_sources();
  for (const InterfaceIndex index : std::exchange(toggled_indexes_, {})) route_table_.rewrite_routes(index);
  if (tunnel_monitor_.has_changed_device()) schedule_reconciliation(now, kMaxRepairDelay);
  if (!is_complete) {
    ++counters_.netlink_overrun_count;
    schedule_reconciliation(now, kMaxRepairDelay);
  }
}

bool Kernel::apply_notification(const nlmsghdr& message) {
  switch (message.nlmsg_type) {
    case RTM_NEWLINK:
    case RTM_DELLINK: {
      ++counters_.link_change_count;
      have_links_changed_ = true;
      const auto link = LinkEntry::parse_message(message);
      return link && apply_link_change(*link, message.nlmsg_type == RTM_NEWLINK);
    }
    case RTM_NEWNETCONF:
      return NetlinkAttributes(message, sizeof(netconfmsg)).get_value<std::int32_t>(NETCONFA_FORWARDING) == 0;
    case RTM_NEWRULE:
    case RTM_DELRULE: {
      const auto rule = RuleEntry::parse_message(message);
      return rule && (rule->protocol == kRouteProtocol || rule->table == RT_TABLE_MAIN ||
                      rule->table == RT_TABLE_LOCAL);
    }
    case RTM_NEWADDR:
    case RTM_DELADDR: {
      const auto entry = AddressEntry::parse_message(message);
      if (!entry) return false;
      const bool is_present = message.nlmsg_type == RTM_NEWADDR;
      interface_table_.update_address(*entry, is_present);
      source_selector_.update_address(*entry, is_present);
      if (kLinkLocalSpace.contains({entry->address, 128})) {
        const auto link = links_.find(entry->interface_index);
        return !is_present && link != links_.end() && tunnel_monitor_.is_lan_interface(link->second);
      }
      if (kStableSpace.contains({entry->address, 128}))
        return !is_present || (entry->preferred_seconds != kInfiniteLifetime &&
                               tunnel_monitor_.has_device(entry->interface_index));
      return KernelLocatorTable::is_locator(*entry) &&
             (is_present ? !locator_table_.is_entry_expected(*entry)
                         : locator_table_.has_locator(entry->address));
    }
    case RTM_NEWROUTE:
    case RTM_DELROUTE: {
      const auto route = RouteEntry::parse_message(message);
      if (!route || route->protocol == kGatewayRouteProtocol) return false;
      // A lookup could still miss the route, because the kernel sends this just before it is visible.
      if (message.nlmsg_type == RTM_NEWROUTE && route->type == RTN_LOCAL)
        locator_table_.record_activation(route->prefix.address);
      if (message.nlmsg_type == RTM_DELROUTE && route->prefix == kStableSpace) return true;
      // A route that replaces another causes no RTM_DELROUTE.
      if (route->prefix == kLocatorSpace ||
          (route->prefix == kStableSpace && route->protocol != kTunnelRouteProtocol))
        return true;
      if (route->protocol == kRouteProtocol || route_table_.has_route(route->prefix)) return true;
      const MeshInterface* interface = interface_table_.find_interface(route->interface_index);
      return message.nlmsg_type == RTM_DELROUTE && route->protocol == RTPROT_KERNEL &&
             ((interface != nullptr && interface->is_usable()) || kStableSpace.contains(route->prefix) ||
              locator_table_.has_locator(route->prefix.address));
    }
    case RTM_NEWNEIGH:
    case RTM_DELNEIGH: {
      const auto entry = NeighborEntry::parse_message(message);
      return entry && neighbor_cache_.has_entry(*entry);
    }
    default:
      return false;
  }
}

bool Kernel::apply_link_change(const LinkEntry& link, bool is_present) {
  if (const auto previous = links_.find(link.index);
      previous != links_.end() && previous->second.is_up != (is_present && link.is_up))
    toggled_indexes_.insert(link.index);
  if (!is_present) {
    links_.erase(link.index);
    interface_table_.remove_link(link.index);
    ipv6_settings_.remove_link(link.index);
    tunnel_monitor_.remove_link(link.index);
    return false;
  }
  links_[link.index] = link;
  interface_table_.update_link(link);
  tunnel_monitor_.update_link(link);
  return ipv6_settings_.update_link(link) || (link.index == kLoopbackIndex && !link.is_up);
}

std::set<InterfaceIndex> Kernel::list_mesh_interfaces_above(std::set<InterfaceIndex> indexes) const {
  for (std::size_t previous_size = 0; std::exchange(previous_size, indexes.size()) != indexes.size();) {
    for (const auto& [index, link] : links_) {
      if (indexes.contains(link.parent_index)) indexes.insert(index);
      if (link.is_port && indexes.contains(index)) indexes.insert(link.master_index);
    }
  }
  std::erase_if(indexes,
                [this](InterfaceIndex index) { return interface_table_.find_interface(index) == nullptr; });
  return indexes;
}

Instant Kernel::get_next_deadline() const {
  return std::min({reconcile_at_, verify_routes_at_, locator_table_.get_substitution_time(),
                   neighbor_cache_.get_next_deadline(), settings_polled_at_ + kSettingsPollInterval});
}

void Kernel::schedule_reconciliation(Instant now, Duration max_delay) {
  if (now - reconciled_at_ > std::max<Duration>(reconcile_backoff_.get_interval(), 1s))
    reconcile_backoff_.reset();
  reconcile_at_ = std::min(reconcile_at_, now + std::min(reconcile_backoff_.get_interval(), max_delay));
}

void Kernel::schedule_route_verification(Instant now) {
  if (verify_routes_at_ == kNever && !interface_table_.list_unverified_indexes().empty())
    verify_routes_at_ = now + kRouteVerificationDelay;
}

void Kernel::verify_routes() {
  verify_routes_at_ = kNever;
  const std::set<InterfaceIndex> indexes = interface_table_.list_unverified_indexes();
  if (indexes.empty()) return;
  // This query waits for the RTNL lock, under which the kernel announces an address and then adds its routes.
  rtnetlink_.synchronize_carrier(*indexes.begin());
  const auto routes = rtnetlink_.dump_entries<RouteEntry>();
  if (!routes) return;
  interface_table_.restore_kernel_routes(*routes, indexes);
  interface_table_.commit_addresses();
  route_table_.reconcile_routes(*routes);
}

std::optional<std::string> Kernel::poll(Instant now) {
  std::optional<std::string> failure;
  locator_table_.poll(now);
  neighbor_cache_.poll(now);
  if (now >= settings_polled_at_ + kSettingsPollInterval) {
    settings_polled_at_ = now;
    ipv6_settings_.restore_accept_ra();
    if (tunnel_monitor_.is_address_label_wrong()) reconcile_at_ = now;
  }
  // The queued notifications are older than the dumps, and would undo what those show if applied later.
  if (now >= std::min(reconcile_at_, verify_routes_at_)) receive_notifications(now);
  if (now >= reconcile_at_) {
    reconcile_at_ = kNever;
    try {
      if (const std::optional<Snapshot> snapshot = dump_tables()) {
        reconcile_tables(now, *snapshot);
        ipv6_settings_.reconcile_settings(snapshot->links, snapshot->routes);
      }
    } catch (const std::system_error& error) {
      failure = error.what();
    }
  }
  if (now >= verify_routes_at_) verify_routes();
  if (transit_sources_ != list_transit_sources(route_table_) ||
      (!transit_sources_.empty() && have_links_changed_)) {
    update_transit_rules();
  }
  if (const auto error = rtnetlink_.take_failure()) {
    ++counters_.netlink_failure_count;
    failure = error->what();
  }
  if (failure) schedule_reconciliation(now, kMaxReconcileDelay);
  return failure;
}

std::optional<Kernel::Snapshot> Kernel::dump_tables() {
  auto links = rtnetlink_.dump_entries<LinkEntry>();
  auto addresses = rtnetlink_.dump_entries<AddressEntry>();
  auto routes = rtnetlink_.dump_entries<RouteEntry>();
  if (!links || !addresses || !routes) return std::nullopt;
  for (const LinkEntry& link : *links) {
    if (link.is_carrier_pending) rtnetlink_.synchronize_carrier(link.index);
  }
  return Snapshot{std::move(*links), std::move(*addresses), std::move(*routes)};
}

void Kernel::reconcile_tables(Instant now, const Snapshot& snapshot) {
  ++counters_.reconciliation_count;
  reconciled_at_ = now;
  reconcile_at_ = now + kPeriodicReconcileInterval;
  reconcile_backoff_.increase();
  tunnel_monitor_.reconcile_tunnel(snapshot.links, snapshot.addresses, snapshot.routes);
  links_.clear();
  for (const LinkEntry& link : snapshot.links) {
    links_[link.index] = link;
    // The kernel refuses addresses and routes on a link whose IPv6 is disabled.
    ipv6_settings_.enable_ipv6(link);
    if (link.index == kLoopbackIndex && !link.is_up) rtnetlink_.queue_link_up(link.index);
  }
  interface_table_.reconcile_interfaces(snapshot.links, snapshot.addresses, snapshot.routes);
  schedule_route_verification(now);
  neighbor_cache_.reconcile_entries(now - started_at_ > kInheritedNeighborLifetime);
  // A route needs its preferred source.
  locator_table_.reconcile_locators(snapshot.addresses);
  source_selector_.set_addresses(snapshot.addresses);
  route_table_.expect_preferred_sources(select_sources());
  route_table_.reconcile_routes(snapshot.routes);
  update_transit_rules();
}

void Kernel::update_transit_rules() {
  transit_sources_ = list_transit_sources(route_table_);
  have_links_changed_ = false;
  std::vector<std::string> names;
  if (!transit_sources_.empty()) {
    for (const auto& [index, interface] : interface_table_.get_interfaces())
      names.push_back(interface.link.name);
  }
  reconcile_transit_rules(rtnetlink_, names, transit_sources_);
}

}  // namespace vento

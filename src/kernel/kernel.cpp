#include "kernel/kernel.hpp"

#include <algorithm>

#include "kernel/transit_rules.hpp"
#include "linux/clock.hpp"
#include "linux/procfs.hpp"
#include "linux/special_prefixes.hpp"

namespace vento {
namespace {

/// The delay doubles while reconciliations follow each other, so a lasting failure or another program is
/// cheap.
constexpr Duration kMinReconcileDelay = 50ms;
constexpr Duration kMaxReconcileDelay = 5s;
constexpr Duration kPeriodicReconcileInterval = 10min;
/// Inherited routes use the neighbor entries of the previous daemon until the adjacencies are up again.
constexpr Duration kInheritedNeighborLifetime = 60s;

void enable_forwarding(Rtnetlink& rtnetlink, const std::vector<LinkEntry>& links,
                       const std::vector<RouteEntry>& routes) {
  // Opening a file in /proc/sys/net takes a host-wide lock once for each network namespace.
  if (rtnetlink.is_forwarding_enabled()) return;
  // Forwarding makes the kernel drop an uplink's advertised default route, unless accept_ra is 2.
  for (const RouteEntry& route : routes) {
    if (route.protocol != RTPROT_RA || route.prefix != kDefaultPrefix) continue;
    for (const LinkEntry& link : links) {
      if (link.index == route.interface_index && read_ipv6_setting(link.name, "accept_ra") == 1) {
        write_ipv6_setting(link.name, "accept_ra", 2);
      }
    }
  }
  write_ipv6_setting("all", "forwarding", 1);
}

}  // namespace

Kernel::Kernel()
    : subscription_(RTMGRP_LINK | RTMGRP_NEIGH | RTMGRP_IPV6_IFADDR | RTMGRP_IPV6_ROUTE,
                    rtnetlink_.get_port_id(), RTM_NEWNEIGH),
      started_at_(read_clock()) {}

InheritedState Kernel::adopt_state(std::vector<std::string> interface_globs) {
  interface_table_.set_globs(std::move(interface_globs));
  const std::optional<Snapshot> snapshot = dump_tables();
  if (!snapshot) throw std::system_error(*rtnetlink_.take_failure());
  InheritedState state{locator_table_.adopt_locators(started_at_, snapshot->addresses),
                       route_table_.adopt_routes(snapshot->routes)};
  reconcile_tables(started_at_, *snapshot);
  if (rtnetlink_.get_failure_code() == EPERM) {
    throw std::system_error(EPERM, std::generic_category(),
                            "cannot configure the network (ventod needs CAP_NET_ADMIN)");
  }
  enable_forwarding(rtnetlink_, snapshot->links, snapshot->routes);
  return state;
}

void Kernel::set_interface_globs(Instant now, std::vector<std::string> globs) {
  interface_table_.set_globs(std::move(globs));
  reconcile_at_ = now;
}

void Kernel::receive_notifications(Instant now) {
  const bool is_complete = subscription_.receive_notifications([&](const nlmsghdr& message) {
    if (apply_notification(message)) schedule_reconciliation(now);
  });
  interface_table_.commit_addresses();
  if (!is_complete) {
    ++counters_.netlink_overrun_count;
    schedule_reconciliation(now);
  }
}

bool Kernel::apply_notification(const nlmsghdr& message) {
  switch (message.nlmsg_type) {
    case RTM_NEWLINK:
      if (const auto link = LinkEntry::parse_message(message)) interface_table_.update_link(*link);
      ++counters_.link_change_count;
      have_links_changed_ = true;
      return false;
    case RTM_DELLINK:
      if (const auto link = LinkEntry::parse_message(message)) interface_table_.remove_link(link->index);
      ++counters_.link_change_count;
      have_links_changed_ = true;
      return false;
    case RTM_NEWADDR:
    case RTM_DELADDR: {
      const auto entry = AddressEntry::parse_message(message);
      if (!entry) return false;
      const bool is_present = message.nlmsg_type == RTM_NEWADDR;
      interface_table_.update_address(*entry, is_present);
      if (!is_present && kStableSpace.contains({entry->address, 128})) return true;
      return KernelLocatorTable::is_locator(*entry) &&
             (is_present != locator_table_.has_locator(entry->address) ||
              (is_present && entry->valid_seconds == kInfiniteLifetime));
    }
    case RTM_NEWROUTE:
    case RTM_DELROUTE: {
      const auto route = RouteEntry::parse_message(message);
      if (!route) return false;
      // A lookup could still miss the route, because the kernel sends this just before it is visible.
      if (message.nlmsg_type == RTM_NEWROUTE && route->type == RTN_LOCAL)
        locator_table_.record_activation(route->prefix.address);
      if (message.nlmsg_type == RTM_DELROUTE && route->prefix == kStableSpace) return true;
      if (route->protocol == kRouteProtocol || route_table_.has_route(route->prefix)) return true;
      const MeshInterface* interface = interface_table_.find_interface(route->interface_index);
      return message.nlmsg_type == RTM_DELROUTE && route->protocol == RTPROT_KERNEL &&
             ((interface != nullptr && interface->is_usable()) ||
              locator_table_.has_locator(route->prefix.address));
    }
    case RTM_DELNEIGH: {
      const auto entry = NeighborEntry::parse_message(message);
      return entry && neighbor_cache_.has_entry(*entry);
    }
    default:
      return false;
  }
}

void Kernel::schedule_reconciliation(Instant now) {
  if (now - reconciled_at_ > std::max<Duration>(reconcile_delay_, 1s)) reconcile_delay_ = kMinReconcileDelay;
  reconcile_at_ = std::min(reconcile_at_, now + reconcile_delay_);
}

std::optional<std::string> Kernel::poll(Instant now) {
  std::optional<std::string> failure;
  locator_table_.poll(now);
  if (now >= reconcile_at_) {
    reconcile_at_ = kNever;
    try {
      if (const std::optional<Snapshot> snapshot = dump_tables()) {
        reconcile_tables(now, *snapshot);
        update_transit_rules();
        enable_forwarding(rtnetlink_, snapshot->links, snapshot->routes);
      }
    } catch (const std::system_error& error) {
      failure = error.what();
    }
  }
  if (has_transit_rules_ != route_table_.has_route(kDefaultPrefix) ||
      (has_transit_rules_ && have_links_changed_)) {
    update_transit_rules();
  }
  if (const auto error = rtnetlink_.take_failure()) {
    ++counters_.netlink_failure_count;
    failure = error->what();
  }
  if (failure) schedule_reconciliation(now);
  return failure;
}

std::optional<Kernel::Snapshot> Kernel::dump_tables() {
  // The queued notifications are older than the dumps, and would undo what those show.
  subscription_.receive_notifications([](const nlmsghdr&) {});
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
  reconcile_delay_ = std::clamp(2 * reconcile_delay_, kMinReconcileDelay, kMaxReconcileDelay);
  for (const LinkEntry& link : snapshot.links) {
    if (link.index == kLoopbackIndex && !link.is_up) rtnetlink_.queue_link_up(link.index);
  }
  interface_table_.reconcile_interfaces(snapshot.links, snapshot.addresses, snapshot.routes);
  neighbor_cache_.reconcile_entries(now - started_at_ > kInheritedNeighborLifetime);
  route_table_.reconcile_routes(snapshot.routes);
  locator_table_.reconcile_locators(snapshot.addresses);
}

void Kernel::update_transit_rules() {
  has_transit_rules_ = route_table_.has_route(kDefaultPrefix);
  have_links_changed_ = false;
  std::vector<std::string> names;
  if (has_transit_rules_) {
    for (const auto& [index, interface] : interface_table_.get_interfaces())
      names.push_back(interface.link.name);
  }
  reconcile_transit_rules(rtnetlink_, names);
}

}  // namespace vento

// Keeps the kernel's network state equal to the desired state.
//
// Changes are written at once, in batches. A failed write, a foreign change or a lost notification schedules
// a reconciliation, which dumps the kernel's tables and corrects the differences. The few settings for which
// the kernel sends no notification are polled.
#pragma once

#include "base/backoff.hpp"
#include "kernel/interface_table.hpp"
#include "kernel/ipv6_settings.hpp"
#include "kernel/locator_table.hpp"
#include "kernel/neighbor_cache.hpp"
#include "kernel/route_table.hpp"
#include "kernel/source_selector.hpp"
#include "kernel/tunnel_monitor.hpp"

namespace vento {

struct InheritedState {
  std::vector<Locator> locators;
  std::vector<KernelRoute> routes;
};

/// Totals since the start.
struct KernelCounters {
  std::uint64_t reconciliation_count = 0;
  std::uint64_t netlink_overrun_count = 0;
  std::uint64_t netlink_failure_count = 0;
  std::uint64_t link_change_count = 0;
};

class Kernel {
 public:
  Kernel();

  /// Enables forwarding, prepares the interfaces and takes over what a previous daemon left.
  /// Throws std::system_error if the process lacks the privilege.
  InheritedState adopt_state(std::vector<std::string> interface_globs, const std::string& lan_interface = {});
  void set_interfaces(Instant now, std::vector<std::string> globs, const std::string& lan_interface);

  [[nodiscard]] int get_descriptor() const { return subscription_.get_descriptor(); }
  void receive_notifications(Instant now);
  /// `observer` also gets the notifications for IPv4. Any that it misses are followed by a reconciliation.
  void set_observer(NetlinkHandler observer) { observer_ = std::move(observer); }
  /// Reconciles if that is due. Returns the first failure since the last call, which will be retried.
  std::optional<std::string> poll(Instant now);
  [[nodiscard]] Instant get_next_deadline() const;

  KernelInterfaceTable& get_interface_table() { return interface_table_; }
  KernelRouteTable& get_route_table() { return route_table_; }
  KernelLocatorTable& get_locator_table() { return locator_table_; }
  KernelNeighborCache& get_neighbor_cache() { return neighbor_cache_; }
  [[nodiscard]] const std::map<InterfaceIndex, LinkEntry>& get_links() const { return links_; }
  /// Changes whenever the result of get_links may have changed.
  [[nodiscard]] std::uint64_t get_link_version() const {
    return counters_.link_change_count + counters_.reconciliation_count;
  }
  /// Returns the mesh interfaces among `indexes`, and among the bridges, bonds and VLANs on top of them.
  [[nodiscard]] std::set<InterfaceIndex> list_mesh_interfaces_above(std::set<InterfaceIndex> indexes) const;
  [[nodiscard]] const KernelCounters& get_counters() const { return counters_; }

 private:
  static constexpr Duration kMaxReconcileDelay = 5s;

  struct Snapshot {
    std::vector<LinkEntry> links;
    std::vector<AddressEntry> addresses;
    std::vector<RouteEntry> routes;
  };

  /// Returns true if the notification shows a difference that only a reconciliation corrects.
  bool apply_notification(const nlmsghdr& message);
  bool apply_link_change(const LinkEntry& link, bool is_present);
  void schedule_reconciliation(Instant now, Duration max_delay);
  void schedule_route_verification(Instant now);
  /// Restores the routes of the interfaces that have become usable. Their removal while an interface is
  /// unusable causes no repair, and with net.ipv6.route.skip_notify_on_dev_down no notification.
  void verify_routes();
  std::optional<Snapshot> dump_tables();
  void reconcile_tables(Instant now, const Snapshot& snapshot);
  void update_transit_rules();
  [[nodiscard]] PreferredSources select_sources() const {
    return source_selector_.select_sources(locator_table_.get_preferred_address());
  }
  void update_sources() { route_table_.set_preferred_sources(select_sources()); }

  Rtnetlink rtnetlink_;
  /// Every subscriber on the host slows every route change, in all network namespaces, so there is only one.
  NetlinkSubscription subscription_;
  NetlinkHandler observer_;
  std::map<InterfaceIndex, LinkEntry> links_;
  KernelInterfaceTable interface_table_{rtnetlink_};
  KernelRouteTable route_table_{rtnetlink_, links_};
  KernelLocatorTable locator_table_{rtnetlink_, [this] { update_sources(); }};
  KernelNeighborCache neighbor_cache_{rtnetlink_};
  KernelIpv6Settings ipv6_settings_{rtnetlink_, interface_table_};
  KernelTunnelMonitor tunnel_monitor_{rtnetlink_};
  KernelSourceSelector source_selector_{tunnel_monitor_};
  /// Empty without transit rules.
  std::vector<Ipv6Prefix> transit_sources_;
  bool have_links_changed_ = false;
  /// The interfaces that have gone down or up since their routes were written.
  std::set<InterfaceIndex> toggled_indexes_;
  Instant started_at_;
  Instant settings_polled_at_ = started_at_;
  Instant reconciled_at_;
  Instant reconcile_at_ = kNever;
  Instant verify_routes_at_ = kNever;
  Backoff reconcile_backoff_{50ms, kMaxReconcileDelay};
  KernelCounters counters_;
};

}  // namespace vento

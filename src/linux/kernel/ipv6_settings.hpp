// The settings under net.ipv6.conf that the daemon relies on.
//
// Forwarding makes the kernel ignore router advertisements, unless accept_ra is 2. If the daemon enables
// forwarding, it therefore raises accept_ra on every interface that could be an uplink, now or later.
//
// Opening a file in /proc/sys/net takes a host-wide lock once for each network namespace, so the values come
// from netlink where possible.
#pragma once

#include "kernel/interface_table.hpp"

namespace vento {

/// A failed write is recorded in the Rtnetlink, like a failed netlink change.
class KernelIpv6Settings {
 public:
  KernelIpv6Settings(Rtnetlink& rtnetlink, const KernelInterfaceTable& interface_table)
      : rtnetlink_(rtnetlink), interface_table_(interface_table) {}

  /// Takes effect with the next reconcile_settings.
  void set_lan_interface(std::string name) { lan_interface_ = std::move(name); }

  /// Clears disable_ipv6 if the daemon uses `link`.
  void enable_ipv6(const LinkEntry& link);
  /// Corrects the settings of a new or changed link. Returns true if that needs a reconciliation.
  bool update_link(const LinkEntry& link);
  void remove_link(InterfaceIndex index) { uplinks_.erase(index); }
  /// Throws std::system_error if it cannot enable forwarding.
  void reconcile_settings(const std::vector<LinkEntry>& links, const std::vector<RouteEntry>& routes);
  /// Call periodically, because the kernel sends no notification when accept_ra changes.
  void restore_accept_ra();

 private:
  /// Returns true for the mesh and LAN interfaces.
  [[nodiscard]] bool is_routed(const LinkEntry& link) const;
  /// Returns true if the daemon puts addresses or routes on `link`.
  [[nodiscard]] bool is_managed(const LinkEntry& link) const;
  /// Returns true if `link` has the advertised default route of an uplink.
  [[nodiscard]] bool has_advertised_route(const LinkEntry& link, const std::vector<RouteEntry>& routes) const;
  void raise_accept_ra(const LinkEntry& link);
  /// Writes `value` only if the setting equals `expected_value`.
  void replace_setting(const std::string& interface_name, const char* setting, int expected_value, int value);

  Rtnetlink& rtnetlink_;
  const KernelInterfaceTable& interface_table_;
  std::string lan_interface_;
  /// True if this daemon or a previous one enabled forwarding. Unknown before the first reconciliation.
  std::optional<bool> owns_forwarding_;
  /// The unmanaged interfaces whose accept_ra is kept at 2.
  std::map<InterfaceIndex, LinkEntry> uplinks_;
};

}  // namespace vento

// Detects foreign changes to the devices, addresses and routes of the stable address layer.
//
// The setup of that layer follows every reconciliation and creates whatever is absent. This class requests
// the reconciliation, and corrects or removes the objects that are present but unusable.
#pragma once

#include <map>

#include "kernel/rtnetlink.hpp"

namespace vento {

class KernelTunnelMonitor {
 public:
  explicit KernelTunnelMonitor(Rtnetlink& rtnetlink) : rtnetlink_(rtnetlink) {}

  /// Takes effect with the next reconcile_tunnel.
  void set_lan_interface(std::string name) { lan_interface_ = std::move(name); }
  [[nodiscard]] bool is_lan_interface(const LinkEntry& link) const { return link.name == lan_interface_; }

  void update_link(const LinkEntry& link);
  void remove_link(InterfaceIndex index) { devices_.erase(index); }
  /// A removed device does not count, so that the cleanup after a failed setup causes no further setup.
  [[nodiscard]] bool has_changed_device() const;
  [[nodiscard]] bool has_device(InterfaceIndex index) const { return devices_.contains(index); }
  /// Call periodically, because the kernel sends no notification when an address label changes.
  bool is_address_label_wrong();
  void reconcile_tunnel(const std::vector<LinkEntry>& links, const std::vector<AddressEntry>& addresses,
                        const std::vector<RouteEntry>& routes);

 private:
  struct Device {
    /// The state at the activation or at the last reconciliation.
    LinkEntry link;
    bool has_changed = false;
  };

  void reconcile_address(const AddressEntry& entry, const std::vector<RouteEntry>& routes);

  Rtnetlink& rtnetlink_;
  std::string lan_interface_;
  std::map<InterfaceIndex, Device> devices_;
};

}  // namespace vento

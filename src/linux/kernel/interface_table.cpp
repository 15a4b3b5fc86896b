#include "kernel/interface_table.hpp"

#include <fnmatch.h>
#include <sodium.h>

#include <algorithm>

#include "os/special_prefixes.hpp"

namespace vento {
namespace {

using AddressState = MeshInterface::AddressState;

constexpr std::uint32_t kMinimumMtu = 1280;
constexpr Ipv6Prefix kLinkLocalSubnet{kLinkLocalSpace.address, 64};
/// The metric of the routes that the kernel adds to every interface.
constexpr std::uint32_t kKernelRouteMetric = 256;

Ipv6Address draw_link_local_address() {
  Ipv6Address address = kDaemonLinkLocalSpace.address;
  const auto suffix = std::span(address).subspan(kDaemonLinkLocalSpace.length / 8);
  randombytes_buf(suffix.data(), suffix.size());
  return address;
}

/// Returns an empty string if the link can have an IPv6 address and receive packets for it.
std::string_view get_link_obstacle(const LinkEntry& link) {
  if (!link.is_up) return "down";
  if (link.is_port) return "port";
  return link.mtu < kMinimumMtu ? "small_mtu" : "";
}

}  // namespace

std::string_view MeshInterface::get_state() const {
  if (const std::string_view obstacle = get_link_obstacle(link); !obstacle.empty()) return obstacle;
  if (!link.has_carrier) return "no_carrier";
  return address_state == AddressState::kInstalled ? "up" : "no_address";
}

const MeshInterface* KernelInterfaceTable::find_interface(InterfaceIndex index) const {
  const auto entry = interfaces_.find(index);
  return entry == interfaces_.end() ? nullptr : &entry->second;
}

bool KernelInterfaceTable::matches_link(const LinkEntry& link) const {
  const auto matches_name = [&](const std::string& glob) {
    return fnmatch(glob.c_str(), link.name.c_str(), 0) == 0;
  };
  return link.index != kLoopbackIndex && !link.is_tunnel_device() &&
         std::ranges::any_of(globs_, matches_name);
}

void KernelInterfaceTable::update_link(const LinkEntry& link) {
  if (!matches_link(link)) {
    if (const MeshInterface* interface = find_interface(link.index))
      queue_address_change(Change::kRemove, *interface);
    remove_link(link.index);
    return;
  }
  const auto [entry, is_new] = interfaces_.try_emplace(link.index);
  MeshInterface& interface = entry->second;
  if (is_new) interface.address = draw_link_local_address();
  if (!get_link_obstacle(link).empty()) interface.address_state = AddressState::kAbsent;
  interface.link = link;
  interface.has_verified_routes &= interface.is_usable();
  changed_indexes_.insert(link.index);
}

void KernelInterfaceTable::remove_link(InterfaceIndex index) {
  if (interfaces_.erase(index) != 0) changed_indexes_.insert(index);
}

void KernelInterfaceTable::update_address(const AddressEntry& entry, bool is_present) {
  const auto match = interfaces_.find(entry.interface_index);
  if (match == interfaces_.end() || !kDaemonLinkLocalSpace.contains({entry.address, 128})) return;
  MeshInterface& interface = match->second;
  if (is_present && interface.address_state == AddressState::kAbsent) interface.address = entry.address;
  if (interface.address != entry.address) return;
  const AddressState present_state = entry.is_tentative ? AddressState::kRequested : AddressState::kInstalled;
  interface.address_state = is_present ? present_state : AddressState::kAbsent;
  interface.has_verified_routes &= interface.is_usable();
  changed_indexes_.insert(entry.interface_index);
}

void KernelInterfaceTable::commit_addresses() {
  for (const InterfaceIndex index : changed_indexes_) {
    const auto entry = interfaces_.find(index);
    if (entry == interfaces_.end()) continue;
    MeshInterface& interface = entry->second;
    if (interface.address_state != AddressState::kAbsent || !get_link_obstacle(interface.link).empty())
      continue;
    // The kernel's notification, not its reply, says that the address receives packets.
    interface.address_state = AddressState::kRequested;
    queue_address_change(Change::kReplace, interface);
  }
  rtnetlink_.commit_changes();
}

void KernelInterfaceTable::reconcile_interfaces(const std::vector<LinkEntry>& links,
                                                const std::vector<AddressEntry>& addresses,
                                                const std::vector<RouteEntry>& routes) {
  std::set<InterfaceIndex> deleted_indexes;
  std::set<InterfaceIndex> previously_usable_indexes;
  for (auto& [index, interface] : interfaces_) {
    deleted_indexes.insert(index);
    if (interface.is_usable()) previously_usable_indexes.insert(index);
    interface.address_state = AddressState::kAbsent;
  }
  for (const LinkEntry& link : links) {
    deleted_indexes.erase(link.index);
    update_link(link);
  }
  for (const InterfaceIndex index : deleted_indexes) remove_link(index);
  for (const AddressEntry& entry : addresses) {
    update_address(entry, true);
    // A previous daemon may have had other mesh interfaces.
    if (kDaemonLinkLocalSpace.contains({entry.address, 128}) && !interfaces_.contains(entry.interface_index))
      rtnetlink_.queue_change(Change::kRemove, entry);
  }
  // The kernel may still be adding the routes of the other interfaces.
  restore_kernel_routes(routes, previously_usable_indexes);
  commit_addresses();
}

void KernelInterfaceTable::restore_kernel_routes(const std::vector<RouteEntry>& routes,
                                                 const std::set<InterfaceIndex>& indexes) {
  std::set<std::pair<InterfaceIndex, Ipv6Prefix>> installed;
  for (const RouteEntry& route : routes) {
    if (route.protocol != kRouteProtocol && indexes.contains(route.interface_index))
      installed.emplace(route.interface_index, route.prefix);
  }
  for (auto& [index, interface] : interfaces_) {
    if (!indexes.contains(index) || !interface.is_usable()) continue;
    const RouteEntry route{.prefix = kLinkLocalSubnet,
                           .interface_index = index,
                           .metric = kKernelRouteMetric,
                           .protocol = RTPROT_KERNEL};
    if (!installed.contains({index, route.prefix})) rtnetlink_.queue_change(Change::kReplace, route);
    // Adding the address again restores both routes of the local table.
    if (!installed.contains({index, {interface.address, 128}}) ||
        !installed.contains({index, kMulticastSpace})) {
      queue_address_change(Change::kRemove, interface);
      interface.address_state = AddressState::kAbsent;
    }
    interface.has_verified_routes = interface.is_usable();
  }
}

std::set<InterfaceIndex> KernelInterfaceTable::list_unverified_indexes() const {
  std::set<InterfaceIndex> indexes;
  for (const auto& [index, interface] : interfaces_) {
    if (!interface.has_verified_routes && interface.is_usable()) indexes.insert(index);
  }
  return indexes;
}

void KernelInterfaceTable::queue_address_change(Change change, const MeshInterface& interface) {
  rtnetlink_.queue_change(change,
                          AddressEntry{interface.link.index, interface.address, kLinkLocalSubnet.length});
}

}  // namespace vento

// The interfaces that match the configured globs, each with a link-local address of the daemon's own.
//
// The address is random, so it needs no duplicate address detection, and neither a cloned disk nor a shared
// MAC address duplicates it. A restarted daemon recognizes it by its prefix, so the neighbors' routes stay
// valid.
#pragma once

#include <map>
#include <set>

#include "kernel/rtnetlink.hpp"

namespace vento {

/// fe80::7665:0:0:0/80.
inline constexpr Ipv6Prefix kDaemonLinkLocalSpace{{0xfe, 0x80, 0, 0, 0, 0, 0, 0, 0x76, 0x65}, 80};

struct MeshInterface {
  enum class AddressState : std::uint8_t { kAbsent, kRequested, kInstalled };

  LinkEntry link;
  Ipv6Address address{};
  AddressState address_state = AddressState::kAbsent;
  /// The routes were compared with a dump after the interface last became usable.
  bool has_verified_routes = false;

  /// Returns "up", or the obstacle: "down", "port", "small_mtu", "no_carrier" or "no_address".
  [[nodiscard]] std::string_view get_state() const;
  [[nodiscard]] bool is_usable() const { return get_state() == "up"; }
};

class KernelInterfaceTable {
 public:
  using InterfaceMap = std::map<InterfaceIndex, MeshInterface>;

  explicit KernelInterfaceTable(Rtnetlink& rtnetlink) : rtnetlink_(rtnetlink) {}

  /// Takes effect with the next reconcile_interfaces.
  void set_globs(std::vector<std::string> globs) { globs_ = std::move(globs); }
  [[nodiscard]] bool matches_link(const LinkEntry& link) const;

  /// These three apply notifications. Call commit_addresses after them.
  void update_link(const LinkEntry& link);
  void remove_link(InterfaceIndex index);
  void update_address(const AddressEntry& entry, bool is_present);
  /// Adds the missing link-local addresses, and removes those of interfaces that no longer match.
  void commit_addresses();

  /// Replaces the table with the dumps, and restores missing link-local addresses and their routes.
  void reconcile_interfaces(const std::vector<LinkEntry>& links, const std::vector<AddressEntry>& addresses,
                            const std::vector<RouteEntry>& routes);
  /// Restores the kernel's own routes of the interfaces `indexes`, which were usable before the dump of
  /// `routes`. Call commit_addresses after it.
  void restore_kernel_routes(const std::vector<RouteEntry>& routes, const std::set<InterfaceIndex>& indexes);
  /// Returns the usable interfaces without MeshInterface::has_verified_routes.
  [[nodiscard]] std::set<InterfaceIndex> list_unverified_indexes() const;

  [[nodiscard]] const InterfaceMap& get_interfaces() const { return interfaces_; }
  /// Returns null if `index` is not a mesh interface.
  [[nodiscard]] const MeshInterface* find_interface(InterfaceIndex index) const;
  /// Returns the interfaces that may have been added, changed or removed since the last call.
  std::set<InterfaceIndex> take_changed_indexes() { return std::exchange(changed_indexes_, {}); }

 private:
  void queue_address_change(Change change, const MeshInterface& interface);

  Rtnetlink& rtnetlink_;
  std::vector<std::string> globs_;
  InterfaceMap interfaces_;
  std::set<InterfaceIndex> changed_indexes_;
};

}  // namespace vento

// The nftables table `inet vento`, which every node has.
//
// - Only an authenticated neighbor may send into the mesh, or to the ports of the tunnel and the directory.
//   The set `neighbors` has the interface and the MAC address of each.
// - The daemon's own packets and transit packets skip connection tracking, whichever table enables it.
// - The node sends to a locator only from a locator, and no link packet to a mesh address.
//
// A relay passes a tunnel packet with the first rule of `prerouting`, and has no other chain on that path.
#pragma once

#include <set>

#include "kernel/neighbor_cache.hpp"
#include "os/nftables.hpp"

namespace vento {

/// What the filter needs to know about the node's other networks.
struct IngressPolicy {
  Ipv6Prefix stable_prefix;
  /// Its hosts are trusted, even if it is a mesh interface.
  std::string lan_interface;
  /// The mesh interfaces through which other programs have routes, and on which hosts without the key may
  /// thus send from other addresses than those of the mesh.
  std::set<std::string> shared_interfaces;
  /// A frame that one of these bridges passes between its ports is not filtered.
  std::set<std::string> mesh_bridges;
  std::set<MacAddress> bridge_addresses;
  /// Whether the packets to an external prefix are transit packets. The longest prefix applies.
  std::map<Ipv6Prefix, bool> transit_prefixes;
  /// The same for packets from mesh addresses that match none of them.
  bool is_default_transit = true;

  bool operator==(const IngressPolicy&) const = default;
};

/// Every member throws std::system_error. The table stays in the kernel, like the tunnel that it protects.
class IngressFilter {
 public:
  /// An interface name and a MAC address, as nftables concatenates them.
  struct NeighborKey {
    PaddedName interface_name{};
    MacAddress mac_address{};
    std::array<std::uint8_t, 2> padding{};

    auto operator<=>(const NeighborKey&) const = default;
  };

  /// Atomically replaces the table.
  /// `accepts_ipv4` leaves the IPv4 packets from the tunnel to the edge firewall.
  IngressFilter(const IngressPolicy& policy, std::set<std::string> mesh_interfaces,
                std::set<NeighborKey> neighbors, bool accepts_ipv4, Instant now, Instant locator_deadline);

  void set_interfaces(std::set<std::string> mesh_interfaces);
  void set_neighbors(std::set<NeighborKey> neighbors);
  /// Without a preferred locator, the kernel selects another address as the source of packets to locators.
  /// Replies could then reach at most a clone, so those packets are dropped. That applies from `deadline`
  /// even if the daemon has exited.
  void set_locator_deadline(Instant now, Instant deadline);
  /// Another program may have removed or changed the table.
  bool is_installed();

 private:
  void queue_interfaces(const std::set<std::string>& names);
  void queue_locator_element(Instant now, Duration lifetime);

  NftablesTable table_;
  std::set<std::string> interfaces_;
  std::set<NeighborKey> neighbors_;
  /// The generation of the ruleset in which the kernel last had `neighbors_`.
  std::uint32_t verified_generation_ = 0;
  /// When the element of the set `addressed` expires.
  Instant locator_expiry_{};
};

/// Returns the keys of the entries of `cache` whose interface is in `links`.
std::set<IngressFilter::NeighborKey> list_neighbor_keys(const KernelNeighborCache& cache,
                                                        const std::map<InterfaceIndex, LinkEntry>& links);

}  // namespace vento

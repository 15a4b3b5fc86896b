// The nftables table that keeps hosts outside the mesh away from the tunnel and the directory:
//
//   table inet vento {
//     set mesh { type iface_index }
//     set addressed { type nf_proto; flags timeout }
//     chain input   { udp dport 26902-26903 iif != @mesh drop }
//     chain forward { ip6 daddr fd76::/16 udp dport 26902-26903 iif != @mesh drop }
//     # In both chains, because VXLAN-GPE can also carry IPv4:
//     meta nfproto ipv4 iifname "vento-stable" drop
//     chain output  { ip6 saddr fc00::/8 ip6 daddr fd76::/16 meta nfproto != @addressed drop }
//     chain output  { meta mark 0x76 ip6 daddr { fc00::/8, fd76::/16 } drop }  # See kLinkPacketMark.
//   }
#pragma once

#include <set>

#include "os/netlink_socket.hpp"

namespace vento {

/// Every member throws std::system_error. The table stays in the kernel, like the tunnel that it protects.
class IngressFilter {
 public:
  /// Atomically replaces the rules. The interfaces of a previous daemon stay until set_interfaces.
  IngressFilter();

  void set_interfaces(std::set<InterfaceIndex> mesh_interfaces);
  /// Without a locator, the kernel selects the stable address as the source of packets to locators. Replies
  /// could then reach only a clone, so those packets are dropped. That applies from `deadline` even if the
  /// daemon has exited.
  void set_locator_deadline(Instant now, Instant deadline);
  /// A firewall reload may have removed the table.
  bool is_installed();

 private:
  nlmsghdr& queue_request(int type, std::uint16_t flags);
  void queue_batch_marker(std::uint16_t type);
  void queue_chain(const char* name, std::uint32_t hook);
  void queue_ingress_chain(const char* name, std::uint32_t hook);
  void queue_output_chain();
  nlmsghdr& queue_set(const char* name, std::uint32_t key_type, std::uint32_t key_size);
  void queue_set_flush(const char* set);
  /// A `lifetime` of zero is unlimited.
  template <typename Key>
  void queue_element(int type, const char* set, Key value, Duration lifetime);
  void read_interfaces();
  void change_interface(int type, InterfaceIndex index);
  void commit_batch();

  NetlinkClient client_;
  std::set<InterfaceIndex> interfaces_;
  /// When the element of the set `addressed` expires.
  Instant locator_expiry_{};
};

}  // namespace vento

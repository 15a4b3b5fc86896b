// The nftables table that keeps hosts outside the mesh away from the tunnel and the directory:
//
//   table inet vento {
//     set mesh_names { type ifname }
//     set addressed { type nf_proto; flags timeout }
//     chain check_probe { oif lo udp dport 26903 meta mark != 0x77 drop }  # See kForwardingProbeMark.
//     chain input   { iif lo udp dport 26903 ip6 daddr ::1 accept }
//     chain input   { udp dport 26902 iif lo accept }  # A node can be a replica of its own record.
//     chain input   { udp dport 26902-26903 iifname != @mesh_names drop }
//     chain input   { meta nfproto ipv6 udp dport 26904 iifname != "vento-stable" drop }
//     chain forward { ip6 daddr fd76::/16 udp dport 26902-26903 iifname != @mesh_names drop }
//     # In both chains, because VXLAN-GPE can also carry IPv4:
//     meta nfproto ipv4 iifname "vento-stable" drop
//     chain output  { ip6 saddr != { fd76::/16, fe80::/10 } ip6 daddr fd76::/16 meta nfproto != @addressed
//     drop } chain output  { meta mark 0x76 ip6 daddr { fc00::/8, fd76::/16 } drop }  # See kLinkPacketMark.
//   }
#pragma once

#include <set>

#include "os/nftables.hpp"

namespace vento {

/// Every member throws std::system_error. The table stays in the kernel, like the tunnel that it protects.
class IngressFilter {
 public:
  /// Atomically replaces the table.
  /// `accepts_ipv4` leaves the IPv4 packets from the tunnel to the edge firewall.
  IngressFilter(std::set<std::string> mesh_interfaces, bool accepts_ipv4, Instant now,
                Instant locator_deadline);

  void set_interfaces(std::set<std::string> mesh_interfaces);
  /// Without a preferred locator, the kernel selects another address as the source of packets to locators.
  /// Replies could then reach at most a clone, so those packets are dropped. That applies from `deadline`
  /// even if the daemon has exited.
  void set_locator_deadline(Instant now, Instant deadline);
  /// Another program may have removed or changed the table.
  bool is_installed() { return !table_.has_changed(); }

 private:
  void queue_ingress_chain(const char* name, std::uint32_t hook, bool accepts_ipv4);
  void queue_output_chain();
  void queue_interfaces(const std::set<std::string>& names);
  void queue_locator_element(Instant now, Duration lifetime);

  NftablesTable table_;
  std::set<std::string> interfaces_;
  /// When the element of the set `addressed` expires.
  Instant locator_expiry_{};
};

}  // namespace vento

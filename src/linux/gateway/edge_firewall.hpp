// The nftables table `inet vento_edge`: what crosses between the mesh and the other networks of a router.
//
// A packet from the mesh may leave it only as a reply, towards an announced or exposed prefix, or through the
// uplink of a default gateway towards a public address. It then gets the router's address as its source.
// A packet enters the mesh only as a reply, from the LAN, or from a network that the configuration admits.
#pragma once

#include "gateway/edge_policy.hpp"
#include "gateway/guard_table.hpp"

namespace vento {

struct TrafficCounts {
  std::uint64_t sent = 0;
  /// Without ICMP errors.
  std::uint64_t received = 0;
  /// All packets from the locator of the gateway. `received` includes those through other gateways.
  std::uint64_t received_from_gateway = 0;
  /// The packets to and from a former gateway of either IP version, which the other counts exclude.
  std::uint64_t former_gateway = 0;
};

/// The identifier and sequence number of the echo messages that TrafficCounts excludes.
inline constexpr std::array<std::uint8_t, 4> kUncountedEchoId{'v', 'e', 'n', 't'};

/// Returns the source address of the forwarding probe, which no client or LAN host has.
Ipv6Prefix get_probe_source(bool is_ipv4, const Ipv6Prefix& stable_prefix);

/// Every member throws std::system_error. The table stays in the kernel, which keeps forwarding.
class EdgeFirewall {
 public:
  EdgeFirewall();

  /// Atomically replaces the table, unless it already has `policy`. No value removes it.
  void set_policy(const std::optional<EdgePolicy>& policy);
  /// Returns false if another program has changed the table, which the next set_policy then replaces.
  bool check_table();
  /// Returns Ipv4Policy::forwarding_interfaces of the kernel's table, which may be a previous daemon's.
  std::set<InterfaceIndex> read_forwarding_interfaces();
  /// The same for EdgePolicy::has_locator_translations.
  bool read_locator_translation_flag();
  /// Returns the last policy that was installed.
  [[nodiscard]] const std::optional<EdgePolicy>& get_policy() const { return policy_; }
  [[nodiscard]] bool has_translations() const { return policy_ && policy_->has_translations(); }
  /// Returns whether `address` is public and outside the site.
  [[nodiscard]] bool is_on_internet(const Ipv6Address& address) const;
  /// Call periodically. See source_translation.hpp.
  void remove_stale_translations();
  /// Returns the packets of this node and its LAN through the mesh to the Internet and back. A change of the
  /// policy resets them.
  TrafficCounts read_traffic_counts(bool is_ipv4);
  /// Returns the forwarding probes that have reached an uplink.
  std::uint64_t read_probe_count(bool is_ipv4);
  /// Returns the TCP acknowledgments without data that have arrived from the configured `prefix`, and not
  /// from a longer one or, for a default prefix, the site. A change of the policy resets the count.
  std::uint64_t read_acknowledgment_count(const Ipv6Prefix& prefix);

 private:
  void queue_table(const EdgePolicy& policy);
  void queue_counter_chains(const EdgePolicy& policy);
  /// Creates the chain that counts a packet in `counter`, unless it belongs to a former gateway or a fixed
  /// prefix.
  void queue_counting_chain(const EdgePolicy& policy, const char* counter, bool is_ipv4, AddressField remote);
  void queue_probe_chain(const EdgePolicy& policy);
  void queue_acknowledgment_chain(const EdgePolicy& policy);
  void replace_guard_table(const std::optional<EdgePolicy>& policy);

  NftablesTable table_;
  /// Filters and translates new connections like `table_`.
  /// Without any translation chain, the kernel would reset the translated connections.
  GuardTable guard_table_{"vento_guard "};
  std::optional<EdgePolicy> policy_;
  /// For IPv6 and IPv4: the counters at their last read, and their totals over all replacements of the table.
  std::array<TrafficCounts, 2> kernel_counts_{};
  std::array<TrafficCounts, 2> total_counts_{};
  bool is_installed_ = false;
  std::uint64_t stale_packet_count_ = 0;
};

}  // namespace vento

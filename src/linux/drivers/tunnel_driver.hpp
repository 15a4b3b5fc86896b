// Connects the directory to the kernel: the devices, the ingress filter, the routes and the UDP socket.
//
// If the setup fails, the devices are removed and the node routes locators only. It still stores the records
// of other nodes. Every reconciliation of the kernel state repeats the setup, as does the periodic check
// after a temporary failure.
#pragma once

#include "config/config.hpp"
#include "directory/directory.hpp"
#include "kernel/kernel.hpp"
#include "log/logger.hpp"
#include "os/datagram_socket.hpp"
#include "tunnel/ingress_filter.hpp"
#include "tunnel/lan_table.hpp"
#include "tunnel/small_packet_rules.hpp"
#include "tunnel/tunnel_table.hpp"

namespace vento {

class TunnelDriver {
 public:
  /// Throws std::system_error if the directory's UDP port is in use.
  TunnelDriver(Directory& directory, const Config& config, Kernel& kernel, EventLoop& event_loop,
               Logger& logger);
  TunnelDriver(const TunnelDriver&) = delete;
  TunnelDriver& operator=(const TunnelDriver&) = delete;
  /// Makes the kernel hold first packets for the next daemon.
  ~TunnelDriver();

  void set_lan_router_prefixes(const std::vector<Ipv6Prefix>& prefixes,
                               std::vector<Ipv6Prefix> failed_prefixes) {
    lan_table_.set_router_prefixes(prefixes, std::move(failed_prefixes));
  }
  /// The LAN interface gets its address only while the edge firewall protects its hosts.
  void set_lan_protected(bool is_protected) {
    needs_setup_ |= std::exchange(is_lan_protected_, is_protected) != is_protected;
  }
  /// Takes effect at once if the filter is installed.
  void set_ingress_policy(IngressPolicy policy);
  /// Call after a change of the neighbor cache, and before a new neighbor can get routes from this node.
  void admit_neighbors();
  /// Call before Node::poll.
  void poll(Instant now);
  /// Schedules the repair of a route that another program has removed.
  void apply_notification(const nlmsghdr& message);
  void apply_output(const DirectoryOutput& output);
  /// Call for a route that has begun to require fragmentation.
  void reinstall_route(const Ipv6Prefix& prefix, const Ipv6Address& locator);
  /// Removes the default route from the Fragmenter and from kSmallPacketTable. Call it before the gateway
  /// changes, so that neither sends packets of the next session to the previous gateway.
  void remove_session_route();
  /// Drops the TCP segments for the default route that are in the lookup device at the next poll. They have
  /// lost the mark of their gateway, and another gateway would cause a reset.
  void discard_queued_segments() { stale_packet_count_ = kLookupQueueLength; }
  [[nodiscard]] Instant get_next_deadline() const;

  [[nodiscard]] bool is_active() const { return lookup_device_.is_open(); }
  /// Returns 0 unless the stable prefix is advertised on the LAN interface.
  [[nodiscard]] InterfaceIndex get_lan_index() const { return lan_table_.get_lan_index(); }
  [[nodiscard]] const std::string& get_lan_error() const { return lan_table_.get_error(); }
  /// Returns whether the setup has failed and will be repeated.
  [[nodiscard]] bool is_postponed() const { return !is_active() && (needs_setup_ || is_failure_temporary_); }
  /// Says why the layer is not active although it is enabled.
  [[nodiscard]] const std::string& get_error() const { return error_; }
  [[nodiscard]] Directory& get_directory() const { return directory_; }
  [[nodiscard]] const TunnelTable& get_table() const { return table_; }
  Fragmenter& get_fragmenter() { return fragmenter_; }
  /// Returns true once after the tunnel to the default gateway has begun to require fragmentation.
  bool take_default_route_error() { return std::exchange(has_default_route_error_, false); }

 private:
  void configure_kernel();
  void install_filter();
  void update_small_packet_rules();
  [[nodiscard]] std::set<std::string> list_mesh_interfaces() const;
  void update_address();
  void update_lan(const std::vector<AddressEntry>& removed_entries,
                  const std::optional<Ipv6Address>& address);
  void close_lookup_device();
  void disable_tunnel(const std::string& error);
  /// Empties the queue of the lookup device if the daemon has not run for kLookupTimeout.
  void discard_stale_packets(Instant now);
  void receive_user_packets();
  void receive_datagrams();
  void receive_tunnel_errors();

  Directory& directory_;
  const Config& config_;
  Kernel& kernel_;
  EventLoop& event_loop_;
  Logger& logger_;
  DatagramSocket socket_;
  FileDescriptor lookup_device_;
  NetlinkClient client_{NETLINK_ROUTE};
  const std::uint32_t port_id_ = client_.get_port_id();
  Fragmenter fragmenter_;
  TunnelTable table_{client_, fragmenter_};
  SmallPacketRules small_packet_rules_;
  /// It also exists without the tunnel, for the directory and for the tunnels of other nodes.
  std::unique_ptr<IngressFilter> filter_;
  IngressPolicy ingress_policy_;
  std::uint64_t neighbor_version_ = 0;
  LanTable lan_table_{event_loop_, client_, config_.state_directory};
  /// The values at the last poll.
  KernelCounters kernel_counters_;
  /// It is no deadline: the link layer wakes the daemon at least every 1.5 s.
  Instant next_filter_check_{};
  Instant last_wakeup_time_{};
  /// At most `backlog_count_` further packets of the lookup device may have waited since `backlog_time_`.
  std::uint32_t backlog_count_ = 0;
  Instant backlog_time_{};
  /// At most this many further packets of the lookup device may predate the routes of the present session.
  std::uint32_t stale_packet_count_ = 0;
  StableId stable_id_ = 0;
  bool needs_setup_ = true;
  bool has_lost_route_ = false;
  bool is_lan_protected_ = false;
  bool has_default_route_error_ = false;
  bool has_failed_ = false;
  bool is_failure_temporary_ = false;
  std::string error_;
};

}  // namespace vento

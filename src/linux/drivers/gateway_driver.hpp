// Connects the networks outside the mesh to the core and the kernel: the edge firewall, the health check,
// the announcements and the gateway routes.
//
// While the firewall cannot be installed, the node announces nothing and gives its LAN no addresses.
#pragma once

#include "drivers/session_driver.hpp"
#include "gateway/advertisement_listener.hpp"
#include "gateway/carrier_address.hpp"
#include "gateway/connection_limiter.hpp"
#include "gateway/edge_firewall.hpp"
#include "gateway/forwarding_probe.hpp"
#include "gateway/gateway_monitor.hpp"
#include "gateway/ipv4_settings.hpp"

namespace vento {

class GatewayDriver {
 public:
  GatewayDriver(Node& node, const Config& config, const NodeKey& node_key, Kernel& kernel,
                TunnelDriver& tunnel_driver, EventLoop& event_loop, Logger& logger);

  /// Call before `next_config` takes effect. Throws std::system_error, and then changes nothing.
  void apply_config(Instant now, const Config& next_config);
  /// A draining gateway withdraws its offers and its default route, and still serves its sessions. It has no
  /// effect on other nodes.
  void set_draining(Instant now, bool is_draining);
  [[nodiscard]] bool is_default_gateway() const {
    return contains(config_.announced_prefixes, kDefaultPrefix) || config_.is_ipv4_gateway();
  }
  [[nodiscard]] bool announces_default_route() const {
    return announcements_.offers_ipv4 || contains(announcements_.prefixes, kDefaultPrefix);
  }
  /// Call before TunnelDriver::poll, which makes the LAN reachable.
  void poll_firewall(Instant now);
  /// Call after TunnelDriver::poll and before Node::poll.
  void poll(Instant now);
  /// Call before TunnelDriver::apply_output.
  void apply_output(const DirectoryOutput& output);
  [[nodiscard]] Instant get_next_deadline() const;

  [[nodiscard]] const std::vector<Announcement>& get_announcements() const {
    return monitor_.get_announcements();
  }
  /// Returns "own_route", or SessionClient::get_internet_state. It is empty if the node does not use that IP
  /// version of the Internet.
  [[nodiscard]] std::string_view get_internet_state(bool is_ipv4) const;
  /// Says why the edge firewall is not installed.
  [[nodiscard]] const std::string& get_firewall_error() const { return firewall_error_; }
  [[nodiscard]] const SessionDriver& get_session_driver() const { return session_driver_; }

 private:
  /// Reads the inputs of the firewall for which no notification exists.
  void poll_inputs();
  void poll_fixed_prefixes();
  void poll_gateway_prefixes();
  void poll_limiter();
  void update_firewall();
  void update_listener(const EdgePolicy& policy);
  /// Logs a failure, which is repeated after a delay.
  void apply_routes(Instant now);
  /// Logs a failure, which the next check repeats.
  void update_pins(Instant now);
  void update_routes();
  void update_carrier_addresses();
  void update_ipv4_address();
  /// Returns true if the probe applies and has not passed recently.
  bool poll_probe(Instant now, bool is_ipv4);
  void update_availability(Instant now);
  void update_announcements();
  [[nodiscard]] bool needs_counters() const;
  [[nodiscard]] StableId get_id() const { return tunnel_driver_.get_directory().get_id(); }
  [[nodiscard]] Ipv6Address get_mesh_address() const;
  /// Returns all zero if the node has none.
  [[nodiscard]] Ipv6Address get_locator() const;

  Node& node_;
  const Config& config_;
  Kernel& kernel_;
  TunnelDriver& tunnel_driver_;
  Logger& logger_;
  NetlinkClient client_{NETLINK_ROUTE};
  UplinkTable uplink_table_{kernel_.get_links(), kernel_.get_interface_table()};
  GatewayRouteTable route_table_;
  GatewayMonitor monitor_;
  AdvertisementListener advertisement_listener_;
  SessionDriver session_driver_;
  GatewayAnnouncements announcements_;
  std::array<ForwardingProbe, 2> probes_{ForwardingProbe(false), ForwardingProbe(true)};
  std::array<CarrierAddress, 2> carrier_addresses_{CarrierAddress(false), CarrierAddress(true)};
  Ipv4Forwarding ipv4_forwarding_{kernel_.get_links()};
  /// The installed lease, or 0. No value until it is known.
  std::optional<std::uint32_t> ipv4_address_;
  /// No value until netfilter has been opened.
  std::optional<EdgeFirewall> firewall_;
  std::string firewall_error_;
  std::optional<ConnectionPinner> pinner_;
  /// Only on a gateway.
  std::optional<ConnectionLimiter> limiter_;

  /// The inputs of the last update.
  KernelCounters kernel_counters_;
  std::uint64_t uplink_version_ = 0;
  StableId id_ = 0;
  bool has_tunnel_ = false;
  bool has_locator_translations_ = false;
  bool has_counters_ = false;
  bool is_ipv4_router_ = false;
  /// On a LAN that is a mesh interface, a packet from another router's prefix may be that router's transit
  /// packet. Handing it to that router would make it loop.
  bool is_lan_in_mesh_ = false;
  std::vector<Ipv6Prefix> learned_prefixes_;
  std::vector<GatewayPrefix> gateway_prefixes_;
  Ipv6Address locator_{};
  /// Until then, these two are the previous daemon's, unless the core has learned such prefixes.
  Instant adoption_end_{};
  std::array<Ipv6Address, 2> gateway_locators_{};
  std::vector<IpRoute> fixed_prefix_routes_;
  /// The learned prefixes besides the default.
  std::set<Ipv6Prefix> fixed_prefixes_;
  bool has_edge_ = false;
  bool needs_tables_ = true;
  bool needs_firewall_ = true;
  bool needs_routes_ = true;
  bool needs_forwarding_ = false;
  bool has_polled_ = false;
  /// The kernel had a daemon's routes or tunnel at the start.
  bool has_previous_daemon_ = false;
  bool needs_announcement_ = false;
  Instant route_retry_time_{};
  Instant repair_time_ = kNever;
  /// When the firewall is checked and failures are retried. Without translations it is no deadline: the
  /// kernel's poll causes wakeups.
  Instant next_check_{};
};

}  // namespace vento

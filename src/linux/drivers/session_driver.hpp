// Connects GatewaySessions to the kernel: the sockets, the traffic counters, and the routes of the sessions
// and leases, which also record the sessions for the next daemon.
#pragma once

#include "drivers/tunnel_driver.hpp"
#include "gateway/connection_pinner.hpp"
#include "gateway/edge_firewall.hpp"
#include "gateway/gateway_route_table.hpp"
#include "gateway/gateway_sessions.hpp"
#include "gateway/icmp_socket.hpp"
#include "gateway/tunnel_sampler.hpp"
#include "tunnel/no_route_notifier.hpp"

namespace vento {

class SessionDriver {
 public:
  /// Throws std::system_error if the UDP port is in use.
  SessionDriver(Node& node, const Config& config, const NodeKey& node_key, TunnelDriver& tunnel_driver,
                GatewayRouteTable& route_table, EventLoop& event_loop, Logger& logger);

  /// Continues the sessions that a previous daemon has left in `routes`.
  void adopt_routes(Instant now, const std::vector<IpRoute>& routes);
  void apply_config(const Config& config);
  void set_service(bool is_ipv4, const GatewayService& service);
  /// Call before the directory's datagrams are sent, which acknowledge the moves.
  void apply_moves(const std::vector<StableId>& moved_ids);
  /// `firewall` has the traffic counters, and is null if it is not installed.
  void poll(Instant now, EdgeFirewall* firewall);
  [[nodiscard]] Instant get_next_deadline() const {
    return has_changed_ ? Instant{} : sessions_.get_next_deadline();
  }

  /// Returns true once after the result of list_routes, or the IPv4 address, has changed.
  bool take_change() { return std::exchange(has_changed_, false); }
  /// `default_source` restricts the IPv6 default route.
  std::vector<IpRoute> list_routes(const Ipv6Prefix& default_source);
  [[nodiscard]] NoRouteNotifier::GatewayRoutes list_gateway_routes() const;
  /// Returns no value while the address of an adopted IPv4 session is unknown.
  [[nodiscard]] std::optional<ConnectionPinner::State> get_slots() const;

  SessionServer& get_server() { return sessions_.get_server(); }
  [[nodiscard]] const SessionServer& get_server() const { return sessions_.get_server(); }
  [[nodiscard]] const SessionClient& get_client(bool is_ipv4) const { return sessions_.get_client(is_ipv4); }
  [[nodiscard]] const GatewaySelector& get_selector(bool is_ipv4) const {
    return get_client(is_ipv4).get_selector();
  }
  [[nodiscard]] bool has_seen_gateway() const { return sessions_.has_seen_gateway(); }
  /// Returns those of the IPv6 and the IPv4 session, or all zero.
  [[nodiscard]] std::array<Ipv6Address, 2> get_gateway_locators() const {
    return {get_client(false).get_session().locator, get_client(true).get_session().locator};
  }
  [[nodiscard]] std::size_t get_lease_count() const { return get_server().get_leases().size(); }

 private:
  struct Samplers {
    TunnelSampler sent_packets;
    TunnelSampler received_packets;
  };

  void adopt_route(Instant now, SessionClient& client, const IpRoute& route);
  /// Takes the lease from its record, and the former one from its local route in `routes`.
  void adopt_leases(const std::vector<IpRoute>& routes);
  void receive_messages();
  void apply_output();
  ClientInput read_client_input(bool is_ipv4, EdgeFirewall* firewall);
  void read_trial_packets(Instant now, SessionClient& client);
  /// See EchoProber::AddressLister.
  std::vector<Ipv6Address> list_echo_addresses(const SessionClient& client);
  void send_echo_requests(Instant now);
  void receive_ipv4_replies();
  void handle_echo_reply(const Ipv6Address& source);
  void handle_mtu_error(const Datagram& error);
  /// Has no effect unless an IPv4 session leads to `locator`.
  void update_ipv4_mtu(const Ipv6Address& locator);
  void install_lease(StableId client_id);
  void append_client_routes(const SessionClient& client, const Ipv6Prefix& default_source,
                            std::vector<IpRoute>& routes);
  [[nodiscard]] IpRoute make_lease_route(const Ipv4Lease& lease) const;
  [[nodiscard]] bool is_ipv4_gateway() const {
    return get_server().get_service(true).availability == Availability::kAvailable;
  }
  [[nodiscard]] Ipv6Address get_own_address() const {
    return get_stable_address(tunnel_driver_.get_directory().get_id());
  }

  GatewaySessions sessions_;
  EventLoop& event_loop_;
  const Config& config_;
  TunnelDriver& tunnel_driver_;
  GatewayRouteTable& route_table_;
  Logger& logger_;
  IcmpSocket echo_socket_;
  /// It is read at each poll.
  FileDescriptor ipv4_echo_socket_;
  NetlinkClient netlink_client_{NETLINK_ROUTE};
  IcmpSocket mtu_socket_;
  DatagramSocket socket_;
  const NodeKey& node_key_;
  /// IPv6 and IPv4.
  std::array<TrafficCounts, 2> traffic_counts_;
  std::array<Samplers, 2> samplers_{{{{false, true}, {false, false}}, {{true, true}, {true, false}}}};
  /// By the locator of the IPv4 gateway and of the former one.
  std::map<Ipv6Address, std::uint32_t> ipv4_mtus_;
  /// The two leases in the last routes, and the latest one that has ended, or 0.
  std::array<std::uint32_t, 2> leases_{};
  std::uint32_t ended_lease_ = 0;
  /// The lease routes of a previous daemon, which stay until their clients have had time to renew them.
  std::vector<IpRoute> inherited_routes_;
  Instant inherited_expiry_ = kNever;
  Instant next_maintenance_{};
  bool has_changed_ = false;
};

}  // namespace vento

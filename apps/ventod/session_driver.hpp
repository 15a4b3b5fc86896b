// Both ends of the sessions between default gateways and their clients: the socket, the choice of a gateway
// for each IP version, the IPv4 leases, and the tunnel routes that follow from them.
#pragma once

#include "gateway/client_table.hpp"
#include "gateway/connection_pinner.hpp"
#include "gateway/edge_firewall.hpp"
#include "gateway/gateway_review.hpp"
#include "gateway/gateway_route_table.hpp"
#include "gateway/gateway_selector.hpp"
#include "gateway/gateway_trial.hpp"
#include "gateway/icmp_socket.hpp"
#include "gateway/ipv4_lease_table.hpp"
#include "gateway/tunnel_sampler.hpp"
#include "node/node.hpp"
#include "tunnel/no_route_notifier.hpp"
#include "tunnel_driver.hpp"

namespace vento {

/// What a gateway answers to the requests for one IP version.
enum class Availability : std::uint8_t { kUnavailable, kUnknown, kFailingHealthCheck, kAvailable };

class SessionDriver {
 public:
  /// Throws std::system_error if the UDP port is in use.
  SessionDriver(Node& node, const Config& config, const NodeKey& node_key, TunnelDriver& tunnel_driver,
                GatewayRouteTable& route_table, EventLoop& event_loop, Logger& logger);

  /// Continues the sessions that a previous daemon has left in `routes`.
  void adopt_routes(Instant now, const std::vector<IpRoute>& routes);
  void set_availability(bool is_ipv4, Availability availability) {
    has_changed_ |= std::exchange(availability_.at(is_ipv4 ? 1 : 0), availability) != availability;
  }
  /// See SessionMessage::echo_address.
  void set_echo_address(bool is_ipv4, const std::optional<Ipv6Address>& address) {
    echo_addresses_.at(is_ipv4 ? 1 : 0) = address;
  }
  /// `rate_kbit` is that of the uplink, or 0 if it is unknown.
  void set_uplink_rate(bool is_ipv4, std::uint32_t rate_kbit) {
    uplink_rates_kbit_.at(is_ipv4 ? 1 : 0) = rate_kbit;
  }
  void remove_leases(const std::vector<StableId>& client_ids);
  void set_draining(Instant now, bool is_draining) {
    drain_start_ = is_draining ? std::min(drain_start_, now) : kNever;
  }
  [[nodiscard]] bool is_draining() const { return drain_start_ != kNever; }
  /// Returns whether the clients have had time to notice the drain, and none is left.
  [[nodiscard]] bool is_drained(Instant now) const;
  /// Call before the directory's datagrams are sent, which acknowledge the moves.
  void apply_moves(const std::vector<StableId>& moved_ids);
  /// `firewall` has the traffic counters, and is null if it is not installed.
  void poll(Instant now, EdgeFirewall* firewall);
  [[nodiscard]] Instant get_next_deadline() const;

  /// Returns true once after the result of list_routes or get_ipv4_address has changed.
  bool take_change() { return std::exchange(has_changed_, false); }
  /// `default_source` restricts the IPv6 default route.
  std::vector<IpRoute> list_routes(const Ipv6Prefix& default_source);
  /// Returns whether a gateway is known, so that the firewall has to count the traffic.
  [[nodiscard]] bool has_seen_gateway() const { return has_seen_gateway_; }
  [[nodiscard]] const GatewaySelector& get_selector(bool is_ipv4) const {
    return clients_.at(is_ipv4 ? 1 : 0).selector;
  }
  /// Returns "no_gateway", "gateway_failed", "unanswered", "destination_unanswered", "answered" or
  /// "untested".
  [[nodiscard]] std::string_view get_internet_state(Instant now, bool is_ipv4) const;
  /// Returns those of the IPv6 and the IPv4 session, or all zero.
  [[nodiscard]] std::array<Ipv6Address, 2> get_gateway_locators() const {
    return {clients_[0].session.locator, clients_[1].session.locator};
  }
  [[nodiscard]] NoRouteNotifier::GatewayRoutes list_gateway_routes() const;
  /// Returns a value that changes when this node moves or restarts.
  std::uint32_t compute_epoch(Instant now);
  [[nodiscard]] const GatewayReview& get_review(bool is_ipv4) const {
    return clients_.at(is_ipv4 ? 1 : 0).review;
  }
  [[nodiscard]] const ClientTable& get_client_table() const { return client_table_; }
  [[nodiscard]] const std::map<std::uint64_t, Ipv4Lease>& get_leases() const {
    return lease_table_.get_leases();
  }
  [[nodiscard]] std::size_t get_lease_count() const { return lease_table_.get_leases().size(); }
  /// Returns no value while the address of an adopted IPv4 session is unknown.
  [[nodiscard]] std::optional<ConnectionPinner::State> get_slots() const;

 private:
  /// What the kernel's state for one IP version derives from.
  struct Session {
    GatewayId gateway_id = 0;
    Ipv6Address locator{};
    std::uint32_t ipv4_address = 0;
    std::uint32_t mtu = 0;

    bool operator==(const Session&) const = default;
  };

  /// The silence of an address counts only if it has answered before. A firewall may drop its requests.
  struct EchoState {
    /// The gateway, its health check host and the IPv6 gateway. A change starts a verification.
    std::tuple<GatewayId, std::optional<Ipv6Address>, GatewayId> subject;
    Instant verification_end{};
    std::vector<Ipv6Address> addresses;
    std::set<Ipv6Address> verified_addresses;
    /// The first of `addresses` that is verified, or else the gateway's stable address.
    Ipv6Address selected_address{};
  };

  struct Client {
    bool is_ipv4;
    GatewaySelector selector;
    GatewayReview review;
    TrafficCounts traffic_counts;
    Session session;
    Session former_session;
    /// From then on, the client needs a session because it has no hop-by-hop default route.
    Instant route_deadline = kNever;
    EchoState echo;
    bool is_bypassed = false;
    /// An accepted gateway is known.
    bool has_offer = false;
    GatewayTrial trial;
    TunnelSampler sent_packets{is_ipv4, true};
    TunnelSampler received_packets{is_ipv4, false};
  };

  void receive_messages();
  [[nodiscard]] Ipv6Address get_own_address() const {
    return get_stable_address(tunnel_driver_.get_directory().get_id());
  }
  /// Returns the addresses that answer only while the gateway of `client` delivers packets, best first.
  std::vector<Ipv6Address> list_echo_addresses(const Client& client);
  /// Returns the destinations of the echo requests that are due.
  std::set<Ipv6Address> poll_echo_state(Instant now, Client& client);
  void receive_ipv4_replies();
  void send_echo_requests(Instant now);
  void handle_echo_reply(const Ipv6Address& source);
  void handle_mtu_error(const Datagram& error);
  void answer_request(Instant now, StableId client_id, SessionMessage message);
  void handle_reply(Instant now, GatewayId sender, const SessionMessage& reply);
  void send_request(Instant now, const Client& client, GatewayId id);
  /// Tells both gateways at once, so that the next client sees their new loads.
  void change_gateway(Instant now, Client& client, GatewayId id, std::uint32_t ipv4_address);
  void send_message(StableId id, const SessionMessage& message);
  void install_lease(Ipv4Lease& lease, const Ipv6Address& locator);
  void poll_client(Instant now, Client& client, EdgeFirewall* firewall);
  /// Unlike that of `input`, `has_received` does not wait for the firewall to learn the gateway's locator.
  void poll_trial(Instant now, Client& client, const GatewaySelector::Input& input, bool has_received);
  void read_trial_packets(Instant now, Client& client);
  void send_trial_copies(Instant now, Client& client, const GatewayTrial::Alternative& alternative);
  [[nodiscard]] Ipv6Address get_copy_source(const Client& client) const;
  /// Asks the directory only for new gateways and for `contacted_ids`, so that an idle session causes no
  /// lookup.
  void update_sessions(Instant now, Client& client, const std::vector<StableId>& contacted_ids = {});
  void adopt_route(Instant now, Client& client, const IpRoute& route);
  /// Takes the lease from its record, and the former one from its local route in `routes`.
  void adopt_leases(const std::vector<IpRoute>& routes);
  void append_client_routes(const Client& client, const Ipv6Prefix& default_source,
                            std::vector<IpRoute>& routes);
  [[nodiscard]] IpRoute make_lease_route(const Ipv4Lease& lease) const;

  Node& node_;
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
  /// IPv6 and IPv4.
  std::array<Client, 2> clients_;
  std::array<Availability, 2> availability_{Availability::kUnknown, Availability::kUnknown};
  std::array<std::optional<Ipv6Address>, 2> echo_addresses_;
  const NodeKey& node_key_;
  Ipv4LeaseTable lease_table_;
  ClientTable client_table_;
  std::array<std::uint32_t, 2> uplink_rates_kbit_{};
  Instant drain_start_ = kNever;
  const std::uint64_t epoch_seed_;
  /// The lease routes of a previous daemon, which stay until their clients have had time to renew them.
  std::vector<IpRoute> inherited_routes_;
  Instant inherited_expiry_ = kNever;
  /// Zero if a poll is due even for idle clients.
  Instant next_poll_{};
  std::optional<GatewayId> routed_gateway_;
  Instant next_maintenance_{};
  bool has_seen_gateway_ = false;
  bool has_changed_ = false;
};

}  // namespace vento

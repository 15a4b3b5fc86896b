// The health check of a gateway.
//
// A prefix is healthy while the node has its own route to it, on an interface with carrier, and replies can
// return. If health check addresses lie in the prefix, one of them must answer echo requests that leave
// through that interface. The IPv6 requests have a mesh source address, like the packets of clients.
// A full queue delays or drops the requests, so TCP acknowledgments from the prefix extend their timeout.
#pragma once

#include "config/config.hpp"
#include "gateway/edge_firewall.hpp"
#include "gateway/uplink_table.hpp"
#include "os/event_loop.hpp"

namespace vento {

struct Announcement {
  Ipv6Prefix prefix;
  /// "announced", "no_route", "no_address", "no_reply", "no_firewall", "no_forwarding" or "no_tunnel".
  std::string_view state;

  [[nodiscard]] bool is_announced() const { return state == "announced"; }
  [[nodiscard]] bool lacks_probe_result() const { return state == "no_reply" || state == "no_forwarding"; }
  bool operator==(const Announcement&) const = default;
};

class GatewayMonitor {
 public:
  struct HostState {
    bool has_firewall = false;
    bool has_tunnel = false;
    /// The packets of clients do not reach the uplink.
    bool blocks_ipv6 = false;
    bool blocks_ipv4 = false;
    /// 0 without a tunnel.
    InterfaceIndex tunnel_index = 0;
    /// nullptr before its first installation.
    EdgeFirewall* firewall = nullptr;
  };

  /// `get_source` returns a mesh address of this node, or all zero if it has none.
  GatewayMonitor(EventLoop& event_loop, const UplinkTable& uplink_table,
                 std::function<Ipv6Address()> get_source)
      : event_loop_(event_loop), uplink_table_(uplink_table), get_source_(std::move(get_source)) {}

  /// Sets the prefixes that the previous daemon announced.
  void adopt_prefixes(std::set<Ipv6Prefix> prefixes) { adopted_prefixes_ = std::move(prefixes); }
  /// Throws std::system_error, and changes nothing, if it cannot open its ICMP sockets.
  void set_targets(Instant now, const Config& config);
  /// Returns true if get_announcements has changed.
  bool poll(Instant now, const HostState& host);
  /// Returns whether the first probes may still be answered.
  [[nodiscard]] bool is_starting(Instant now) const { return now < start_end_; }
  /// Before the first poll, it returns whether the previous daemon announced `prefix`.
  [[nodiscard]] bool is_announced(const Ipv6Prefix& prefix) const {
    return announcements_.empty()
               ? adopted_prefixes_.contains(prefix)
               : std::ranges::count(announcements_, Announcement{prefix, "announced"}) != 0;
  }
  /// Returns the health check addresses whose replies keep the default prefix of an IP version announced.
  [[nodiscard]] std::vector<Ipv6Address> list_answering_targets(Instant now, bool is_ipv4) const;
  [[nodiscard]] Instant get_next_deadline() const { return probe_at_; }
  [[nodiscard]] const std::vector<Announcement>& get_announcements() const { return announcements_; }

 private:
  struct EchoMessage {
    std::uint8_t type = 0;
    std::uint8_t code = 0;
    std::uint16_t checksum = 0;
    /// Changes with each probe, so that a translator treats it as a new connection.
    std::uint16_t identifier = 0;
    /// Covers the sequence number and the data.
    std::array<std::uint8_t, 10> nonce{};
  };

  struct Target {
    Ipv6Address address{};
    /// The longest announced prefix that contains `address`. The requests follow its route.
    Ipv6Prefix prefix;
    /// When the last reply stops counting.
    Instant reply_deadline{};
    /// The latest `reply_deadline` that acknowledgments can set.
    Instant max_deadline{};
    std::uint64_t acknowledgment_count = 0;
  };

  /// Returns the interface of the default route that a rule selects for `client_packet` from another table
  /// than the main one, if this node's own packets can take it.
  std::optional<InterfaceIndex> find_policy_uplink(const RouteQuery& client_packet);
  void poll_acknowledgments(Instant now, EdgeFirewall& firewall);
  void send_probes(InterfaceIndex tunnel_index);
  void send_ipv4_probe(const Ipv6Address& address);
  void receive_replies();
  void receive_ipv4_replies();
  void record_reply(const Ipv6Address& source, const EchoMessage& reply);
  /// Returns whether a target of `prefix` answers, or no value if it has none. A prefix without its own uses
  /// those of the longer prefixes that have the same next hop.
  [[nodiscard]] std::optional<bool> evaluate_replies(Instant now, const Ipv6Prefix& prefix) const;
  [[nodiscard]] std::string_view evaluate_prefix(Instant now, const Ipv6Prefix& prefix) const;
  /// Returns whether IPv4 has no health check address, and IPv6 no other uplink.
  [[nodiscard]] bool follows_ipv6_check() const;

  EventLoop& event_loop_;
  const UplinkTable& uplink_table_;
  std::function<Ipv6Address()> get_source_;
  /// Open only with a health check address of their IP version.
  FileDescriptor echo_socket_;
  FileDescriptor ipv4_echo_socket_;
  NetlinkClient client_{NETLINK_ROUTE};
  EchoMessage request_;
  std::set<Ipv6Prefix> prefixes_;
  bool is_masquerading_ = true;
  std::vector<Target> targets_;
  /// Those that were announced before the restart or reload. They stay announced while is_starting.
  std::set<Ipv6Prefix> adopted_prefixes_;
  std::vector<Announcement> announcements_;
  Instant probe_at_ = kNever;
  /// kNever until the first probes of a configuration are sent.
  Instant start_end_ = kNever;
};

}  // namespace vento

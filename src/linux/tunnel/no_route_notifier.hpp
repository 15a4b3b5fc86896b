// Tells TCP senders that their segments through the tunnel find no route.
//
// The kernel drops an encapsulated packet without an error to the sender of the inner one. TCP takes that for
// congestion, and doubles its retransmission timeout up to 120 s. An ICMP "no route" error for a
// retransmission reverts one doubling (RFC 6069). A packet socket reads the segments, so no route changes.
#pragma once

#include "os/event_loop.hpp"
#include "tunnel/fragmenter.hpp"

namespace vento {

class NoRouteNotifier {
 public:
  /// Sends the error for the beginning of an IPv4 packet.
  using Ipv4ErrorSender = std::function<void(ByteSpan packet)>;
  /// Returns false if the daemon knows that the kernel's route to `locator` delivers nothing.
  using RouteTester = std::function<bool(const Ipv6Address& locator)>;
  /// The locators of the present and former gateways, each with kDefaultPrefix or kIpv4Space.
  using GatewayRoutes = std::vector<std::pair<Ipv6Prefix, Ipv6Address>>;

  /// `reinstall_route` gets each checked route that has begun to require fragmentation. The kernel reports
  /// no error if the small link is one of this node.
  NoRouteNotifier(Fragmenter& fragmenter, EventLoop& event_loop, Fragmenter::RouteHandler reinstall_route,
                  Ipv4ErrorSender send_ipv4_error, RouteTester has_working_route);
  NoRouteNotifier(const NoRouteNotifier&) = delete;
  NoRouteNotifier& operator=(const NoRouteNotifier&) = delete;
  ~NoRouteNotifier();

  /// Call at least every 1.5 s. Without CAP_NET_RAW it sends no errors.
  void poll(Instant now, InterfaceIndex tunnel_index, const GatewayRoutes& gateway_routes);

 private:
  /// The addresses, ports and sequence number of a segment.
  using SegmentId = std::array<std::uint8_t, 40>;

  [[nodiscard]] bool is_undeliverable(Instant now, const Ipv6Address& locator) const;
  void record_failure(Instant now, const Ipv6Prefix& prefix);
  void find_unrouted_prefixes(Instant now);
  void find_unrouted_gateways(Instant now, const GatewayRoutes& gateway_routes);
  void open_socket(InterfaceIndex tunnel_index);
  void close_socket();
  void attach_filter();
  void receive_segments();
  void handle_segment(Instant now, ByteSpan packet);

  Fragmenter& fragmenter_;
  EventLoop& event_loop_;
  Fragmenter::RouteHandler reinstall_route_;
  Ipv4ErrorSender send_ipv4_error_;
  RouteTester has_working_route_;
  FileDescriptor socket_;
  InterfaceIndex bound_index_ = 0;
  /// The prefixes whose segments are read, and the last time at which each had no route.
  std::map<Ipv6Prefix, Instant> failure_times_;
  Instant last_failure_time_{};
  /// When the latest copy of each segment was read.
  std::map<SegmentId, Instant> segment_times_;
  /// The next check continues after this prefix.
  Ipv6Prefix checked_prefix_;
  Instant next_check_{};
  /// Since the last check.
  int read_count_ = 0;
};

}  // namespace vento

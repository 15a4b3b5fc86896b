// Encapsulates packets in user space where the kernel's tunnel cannot carry them.
//
// An IPv6 link must carry 1,280 bytes, and no sender accepts a smaller path MTU. If the path MTU to a locator
// is below 1,280 plus the tunnel's headers, the outer packet must be fragmented (RFC 2473, section 7.1). A
// VXLAN device drops it instead, whereas a UDP socket fragments it.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "os/datagram_socket.hpp"

namespace vento {

inline constexpr std::uint32_t kMinInnerMtu = 1280;

/// Returns the kernel's path MTU, or no value if `locator` has no route.
std::optional<std::uint32_t> query_path_mtu(const Ipv6Address& locator);
/// Returns the kernel's path MTU less the tunnel's headers, or kTunnelMtu if `locator` has no route.
std::uint32_t query_inner_mtu(const Ipv6Address& locator);

/// Returns the prefix of the route that `packet` follows: ::/0 for a destination outside the stable space,
/// and
/// ::/128 if `packet` has no IPv6 header.
Ipv6Prefix parse_destination_prefix(ByteSpan packet);

class Fragmenter {
 public:
  struct Route {
    Ipv6Address locator{};
    bool is_fragmented = false;
    /// Until this time, the route is fragmented because the path to its previous locator required it.
    Instant inheritance_deadline{};
  };

  using RouteHandler = std::function<void(const Ipv6Prefix& prefix, const Ipv6Address& locator)>;

  /// Throws std::system_error if it cannot open a UDP socket.
  Fragmenter();

  /// Records the route of `prefix`, or its removal if `locator` has no value. Returns true if the path MTU
  /// requires fragmentation, so that the packets to `prefix` must be passed to send_packet.
  bool update_route(const Ipv6Prefix& prefix, const std::optional<Ipv6Address>& locator);
  void clear_routes() {
    routes_.clear();
    fragmented_routes_.clear();
  }
  [[nodiscard]] bool has_route(const Ipv6Prefix& prefix) const { return routes_.contains(prefix); }
  [[nodiscard]] const std::map<Ipv6Prefix, Route>& get_routes() const { return routes_; }
  /// Returns the locator of each route that requires fragmentation. kGlobalSpace stands for the default
  /// route.
  [[nodiscard]] const std::map<Ipv6Prefix, Ipv6Address>& get_fragmented_routes() const {
    return fragmented_routes_;
  }
  /// `observer` gets each packet that send_packet or send_buffered_packet accepts.
  void set_packet_observer(std::function<void(ByteSpan)> observer) { packet_observer_ = std::move(observer); }
  /// Returns false, and sends nothing, unless the route of the IPv6 `packet` requires fragmentation.
  bool send_packet(ByteSpan packet);
  /// Sends a packet that has waited for a lookup. Returns false, and sends nothing, unless it has a route to
  /// a stable prefix and a size that only fragmentation takes over a path with the minimum MTU.
  bool send_buffered_packet(ByteSpan packet);

  /// Readable after an ICMPv6 Packet Too Big or Destination Unreachable error. -1 without CAP_NET_RAW.
  [[nodiscard]] int get_descriptor() const { return error_socket_.get(); }
  /// Reads those errors. It relays the former to the senders of the inner packets, after calling
  /// `reinstall_route` for a route that has begun to require fragmentation. The latter go to
  /// `report_unreachable`.
  void receive_errors(const RouteHandler& reinstall_route, const RouteHandler& report_unreachable);
  /// Returns whether a Destination Unreachable error for any packet to `locator` has arrived after `start`.
  [[nodiscard]] bool has_unreachable_error(const Ipv6Address& locator, Instant start) const;
  /// Sends the ICMPv6 error `type` with code 0 to the source of `packet`, which has a complete IPv6 header.
  void send_error(std::uint8_t type, std::uint32_t parameter, ByteSpan packet);

 private:
  struct SentPacket {
    Instant send_time;
    /// With the VXLAN header.
    Bytes payload;
  };

  void encapsulate_packet(ByteSpan packet, const Ipv6Address& locator);
  void remove_expired_packets(Instant now);
  void record_unreachable_error(ByteSpan outer_packet);
  /// Sends the oldest of `sent_packets_` that begins with `quote` once more.
  void repeat_packet(ByteSpan quote, const Ipv6Address& locator);
  void relay_error(ByteSpan packet, std::uint32_t inner_mtu);

  DatagramSocket data_socket_;
  FileDescriptor error_socket_;
  /// The recent packets that can cause a Packet Too Big error, oldest first.
  std::deque<SentPacket> sent_packets_;
  std::map<Ipv6Prefix, Route> routes_;
  std::map<Ipv6Prefix, Ipv6Address> fragmented_routes_;
  std::function<void(ByteSpan)> packet_observer_;
  std::map<Ipv6Address, Instant> unreachable_times_;
};

}  // namespace vento

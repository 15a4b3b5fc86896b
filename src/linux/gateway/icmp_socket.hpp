// A raw socket for one type of ICMPv6 message. It gets all those of the host, so it is open only while
// needed.
#pragma once

#include "os/event_loop.hpp"
#include "os/sockets.hpp"

namespace vento {

/// Sends the ICMP `message` from the raw IPv4 `socket`. A failed send is a lost packet.
void send_ipv4_message(const FileDescriptor& socket, const Ipv6Address& destination, ByteSpan message);
/// Sends "network unreachable" for the IPv4 `packet`, which has no options and at least 8 bytes of payload,
/// if its source is a lease. Connection tracking translates the error for a LAN host.
void send_ipv4_no_route_error(ByteSpan packet);

class IcmpSocket {
 public:
  /// `handler` must not close the socket.
  IcmpSocket(EventLoop& event_loop, std::uint8_t type, std::function<void(const Datagram&)> handler)
      : event_loop_(event_loop), type_(type), handler_(std::move(handler)) {}

  /// Without CAP_NET_RAW, the socket stays closed.
  void set_open(bool is_open);
  /// Returns whether the kernel has accepted `datagram`.
  bool send_message(const Datagram& datagram) { return send_datagram(socket_, datagram, 0) == 0; }

 private:
  void receive_messages();

  EventLoop& event_loop_;
  std::uint8_t type_;
  std::function<void(const Datagram&)> handler_;
  FileDescriptor socket_;
};

}  // namespace vento

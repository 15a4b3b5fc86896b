// Sends the ICMPv6 echo requests of all probers to the neighbors' kernels, and reads the answers.
#pragma once

#include <netinet/icmp6.h>

#include "link/link_types.hpp"
#include "os/datagram_socket.hpp"

namespace vento {

/// An echo reply, or an error which says that no daemon has the link port open.
struct KernelAnswer {
  PeerAddress peer;
  icmp6_hdr header{};
  Instant arrival_time;

  [[nodiscard]] bool is_echo_reply() const { return header.icmp6_type == ICMP6_ECHO_REPLY; }
};

class EchoSocket {
 public:
  /// `handle_answer` gets the answers to all requests of this host, also those of other programs.
  explicit EchoSocket(std::function<void(const KernelAnswer&)> handle_answer);

  /// Returns false after any error, such as a missing CAP_NET_RAW.
  bool send_request(const PeerAddress& peer, ByteSpan request, bool has_priority);
  void receive_answers();
  [[nodiscard]] const FileDescriptor& get_descriptor() const { return socket_.get_descriptor(); }

 private:
  std::function<void(const KernelAnswer&)> handle_answer_;
  /// It receives the answers to the requests of both sockets.
  DatagramSocket socket_;
  DatagramSocket priority_socket_;
};

}  // namespace vento

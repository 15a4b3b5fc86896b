// A socket that sends through several interfaces, and keeps working if the transmit queue of one stops.
//
// The kernel charges a queued packet to the send buffer of its socket, and a full buffer refuses packets for
// every interface. A socket with a full buffer is therefore replaced, under the same descriptor number. The
// limit of each interface's queue bounds the memory.
#pragma once

#include <functional>

#include "os/sockets.hpp"

namespace vento {

class DatagramSocket {
 public:
  /// `create_socket` returns an unbound socket with its options set. Unless `local_port` is 0, the socket is
  /// bound to it. This constructor and send_datagram throw std::system_error if that port is in use.
  explicit DatagramSocket(std::function<FileDescriptor()> create_socket, std::uint16_t local_port = 0);

  [[nodiscard]] const FileDescriptor& get_descriptor() const { return socket_; }
  /// Returns 0 or an errno value. A replacement loses the received datagrams that are not read yet.
  int send_datagram(const Datagram& datagram, std::uint16_t remote_port);
  /// Returns how many of `datagrams` failed.
  std::size_t send_datagrams(std::span<const Datagram> datagrams, std::uint16_t remote_port);
  /// Drops the received datagrams that are not read yet. Returns false if that fails.
  bool replace_socket();

 private:
  void bind_local_port();
  [[nodiscard]] bool is_send_buffer_full() const;

  std::function<FileDescriptor()> create_socket_;
  std::uint16_t local_port_;
  FileDescriptor socket_;
};

}  // namespace vento

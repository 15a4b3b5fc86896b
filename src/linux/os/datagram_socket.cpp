#include "os/datagram_socket.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/ioctl.h>

namespace vento {

DatagramSocket::DatagramSocket(std::function<FileDescriptor()> create_socket, std::uint16_t local_port)
    : create_socket_(std::move(create_socket)), local_port_(local_port), socket_(create_socket_()) {
  bind_local_port();
}

void DatagramSocket::bind_local_port() {
  if (local_port_ == 0) return;
  const std::string context =
      fmt::format("cannot bind UDP port {} (is another ventod running?)", local_port_);
  check_system_call(bind_socket(socket_, make_ipv6_address({}, local_port_)), context);
}

bool DatagramSocket::is_send_buffer_full() const {
  int queued_size = 0;
  int buffer_size = 0;
  socklen_t option_size = sizeof(buffer_size);
  return ioctl(socket_.get(), TIOCOUTQ, &queued_size) == 0 &&
         getsockopt(socket_.get(), SOL_SOCKET, SO_SNDBUF, &buffer_size, &option_size) == 0 &&
         queued_size >= buffer_size;
}

int DatagramSocket::send_datagram(const Datagram& datagram, std::uint16_t remote_port) {
  const int error = vento::send_datagram(socket_, datagram, remote_port);
  // A raw socket returns ENOBUFS both for a full buffer and for a packet that the queue has dropped.
  if (error != EAGAIN && (error != ENOBUFS || !is_send_buffer_full())) return error;
  return replace_socket() ? vento::send_datagram(socket_, datagram, remote_port) : error;
}

bool DatagramSocket::replace_socket() {
  const FileDescriptor replacement = create_socket_();
  if (dup3(replacement.get(), socket_.get(), O_CLOEXEC) < 0) return false;
  bind_local_port();
  return true;
}

std::size_t DatagramSocket::send_datagrams(std::span<const Datagram> datagrams, std::uint16_t remote_port) {
  std::size_t failure_count = 0;
  while (!datagrams.empty()) {
    const std::size_t sent_count =
        datagrams.size() > 1 ? vento::send_datagrams(socket_, datagrams, remote_port) : 0;
    // Only a call of its own returns the error of a datagram.
    if (sent_count == 0 && send_datagram(datagrams.front(), remote_port) != 0) ++failure_count;
    datagrams = datagrams.subspan(std::max<std::size_t>(sent_count, 1));
  }
  return failure_count;
}

}  // namespace vento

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
  const FileDescriptor replacement = create_socket_();
  if (dup3(replacement.get(), socket_.get(), O_CLOEXEC) < 0) return error;
  bind_local_port();
  return vento::send_datagram(socket_, datagram, remote_port);
}

}  // namespace vento

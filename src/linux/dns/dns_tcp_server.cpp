#include "dns/dns_tcp_server.hpp"

#include <arpa/nameser.h>

#include <algorithm>

namespace vento {
namespace {

/// A further connection displaces the oldest, so idle ones need no timeout.
constexpr int kMaxConnectionCount = 16;

}  // namespace

bool DnsTcpServer::start_listening(const sockaddr_in6& address) {
  if (listener_.is_open()) return true;
  FileDescriptor listener(socket(AF_INET6, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  set_socket_option(listener, SOL_SOCKET, SO_REUSEADDR, 1);
  set_socket_option(listener, IPPROTO_IP, IP_FREEBIND, 1);
  if (bind_socket(listener, address) < 0 || listen(listener.get(), kMaxConnectionCount) < 0) return false;
  listener_ = std::move(listener);
  event_loop_.set_watch(listener_.get(), POLLIN, [this] { accept_connection(); });
  return true;
}

void DnsTcpServer::accept_connection() {
  FileDescriptor socket(accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (!socket.is_open()) return;
  if (connections_.size() == kMaxConnectionCount) close_connection(connections_.begin()->first);
  event_loop_.set_watch(socket.get(), POLLIN, [this, id = ++accepted_count_] { receive_queries(id); });
  connections_[accepted_count_].socket = std::move(socket);
}

void DnsTcpServer::receive_queries(std::uint64_t id) {
  auto& [socket, input] = connections_.at(id);
  std::array<std::uint8_t, NS_PACKETSZ> block{};
  const ssize_t size = recv(socket.get(), block.data(), block.size(), 0);
  if (size <= 0) {
    if (size == 0 || errno != EAGAIN) close_connection(id);
    return;
  }
  input.insert(input.end(), block.begin(), block.begin() + size);
  while (input.size() >= NS_INT16SZ && input.size() - NS_INT16SZ >= ns_get16(input.data())) {
    const auto query = ByteSpan(input).subspan(NS_INT16SZ, ns_get16(input.data()));
    handler_(query, [this, id](ByteSpan response) { send_response(id, response); });
    input.erase(input.begin(), input.begin() + NS_INT16SZ + std::ssize(query));
  }
}

void DnsTcpServer::send_response(std::uint64_t id, ByteSpan response) {
  const auto connection = connections_.find(id);
  if (connection == connections_.end()) return;
  Bytes frame(NS_INT16SZ + response.size());
  ns_put16(response.size(), frame.data());
  std::ranges::copy(response, frame.begin() + NS_INT16SZ);
  // A client that does not read its responses loses the connection, at the next receive_queries.
  const int descriptor = connection->second.socket.get();
  if (send(descriptor, frame.data(), frame.size(), MSG_NOSIGNAL) != std::ssize(frame))
    shutdown(descriptor, SHUT_RDWR);
}

void DnsTcpServer::close_connection(std::uint64_t id) {
  event_loop_.remove_watch(connections_.at(id).socket.get());
  connections_.erase(id);
}

}  // namespace vento

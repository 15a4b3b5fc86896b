// DNS over TCP (RFC 7766). dnsmasq forwards a query by the transport that its client used.
#pragma once

#include <map>

#include "dns/dns_forwarder.hpp"

namespace vento {

class DnsTcpServer {
 public:
  /// `send_response` may be kept. It does nothing once the connection has ended.
  using QueryHandler = std::function<void(ByteSpan query, const DnsResponseHandler& send_response)>;

  DnsTcpServer(EventLoop& event_loop, QueryHandler handler)
      : event_loop_(event_loop), handler_(std::move(handler)) {}

  /// Returns false, with errno set, if the server is not listening afterwards.
  bool start_listening(const sockaddr_in6& address);

 private:
  struct Connection {
    FileDescriptor socket;
    Bytes input;
  };

  void accept_connection();
  void receive_queries(std::uint64_t id);
  void send_response(std::uint64_t id, ByteSpan response);
  void close_connection(std::uint64_t id);

  EventLoop& event_loop_;
  QueryHandler handler_;
  FileDescriptor listener_;
  /// The IDs increase.
  std::map<std::uint64_t, Connection> connections_;
  std::uint64_t accepted_count_ = 0;
};

}  // namespace vento

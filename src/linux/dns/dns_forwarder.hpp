// Passes queries for names outside the mesh to the name servers of /etc/resolv.conf, over UDP and without a
// cache.
#pragma once

#include <functional>
#include <list>

#include "os/event_loop.hpp"
#include "os/sockets.hpp"

namespace vento {

using DnsResponseHandler = std::function<void(ByteSpan response)>;

class DnsForwarder {
 public:
  explicit DnsForwarder(EventLoop& event_loop) : event_loop_(event_loop) {}
  DnsForwarder(const DnsForwarder&) = delete;
  DnsForwarder& operator=(const DnsForwarder&) = delete;
  ~DnsForwarder();

  /// Returns false if no name server is configured and routed. `handler` is called at most once.
  bool forward_query(Instant now, ByteSpan query, DnsResponseHandler handler);
  /// Ends the exchanges that have timed out. Their clients repeat the query.
  void poll(Instant now);

 private:
  /// Its own socket gives each query a random source port.
  struct Exchange {
    FileDescriptor socket;
    std::array<std::uint8_t, 2> query_id{};
    std::size_t server_index = 0;
    Instant deadline;
    DnsResponseHandler handler;
  };
  using ExchangeList = std::list<Exchange>;

  void receive_response(ExchangeList::iterator exchange);
  void end_exchange(ExchangeList::iterator exchange, bool has_failed);

  EventLoop& event_loop_;
  /// Oldest first.
  ExchangeList exchanges_;
  /// Selects the name server, modulo their number. It advances when that server fails.
  std::size_t server_index_ = 0;
};

}  // namespace vento

// Passes queries for names outside the mesh to the name servers of /etc/resolv.conf, over UDP and without a
// cache. A query goes on to the next server if one is silent, refuses it or fails.
#pragma once

#include <functional>
#include <list>
#include <map>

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

  enum class Result : std::uint8_t {
    kForwarded,
    kNoServer,    ///< No name server is configured and routed.
    kOverloaded,  ///< The pending queries of the client have reached its share.
  };

  /// `handler` is called at most once.
  Result forward_query(Instant now, const Ipv6Address& client, ByteSpan query, DnsResponseHandler handler);
  /// Passes the queries of silent servers on, and ends those that have timed out. Their clients repeat them.
  void poll(Instant now);
  [[nodiscard]] Instant get_next_deadline() const;

 private:
  /// A query to one server. Its own socket gives it a random source port.
  struct Attempt {
    FileDescriptor socket;
    std::size_t server_index = 0;
  };
  struct Exchange {
    Ipv6Address client{};
    Bytes query;
    DnsResponseHandler handler;
    std::vector<sockaddr_in6> servers;
    /// The indexes of `servers`, in the order in which they are asked.
    std::vector<std::size_t> server_order;
    std::size_t tried_server_count = 0;
    /// Those without a response, oldest first.
    std::list<Attempt> attempts;
    /// An NXDOMAIN, or else the latest failure. The client gets it if no server has a better response.
    Bytes failure_response;
    /// Of the next attempt or, after the last, of the exchange.
    Instant deadline;

    [[nodiscard]] bool has_untried_server() const { return tried_server_count < server_order.size(); }
  };
  struct Silence {
    std::uint64_t query_count = 0;
    Instant next_probe{};
  };
  using ExchangeList = std::list<Exchange>;

  /// Returns false if no further server is routed.
  bool start_attempt(Instant now, ExchangeList::iterator exchange);
  void receive_response(ExchangeList::iterator exchange, std::list<Attempt>::iterator attempt);
  /// Ends the pending and future attempts of the servers that /etc/resolv.conf lists after `server_index`.
  void remove_later_servers(Exchange& exchange, std::size_t server_index);
  void end_attempt(Exchange& exchange, std::list<Attempt>::iterator attempt);
  /// Passes `response` to the client unless it is empty.
  void end_exchange(ExchangeList::iterator exchange, ByteSpan response);
  /// Returns the configured order, with the silent servers last, except for one query every few seconds.
  std::vector<std::size_t> order_servers(Instant now, std::size_t server_count);
  /// Counts the newest attempt as unanswered, and starts the next one or, after the last, ends the exchange.
  void time_out_attempt(Instant now, ExchangeList::iterator exchange);

  EventLoop& event_loop_;
  /// Oldest first.
  ExchangeList exchanges_;
  /// By the index of the server. Any response removes its entry.
  std::map<std::size_t, Silence> silences_;
};

}  // namespace vento

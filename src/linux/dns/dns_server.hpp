// Answers DNS queries for the mesh zones.
//
// The loopback sockets are for a local resolver such as dnsmasq. The UDP socket on the LAN is the resolver
// that the router advertisements name. It is open only while no other program serves that address, and also
// forwards other names.
#pragma once

#include <set>

#include "dns/dns_tcp_server.hpp"
#include "dns/dns_zones.hpp"

namespace vento {

inline constexpr std::uint16_t kLocalDnsPort = kLinkPort + 4;

class DnsServer {
 public:
  DnsServer(EventLoop& event_loop, NameService& names);

  /// An `index` of 0 closes the LAN socket.
  void set_lan_address(InterfaceIndex index, const Ipv6Address& address);
  /// Call after each poll of the node, and at least every few seconds.
  void poll(Instant now);
  [[nodiscard]] Instant get_next_deadline() const { return forwarder_.get_next_deadline(); }

  /// Returns why a socket is not open or queries were recently rejected, or an empty string.
  [[nodiscard]] const std::string& get_error() const { return error_; }

 private:
  struct PendingQuery {
    Ipv6Address client{};
    DnsQuery query;
    DnsResponseHandler send_response;
  };

  void open_local_sockets();
  void reopen_lan_socket();
  void watch_socket(const FileDescriptor& socket);
  void receive_queries(const FileDescriptor& socket);
  void handle_query(const Ipv6Address& client, ByteSpan message, const DnsResponseHandler& send_response,
                    bool is_from_lan);
  void record_overload(Instant now, const Ipv6Address& client);
  /// Returns false while the lookup is pending.
  bool answer_query(Instant now, const Ipv6Address& client, const DnsQuery& query,
                    const DnsResponseHandler& send_response);

  EventLoop& event_loop_;
  NameService& names_;
  FileDescriptor local_socket_;
  FileDescriptor lan_socket_;
  DnsTcpServer tcp_server_;
  DnsForwarder forwarder_{event_loop_};
  std::pair<InterfaceIndex, Ipv6Address> lan_address_;
  std::list<PendingQuery> pending_queries_;
  /// The client whose query was last rejected for lack of space, and until when get_error names it.
  Ipv6Address overloaded_client_{};
  Instant overload_report_end_{};
  Instant next_socket_check_;
  /// The sockets on port 53 when `lan_socket_` was bound, including that one.
  std::multiset<std::string> server_addresses_;
  std::string error_;
};

}  // namespace vento

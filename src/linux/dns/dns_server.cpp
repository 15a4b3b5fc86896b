#include "dns/dns_server.hpp"

#include <fmt/core.h>

#include <bit>

#include "base/fair_share.hpp"
#include "os/clock.hpp"
#include "os/procfs.hpp"

namespace vento {
namespace {

constexpr Duration kSocketCheckInterval = 2s;
constexpr Duration kOverloadReportDuration = 1min;
constexpr std::size_t kMaxPendingQueries = 256;
constexpr int kMaxQueriesPerDispatch = 32;
constexpr std::size_t kMaxQuerySize = 1500;

/// Returns a closed descriptor, with errno set, after a failure.
FileDescriptor bind_dns_socket(const Ipv6Address& address, std::uint16_t port, InterfaceIndex index = 0) {
  FileDescriptor server(socket(AF_INET6, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  set_socket_option(server, IPPROTO_IP, IP_FREEBIND, 1);
  if (index != 0 && set_socket_option(server, SOL_SOCKET, SO_BINDTOIFINDEX, index) < 0)
    return FileDescriptor();
  return bind_socket(server, make_ipv6_address(address, port)) == 0 ? std::move(server) : FileDescriptor();
}

}  // namespace

DnsServer::DnsServer(EventLoop& event_loop, NameService& names)
    : event_loop_(event_loop),
      names_(names),
      tcp_server_(event_loop, [this](ByteSpan query, const DnsResponseHandler& send_response) {
        handle_query(std::bit_cast<Ipv6Address>(in6addr_loopback), query, send_response, false);
      }) {}

void DnsServer::set_lan_address(InterfaceIndex index, const Ipv6Address& address) {
  if (std::exchange(lan_address_, {index, address}) == std::pair(index, address)) return;
  next_socket_check_ = {};
  server_addresses_.clear();
}

void DnsServer::poll(Instant now) {
  if (now >= next_socket_check_) {
    next_socket_check_ = now + kSocketCheckInterval;
    error_.clear();
    if (now < overload_report_end_) {
      error_ =
          fmt::format("{} had too many pending queries in the last minute, and further ones were rejected",
                      format_address(overloaded_client_));
    }
    open_local_sockets();
    try {
      reopen_lan_socket();
    } catch (const std::system_error& error) {
      error_ = error.what();
    }
  }
  pending_queries_.remove_if(
      [&](const auto& entry) { return answer_query(now, entry.client, entry.query, entry.send_response); });
  forwarder_.poll(now);
}

void DnsServer::open_local_sockets() {
  const auto address = std::bit_cast<Ipv6Address>(in6addr_loopback);
  if (!local_socket_.is_open()) local_socket_ = bind_dns_socket(address, kLocalDnsPort);
  if (!local_socket_.is_open() || !tcp_server_.start_listening(make_ipv6_address(address, kLocalDnsPort)))
    error_ = fmt::format("cannot bind port {} of ::1: {}", kLocalDnsPort, describe_error(errno));
  watch_socket(local_socket_);
}

// The bind is exclusive, so it fails if another server has the port. SO_REUSEADDR then lets one start later.
// Closing the socket discards its queued queries, so it stays open while no other server comes or goes.
void DnsServer::reopen_lan_socket() {
  if (lan_socket_.is_open() && list_udp_servers(NS_DEFAULTPORT) == server_addresses_) return;
  if (lan_socket_.is_open()) receive_queries(lan_socket_);
  event_loop_.remove_watch(lan_socket_.get());
  lan_socket_ = FileDescriptor();
  if (lan_address_.first == 0) return;
  lan_socket_ = bind_dns_socket(lan_address_.second, NS_DEFAULTPORT, lan_address_.first);
  if (!lan_socket_.is_open() && errno != EADDRINUSE)
    error_ =
        fmt::format("cannot bind UDP port {} on lan-interface: {}", NS_DEFAULTPORT, describe_error(errno));
  set_socket_option(lan_socket_, SOL_SOCKET, SO_REUSEADDR, 1);
  watch_socket(lan_socket_);
  if (lan_socket_.is_open()) server_addresses_ = list_udp_servers(NS_DEFAULTPORT);
}

void DnsServer::watch_socket(const FileDescriptor& socket) {
  if (socket.is_open())
    event_loop_.set_watch(socket.get(), POLLIN, [this, &socket] { receive_queries(socket); });
}

void DnsServer::receive_queries(const FileDescriptor& socket) {
  std::array<std::uint8_t, kMaxQuerySize> buffer{};
  for (int count = 0; count < kMaxQueriesPerDispatch; ++count) {
    sockaddr_in6 client{};
    socklen_t client_size = sizeof(client);
    const ssize_t size = recvfrom(socket.get(), buffer.data(), buffer.size(), 0,
                                  reinterpret_cast<sockaddr*>(&client), &client_size);
    if (size < 0) return;
    // A failed send is a lost packet.
    const auto send_response = [&socket, client](ByteSpan response) {
      sendto(socket.get(), response.data(), response.size(), 0, reinterpret_cast<const sockaddr*>(&client),
             sizeof(client));
    };
    handle_query(std::bit_cast<Ipv6Address>(client.sin6_addr), ByteSpan(buffer).first(size), send_response,
                 &socket == &lan_socket_);
  }
}

void DnsServer::handle_query(const Ipv6Address& client, ByteSpan message,
                             const DnsResponseHandler& send_response, bool is_from_lan) {
  const std::optional<DnsQuery> query = parse_dns_query(message);
  if (!query) return;
  const Instant now = read_clock();
  const auto send_error = [&](ns_rcode code) { send_response(encode_dns_response(*query, {code})); };
  if (query->error != ns_r_noerror) {
    send_error(query->error);
  } else if (!is_mesh_dns_name(query->name)) {
    using enum DnsForwarder::Result;
    const auto result =
        is_from_lan ? forwarder_.forward_query(now, client, message, send_response) : kNoServer;
    if (result == kNoServer) send_error(ns_r_refused);
    // Without a response the client repeats the query, whereas an error would fail its application.
    if (result == kOverloaded) record_overload(now, client);
  } else if (is_within_fair_share(std::ranges::count(pending_queries_, client, &PendingQuery::client),
                                  pending_queries_.size(), kMaxPendingQueries)) {
    pending_queries_.push_back({client, *query, send_response});
  } else if (!answer_query(now, client, *query, send_response)) {
    send_error(ns_r_servfail);
    record_overload(now, client);
  }
}

void DnsServer::record_overload(Instant now, const Ipv6Address& client) {
  overloaded_client_ = client;
  overload_report_end_ = now + kOverloadReportDuration;
}

bool DnsServer::answer_query(Instant now, const Ipv6Address& client, const DnsQuery& query,
                             const DnsResponseHandler& send_response) {
  const std::optional<DnsAnswer> answer = answer_mesh_query(now, query, names_, client);
  if (answer) send_response(encode_dns_response(query, *answer, NameResolver::kCacheLifetime));
  return answer.has_value();
}

}  // namespace vento

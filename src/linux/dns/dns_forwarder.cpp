#include "dns/dns_forwarder.hpp"

#include <arpa/nameser.h>
#include <net/if.h>

#include <algorithm>
#include <cstring>

#include "os/files.hpp"

namespace vento {
namespace {

constexpr Duration kForwardingTimeout = 4s;
constexpr std::size_t kMaxExchangeCount = 128;
constexpr std::size_t kMaxResolverFileSize = 1 << 16;

std::vector<sockaddr_in6> read_name_servers() {
  std::string text;
  try {
    text = read_file("/etc/resolv.conf", kMaxResolverFileSize);
  } catch (const std::system_error&) {
    return {};
  }
  constexpr std::string_view kKeyword = "\nnameserver";
  text = "\n" + text + "\n";
  std::vector<sockaddr_in6> servers;
  for (std::size_t end = 0; (end = text.find(kKeyword, end)) != std::string::npos;) {
    const std::size_t start = text.find_first_not_of(" \t", end + kKeyword.size());
    end = text.find_first_of(" \t\r\n", start);
    const std::string word = text.substr(start, end - start);
    const std::size_t separator = word.find('%');
    const auto address =
        parse_address(word.find(':') == std::string::npos ? "::ffff:" + word : word.substr(0, separator));
    const InterfaceIndex scope =
        separator == std::string::npos ? 0 : if_nametoindex(word.substr(separator + 1).c_str());
    if (address) servers.push_back(make_ipv6_address(*address, NS_DEFAULTPORT, scope));
  }
  return servers;
}

}  // namespace

DnsForwarder::~DnsForwarder() {
  while (!exchanges_.empty()) end_exchange(exchanges_.begin(), false);
}

bool DnsForwarder::forward_query(Instant now, ByteSpan query, DnsResponseHandler handler) {
  if (exchanges_.size() == kMaxExchangeCount) end_exchange(exchanges_.begin(), false);
  const std::vector<sockaddr_in6> servers = read_name_servers();
  for (std::size_t count = 0; count < servers.size(); ++count, ++server_index_) {
    FileDescriptor client(socket(AF_INET6, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
    set_socket_option(client, IPPROTO_IPV6, IPV6_V6ONLY, 0);
    if (connect_socket(client, servers[server_index_ % servers.size()]) < 0 ||
        send(client.get(), query.data(), query.size(), 0) < 0)
      continue;
    const auto exchange = exchanges_.insert(exchanges_.end(), {std::move(client),
                                                               {query[0], query[1]},
                                                               server_index_,
                                                               now + kForwardingTimeout,
                                                               std::move(handler)});
    event_loop_.set_watch(exchange->socket.get(), POLLIN, [this, exchange] { receive_response(exchange); });
    return true;
  }
  return false;
}

void DnsForwarder::receive_response(ExchangeList::iterator exchange) {
  Bytes response(NS_MAXMSG);
  const ssize_t size = recv(exchange->socket.get(), response.data(), response.size(), 0);
  if (size < 0) {
    if (errno != EAGAIN) end_exchange(exchange, true);
  } else if (size >= NS_HFIXEDSZ && std::ranges::equal(exchange->query_id, ByteSpan(response).first(2))) {
    exchange->handler(ByteSpan(response).first(size));
    end_exchange(exchange, false);
  }
}

void DnsForwarder::end_exchange(ExchangeList::iterator exchange, bool has_failed) {
  if (has_failed && exchange->server_index == server_index_) ++server_index_;
  event_loop_.remove_watch(exchange->socket.get());
  exchanges_.erase(exchange);
}

void DnsForwarder::poll(Instant now) {
  while (!exchanges_.empty() && now >= exchanges_.front().deadline) end_exchange(exchanges_.begin(), true);
}

}  // namespace vento
